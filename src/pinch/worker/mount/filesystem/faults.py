"""Serves page faults, on a mount whose readahead is the server's (journal/mount.md).

A fault requests one page. The server records the fault's window as one access, and makes the kernel request
the window's other pages, which are then answered without a record.
"""

import mmap
import threading
from collections.abc import Callable

from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader
from pinch.worker.mount.filesystem.fault_windows import FaultWindows
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.filesystem.push_window import FileRange
from pinch.worker.mount.filesystem.pushes import Pushes
from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.filesystem.speculation import record_window
from pinch.worker.mount.filesystem.writes import WriteOperations

MAX_MAPPED_FILE_COUNT = 256


class PageFaults:
    def __init__(
        self, reader: VersionReader, writes: WriteOperations, files: FileTable, readahead: Readahead
    ) -> None:
        self._windows: dict[int, FaultWindows] = {}  # By node ID.
        self.pushes = Pushes(reader, files, readahead, self._windows)
        self.on_window: Callable[[int, int], None] = lambda node_id, length: None
        self._reader = reader
        self._writes = writes
        self._nodes = writes.overlay.nodes
        self._files = files
        self._readahead = readahead
        self._last_windows = FaultWindows()
        self._windows_lock = threading.Lock()

    def start_window(self, node_id: int, offset: int, thread_id: int) -> bool:
        """Handle a fault on the page at `offset`. Return whether an access with that page is recorded."""
        budget = self._readahead.budget
        self._request_memory(node_id, offset)
        for pushed in (batch := self.pushes.get_batch(thread_id)):
            if pushed.start <= offset < pushed.end and pushed.node_id == node_id:
                if not self._readahead.queue:  # It has not overtaken the push, so the pages were dropped.
                    self.pushes.record_loss(thread_id)
                self._readahead.request_pages(node_id, offset, pushed.end, thread_id)
                return True
        with self._windows_lock:
            windows = self._last_windows = self._windows.get(node_id) or self._add_file(node_id)
            extent, start, end = windows.choose_window(offset, is_estimate_fixed=bool(batch))
            is_new = offset not in extent.recorded
        end = min(end, offset + budget.get_kept_bytes())
        if node_id in self._nodes:
            file, start, end = self._clip_to_overlay(node_id, offset, start, end)
        else:
            file = self._files.get_attributes(node_id)
            end = min(end, file.entry.size)
        if file and (file.is_inline or offset >= end):
            return False
        if is_new:
            if file:
                start, end = record_window(self._reader, file, offset, start, end, thread_id)
            with self._windows_lock:
                windows.confirm_window(extent, start, end)
            self.on_window(node_id, end - start)
            self.pushes.add_window(FileRange(node_id, start, end), offset, thread_id)
        if end - start > mmap.PAGESIZE:
            self._readahead.request_pages(node_id, start, end, thread_id)
        return start < end

    def count_pages(self, node_id: int, offset: int, length: int, thread_id: int) -> None:
        """Bound the pages of a buffered mount, whose readahead is the kernel's."""
        self._request_memory(node_id, offset)
        self._readahead.count_pages(node_id, offset, offset + length, thread_id)

    def _request_memory(self, node_id: int, offset: int) -> None:
        budget = self._readahead.budget
        budget.record_fault(node_id, offset)
        if budget.requested_bytes > self.pushes.granted_bytes:
            self.pushes.request_grant()

    def _add_file(self, node_id: int) -> FaultWindows:
        if len(self._windows) >= MAX_MAPPED_FILE_COUNT:
            del self._windows[next(iter(self._windows))]
        windows = self._windows[node_id] = self._last_windows.copy_estimate()
        return windows

    def _clip_to_overlay(
        self, node_id: int, offset: int, start: int, end: int
    ) -> tuple[File | None, int, int]:
        """Return the file of the version that the window needs, if any, and the window."""
        with self._writes.lock_overlay():
            node = self._nodes[node_id]
            pieces = list(node.split_range(start, min(end, node.size)))
        for piece_start, length, is_inherited in pieces:
            stop = (piece_start + length) // mmap.PAGESIZE * mmap.PAGESIZE
            if piece_start <= offset < stop and not is_inherited:
                return None, offset, stop
        ends = [piece_start + length for piece_start, length, is_inherited in pieces if is_inherited]
        return node.source, start, max(ends, default=start)
