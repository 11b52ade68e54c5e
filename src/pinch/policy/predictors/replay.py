"""Follows a recorded sequence: another run's, or an earlier pass of this run.

After a read that no replay plan predicted, it finds that read in the loaded traces and continues from the
occurrence whose preceding reads agree best with the last reads of this run.

One plan follows the accesses of all recorded streams, and any reader may confirm them. It serves the slowest
readers, and tasks that are taken from a queue. A reader that keeps to one recorded stream also gets a plan
for that stream alone, so it may run ahead of the others by any distance.
"""

import functools
import math
from collections import OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, BLOCK_SHIFT
from pinch.model.protocol import TraceSummary
from pinch.model.trace import Segment
from pinch.policy.predictors.backoff import Backoff
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import History
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.run_length import is_proven_scan
from pinch.policy.predictors.traces import LIVE_RUN_ID, Position
from pinch.policy.scheduler.plan import TRUSTED_ACCURACY, Plan, Prediction
from pinch.policy.scheduler.streams import MAX_STREAM_COUNT

SPARE_PLAN_COUNT = 4
HISTORY_LENGTH = 6
PIECES_PER_HISTORY_ITEM = 8
MIN_CONFIDENT_SCORE = 3
CONTEXT_LENGTH = 24  # Longer than the history, since threads reorder reads.
MAX_OCCURRENCE_COUNT = 8
REORDER_COUNT = 16  # An event loop reorders the reads of many tasks within one thread.
BLOCKS_PER_AGREEING_READ = 16
INITIAL_BLOCKS = range(64, 1025)
OTHER_COMMAND_BLOCKS = 2
MAX_WASTE_RATIO = 0.75

Reads = deque[tuple[bytes, int]]  # path, offset of the block


@dataclass(slots=True)
class Reader:
    reads: Reads = field(default_factory=lambda: deque(maxlen=HISTORY_LENGTH))
    # Searches back off while it does not wait. What a pattern has prefetched says little about a trace.
    searches: Backoff = field(default_factory=lambda: Backoff(HISTORY_LENGTH, 4 * REORDER_COUNT))


@dataclass(slots=True, eq=False)
class Cursor:
    """The part of a trace that a plan follows."""

    start: Position
    stream: int | None  # The recorded stream, or None for all.
    last_access_index: int
    read_start: Position  # Of the first access that its reader has made.
    # For one stream: the offset and the position of each access that was predicted and is not read yet.
    pending: deque[tuple[int, Position]] = field(default_factory=lambda: deque(maxlen=INITIAL_BLOCKS.stop))
    end: Position | None = None  # Of the last access that was read.
    is_used: bool = False

    def has_read(self, position: Position, since_access_index: int) -> bool:
        is_recent = self.last_access_index >= since_access_index
        return is_recent and self.end is not None and self.read_start <= position <= self.end


