"""The worker's HTTP/1.1 client: one connection that pipelines requests and streams responses.

Pipelining keeps a single connection to each node busy, and so keeps its congestion window open. A body is
received directly into its handler's memory: asyncio's TLS transport copies each byte three more times and
keeps over 256 KiB for every connection.
"""

import asyncio
import contextlib
import fcntl
import functools
import socket
import ssl
import sys
import termios
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Protocol

import httptools

from pinch.common.errors import UsageError
from pinch.common.system.executor import FallbackExecutor
from pinch.common.transport.addresses import parse_address
from pinch.common.transport.protocol_version import format_request
from pinch.common.transport.sockets import open_socket, wait_for_socket
from pinch.common.transport.tls import create_pinning_context, requires_tls

if TYPE_CHECKING:
    from pinch.common.transport.tls_socket import TlsSocket

MAX_HEAD_BYTES = 16 << 10
TLS_RECORD_BYTES = 16 << 10
HEAD_READ_BYTES = 4 << 10  # What follows a head in this buffer is copied to the handler.
MAX_READ_BYTES = 1 << 20
BYTES_PER_EVENT = 2 << 20
MIN_WATERMARK_BYTES = 64 << 10
MAX_WATERMARK_BYTES = 1 << 20
MAX_DEFERRAL_SECONDS = 0.01
TCP_INFO_MIN_RTT = slice(148, 152)  # In microseconds.
WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)

# A TLS handshake takes 3 ms of CPU time, without the interpreter lock.
_handshake_threads = FallbackExecutor(3)
_get_pinning_context = functools.cache(create_pinning_context)
DISCARD_BUFFER = memoryview(bytearray(64 << 10))  # Nothing reads it.


class ResponseHandler(Protocol):
    """Gets the head, the body in parts, and exactly one of `finish` and `fail`.

    `start` and `receive` may raise ResponseError to close the connection.
    """

    is_deferrable: bool  # Whether parts may wait in the kernel until there are more, or `measure_silence`.

    def start(self, head: "Head") -> None: ...

    def get_buffer(self) -> memoryview:
        """Return room for at least the body's next byte. It is written only before this event ends."""

    def receive(self, byte_count: int) -> None:
        """The first `byte_count` bytes of the last buffer continue the body."""

    def finish(self) -> None: ...

    def fail(self, reason: str) -> None: ...


class ResponseError(Exception):
    """The connection cannot deliver a valid response."""


class Head:
    def __init__(self, data: bytes) -> None:
        self.length = 0
        self.skip_count = 0  # How many earlier requests the response has overtaken.
        self.load_percent = 0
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
        elif name.lower() == b"pinch-skip":
            self.skip_count = int(value)
        elif name.lower() == b"pinch-load":
            self.load_percent = int(value)


_parse_head = functools.lru_cache(128)(Head)  # Heads differ only in their length and load.


def wrap_socket(
    connection: socket.socket, context: ssl.SSLContext, host: str, is_bulk: bool
) -> "ssl.SSLSocket | TlsSocket":
    if is_bulk:
        from pinch.common.transport import tls_socket  # It takes 8 ms and 1.6 MB.

        if tls_socket.IS_SUPPORTED:
            return tls_socket.TlsSocket(connection, context, host)
    return context.wrap_socket(connection, server_hostname=host, do_handshake_on_connect=False)


