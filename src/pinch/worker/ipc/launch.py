"""How an agent is started and stopped: the connection between it and the process that owns its run.

The owner sends one Launch with two descriptors: the run's listener and the owner's standard error. The agent
lives until the owner sends None or dies. Given a third descriptor from `open_process`, that process's exit
counts instead of the owner's. The last descriptor may be one of memory_access.py. The agent sends nothing but
an Announcement, if the Launch asks for one.
"""

import contextlib
import os
import socket
from collections.abc import Callable, Sequence

import msgspec

from pinch.model.protocol import Version
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, PROTOCOL_VERSION, encode_packet
from pinch.worker.ipc.settings import AgentSettings

MAX_DESCRIPTOR_COUNT = 4
EXIT_TIMEOUT_SECONDS = 15


class Script(msgspec.Struct):
    """A script without a launcher. The agent reports its run."""

    command: bytes  # Its words, separated by NUL.
    started_at: float
    history_directory: bytes
    marker_path: bytes  # An empty file, which says that the script has had an agent.


class Launch(msgspec.Struct, tag=True):
    settings: AgentSettings
    reference: str | None  # The version to ask admission for at once.
    variables: dict[bytes, bytes] = {}  # For a shared agent: the owner's PINCH_* environment.
    protocol_version: int = PROTOCOL_VERSION
    memory_descriptor: int | None = None  # Each process replaces the number with its own.
    script: Script | None = None
    needs_announcement: bool = False


class Announcement(msgspec.Struct, tag=True):
    """Lets the launcher start the analysis while the agent is still being imported."""

    agent_pid: int
    version: Version | None  # Set if OpenVersion will not refuse `Launch.reference`. Otherwise, ask.


class AgentHandle:
    def __init__(self, connection: socket.socket, reap_process: Callable[[], object] = lambda: None) -> None:
        self.connection = connection
        self._reap_process = reap_process

    def launch(self, message: Launch, address: str | None = None, pidfds: Sequence[int] = ()) -> str:
        """Return the address at which the run's readers reach the agent."""
        address = address or f"pinch-{os.urandom(8).hex()}"
        descriptors = [*pidfds] if message.memory_descriptor is None else [*pidfds, message.memory_descriptor]
        # If the agent has died, the first reader finds the address closed.
        with create_listener(address) as listener, contextlib.suppress(ConnectionError):
            socket.send_fds(self.connection, [encode_packet(message)], [listener.fileno(), 2, *descriptors])
        return address

    def receive_announcement(self) -> Announcement:
        """That of an agent that has died is empty."""
        with contextlib.suppress(ConnectionError):
            if packet := self.connection.recv(MAX_MESSAGE_BYTES):
                return msgspec.msgpack.decode(packet, type=Announcement)
        return Announcement(0, None)

    def stop(self) -> None:
        """Return once the agent has exited, or after a timeout: a hung disk may block its threads."""
        with self.connection, contextlib.suppress(ConnectionError):
            # Closing is not enough, since forked processes have copies.
            self.connection.send(encode_packet(None), socket.MSG_NOSIGNAL)
            self.connection.settimeout(EXIT_TIMEOUT_SECONDS)
            try:
                while self.connection.recv(1):  # A refused run has not read the Announcement.
                    pass
            except TimeoutError:
                return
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


def receive_launch(owner: socket.socket) -> tuple[Launch | None, list[int]]:
    packet, descriptors, _, _ = socket.recv_fds(owner, MAX_MESSAGE_BYTES, MAX_DESCRIPTOR_COUNT)
    return msgspec.msgpack.decode(packet, type=Launch | None) if packet else None, descriptors
