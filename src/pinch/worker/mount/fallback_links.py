"""Symlinks in the directory that a mount covers, which keep its files reachable after a lazy unmount.

Each leads through the server's descriptor of the mount's root (journal/bug-K8-lazy-unmount.md).
"""

import contextlib
import os
import re

from pinch.common.system.procfs import read_process_link

TARGET_PATTERN = re.compile(r"/proc/(\d+)/fd/(\d+)/\./(.*)", re.DOTALL)
MAX_LINK_COUNT = 10_000


class FallbackLinks:
    def __init__(self, directory_descriptor: int | None) -> None:
        """`directory_descriptor` was opened before the mount. Without it, no link is created."""
        self._directory_descriptor = directory_descriptor
        self._prefix = b""
        self._names: set[bytes] = set()
        self.is_complete = False  # Whether each top-level name has a link.

    def update_links(self, root_descriptor: int, names: list[bytes] | None) -> None:
        """Add the missing links, and replace an earlier mount's. `names` is None if they are unknown."""
        if names is None or len(names) > MAX_LINK_COUNT or self._directory_descriptor is None:
            self.is_complete = False
            return
        self._prefix = b"/proc/%d/fd/%d/./" % (os.getpid(), root_descriptor)
        try:
            for name in set(names) - self._names:
                if parse_link(os.fsdecode(name), self._directory_descriptor):
                    with contextlib.suppress(FileNotFoundError):
                        os.unlink(name, dir_fd=self._directory_descriptor)
                os.symlink(self._prefix + name, name, dir_fd=self._directory_descriptor)
                self._names.add(name)
            self.is_complete = True
        except OSError:  # The file system is full, or has no symlinks.
            self.is_complete = False

    def remove_links(self) -> None:
        """A later mount's links stay."""
        self.is_complete = False
        while self._names:
            name = self._names.pop()
            with contextlib.suppress(OSError):
                if os.readlink(name, dir_fd=self._directory_descriptor) == self._prefix + name:
                    os.unlink(name, dir_fd=self._directory_descriptor)


def parse_link(name: str, directory_descriptor: int | None) -> tuple[int, int] | None:
    """Return the server's process ID and descriptor, or None if `name` is no fallback link."""
    with contextlib.suppress(OSError):
        match = TARGET_PATTERN.fullmatch(os.readlink(name, dir_fd=directory_descriptor))
        if match and match[3] == name:
            return int(match[1]), int(match[2])
    return None


def is_link_served(pid: int, descriptor: int) -> bool:
    """The root of a detached mount has the path "/"."""
    return read_process_link(pid, f"fd/{descriptor}") == "/"


def remove_dangling_links(directory_descriptor: int) -> None:
    for name in os.listdir(directory_descriptor):
        if (target := parse_link(name, directory_descriptor)) and not is_link_served(*target):
            with contextlib.suppress(FileNotFoundError):
                os.unlink(name, dir_fd=directory_descriptor)
