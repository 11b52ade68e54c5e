"""Chooses the range to read for a page fault, from the earlier faults in the file (journal/mount.md).

An *extent* is a contiguous range that the reader touches. A fault that starts one reads the estimated length
of an extent, and a fault next to an earlier window continues its extent. Too long an estimate causes no
fault, so it shrinks until some extents need a continuation.
"""

import copy
import mmap
from collections import deque
from dataclasses import dataclass

from pinch.model.digest import BLOCK_BYTES

MIN_WINDOW_BYTES = 16 << 10
INITIAL_ESTIMATE_BYTES = 32 << 10
MAX_WINDOW_BYTES = 1 << 20
MAX_BACKWARD_BYTES = 128 << 10
# Extents shorter than MIN_WINDOW_BYTES get an aligned window. It serves nearby lookups from the same block.
ALIGNED_WINDOW_BYTES = BLOCK_BYTES // 2
# A window ends with its block if most faults follow one of this many earlier windows, like rows read in turn.
MAX_REMEMBERED_COUNT = 4096
REVISIT_WEIGHT = 1 / 32
MAX_RECENT_COUNT = 16
# A continuation reads this share of the extent so far, which bounds the unused bytes at its end.
CONTINUATION_SHARE = 1 / 4
# The estimate shrinks at each new extent, and grows when one outlasts it. Both accelerate while they repeat.
MIN_DECREASE, MIN_INCREASE, MAX_CHANGE = 1 / 256, 5 / 256, 1 / 2
DECREASE_ACCELERATION, INCREASE_ACCELERATION = 9 / 8, 2
# A fault costs as much as 50 pages. So a short estimate stays for this many extents, after one has outlasted
# it by a single window.
HOLD_COUNT = 24
MAX_HELD_BYTES = 256 << 10
MAX_HELD_INCREASE = 1 / 8  # A larger one has probably overshot.


@dataclass(slots=True)
class FaultExtent:
    start: int
    end: int
    estimated_end: int
    recorded: range = range(0)  # The offsets of the newest window that has been confirmed.


