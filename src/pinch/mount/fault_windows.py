"""Chooses the range to read for a page fault, from the earlier faults in the file (journal/mount.md).

A *run* is a contiguous range that the reader touches. A fault that starts a run reads the estimated length of
a run, and a fault next to an earlier window continues its run. Too long an estimate causes no fault, so it
shrinks until about one run in five needs a continuation.
"""

import mmap
from collections import deque
from dataclasses import dataclass

from pinch.model.digest import BLOCK_BYTES

MIN_WINDOW_BYTES = 16 << 10
INITIAL_ESTIMATE_BYTES = 32 << 10
MAX_ESTIMATE_BYTES = 256 << 10
MAX_WINDOW_BYTES = 512 << 10
MAX_RUN_COUNT = 16
# A continuation reads this share of the run so far, which bounds the unused bytes at its end.
CONTINUATION_SHARE = 1 / 4
# The estimate shrinks at each new run, and grows when a run outlasts it. Both accelerate while they repeat.
MIN_DECREASE, MIN_INCREASE, MAX_CHANGE = 1 / 256, 5 / 256, 1 / 2
DECREASE_ACCELERATION, INCREASE_ACCELERATION = 9 / 8, 2


@dataclass(slots=True)
class Run:
    start: int
    end: int
    estimated_end: int

    def add_window(self, start: int, end: int) -> None:
        self.start, self.end = min(self.start, start), max(self.end, end)


class FaultWindows:
    def __init__(self) -> None:
        self._estimate_bytes: float = INITIAL_ESTIMATE_BYTES
        self._decrease, self._increase = MIN_DECREASE, MAX_CHANGE
        self._has_increased = True  # Since the last new run.
        self._runs: deque[Run] = deque(maxlen=MAX_RUN_COUNT)  # Newest first.

    def choose_window(self, offset: int) -> tuple[Run, int, int]:
        """Return a fault's run, and a page-aligned range that starts or ends with the page at `offset`.

        The caller adds to the run what it reads of the range.
        """
        for index, run in enumerate(self._runs):
            if run.start - BLOCK_BYTES < offset < run.start or run.end <= offset < run.end + BLOCK_BYTES:
                del self._runs[index]
                break
        else:
            self._decrease_estimate()
            run = Run(offset, offset, offset + round_to_pages(self._estimate_bytes))
        self._runs.appendleft(run)
        if run.start <= offset < run.estimated_end:
            return run, offset, run.estimated_end
        if offset == run.estimated_end:
            self._increase_estimate()
        length = round_to_pages(
            min(max((run.end - run.start) * CONTINUATION_SHARE, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)
        )
        if offset < run.start:
            return run, max(offset + mmap.PAGESIZE - length, 0), offset + mmap.PAGESIZE
        return run, offset, offset + length

    def _decrease_estimate(self) -> None:
        self._estimate_bytes = max(self._estimate_bytes * (1 - self._decrease), MIN_WINDOW_BYTES)
        self._decrease = min(self._decrease * DECREASE_ACCELERATION, MAX_CHANGE)
        if not self._has_increased:
            self._increase = MIN_INCREASE
        self._has_increased = False

    def _increase_estimate(self) -> None:
        self._estimate_bytes = min(self._estimate_bytes * (1 + self._increase), MAX_ESTIMATE_BYTES)
        self._increase = min(self._increase * INCREASE_ACCELERATION, MAX_CHANGE)
        self._decrease, self._has_increased = MIN_DECREASE, True


def round_to_pages(length: float) -> int:
    return max(round(length / mmap.PAGESIZE), 1) * mmap.PAGESIZE
