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
MAX_JITTER_BYTES = 512 << 10
MIN_JITTERED_STEP_COUNT = 4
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
        scheduler, run = self._context.scheduler, self._context.runs.current
        if (
            run.access_count > 1
            or scheduler.was_read_cached
            or is_covered(matched_plans, Priority.STRIDE)
            or any(
                plan.prediction.priority == Priority.STRIDE and plan.has_explained_read
                for plan in matched_plans
            )
        ):
            return
        runs = self._context.runs.get_file_runs(run.file)
        own_runs = [other for other in runs if other.stream == run.stream]
        prediction = predict_cycles(own_runs) or predict_jittered_steps(
            own_runs, scheduler.link.round_trip_blocks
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


def predict_jittered_steps(runs: list[Run], round_trip_blocks: float) -> Prediction | None:
    """Follow a step that varies a little, as between trials or compressed chunks, by fetching a margin."""
    steps = [second.start - first.start for first, second in itertools.pairwise(runs)]
    similar_steps = list(
        itertools.takewhile(
            lambda step: abs(step - steps[-1]) < min(abs(step) // 6, MAX_JITTER_BYTES), reversed(steps)
        )
    )
    if len(similar_steps) < MIN_JITTERED_STEP_COUNT:
        return None
    step = sum(similar_steps) / len(similar_steps)
    runs = runs[-1 - len(similar_steps) :]
    # Where the last run would start, according to each run.
    starts = [run.start + round(age * step) for age, run in enumerate(reversed(runs))]
    jitter, length = max(starts) - min(starts), max(run.length for run in runs)
    extents = iterate_cycles([(runs[-1].file, min(starts) + jitter // 2, length)], step, jitter)
    blocks = count_blocks(length + 2 * jitter) + 1
    return Prediction(
        "stride",
        Priority.STRIDE,
        extents,
        INITIAL_RUN_COUNT * blocks,
        credit_per_access=min(blocks, round_trip_blocks),
        waste_penalty=1,
    )


def iterate_cycles(cycle: list[Extent], step: float, margin: int) -> Iterator[Extent]:
    yield cycle[-1]
    for index in itertools.count(1):
        for file, first_start, length in cycle:
            start = first_start + round(index * step)
            if not -length < start < file.entry.size:
                return
            yield file, start - margin, length + 2 * margin
