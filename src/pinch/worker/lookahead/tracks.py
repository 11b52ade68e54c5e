"""The state of lookahead in one space: its steps and its cursors."""

import itertools
import math
from collections import deque
from collections.abc import Hashable, Iterator

from pinch.policy.inference.protocol import Forecast
from pinch.worker.lookahead.candidates import (
    MIN_MEMBER_COUNT,
    NAME_COUNT,
    Candidate,
    match_known_map,
    match_members,
    match_names,
    match_pattern,
)
from pinch.worker.lookahead.cursor import MAX_SKIPPED_COUNT, Cursor
from pinch.worker.lookahead.files import NumberSpace, RankSpace
from pinch.worker.lookahead.loops import ListSequences, match_loops
from pinch.worker.lookahead.matching import Pairs, Pattern, create_patterns
from pinch.worker.lookahead.nesting import MAX_SLICE_LENGTH, InnerLoop, OuterLoop
from pinch.worker.lookahead.refinement import add_siblings
from pinch.worker.lookahead.sequences import UNBOUNDED, Batch
from pinch.worker.lookahead.spaces import JoinedSpace
from pinch.worker.lookahead.steps import Step, StepHistory, Visit, are_adjacent, list_shared_paths

MAX_CURSOR_COUNT = 64
MAX_AXIS_COUNT = 2  # That are searched. The others are found beside them.
MAX_MISS_AGE = 48  # In steps. After that, other predictors are doing well without a cursor.
RECORD_STEP_COUNT = FIRST_REFINEMENT_INTERVAL = 8
LEAD_STEP_COUNT = 96  # How far before the end of an inner sequence the next one is forecast.
EARLY_STEP_COUNTS = range(2, 12)  # Enough to suspect a loop, but maybe too few for a pattern.
MIN_FOUND_COUNT = 2  # Restarts before an outer loop is sought.
MAX_PENDING_COUNT = 3  # Besides one for each reader.


