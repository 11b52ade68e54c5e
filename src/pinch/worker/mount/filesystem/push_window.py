"""Follows one thread through its forecast, and chooses the ranges to push. It does no I/O.

A pushed range causes no request, so the thread's position is known only at its faults. The window therefore
has *markers*, ranges with an absent page. A fault there confirms the ranges before it.
"""

import itertools
from collections import deque
from collections.abc import Callable
from mmap import PAGESIZE
from typing import NamedTuple

from pinch.model.digest import BLOCK_BYTES

MARKER_INTERVAL_SECONDS = 0.012  # The agent learns of reads this late, which shortens its prefetch lead.
MIN_BATCH_COUNT, MAX_BATCH_COUNT = 3, 32  # The ranges from one marker to the next.
# A shorter marker is left absent entirely, so that its fault gives the predictors an independent offset.
MIN_PIECE_BYTES = 384 << 10
MAX_PIECE_BYTES = 1 << 20
MAX_SKIPPED_COUNT = 8  # A fault farther ahead in the forecast is a coincidence.
# The window has at most this part of the ranges and of the bytes that the thread has read in order.
LEAD_DIVISOR = 2
SKIP_DIVISOR = 4  # The processes of a pool share one forecast, and each skips the ranges of the others.
MAX_ORDERED_COUNT = 8 * MAX_BATCH_COUNT
MAX_PADDING_BYTES = BLOCK_BYTES + 4 * PAGESIZE  # At either end of a range. Lookahead rounds to blocks.


class FileRange(NamedTuple):
    node_id: int
    start: int
    end: int
    is_continuation: bool = False  # It is a later piece of one predicted range.


class Entry(NamedTuple):
    range: FileRange
    pushed_bytes: int
    is_marker: bool


