"""Small requests over one pipelined connection to each address, without aiohttp.

Cancelling a request leaves an established connection open, so a slow server is not also sent new handshakes.
"""

import asyncio
import ssl
import time
from collections.abc import Container

from pinch.common.errors import (
    AuthorizationError,
    ForbiddenError,
    NotFoundError,
    PinchError,
    ProtocolMismatchError,
    UnavailableError,
    UsageError,
)
from pinch.common.transport.connection import BufferedResponse, Connection, ResponseError
from pinch.common.transport.failover import BusyError, ConnectionFailedError
from pinch.common.transport.status import DiskFailedError, create_error

MAX_RESPONSE_BYTES = 4 << 20
# Only the types of pinch.common.errors, which are those that the agent can pass to its readers.
ERROR_TYPES: dict[int, type[PinchError]] = {
    400: UsageError,
    401: AuthorizationError,
    403: ForbiddenError,
    404: NotFoundError,
}


class PipelinedClient:
    def __init__(self, tls_context: ssl.SSLContext, silence_timeout_seconds: float) -> None:
        """A request replaces a connection that has owed a response for silence_timeout_seconds."""
        self._tls_context = tls_context
        self._silence_timeout_seconds = silence_timeout_seconds
        self._connections: dict[str, Connection] = {}
        self._sent_requests: dict[tuple[str, str], tuple[Connection, BufferedResponse]] = {}

    def get_round_trip_seconds(self, address: str) -> float:
        """Return 0 without an established connection."""
        connection = self._connections.get(address)
        return connection.connect_seconds if connection else 0

    def get_progress(self, address: str) -> int:
        """Return a number that grows when the server completes a handshake or sends bytes."""
        connection = self._connections.get(address)
        return 1 + connection.received_bytes if connection and connection.is_connected else 0

    def add_connection(self, connection: Connection, sent_target: str | None = None) -> None:
        """A request for `sent_target` is on its way already, so `send_request` will only await that one."""
        self._connections[connection.address] = connection
        if sent_target is not None:
            connection.handlers.append(response := BufferedResponse(MAX_RESPONSE_BYTES))
            self._sent_requests[connection.address, sent_target] = connection, response

    def close_connections(self, kept_addresses: Container[str] = ()) -> None:
        for address in [address for address in self._connections if address not in kept_addresses]:
            self._connections.pop(address).close("closed")

    async def send_request(
        self, address: str, method: str, target: str, token: str, body: bytes | None = None
    ) -> bytes:
        """Return the response's body. Every failure is a PinchError. There is no timeout."""
        if sent_request := self._sent_requests.pop((address, target), None):
            connection, response = sent_request
        else:
            connection, response = self._get_connection(address), BufferedResponse(MAX_RESPONSE_BYTES)
            connection.send(method, target, token, body, response)
        try:
            status, content = await response.future
        except asyncio.CancelledError:
            if not connection.is_connected and len(connection.handlers) == 1:
                connection.close("cancelled")  # A hedge that lost. The server need not do the handshake.
            raise
        except ResponseError as error:
            raise ConnectionFailedError(f"the request to {address} failed: {error}") from None
        if status < 300:
            return content
        message = content[:1000].decode(errors="replace")
        if status == 429:
            raise BusyError(message, response.retry_after_seconds)
        node_error = create_error(status, message, address)
        if isinstance(node_error, DiskFailedError | ProtocolMismatchError):
            raise node_error
        raise ERROR_TYPES.get(status, UnavailableError)(message)

    def _get_connection(self, address: str) -> Connection:
        connection = self._connections.get(address)
        if (
            connection is not None
            and connection.handlers
            and time.monotonic() - connection.last_activity > self._silence_timeout_seconds
        ):
            connection.close("timed out")
        if connection is None or connection.is_closed:
            connection = self._connections[address] = Connection(address, self._tls_context)
        return connection
