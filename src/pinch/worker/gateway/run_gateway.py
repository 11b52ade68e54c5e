"""A run's gateway. Libraries take many errors for an absent file, so it records each one on the run."""

import asyncio
import contextlib
import functools
import gc
import os
import select
import socket
from collections.abc import Iterator

import uvloop

from pinch.common.errors import PinchError, UnavailableError
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.gateway.connections import find_client_uid
from pinch.worker.gateway.endpoint import Endpoint
from pinch.worker.gateway.exchange import STALL_SECONDS, Exchange, check_current_wait
from pinch.worker.gateway.server import Gateway

HEARTBEAT_SECONDS = 0.5  # For the launcher's hang detector.
CACHED_CONNECTION_COUNT = 64
DRAIN_SECONDS = 0.001
DRAIN_ITERATION_COUNT = 8  # More than the event loop needs from an accept to the request's handler.


class RunGateway(Gateway):
    def __init__(self, reader: VersionReader, endpoint: Endpoint, has_s3: bool) -> None:
        super().__init__(reader, endpoint)
        self._has_s3 = has_s3
        self._find_client_uid = functools.lru_cache(CACHED_CONNECTION_COUNT)(find_client_uid)
        # The active ones, and those that were stalled and abandoned, by method, target and range.
        self._unanswered: dict[tuple[str, str, str], list[Exchange]] = {}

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

    @contextlib.contextmanager
    def _track_exchange(self, exchange: Exchange) -> Iterator[None]:
        """A request repeats one earlier request that is identical and whose client has left."""
        request = exchange.request
        key = request.method, request.raw_path, request.headers.get("Range", "")
        exchanges = self._unanswered.setdefault(key, [])
        if earlier := next((item for item in exchanges if not item.is_connected()), None):
            exchanges.remove(earlier)
            exchange.is_stalled |= earlier.is_stalled
        exchanges.append(exchange)
        try:
            yield
            exchange.is_stalled = False
        finally:
            if not exchange.is_stalled and exchange in exchanges:
                exchanges.remove(exchange)
                if not exchanges:
                    del self._unanswered[key]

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
            deadline = loop.time() + 2 * STALL_SECONDS
            while True:  # A request that has no client ends once it has its data, or is stalled.
                for _ in range(DRAIN_ITERATION_COUNT):
                    await asyncio.sleep(0)
                if not (Exchange.active_count or poller.poll(0)) or loop.time() > deadline:
                    break
                await asyncio.sleep(DRAIN_SECONDS)
            self._report_abandoned_request()

    def _report_abandoned_request(self) -> None:
        if exchange := next((items[0] for items in self._unanswered.values()), None):
            path = exchange.request.path.replace(f"/{self._endpoint.secret}/", "/")
            message = (
                f"a client has abandoned `{exchange.request.method} {path}` while that waited for "
                f"{exchange.awaited_data} in {self._endpoint.label}, and has not repeated it. It may have "
                "taken the data for absent: raise its timeout"
            )
            self._record_failure(UnavailableError(message))


def serve_run(
    listener: socket.socket, owner_descriptor: int, agent_address: str, endpoint: Endpoint, has_s3: bool
) -> None:
    gc.freeze()
    gc.enable()
    try:
        reader = VersionReader(AgentClient(agent_address, check_current_wait), endpoint.label)
    except PinchError:
        os._exit(os.EX_UNAVAILABLE)
    gateway = RunGateway(reader, endpoint, has_s3)
    uvloop.new_event_loop().run_until_complete(gateway.serve_until_end(listener, owner_descriptor))
