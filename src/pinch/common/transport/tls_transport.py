"""The server side of a TLS connection, as an asyncio transport (journal/storage-cpu.md).

OpenSSL encrypts each record and writes it to the socket while it is in the CPU's cache. asyncio's and
uvloop's transports copy every byte three more times, and keep a 256 KiB buffer for each connection.
pyOpenSSL uses the OpenSSL of `cryptography`, whose AES-GCM is twice as fast as that of OpenSSL 3.0.
"""

import asyncio
import contextlib
import socket
from collections import deque
from collections.abc import Callable
from pathlib import Path
from typing import cast

from OpenSSL import SSL

TLS_RECORD_BYTES = 16 << 10
RECORDS_PER_EVENT = 16
DEFAULT_WRITE_BUFFER_BYTES = 64 << 10
HANDSHAKE_TIMEOUT_SECONDS = 60
CLOSE_TIMEOUT_SECONDS = 30
SSL_MODE_ENABLE_PARTIAL_WRITE = 1

Buffer = bytes | bytearray | memoryview


def create_node_context(certificate_file: Path, key_file: Path) -> SSL.Context:
    """Create a context that presents a node certificate. Clients authenticate with tokens."""
    context = SSL.Context(SSL.TLS_SERVER_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    try:
        context.use_certificate_chain_file(certificate_file)
        context.use_privatekey_file(key_file)
        context.check_privatekey()
    except SSL.Error as error:
        raise OSError(f"cannot load {certificate_file} and {key_file}: {error}") from None
    context.set_options(SSL.OP_NO_TICKET)  # No client resumes a session.
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    # `send` then writes all records of a buffer in one call, or raises and continues in the next call.
    context.clear_mode(SSL_MODE_ENABLE_PARTIAL_WRITE)
    return context


class TlsTransport(asyncio.Transport):
    """Calls `protocol.connection_made` after the handshake, and no method of `protocol` if that fails."""

    def __init__(self, connection: socket.socket, context: SSL.Context, protocol: asyncio.Protocol) -> None:
        super().__init__({"socket": connection, "sslcontext": context})
        connection.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._socket = connection
        self._tls = SSL.Connection(context, connection)
        self._tls.set_accept_state()
        self._protocol = protocol
        self._unsent_buffers: deque[Buffer] = deque()  # OpenSSL knows how much of the first it has sent.
        self._unsent_bytes = 0
        self._max_unsent_bytes = DEFAULT_WRITE_BUFFER_BYTES
        self._is_connected = False
        self._is_closing = False
        self._is_writing_paused = False
        self._is_handling_event = False
        self._is_corked = False
        self._abort_timer = self._loop.call_later(HANDSHAKE_TIMEOUT_SECONDS, self.abort)
        self._loop.add_reader(connection.fileno(), self._handle_event, self._advance_handshake)

    def get_protocol(self) -> asyncio.BaseProtocol:
        return self._protocol

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def is_closing(self) -> bool:
        return self._is_closing

    def pause_reading(self) -> None:
        if not self._is_closing:
            self._loop.remove_reader(self._socket.fileno())

    def resume_reading(self) -> None:
        if not self._is_closing:
            self._loop.add_reader(self._socket.fileno(), self._handle_event, self._receive_records)

    def get_write_buffer_size(self) -> int:
        return self._unsent_bytes

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        """`low` is ignored: writing resumes when the buffer is empty."""
        self._max_unsent_bytes = DEFAULT_WRITE_BUFFER_BYTES if high is None else high

    def write(self, data: Buffer) -> None:
        """`data` is not copied, so the caller must not modify it afterwards."""
        if self._is_closing or not data:
            return
        if not self._unsent_buffers:
            if len(data) > TLS_RECORD_BYTES:
                self._set_corked(True)
            try:
                self._tls.send(data)
                return
            except SSL.WantWriteError:
                self._loop.add_writer(self._socket.fileno(), self._handle_event, self._send_buffers)
            except SSL.Error:
                self.abort()
                return
            finally:
                if not self._is_handling_event:
                    self._set_corked(False)
        self._unsent_buffers.append(data)
        self._unsent_bytes += len(data)
        if self._unsent_bytes > self._max_unsent_bytes and not self._is_writing_paused:
            self._is_writing_paused = True
            self._protocol.pause_writing()

    def close(self) -> None:
        if self._is_closing:
            return
        self.pause_reading()
        self._is_closing = True
        self._abort_timer = self._loop.call_later(CLOSE_TIMEOUT_SECONDS, self.abort)
        self._loop.add_writer(self._socket.fileno(), self._handle_event, self._send_buffers)

    def abort(self) -> None:
        if (descriptor := self._socket.fileno()) < 0:
            return
        self._is_closing, self._is_corked = True, False
        self._abort_timer.cancel()
        self._loop.remove_reader(descriptor)
        self._loop.remove_writer(descriptor)
        self._socket.close()
        self._unsent_buffers.clear()
        self._unsent_bytes = 0
        if self._is_connected:
            self._loop.call_soon(self._release_protocol)

    def _release_protocol(self) -> None:
        """Break the reference cycle, so that OpenSSL's buffers do not wait for the garbage collector."""
        protocol, self._protocol = self._protocol, asyncio.Protocol()
        protocol.connection_lost(None)

    def _handle_event(self, handler: Callable[[], None]) -> None:
        """The writes of one event, such as the responses to pipelined requests, share TCP segments."""
        self._is_handling_event = True
        try:
            handler()
        except SSL.Error:
            self.abort()
        except BaseException:
            self.abort()
            raise
        finally:
            self._is_handling_event = False
            self._set_corked(False)

    def _advance_handshake(self) -> None:
        self._loop.remove_writer(self._socket.fileno())
        try:
            self._tls.do_handshake()
        except SSL.WantReadError:
            return
        except SSL.WantWriteError:
            self._loop.add_writer(self._socket.fileno(), self._handle_event, self._advance_handshake)
            return
        self._abort_timer.cancel()
        self._is_connected = True
        self.resume_reading()
        self._protocol.connection_made(self)

    def _receive_records(self) -> None:
        """Each `recv` takes one whole record, so none stays inside OpenSSL, where epoll would miss it."""
        records = []
        try:
            for _ in range(RECORDS_PER_EVENT):
                records.append(self._tls.recv(TLS_RECORD_BYTES))
                if len(records[-1]) < TLS_RECORD_BYTES:  # The end of one write of the client.
                    break
        except (SSL.WantReadError, SSL.WantWriteError):
            pass
        finally:  # The records before the end of the stream are valid.
            if records:
                self._protocol.data_received(b"".join(records))

    def _send_buffers(self) -> None:
        self._set_corked(True)
        while self._unsent_buffers:
            try:
                self._tls.send(self._unsent_buffers[0])
            except SSL.WantWriteError:
                return
            self._unsent_bytes -= len(self._unsent_buffers.popleft())
        self._loop.remove_writer(self._socket.fileno())
        if self._is_closing:
            with contextlib.suppress(SSL.Error):
                self._tls.shutdown()
            self.abort()
        elif self._is_writing_paused:
            self._is_writing_paused = False
            self._protocol.resume_writing()

    def _set_corked(self, is_corked: bool) -> None:
        """With TCP_CORK, the kernel sends segments of up to 64 KiB instead of one for each record."""
        if is_corked != self._is_corked:
            self._is_corked = is_corked
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, is_corked)
