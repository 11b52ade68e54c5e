"""Predicts a reader that visits several files, or several rows of one, in rounds.

Recordings with a file or a row for each channel are read like this. Each round repeats the last one, shifted
by one distance: a constant in a scan, or an arbitrary one that the round's first visit reveals.
"""

import itertools
import math
import mmap
from collections import OrderedDict
from collections.abc import Iterator
from dataclasses import dataclass

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.policy.predictors.base import Context, Priority, is_covered
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.runs import MAX_STREAM_COUNT, TOLERANCE_BYTES, Visit
from pinch.policy.scheduler.plan import Plan, Prediction

MAX_COMPARED_VISIT_COUNT = 8
UNCONFIRMED_VISIT_COUNT = 6
MAX_INITIAL_BLOCKS = 384


@dataclass(slots=True)
class History:
    plan: Plan | None = None
    round_length: int = 0  # In visits.


def count_shifted_visits(visits: list[Visit], lag: int, first_index: int = 0) -> int:
    """Count up to `lag` visits from `first_index` on that are equally far from those `lag` earlier."""
    indexes = range(first_index, min(first_index + lag, len(visits) - lag))
    shift = visits[first_index].start - visits[first_index + lag].start if indexes else 0
    for count, index in enumerate(indexes):
        visit, earlier = visits[index], visits[index + lag]
        if (
            visit.file.ordinal != earlier.file.ordinal
            or abs(visit.start - earlier.start - shift) > TOLERANCE_BYTES
        ):
            return count
    return len(indexes)


def find_round_length(visits: list[Visit]) -> int:
    """Return the lag at which the most visits repeat earlier ones, or 0."""
    step = visits[0].start - visits[1].start
    is_same_step = [
        abs(visit.start - previous.start - step) <= TOLERANCE_BYTES
        for visit, previous in itertools.pairwise(visits)
    ] + [False]
    # Between equally spaced rows, any lag repeats a few steps. Those steps must also begin together.
    streak = is_same_step.index(False)
    lags = [
        lag
        for lag in range(streak + 1, len(is_same_step) - streak)
        if is_same_step[lag] and not is_same_step[lag + streak]
    ]
    max_count = max(streak + 1, MAX_COMPARED_VISIT_COUNT)
    counts = {lag: count_shifted_visits(visits[: lag + max_count], lag) for lag in lags}
    return max((lag for lag in lags if counts[lag] > 1), key=counts.__getitem__, default=0)


def find_scan_distance(visits: list[Visit], round_length: int) -> float | None:
    """Return the mean shift of the last rounds, if they are adjacent or equally spaced."""
    current, *earlier = visits[::round_length]
    distance, last, count = current.start - earlier[0].start, current, 0
    for visit in earlier:
        if visit.file.ordinal != current.file.ordinal:
            break
        if abs(last.start - visit.start - distance) > TOLERANCE_BYTES:
            break
        last, count = visit, count + 1
    is_adjacent = count and abs(current.start - earlier[0].end) <= TOLERANCE_BYTES
    # The intervals between trials are often similar by chance.
    is_regular = count > 3 or (
        count > 1 and abs(current.start - last.start - count * distance) <= mmap.PAGESIZE
    )
    return (current.start - last.start) / count if is_adjacent or is_regular else None


def iterate_rounds(template: list[Visit], distance: float, margin: int) -> Iterator[Extent]:
    """Repeat the visits of `template`, each time `distance` further."""
    for index in itertools.count(1):
        for visit in template:
            start, length = visit.start + round(index * distance), visit.end - visit.start
            if not -length < start < visit.file.entry.size:
                return
            # A gap of less than a block may be the error of `distance`.
            is_dense = length < abs(distance) < length + BLOCK_BYTES
            yield visit.file, start - margin, (math.ceil(abs(distance)) if is_dense else length) + 2 * margin


class InterleavePredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._histories: OrderedDict[int, History] = OrderedDict()  # By stream.

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        history = touch_entry(self._histories, access.stream, History, MAX_STREAM_COUNT)
        plan = history.plan
        if (
            not self._context.scheduler.was_read_absent
            or len(self._context.runs.visits) < 4
            # A plan that misses after its first rounds has drifted from the reader.
            or (plan in matched_plans and plan.has_explained_read and plan.head < 2 * history.round_length)
            or is_covered(matched_plans, Priority.STRIDE)
        ):
            return
        visits, length = list(self._context.runs.visits), history.round_length
        visited_count = count_shifted_visits(visits, length)  # Of the current round.
        is_confirmed = visited_count > 0 and count_shifted_visits(visits, length, visited_count) == length
        if not is_confirmed:
            length = find_round_length(visits)
            visited_count = count_shifted_visits(visits, length)
        if length and visits[0].start != visits[length].start:
            history.round_length = length
            self._start_plan(history, visits, visited_count, is_confirmed)

    def _start_plan(
        self, history: History, visits: list[Visit], visited_count: int, is_confirmed: bool
    ) -> None:
        length = history.round_length
        template = visits[length:0:-1]  # Its first corresponds to the current visit, which may still grow.
        if (distance := find_scan_distance(visits, length)) is not None:
            extents = iterate_rounds(template, distance, 0)
        else:
            # A page fault shows an offset only to the page.
            margin = 0 if any(visit.start % mmap.PAGESIZE for visit in template) else 2 * mmap.PAGESIZE
            extents = iterate_rounds(template, visits[0].start - visits[length].start, margin)
            extents = itertools.islice(extents, length - visited_count + 1)
        initial_visits = template if is_confirmed else template[:UNCONFIRMED_VISIT_COUNT]
        blocks = sum(count_blocks(visit.end - visit.start) + 1 for visit in initial_visits)
        blocks = min(blocks, MAX_INITIAL_BLOCKS)
        if history.plan is not None:
            self._context.scheduler.cancel_plan(history.plan)
        history.plan = self._context.start_plan(
            Prediction(
                "interleave",
                Priority.STRIDE,
                extents,
                blocks,
                replaces_readahead=True,
                ignores_source_accuracy=is_confirmed,
                min_reorder_count=2 * length,  # In a scan, an inexact distance moves blocks between rounds.
                min_window_blocks=blocks,
                waste_penalty=1,
            )
        )
