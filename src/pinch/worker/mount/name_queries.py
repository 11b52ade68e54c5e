"""Lets a mount server ask another whether its mount has a path.

An `lstat` there would deadlock two servers that each hold the kernel's lock for a lookup of that path.
"""

import contextlib
import os
import socket
import stat
import time
import zlib

from pinch.common.errors import PinchError
from pinch.model.manifest import File, join_path
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.mount.attributes import get_mode
from pinch.worker.mount.nodes import ROOT_NODE_ID, Node
from pinch.worker.mount.overlay import Overlay

ABSENT_REPLY, PRESENT_REPLY = b"0", b"1"
MAX_PATH_BYTES = 64 << 10
RETRY_SECONDS = 0.005


def get_query_address(agent_address: str, directory: str) -> str:
    return f"\0pinch-names-{zlib.crc32(os.fsencode(agent_address)):x}-{zlib.crc32(os.fsencode(directory)):x}"


class NameQueries:
    def __init__(self, overlay: Overlay, agent_address: str, directory: str) -> None:
        """Create it before the mount answers its first request."""
        self._overlay = overlay
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._listener.settimeout(None)
        self._listener.bind(get_query_address(agent_address, directory))
        self._listener.listen(socket.SOMAXCONN)

    def answer_queries(self) -> None:
        """Never returns."""
        while True:
            try:
                with self._listener.accept()[0] as peer, contextlib.suppress(PinchError):
                    if is_same_user(peer):
                        peer.send(
                            PRESENT_REPLY if self._has_path(peer.recv(MAX_PATH_BYTES)) else ABSENT_REPLY
                        )
            except OSError:  # The peer has exited, or no descriptor is free.
                time.sleep(RETRY_SECONDS)

    def _has_path(self, path: bytes) -> bool:
        """A path below a symlink counts as present."""
        overlay = self._overlay
        entry: Node | File | None = overlay.nodes.get(ROOT_NODE_ID) or overlay.manifest.find_file(b"")
        for name in path.split(b"/"):
            if entry is None or not stat.S_ISDIR(get_mode(entry)):
                return entry is not None and stat.S_ISLNK(get_mode(entry))
            if isinstance(entry, Node):
                entry = overlay.find_child(entry, name)
            else:
                entry = overlay.manifest.find_file(join_path(entry.path, name))
        return entry is not None


def is_path_absent(agent_address: str, directory: str, path: bytes) -> bool:
    """Ask the server of that run's mount on `directory`. Return False if it gives no answer."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as peer:
        peer.settimeout(None)
        if peer.connect_ex(address := get_query_address(agent_address, directory)):
            os.statvfs(directory)  # It blocks until the server has started, and takes no lock.
            peer.connect(address)
        if is_same_user(peer):
            peer.send(path)
            return peer.recv(1) == ABSENT_REPLY
    return False
