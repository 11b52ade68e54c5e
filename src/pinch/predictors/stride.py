"""Predicts runs whose starts repeat a pattern of steps, such as a stride or the rows of a tile."""

import itertools
from collections import OrderedDict
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import count_blocks
from pinch.predictors.base import Context, Priority, is_covered
from pinch.predictors.runs import Run
from pinch.scheduler.plan import Plan, Prediction

MAX_PERIOD = 16
MIN_AGREEING_STEP_COUNT = 2
# Page faults show an offset only to the page, and compressed chunks vary a little in size.
TOLERANCE_BYTES = 8192
INITIAL_RUN_COUNT = 4
MAX_PLAN_COUNT = 16


def find_period(starts: list[int]) -> tuple[int, int] | None:
    """Return the period of the last steps between `starts`, and how many steps agree with it."""
    steps = [second - first for first, second in itertools.pairwise(starts)]
    best = None
    for period in range(1, min(MAX_PERIOD, len(steps) // 2) + 1):
        count = 0
        while (
            count + period < len(steps)
            and abs(steps[-1 - count] - steps[-1 - count - period]) <= TOLERANCE_BYTES
        ):
            count += 1
        if count >= max(MIN_AGREEING_STEP_COUNT, period) and (best is None or count > best[1]):
            best = period, count
    return best


class StridePredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._plans: OrderedDict[tuple[int, int | None], Plan] = OrderedDict()

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        run = self._context.runs.current
        if (
            run.access_count > 1
            or self._context.scheduler.was_read_cached
            or is_covered(matched_plans, Priority.STRIDE)
        ):
            return
        if any(plan.prediction.source == "stride" for plan in matched_plans):
            return
        runs = self._context.runs.get_file_runs(run.file)
        own_runs = [other for other in runs if other.stream == run.stream]
        if self._start_plan(own_runs, run.stream) or len(runs) < 8:
            return
        # A thread pool reorders a regular sequence. Sorting restores it, but for the reads still to come.
        ordered = sorted(runs, key=lambda other: other.start)
        if ordered.index(run) >= len(ordered) - 8:
            any(self._start_plan(ordered[:-count], None) for count in (1, 2, 4))

    def _start_plan(self, runs: list[Run], stream: int | None) -> bool:
        pattern = find_period([run.start for run in runs])
        if pattern is None:
            return False
        period, agreeing_count = pattern
        cycle_count = agreeing_count // period + 1
        span = runs[-1].start - runs[-1 - cycle_count * period].start
        if abs(span) < cycle_count * TOLERANCE_BYTES:
            return False
        # The last run may still grow, so lengths come from one cycle earlier too.
        lengths = [max(runs[index].length, runs[index - period].length) for index in range(-period, 0)]
        is_exact = span == cycle_count * (runs[-1].start - runs[-1 - period].start)
        extents = iterate_cycles(
            runs[-period:], lengths, span / cycle_count, 0 if is_exact else TOLERANCE_BYTES
        )
        blocks = INITIAL_RUN_COUNT * (count_blocks(sum(lengths) // period) + 1)
        key = (runs[-1].file.ordinal, stream)
        scheduler = self._context.scheduler
        if key in self._plans:
            scheduler.cancel_plan(self._plans.pop(key))
        elif len(self._plans) >= MAX_PLAN_COUNT:
            self._plans.popitem(last=False)
        prediction = Prediction(
            "stride", Priority.STRIDE, extents, blocks, waste_penalty=3 if is_exact else 1
        )
        self._plans[key] = self._context.start_plan(prediction)
        return True


def iterate_cycles(runs: list[Run], lengths: list[int], step: float, margin: int) -> Iterator[Extent]:
    file = runs[-1].file
    yield file, runs[-1].start, lengths[-1]
    for cycle in itertools.count(1):
        for run, length in zip(runs, lengths, strict=True):
            start = run.start + round(cycle * step)
            if not -length < start < file.entry.size:
                return
            yield file, start - margin, length + 2 * margin
