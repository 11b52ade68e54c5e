"""The worker's HTTP/1.1 client: one connection that pipelines requests and streams responses.

Pipelining keeps a single connection to each node busy, and so keeps its congestion window open. The socket
is read directly into one small buffer: asyncio's TLS transport copies each byte three more times and keeps
over 256 KiB for every connection.
"""

import asyncio
import contextlib
import functools
import socket
import ssl
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Protocol

import httptools

from pinch.common.errors import UsageError
from pinch.common.system.executor import FallbackExecutor
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.sockets import open_socket, wait_for_socket
from pinch.common.transport.tls import create_pinning_context, requires_tls

MAX_HEAD_BYTES = 16 << 10
MAX_PART_BYTES = 64 << 10
# Every read has room for a whole TLS record, so none stays inside OpenSSL, where the event loop misses it.
TLS_RECORD_BYTES = 16 << 10
BUFFER_BYTES = MAX_PART_BYTES + 2 * TLS_RECORD_BYTES
BYTES_PER_EVENT = 512 << 10
TCP_INFO_MIN_RTT = slice(148, 152)  # In microseconds.
WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

# A TLS handshake takes 3 ms of CPU time, without the interpreter lock.
_handshake_threads = FallbackExecutor(3)
_get_pinning_context = functools.cache(create_pinning_context)


class ResponseHandler(Protocol):
    """Gets the head, the body in parts, and exactly one of `finish` and `fail`.

    `start` and `receive` return the size of the next part, at most MAX_PART_BYTES. Only the last part of
    a body can be shorter. Both may raise ResponseError to close the connection.
    """

    def start(self, head: "Head") -> int: ...

    def receive(self, part: memoryview) -> int:
        """`part` is valid only during the call."""

    def finish(self) -> None: ...

    def fail(self, reason: str) -> None: ...


class ResponseError(Exception):
    """The connection cannot deliver a valid response."""


class Head:
    def __init__(self, data: memoryview) -> None:
        self.length = 0
        self.retry_after_seconds = 0.0
        parser = httptools.HttpResponseParser(self)
        try:
            parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
            raise ResponseError(f"malformed response: {error}") from None
        self.status = parser.get_status_code()

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"content-length":
            self.length = int(value)
        elif name.lower() == b"retry-after":
            self.retry_after_seconds = float(value)


