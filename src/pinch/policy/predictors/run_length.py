"""Predicts the rest of a run: the length of earlier runs, or the rest of the file once it exceeds them."""

from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, count_blocks
from pinch.policy.predictors.base import MAX_INITIAL_BLOCKS, Observation, Priority, Proposals
from pinch.policy.predictors.history import History, Run
from pinch.policy.scheduler.plan import Plan, Prediction

MIN_PROBABILITY = 0.3
MIN_READAHEAD_BLOCKS = 4
# A request of about this size through the mount is usually the first piece of a larger read.
SPLIT_READ_BYTES = (1 << 20) - 4096


def is_start_of_whole_read(offset: int, length: int, file_size: int) -> bool:
    """Whether a request is probably the first piece of a read of a whole file, such as a Zarr chunk."""
    return offset == 0 and SPLIT_READ_BYTES <= length < file_size <= 2 * CHUNK_BYTES


def is_proven_scan(plan: Plan) -> bool:
    """Whether `plan` held its last read, and covers the rest of that file."""
    is_scan = plan.prediction.priority == Priority.RUN_LENGTH and plan.prediction.is_open_ended
    return is_scan and plan.is_proven and plan.has_explained_read and plan.has_pinned_read


class RunLengthPredictor:
    priority = Priority.RUN_LENGTH

    def __init__(self, history: History) -> None:
        self._history = history

    def propose_plans(self, read: Observation) -> Proposals:
        access, run = read.access, self._history.run
        size = run.file.entry.size
        if run.end >= size or read.is_cached:
            return
        if is_start_of_whole_read(access.offset, access.length, size):
            yield from self._predict_rest("run-length.file", run, size - run.end)
            return
        if any(
            (plan.prediction.key is run and plan.head < plan.end) or is_proven_scan(plan)
            for plan in read.plans
        ):
            return
        # Runs that grow in turn with this one, as with one file for each channel, have no length yet.
        runs = self._history.get_kind_runs(run.file)
        earlier = [other for other in runs if other.last_index < run.previous_index]
        # A run over a whole file predicts the whole of the next, whatever its size.
        remaining = size - run.start
        lengths = [remaining if other.is_whole_file else other.length for other in earlier]
        comparable = [length for length in lengths if length + BLOCK_BYTES >= run.length]
        longer = sorted(length for length in comparable if length >= run.length + BLOCK_BYTES // 16)
        if len(longer) >= MIN_PROBABILITY * len(comparable) > 0:
            # Too short a guess costs a round trip, too long a guess only some link time.
            length = min(longer[len(longer) * 3 // 4], longer[(len(longer) - 1) // 2] + CHUNK_BYTES // 2)
            yield from self._predict_rest("run-length.extent", run, length - run.length)
        elif comparable or (run.access_count == 1 and access.length < SPLIT_READ_BYTES):
            return
        elif len(lengths) > 1 and run.length < 2 * max(lengths) - BLOCK_BYTES:  # Probably two adjacent runs.
            yield from self._predict_rest("run-length.extent", run, 2 * max(lengths) - run.length)
        elif run.start == 0 and size <= 2 * CHUNK_BYTES:
            yield from self._predict_rest("run-length.scan", run, remaining)
        else:
            blocks = max(count_blocks(run.length), MIN_READAHEAD_BLOCKS)
            max_blocks = MAX_INITIAL_BLOCKS // max(len(runs) - len(earlier), 2)
            yield from self._predict_rest(
                "run-length.scan", run, remaining, min(blocks, max_blocks), is_open_ended=True
            )

    def _predict_rest(
        self,
        source: str,
        run: Run,
        length: int,
        max_blocks: int = MAX_INITIAL_BLOCKS,
        is_open_ended: bool = False,
    ) -> Proposals:
        """Predict `length` bytes after `run`, without the block in which it ends."""
        start, blocks = count_blocks(run.end) * BLOCK_BYTES, min(count_blocks(length) + 1, max_blocks)
        extent = run.file, start, min(run.end + length, run.file.entry.size) - start
        if extent[2] > 0 and not (extent[2] <= CHUNK_BYTES and self._history.is_in_memory(extent)):
            yield Prediction(
                source,
                Priority.RUN_LENGTH,
                iter([extent]),
                blocks,
                key=run,
                min_window_blocks=blocks,
                is_open_ended=is_open_ended,
            )
