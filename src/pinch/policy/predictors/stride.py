"""Predicts runs whose starts repeat a pattern of steps, such as a stride or the rows of a tile."""

import itertools
from collections import OrderedDict
from collections.abc import Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import count_blocks
from pinch.policy.predictors.base import Context, Priority, is_covered
from pinch.policy.predictors.lattice import Lattice, predict_jittered_steps
from pinch.policy.predictors.runs import Run
from pinch.policy.scheduler.plan import Plan, Prediction

MAX_PERIOD = 16
MIN_AGREEING_STEP_COUNT = 2
# Page faults show an offset only to the page, and compressed chunks vary a little in size.
TOLERANCE_BYTES = 8192
INITIAL_RUN_COUNT = 4
MAX_PLAN_COUNT = 16
DRIFTED_ACCURACY = 0.7  # Below it, a plan that names a missed read is replaced.
MAX_VISIT_BYTES = 256 << 10  # A miss in a shorter run corrects the length that a plan expects.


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
        self._lattice = Lattice()

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler, run = self._context.scheduler, self._context.runs.current
        if (
            (run.access_count > 1 and (not scheduler.was_read_absent or run.length > MAX_VISIT_BYTES))
            or scheduler.was_read_cached
            or is_covered(matched_plans, Priority.STRIDE)
            or any(
                plan.prediction.priority == Priority.STRIDE
                and plan.has_explained_read
                and (plan.accuracy > DRIFTED_ACCURACY or not scheduler.was_read_absent)
                for plan in matched_plans
            )
        ):
            return
        visits = [visit for visit in self._context.runs.visits if visit.file.ordinal == run.file.ordinal]
        runs = self._context.runs.get_file_runs(run.file)
        prediction = self._lattice.predict_passes(visits)
        if prediction is None:
            if run.access_count > 1:
                return
            own_runs = [other for other in runs if other.stream == run.stream]
            prediction = predict_cycles(own_runs) or predict_jittered_steps(
                visits, scheduler.link.round_trip_blocks
            )
        if prediction is not None:
            self._start_plan((run.file.ordinal, run.stream), prediction)
        elif len(runs) >= 8:
            # A thread pool reorders a regular sequence. Sorting restores it, but for the reads still to come.
            ordered = sorted(runs, key=lambda other: other.start)
            counts = (1, 2, 4) if ordered.index(run) >= len(ordered) - 8 else ()
            if prediction := next(filter(None, (predict_cycles(ordered[:-count]) for count in counts)), None):
                self._start_plan((run.file.ordinal, None), prediction)

    def _start_plan(self, key: tuple[int, int | None], prediction: Prediction) -> None:
        if key in self._plans:
            self._context.scheduler.cancel_plan(self._plans.pop(key))
        elif len(self._plans) >= MAX_PLAN_COUNT:
            self._plans.popitem(last=False)
        self._plans[key] = self._context.start_plan(prediction)


def predict_cycles(runs: list[Run]) -> Prediction | None:
    pattern = find_period([run.start for run in runs])
    if pattern is None:
        return None
    period, agreeing_count = pattern
    cycle_count = agreeing_count // period + 1
    span = runs[-1].start - runs[-1 - cycle_count * period].start
    if abs(span) < cycle_count * TOLERANCE_BYTES:
        return None
    # The last run may still grow, so lengths come from one cycle earlier too.
    cycle = [
        (runs[index].file, runs[index].start, max(runs[index].length, runs[index - period].length))
        for index in range(-period, 0)
    ]
    is_exact = span == cycle_count * (runs[-1].start - runs[-1 - period].start)
    extents = iterate_cycles(cycle, span / cycle_count, 0 if is_exact else TOLERANCE_BYTES)
    blocks = INITIAL_RUN_COUNT * (count_blocks(sum(length for _, _, length in cycle) // period) + 1)
    return Prediction("stride", Priority.STRIDE, extents, blocks, waste_penalty=3 if is_exact else 1)


def iterate_cycles(cycle: list[Extent], step: float, margin: int) -> Iterator[Extent]:
    yield cycle[-1]
    for index in itertools.count(1):
        for file, first_start, length in cycle:
            start = first_start + round(index * step)
            if not -length < start < file.entry.size:
                return
            yield file, start - margin, length + 2 * margin