class ReplayPredictor:
    priority = Priority.HINT

    def __init__(self, history: History) -> None:
        self._history = history
        self._cursors: dict[object, Cursor] = {}  # By the key of their plan.
        self._reads: Reads = deque(maxlen=HISTORY_LENGTH)
        self._read_starts: deque[tuple[int, int]] = deque([(0, 0)], HISTORY_LENGTH)  # In this run's trace.
        self._readers: OrderedDict[int, Reader] = OrderedDict()
        self._stream_cursors: dict[tuple[str, int], Cursor] = {}  # By run ID and recorded stream.
        self._same_command_run_ids = {history.traces.run_id}

    def predict_start(self, summary: TraceSummary, is_same_command: bool) -> Prediction:
        """Prefetch the start of a trace before the analysis has read anything."""
        # If the trace is wrong, the first window is wasted: keep it a small part of the run.
        blocks = min(max(summary.distinct_bytes >> BLOCK_SHIFT >> 3, INITIAL_BLOCKS[0]), INITIAL_BLOCKS[-1])
        if is_same_command:
            self._same_command_run_ids.add(summary.run_id)
        else:  # The other run may have read another shard from its start.
            blocks = OTHER_COMMAND_BLOCKS
        return self._predict_accesses(Position(summary.run_id, 0, 0), None, blocks, is_same_command, 0)

    def propose_plans(self, read: Observation) -> Proposals:
        history, access = self._history, read.access
        reader = touch_entry(self._readers, access.stream, Reader, MAX_STREAM_COUNT)
        cursors = [
            self._cursors[plan.prediction.key] for plan in read.plans if plan.prediction.key in self._cursors
        ]
        for cursor in cursors:
            cursor.last_access_index, cursor.is_used = history.access_index, True
            if cursor.stream is not None:
                advance_cursor(cursor, access.offset)
        if not read.is_cached:
            self.record_source(read.plans)
        if read.may_search and read.priority not in (Priority.HINT, Priority.LOOKAHEAD):
            # Every sparser trace of a file names a part of a scan's reads.
            is_lost = not any(
                plan.prediction.key in self._cursors and (plan.has_explained_read or plan.is_trusted)
                for plan in read.plans
            )
            is_unfollowed = history.stream_count > 1 and not any(
                plan.prediction.stream is not None and plan.accuracy > TRUSTED_ACCURACY for plan in read.plans
            )
            if read.is_absent or (history.stream_count > 1 and not is_unfollowed):
                reader.searches.record_success()
            if (is_lost or is_unfollowed) and reader.searches.admit_attempt():
                yield from self._align(read, reader, is_lost)
        self.record_read(access)

    def record_source(self, plans: list[Plan]) -> None:
        """Count a read of uncached blocks for the trace of the first replay among `plans`."""
        run_id = None
        for plan in plans:
            if (cursor := self._cursors.get(plan.prediction.key)) is not None:
                run_id = cursor.start.run_id
                break
        self._history.traces.record_source(run_id)

    def record_read(self, access: Access) -> None:
        """Remember the history's last read for alignments."""
        traces = self._history.traces
        # The pieces of one read always agree with those of another, and are no evidence of a sequence.
        if self._history.run.access_count % PIECES_PER_HISTORY_ITEM == 1:
            for reads in (
                self._reads,
                touch_entry(self._readers, access.stream, Reader, MAX_STREAM_COUNT).reads,
            ):
                reads.append((access.file.path, access.offset - access.offset % BLOCK_BYTES))
            self._read_starts.append((traces.closed_segment_count, len(traces.open_segment)))

    def _align(self, read: Observation, reader: Reader, is_lost: bool) -> Proposals:
        """Follow the recorded stream whose reads `reader` has made, and if `is_lost`, all streams."""
        access, occurrences = read.access, list(self._find_occurrences(read.access))
        if any(map(is_proven_scan, read.plans)):  # It would confirm any other command's trace of its file.
            occurrences = [item for item in occurrences if item[1].run_id in self._same_command_run_ids]
        stream_prediction = self._follow_stream(access, reader, occurrences)
        if stream_prediction is not None:
            yield stream_prediction
        if not is_lost:
            return
        length = CONTEXT_LENGTH * min(self._history.stream_count, PIECES_PER_HISTORY_ITEM)
        scored = [(count_agreeing_reads(*item, self._reads, length), *item) for item in occurrences]
        score, segment, position = max(scored, key=lambda item: item[0], default=(0, None, None))
        if score < MIN_CONFIDENT_SCORE and stream_prediction is None:
            self._history.traces.load_expected_segments()
        if score < MIN_CONFIDENT_SCORE and not read.is_absent:
            return  # Another plan has fetched the read, and dense reads occur in any trace of their file.
        if segment and position and not (stream_prediction and self._is_followed(position)):
            index = position.access_index
            start = index + 1 if score >= MIN_CONFIDENT_SCORE else find_end_of_run(segment, index)
            blocks, is_certain = BLOCKS_PER_AGREEING_READ * max(score - 1, 0), score >= HISTORY_LENGTH - 1
            if score < MIN_CONFIDENT_SCORE and position.run_id not in self._same_command_run_ids:
                blocks = 0  # What follows this scan in that trace may be another run's shard.
            yield self._predict_accesses(position._replace(access_index=start), None, blocks, is_certain, 0)

    def _find_occurrences(self, access: Access) -> Iterator[tuple[Segment, Position]]:
        traces = self._history.traces
        for run_id, segment_index, segment in traces.get_loaded_segments():
            for index in islice(segment.find_accesses(access.file.path, access.offset), MAX_OCCURRENCE_COUNT):
                # A read within the history would agree with the reads before it by being one of them.
                if run_id != traces.run_id or (segment_index, index) < self._read_starts[0]:
                    yield segment, Position(run_id, segment_index, index)

    def _follow_stream(
        self, access: Access, reader: Reader, occurrences: list[tuple[Segment, Position]]
    ) -> Prediction | None:
        length, best, best_score = 3 * CONTEXT_LENGTH * self._history.stream_count, None, 0
        for segment, position in occurrences if self._history.stream_count > 1 else ():
            stream = segment.streams[position.access_index]
            score = count_agreeing_reads(segment, position, reader.reads, length, stream)
            # A scan contains the reads of any sparser pass, but with other lengths.
            score -= segment.lengths[position.access_index] != access.length
            # A new reader has few reads. In this run's trace, they are the headers that all readers share.
            is_own = position.run_id == self._history.traces.run_id
            min_score = HISTORY_LENGTH - 1 if is_own else min(max(len(reader.reads), 2), MIN_CONFIDENT_SCORE)
            if score > best_score and score >= min_score:
                best, best_score = (position._replace(access_index=position.access_index + 1), stream), score
        if best is None:
            return None
        blocks = BLOCKS_PER_AGREEING_READ * (best_score - 1)
        return self._predict_accesses(*best, blocks, best_score >= MIN_CONFIDENT_SCORE, access.stream)

    def _is_followed(self, position: Position) -> bool:
        """Whether a plan for all streams of the trace at `position` has predicted a recent read."""
        first_index = self._history.access_index - REORDER_COUNT * self._history.stream_count
        return any(
            cursor.stream is None
            and cursor.start.run_id == position.run_id
            and cursor.is_used
            and cursor.last_access_index >= first_index
            for cursor in self._cursors.values()
        )

    def _predict_accesses(
        self,
        position: Position,
        stream: int | None,
        initial_blocks: int,
        is_certain: bool,
        reader_stream: int,
    ) -> Prediction:
        history = self._history
        cursor = Cursor(position, stream, history.access_index, position)
        if stream is None:
            key = self._choose_key(position)
            history.traces.set_anchor(position, is_certain)
        else:
            key = "replay", "reader", reader_stream
            previous = self._stream_cursors.get((position.run_id, stream))
            if previous is not None and previous is self._cursors.get(key) and previous.start < position:
                cursor.read_start = previous.read_start
            self._stream_cursors[position.run_id, stream] = cursor
            for table in (self._cursors, self._stream_cursors):
                if len(table) > MAX_STREAM_COUNT:
                    del table[min(table, key=lambda key: table[key].last_access_index)]  # type: ignore
        self._cursors[key] = cursor
        return Prediction(
            "replay" if stream is None else "replay.stream",
            Priority.REPLAY,
            self._iterate_extents(cursor),
            initial_blocks,
            key,
            is_exhaustive=stream is None,
            stream=None if stream is None else reader_stream,
            knows_reuse=position.run_id != history.traces.run_id,  # This run's trace grows.
            may_omit_hits=True,
            is_open_ended=position.run_id not in self._same_command_run_ids,
            count_agreed_blocks=lambda: history.traces.count_agreed_blocks(position) if stream is None else 0,
            min_reorder_count=REORDER_COUNT if stream is None else 3,
            initial_accuracy=1
            if is_certain
            else 0.5,  # A plan that few reads agree with has to earn its trust.
            max_waste_ratio=MAX_WASTE_RATIO if stream is None else math.inf,
        )

    def _choose_key(self, position: Position) -> object:
        """Return the key of the plan to replace: that of the live trace, or else the weakest."""
        if position.run_id == LIVE_RUN_ID:
            return "replay", LIVE_RUN_ID  # What that trace gains next would be reads that this run has made.
        keys = [("replay", index) for index in range(SPARE_PLAN_COUNT)]
        ranks = {key: self._history.rank_plan(key) for key in keys}
        return min(keys, key=ranks.__getitem__)

    def _iterate_extents(self, cursor: Cursor) -> Iterator[Extent | None]:
        find_file = functools.lru_cache(64)(self._history.manifest.find_file)
        run_id, first_access_index = cursor.start.run_id, cursor.last_access_index
        for item in self._history.traces.iterate_accesses(cursor.start, cursor.stream):
            if item is None:
                yield None
                continue
            segment, position = item
            index = position.access_index
            if cursor.stream is not None:
                cursor.pending.append((segment.offsets[index], position))
            elif (other := self._stream_cursors.get((run_id, segment.streams[index]))) and other.has_read(
                position, first_access_index
            ):
                continue  # A reader that is ahead has made this access.
            if file := (yield from wait_for_pages(find_file, segment.paths[segment.path_indexes[index]])):
                yield file, segment.offsets[index], segment.lengths[index]


def count_agreeing_reads(
    segment: Segment, position: Position, reads: Reads, length: int, stream: int | None = None
) -> int:
    """Count the `reads` that are among the `length` accesses before `position`, of one stream or of all."""
    indexes = range(max(position.access_index - length, 0), position.access_index)
    return sum(
        any(stream in (None, segment.streams[index]) for index in segment.find_accesses(*read, indexes))
        for read in set(reads)
    )


def advance_cursor(cursor: Cursor, offset: int) -> None:
    for index, (pending_offset, position) in enumerate(islice(cursor.pending, CONTEXT_LENGTH)):
        if pending_offset == offset:
            cursor.end = position
            for _ in range(index + 1):
                cursor.pending.popleft()
            return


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
