"""A run's gateway. Libraries take many errors for an absent file, so it records each one on the run."""

import asyncio
import contextlib
import gc
import os
import re
import select
import socket

import uvloop

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.watchdog import start_loop_watchdog
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.gateway.abandonment import get_call_id
from pinch.worker.gateway.endpoint import Endpoint
from pinch.worker.gateway.exchange import Exchange, check_current_client
from pinch.worker.gateway.server import Gateway
from pinch.worker.ipc.standing_workers import end_run_of_workers

HEARTBEAT_SECONDS = 0.5  # For the launcher's hang detector.
ATTEMPT_PATTERN = re.compile(r"attempt=(\d+); max=(\d+)")
FIRST_RETRY_SECONDS = 5  # The SDKs wait for up to 1 s.
DRAIN_TIMEOUT_SECONDS = 2  # A process outside the run may keep connecting.
DRAIN_ITERATION_COUNT = 8  # More than the event loop needs from an accept to the request's handler.


class RunGateway(Gateway):
    def __init__(self, reader: VersionReader, endpoint: Endpoint, has_s3: bool) -> None:
        super().__init__(reader, endpoint)
        self._has_s3 = has_s3
        self._launcher_pid = os.getppid()

    def _record_failure(self, error: PinchError) -> None:
        with contextlib.suppress(PinchError):  # The run has failed or ended already, or has lost its agent.
            self._reader.client.report_error(error)
        end_run_of_workers(self._launcher_pid)

    def _handle_abandonment(self, exchange: Exchange) -> None:
        """A standing worker is about to return a result, unless its SDK retries the call."""
        match = ATTEMPT_PATTERN.search(exchange.request.headers.get("amz-sdk-request", ""))
        if not get_call_id(exchange) or (match and match[1] == match[2]):
            self._end_workers(exchange)
        elif not match:  # A first attempt does not state their number.
            asyncio.get_running_loop().call_later(FIRST_RETRY_SECONDS, self._end_workers, exchange)

    def _end_workers(self, exchange: Exchange) -> None:
        if not self._tracker.is_retried(exchange) and end_run_of_workers(self._launcher_pid):
            self._record_failure(UnavailableError(self._describe_abandonment(exchange)))

    def _check_client(self, exchange: Exchange, has_secret: bool, bucket: str) -> None:
        """Every user can see an expanded {http} in the list of processes."""
        is_owner = self._is_owner(exchange)
        if has_secret and not is_owner:
            uid = self._find_client_uid(exchange.request.transport)
            self._record_failure(UnavailableError(f"the gateway has refused a request of user {uid}"))
        elif bucket and is_owner and self._has_s3 and not has_secret:
            message = (
                f"the gateway has refused a request for the bucket {bucket!r} without the run's AWS keys"
            )
            self._record_failure(UnavailableError(message))
        super()._check_client(exchange, has_secret and is_owner, bucket)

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
            if timeout := self._find_timeout():
                message = (
                    f"{timeout}. If it cancels requests by design, use "
                    "{data}, or {s3} for Zarr's LRUStoreCache, or check the output and accept it with "
                    "`pinch output adopt`"
                )
                self._record_failure(UnavailableError(message))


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
    start_loop_watchdog(loop := uvloop.new_event_loop())
    loop.run_until_complete(gateway.serve_until_end(listener, owner_descriptor))
