"""The worker's HTTP/1.1 client: one connection that pipelines requests and streams responses.

Pipelining keeps a single connection to each node busy, and so keeps its congestion window open.
"""

import asyncio
import ssl
import time
from collections import deque
from typing import Protocol, cast

import httptools

from pinch.transport.tls import requires_tls

MAX_HEAD_BYTES = 16 << 10


class ResponseHandler(Protocol):
    """Gets the status, the body in parts, and exactly one of `finish` and `fail`."""

    def start(self, status: int) -> None: ...

    def receive(self, data: bytes) -> None:
        """Raise ResponseError to close the connection."""

    def finish(self) -> None: ...

    def fail(self, reason: str) -> None: ...


class ResponseError(Exception):
    """The connection cannot deliver a valid response."""


class Connection(asyncio.Protocol):
    def __init__(self, address: str, tls_context: ssl.SSLContext) -> None:
        self.address = address
        self.handlers: deque[ResponseHandler] = deque()
        self.is_closed = False
        self.last_activity = time.monotonic()
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._parser = httptools.HttpResponseParser(self)
        self._unsent: list[bytes] = []
        self._unparsed_bytes = 0
        self._connecting = self._loop.create_task(self._connect(tls_context))

    @property
    def is_connected(self) -> bool:
        return self._transport is not None

    def send(
        self, method: str, target: str, token: str, body: bytes | None, handler: ResponseHandler
    ) -> None:
        head = f"{method} {target} HTTP/1.1\r\nHost: {self.address}\r\nAuthorization: Bearer {token}\r\n"
        if body is not None:
            head += f"Content-Length: {len(body)}\r\n"
        if not self.handlers:
            self.last_activity = time.monotonic()
        self.handlers.append(handler)
        if not self._unsent:
            self._loop.call_soon(self.flush)
        self._unsent.append(f"{head}\r\n".encode() + (body or b""))

    def flush(self) -> None:
        if self._transport is not None and self._unsent and not self._transport.is_closing():
            self._transport.write(b"".join(self._unsent))
            self._unsent.clear()

    def close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed = True
        self._connecting.cancel()
        if self._transport is not None:
            self._transport.abort()
        while self.handlers:
            self.handlers.popleft().fail(reason)

    async def _connect(self, tls_context: ssl.SSLContext) -> None:
        host, _, port = self.address.rpartition(":")
        host = host.strip("[]")
        try:
            context = tls_context if requires_tls(host) else None
            await self._loop.create_connection(lambda: self, host, int(port), ssl=context)
        except (OSError, ValueError, OverflowError) as error:
            self.close(describe_error(error))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.last_activity = time.monotonic()
        self.flush()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(describe_error(exc) if exc else "connection closed")

    def data_received(self, data: bytes) -> None:
        self.last_activity = time.monotonic()
        self._unparsed_bytes += len(data)
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserCallbackError as error:
            if not isinstance(error.__context__, ResponseError):
                raise
            self.close(str(error.__context__))
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            self.close(f"malformed response: {error}")
        if self._unparsed_bytes > MAX_HEAD_BYTES:
            self.close(f"response head exceeds {MAX_HEAD_BYTES} bytes")

    def on_headers_complete(self) -> None:
        self._get_handler().start(self._parser.get_status_code())

    def on_body(self, body: bytes) -> None:
        self._unparsed_bytes = 0
        self._get_handler().receive(body)

    def on_message_complete(self) -> None:
        self._unparsed_bytes = 0
        handler = self._get_handler()
        self.handlers.popleft()
        handler.finish()

    def _get_handler(self) -> ResponseHandler:
        if not self.handlers:
            raise ResponseError("response without a request")
        return self.handlers[0]


class BufferedResponse:
    """Collects a body of at most `max_bytes`. `future` gives (status, body), or raises ResponseError."""

    def __init__(self, max_bytes: int) -> None:
        self.future: asyncio.Future[tuple[int, bytes]] = asyncio.get_running_loop().create_future()
        self._max_bytes = max_bytes
        self._status = 0
        self._body = bytearray()

    def start(self, status: int) -> None:
        self._status = status

    def receive(self, data: bytes) -> None:
        self._body += data
        if len(self._body) > self._max_bytes:
            raise ResponseError(f"response exceeds {self._max_bytes} bytes")

    def finish(self) -> None:
        if not self.future.done():
            self.future.set_result((self._status, bytes(self._body)))

    def fail(self, reason: str) -> None:
        if not self.future.done():
            self.future.set_exception(ResponseError(reason))


def describe_error(error: Exception) -> str:
    return getattr(error, "strerror", None) or str(error) or type(error).__name__
