"""Serves scans in small reads from the page cache, within the budget (journal/small-reads.md).

The kernel fixes direct I/O for a handle at OPEN, so the choice follows the reads of earlier, similar files.
A short file is stored in the page cache at once. A long one has one window there, which moves at each miss.
"""

import mmap
from dataclasses import dataclass

from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader
from pinch.worker.mount.filesystem.files import FileTable
from pinch.worker.mount.filesystem.handles import OpenHandles
from pinch.worker.mount.filesystem.pushes import Pushes
from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.filesystem.speculation import is_near_limit, record_window
from pinch.worker.mount.filesystem.writes import WriteOperations
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.threads import LeaderPool

MIN_WINDOW_BYTES, MAX_WINDOW_BYTES = 32 << 10, 512 << 10  # A short file fits into one window.
LONG_SCAN_BYTES = 2 * MAX_WINDOW_BYTES  # A window is dropped after the next one has been requested.
MAX_MEAN_READ_BYTES = 32 << 10  # Filling the page cache with this much costs as much as a request.
MAX_GAP_BYTES = 16 << 10  # Between two reads of one run.
MIN_MEAN_RUN_BYTES = 256 << 10  # Shorter runs may be records, whose offsets the predictors need.
MIN_READ_SHARE = 0.9  # Of the bytes of short files.
MIN_SHORT_READ_COUNT = 3  # For each short file.
MIN_READ_COUNT = 32
SAMPLE_INTERVAL = 32  # One of this many handles keeps direct I/O, which shows whether the reads have changed.
DECAY = 0.75  # Of the counts, at each handle with direct I/O.
MAX_KIND_COUNT = 256


@dataclass(slots=True)
class FileKind:
    """The recent direct reads of the short, or the long, files with one suffix."""

    is_short: bool
    open_count: float = 0
    file_bytes: float = 0
    read_count: float = 0
    read_bytes: float = 0
    jump_count: float = 0
    undecayed_read_count: int = 0
    cached_open_count: int = 0  # Since the last handle with direct I/O.

    def add_direct_open(self, file_bytes: int) -> None:
        self.open_count = self.open_count * DECAY + 1
        self.file_bytes = self.file_bytes * DECAY + file_bytes
        self.read_count *= DECAY
        self.read_bytes *= DECAY
        self.jump_count *= DECAY
        self.cached_open_count = 0

    def get_mean_run_bytes(self) -> float:
        return self.read_bytes / (self.jump_count + self.open_count)

    def is_scanned(self) -> bool:
        if (
            self.undecayed_read_count < MIN_READ_COUNT
            or self.read_bytes > MAX_MEAN_READ_BYTES * self.read_count
        ):
            return False
        if not self.is_short:
            return self.get_mean_run_bytes() >= MIN_MEAN_RUN_BYTES
        return (
            self.read_bytes >= MIN_READ_SHARE * self.file_bytes
            and self.read_count >= MIN_SHORT_READ_COUNT * self.open_count
        )


@dataclass(slots=True)
class DirectFile:
    kind: FileKind
    file: File
    size: int
    next_offset: int = 0


