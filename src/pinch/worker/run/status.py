"""Tells the commands inside a run whether it has failed in a way that its agent cannot report."""

import contextlib
import fcntl
import os
import socket

from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.enclosing_run import LauncherStatus, get_launcher_address
from pinch.worker.ipc.messages import encode_packet


class StatusListener:
    """A connection is a request. It waits in the backlog until the launcher calls `answer_requests`."""

    def __init__(self, agent_address: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket.bind(get_launcher_address(agent_address))
        self._socket.listen(socket.SOMAXCONN)
        self._socket.setblocking(False)

    def enable_signal(self) -> None:
        """Have each request send SIGIO, which the caller must have blocked."""
        fcntl.fcntl(self._socket, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(self._socket, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)

    def accept_requests(self) -> list[socket.socket]:
        connections = []
        with contextlib.suppress(OSError):  # No request is left, or no descriptor is free.
            while True:
                connections.append(self._socket.accept()[0])
        return connections


def answer_requests(connections: list[socket.socket], status: LauncherStatus) -> None:
    """`status` must be newer than `connections`."""
    for connection in connections:
        with connection, contextlib.suppress(OSError):
            if is_same_user(connection):
                connection.send(encode_packet(status), socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
