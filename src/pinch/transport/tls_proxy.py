"""A forked process that continues established TLS sessions, and passes their plaintext to its parent."""

import contextlib
import select
import socket
import ssl

from pinch.system.child import Child
from pinch.transport.connection import TLS_RECORD_BYTES, WOULD_BLOCK, Connection

BUFFER_BYTES = 8 * TLS_RECORD_BYTES
RETRY_SECONDS = 0.002


class Tunnel:
    def __init__(self, remote: ssl.SSLSocket) -> None:
        self.remote = remote
        # Writes to the parent may block, since it always reads.
        self.local, self.parent_end = socket.socketpair()
        self.unsent = b""

    def forward_requests(self) -> None:
        with contextlib.suppress(*WOULD_BLOCK):
            while True:
                self.unsent = self.unsent or self.local.recv(TLS_RECORD_BYTES, socket.MSG_DONTWAIT)
                if not self.unsent:
                    raise ConnectionResetError
                self.unsent = self.unsent[self.remote.send(self.unsent) :]

    def forward_responses(self, buffer: memoryview) -> None:
        read, length = self.remote.read, 0
        try:
            while length <= BUFFER_BYTES - TLS_RECORD_BYTES:
                if not (count := read(TLS_RECORD_BYTES, buffer[length:])):
                    raise ConnectionResetError
                length += count
        except WOULD_BLOCK:
            pass
        finally:
            self.local.sendall(buffer[:length], socket.MSG_NOSIGNAL)


def start_proxy(connections: list[Connection]) -> Child:
    """Move the sessions of `connections`, whose `tls_socket` is not None, to a new process."""
    tunnels = {connection: Tunnel(connection.tls_socket) for connection in connections}
    descriptors = [end.fileno() for tunnel in tunnels.values() for end in (tunnel.remote, tunnel.local)]
    child = Child(lambda owner_descriptor: serve_tunnels(owner_descriptor, list(tunnels.values())), *descriptors)
    for connection, tunnel in tunnels.items():
        tunnel.local.close()
        connection.replace_socket(tunnel.parent_end)
    return child


def serve_tunnels(owner_descriptor: int, tunnels: list[Tunnel]) -> None:
    owners = {end.fileno(): tunnel for tunnel in tunnels for end in (tunnel.remote, tunnel.local)}
    poller, buffer = select.epoll(), memoryview(bytearray(BUFFER_BYTES))
    for descriptor in (owner_descriptor, *owners):
        poller.register(descriptor, select.EPOLLIN)
    while owners:
        for descriptor, _ in poller.poll():
            if descriptor == owner_descriptor:
                return
            if tunnel := owners.get(descriptor):
                try:
                    if descriptor == tunnel.remote.fileno():
                        tunnel.forward_responses(buffer)
                    else:
                        tunnel.forward_requests()
                except OSError:
                    for end in (tunnel.remote, tunnel.local):
                        del owners[end.fileno()]
                        poller.unregister(end)
                        end.close()
