"""Keeps a closed overlay's files readable, although a later run may replace them in the output directory."""

import errno
import os
import resource
import stat
from collections.abc import Callable, Iterable

from pinch.worker.mount.overlay.nodes import Node

RESERVED_DESCRIPTOR_COUNT = 512  # For the server's connections to its agent, one for each thread.


class RetainedFiles:
    """A later run never changes a file in place, so a descriptor keeps its content."""

    def __init__(self, nodes: Iterable[Node], get_stored_path: Callable[[Node], bytes]) -> None:
        self._identities: dict[Node, tuple[int, int, int]] = {}  # Of the files without a descriptor.
        descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] - RESERVED_DESCRIPTOR_COUNT
        for node in sorted(nodes, key=lambda node: -node.open_count):
            if not node.exists or not stat.S_ISREG(node.mode) or not (node.is_stored or node.has_patch):
                continue
            path = get_stored_path(node)
            if (descriptor_count := descriptor_count - 1) >= 0 and os.access(path, os.R_OK):
                node.descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW)
            else:
                self._identities[node] = get_identity(os.lstat(path))

    def can_reopen(self, node: Node) -> bool:
        return node in self._identities

    def reopen_file(self, node: Node, path: bytes) -> int:
        descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW)
        if get_identity(os.fstat(descriptor)) != self._identities.get(node):
            os.close(descriptor)
            raise OSError(errno.ESTALE, "it was replaced after the run ended", os.fsdecode(path))
        return descriptor


def get_identity(status: os.stat_result) -> tuple[int, int, int]:
    return status.st_ino, status.st_size, status.st_mtime_ns
