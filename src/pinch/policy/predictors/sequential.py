"""Predicts the rest of a run: the length of earlier runs, or the rest of the file once it exceeds them."""

from pinch.model.access import Access
from pinch.model.digest import BLOCK_BYTES, BLOCK_SHIFT, CHUNK_BYTES, count_blocks
from pinch.policy.predictors.base import Context, Priority
from pinch.policy.predictors.runs import Run
from pinch.policy.scheduler.plan import Plan, Prediction

MIN_PROBABILITY = 0.3
MIN_HISTORY_LENGTH = 2
MAX_INITIAL_BLOCKS = 256
MIN_READAHEAD_BLOCKS = 4
# A request of about this size through the mount is usually the first piece of a larger read.
SPLIT_READ_BYTES = (1 << 20) - 4096


def is_start_of_whole_read(offset: int, length: int, file_size: int) -> bool:
    """Whether a request is probably the first piece of a read of a whole file, such as a Zarr chunk."""
    return offset == 0 and SPLIT_READ_BYTES <= length < file_size <= 2 * CHUNK_BYTES


class SequentialPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        run = self._context.runs.current
        if run.plan is not None and any(plan.prediction.replaces_readahead for plan in matched_plans):
            self._context.scheduler.cancel_plan(run.plan)
        if (
            is_start_of_whole_read(access.offset, access.length, run.file.entry.size)
            and not self._context.scheduler.was_read_cached
        ):
            length = run.file.entry.size - run.end
            self._start_plan("whole-file", run, length, count_blocks(length) + 1)
            return
        if (
            run.end >= run.file.entry.size
            or self._context.scheduler.was_read_cached
            or any(
                plan.credit
                and plan.has_explained_read
                and plan.prediction.priority < Priority.SEQUENTIAL
                and (plan.is_trusted or not plan.prediction.is_exhaustive)
                for plan in matched_plans
            )
        ):
            return
        if run.plan is not None and run.plan.is_active and run.plan.head < run.plan.end:
            return
        # Runs that grow in turn with this one, as with one file for each channel, have no length yet.
        runs = self._context.runs.get_kind_runs(run.file)
        earlier = [other for other in runs if other.last_index < run.previous_index]
        # A run over a whole file predicts the whole of the next, whatever its size.
        remaining = run.file.entry.size - run.start
        lengths = [remaining if other.is_whole_file else other.length for other in earlier]
        comparable = [length for length in lengths if length + BLOCK_BYTES >= run.length]
        longer = [length for length in comparable if length >= run.length + BLOCK_BYTES // 16]
        if len(longer) >= MIN_PROBABILITY * len(comparable) > 0:
            # Too short a guess costs a round trip, too long a guess only some link time.
            longer.sort()
            length = (
                min(longer[len(longer) * 3 // 4], longer[(len(longer) - 1) // 2] + CHUNK_BYTES // 2)
                - run.length
            )
            self._start_plan("extent", run, length, min(count_blocks(length) + 1, MAX_INITIAL_BLOCKS))
        elif comparable or (run.access_count == 1 and access.length < SPLIT_READ_BYTES):
            return
        elif len(lengths) >= MIN_HISTORY_LENGTH and run.length < 2 * max(lengths) - BLOCK_BYTES:
            length = 2 * max(lengths) - run.length  # Probably two adjacent runs.
            self._start_plan("extent", run, length, min(count_blocks(length) + 1, MAX_INITIAL_BLOCKS))
        else:
            max_blocks = MAX_INITIAL_BLOCKS // max(len(runs) - len(earlier), 1)
            blocks = min(max(count_blocks(run.length), MIN_READAHEAD_BLOCKS), max_blocks)
            is_small_file = run.start == 0 and remaining <= 2 * CHUNK_BYTES
            self._start_plan(
                "readahead", run, remaining, count_blocks(remaining) if is_small_file else blocks
            )

    def _start_plan(self, source: str, run: Run, length: int, initial_blocks: int) -> None:
        start = ((run.end - 1 >> BLOCK_SHIFT) + 1) << BLOCK_SHIFT
        if start < run.end + length:
            extents = iter([(run.file, start, run.end + length - start)])
            prediction = Prediction(
                source, Priority.SEQUENTIAL, extents, initial_blocks, min_window_blocks=initial_blocks
            )
            run.plan = self._context.start_plan(prediction)
