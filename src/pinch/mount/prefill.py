"""Fills the page cache with the predicted windows of a mapped file, so that they cause no request.

The reader's page table then shows which windows it has touched. Only those are recorded as accesses, and the
others are dropped. One mapping of one process is followed at a time (journal/mount.md).
"""

import math
import mmap
import re
import threading
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import islice
from time import monotonic
from typing import NamedTuple

from pinch.agent.resources import count_usable_cpus
from pinch.client.reader import VersionReader
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File
from pinch.mount.mappings import Mapping, find_mapping
from pinch.mount.readahead import Readahead, can_drop_pages
from pinch.mount.threads import LeaderPool

MAX_READ_BYTES = 1 << 20
MAX_FILLED_BYTES = 2 << 20  # No further window is filled while this much is unread.
MAX_SKIPPED_COUNT = 32  # Of predicted reads whose pages are mapped already.
MAX_UNEXPECTED_COUNT = 2  # Of faults in a row that count as insertions into the predicted sequence.
# The credit is the number of windows to fill. Without any, OBSERVED_COUNT windows only test the predictions.
MIN_CREDIT, MAX_CREDIT, ERROR_PENALTY, OBSERVED_COUNT = -16, 12, 2, 3
# The page table is read after this share of the time since the reader's last progress.
INTERVAL_SHARE = 1 / 4
MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 0.002, 0.02
MAX_FOLLOW_SECONDS = 10  # After this long without progress, the filled windows are dropped.
# The agent cannot stall the read of a filled window, so there is none this close to --max-fetch.
LIMIT_MARGIN_BYTES = 32 << 20
SEARCH_INTERVAL_SECONDS = 0.25  # A search for a mapping takes about 1 ms.
RETRY_SECONDS = 0.1  # For a call of `advance` that fails, or finds another in progress.
MAX_IDLE_SECONDS = 0.05  # After this long without progress, a fault elsewhere may replace the mapping.


class Window(NamedTuple):
    start: int  # Of the page before the predicted read, if that is in the same block.
    offset: int  # Of the predicted read.
    end: int
    initial_pages: bytes  # Those that were mapped before, as from `read_mapped_pages`.
    content: memoryview = memoryview(b"")  # From `start` on. Empty if the window is only observed.


@dataclass(slots=True)
class Target:
    node_id: int
    file: File
    thread_id: int
    mapping: Mapping
    position: int  # The last predicted byte that has a window, or the last fault.
    unexpected_count: int = 0  # Of faults outside the windows, since the last window was read.
    windows: deque[Window] = field(default_factory=deque)


