"""Follows a recorded sequence: another run's, or an earlier pass of this run.

After a read that no replay plan predicted, it finds that read in the loaded traces and continues from the
occurrence whose preceding reads agree best with the last reads of this run.
"""

import functools
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator
from itertools import islice
from typing import NamedTuple

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, BLOCK_SHIFT
from pinch.model.protocol import TraceSummary
from pinch.model.trace import Segment
from pinch.policy.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.traces import LIVE_RUN_ID, Position
from pinch.policy.scheduler.plan import CREDIT_PER_USED_BLOCK, Plan, Prediction

SPARE_PLAN_COUNT = 3
MAX_STREAM_COUNT = 16
MIN_STREAM_SCORE = 5
HISTORY_LENGTH = 6
PIECES_PER_HISTORY_ITEM = 8
MIN_CONFIDENT_SCORE = 3
UNCERTAIN_ACCURACY = 0.5  # A plan that few reads agree with has to earn its trust.
CONTEXT_LENGTH = 24  # Longer than the history, since threads reorder reads.
MAX_OCCURRENCE_COUNT = 8
REORDER_COUNT = 16  # An event loop reorders the reads of many tasks within one thread.
BLOCKS_PER_AGREEING_READ = 16
MIN_INITIAL_BLOCKS = 64
MAX_INITIAL_BLOCKS = 1024
MIN_WASTED_BLOCKS = 48
MAX_WASTE_RATIO = 0.75
WASTEFUL_GROWTH = 0.25
PROBATION_BLOCKS = 256  # A plan that has predicted this many grows normally again.

History = deque[tuple[bytes, int]]  # path, block index


class Source(NamedTuple):
    run_id: str
    stream: int | None  # The recorded stream that a plan follows, or None for all.


class ReplayPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._plans: dict[Plan, Source] = {}
        self._history = create_history()
        self._history_starts: deque[tuple[int, int]] = deque([(0, 0)], HISTORY_LENGTH)  # In this run's trace.
        self._stream_histories: OrderedDict[int, History] = OrderedDict()

    def start_trace(self, summary: TraceSummary, is_same_command: bool) -> None:
        """Prefetch the start of a trace before the analysis has read anything."""
        # If the trace is wrong, the first window is wasted: keep it a small part of the run.
        blocks = summary.distinct_bytes >> BLOCK_SHIFT >> 3 if is_same_command else 0
        self._start_plan(
            Position(summary.run_id, 0, 0),
            min(max(blocks, MIN_INITIAL_BLOCKS), MAX_INITIAL_BLOCKS),
            None,
            is_same_command,
        )

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        own_history = touch_entry(self._stream_histories, access.stream, create_history, MAX_STREAM_COUNT)
        scheduler = self._context.scheduler
        sources = [self._plans[plan] for plan in matched_plans if plan in self._plans]
        for plan in matched_plans:
            if plan.growth == WASTEFUL_GROWTH and plan.confirmed_count > PROBATION_BLOCKS:
                plan.growth = CREDIT_PER_USED_BLOCK
        streams = [source.stream for source in sources]
        if not scheduler.was_read_cached:
            self._context.traces.record_source(sources[0].run_id if sources else None)
        if not (streams or scheduler.was_read_cached or is_covered(matched_plans, Priority.REPLAY)):
            self._cancel_overtaken_plans()
            # What a pattern has prefetched says little about the position in a trace.
            if scheduler.was_read_absent or not self._context.has_confident_plan():
                self._align(access, own_history, is_matched=False)
        elif streams == [None] and scheduler.stream_count > 1 and scheduler.was_read_absent:
            # This reader is ahead of the window, which the slower ones hold back.
            self._align(access, own_history, is_matched=True)
        # The pieces of one read always agree with those of another, and are no evidence of a sequence.
        if self._context.runs.current.access_count % PIECES_PER_HISTORY_ITEM == 1:
            for history in (self._history, own_history):
                history.append((access.file.path, access.offset >> BLOCK_SHIFT))
            traces = self._context.traces
            self._history_starts.append((traces.closed_segment_count, len(traces.open_segment)))

    def _cancel_overtaken_plans(self) -> None:
        """What the live trace gains next would be reads that this run has already made."""
        for plan, source in self._plans.items():
            if source.run_id == LIVE_RUN_ID and not plan.first_positions:
                self._context.scheduler.cancel_plan(plan)

    def _align(self, access: Access, own_history: History, is_matched: bool) -> None:
        """Follow one recorded stream if this thread has read what that did, and otherwise all streams."""
        is_parallel = self._context.scheduler.stream_count > 1
        best, best_stream, best_score = None, None, -1
        for run_id, segment_index, segment in self._context.traces.get_loaded_segments():
            for index in islice(segment.find_accesses(access.file.path, access.offset), MAX_OCCURRENCE_COUNT):
                # A read within the history would agree with the reads before it by being one of them.
                if (
                    run_id == self._context.traces.run_id
                    and (segment_index, index) >= self._history_starts[0]
                ):
                    continue
                stream, score = None, count_agreeing_reads(segment, index, self._history, None)
                if is_parallel:
                    own_score = count_agreeing_reads(segment, index, own_history, segment.streams[index])
                    if own_score >= max(score, MIN_STREAM_SCORE):
                        stream, score = segment.streams[index], own_score
                if score > best_score:
                    start = index + 1 if score >= MIN_CONFIDENT_SCORE else find_end_of_run(segment, index)
                    best, best_stream, best_score = Position(run_id, segment_index, start), stream, score
        if best_score < MIN_CONFIDENT_SCORE:
            self._context.traces.load_expected_segments()
        if best is None or (is_matched and best_stream is None):
            return
        if best_stream is not None:
            # The readers have drifted apart, so their recorded interleaving no longer holds.
            for plan, source in self._plans.items():
                if source.stream is None:
                    self._context.scheduler.cancel_plan(plan)
        self._start_plan(
            best,
            BLOCKS_PER_AGREEING_READ * max(best_score - 1, 0),
            best_stream,
            best_score >= HISTORY_LENGTH - 1,
        )

    def _start_plan(
        self, position: Position, initial_blocks: int, stream: int | None, is_certain: bool
    ) -> None:
        self._plans = {plan: other for plan, other in self._plans.items() if plan.is_active}
        if len(self._plans) >= SPARE_PLAN_COUNT + min(self._context.scheduler.stream_count, MAX_STREAM_COUNT):
            weakest = min(self._plans, key=lambda plan: (plan.is_trusted, plan.last_access_index))
            self._context.scheduler.cancel_plan(weakest)
        extents = self._iterate_extents(position, stream)
        prediction = Prediction(
            "replay",
            Priority.REPLAY,
            extents,
            initial_blocks,
            is_exhaustive=True,
            knows_reuse=position.run_id != self._context.traces.run_id,  # This run's trace grows.
            may_omit_hits=True,
            min_reorder_count=REORDER_COUNT,
        )
        self._context.traces.set_anchor(position, is_certain)
        if not is_certain:
            prediction.initial_accuracy = UNCERTAIN_ACCURACY
        plan = self._context.start_plan(prediction)
        self._plans[plan] = Source(position.run_id, stream)
        if self._context.scheduler.is_wasteful("replay", MAX_WASTE_RATIO, MIN_WASTED_BLOCKS):
            # The traces agree with this run only for short stretches, as under another random seed.
            plan.credit, plan.growth = 0, WASTEFUL_GROWTH

    def _iterate_extents(self, position: Position, stream: int | None) -> Iterator[Extent | None]:
        find_file = functools.lru_cache(64)(self._context.manifest.find_file)
        for item in self._context.traces.iterate_accesses(position):
            if item is None:
                yield None
                continue
            segment, index = item
            if stream not in (None, segment.streams[index]):
                continue
            if file := (yield from wait_for_pages(find_file, segment.paths[segment.path_indexes[index]])):
                yield file, segment.offsets[index], segment.lengths[index]


def find_end_of_run(segment: Segment, index: int) -> int:
    """Return the index after the pieces that continue a read. They would confirm even a wrong alignment."""
    stop = min(index + PIECES_PER_HISTORY_ITEM, len(segment) - 1)
    while (
        index < stop
        and segment.path_indexes[index + 1] == segment.path_indexes[index]
        and 0 < segment.offsets[index + 1] - segment.offsets[index] <= segment.lengths[index] + BLOCK_BYTES
    ):
        index += 1
    return index + 1


def create_history() -> History:
    return deque(maxlen=HISTORY_LENGTH)


def count_agreeing_reads(segment: Segment, index: int, history: History, stream: int | None) -> int:
    """Count the reads of `history` that are among those before `index`, of one stream or of all."""
    if stream is None:
        indexes: Iterable[int] = range(max(index - CONTEXT_LENGTH, 0), index)
    else:
        candidates = reversed(range(max(index - CONTEXT_LENGTH * MAX_STREAM_COUNT // 2, 0), index))
        indexes = islice((other for other in candidates if segment.streams[other] == stream), CONTEXT_LENGTH)
    preceding = {
        (segment.paths[segment.path_indexes[other]], segment.offsets[other] >> BLOCK_SHIFT)
        for other in indexes
    }
    return len(preceding.intersection(history))
