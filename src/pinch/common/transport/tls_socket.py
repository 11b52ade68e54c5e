"""A TLS client that decrypts into the caller's buffer, at half the CPU time of `ssl` (journal/byte-path.md).

`ssl` makes two system calls for each 16 KiB record, and its OpenSSL is often old. This client receives many
records at once, and uses the OpenSSL of `cryptography` through the binding that pyOpenSSL wraps. pyOpenSSL
itself would take 50 ms to import, copy each record again, and check no host name.
"""

import contextlib
import functools
import ipaddress
import mmap
import socket
import ssl
import threading
from typing import Any, NoReturn

from cryptography.hazmat.bindings.openssl.binding import Binding

RECEIVE_BYTES = 1 << 20
MAX_SEND_BYTES = 64 << 10

ffi, lib = Binding.ffi, Binding.lib
# pyOpenSSL does not use these names, so a release of `cryptography` may drop them.
IS_SUPPORTED = all(
    hasattr(lib, name)
    for name in (
        "SSL_get0_param",
        "X509_CHECK_FLAG_NEVER_CHECK_SUBJECT",
        "X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS",
        "X509_VERIFY_PARAM_set1_host",
        "X509_VERIFY_PARAM_set1_ip",
        "X509_VERIFY_PARAM_set_hostflags",
    )
)


class ReceiveBuffer(threading.local):
    """The sockets of one thread share it, so that an idle connection holds no ciphertext."""

    def __init__(self) -> None:
        self.data = mmap.mmap(-1, RECEIVE_BYTES, mmap.MAP_PRIVATE)  # Only used pages take memory.
        self.pointer = ffi.from_buffer(self.data)


_receive_buffer = ReceiveBuffer()


def raise_openssl_error() -> NoReturn:
    code = lib.ERR_get_error()
    lib.ERR_clear_error()
    reason = lib.ERR_reason_error_string(code)
    raise ssl.SSLError(ssl.SSL_ERROR_SSL, ffi.string(reason).decode() if reason else f"TLS error {code}")


def check_result(result: Any) -> Any:
    """OpenSSL's functions fail with 0 or a null pointer."""
    if not result:
        raise_openssl_error()
    return result


def read_memory_bio(bio: Any) -> bytes:
    buffer = ffi.new("char[]", lib.BIO_get_mem_data(bio, ffi.new("char **")) + 1)
    return bytes(ffi.buffer(buffer, max(lib.BIO_read(bio, buffer, len(buffer)), 0)))


@functools.lru_cache(8)
def convert_context(source: ssl.SSLContext) -> Any:
    """Return an SSL_CTX for TLS 1.3 that trusts what `source` trusts."""
    context = ffi.gc(check_result(lib.SSL_CTX_new(lib.TLS_client_method())), lib.SSL_CTX_free)
    check_result(lib.SSL_CTX_set_min_proto_version(context, lib.TLS1_3_VERSION))
    lib.SSL_CTX_set_mode(context, lib.SSL_MODE_RELEASE_BUFFERS)  # It costs 3% and saves 20 kB a connection.
    if source.verify_mode != ssl.CERT_NONE:
        lib.SSL_CTX_set_verify(context, lib.SSL_VERIFY_PEER, ffi.NULL)
    store = lib.SSL_CTX_get_cert_store(context)
    check_result(lib.X509_STORE_set_flags(store, source.verify_flags))
    for encoded in source.get_ca_certs(binary_form=True):
        bio = ffi.gc(check_result(lib.BIO_new_mem_buf(encoded, len(encoded))), lib.BIO_free)
        certificate = ffi.gc(check_result(lib.d2i_X509_bio(bio, ffi.NULL)), lib.X509_free)
        check_result(lib.X509_STORE_add_cert(store, certificate))
    return context


