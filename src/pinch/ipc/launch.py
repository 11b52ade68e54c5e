"""How an agent is started and stopped: the connection between it and the process that owns its run.

The owner sends one Launch with two descriptors: the run's listener and the owner's standard error. The agent
lives until the owner ends the connection or dies. Given a pidfd as a third descriptor, it lives until that
process exits.
"""

import contextlib
import os
import socket
from collections.abc import Callable, Sequence

import msgspec

from pinch.agent.settings import AgentSettings
from pinch.ipc.messages import MAX_MESSAGE_BYTES, encode_packet


class Launch(msgspec.Struct, tag=True):
    settings: AgentSettings
    reference: str | None  # The version to ask admission for at once.


class AgentHandle:
    def __init__(self, connection: socket.socket, reap_process: Callable[[], object] = lambda: None) -> None:
        self.connection = connection
        self._reap_process = reap_process

    def launch(self, message: Launch, address: str | None = None, pidfds: Sequence[int] = ()) -> str:
        """Return the address at which the run's readers reach the agent."""
        address = address or f"pinch-{os.urandom(8).hex()}"
        # If the agent has died, the first reader finds the address closed.
        with create_listener(address) as listener, contextlib.suppress(ConnectionError):
            socket.send_fds(self.connection, [encode_packet(message)], [listener.fileno(), 2, *pidfds])
        return address

    def stop(self) -> None:
        """Return once the agent has exited."""
        with self.connection, contextlib.suppress(ConnectionError):
            self.connection.shutdown(socket.SHUT_WR)  # Closing is not enough: forked processes have copies.
            self.connection.recv(1)
        self._reap_process()


def create_listener(address: str) -> socket.socket:
    """The socket is abstract, so it leaves no file."""
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    try:
        listener.bind("\0" + address)
    except OSError:
        listener.close()
        raise
    listener.listen(socket.SOMAXCONN)
    return listener


def receive_launch(owner: socket.socket) -> tuple[Launch, list[int]] | None:
    packet, descriptors, _, _ = socket.recv_fds(owner, MAX_MESSAGE_BYTES, 3)
    return (msgspec.msgpack.decode(packet, type=Launch), descriptors) if packet else None