class FaultWindows:
    def __init__(self) -> None:
        self._estimate_bytes: float = INITIAL_ESTIMATE_BYTES
        self._decrease, self._increase = MIN_DECREASE, MAX_CHANGE
        self._has_increased = True  # Since the last new extent.
        self._hold_count = 0
        self._recent: deque[FaultExtent] = deque(maxlen=MAX_RECENT_COUNT)  # Newest first.
        self._window_ends: dict[int, None] = {}  # Oldest first. All copies share it, to bound its memory.
        self._revisit_share = 0.0

    def copy_estimate(self) -> "FaultWindows":
        """Return the state for another file, which the reader probably treats like this one."""
        windows = copy.copy(self)
        windows._recent = deque(maxlen=MAX_RECENT_COUNT)
        return windows

    def choose_window(self, offset: int, is_estimate_fixed: bool = False) -> tuple[FaultExtent, int, int]:
        """Return the extent of the fault at `offset`, and the start and the end of the range to read.

        `is_estimate_fixed` is for a reader whose continuations are hidden by pushed pages.
        """
        # While the estimate fits, a fault near an extent is more likely the start of another one.
        gap_bytes = 2 * mmap.PAGESIZE if self._hold_count else BLOCK_BYTES
        low, high = offset - gap_bytes, offset + gap_bytes
        for index, extent in enumerate(self._recent):
            if low < extent.end and extent.start < high:
                if offset in extent.recorded:  # The reader has overtaken the readahead.
                    return extent, offset, extent.recorded.stop
                if not extent.start <= offset < extent.end:
                    del self._recent[index]
                    start, end = self._continue_extent(extent, offset)
                    break
        else:
            extent, start, end = self._start_extent(offset, is_estimate_fixed)
        self._recent.appendleft(extent)
        return extent, start, end

    def confirm_window(self, extent: FaultExtent, start: int, end: int) -> None:
        """Record the part of a new window that is being read."""
        extent.start, extent.end = min(extent.start, start), max(extent.end, end)
        extent.recorded = range(start, end)
        if len(self._window_ends) >= MAX_REMEMBERED_COUNT:
            for position in list(self._window_ends)[: MAX_REMEMBERED_COUNT // 4]:
                del self._window_ends[position]
        self._window_ends[(id(self) << 64) + end] = None

    def _start_extent(self, offset: int, is_estimate_fixed: bool) -> tuple[FaultExtent, int, int]:
        if not is_estimate_fixed:
            self._decrease_estimate()
        is_long = self._estimate_bytes > MIN_WINDOW_BYTES
        is_revisiting = self._is_revisiting(offset, is_long)
        if is_long:
            start, end = offset, offset + round_to_pages(self._estimate_bytes)
            if is_revisiting and self._estimate_bytes < BLOCK_BYTES:
                end += -end % BLOCK_BYTES
            elif is_estimate_fixed and end % BLOCK_BYTES <= min(MIN_WINDOW_BYTES, (end - start) // 4):
                # Nothing corrects a fixed estimate, so its last pages must not count another block as read.
                return FaultExtent(offset, offset, end), start, end - end % BLOCK_BYTES
        else:
            length = round_to_pages(BLOCK_BYTES if is_revisiting else ALIGNED_WINDOW_BYTES)
            start = offset - offset % length
            end = start + length
        return FaultExtent(offset, offset, end), start, end

    def _is_revisiting(self, offset: int, is_long: bool) -> bool:
        """Whether most extents start at the end of an earlier window, or near it if they are short."""
        ends, position = self._window_ends, (id(self) << 64) + offset
        if is_long:
            is_adjacent = position in ends
        else:
            start = position - offset % ALIGNED_WINDOW_BYTES
            is_adjacent = start in ends or (start ^ ALIGNED_WINDOW_BYTES) + ALIGNED_WINDOW_BYTES in ends
        self._revisit_share += (is_adjacent - self._revisit_share) * REVISIT_WEIGHT
        return self._revisit_share > 1 / 2

    def _continue_extent(self, extent: FaultExtent, offset: int) -> tuple[int, int]:
        share_bytes = (extent.end - extent.start) * CONTINUATION_SHARE
        length = round_to_pages(min(max(share_bytes, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES))
        if offset < extent.start:
            end = offset + mmap.PAGESIZE
            return max(end - min(length, MAX_BACKWARD_BYTES), 0), end
        if extent.end <= extent.estimated_end <= offset < extent.end + MIN_WINDOW_BYTES:
            is_held = self._estimate_bytes <= MAX_HELD_BYTES and self._increase <= MAX_HELD_INCREASE
            self._hold_count = HOLD_COUNT * is_held
            self._increase_estimate()
        else:
            self._hold_count = 0
        # The skipped pages add no block, and a strided reader returns for them in its next pass.
        end = extent.estimated_end if offset < extent.estimated_end else offset + length
        if end - offset <= MIN_WINDOW_BYTES:
            end = min(end, (offset | BLOCK_BYTES - 1) + 1)
        return extent.end, end

    def _decrease_estimate(self) -> None:
        if self._hold_count:
            self._hold_count -= 1
        else:
            self._estimate_bytes = max(self._estimate_bytes * (1 - self._decrease), MIN_WINDOW_BYTES)
            self._decrease = min(self._decrease * DECREASE_ACCELERATION, MAX_CHANGE)
        if not self._has_increased:
            self._increase = MIN_INCREASE
        self._has_increased = False

    def _increase_estimate(self) -> None:
        self._estimate_bytes = min(self._estimate_bytes * (1 + self._increase), MAX_WINDOW_BYTES)
        self._increase = min(self._increase * INCREASE_ACCELERATION, MAX_CHANGE)
        self._decrease, self._has_increased = MIN_DECREASE, True


def round_to_pages(length: float) -> int:
    return max(round(length / mmap.PAGESIZE), 1) * mmap.PAGESIZE
