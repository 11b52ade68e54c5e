"""The READ operation, for `read` calls and for the kernel's page cache."""

import contextlib
import ctypes
import functools
import mmap
import threading
from collections import deque
from collections.abc import Callable

from pinch.client.reader import VersionReader
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.manifest import File
from pinch.mount import kernel
from pinch.mount.fault_windows import FaultWindows
from pinch.mount.readahead import Readahead
from pinch.mount.threads import LeaderPool
from pinch.mount.writes import WriteOperations

MIN_LARGE_READ_BYTES = 128 << 10
HUGE_PAGE_BYTES = 2 << 20
MAX_MAPPED_FILE_COUNT = 256
MAX_PENDING_WINDOW_COUNT = 8

ReadFile = Callable[[File, int, int, int], bytes | memoryview]  # file, offset, length, thread ID


class ReadOperation:
    def __init__(
        self,
        reader: VersionReader,
        writes: WriteOperations,
        get_file: Callable[[int], File],
        threads: LeaderPool,
        readahead: Readahead,
    ) -> None:
        self.handles_page_faults = False  # The kernel's own readahead is off.
        self._reader = reader
        self._writes = writes
        self._nodes = writes.overlay.nodes
        self._get_file = get_file
        self._threads = threads
        self._readahead = readahead
        self._reply_buffer = allocate_huge_page()
        self._get_windows = functools.lru_cache(MAX_MAPPED_FILE_COUNT)(lambda node_id: FaultWindows())
        self._windows_lock = threading.Lock()
        # The file, offset and content of the windows that the kernel is about to request.
        self._pending_windows: deque[tuple[File, int, memoryview]] = deque(maxlen=MAX_PENDING_WINDOW_COUNT)

    def read_file(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes | memoryview:
        _, offset, size, flags = kernel.READ_IN.unpack_from(arguments)
        if not flags & kernel.FUSE_READ_LOCKOWNER and self.handles_page_faults:
            if thread_id in self._threads.thread_ids:
                return self._read_range(node_id, offset, size, thread_id, self._read_pending_window)
            if size <= mmap.PAGESIZE:
                self._start_window(node_id, offset, thread_id)
                return self._read_range(node_id, offset, size, thread_id, self._read_pending_window)
        if size >= MIN_LARGE_READ_BYTES and node_id not in self._nodes:
            file = self._get_file(node_id)
            # Nothing else here waits, so a leader is the buffer's only user until its reply.
            if self._threads.state.is_leader:
                length = self._reader.read_into_if_cached(file, offset, self._reply_buffer[:size], thread_id)
                if length is not None:
                    return self._reply_buffer[:length]
        return self._read_range(node_id, offset, size, thread_id, self._reader.read)

    def _read_range(
        self, node_id: int, offset: int, size: int, thread_id: int, read: ReadFile
    ) -> bytes | memoryview:
        if node_id not in self._nodes:
            return read(self._get_file(node_id), offset, size, thread_id)
        with self._writes.lock_overlay() as overlay:
            pieces = overlay.read_pieces(self._nodes[node_id], offset, size)
        return b"".join([piece if isinstance(piece, bytes) else read(*piece, thread_id) for piece in pieces])

    def _start_window(self, node_id: int, offset: int, thread_id: int) -> None:
        """Read the window around a page fault as one access, and make the kernel request its other pages."""
        with self._windows_lock:
            run, start, end = self._get_windows(node_id).choose_window(offset)
        if node := self._nodes.get(node_id):
            with self._writes.lock_overlay():
                end, path = min(end, node.size), node.path
                is_inherited = list(node.split_range(start, end)) == [(start, end - start, True)]
                file = node.source if is_inherited else None
        else:
            file = self._get_file(node_id)
            end, path = min(end, file.entry.size), file.path
        if file and offset < end:
            start, content = self._read_window(file, offset, start, end, thread_id)
            self._pending_windows.appendleft((file, start, memoryview(content)))
            end = start + len(content)
        run.add_window(start, end)
        if path and end - start > mmap.PAGESIZE:
            self._readahead.request_pages(node_id, path, start, end)

    def _read_window(
        self, file: File, offset: int, start: int, end: int, thread_id: int
    ) -> tuple[int, bytes]:
        """Return the start and the content of the part of a window that costs the fault at `offset` no wait.

        If the fault has to wait anyway, that is the part within its chunk, so that a guess fails no run.
        """
        first, last = start, end
        while (content := self._reader.read_if_cached(file, first, last - first, thread_id)) is None:
            if last - 1 >= offset - offset % BLOCK_BYTES + BLOCK_BYTES:
                last -= 1 + (last - 1) % BLOCK_BYTES
            elif first < offset - offset % BLOCK_BYTES:
                first += BLOCK_BYTES - first % BLOCK_BYTES
            else:
                chunk_start = offset - offset % CHUNK_BYTES
                first, last = max(start, chunk_start), min(end, chunk_start + CHUNK_BYTES)
                return first, self._reader.read(file, first, last - first, thread_id)
        return first, content

    def _read_pending_window(
        self, file: File, offset: int, length: int, thread_id: int
    ) -> bytes | memoryview:
        end = min(offset + length, file.entry.size)
        for window_file, start, content in tuple(self._pending_windows):
            if window_file.ordinal == file.ordinal and start <= offset and end <= start + len(content):
                return content[offset - start : end - start]
        return self._reader.read(file, offset, length, thread_id)


def allocate_huge_page() -> memoryview:
    """The kernel pins a reply 4 KiB at a time, which is faster within one huge page (journal/mount.md)."""
    memory = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[-ctypes.addressof(ctypes.c_char.from_buffer(memory)) % HUGE_PAGE_BYTES :]