class Track:
    def __init__(self, history: StepHistory) -> None:
        self.history = history
        self.cursors: list[Cursor] = []
        self.previous: Cursor | None = None  # The last useful cursor, here or in a space of the same kind.
        self.miss: Step | None = (
            None  # The last step that no cursor has explained, if a recent one has waited.
        )
        self._wait_number = -MAX_MISS_AGE  # Of that step.
        self.next_refinement_count = 0  # In steps.
        self.refinement_interval = FIRST_REFINEMENT_INTERVAL
        self.outer_loop: OuterLoop | None = None
        self.inner_loops: deque[InnerLoop] = deque(
            maxlen=2 * MIN_FOUND_COUNT
        )  # The last outside `outer_loop`.
        self.found_count = 0
        self.next_outer_search_count = MIN_FOUND_COUNT  # In found sequences.
        self._pending_indexes: dict[Cursor, int] = {}  # In the outer loop.
        self._max_error = math.inf
        self._retired_ids: list[int] = []
        self._patterns: list[Pattern] | None = None

    @property
    def newest_cursor(self) -> Cursor | None:
        return next((cursor for cursor in reversed(self.cursors) if not cursor.is_pending), None)

    @property
    def needs_cursor(self) -> bool:
        is_recent = self.history.step_count - self._wait_number <= MAX_MISS_AGE
        return is_recent and self.miss is not None and not self.miss.is_explained

    @property
    def can_search(self) -> bool:
        if not (self.miss and self.needs_cursor) or self.history.is_scanning(self.miss.stream):
            return False
        if self.history.grouping.splits_files:  # Otherwise the default grouping has the same steps.
            steps = self.history.list_steps(2, self.miss.stream)
            return len(steps) == 2 and are_adjacent(steps[0].box, steps[1].box, 0)
        is_early = (
            not isinstance(self.history.space, RankSpace | NumberSpace)
            and len(self.history.list_steps()) in EARLY_STEP_COUNTS
        )
        has_loop = bool(self.miss.loop_indexes) and self.history.step_count > 1
        return is_early or has_loop or self.can_match

    @property
    def can_match(self) -> bool:
        return bool(self.previous or self.needs_names or self._get_patterns())

    @property
    def spans_files(self) -> bool:
        """Whether each step reads several files, or a loop over (file, position) records is restarting."""
        if not (self.miss and isinstance(self.history.space, JoinedSpace)):
            return False
        steps = self.history.list_steps(RECORD_STEP_COUNT, self.miss.stream)
        if self.previous and self.previous.file_keys:
            return len({step.path for step in steps}) > 1
        return len(steps) > 1 and bool(list_shared_paths(steps))

    @property
    def needs_names(self) -> bool:
        history = self.history
        return history.space.has_names and len({step.path for step in history.list_steps()}) >= NAME_COUNT

    @property
    def search_kind(self) -> Hashable:
        """A failed search says little about tracks of another kind."""
        return self.history.space.kind, self.needs_names

    def add_visit(self, visit: Visit) -> Cursor | None:
        """If the visit begins a step, return the useful cursor that explains it."""
        step = self.history.add_visit(visit)
        if step is None:
            if visit.is_missed:
                self._note_later_miss(self.history.get_last_step(visit))
            return None
        self._patterns = None
        own = [
            other for other in self.cursors if other.last_step.stream == step.stream and not other.is_pending
        ]
        cursors = dict.fromkeys([*own, *self._pending_indexes, *self.cursors])
        if cursor := next((other for other in cursors if other.follow_step(step)), None):
            step.is_explained = cursor.is_useful
            if cursor in self._pending_indexes and not cursor.is_pending:
                self._note_start(self._pending_indexes.pop(cursor))
                self._take_streams(cursor)
        if step.is_explained:
            return cursor
        if step.is_missed:
            self.miss, self._wait_number = step, step.number
        elif self.needs_cursor and self.miss and self.miss.stream == step.stream:
            self.miss = step
        return None

    def iterate_forecasts(self) -> Iterator[Forecast]:
        for cursor in filter(Cursor.is_abandoned, self.cursors.copy()):
            self._retire_cursor(cursor)
        self._add_pending_cursors()
        has_rivals = sum(not cursor.is_pending for cursor in self.cursors) > 1
        for cursor in self.cursors:
            if forecast := cursor.create_forecast(has_rivals):
                self.previous = self.previous if cursor.is_pending else cursor
                forecast.replaced_ids.extend(self._retired_ids)
                self._retired_ids.clear()
                yield forecast
        if self._retired_ids:
            retired_ids, self._retired_ids = self._retired_ids, []
            yield Forecast(-1, retired_ids, [], 0, 0, False)

    def iterate_candidates(self, batch: Batch) -> Iterator[Candidate]:
        space = self.history.space
        if self.miss is None:
            return
        if batch.texts and space.has_names:
            for steps in self._list_orders():
                yield from match_names(batch, self.history, steps)
        restarts = [*match_known_map(batch, self.history, self.miss, self.previous)] if self.previous else []
        yield from restarts
        if len(batch.values):
            for pattern in self._get_patterns():
                yield from filter(self._explains_miss, match_pattern(batch, space, pattern))
            if not (space.is_bytes or isinstance(space, JoinedSpace)):
                steps = self.history.list_steps(2 * MIN_MEMBER_COUNT, pid=self.miss.pid)
                yield from match_members(batch, space, steps)

    def iterate_loop_candidates(self, list_sequences: ListSequences) -> Iterator[Candidate]:
        assert self.miss is not None
        space, list_steps = self.history.space, self.history.list_steps
        orders = [list_steps(stream=self.miss.stream), list_steps(pid=self.miss.pid)]
        for steps in orders[: 1 + (orders[0] != orders[1])]:  # A library may read in a pool of threads.
            # The first cell of a step that is still being read may be any of its cells.
            steps = steps[:-1] if space.merges_threads else steps
            yield from match_loops(space, steps, self.previous, list_sequences)

    def add_cursor(self, candidate: Candidate) -> Cursor | None:
        """Return None if the candidate is no better than the cursor that its reader has."""
        previous, column = self.previous, candidate.column
        cursor = Cursor(
            self.history, column, self._join_readers(candidate), candidate.step_bits, candidate.is_ordered
        )
        if previous is not None and previous.columns[0].axis_map is column.axis_map:
            cursor.model_columns = previous.columns[1:]
            # A cache may hide the last steps of a loop.
            is_complete = 2 * previous.remaining_count <= len(previous.columns[0].sequence.bounds)
            cursor.is_repeated = is_complete and column.sequence.bounds != UNBOUNDED
        cursor.start_following()
        if cursor.is_ordered:
            add_siblings(cursor, previous.file_keys if previous else None)
        steps = {step for _, step in candidate.pairs[-NAME_COUNT:]}
        rivals = [other for other in self.cursors if other.last_step in steps and not other.is_pending]
        is_worse = not cursor.is_useful and any(2 * cursor.error >= other.error for other in rivals)
        if is_worse or cursor.error > self._max_error:
            return None
        self._take_streams(cursor)
        self.cursors.append(cursor)
        if cursor.is_useful:
            self.previous = cursor
            for step in [*(step for _, step in candidate.pairs), *cursor.other_steps]:
                step.is_explained = True
            self._add_inner_loop(cursor)
        return cursor

    def set_outer_loop(self, result: OuterLoop | Candidate) -> None:
        """A candidate is a sequence of which the inner ones are slices."""
        for cursor in list(self._pending_indexes):
            self._retire_cursor(cursor)
        if isinstance(result, Candidate):
            self.add_cursor(result)
        self.outer_loop = result if isinstance(result, OuterLoop) else None
        self.found_count, self.next_outer_search_count = 0, MIN_FOUND_COUNT

    def discard_cursors(self) -> None:
        for cursor in self.cursors.copy():
            self._retire_cursor(cursor)
        self.previous = None

    def require_exact_maps(self) -> None:
        self._max_error = self.history.space.tolerance
        for cursor in [other for other in self.cursors if other.error > self._max_error]:
            self._retire_cursor(cursor)

    def _note_later_miss(self, step: Step) -> None:
        """A read of `step` other than the first has missed."""
        for cursor in self.cursors:
            if any(step is other for _, other in cursor.pairs):
                cursor.note_growth()
        if step.is_reported and not step.is_explained:
            self.miss, self._wait_number, step.is_missed = step, step.number, True

    def _join_readers(self, candidate: Candidate) -> Pairs:
        """Return its pairs, after those of the readers that have just begun the same sequence."""
        sequence, pairs = candidate.column.sequence, candidate.pairs
        for cursor in self.cursors if candidate.is_ordered and sequence.owner_address else ():
            other = cursor.columns[0].sequence
            shift = sequence.bounds.start - other.bounds.start
            is_near = (
                abs(cursor.pairs[-1][0] + shift) <= MAX_SLICE_LENGTH
                and cursor.step_count <= MAX_SKIPPED_COUNT
            )
            streams = {step.stream for _, step in pairs}
            if (
                other.rebase(-shift) == sequence
                and is_near
                and cursor.is_useful
                and not (cursor.is_pending or cursor.is_finished)
            ):
                pairs = [
                    (index + shift, step) for index, step in cursor.pairs if step.stream not in streams
                ] + pairs
        return pairs

    def _take_streams(self, cursor: Cursor) -> None:
        for other in self.cursors.copy():
            if other is not cursor and (
                len(self.cursors) >= MAX_CURSOR_COUNT
                or not (other.is_pending or other.is_interleaved(cursor) or other.yield_streams(cursor))
            ):
                self._retire_cursor(other)

    def _add_inner_loop(self, cursor: Cursor) -> None:
        if not cursor.columns[0].sequence.owner_address:
            return
        loop = InnerLoop.create(cursor)
        if self.outer_loop and (index := self.outer_loop.find_index(loop)) is not None:
            self._note_start(index)
        elif all(loop.head != other.head for other in self.inner_loops):
            self.inner_loops.append(loop)
            self.found_count += 1

    def _note_start(self, index: int) -> None:
        """Each other reader may still be about to begin one earlier sequence."""
        assert self.outer_loop is not None
        self.outer_loop.note_start(index)
        for cursor, other_index in list(self._pending_indexes.items()):
            if other_index == index or other_index <= index - len(self.history.list_streams()):
                self._retire_cursor(cursor)

    def _add_pending_cursors(self) -> None:
        """Forecast the outer loop's next sequences, so that each reader has LEAD_STEP_COUNT steps ahead."""
        active = [cursor for cursor in self.cursors if not cursor.is_pending and cursor.is_useful]
        if not (self.outer_loop and active and active[-1].is_ordered and not active[-1].file_keys):
            return
        model = active[-1]
        shortfalls = [max(LEAD_STEP_COUNT - cursor.remaining_count, 0) for cursor in active]
        while len(self._pending_indexes) < MAX_PENDING_COUNT + len(active):
            counts = [min(cursor.remaining_count, LEAD_STEP_COUNT) for cursor in self._pending_indexes]
            if sum(counts) >= sum(shortfalls) and len(counts) >= sum(map(bool, shortfalls)):
                return
            if (item := self.outer_loop.take_sequence(model.columns[0].sequence)) is None:
                return
            column = model.columns[0]._replace(sequence=item[1])
            cursor = Cursor(self.history, column, [(-1, model.last_step)], model.step_bits, is_ordered=True)
            cursor.start_following()
            self.cursors.append(cursor)
            self._pending_indexes[cursor] = item[0]

    def _explains_miss(self, candidate: Candidate) -> bool:
        """Otherwise it is the sequence of a loop that has ended."""
        skipped_count = len(self.history.list_streams()) - 1 + self.history.space.merges_threads
        return self.miss is not None and candidate.pairs[-1][1].number >= self.miss.number - skipped_count

    def _retire_cursor(self, cursor: Cursor) -> None:
        self.cursors.remove(cursor)
        cursor.step_extents.clear()
        self._pending_indexes.pop(cursor, None)
        self._retired_ids += [cursor.forecast_id] * (cursor.forecast_id >= 0)

    def _list_orders(self) -> list[list[Step]]:
        """A loop's steps are consecutive in a thread, in a process, or among all threads of a pool."""
        assert self.miss is not None
        list_steps = self.history.list_steps
        orders = [list_steps(stream=self.miss.stream), list_steps(pid=self.miss.pid), list_steps()]
        orders = [[step for step in order if not step.is_explained] for order in orders]
        return [order for index, order in enumerate(orders) if order and order not in orders[:index]]

    def _get_patterns(self) -> list[Pattern]:
        if self._patterns is None:
            space, self._patterns = self.history.space, []
            for steps in self._list_orders():
                # The first cell of a step that is still being read may be any of its cells.
                steps = steps[:-1] if space.merges_threads else steps
                axes = [create_patterns(space, steps, axis) for axis in range(len(space.sizes))]
                axes = sorted(filter(None, axes), key=lambda patterns: -patterns[0].step_bits)
                self._patterns += itertools.chain.from_iterable(axes[:MAX_AXIS_COUNT])
        return self._patterns
