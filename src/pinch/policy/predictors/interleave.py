"""Reads ahead in many runs that grow in turn, such as the rows of an array of channels by samples.

If a round advances each row by less than a block, it needs new blocks from another subset of the rows each
time, and no shift repeats. So each read queues the next blocks of its own run, and one plan follows the queue
(journal/interleave.md).
"""

from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, BLOCK_SHIFT, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.base import MAX_INITIAL_BLOCKS, Observation, Priority, Proposals
from pinch.policy.predictors.history import History
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.streams import MAX_STREAM_COUNT

SOURCE = "shift.interleave"
MAX_RUN_COUNT = 2048
MIN_RUN_COUNT = 4  # The run-length predictor follows fewer.
MAX_PERIOD_RATIO = 2.5  # Of two runs that are resumed in a row. Random reads resume runs of any age.
MIN_REGULARITY = 0.8
REGULARITY_READ_COUNT = 8
MAX_UNMATCHED_COUNT = 32
LEAD_ROUND_TRIPS = 2  # The queue holds at least what the link delivers in this time.


@dataclass(slots=True, eq=False)
class GrowingRun:
    """Its positions are block indexes. The clock counts the blocks by which any run has grown."""

    file: File
    start: int
    end: int
    resumed_end: int  # `end` and the clock when a stream last turned to it from another run.
    resumed_clock: int
    queued_end: int = 0
    step_blocks: int = 0  # Its growth in its last period, and that of all runs.
    period_blocks: int = 0


class InterleavePredictor:
    priority = Priority.SHIFT

    def __init__(self, history: History) -> None:
        self._history = history
        self._runs: dict[tuple[int, int], GrowingRun] = {}  # By ordinal and end, least recently read first.
        self._last_runs: dict[int, GrowingRun] = {}  # By stream.
        self._clock = self._last_period_blocks = 0
        self._mean_period_blocks = 1.0
        self._regularity = 0.0  # The share of the last turns that resumed a run after the usual period.
        self._queue: deque[Extent] | None = None
        self._unmatched_count = 0

    def propose_plans(self, read: Observation) -> Proposals:
        if (run := self._record_read(read.access)) is None:
            return
        if self._queue is not None:
            is_matched = any(plan.prediction.source == SOURCE for plan in read.plans)
            self._unmatched_count = 0 if is_matched else self._unmatched_count + 1
            if self._unmatched_count > MAX_UNMATCHED_COUNT:
                self._queue = None
            elif run.period_blocks or is_matched:
                self._queue_blocks(self._queue, run)
        elif read.is_costly and run.period_blocks and self._regularity > MIN_REGULARITY:
            yield self._predict_runs(run)

    def _record_read(self, access: Access) -> GrowingRun | None:
        """Return the read's run, unless the read adds no block to it."""
        runs, ordinal = self._runs, access.file.ordinal
        start, end = access.offset >> BLOCK_SHIFT, count_blocks(access.offset + access.length)
        if (ordinal, end) in runs:
            return None
        run = runs.pop((ordinal, start), None) or runs.pop((ordinal, start + 1), None)
        if run is None:
            run = GrowingRun(access.file, start, start, start, self._clock)
            self._regularity -= self._regularity / REGULARITY_READ_COUNT
            if len(runs) >= MAX_RUN_COUNT:
                del runs[next(iter(runs))]
        elif run is not self._last_runs.get(access.stream):
            self._resume_run(run)
        self._clock += end - run.end
        run.end = end
        if len(self._last_runs) >= MAX_STREAM_COUNT:
            self._last_runs.clear()
        runs[ordinal, end] = self._last_runs[access.stream] = run
        return run

    def _resume_run(self, run: GrowingRun) -> None:
        step_blocks = run.end - run.resumed_end
        run.step_blocks = max(step_blocks, (step_blocks + run.step_blocks + 1) // 2)  # Steps straddle blocks.
        run.period_blocks = self._clock - run.resumed_clock
        run.resumed_end, run.resumed_clock = run.end, self._clock
        shorter, longer = sorted((run.period_blocks, self._last_period_blocks))
        is_regular = longer < MAX_PERIOD_RATIO * shorter and run.period_blocks >= MIN_RUN_COUNT * step_blocks
        self._regularity += (is_regular - self._regularity) / REGULARITY_READ_COUNT
        self._last_period_blocks = run.period_blocks
        self._mean_period_blocks += (run.period_blocks - self._mean_period_blocks) / REGULARITY_READ_COUNT

    def _queue_blocks(self, queue: deque[Extent], run: GrowingRun) -> None:
        """Stay one step ahead of `run`, or its share of the lead, but not more than it has been read."""
        history, step_blocks = self._history, run.step_blocks or run.end - run.start
        # The other slots keep the blocks that are partly read.
        lead_blocks = min(LEAD_ROUND_TRIPS * history.link.round_trip_blocks, history.max_plan_blocks / 2)
        depth_blocks = round(step_blocks * max(lead_blocks / self._mean_period_blocks, 1))
        start, end = max(run.end, run.queued_end), run.end + min(depth_blocks, run.end - run.start)
        if start < end:
            queue.append((run.file, start * BLOCK_BYTES, (end - start) * BLOCK_BYTES))
            run.queued_end = end

    def _predict_runs(self, current: GrowingRun) -> Prediction:
        queue = self._queue = deque(maxlen=MAX_RUN_COUNT)
        self._unmatched_count, run_count = 0, 0
        for run in self._runs.values():
            run.queued_end = 0
            if self._clock - run.resumed_clock < MAX_PERIOD_RATIO * current.period_blocks:
                self._queue_blocks(queue, run)
                run_count += 1
        blocks = min(current.period_blocks, MAX_INITIAL_BLOCKS)
        return Prediction(
            SOURCE,
            Priority.SHIFT,
            drain_queue(queue),
            blocks,
            key=SOURCE,
            is_confident=True,
            min_reorder_count=2 * max(run_count, MAX_INITIAL_BLOCKS // 2),
            min_window_blocks=blocks,
            max_waste_ratio=1,
        )


def drain_queue(queue: deque[Extent]) -> Iterator[Extent | None]:
    while True:
        yield queue.popleft() if queue else None
