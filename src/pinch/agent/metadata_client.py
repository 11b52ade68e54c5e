"""Calls to the metadata replicas, with failover and hedging."""

import asyncio
import random
import ssl
import time
from typing import TypeVar

import msgspec

from pinch.errors import (
    AuthorizationError,
    FormatError,
    NotFoundError,
    PinchError,
    UnavailableError,
    UsageError,
)
from pinch.transport.connection import BufferedResponse, Connection, ResponseError

MAX_RESPONSE_BYTES = 4 << 20
HEDGE_DELAY_SECONDS = 0.75
MAX_BACKOFF_SECONDS = 0.5
# A cluster in which every replica refuses connections is down, not electing a leader.
UNREACHABLE_TIMEOUT_SECONDS = 2
ERROR_TYPES: dict[int, type[PinchError]] = {
    400: UsageError,
    401: AuthorizationError,
    403: AuthorizationError,
    404: NotFoundError,
}

Body = TypeVar("Body")


class MetadataClient:
    def __init__(self, addresses: list[str], tls_context: ssl.SSLContext) -> None:
        self.addresses = random.sample(addresses, len(addresses))  # The last to answer comes first.
        self._tls_context = tls_context
        self._connections: dict[str, Connection] = {}

    def with_addresses(self, addresses: list[str]) -> "MetadataClient":
        return MetadataClient(addresses, self._tls_context)

    def close(self) -> None:
        for connection in self._connections.values():
            connection.close("closed")

    async def call(
        self, method: str, target: str, token: str, message: object, reply_type: type[Body], timeout: float
    ) -> Body:
        body = await self.request(method, target, token, message, timeout)
        try:
            return msgspec.msgpack.decode(body, type=reply_type)
        except msgspec.DecodeError as error:
            raise FormatError(f"malformed response to {method} {target}: {error}") from None

    async def request(self, method: str, target: str, token: str, message: object, timeout: float) -> bytes:
        """Return the first successful response's body. Every call is idempotent."""
        body = None if message is None else msgspec.msgpack.encode(message)
        start_time = time.monotonic()
        addresses = list(self.addresses)
        pending: dict[asyncio.Future[tuple[int, bytes]], str] = {}
        errors = dict.fromkeys(addresses, "no answer")
        attempt_count = 0
        has_contact = False
        try:
            while (remaining := start_time + timeout - time.monotonic()) > 0:
                address = addresses[attempt_count % len(addresses)]
                attempt_count += 1
                if address not in pending.values():
                    pending[self._send(address, method, target, token, body)] = address
                delay = min(remaining, HEDGE_DELAY_SECONDS, timeout / len(addresses))
                done, _ = await asyncio.wait(pending, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
                for future in done:
                    address = pending.pop(future)
                    try:
                        status, content = future.result()
                    except ResponseError as error:
                        errors[address] = str(error)
                        continue
                    if status < 300:
                        self.addresses.sort(key=address.__ne__)
                        return content
                    has_contact = True
                    errors[address] = content[:1000].decode(errors="replace")
                    if status in ERROR_TYPES:
                        raise ERROR_TYPES[status](errors[address])
                if done and attempt_count % len(addresses) == 0:
                    if not (has_contact or pending) and timeout - remaining > UNREACHABLE_TIMEOUT_SECONDS:
                        break
                    await asyncio.sleep(
                        random.uniform(0.5, 1) * min(0.02 * attempt_count, MAX_BACKOFF_SECONDS)
                    )
        finally:
            for future in pending:
                if not future.cancel():
                    future.exception()
        details = "; ".join(f"{address}: {error}" for address, error in errors.items())
        raise UnavailableError(f"no metadata replica is available ({details})")

    def _send(
        self, address: str, method: str, target: str, token: str, body: bytes | None
    ) -> asyncio.Future[tuple[int, bytes]]:
        connection = self._connections.get(address)
        if (
            connection is not None
            and connection.handlers
            and time.monotonic() - connection.last_activity > 10
        ):
            connection.close("timed out")
        if connection is None or connection.is_closed:
            connection = self._connections[address] = Connection(address, self._tls_context)
        response = BufferedResponse(MAX_RESPONSE_BYTES)
        connection.send(method, target, token, body, response)
        return response.future
