"""Chooses the range to read for a page fault, from the earlier faults in the file (journal/mount.md).

A *run* is a contiguous range that the reader touches. A fault that starts a run reads the estimated length of
a run, and a fault next to an earlier window continues its run. Too long an estimate causes no fault, so it
shrinks until about one run in five needs a continuation.
"""

import copy
import mmap
from collections import deque
from dataclasses import dataclass

from pinch.model.digest import BLOCK_BYTES

MIN_WINDOW_BYTES = 16 << 10
INITIAL_ESTIMATE_BYTES = 32 << 10
MAX_ESTIMATE_BYTES = 1 << 20
MAX_WINDOW_BYTES = 2 << 20
MAX_BACKWARD_BYTES = 128 << 10
# Runs shorter than MIN_WINDOW_BYTES get an aligned window. It serves nearby lookups from the same block.
ALIGNED_WINDOW_BYTES = BLOCK_BYTES // 2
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
    window_start: int  # Of the newest window.
    window_end: int

    def trim_window(self, start: int, end: int) -> None:
        """Record that only this part of the newest window has been read."""
        if self.window_start == self.start and self.window_end < self.end:
            self.start = start
        else:
            self.end = end
        self.window_start, self.window_end = start, end


class FaultWindows:
    def __init__(self) -> None:
        self._estimate_bytes: float = INITIAL_ESTIMATE_BYTES
        self._decrease, self._increase = MIN_DECREASE, MAX_CHANGE
        self._has_increased = True  # Since the last new run.
        self._runs: deque[Run] = deque(maxlen=MAX_RUN_COUNT)  # Newest first.

    def copy_estimate(self) -> "FaultWindows":
        """Return the state for another file, which the reader probably treats like this one."""
        windows = copy.copy(self)
        windows._runs = deque(maxlen=MAX_RUN_COUNT)
        return windows

    def choose_window(self, offset: int) -> tuple[Run, int]:
        """Return the run of the fault at `offset`, whose window contains it, and where to start reading."""
        for index, run in enumerate(self._runs):
            if run.window_start <= offset < run.window_end:  # The reader has overtaken the readahead.
                return run, offset
            if run.start - BLOCK_BYTES < offset < run.start or run.end <= offset < run.end + BLOCK_BYTES:
                del self._runs[index]
                self._continue_run(run, offset)
                break
        else:
            run = self._start_run(offset)
        self._runs.appendleft(run)
        return run, run.window_start

    def _start_run(self, offset: int) -> Run:
        self._decrease_estimate()
        if self._estimate_bytes > MIN_WINDOW_BYTES:
            start, length = offset, round_to_pages(self._estimate_bytes)
        else:
            length = round_to_pages(ALIGNED_WINDOW_BYTES)
            start = offset - offset % length
        return Run(start, start + length, start + length, start, start + length)

    def _continue_run(self, run: Run, offset: int) -> None:
        length = round_to_pages(
            min(max((run.end - run.start) * CONTINUATION_SHARE, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)
        )
        if offset < run.start:
            run.window_end = offset + mmap.PAGESIZE
            run.start = run.window_start = max(run.window_end - min(length, MAX_BACKWARD_BYTES), 0)
            return
        if run.end <= run.estimated_end <= offset:
            self._increase_estimate()
        # The skipped pages add no block, and a strided reader returns for them in its next pass.
        run.window_start = run.end
        run.end = run.window_end = run.estimated_end if offset < run.estimated_end else offset + length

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