@dataclass(slots=True)
class Scan:
    kind: FileKind
    reserved_bytes: int
    run_start: int = 0
    window: range = range(0)
    previous_window: range = range(0)
    handle_count: int = 1

    def choose_window_end(self, offset: int) -> int:
        """Return the end of the window for a miss at `offset`, which is outside the current one."""
        if not self.window or not 0 <= offset - self.window.stop <= MAX_GAP_BYTES:
            self.kind.jump_count += bool(self.window)  # A wrong choice is then not repeated.
            self.run_start = offset
            return offset + MIN_WINDOW_BYTES
        length = max((offset - self.run_start) // 2, int(self.kind.get_mean_run_bytes()) // 4)
        return (offset + min(MIN_WINDOW_BYTES + length, MAX_WINDOW_BYTES)) & -MIN_WINDOW_BYTES


class Scans:
    """A long file has at most one scanning handle. Those of a short file share its pages."""

    def __init__(
        self,
        reader: VersionReader,
        writes: WriteOperations,
        files: FileTable,
        threads: LeaderPool,
        readahead: Readahead,
        pushes: Pushes,
        handles: OpenHandles,
    ) -> None:
        self._reader = reader
        self._writes = writes
        self._files = files
        self._threads = threads
        self._readahead = readahead
        self._pushes = pushes
        self._handles = handles
        self._kinds: dict[tuple[int, bool], FileKind] = {}
        self._scans: dict[int, Scan] = {}  # By node ID.
        self.direct_files: dict[int, DirectFile] = {}  # The open ones, by node ID.

    def start_scan(self, node_id: int, thread_id: int) -> bool:
        """Return whether a new, read-only handle of a file of the version should use the page cache."""
        file = self._files.get_attributes(node_id)
        if scan := self._scans.get(node_id):  # An `mmap` of a direct handle would drop the pages.
            is_shared = scan.kind.is_short and self._threads.state.is_leader
            scan.handle_count += is_shared
            return is_shared
        if file.is_inline:
            return False
        kind = self._get_kind(node_id, size := file.entry.size)
        if kind.is_short and node_id in self.direct_files:  # `np.load` opens a file three times to map it.
            return False
        is_due = kind.cached_open_count < SAMPLE_INTERVAL and kind.is_scanned()
        if is_due and self._add_scan(file, kind, thread_id):
            kind.cached_open_count += 1
            return True
        kind.add_direct_open(size)
        self.direct_files[node_id] = DirectFile(kind, file, size)
        return False

    def end_scan(self, node_id: int) -> None:
        scan = self._scans[node_id]
        scan.handle_count -= 1
        if scan.handle_count:
            return
        del self._scans[node_id]
        if self._handles.counts[node_id] > 1:  # Otherwise all of its pages are dropped.
            self._drop_windows(node_id, scan)
        self._pushes.release_bytes(scan.reserved_bytes)

    def record_direct_read(self, node_id: int, offset: int, length: int) -> None:
        if file := self.direct_files.get(node_id):
            kind, end = file.kind, min(offset + length, max(file.size, offset))
            kind.read_count += 1
            kind.read_bytes += end - offset
            if not -MAX_GAP_BYTES <= offset - file.next_offset <= MAX_GAP_BYTES:
                kind.jump_count += 1
            file.next_offset = end
            kind.undecayed_read_count += 1
            if not kind.undecayed_read_count % MIN_READ_COUNT and kind.is_scanned():
                self._pushes.reserve_bytes(0)  # The agent then grants the memory before the next OPEN.

    def record_fault_window(self, node_id: int, length: int) -> None:
        """Count a short file's mapped pages as reads. To read ahead, the server must first open the file."""
        if (file := self.direct_files.get(node_id)) and file.kind.is_short:
            for offset in range(0, length, mmap.PAGESIZE):
                self.record_direct_read(node_id, offset, mmap.PAGESIZE)

    def start_window(self, node_id: int, offset: int, thread_id: int) -> bool:
        """Handle a scanning handle's miss of the page at `offset`. Return whether that page is recorded."""
        scan, file = self._scans[node_id], self._files.get_attributes(node_id)
        if offset not in (window := scan.window):  # Otherwise the reader has overtaken the readahead.
            end = min(scan.choose_window_end(offset), file.entry.size)
            if offset >= end:
                return False
            window = range(*record_window(self._reader, file, offset, offset, end, thread_id))
            self._drop_windows(node_id, scan)
            scan.previous_window, scan.window = scan.window, window
        if window:
            self._readahead.request_pages(node_id, offset, window.stop)
        return bool(window)

    def _add_scan(self, file: File, kind: FileKind, thread_id: int) -> bool:
        """Only the leader adds one, so that a file never gets two."""
        node_id = file.ordinal + 1
        scan = Scan(kind, kernel.round_up_to_page(file.entry.size) if kind.is_short else LONG_SCAN_BYTES)
        if not self._threads.state.is_leader or is_near_limit(self._reader):
            return False
        if not self._pushes.reserve_bytes(scan.reserved_bytes):
            return False
        is_added = False
        try:
            if is_added := not kind.is_short or self._store_file(file, thread_id):
                self._scans[node_id] = scan
                self._handles.filled_node_ids.add(node_id)
        finally:
            if not is_added:
                self._pushes.release_bytes(scan.reserved_bytes)
        return is_added

    def _drop_windows(self, node_id: int, scan: Scan) -> None:
        """Each window is dropped twice, since the kernel skips the pages that are still being read."""
        windows = [window for window in (scan.previous_window, scan.window) if window]
        if len(windows) == 2 and windows[0].stop == windows[1].start:
            windows = [range(windows[0].start, windows[1].stop)]
        for window in windows:
            self._readahead.drop_pages(node_id, window.start, kernel.round_up_to_page(window.stop))

    def _get_kind(self, node_id: int, size: int) -> FileKind:
        key = self._files.get_suffix_hash(node_id), size <= MAX_WINDOW_BYTES
        if key not in self._kinds and len(self._kinds) >= MAX_KIND_COUNT:
            self._kinds = {}
        return self._kinds.get(key) or self._kinds.setdefault(key, FileKind(key[1]))

    def _store_file(self, file: File, thread_id: int) -> bool:
        """Return False if the file is not cached, has another handle or may have been written.

        Without another handle no page is dirty or being read, and only the leader can add a handle.
        """
        node_id, size = file.ordinal + 1, file.entry.size
        if self._handles.counts[node_id] > 1 or (content := self._reader.peek(file, 0, size)) is None:
            return False
        with self._writes.lock_overlay() as overlay:
            if node_id in overlay.nodes or not self._threads.state.is_leader:
                return False
            self._reader.record_read(file, 0, size, thread_id)
            self._handles.store_content(node_id, content)
        return True
