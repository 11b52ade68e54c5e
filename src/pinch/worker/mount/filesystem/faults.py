"""Serves the kernel's page cache, on a mount whose readahead is the server's (journal/mount.md).

A fault requests one page. The server reads the first piece of the fault's window as one access, and makes the
kernel request the piece's other pages. That request starts the next piece, while the reader runs.
"""

import contextlib
import functools
import mmap
import threading
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from pinch.common.errors import ReadaheadDeclinedError
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader
from pinch.worker.mount.filesystem.fault_windows import FaultWindows, Run
from pinch.worker.mount.filesystem.readahead import MAX_ADVICE_BYTES, Readahead
from pinch.worker.mount.filesystem.speculation import is_near_limit, read_ahead, read_kernel_readahead
from pinch.worker.mount.filesystem.writes import WriteOperations

MAX_MAPPED_FILE_COUNT = 256
MAX_PENDING_PIECE_COUNT = 8
MAX_DEMAND_BYTES = 256 << 10


class Piece(NamedTuple):
    """Pages that the kernel is about to request."""

    node_id: int
    start: int
    end: int
    content: memoryview | None  # Of the version, so never stale. None if the overlay has changed the range.
    run: Run
    thread_id: int  # Of the fault.


class PageFaults:
    def __init__(
        self,
        reader: VersionReader,
        writes: WriteOperations,
        get_file: Callable[[int], File],
        readahead: Readahead,
    ) -> None:
        self._reader = reader
        self._writes = writes
        self._nodes = writes.overlay.nodes
        self._get_file = get_file
        self._readahead = readahead
        self._last_windows = FaultWindows()
        self._get_windows = functools.lru_cache(MAX_MAPPED_FILE_COUNT)(
            lambda node_id: self._last_windows.copy_estimate()
        )
        self._windows_lock = threading.Lock()
        self._pieces: deque[Piece] = deque(maxlen=MAX_PENDING_PIECE_COUNT)  # Newest first.

    def start_window(self, node_id: int, offset: int, thread_id: int) -> None:
        """Handle a fault on the page at `offset`."""
        with self._windows_lock:
            self._last_windows = self._get_windows(node_id)
            run, start = self._last_windows.choose_window(offset)
        self._request_piece(node_id, run, start, offset, thread_id)

    def continue_window(self, node_id: int, end: int) -> None:
        """Handle a request that the readahead has caused, and that ends at `end`."""
        for piece in tuple(self._pieces):
            if piece.end == end and piece.node_id == node_id:
                if piece.run.window_start < end < piece.run.window_end:
                    self._request_piece(node_id, piece.run, end, None, piece.thread_id)
                return

    def read_file(
        self, file: File, offset: int, length: int, thread_id: int, is_readahead: bool = False
    ) -> bytes | memoryview:
        """Like `VersionReader.read`, but record no second access for the pages of a piece."""
        end = min(offset + length, file.entry.size)
        for node_id, start, piece_end, content, _, _ in tuple(self._pieces):
            if start <= offset and end <= piece_end and node_id == file.ordinal + 1 and content:
                return content[offset - start : end - start]
        if is_readahead:
            return read_kernel_readahead(self._reader, file, offset, length, thread_id)
        return self._reader.read(file, offset, length, thread_id)

    def _request_piece(self, node_id: int, run: Run, start: int, offset: int | None, thread_id: int) -> None:
        """`offset` is that of the fault, or None for a later piece of its window."""
        limit = start + MAX_DEMAND_BYTES
        if node := self._nodes.get(node_id):
            with self._writes.lock_overlay():
                limit, path = min(limit, run.window_end, node.size), node.path
                is_inherited = list(node.split_range(start, limit)) == [(start, limit - start, True)]
                file = node.source if is_inherited else None
        else:
            file = self._get_file(node_id)
            limit, path = min(limit, run.window_end, file.entry.size), file.path
        if not path:  # A deleted file cannot be opened, so it is read a page at a time.
            return
        if is_near_limit(self._reader):  # Stay in the block that is being read.
            block_start = (start - 1 if offset is None else offset) // BLOCK_BYTES * BLOCK_BYTES
            start, limit = max(start, block_start), min(limit, block_start + BLOCK_BYTES)
            run.trim_window(start, max(start, limit))
        end, content = min(limit, start + MAX_ADVICE_BYTES), None
        if file and start < end:
            first, data = self._read_cached_blocks(
                file, start, end, start if offset is None else offset, thread_id
            )
            if not data and offset is not None:
                # The fault has to wait anyway. It must not wait for another chunk too.
                chunk_start = offset - offset % CHUNK_BYTES
                first, end = max(start, chunk_start), min(limit, chunk_start + CHUNK_BYTES)
                with contextlib.suppress(ReadaheadDeclinedError):  # Only the fault's own page is read.
                    data = read_ahead(self._reader, file, first, end - first, thread_id)
            if first + len(data) < end or first > start:
                run.trim_window(first, first + len(data))
            start, end, content = first, first + len(data), memoryview(data)
        if start < end:
            self._pieces.appendleft(Piece(node_id, start, end, content, run, thread_id))
            if offset is None or end - start > mmap.PAGESIZE:
                self._readahead.request_pages(node_id, path, start, end)

    def _read_cached_blocks(
        self, file: File, start: int, end: int, offset: int, thread_id: int
    ) -> tuple[int, bytes]:
        """Return the start and the content of the cached part of a range around `offset`, if any."""
        block_start = offset - offset % BLOCK_BYTES
        while (content := self._reader.read_if_cached(file, start, end - start, thread_id)) is None:
            if end > block_start + BLOCK_BYTES:
                end -= 1 + (end - 1) % BLOCK_BYTES
            elif start < block_start:
                start += BLOCK_BYTES - start % BLOCK_BYTES
            else:
                return start, b""
        return start, content
