"""The launcher's connection to its agent for requests whose replies it does not need."""

import contextlib
import socket

from pinch.worker.ipc.messages import Request, encode_packet


class AgentNotifier:
    """Unlike a Channel, it does not wait for the greeting. It precedes every reader in the backlog."""

    def __init__(self, address: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket.setblocking(False)
        with contextlib.suppress(OSError):
            self._socket.connect("\0" + address)
            self._socket.shutdown(socket.SHUT_RD)
            self._socket.recv(1)  # A greeting that has arrived already holds the cache's descriptors.

    def send_request(self, request: Request) -> None:
        """The run's end reports an agent that has died."""
        with contextlib.suppress(OSError):
            self._socket.send(encode_packet((0, request)), socket.MSG_NOSIGNAL)