class TlsSocket:
    """The part of ssl.SSLSocket that `Connection` uses, on a non-blocking socket.

    A thread must call `recv_into` until `pending` is false before it reads another TlsSocket.
    """

    def __init__(self, connection: socket.socket, context: ssl.SSLContext, host: str) -> None:
        self._connection = connection
        self.fileno, self.close, self.setsockopt = connection.fileno, connection.close, connection.setsockopt
        self._session = ffi.gc(check_result(lib.SSL_new(convert_context(context))), lib.SSL_free)
        self._output_bio = check_result(lib.BIO_new(lib.BIO_s_mem()))
        self._input_data = b""  # Of the handshake. OpenSSL has only a pointer to it.
        self._has_input = False
        self._unsent = b""  # Ciphertext, of `_accepted_bytes` bytes that `send` has yet to confirm.
        self._accepted_bytes = 0
        self._set_input(ffi.from_buffer(self._input_data), 0)
        self._set_host(host)
        lib.SSL_set_connect_state(self._session)

    def do_handshake(self) -> None:
        while (result := lib.SSL_do_handshake(self._session)) <= 0:
            if lib.SSL_get_error(self._session, result) != lib.SSL_ERROR_WANT_READ:
                self._raise_handshake_error()
            self._flush_output()
            self._input_data = self._connection.recv(MAX_SEND_BYTES)
            if not self._input_data:
                raise ConnectionResetError("connection closed during the TLS handshake")
            self._set_input(ffi.from_buffer(self._input_data), len(self._input_data))
        self._flush_output()

    def getpeercert(self, binary_form: bool) -> bytes:
        certificate = ffi.gc(check_result(lib.SSL_get_peer_certificate(self._session)), lib.X509_free)
        bio = ffi.gc(check_result(lib.BIO_new(lib.BIO_s_mem())), lib.BIO_free)
        check_result(lib.i2d_X509_bio(bio, certificate))
        return read_memory_bio(bio)

    def send(self, data: bytearray) -> int:
        """After SSLWantWriteError, the next call's `data` must start with the same bytes."""
        if not self._accepted_bytes and data:
            part = bytes(data[:MAX_SEND_BYTES])
            if lib.SSL_write(self._session, part, len(part)) != len(part):
                raise_openssl_error()
            self._accepted_bytes = len(part)
        self._flush_output()
        count, self._accepted_bytes = self._accepted_bytes, 0
        return count

    def pending(self) -> bool:
        """Return whether `recv_into` may have bytes that epoll does not report."""
        return self._has_input

    def recv_into(self, view: memoryview) -> int:
        """Return 0 at the end of the stream. Raise BlockingIOError if no record is complete."""
        if not self._has_input:
            if not (count := self._connection.recv_into(_receive_buffer.data)):
                return 0
            self._set_input(_receive_buffer.pointer, count)
        session, read_record, pointer = self._session, lib.SSL_read, ffi.from_buffer(view)
        offset, length = 0, len(view)
        while offset < length:
            if (count := read_record(session, pointer + offset, length - offset)) <= 0:
                error = lib.SSL_get_error(session, count)
                if error == lib.SSL_ERROR_WANT_READ:
                    self._has_input = False
                    if not offset:
                        raise BlockingIOError
                elif error != lib.SSL_ERROR_ZERO_RETURN:
                    raise_openssl_error()
                break
            offset += count
        return offset

    def _set_host(self, host: str) -> None:
        """Require a subject alternative name that matches `host`, as `create_client_context` does."""
        parameters = lib.SSL_get0_param(self._session)
        lib.X509_VERIFY_PARAM_set_hostflags(
            parameters, lib.X509_CHECK_FLAG_NEVER_CHECK_SUBJECT | lib.X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS
        )
        try:
            address = ipaddress.ip_address(host).packed
        except ValueError:
            # For OpenSSL, an empty name matches every host, and one with a leading dot every subdomain.
            if not host or host.startswith(".") or "\0" in host:
                raise ValueError(f"{host!r} is not a host name") from None
            name = host.encode("idna")
            check_result(lib.X509_VERIFY_PARAM_set1_host(parameters, name, len(name)))
            lib.SSL_set_tlsext_host_name(self._session, name)
        else:
            check_result(lib.X509_VERIFY_PARAM_set1_ip(parameters, address, len(address)))

    def _set_input(self, pointer: Any, byte_count: int) -> None:
        """Let OpenSSL read ciphertext where it is. SSL_set_bio frees the previous input BIO."""
        bio = check_result(lib.BIO_new_mem_buf(pointer, byte_count))
        lib.BIO_set_mem_eof_return(bio, -1)
        lib.SSL_set_bio(self._session, bio, self._output_bio)
        self._has_input = byte_count > 0

    def _flush_output(self) -> None:
        self._unsent += read_memory_bio(self._output_bio)
        try:
            while self._unsent:
                self._unsent = self._unsent[self._connection.send(self._unsent) :]
        except BlockingIOError:
            raise ssl.SSLWantWriteError from None

    def _raise_handshake_error(self) -> NoReturn:
        with contextlib.suppress(OSError):
            self._flush_output()  # The alert.
        if code := lib.SSL_get_verify_result(self._session):
            lib.ERR_clear_error()
            reason = ffi.string(lib.X509_verify_cert_error_string(code)).decode()
            raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"certificate verify failed: {reason}")
        raise_openssl_error()
