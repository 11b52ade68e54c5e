"""A run's gateway. Libraries take many errors for an absent file, so it records each one on the run."""

import asyncio
import contextlib
import functools
import gc
import os
import select
import socket

import uvloop
from aiohttp import web

from pinch.common.errors import PinchError, UnavailableError
from pinch.model.manifest import File
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.gateway.connections import find_client_uid
from pinch.worker.gateway.endpoint import Endpoint
from pinch.worker.gateway.exchange import Exchange, check_current_client
from pinch.worker.gateway.server import Gateway

HEARTBEAT_SECONDS = 0.5  # For the launcher's hang detector.
CACHED_CONNECTION_COUNT = 64
ZARR_2_METADATA_NAMES = (".zarray", ".zmetadata")
DRAIN_TIMEOUT_SECONDS = 2  # A process outside the run may keep connecting.
DRAIN_ITERATION_COUNT = 8  # More than the event loop needs from an accept to the request's handler.


class RunGateway(Gateway):
    def __init__(self, reader: VersionReader, endpoint: Endpoint, has_s3: bool) -> None:
        super().__init__(reader, endpoint)
        self._has_s3 = has_s3
        self._find_client_uid = functools.lru_cache(CACHED_CONNECTION_COUNT)(find_client_uid)
        self._latest_exchanges: dict[web.RequestHandler, Exchange] = {}  # Of each open connection.
        self._last_attempts: dict[object, Exchange] = {}  # Of each call that is open or was abandoned.
        self._zarr_directories: set[str] = set()  # The URL paths whose Zarr 2 metadata was requested.

    def _record_failure(self, error: PinchError) -> None:
        with contextlib.suppress(PinchError):  # The run has failed or ended already, or has lost its agent.
            self._reader.client.report_error(error)

    def _check_client(self, exchange: Exchange, has_secret: bool, bucket: str) -> None:
        """Every user can see an expanded {http} in the list of processes."""
        uid = self._find_client_uid(exchange.request.transport)
        is_owner = uid in (None, 0, os.geteuid())
        if has_secret and not is_owner:
            self._record_failure(UnavailableError(f"the gateway has refused a request of user {uid}"))
        elif bucket and is_owner and self._has_s3 and not has_secret:
            message = (
                f"the gateway has refused a request for the bucket {bucket!r} without the run's AWS keys"
            )
            self._record_failure(UnavailableError(message))
        super()._check_client(exchange, has_secret and is_owner, bucket)
        self._track_exchange(exchange)

    def _track_exchange(self, exchange: Exchange) -> None:
        """A connection's next request shows that its client has read the previous response."""
        if previous := self._latest_exchanges.get(exchange.request.protocol):
            self._forget_attempt(previous)
        self._latest_exchanges[exchange.request.protocol] = exchange
        self._last_attempts[get_call_key(exchange)] = exchange

    async def _send_file(self, exchange: Exchange, file: File, has_ranges: bool) -> None:
        """A total timeout can expire while data is unread, and Zarr 2 reads its chunks without a range."""
        directory, _, name = exchange.request.path.rpartition("/")
        if name in ZARR_2_METADATA_NAMES:
            self._zarr_directories.add(directory)
        elif self._zarr_directories and not name.startswith("."):
            while directory and directory not in self._zarr_directories:
                directory = directory.rpartition("/")[0]
            exchange.needs_all |= bool(directory)
        await super()._send_file(exchange, file, has_ranges)

    def _end_connection(self, connection: web.RequestHandler) -> None:
        if (exchange := self._latest_exchanges.pop(connection, None)) and not exchange.is_abandoned():
            self._forget_attempt(exchange)

    def _forget_attempt(self, exchange: Exchange) -> None:
        if self._last_attempts.get(key := get_call_key(exchange)) is exchange:
            del self._last_attempts[key]

    async def serve_until_end(self, listener: socket.socket, owner_descriptor: int) -> None:
        """Serve until the launcher closes its end of `owner_descriptor`, after the run's last process."""
        loop, is_ended = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(owner_descriptor, is_ended.set)
        async with self.serve_requests(listener):
            while not is_ended.is_set():
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(is_ended.wait(), HEARTBEAT_SECONDS)
            poller = select.poll()
            poller.register(listener, select.POLLIN)
            has_pending_connection, deadline = True, loop.time() + DRAIN_TIMEOUT_SECONDS
            while has_pending_connection and loop.time() < deadline:
                has_pending_connection = bool(poller.poll(0))
                for _ in range(DRAIN_ITERATION_COUNT):
                    await asyncio.sleep(0)
            for connection in list(self._latest_exchanges):
                self._end_connection(connection)
            self._report_abandoned_request()

    def _report_abandoned_request(self) -> None:
        if exchange := next(iter(self._last_attempts.values()), None):
            path = exchange.request.path.replace(f"/{self._endpoint.secret}/", "/")
            message = (
                f"a client has abandoned `{exchange.request.method} {path}` while that waited for "
                f"{exchange.awaited_data} in {self._endpoint.label}. It may have taken the data for absent: "
                "raise its timeout. If it cancels requests by design, use {data}, or {s3} for Zarr's "
                "LRUStoreCache, or check the output and accept it with `pinch output adopt`"
            )
            self._record_failure(UnavailableError(message))


def get_call_key(exchange: Exchange) -> object:
    """AWS's SDKs send one ID with all attempts of a call. No other retry differs from a separate read."""
    return exchange.request.headers.get("amz-sdk-invocation-id") or exchange


def serve_run(
    listener: socket.socket, owner_descriptor: int, agent_address: str, endpoint: Endpoint, has_s3: bool
) -> None:
    gc.freeze()
    gc.enable()
    try:
        reader = VersionReader(AgentClient(agent_address, check_current_client), endpoint.label)
    except PinchError:
        os._exit(os.EX_UNAVAILABLE)
    gateway = RunGateway(reader, endpoint, has_s3)
    uvloop.new_event_loop().run_until_complete(gateway.serve_until_end(listener, owner_descriptor))
