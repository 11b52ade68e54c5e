"""The trace endpoints, and the copying of traces between replicas."""

import asyncio
import time
from functools import partial

from aiohttp import web

from pinch.common.errors import NotFoundError, UsageError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.server import (
    DATASET_ID,
    DEFAULT_MAX_BODY_BYTES,
    RUN_ID,
    create_response,
    get_claims,
    read_message,
)
from pinch.common.transport.tasks import gather_all, repeat_forever, wait_for_event
from pinch.model.messages import SegmentKey, TraceChange, TraceChanges, TraceCursor
from pinch.model.protocol import MAX_TRACE_SEGMENT_BYTES, TraceQuery, TraceSummary, TraceUpload
from pinch.server.metadata.admission_queue import AdmissionRate
from pinch.server.metadata.trace_store import TraceStore, get_run_identity

MAX_SEGMENT_COUNT = 1 << 20
LONG_POLL_SECONDS = 10
COPY_INTERVAL_SECONDS = 0.2  # Under load, one page then carries many changes.
MAX_COPY_DELAY_SECONDS = 10  # Of each page, during a burst of admissions.
SEGMENTS_PER_REQUEST = 64
RETENTION_INTERVAL_SECONDS = 3600
MAX_DUPLICATE_COUNT = 8  # In each window, on each replica.
DUPLICATE_WINDOW_SECONDS = 60


class DuplicateLimiter:
    """Keeps many identical runs from displacing all other traces."""

    def __init__(self) -> None:
        self._run_ids: dict[int, set[str]] = {}  # By the hash of what identifies a run.
        self._reset_time = 0.0

    def admit_trace(self, dataset_id: str, summary: TraceSummary) -> bool:
        if time.monotonic() > self._reset_time:
            self._run_ids, self._reset_time = {}, time.monotonic() + DUPLICATE_WINDOW_SECONDS
        key = hash((dataset_id, get_run_identity(summary), summary.is_complete))
        run_ids = self._run_ids.setdefault(key, set())
        if len(run_ids) < MAX_DUPLICATE_COUNT:
            run_ids.add(summary.run_id)
        return summary.run_id in run_ids


def _authorize_reader(request: web.Request, dataset_id: str) -> None:
    """Unlike a chunk, a trace is not for the role `node`."""
    get_claims(request).require_role("read")
    get_claims(request).require_dataset_id("read", dataset_id)


