"""Tells the commands inside a run whether it has failed in a way that its agent cannot report.

An inner run keeps such a connection until it has an outcome.
"""

import contextlib
import fcntl
import os
import socket

from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.enclosing_run import LauncherStatus, get_launcher_address
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, encode_packet

INNER_RUN_START, INNER_RUN_END = b"start", b"end"


class StatusListener:
    """A connection is a request. It waits in the backlog until the launcher calls `accept_requests`."""

    def __init__(self, agent_address: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket.bind(get_launcher_address(agent_address))
        self._socket.listen(socket.SOMAXCONN)
        self._socket.setblocking(False)
        self._last_packets: dict[socket.socket, bytes] = {}  # For each connection that is still open.
        self._has_lost_inner_run = False

    def enable_signal(self) -> None:
        """Have each request send SIGIO, which the caller must have blocked."""
        fcntl.fcntl(self._socket, fcntl.F_SETOWN, os.getpid())
        fcntl.fcntl(self._socket, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)

    def accept_requests(self) -> list[socket.socket]:
        connections = []
        with contextlib.suppress(OSError):  # No request is left, or no descriptor is free.
            while True:
                if is_same_user(connection := self._socket.accept()[0]):
                    connections.append(connection)
                    self._last_packets[connection] = b""
                else:
                    connection.close()
        self._receive_packets()
        return connections

    def has_lost_inner_run(self, is_final: bool) -> bool:
        """Whether an inner run has ended without an outcome. With `is_final`, none can get one any more."""
        if is_final:
            self._receive_packets()
        return self._has_lost_inner_run or (is_final and INNER_RUN_START in self._last_packets.values())

    def _receive_packets(self) -> None:
        """Also close the connections that have ended."""
        for connection in list(self._last_packets):
            with contextlib.suppress(BlockingIOError):
                with contextlib.suppress(ConnectionError):
                    while packet := connection.recv(16, socket.MSG_DONTWAIT):
                        self._last_packets[connection] = packet
                self._has_lost_inner_run |= self._last_packets.pop(connection) == INNER_RUN_START
                connection.close()


def answer_requests(connections: list[socket.socket], status: LauncherStatus) -> None:
    """`status` must be newer than `connections`."""
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.send(encode_packet(status), socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)


def connect_inner_run(agent_address: str) -> socket.socket:
    """Return once the launcher of that enclosing run has accepted the connection, or has exited."""
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with contextlib.suppress(ConnectionError):
        connection.connect(get_launcher_address(agent_address))
        connection.send(INNER_RUN_START, socket.MSG_NOSIGNAL)
        connection.recv(MAX_MESSAGE_BYTES)
    return connection


def end_inner_run(connection: socket.socket) -> None:
    with connection, contextlib.suppress(OSError):
        connection.send(INNER_RUN_END, socket.MSG_NOSIGNAL)
