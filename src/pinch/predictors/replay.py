"""Follows a recorded sequence: another run's, or an earlier pass of this run.

After a read that no replay plan predicted, it finds that read in the loaded traces and continues from the
occurrence whose preceding reads agree best with the last reads of this run.
"""

import functools
from collections import deque
from collections.abc import Iterator
from itertools import islice

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_SHIFT
from pinch.model.protocol import TraceSummary
from pinch.model.trace import Segment
from pinch.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.predictors.traces import Position
from pinch.scheduler.plan import Plan, Prediction

MAX_PLAN_COUNT = 4
HISTORY_LENGTH = 6
CONTEXT_LENGTH = 12  # Longer than the history, since threads reorder reads.
MAX_OCCURRENCE_COUNT = 8
BLOCKS_PER_AGREEING_READ = 16
MIN_INITIAL_BLOCKS = 64
MAX_INITIAL_BLOCKS = 1024


class ReplayPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._plans: list[Plan] = []
        self._history: deque[tuple[bytes, int]] = deque(maxlen=HISTORY_LENGTH)

    def start_trace(self, summary: TraceSummary, is_same_command: bool) -> None:
        """Prefetch the start of a trace before the analysis has read anything."""
        # If the trace is wrong, the first window is wasted: keep it a small part of the run.
        blocks = summary.distinct_bytes >> BLOCK_SHIFT >> 3 if is_same_command else 0
        self._start_plan(
            Position(summary.run_id, 0, 0), min(max(blocks, MIN_INITIAL_BLOCKS), MAX_INITIAL_BLOCKS)
        )

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        is_followed = self._context.scheduler.was_read_cached or any(
            plan in self._plans for plan in matched_plans
        )
        if not is_followed and not is_covered(matched_plans, Priority.REPLAY):
            self._align(access)
        self._history.append((access.file.path, access.offset >> BLOCK_SHIFT))

    def _align(self, access: Access) -> None:
        best, best_score = None, -1
        for run_id, segment_index, segment in self._context.traces.get_loaded_segments():
            for index in islice(segment.find_accesses(access.file.path, access.offset), MAX_OCCURRENCE_COUNT):
                score = self._count_agreeing_reads(segment, index)
                if score > best_score:
                    best, best_score = Position(run_id, segment_index, index + 1), score
        if best is not None:
            self._start_plan(best, BLOCKS_PER_AGREEING_READ * max(best_score - 1, 0))

    def _count_agreeing_reads(self, segment: Segment, index: int) -> int:
        preceding = {
            (segment.paths[segment.path_indexes[other]], segment.offsets[other] >> BLOCK_SHIFT)
            for other in range(max(index - CONTEXT_LENGTH, 0), index)
        }
        return len(preceding.intersection(self._history))

    def _start_plan(self, position: Position, initial_blocks: int) -> None:
        self._plans = [plan for plan in self._plans if plan.is_active]
        if len(self._plans) >= MAX_PLAN_COUNT:
            weakest = min(self._plans, key=lambda plan: (plan.is_trusted, plan.last_access_index))
            self._context.scheduler.cancel_plan(weakest)
        extents = self._iterate_extents(position)
        prediction = Prediction(
            "replay", Priority.REPLAY, extents, initial_blocks, is_exhaustive=True, knows_reuse=True
        )
        self._plans.append(self._context.start_plan(prediction))

    def _iterate_extents(self, position: Position) -> Iterator[Extent | None]:
        find_file = functools.lru_cache(64)(self._context.manifest.find_file)
        for item in self._context.traces.iterate_accesses(position):
            if item is None:
                yield None
                continue
            segment, index = item
            if file := (yield from wait_for_pages(find_file, segment.paths[segment.path_indexes[index]])):
                yield file, segment.offsets[index], segment.lengths[index]
