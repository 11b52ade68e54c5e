"""Tells a run's mount server of a failed read that has not gone through the mount.

After the run's end, no agent records such a failure, and the process's writes must not continue the output.
"""

import contextlib
import os
import socket

from pinch.common.system.os_errors import suppress_system_errors
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.run_marker import compute_run_marker


def get_failure_address(agent_address: str) -> str:
    return f"\0pinch-late-failures-{compute_run_marker(agent_address):x}"


def announce_failure(agent_address: str, refusal_key: str = "", is_withdrawn: bool = False) -> None:
    """The connection is the message. It waits in the listener's queue, so this never blocks.

    Only a failure with `refusal_key` can be withdrawn. The sender's address has the key's digest and
    `is_withdrawn`, since it arrives with the connection, unlike data.
    """
    with suppress_system_errors, socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as peer:
        peer.setblocking(False)
        if refusal_key:
            import hashlib

            digest = hashlib.sha256(refusal_key.encode(errors="backslashreplace")).hexdigest()[:32]
            with suppress_system_errors:  # Without an address, the connection counts as a failure.
                peer.bind(f"\0pinch-{os.urandom(8).hex()} {digest} {is_withdrawn:d}")
        peer.connect_ex(get_failure_address(agent_address))


class FailureListener:
    def __init__(self, agent_address: str) -> None:
        """Raises OSError if another mount of the run is listening."""
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._listener.setblocking(False)
        self._listener.bind(get_failure_address(agent_address))
        self._listener.listen(socket.SOMAXCONN)
        self._has_failure = False
        self._refusal_digests: set[bytes] = set()

    def has_failure(self) -> bool:
        with contextlib.suppress(BlockingIOError):
            while not self._has_failure:
                peer, address = self._listener.accept()
                with peer:
                    if is_same_user(peer):
                        self._apply_announcement(os.fsencode(address))
        return self._has_failure or bool(self._refusal_digests)

    def _apply_announcement(self, address: bytes) -> None:
        match address.split():
            case [_, digest, b"0"]:
                self._refusal_digests.add(digest)
            case [_, digest, b"1"]:
                self._refusal_digests.discard(digest)
            case _:
                self._has_failure = True
