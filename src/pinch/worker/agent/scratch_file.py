"""The disk tier's file, which releases its space before the analysis runs out (journal/cache-design.md)."""

import contextlib
import fcntl
import io
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING

from pinch.common.system.linux import read_cached, write_back_file
from pinch.common.system.threads import try_start_thread
from pinch.model.digest import BLOCK_BYTES

if TYPE_CHECKING:
    from pinch.common.system.batch_io import BatchIO, Operation

RESERVE_SHARE = 1 / 4  # Of the space that is free when the file is created.
MIN_RESERVE_BYTES = 1 << 30  # A larger budget can lower the reserve to this.
TRUNCATION_SHARE = 7 / 8  # Of the reserve. The file's own growth causes no truncation.
MAX_WRITE_BYTES_PER_SECOND = 8e9  # An analysis that writes to the page cache.
MIN_SAMPLE_SECONDS, MAX_SAMPLE_SECONDS = 0.002, 0.25


def get_free_bytes(descriptor: int) -> int:
    status = os.fstatvfs(descriptor)
    return status.f_bavail * status.f_frsize


def create_unnamed_file(directory: Path) -> io.FileIO:
    """Importing tempfile would delay every run's start, since it loads three compression libraries."""
    try:
        return io.FileIO(os.open(directory, os.O_TMPFILE | os.O_RDWR | os.O_EXCL, 0o600), "r+")
    except OSError:  # NFS has no O_TMPFILE.
        import tempfile

        return tempfile.TemporaryFile(dir=directory, buffering=0)


def try_enable_cached_reads(descriptor: int) -> bool:
    """Return False if the file system refuses RWF_NOWAIT, as network file systems do."""
    try:
        read_cached(descriptor, [bytearray(1)], 0)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)  # Adjacent slots hold unrelated blocks.
    except OSError:
        return False
    return True


class ScratchFile:
    """It has no name, so no way of ending a process leaves it behind.

    It takes space as it fills, but leaves `reserve_bytes` free. Every block that is read from it is verified,
    so it can be truncated at any time and by any process.
    """

    def __init__(self, directory: Path, max_bytes: int, is_buffered: bool = False) -> None:
        """Unless `is_buffered`, the file bypasses the page cache. Raise OSError if it cannot be created."""
        self._file = create_unnamed_file(directory)
        self.descriptor = self._file.fileno()
        self.is_buffered = is_buffered and try_enable_cached_reads(self.descriptor)
        free_bytes = get_free_bytes(self.descriptor)
        self.reserve_bytes = min(RESERVE_SHARE * free_bytes, max(free_bytes - max_bytes, MIN_RESERVE_BYTES))
        self._is_discarded = False
        self._size_lock = threading.Lock()
        self._batch_io: BatchIO | None = None
        if not self.is_buffered:
            self.bypass_page_cache()

    def bypass_page_cache(self) -> None:
        self.is_buffered = False
        with contextlib.suppress(OSError):  # Some file systems have no direct I/O.
            fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_DIRECT)

    def drop_cached_pages(self) -> None:
        with contextlib.suppress(OSError):
            os.fdatasync(self.descriptor)
            os.posix_fadvise(self.descriptor, 0, 0, os.POSIX_FADV_DONTNEED)

    def start_writeback(self) -> None:
        """This first waits for the writeback that the last call has started."""
        with contextlib.suppress(OSError):
            write_back_file(self.descriptor, waits_for_end=False)

    def transfer_batch(self, operations: "list[Operation]", is_write: bool) -> list[bool]:
        """Return whether each of `operations` was read or written completely."""
        results: list[bool] = []
        while len(operations) - len(results) > 1 and not self.is_buffered:
            if is_write and not self._may_write(
                max(offset + sum(map(len, views)) for views, offset in operations)
            ):
                break
            if self._batch_io is None:
                from pinch.common.system import batch_io  # It imports ctypes, which most runs do not need.

                self._batch_io = batch_io.BatchIO()
            if not (part := self._batch_io.transfer(self.descriptor, operations[len(results) :], is_write)):
                break
            results += part
        transfer_views = self.write_views if is_write else self.read_views
        return results + [transfer_views(views, offset) for views, offset in operations[len(results) :]]

    def write_views(self, views: list[memoryview], offset: int) -> bool:
        """Return whether everything was written."""
        end = offset + sum(map(len, views))
        try:
            return self._may_write(end) and offset + os.pwritev(self.descriptor, views, offset) == end
        except OSError:
            return False

    def read_views(self, views: list[memoryview], offset: int, may_wait: bool = True) -> bool:
        """Return whether everything was read. Unless `may_wait`, only the page cache is used."""
        try:
            byte_count = (os.preadv if may_wait else read_cached)(self.descriptor, views, offset)
        except OSError:
            return False
        return byte_count == sum(map(len, views))

    def watch_free_space(self, on_truncation: Callable[[int], object]) -> None:
        """Start a thread that truncates the file, and then calls `on_truncation` with its slot count."""

        def sample_free_space() -> None:
            while not self._is_discarded:
                free_bytes = 0
                with contextlib.suppress(OSError):
                    free_bytes = get_free_bytes(self.descriptor)
                    if (slot_count := self._release_space(free_bytes)) is not None:
                        on_truncation(slot_count)
                seconds = max(free_bytes, self.reserve_bytes) / 2 / MAX_WRITE_BYTES_PER_SECOND
                time.sleep(min(max(seconds, MIN_SAMPLE_SECONDS), MAX_SAMPLE_SECONDS))

        try_start_thread(sample_free_space)

    def discard_content(self) -> None:
        """Free the space. Unlike `close`, this is safe while other threads use the descriptor."""
        self._is_discarded = True
        if self._batch_io is not None:
            self._batch_io.release_contexts()
        with contextlib.suppress(OSError):
            os.ftruncate(self.descriptor, 0)

    def close(self) -> None:
        self._file.close()

    def _may_write(self, end: int) -> bool:
        """Return whether the file may reach the offset `end`."""
        try:
            with self._size_lock:
                is_growing = end > os.fstat(self.descriptor).st_size
                if self._is_discarded or (
                    is_growing and get_free_bytes(self.descriptor) < self.reserve_bytes
                ):
                    return False
                if is_growing and self.is_buffered:  # For a write beyond EOF, XFS reserves as much again.
                    os.ftruncate(self.descriptor, end)
            return True
        except (OSError, OverflowError):
            return False

    def _release_space(self, free_bytes: int) -> int | None:
        """Return the remaining slot count if the file was truncated."""
        if free_bytes >= TRUNCATION_SHARE * self.reserve_bytes:
            return None
        if not (size := os.fstat(self.descriptor).st_size):
            return None
        slot_count = max(int(size + free_bytes - self.reserve_bytes), 0) // BLOCK_BYTES
        os.ftruncate(self.descriptor, slot_count * BLOCK_BYTES)
        return slot_count
