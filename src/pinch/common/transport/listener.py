"""Accepts connections in batches.

uvloop's own listener accepts one for each iteration of the event loop, so a busy server leaves new clients in
the kernel's backlog until they time out, and then completes a TLS handshake for each of them.
"""

import asyncio
import contextlib
import ipaddress
import select
import socket
from collections.abc import Callable
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from OpenSSL import SSL

from pinch.common.transport.tls import requires_tls
from pinch.common.transport.tls_transport import TlsTransport

BACKLOG_COUNT = 4096
MAX_BATCH_COUNT = 16
RESOURCE_RETRY_SECONDS = 0.1


def resolve_listen_addresses(host: str, port: int) -> list[tuple[int, tuple[Any, ...]]]:
    """Return the family and address of each socket at which other machines can reach `host` on this one."""
    results = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    addresses: list[tuple[int, tuple[Any, ...]]] = list(dict.fromkeys((item[0], item[4]) for item in results))
    # Installers map a machine's own name to 127.0.1.1, and other machines resolve it to another address.
    if requires_tls(host) and any(ipaddress.ip_address(address[0]).is_loopback for _, address in addresses):
        addresses = [(socket.AF_INET, ("0.0.0.0", port)), (socket.AF_INET6, ("::", port))]
    usable_addresses, errors = [], []
    for family, address in addresses:
        try:
            with socket.socket(family) as probe:
                probe.bind((address[0], 0, *address[2:]))
            usable_addresses.append((family, address))
        except OSError as error:  # Such as an IPv6 address on a machine without IPv6.
            errors.append(error)
    if not usable_addresses:
        raise errors[0]
    return usable_addresses


class Listener:
    def __init__(
        self,
        host: str,
        port: int,
        create_protocol: Callable[[], asyncio.Protocol],
        tls_context: SSL.Context | None,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._create_protocol = create_protocol
        self._tls_context = tls_context
        self._connection_tasks: set[asyncio.Task[None]] = set()
        self._transports: WeakKeyDictionary[asyncio.Protocol, asyncio.Transport] = WeakKeyDictionary()
        self._tls_transports: WeakSet[TlsTransport] = WeakSet()
        self._sockets = [
            socket.create_server(address, family=family, backlog=BACKLOG_COUNT)
            for family, address in resolve_listen_addresses(host, port)
        ]
        for listening_socket in self._sockets:
            listening_socket.setblocking(False)
            listening_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)  # Connections inherit it.
            self._resume_accepting(listening_socket)

    def close(self) -> None:
        """End the connections too: a later request would find the event loop's executor shut down."""
        for transport in [*self._transports.values(), *self._tls_transports]:
            transport.abort()
        while self._sockets:
            with self._sockets.pop() as listening_socket:
                self._loop.remove_reader(listening_socket.fileno())

    def _resume_accepting(self, listening_socket: socket.socket) -> None:
        if listening_socket in self._sockets:
            self._loop.add_reader(listening_socket.fileno(), self._accept_batch, listening_socket)

    def _accept_batch(self, listening_socket: socket.socket) -> None:
        accepted_count = 0
        while accepted_count < MAX_BATCH_COUNT:
            try:
                connection, _ = listening_socket.accept()
            except BlockingIOError:
                return
            except OSError:  # Usually out of file descriptors.
                self._loop.remove_reader(listening_socket.fileno())
                self._loop.call_later(RESOURCE_RETRY_SECONDS, self._resume_accepting, listening_socket)
                return
            if self._tls_context is not None and _is_closed_by_peer(connection):
                connection.close()
                continue
            accepted_count += 1
            if self._tls_context is not None:
                self._tls_transports.add(TlsTransport(connection, self._tls_context, self._create_protocol()))
                continue
            task = self._loop.create_task(self._start_plain_connection(connection))
            self._connection_tasks.add(task)
            task.add_done_callback(self._connection_tasks.remove)

    async def _start_plain_connection(self, connection: socket.socket) -> None:
        """Do not cancel this: uvloop would close the transport without calling `connection_lost`."""
        protocol = self._create_protocol()
        with contextlib.suppress(OSError):  # The client has reset the connection.
            transport, _ = await self._loop.connect_accepted_socket(lambda: protocol, connection)
            self._transports[protocol] = transport
            if not self._sockets:  # The listener has closed meanwhile.
                transport.abort()


def _is_closed_by_peer(connection: socket.socket) -> bool:
    poller = select.poll()
    poller.register(connection, select.POLLRDHUP)
    return bool(poller.poll(0))
