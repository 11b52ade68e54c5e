"""Fits one step to a stream's visits of a file, and repeats it in each pass over the file.

A slice or a voxel of every volume of a series is read like this. The step is inexact, because page faults
round offsets, and visits are missing where the page cache has served them.
"""

import itertools
import math
import mmap
import operator
import statistics
from collections.abc import Iterator
from typing import NamedTuple

from pinch.model.access import Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.policy.predictors.base import MAX_INITIAL_BLOCKS, Priority
from pinch.policy.predictors.history import TOLERANCE_BYTES, Visit
from pinch.policy.scheduler.plan import Prediction

MAX_JITTER_BYTES = 512 << 10
STEP_COUNTS = range(-2, 33)  # Between two visits of one pass. The mount records some windows late.
MIN_VISIT_COUNT = 5
PROVEN_VISIT_COUNT = 10
MARGIN_VISIT_COUNT = 48
INITIAL_VISIT_COUNT = 4


def is_paged(visits: list[Visit]) -> bool:
    """Whether `visits` are probably page faults, which show an offset only to the page."""
    return not any(visit.start % mmap.PAGESIZE for visit in visits[:MARGIN_VISIT_COUNT])


class Pass(NamedTuple):
    visits: list[Visit]  # Newest first.
    indexes: list[int]  # In steps from the newest visit.

    def fit_step(self) -> float:
        return statistics.linear_regression(self.indexes, [visit.start for visit in self.visits]).slope

    def get_ranges(self, step: float) -> list[tuple[int, int]]:
        """Return the start and the end of the newest visit, according to each of the last visits."""
        return [
            (visit.start - round(index * step), visit.end - round(index * step))
            for visit, index in zip(self.visits[:MARGIN_VISIT_COUNT], self.indexes, strict=False)
        ]


def find_pass(visits: list[Visit], step: float, step_counts: range, max_jitter_bytes: int) -> Pass:
    """Return the newest `visits` that are each one of `step_counts` steps after the one before."""
    tolerance = min(abs(step) / 6, max_jitter_bytes)
    indexes = [0]
    for visit, earlier in itertools.pairwise(visits):
        distance = visit.start - earlier.start
        count = round(distance / step)
        if not (count and count in step_counts and abs(distance - count * step) < tolerance):
            break
        indexes.append(indexes[-1] - count)
    return Pass(visits[: len(indexes)], indexes)


def find_equal_steps(visits: list[Visit], max_jitter_bytes: int) -> Pass | None:
    """Return the newest `visits` if enough of them are about as far apart as the newest two."""
    if len(visits) < MIN_VISIT_COUNT or visits[0].start == visits[1].start:
        return None
    found = find_pass(visits, visits[0].start - visits[1].start, range(1, 2), max_jitter_bytes)
    return found if len(found.visits) >= MIN_VISIT_COUNT else None