class PushWindow:
    def __init__(self) -> None:
        self.pushed_bytes = 0  # Of `_entries`.
        self.fault_time = 0.0
        self.unmatched_count = 0  # Consecutive faults outside the forecast.
        self.forecast: deque[FileRange] = deque()  # What follows `_entries`.
        self._entries: deque[Entry] = deque()  # Planned, and not confirmed yet.
        self._last_range = FileRange(0, 0, 0)  # Of the last fault.
        self._ordered_count = self._ordered_bytes = 0
        self._range_seconds = MARKER_INTERVAL_SECONDS  # The thread's time for each range.
        self._batch_count = self._batch_bytes = 0  # Since the last marker.

    def match_fault(self, node_id: int, offset: int, now: float) -> tuple[list[FileRange], FileRange | None]:
        """Return the pushed ranges that now count as read, and the one that the fault is in or next to."""
        entries, forecast = self._entries, self.forecast
        candidates = itertools.chain(
            (entry.range for entry in entries), itertools.islice(forecast, MAX_SKIPPED_COUNT)
        )
        for index, candidate in enumerate(candidates):
            if candidate[1] - 2 * PAGESIZE < offset < candidate[2] + PAGESIZE and candidate[0] == node_id:
                self._range_seconds += ((now - self.fault_time) / (index + 1) - self._range_seconds) / 2
                self.fault_time, self.unmatched_count, self._last_range = now, 0, candidate
                is_pushed = index < len(entries) and entries[index].pushed_bytes
                return self._pass_ranges(index, candidate, offset), candidate if is_pushed else None
        last = self._last_range
        if (
            last.node_id == node_id
            and last.start <= offset < last.end + BLOCK_BYTES
            and (entries or forecast)
        ):
            return [], None  # The last range is longer than predicted, or its pages are on their way.
        self.fault_time = now
        self.unmatched_count += 1
        return self._leave_forecast(), None

    def add_fault_window(self, window: FileRange) -> None:
        """Record the range that is read for the last fault, which was not in a pushed one."""
        self._last_range = window
        if self.unmatched_count:
            return
        self._ordered_bytes += window.end - window.start
        while self.forecast and not self._entries:
            node_id, start, end, _ = self.forecast[0]
            if node_id != window.node_id or start >= window.end or end <= window.start:
                return
            if end > window.end + 2 * MAX_PADDING_BYTES:
                self.forecast[0] = FileRange(node_id, window.end, end, True)
                return
            self.forecast.popleft()

    def set_forecast(self, ranges: list[FileRange]) -> None:
        """`ranges` start at a read that the agent has seen, and so before the end of this window."""
        node_id, start, end, _ = self._entries[-1].range if self._entries else self._last_range
        offset = end - 1 if self._entries else start + PAGESIZE
        for index, item in enumerate(ranges):
            if item.node_id == node_id and item.start - PAGESIZE <= offset < item.end + PAGESIZE:
                self.forecast = deque(ranges[index + 1 :])
                if item.end > end + 2 * MAX_PADDING_BYTES:
                    self.forecast.appendleft(FileRange(node_id, end, item.end, True))
                return
        if not self._entries:
            self.forecast = deque(ranges[1:])

    def plan_pushes(self, max_bytes: int, is_cached: Callable[[FileRange], bool]) -> list[FileRange]:
        """Extend the window to at most `max_bytes` of pushed ranges, and return the pages to add for that."""
        entries, forecast, pages = self._entries, self.forecast, []
        max_bytes = min(max_bytes, self._ordered_bytes // LEAD_DIVISOR)
        max_count = self._ordered_count // LEAD_DIVISOR - 1
        max_count -= sum(not entry.range.is_continuation for entry in entries)
        batch_count = int(MARKER_INTERVAL_SECONDS / (self._range_seconds + 1e-9))
        batch_count = min(max(batch_count, MIN_BATCH_COUNT), MAX_BATCH_COUNT)
        piece_bytes = min(max(max_bytes // 4, MIN_PIECE_BYTES), MAX_PIECE_BYTES)
        while forecast and len(entries) < 2 * batch_count:
            item = forecast[0]
            if item.end - item.start > piece_bytes + MIN_PIECE_BYTES:
                item = item._replace(end=(item.start + piece_bytes) & -PAGESIZE)
            padded = add_margins(item)
            size = padded.end - padded.start
            max_count -= not item.is_continuation
            is_allowed = self.pushed_bytes + size <= max_bytes and (max_count >= 0 or item.is_continuation)
            if not (is_allowed and is_cached(item)):
                break
            if item.end < (end := forecast.popleft().end):
                forecast.appendleft(FileRange(item.node_id, item.end, end, True))
            self._batch_count += 1
            self._batch_bytes += size
            is_full = self._batch_count >= batch_count or self._batch_bytes > max_bytes // 2
            if is_marker := not forecast or (is_full and (self._batch_count > 1 or size >= MIN_PIECE_BYTES)):
                self._batch_count = self._batch_bytes = 0
            if not is_marker:
                pages.append(padded)
            elif size >= MIN_PIECE_BYTES:
                absent_start = (item.start & -PAGESIZE) + MAX_PADDING_BYTES
                pages += [padded._replace(end=absent_start), padded._replace(start=absent_start + PAGESIZE)]
            else:
                size = 0
            entries.append(Entry(item, size, is_marker))
            self.pushed_bytes += size
        return pages

    def abandon_entries(self) -> tuple[list[FileRange], list[FileRange]]:
        """Empty the window. Return the pushed ranges before the next marker, and those from it on."""
        return self._leave_forecast(), self._remove_entries(len(self._entries))

    def _pass_ranges(self, index: int, current: FileRange, offset: int) -> list[FileRange]:
        """Advance to `current`, the range at `index` of the entries followed by the forecast."""
        passed = list(itertools.islice(self._entries, index))
        is_planned = index < len(self._entries)
        has_skipped = index > len(passed) or any(entry.is_marker for entry in passed)
        for _ in range(index - len(passed)):
            self.forecast.popleft()
        ranges = self._remove_entries(len(passed) + is_planned)
        if has_skipped or (not is_planned and offset > current.start + MAX_PADDING_BYTES):
            self._ordered_count //= SKIP_DIVISOR
            self._ordered_bytes //= SKIP_DIVISOR
        else:
            count = sum(not entry.range.is_continuation for entry in passed) + (not current.is_continuation)
            self._ordered_count = min(self._ordered_count + count, MAX_ORDERED_COUNT)
            self._ordered_bytes += sum(item.end - item.start for item in ranges)
        return ranges

    def _leave_forecast(self) -> list[FileRange]:
        """The thread has left the forecast somewhere before the next marker, or it will return."""
        if self._entries or self.forecast:
            self._ordered_count //= 2
            self._ordered_bytes //= 2
        markers = (index for index, entry in enumerate(self._entries) if entry.is_marker)
        return self._remove_entries(next(markers, len(self._entries)))

    def _remove_entries(self, count: int) -> list[FileRange]:
        """Return the ranges of those that were pushed."""
        entries = [self._entries.popleft() for _ in range(count)]
        self.pushed_bytes -= sum(entry.pushed_bytes for entry in entries)
        if not self._entries:
            self._batch_count = self._batch_bytes = 0
        return [entry.range for entry in entries if entry.pushed_bytes]


def add_margins(item: FileRange) -> FileRange:
    """Add a page at each end, since offsets are known only from faults. That adds no block to count."""
    start = max(item.start - PAGESIZE, item.start & -BLOCK_BYTES)
    end = min(item.end + PAGESIZE, -(-item.end & -BLOCK_BYTES))
    return FileRange(item.node_id, start & -PAGESIZE, -(-end & -PAGESIZE))