class Connection:
    def __init__(
        self,
        address: str,
        tls_context: ssl.SSLContext,
        fingerprint: bytes = b"",
        get_socket: Callable[[], socket.socket] | None = None,
        is_bulk: bool = False,
    ) -> None:
        """With `fingerprint`, TLS is always on, and the server's certificate must have that SHA-256.

        `address` may state the fingerprint instead, as HOST:PORT#HEX.
        `get_socket` is called in a thread, and returns a socket whose handshakes are complete.
        `is_bulk` selects the TLS client that costs less for each byte.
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
        self._is_bulk = is_bulk
        self._socket: socket.socket | TlsSocket | None = None
        self._has_pending_input: Callable[[], object] = lambda: (
            False
        )  # Inside OpenSSL, where epoll misses it.
        self._handshake_lock = threading.Lock()  # Keeps the descriptor open while a thread uses it.
        self._unsent = bytearray()
        self._watermark_bytes = 1
        self._partial_head = b""
        self._body_bytes = 0  # What remains of the current body. 0 while a head is expected.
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
        if not self.handlers:
            self.last_activity = time.monotonic()
        self.handlers.append(handler)
        if not self._unsent and self.is_connected:
            self._loop.call_soon(self._write, False)
        self._unsent += format_request(self.address, method, target, token, body, headers)

    def flush(self) -> None:
        """Send now instead of in the event loop's next iteration, which reports any error."""
        if self.is_connected and self._socket is not None:
            with contextlib.suppress(OSError):
                del self._unsent[: self._socket.send(self._unsent)]

    def measure_silence(self, now: float) -> float:
        """Return the seconds since anything arrived. Call it regularly while a handler is deferrable."""
        is_overdue = self._watermark_bytes > 1 and now - self.last_activity > MAX_DEFERRAL_SECONDS
        if is_overdue and self._socket is not None:
            self._set_watermark(1)
            if any(fcntl.ioctl(self._socket.fileno(), termios.FIONREAD, bytes(4))):
                self.last_activity = now
        return now - self.last_activity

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
            connection = await (asyncio.to_thread(get_socket) if get_socket else open_socket(host, port))
            self._socket = connection
            self.connect_seconds = get_round_trip_seconds(connection)
            self.local_host = connection.getsockname()[0]
            if not get_socket and (fingerprint or requires_tls(host)):
                # A certificate with a known fingerprint is self-signed, so the cluster's CA would reject it.
                context = _get_pinning_context() if fingerprint else tls_context
                self._socket = wrap_socket(connection, context, host, self._is_bulk)
                await self._complete_handshake(self._socket, fingerprint)
        except (OSError, ValueError, UsageError) as error:
            self.close(describe_error(error))
            return
        self._has_pending_input = getattr(self._socket, "pending", self._has_pending_input)
        self.is_connected = True
        self.last_activity = time.monotonic()
        self._loop.add_reader(self._socket.fileno(), self._read, self._socket)
        self._write(False)

    async def _complete_handshake(self, connection: "ssl.SSLSocket | TlsSocket", fingerprint: bytes) -> None:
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

    def _advance_handshake(self, connection: "ssl.SSLSocket | TlsSocket") -> None:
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

    def _read(self, connection: "socket.socket | TlsSocket") -> None:
        self.last_activity = time.monotonic()
        total_bytes = 0
        try:
            while True:
                if self._body_bytes:
                    view = self.handlers[0].get_buffer()[: min(self._body_bytes, MAX_READ_BYTES)]
                else:
                    view = memoryview(bytearray(HEAD_READ_BYTES))
                if not (count := connection.recv_into(view)):
                    raise ResponseError("connection closed")
                total_bytes += count
                if self._body_bytes:
                    self._advance_body(count)
                else:
                    self._consume_data(self._partial_head + view[:count])
                # After a short read the socket is probably empty, and epoll reports it if it is not.
                # `ssl` returns one record at a time.
                is_short = count < min(len(view), MAX_READ_BYTES // 2) and count != TLS_RECORD_BYTES
                is_drained = is_short or total_bytes >= BYTES_PER_EVENT or not self.handlers
                if self.is_closed or (is_drained and not self._has_pending_input()):
                    break
        except WOULD_BLOCK:
            pass
        except (OSError, ResponseError) as error:
            self.close(describe_error(error))
        self.received_bytes += total_bytes
        if total_bytes and self._status == 200:
            self.last_data_time = self.last_activity
        if self.is_connected:
            # OpenSSL may already hold a part of one record of the body.
            due_bytes = min(self._body_bytes - 2 * TLS_RECORD_BYTES, MAX_WATERMARK_BYTES)
            is_deferred = due_bytes >= MIN_WATERMARK_BYTES and self.handlers[0].is_deferrable
            self._set_watermark(due_bytes if is_deferred else 1)

    def _set_watermark(self, byte_count: int) -> None:
        """Let epoll wait for `byte_count` bytes, since a wake-up costs as much as receiving 64 KiB."""
        if byte_count != self._watermark_bytes and self._socket is not None:
            self._watermark_bytes = byte_count
            with contextlib.suppress(OSError):  # A sandbox may lack the option.
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def _advance_body(self, byte_count: int) -> None:
        self._body_bytes -= byte_count
        self.handlers[0].receive(byte_count)
        if not (self._body_bytes or self.is_closed):
            self.handlers.popleft().finish()

    def _consume_data(self, data: bytes) -> None:
        """`data` starts with a head, and may continue with any number of bodies and heads."""
        self._partial_head, start = b"", 0
        while start < len(data):
            if not self.handlers:
                raise ResponseError("response without a request")
            if self._body_bytes:
                view = self.handlers[0].get_buffer()
                count = min(len(view), self._body_bytes, len(data) - start)
                view[:count] = data[start : start + count]
                start += count
                self._advance_body(count)
            elif (stop := data.find(b"\r\n\r\n", start) + 4) >= 4:
                self._start_response(_parse_head(data[start:stop]))
                start = stop
            elif len(data) - start > MAX_HEAD_BYTES:
                raise ResponseError(f"response head exceeds {MAX_HEAD_BYTES} bytes")
            else:
                self._partial_head = data[start:]
                return

    def _start_response(self, head: Head) -> None:
        if head.skip_count:
            if not 0 < head.skip_count < len(self.handlers):
                raise ResponseError(f"response skips {head.skip_count} of {len(self.handlers)} requests")
            handler = self.handlers[head.skip_count]
            del self.handlers[head.skip_count]
            self.handlers.appendleft(handler)
        self._status, self._body_bytes = head.status, head.length
        self.handlers[0].start(head)
        if not head.length:
            self.handlers.popleft().finish()


class BufferedResponse:
    """Collects a body of at most `max_bytes`. `future` gives (status, body), or raises ResponseError."""

    is_deferrable = False

    def __init__(self, max_bytes: int) -> None:
        self.future: asyncio.Future[tuple[int, bytes]] = asyncio.get_running_loop().create_future()
        self._max_bytes = max_bytes
        self.retry_after_seconds = 0.0
        self._status = 0
        self._length = 0
        self._body = bytearray()
        self._received_bytes = 0

    def start(self, head: Head) -> None:
        if head.length > self._max_bytes:
            raise ResponseError(f"response has {head.length} bytes; the limit is {self._max_bytes}")
        self._status, self.retry_after_seconds = head.status, head.retry_after_seconds
        self._length = head.length

    def get_buffer(self) -> memoryview:
        self._body = self._body or bytearray(self._length)
        return memoryview(self._body)[self._received_bytes :]

    def receive(self, byte_count: int) -> None:
        self._received_bytes += byte_count

    def finish(self) -> None:
        if not self.future.done():
            self.future.set_result((self._status, bytes(self._body)))

    def fail(self, reason: str) -> None:
        if not self.future.done():
            self.future.set_exception(ResponseError(reason))


class DiscardedResponse(BufferedResponse):
    def get_buffer(self) -> memoryview:
        return DISCARD_BUFFER


def get_round_trip_seconds(connection: socket.socket) -> float:
    """Return the kernel's lowest measurement, which the load on either machine affects least."""
    information = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_MIN_RTT.stop)
    return int.from_bytes(information[TCP_INFO_MIN_RTT], sys.byteorder) / 1e6


def describe_error(error: Exception) -> str:
    return getattr(error, "strerror", None) or str(error) or type(error).__name__