class StepFitter:
    def __init__(self) -> None:
        self._step = 0.0
        self._visit_count = 0  # Of the pass that gave the step.

    def predict_passes(self, visits: list[Visit]) -> Prediction | None:
        """Predict from a step that this pass or an earlier one has proven."""
        self._learn_step(visits)
        if visits and visits[0].end - visits[0].start > 2 * abs(self._step):
            return None  # The reader now scans, and the step's window would take that scan's slots.
        passes: list[Pass] = []
        while self._step and visits and len(passes) < 3:
            passes.append(find_pass(visits, self._step, STEP_COUNTS, BLOCK_BYTES))
            visits = visits[len(passes[-1].visits) :]
        if not passes:
            return None
        current, longest = passes[0], max(passes[:2], key=lambda other: len(other.visits))
        if len(longest.visits) > self._visit_count:
            self._step, self._visit_count = longest.fit_step(), len(longest.visits)
        step, first_starts = self._step, [other.visits[-1].start for other in passes]
        is_repeated = (
            longest is not current
            and len(longest.visits) >= PROVEN_VISIT_COUNT
            and (len(current.visits) > 1 or abs(first_starts[0] - first_starts[1]) < abs(step))
        )
        if not is_repeated and len(current.visits) < MIN_VISIT_COUNT - 1:
            return None
        start, length = estimate_range(current, step)
        file, step_count = current.visits[0].file, 1 + abs(longest.indexes[-1])
        extents = iterate_steps((file, start, length), step)
        if is_repeated and (shift := find_scan_shift(passes, step, length)):
            # The next passes cover the same steps as the last one.
            index = round((first_starts[1] + shift - start) / step)
            extents = itertools.chain(
                itertools.islice(extents, max(index + step_count, 1)),
                iterate_passes((file, start + round(index * step), length), step, step_count, shift),
            )
        if is_paged(current.visits):  # The mount records a window that it has filled at the predicted offset.
            extents = (
                (file, low - low % mmap.PAGESIZE, size + low % mmap.PAGESIZE) for _, low, size in extents
            )
        visit_count = step_count + current.indexes[-1] if is_repeated else self._visit_count
        blocks = max(visit_count, INITIAL_VISIT_COUNT) * (1 + length / BLOCK_BYTES)
        return Prediction(
            "shift.step",
            Priority.SHIFT,
            extents,
            min(int(blocks), MAX_INITIAL_BLOCKS),
            may_omit_hits=True,
            is_confident=len(longest.visits) >= PROVEN_VISIT_COUNT,
            waste_penalty=1,
            max_waste_ratio=1,
        )

    def _learn_step(self, visits: list[Visit]) -> None:
        """The newest visit may already belong to the next pass."""
        found = find_equal_steps(visits, BLOCK_BYTES) or find_equal_steps(visits[1:], BLOCK_BYTES)
        if found and len(found.visits) >= PROVEN_VISIT_COUNT:
            step = found.fit_step()
            if abs(step - self._step) > TOLERANCE_BYTES:
                self._step, self._visit_count = step, len(found.visits)


def predict_jittered_steps(visits: list[Visit], round_trip_blocks: float) -> Prediction | None:
    """Follow a step that varies, as between trials or compressed chunks, by fetching a margin."""
    current = find_equal_steps(visits[:MARGIN_VISIT_COUNT], MAX_JITTER_BYTES)
    if current is None:
        return None
    step = (visits[0].start - current.visits[-1].start) / -current.indexes[-1]
    start, length = estimate_range(current, step)
    blocks = count_blocks(length) + 1
    return Prediction(
        "shift.jitter",
        Priority.SHIFT,
        iterate_steps((visits[0].file, start, length), step),
        INITIAL_VISIT_COUNT * blocks,
        credit_per_access=min(blocks, round_trip_blocks),
        waste_penalty=1,
    )


def estimate_range(current: Pass, step: float) -> tuple[int, int]:
    """Return the offset and the length that cover the newest visit, and each later one when stepped."""
    starts, ends = zip(*current.get_ranges(step), strict=True)
    jitter = max(starts) - min(starts)
    is_short = statistics.median(map(operator.sub, ends, starts)) <= BLOCK_BYTES
    if is_short and is_paged(current.visits) and max(starts) < min(ends) + mmap.PAGESIZE:
        # Each visit is one fault, whose window contains what the reader touches.
        margin = min(jitter, mmap.PAGESIZE)
        return max(starts) - margin, min(ends) - max(starts) + 2 * margin
    return min(starts) - jitter // 2, max(ends) - min(starts) + jitter


def find_scan_shift(passes: list[Pass], step: float, length: int) -> int:
    """Return the distance from each pass to the next if they are adjacent or equally spaced, or else 0."""
    phases = [statistics.fmean(start for start, _ in other.get_ranges(step)) for other in passes]
    shift, *earlier = (
        round(math.remainder(later - phase, step)) for later, phase in itertools.pairwise(phases)
    )
    is_regular = any(abs(shift - other) <= mmap.PAGESIZE for other in earlier)
    return shift if is_regular or abs(shift) <= length + TOLERANCE_BYTES else 0


def iterate_steps(first: Extent, step: float) -> Iterator[Extent]:
    file, offset, length = first
    starts = (offset + round(index * step) for index in itertools.count())
    for start in itertools.takewhile(lambda start: -length < start < file.entry.size, starts):
        yield file, start, length


def iterate_passes(first: Extent, step: float, step_count: int, shift: int) -> Iterator[Extent]:
    file, offset, length = first
    for distance in range(shift, int(math.copysign(step, shift)), shift):
        yield from itertools.islice(iterate_steps((file, offset + distance, length), step), step_count)
