"""Calls to the metadata replicas, with failover and hedging."""

import contextlib
import random
import ssl
from typing import TypeVar

import msgspec

from pinch.common.errors import FormatError, PinchError
from pinch.common.system.notices import print_notice
from pinch.common.transport.connection import Connection
from pinch.common.transport.failover import MAX_BUSY_SECONDS, BusyError, create_request_id, send_with_failover
from pinch.common.transport.pipelined_client import PipelinedClient
from pinch.worker.agent.early_connection import EarlyConnection

HEDGE_DELAY_SECONDS = 0.75
SILENCE_TIMEOUT_SECONDS = 10
FINAL_TIMEOUT_SECONDS = 1.5  # For the requests that delay the end of a run.
# A cluster in which every replica refuses connections is down, not electing a leader.
UNREACHABLE_TIMEOUT_SECONDS = 2

Body = TypeVar("Body")


class MetadataClient:
    def __init__(
        self, addresses: list[str], tls_context: ssl.SSLContext, min_busy_seconds: float = 0
    ) -> None:
        self.addresses = random.sample(addresses, len(addresses))  # The last to answer comes first.
        self._tls_context = tls_context
        self._client = PipelinedClient(tls_context, SILENCE_TIMEOUT_SECONDS)
        self._busy_seconds = max(MAX_BUSY_SECONDS, min_busy_seconds)
        self._has_waited = False

    def with_addresses(self, addresses: list[str]) -> "MetadataClient":
        return MetadataClient(addresses, self._tls_context)

    def adopt_connection(self, early: EarlyConnection) -> None:
        self.addresses.sort(key=early.address.__ne__)
        connection = Connection(early.address, self._tls_context, get_socket=early.wait_for_socket)
        self._client.add_connection(connection, early.request and early.request.target)

    def get_round_trip_seconds(self) -> float:
        return self._client.get_round_trip_seconds(self.addresses[0])

    def close(self) -> None:
        self._client.close_connections()

    async def end_run(self, dataset_id: str, run_id: str, capability: str) -> None:
        """End a registration. If that fails, it expires."""
        with contextlib.suppress(PinchError):
            target = f"/v1/runs/{dataset_id}/{run_id}"
            await self.request("DELETE", target, capability, None, FINAL_TIMEOUT_SECONDS)

    async def call(
        self,
        method: str,
        target: str,
        token: str,
        message: object,
        reply_type: type[Body],
        timeout: float,
        hedge_delay: float = HEDGE_DELAY_SECONDS,
    ) -> Body:
        body = await self.request(method, target, token, message, timeout, hedge_delay)
        try:
            return msgspec.msgpack.decode(body, type=reply_type)
        except msgspec.DecodeError as error:
            raise FormatError(f"malformed response to {method} {target}: {error}") from None

    async def request(
        self,
        method: str,
        target: str,
        token: str,
        message: object,
        timeout: float,
        hedge_delay: float = HEDGE_DELAY_SECONDS,
    ) -> bytes:
        """Return the first successful response's body. All attempts together take effect at most once."""
        if method != "GET" and "request_id=" not in target:
            target += f"{'&' if '?' in target else '?'}request_id={create_request_id()}"
        body = None if message is None else msgspec.msgpack.encode(message)

        async def send_attempt(address: str) -> bytes:
            try:
                return await self._client.send_request(address, method, target, token, body)
            except BusyError:
                if not self._has_waited:
                    self._has_waited = True
                    print_notice(f"the cluster is busy; waiting up to {self._busy_seconds:g} s for admission")
                raise

        return await send_with_failover(
            self.addresses,
            send_attempt,
            timeout,
            min(hedge_delay, timeout / len(self.addresses)),
            UNREACHABLE_TIMEOUT_SECONDS,
            get_progress=self._client.get_progress,
            min_busy_seconds=self._busy_seconds,
        )