class TraceEndpoints:
    def __init__(
        self, store: TraceStore, http: HttpClient, peer_addresses: list[str], admission_rate: AdmissionRate
    ) -> None:
        self._admission_rate = admission_rate
        self._store = store
        self._http = http
        self._cursors = dict.fromkeys(peer_addresses, TraceCursor())
        self._next_change = asyncio.Event()
        self._limiter = DuplicateLimiter()

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.put(f"/v1/traces/{DATASET_ID}/{RUN_ID}", self._put_trace),
            web.get(f"/v1/traces/{DATASET_ID}/{RUN_ID}/{{index:[0-9]{{1,9}}}}", self._get_segment),
            web.post(f"/v1/traces/{DATASET_ID}/search", self._search_traces),
            web.post("/v1/replica/traces", self._list_changes),
            web.post("/v1/replica/segments", self._get_segments),
        ]

    async def run(self) -> None:
        followers = [
            repeat_forever(partial(self._copy_changes, address), COPY_INTERVAL_SECONDS)
            for address in self._cursors
        ]
        await gather_all(
            [repeat_forever(self._store.enforce_retention, RETENTION_INTERVAL_SECONDS), *followers]
        )

    async def _put_trace(self, request: web.Request) -> web.Response:
        dataset_id, run_id = request.match_info["dataset_id"], request.match_info["run_id"]
        get_claims(request).require_run(dataset_id, run_id)
        upload = await read_message(request, TraceUpload, MAX_TRACE_SEGMENT_BYTES + DEFAULT_MAX_BODY_BYTES)
        summary = upload.summary
        if summary.run_id != run_id:
            raise UsageError(f"summary.run_id is {summary.run_id}, expected {run_id}")
        if not (upload.segment is not None) <= summary.segment_count <= MAX_SEGMENT_COUNT:
            raise UsageError(
                f"summary.segment_count must count the segment, and be at most {MAX_SEGMENT_COUNT}"
            )
        segments = {} if upload.segment is None else {summary.segment_count - 1: upload.segment}
        if summary.segment_count == len(segments) and not self._limiter.admit_trace(dataset_id, summary):
            return create_response(False)
        await self._merge_trace(TraceChange(dataset_id, summary, time.time(), []), segments)
        return create_response(True)

    async def _get_segment(self, request: web.Request) -> web.Response:
        dataset_id, run_id, index = (request.match_info[name] for name in ("dataset_id", "run_id", "index"))
        _authorize_reader(request, dataset_id)
        segment = await self._store.get_segment(dataset_id, run_id, int(index))
        if segment is None:
            raise NotFoundError(f"the trace {run_id} has no segment {index}")
        return web.Response(body=segment)

    async def _search_traces(self, request: web.Request) -> web.Response:
        dataset_id = request.match_info["dataset_id"]
        _authorize_reader(request, dataset_id)
        query = await read_message(request, TraceQuery)
        if self._admission_rate.is_in_burst(time.monotonic()):
            return create_response([])
        return create_response(await self._store.search_traces(dataset_id, query))

    async def _list_changes(self, request: web.Request) -> web.Response:
        get_claims(request).require_role("admin")
        cursor = await read_message(request, TraceCursor)
        next_change = self._next_change
        changes = await self._store.list_changes(cursor)
        if not changes.changes:
            await wait_for_event(next_change, LONG_POLL_SECONDS)
            changes = await self._store.list_changes(cursor)
        return create_response(changes)

    async def _get_segments(self, request: web.Request) -> web.Response:
        get_claims(request).require_role("admin")
        return create_response(await self._store.get_segments(await read_message(request, list[SegmentKey])))

    async def _merge_trace(self, change: TraceChange, segments: dict[int, bytes]) -> None:
        if await self._store.put_trace(change.dataset_id, change.summary, change.updated_at, segments):
            self._next_change.set()
            self._next_change = asyncio.Event()

    async def _copy_changes(self, address: str) -> None:
        deadline = time.monotonic() + MAX_COPY_DELAY_SECONDS
        while self._admission_rate.is_in_burst(time.monotonic()) and time.monotonic() < deadline:
            await asyncio.sleep(COPY_INTERVAL_SECONDS)
        body = await self._http.send_request(
            address,
            "POST",
            "/v1/replica/traces",
            self._cursors[address],
            timeout_seconds=2 * LONG_POLL_SECONDS,
        )
        page = decode_message(body, TraceChanges)
        changes = await self._store.select_new_changes(page.changes)
        await gather_all(self._merge_trace(change, {}) for change, indexes in changes if not indexes)
        missing_segments = [(change, index) for change, indexes in changes for index in indexes]
        while missing_segments:
            del missing_segments[
                : await self._copy_segments(address, missing_segments[:SEGMENTS_PER_REQUEST])
            ]
        self._cursors[address] = page.cursor

    async def _copy_segments(self, address: str, segments: list[tuple[TraceChange, int]]) -> int:
        """Copy a prefix of segments, and return its length."""
        keys = [(change.dataset_id, change.summary.run_id, index) for change, index in segments]
        body = await self._http.send_request(address, "POST", "/v1/replica/segments", keys)
        contents = decode_message(body, list[bytes | None])
        await gather_all(
            self._merge_trace(change, {index: content})
            for (change, index), content in zip(segments, contents, strict=False)
            if content is not None  # Otherwise the peer's retention has removed the trace.
        )
        return len(contents)
