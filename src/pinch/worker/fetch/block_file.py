"""Reads and writes of a cache's file, in whichever process has its descriptor."""

import contextlib
import os


def get_free_bytes(descriptor: int) -> int:
    status = os.fstatvfs(descriptor)
    return status.f_bavail * status.f_frsize


class BlockFile:
    def __init__(self, descriptor: int, min_free_bytes: int) -> None:
        """The file stops growing once its file system has less than `min_free_bytes` free."""
        self.descriptor = descriptor
        self.min_free_bytes = min_free_bytes
        self._written_bytes = 0

    def write_views(self, views: list[memoryview], offset: int) -> bool:
        """Return whether everything was written."""
        end = offset + sum(map(len, views))
        try:
            if self.min_free_bytes and end > self._written_bytes:
                is_growing = end > os.fstat(self.descriptor).st_size
                if is_growing and get_free_bytes(self.descriptor) < self.min_free_bytes:
                    return False
                self._written_bytes = end
            return offset + os.pwritev(self.descriptor, views, offset) == end
        except OSError:
            return False

    def read_views(self, views: list[memoryview], offset: int) -> None:
        """The caller verifies what was read, which also detects an error."""
        with contextlib.suppress(OSError):
            os.preadv(self.descriptor, views, offset)
