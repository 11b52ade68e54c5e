"""Predicts a loop that reads the same range of many files in turn, as with one file for each channel.

One plan covers all the files. A plan for each would exceed the scheduler's limit.
"""

import itertools
from collections import deque
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.predictors.base import Context, Priority, is_covered
from pinch.scheduler.plan import Plan, Prediction

MAX_FILE_COUNT = 1024
MIN_FILE_COUNT = 8  # Fewer files have a plan each.
MIN_AGREEING_COUNT = 2
INITIAL_VISIT_COUNT = 24
MAX_INITIAL_BLOCKS = 128


class RoundsPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._visits: deque[Extent] = deque()  # The last of each file, oldest first.
        self._ordinals: set[int] = set()
        self._step = 0  # From the previous visit of a file to its last.
        self._agreeing_count = 0  # The consecutive visits with that step.
        self._plan: Plan | None = None

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler, visits, file = self._context.scheduler, self._visits, access.file
        if scheduler.was_read_cached:
            return
        if visits and visits[-1][0].ordinal == file.ordinal:
            _, offset, length = visits[-1]
            if 0 <= access.offset - offset <= length + BLOCK_BYTES:
                visits[-1] = file, offset, max(length, access.offset + access.length - offset)
                return
        self._add_visit(access)
        if (
            self._agreeing_count >= MIN_AGREEING_COUNT
            and len(visits) >= MIN_FILE_COUNT
            and scheduler.was_read_absent
            and self._plan not in matched_plans
            and not is_covered(matched_plans, Priority.STRIDE)
        ):
            self._start_plan()

    def _add_visit(self, access: Access) -> None:
        """Drop the visits up to the previous one of this file, so that the rest are one round."""
        step = 0
        while access.file.ordinal in self._ordinals or len(self._visits) >= MAX_FILE_COUNT:
            file, offset, _ = self._visits.popleft()
            self._ordinals.remove(file.ordinal)
            step = (access.offset - offset) * (file.ordinal == access.file.ordinal)
        self._agreeing_count = (self._agreeing_count * (step == self._step) + 1) * bool(step)
        self._step = step
        self._ordinals.add(access.file.ordinal)
        self._visits.append((access.file, access.offset, access.length))

    def _start_plan(self) -> None:
        if self._plan is not None:
            self._context.scheduler.cancel_plan(self._plan)
        visits = list(self._visits)
        extents = iterate_rounds(visits, self._step)
        # Until a second round has had the same step, only the rest of this round is likely.
        if self._agreeing_count < len(visits):
            extents = itertools.islice(extents, len(visits) - self._agreeing_count)
        blocks = min(INITIAL_VISIT_COUNT * (count_blocks(visits[0][2]) + 1), MAX_INITIAL_BLOCKS)
        self._plan = self._context.start_plan(Prediction("rounds", Priority.STRIDE, extents, blocks))


def iterate_rounds(visits: list[Extent], step: int) -> Iterator[Extent]:
    for shift in itertools.count(step, step):
        for file, offset, length in visits:
            if not 0 <= offset + shift < file.entry.size:
                return
            # Reads within the last block are not seen, so a gap of less than a block is no gap.
            yield file, offset + shift, step if length < step < length + BLOCK_BYTES else length