class Connection:
    def __init__(
        self,
        address: str,
        tls_context: ssl.SSLContext,
        fingerprint: bytes = b"",
        get_socket: Callable[[], socket.socket] | None = None,
    ) -> None:
        """With `fingerprint`, TLS is always on, and the server's certificate must have that SHA-256.

        `address` may state the fingerprint instead, as HOST:PORT#HEX.
        `get_socket` is called in a thread, and returns a socket whose handshakes are complete.
        """
        self.address, _, fingerprint_hex = address.partition("#")
        fingerprint = fingerprint or bytes.fromhex(fingerprint_hex)
        self.local_host = ""
        self.handlers: deque[ResponseHandler] = deque()
        self.is_closed = False
        self.is_connected = False
        self.connect_seconds = 0.0  # The TCP handshake's round trip.
        self.received_bytes = 0
        self.last_activity = time.monotonic()
        self.last_data_time = 0.0  # When bytes of a response with status 200 last arrived.
        self._status = 0  # Of the last head.
        self._loop = asyncio.get_running_loop()
        self._socket: socket.socket | None = None
        self._handshake_lock = threading.Lock()  # Keeps the descriptor open while a thread uses it.
        self._unsent = bytearray()
        self._buffer = bytearray()
        self._start = self._end = 0  # The received bytes in the buffer that no handler has seen.
        self._body_bytes = 0  # What remains of the current body. 0 while a head is expected.
        self._part_bytes = 0
        self._connecting = self._loop.create_task(self._connect(tls_context, fingerprint, get_socket))

    def send(
        self,
        method: str,
        target: str,
        token: str,
        body: bytes | None,
        handler: ResponseHandler,
        headers: str = "",
    ) -> None:
        head = f"{method} {target} HTTP/1.1\r\nHost: {self.address}\r\nAuthorization: {SCHEME} {token}\r\n"
        if body is not None:
            head += f"Content-Length: {len(body)}\r\n"
        if not self.handlers:
            self.last_activity = time.monotonic()
        self.handlers.append(handler)
        if not self._unsent and self.is_connected:
            self._loop.call_soon(self._write, False)
        self._unsent += f"{head}{headers}\r\n".encode() + (body or b"")

    def flush(self) -> None:
        """Send now instead of in the event loop's next iteration, which reports any error."""
        if self.is_connected and self._socket is not None:
            with contextlib.suppress(OSError):
                del self._unsent[: self._socket.send(self._unsent)]

    async def wait_until_settled(self) -> None:
        """Wait until the connection is established or closed."""
        await asyncio.wait([self._connecting])

    def close(self, reason: str) -> None:
        if self.is_closed:
            return
        self.is_closed, self.is_connected = True, False
        self._connecting.cancel()
        if self._socket is not None:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
            with self._handshake_lock:
                self._socket.close()
        while self.handlers:
            self.handlers.popleft().fail(reason)

    async def _connect(
        self, tls_context: ssl.SSLContext, fingerprint: bytes, get_socket: Callable[[], socket.socket] | None
    ) -> None:
        try:
            host, port = parse_address(self.address)
            self._socket = await (asyncio.to_thread(get_socket) if get_socket else open_socket(host, port))
            self.connect_seconds = get_round_trip_seconds(self._socket)
            self.local_host = self._socket.getsockname()[0]
            if not get_socket and (fingerprint or requires_tls(host)):
                # A certificate with a known fingerprint is self-signed, so the cluster's CA would reject it.
                context = _get_pinning_context() if fingerprint else tls_context
                self._socket = context.wrap_socket(
                    self._socket, server_hostname=host, do_handshake_on_connect=False
                )
                await self._complete_handshake(self._socket, fingerprint)
        except (OSError, ValueError, UsageError) as error:
            self.close(describe_error(error))
            return
        self.is_connected = True
        self.last_activity = time.monotonic()
        self._loop.add_reader(self._socket.fileno(), self._read, self._socket)
        self._write(False)

    async def _complete_handshake(self, connection: ssl.SSLSocket, fingerprint: bytes) -> None:
        self.last_activity = time.monotonic()
        while True:
            try:
                await self._loop.run_in_executor(_handshake_threads, self._advance_handshake, connection)
                break
            except WOULD_BLOCK as error:
                await wait_for_socket(connection, isinstance(error, ssl.SSLWantWriteError))
        if fingerprint:
            import hashlib  # Most runs connect to no peer.

            if hashlib.sha256(connection.getpeercert(True) or b"").digest() != fingerprint:
                raise ValueError("the certificate does not match its fingerprint")

    def _advance_handshake(self, connection: ssl.SSLSocket) -> None:
        with self._handshake_lock:
            connection.do_handshake()

    def _write(self, is_waiting: bool) -> None:
        if not self.is_connected:
            return
        assert self._socket is not None
        try:
            while self._unsent:
                del self._unsent[: self._socket.send(self._unsent)]
        except WOULD_BLOCK:
            self._loop.add_writer(self._socket.fileno(), self._write, True)
        except OSError as error:
            self.close(describe_error(error))
        else:
            if is_waiting:
                self._loop.remove_writer(self._socket.fileno())

    def _read(self, connection: socket.socket) -> None:
        self.last_activity = time.monotonic()
        if not self._buffer:
            self._buffer = bytearray(BUFFER_BYTES)
        view = memoryview(self._buffer)
        total_bytes = 0
        try:
            while total_bytes < BYTES_PER_EVENT:
                count = connection.recv_into(view[self._end :])
                if not count:
                    raise ResponseError("connection closed")
                total_bytes += count
                self._end += count
                if self._end - self._start >= self._part_bytes:
                    self._consume_buffer(view)
                    if not self.handlers:
                        break
        except WOULD_BLOCK:
            pass
        except (OSError, ResponseError) as error:
            self.close(describe_error(error))
        self.received_bytes += total_bytes
        if total_bytes and self._status == 200:
            self.last_data_time = self.last_activity
        if not self.handlers:
            self._buffer = bytearray()

    def _consume_buffer(self, view: memoryview) -> None:
        start, end = self._start, self._end
        while start < end:
            if not self.handlers:
                raise ResponseError("response without a request")
            if self._body_bytes:
                if end - start < self._part_bytes:
                    break
                stop = start + self._part_bytes
                self._body_bytes -= self._part_bytes
                part_bytes = self.handlers[0].receive(view[start:stop])
            else:
                stop = self._buffer.find(b"\r\n\r\n", start, end) + 4
                if stop < 4:
                    if end - start > MAX_HEAD_BYTES:
                        raise ResponseError(f"response head exceeds {MAX_HEAD_BYTES} bytes")
                    break
                head = Head(view[start:stop])
                self._status, self._body_bytes = head.status, head.length
                part_bytes = self.handlers[0].start(head)
            start = stop
            self._part_bytes = min(part_bytes, self._body_bytes)
            if not self._body_bytes:
                self.handlers.popleft().finish()
        if start == end or start + (self._part_bytes or MAX_HEAD_BYTES) + TLS_RECORD_BYTES > BUFFER_BYTES:
            view[: end - start] = view[start:end]
            start, end = 0, end - start
        self._start, self._end = start, end


class BufferedResponse:
    """Collects a body of at most `max_bytes`. `future` gives (status, body), or raises ResponseError."""

    def __init__(self, max_bytes: int) -> None:
        self.future: asyncio.Future[tuple[int, bytes]] = asyncio.get_running_loop().create_future()
        self._max_bytes = max_bytes
        self.retry_after_seconds = 0.0
        self._status = 0
        self._body = bytearray()

    def start(self, head: Head) -> int:
        if head.length > self._max_bytes:
            raise ResponseError(f"response has {head.length} bytes; the limit is {self._max_bytes}")
        self._status, self.retry_after_seconds = head.status, head.retry_after_seconds
        return MAX_PART_BYTES

    def receive(self, part: memoryview) -> int:
        self._body += part
        return MAX_PART_BYTES

    def finish(self) -> None:
        if not self.future.done():
            self.future.set_result((self._status, bytes(self._body)))

    def fail(self, reason: str) -> None:
        if not self.future.done():
            self.future.set_exception(ResponseError(reason))


class DiscardedResponse(BufferedResponse):
    def receive(self, part: memoryview) -> int:
        return MAX_PART_BYTES


def get_round_trip_seconds(connection: socket.socket) -> float:
    """Return the kernel's lowest measurement, which the load on either machine affects least."""
    information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_MIN_RTT.stop)
    return int.from_bytes(information[TCP_INFO_MIN_RTT], sys.byteorder) / 1e6


def describe_error(error: Exception) -> str:
    return getattr(error, "strerror", None) or str(error) or type(error).__name__
