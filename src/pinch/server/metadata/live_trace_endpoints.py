"""The live trace endpoint, and the forwarding of extensions to the other replicas."""

import asyncio
from collections import deque
from functools import partial

import msgspec
from aiohttp import web

from pinch.common.transport.client import HttpClient
from pinch.common.transport.server import DATASET_ID, RUN_ID, create_response, get_claims, read_message
from pinch.common.transport.tasks import gather_all, repeat_forever
from pinch.common.transport.timeouts import scale_timeout
from pinch.model.live_trace import MAX_UPLOAD_SEGMENT_COUNT, LiveChange, LiveRequest
from pinch.model.protocol import MAX_TRACE_SEGMENT_BYTES
from pinch.server.metadata.live_traces import LiveTraceStore

MAX_MESSAGE_BYTES = (MAX_UPLOAD_SEGMENT_COUNT + 1) * MAX_TRACE_SEGMENT_BYTES
FORWARD_INTERVAL_SECONDS = 0.05
FORWARD_TIMEOUT_SECONDS = 2


class ForwardQueue:
    """The encoded changes that one peer has not been sent. The oldest are dropped if it is slow."""

    def __init__(self) -> None:
        self._changes: deque[msgspec.Raw] = deque()
        self._size = 0
        self._has_changes = asyncio.Event()

    def add_change(self, change: msgspec.Raw) -> None:
        self._changes.append(change)
        self._size += len(change)
        while self._size >= MAX_MESSAGE_BYTES - 8:  # The array's header.
            self._size -= len(self._changes.popleft())
        self._has_changes.set()

    async def take_changes(self) -> list[msgspec.Raw]:
        await self._has_changes.wait()
        self._has_changes.clear()
        changes, self._changes, self._size = list(self._changes), deque(), 0
        return changes


class LiveTraceEndpoints:
    def __init__(self, http: HttpClient, peer_addresses: list[str]) -> None:
        self._store = LiveTraceStore()
        self._http = http
        self._queues = {address: ForwardQueue() for address in peer_addresses}

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post(f"/v1/traces/{DATASET_ID}/{RUN_ID}/live", self._exchange_segments),
            web.post("/v1/replica/live-traces", self._merge_changes),
        ]

    async def run(self) -> None:
        await gather_all(
            repeat_forever(partial(self._forward_changes, address), FORWARD_INTERVAL_SECONDS)
            for address in self._queues
        )

    async def _exchange_segments(self, request: web.Request) -> web.Response:
        dataset_id, run_id = request.match_info["dataset_id"], request.match_info["run_id"]
        get_claims(request).require_run(dataset_id, run_id)
        message = await read_message(request, LiveRequest, MAX_MESSAGE_BYTES)
        change = LiveChange(dataset_id, run_id, message.upload)
        if is_leader := self._store.merge_change(change):
            encoded_change = msgspec.Raw(msgspec.msgpack.encode(change))
            for queue in self._queues.values():
                queue.add_change(encoded_change)
        return create_response(self._store.create_reply(dataset_id, run_id, message, is_leader))

    async def _merge_changes(self, request: web.Request) -> web.Response:
        get_claims(request).require_role("admin")
        for change in await read_message(request, list[LiveChange], MAX_MESSAGE_BYTES):
            self._store.merge_change(change)
        return create_response()

    async def _forward_changes(self, address: str) -> None:
        changes = await self._queues[address].take_changes()
        await self._http.send_request(
            address,
            "POST",
            "/v1/replica/live-traces",
            changes,
            timeout_seconds=scale_timeout(FORWARD_TIMEOUT_SECONDS),
        )
