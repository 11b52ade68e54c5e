"""Follows one thread through its forecast, and chooses the ranges to push. It does no I/O.

A pushed range causes no request, so the thread's position is known only at its faults. A fault in the next
range of the forecast confirms the last batch, and starts another. Batches grow while that repeats.
"""

import itertools
from collections import deque
from collections.abc import Callable
from mmap import PAGESIZE
from typing import NamedTuple

from pinch.model.digest import BLOCK_BYTES

MAX_BATCH_COUNT = 32
MAX_PIECE_BYTES = 1 << 20
MAX_SKIPPED_COUNT = 8  # A fault farther ahead in the forecast is a coincidence.
# After this many faults in order, each lengthens the batches by one range. Predictors learn only from faults.
WARMUP_COUNT = 8
BATCH_DIVISOR = 2  # A batch has at most this part of the bytes that the thread has read in order.
SKIP_DIVISOR = 2  # The processes of a pool share one forecast, and each skips the ranges of the others.
MAX_ORDERED_COUNT = 2 * (WARMUP_COUNT + MAX_BATCH_COUNT)
MAX_PADDING_BYTES = 2 * BLOCK_BYTES  # At either end of a range. Lookahead rounds to blocks.


class FileRange(NamedTuple):
    node_id: int
    start: int
    end: int
    is_continuation: bool = False  # It is a later piece of one predicted range.


class PushWindow:
    def __init__(self) -> None:
        self.forecast: deque[FileRange] = deque()  # It starts after the last range that was read or pushed.
        self.batch: list[FileRange] = []  # The pages that were pushed since the last confirmation.
        self.batch_bytes = 0
        self.unmatched_count = 0  # Consecutive faults outside the forecast.
        self._last_range = FileRange(0, 0, 0)  # Read or pushed.
        self._fault_window = FileRange(0, 0, 0)
        self._ordered_count = self._ordered_bytes = 0
        self._batch_count = 0  # Without continuations.

    def add_window(self, window: FileRange, offset: int) -> None:
        """Record the range that is read for a fault at `offset`, outside of the pushed pages."""
        node_id, forecast = window.node_id, self.forecast
        for index, item in enumerate(itertools.islice(forecast, MAX_SKIPPED_COUNT)):
            if item.start - 2 * PAGESIZE < offset < item.end and item.node_id == node_id:
                skipped = [other[:2] for other in itertools.islice(forecast, index)]
                skipped += [(node_id, offset)] * (offset > item.start + MAX_PADDING_BYTES)
                # The pages of a range that overlaps an earlier one may be present.
                self._confirm_batch(item, not all(itertools.starmap(self._is_near_batch, skipped)))
                for _ in range(index):
                    forecast.popleft()
                self._ordered_bytes += window.end - window.start
                self._fault_window = window
                self._advance_forecast(window)
                return
        last = self._fault_window
        if (
            last.start <= offset < last.end + BLOCK_BYTES
            and last.node_id == node_id
            and not self.unmatched_count
        ):
            self._fault_window = window  # The last fault's range is longer than its window.
            return
        self.unmatched_count += 1
        self._last_range = self._fault_window = window
        self.reset_confidence()

    def set_forecast(self, ranges: list[FileRange]) -> None:
        """`ranges` start at a read that the agent has seen, and so before the last one of this thread."""
        node_id, start, end, _ = last = self._last_range
        offset = min(start + PAGESIZE, end - 1)
        for index, item in enumerate(ranges):
            if item.start <= offset < item.end and item.node_id == node_id:
                self.forecast = deque(ranges[index:])
                self._advance_forecast(last)
                return
        if self.unmatched_count:
            self.forecast = deque(ranges[1:])

    def take_next_range(self, max_bytes: int, is_cached: Callable[[FileRange], bool]) -> FileRange | None:
        """Add the next range to the batch, unless that is full. Its pages are then `batch[-1]`."""
        if not self.forecast or self.unmatched_count:
            return None
        item = self.forecast[0]
        is_long = item.end - item.start > 2 * MAX_PADDING_BYTES
        if item.end - item.start > MAX_PIECE_BYTES + MAX_PADDING_BYTES:
            item = item._replace(end=(item.start + MAX_PIECE_BYTES) & -PAGESIZE)
        elif len(self.forecast) == 1 and not item.is_continuation:
            return None  # Its fault confirms the batch.
        pages, max_count = add_margins(item), min(self._ordered_count - WARMUP_COUNT, MAX_BATCH_COUNT)
        batch_bytes = self.batch_bytes + pages.end - pages.start
        if (
            batch_bytes > min(max_bytes, self._ordered_bytes // BATCH_DIVISOR)
            or not (self._batch_count < max_count or (item.is_continuation and (is_long or self.batch)))
            or not is_cached(item)
        ):
            return None
        if item.end < (end := self.forecast.popleft().end):
            self.forecast.appendleft(FileRange(item.node_id, item.end, end, True))
        self.batch.append(pages)
        self.batch_bytes, self._last_range = batch_bytes, item
        self._batch_count += not item.is_continuation
        return item

    def reset_confidence(self) -> None:
        self._ordered_count = self._ordered_bytes = 0

    def take_batch(self) -> list[FileRange]:
        batch, self.batch, self.batch_bytes, self._batch_count = self.batch, [], 0, 0
        return batch

    def _confirm_batch(self, item: FileRange, has_skipped: bool) -> None:
        self.unmatched_count = 0
        if has_skipped:
            self._ordered_count //= SKIP_DIVISOR
            self._ordered_bytes //= SKIP_DIVISOR
        else:
            is_new_range = self._batch_count > 0 or not item.is_continuation
            self._ordered_count = min(self._ordered_count + is_new_range, MAX_ORDERED_COUNT)
            self._ordered_bytes += self.batch_bytes
        self.take_batch()

    def _is_near_batch(self, node_id: int, offset: int) -> bool:
        return any(
            item.start - BLOCK_BYTES < offset < item.end + BLOCK_BYTES and item.node_id == node_id
            for item in (self._last_range, *self.batch)
        )

    def _advance_forecast(self, read: FileRange) -> None:
        """Cut `read` from the first range of the forecast, and remove the next ones that it covers."""
        self._last_range, forecast = read, self.forecast
        end = forecast.popleft().end
        if end < read.end + MAX_PADDING_BYTES and not end % BLOCK_BYTES:  # The rest is probably padding.
            end = min(end, -(-read.end & -BLOCK_BYTES))
        if end > read.end:
            forecast.appendleft(FileRange(read.node_id, read.end, end, True))
        while forecast and forecast[0].node_id == read.node_id and read.start <= forecast[0].start < read.end:
            if forecast[0].end > read.end:
                return
            forecast.popleft()


def add_margins(item: FileRange) -> FileRange:
    """Add a page at each end, since offsets are known only from faults. That adds no block to count."""
    start = max(item.start - PAGESIZE, item.start & -BLOCK_BYTES)
    end = min(item.end + PAGESIZE, -(-item.end & -BLOCK_BYTES))
    return FileRange(item.node_id, start & -PAGESIZE, -(-end & -PAGESIZE), item.is_continuation)
