"""Tells a run's mount server of a failed read that has not gone through the mount.

After the run's end, no agent records such a failure, and the process's writes must not continue the output.
"""

import contextlib
import socket

from pinch.common.system.os_errors import suppress_system_errors
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.run_marker import compute_run_marker


def get_failure_address(agent_address: str) -> str:
    return f"\0pinch-late-failures-{compute_run_marker(agent_address):x}"


def announce_failure(agent_address: str) -> None:
    """The connection is the message. It waits in the listener's queue, so this never blocks."""
    with suppress_system_errors, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as peer:
        peer.setblocking(False)
        peer.connect_ex(get_failure_address(agent_address))


class FailureListener:
    def __init__(self, agent_address: str) -> None:
        """Raises OSError if another mount of the run is listening."""
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._listener.setblocking(False)
        self._listener.bind(get_failure_address(agent_address))
        self._listener.listen(socket.SOMAXCONN)
        self._has_failure = False

    def has_failure(self) -> bool:
        with contextlib.suppress(BlockingIOError):
            while not self._has_failure:
                with self._listener.accept()[0] as peer:
                    self._has_failure |= is_same_user(peer)
        return self._has_failure
