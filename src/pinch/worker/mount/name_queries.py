"""Lets a mount server ask another whether its mount has a path, and to write back a file's dirty pages.

An `lstat` there would deadlock two servers that each hold the kernel's lock for a lookup of that path.
"""

import contextlib
import os
import socket
import stat
import time
import zlib
from collections.abc import Callable

from pinch.common.errors import PinchError
from pinch.model.manifest import File, join_path
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.mount.attributes import get_mode
from pinch.worker.mount.nodes import ROOT_NODE_ID, Node
from pinch.worker.mount.overlay import Overlay

ABSENT_REPLY, PRESENT_REPLY = b"0", b"1"
WRITEBACK_PREFIX = b"\0"  # No path contains it.
MAX_PATH_BYTES = 64 << 10
RETRY_SECONDS = 0.005


def get_query_address(agent_address: str, directory: str) -> str:
    return f"\0pinch-names-{zlib.crc32(os.fsencode(agent_address)):x}-{zlib.crc32(os.fsencode(directory)):x}"


class NameQueries:
    def __init__(
        self, overlay: Overlay, agent_address: str, directory: str, write_back: Callable[[int], None]
    ) -> None:
        """Create it before the mount answers its first request. `write_back` gets a node ID."""
        self._write_back = write_back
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
                        peer.send(self._answer_query(peer.recv(MAX_PATH_BYTES)))
            except OSError:  # The peer has exited, or no descriptor is free.
                time.sleep(RETRY_SECONDS)

    def _answer_query(self, query: bytes) -> bytes:
        if query.startswith(WRITEBACK_PREFIX):
            self._write_back(int(query.removeprefix(WRITEBACK_PREFIX)))
            return WRITEBACK_PREFIX
        return PRESENT_REPLY if self._has_path(query) else ABSENT_REPLY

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
    """Return False if the server gives no answer."""
    return send_query(agent_address, directory, path) == ABSENT_REPLY


def request_writeback(agent_address: str, directory: str, node_id: int) -> None:
    """Return once that mount's server has received the file's dirty pages, so that `stat` shows a change."""
    send_query(agent_address, directory, b"%b%d" % (WRITEBACK_PREFIX, node_id))


def send_query(agent_address: str, directory: str, query: bytes) -> bytes:
    """Ask the server of that run's mount on `directory`. The reply is empty if it gives none."""
    with contextlib.suppress(OSError), socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as peer:
        peer.settimeout(None)
        if peer.connect_ex(address := get_query_address(agent_address, directory)):
            os.statvfs(directory)  # It blocks until the server has started, and takes no lock.
            peer.connect(address)
        if is_same_user(peer):
            peer.send(query)
            return peer.recv(1)
    return b""