class Prefill:
    def __init__(
        self,
        reader: VersionReader,
        threads: LeaderPool,
        readahead: Readahead,
        locate_range: Callable[[int, int, int], tuple[File | None, bytes, int]],
        add_run: Callable[[int, int, int], None],
    ) -> None:
        """`add_run` gets the node ID, the start and the end of each filled window that has been read."""
        self.due_time = math.inf  # Of the next call of `advance`.
        self._reader, self._threads, self._readahead = reader, threads, readahead
        self._locate_range, self._add_run = locate_range, add_run
        self._lock = threading.Lock()  # Never waited for, since its holder may wait for the server.
        # On one CPU, the work takes longer than the faults that it saves.
        self._is_enabled = count_usable_cpus() >= 2 and can_drop_pages()
        self._target: Target | None = None
        self._credit = MIN_CREDIT
        self._progress_time = self._search_time = -math.inf
        self._fault: tuple[int, int, int] | None = None

    def find_content(self, node_id: int, start: int, end: int) -> memoryview | None:
        """Return the version's bytes for a range within a filled window, whose access is recorded later."""
        if (target := self._target) and target.node_id == node_id:
            for window in tuple(target.windows):
                if window.start <= start < end <= window.start + len(window.content):
                    return window.content[start - window.start : end - window.start]
        return None

    def record_reads(self) -> None:
        """Call this before a fault is recorded, so that the accesses stay in order."""
        if self._target and self._credit > 0 and self._lock.acquire(blocking=False):
            try:
                if self._target:
                    self._retire_windows(self._target, includes_current=True)
            finally:
                self._lock.release()

    def observe_fault(self, node_id: int, offset: int, thread_id: int) -> None:
        """See a fault that starts a run. `advance` handles it, after the reply."""
        if self._is_enabled:
            self._fault, self.due_time = (node_id, offset, thread_id), 0

    def advance(self) -> None:
        """Follow the reader, and fill at most one window. This never waits for data."""
        self.due_time = monotonic() + RETRY_SECONDS
        if self._lock.acquire(blocking=False):
            try:
                fault, self._fault = self._fault, None
                if fault:
                    self._follow_fault(*fault)
                elif self._target:
                    self._retire_windows(self._target, includes_current=False)
                if self._target and self._target.mapping.has_exited:
                    self._target.mapping.close()
                    self._target, self._credit = None, MIN_CREDIT
                target = self._target
                if target and not self._may_fill() and any(window.content for window in target.windows):
                    self._retire_windows(target, includes_current=True)
                    self._drop_windows(target, len(target.windows))
                if target and self._add_window(target):
                    self.due_time = 0
                elif self._may_fill() or (target and any(window.content for window in target.windows)):
                    interval = (monotonic() - self._progress_time) * INTERVAL_SHARE
                    self.due_time = monotonic() + min(
                        max(interval, MIN_INTERVAL_SECONDS), MAX_INTERVAL_SECONDS
                    )
                elif not self._fault:
                    self.due_time = math.inf
            finally:
                self._lock.release()

    def _may_fill(self) -> bool:
        if self._credit <= 0 or monotonic() > self._progress_time + MAX_FOLLOW_SECONDS:
            return False
        read_bytes, max_fetch_bytes = self._reader.client.arena.fetch_counters
        return max_fetch_bytes >= min(read_bytes + LIMIT_MARGIN_BYTES, self._reader.version.size)

    def _follow_fault(self, node_id: int, offset: int, thread_id: int) -> None:
        target, now = self._target, monotonic()
        if target and target.node_id == node_id and offset in target.mapping.offsets:
            self._realign_windows(target, offset)
            if self._credit > MIN_CREDIT:
                return
        if now < max(self._search_time + SEARCH_INTERVAL_SECONDS, self._progress_time + MAX_IDLE_SECONDS):
            return
        file = self._locate_range(node_id, offset, offset + 1)[0]
        if file and any(self._reader.iterate_predicted_reads(file, offset)):
            self._search_time = now
            threads, device = self._threads, self._readahead.device
            if mapping := threads.run_watched(
                lambda: find_mapping(threads, thread_id, device, node_id, offset)
            ):
                self._target = Target(node_id, file, thread_id, mapping, offset)
                if target:
                    self._retire_windows(target, includes_current=True)
                    self._drop_windows(target, len(target.windows))
                    target.mapping.close()
                self._credit = min(self._credit, 0)

    def _retire_windows(self, target: Target, includes_current: bool) -> None:
        """Remove the windows up to the last one that the reader has reached."""
        windows = target.windows
        # Last first: the reader advances meanwhile, and a window that it has just read must not look skipped.
        pages = [target.mapping.read_mapped_pages(item.start, item.end) for item in reversed(windows)][::-1]
        is_reached = [
            int.from_bytes(mapped) & ~int.from_bytes(window.initial_pages) > 0
            for window, mapped in zip(windows, pages, strict=True)
        ]
        count = bytes(is_reached).rfind(1) + 1
        if count and not (includes_current or pages[count - 1][-1]):
            count -= 1
        for index in range(count):
            if is_reached[index]:
                self._credit, self._progress_time = min(self._credit + 1, MAX_CREDIT), monotonic()
                target.unexpected_count = 0
                self._record_window(target, windows.popleft(), pages[index])
            else:
                self._drop_windows(target, 1)

    def _realign_windows(self, target: Target, offset: int) -> None:
        is_expected = any(window.start <= offset < window.end for window in target.windows)
        self._retire_windows(target, includes_current=False)
        if is_expected:
            return
        target.unexpected_count += 1
        successors = islice(self._reader.iterate_predicted_reads(target.file, target.position), 2)
        if any(start - mmap.PAGESIZE < offset < start + length for start, length in successors):
            # The fault follows the windows, so any that are left were read through another mapping.
            for window in target.windows:
                self._record_window(target, window, b"\1" * len(window.initial_pages))
        elif target.windows and target.unexpected_count <= MAX_UNEXPECTED_COUNT:
            return
        self._drop_windows(target, len(target.windows))
        target.position = offset

    def _record_window(self, target: Target, window: Window, pages: bytes) -> None:
        if window.content:
            # A prediction errs towards an early start. Rounded down, it would make the next one earlier.
            start = max(window.start + pages.find(1) * mmap.PAGESIZE, round_up_in_block(window.offset))
            end = max(min(window.start + (pages.rfind(1) + 1) * mmap.PAGESIZE, window.end), start + 1)
            self._reader.record_read(target.file, start, end - start, target.thread_id)
            self._add_run(target.node_id, start, window.start + len(window.content))

    def _drop_windows(self, target: Target, count: int) -> None:
        for _ in range(count):
            self._credit = max(self._credit - ERROR_PENALTY, MIN_CREDIT)
            window = target.windows.popleft()
            start, end = window.start, window.start + len(window.content)
            path = self._locate_range(target.node_id, start, end)[1]
            # A mapped page in the range would make the kernel wait for every CPU's list of new pages.
            for match in re.finditer(rb"\0+", target.mapping.read_mapped_pages(start, end)):
                first, last = (start + index * mmap.PAGESIZE for index in match.span())
                self._readahead.drop_pages(target.node_id, path, first, last)
                counts = self._readahead.count_pages(target.node_id, path, first, last)
                if counts is None or counts.cached:  # Another process may have mapped them.
                    self._reader.record_read(target.file, first, min(last, end) - first, target.thread_id)

    def _add_window(self, target: Target) -> bool:
        windows, mapping = target.windows, target.mapping
        filled_bytes = sum(len(window.content) for window in windows)
        if len(windows) >= max(self._credit, OBSERVED_COUNT) or filled_bytes >= MAX_FILLED_BYTES:
            return False
        successors = self._reader.iterate_predicted_reads(target.file, target.position)
        for offset, length in islice(successors, MAX_SKIPPED_COUNT):
            start = offset - min(offset % mmap.PAGESIZE + mmap.PAGESIZE, offset % BLOCK_BYTES)
            end = min(offset + length, target.file.entry.size)
            if not (
                0 < end - offset <= MAX_READ_BYTES and start in mapping.offsets and end - 1 in mapping.offsets
            ):
                return False
            pages = mapping.read_mapped_pages(start, end)
            if 0 in pages and all(window.offset != offset for window in windows):
                return self._fill_window(target, Window(start, offset, end, pages))
        return False

    def _fill_window(self, target: Target, window: Window) -> bool:
        """Fill up to the end of a block, which adds no block to the access. Return False on a miss."""
        start, end = window.start, window.end + -window.end % BLOCK_BYTES
        file, path, end = self._locate_range(target.node_id, start, end)
        if self._may_fill():
            window = window._replace(content=memoryview(bytearray(max(end - start, 0))))
            if not (file and path and window.content and self._reader.peek_into(file, start, window.content)):
                return False
        target.windows.append(window)
        if window.content and not self._readahead.request_pages(target.node_id, path, start, end):
            target.windows.pop()
            return False
        target.position = window.end - 1
        return True


def round_up_in_block(offset: int) -> int:
    """Return the next page boundary, or the previous one if that is the last in its block."""
    return min(offset + -offset % mmap.PAGESIZE, offset - offset % BLOCK_BYTES + BLOCK_BYTES - mmap.PAGESIZE)
