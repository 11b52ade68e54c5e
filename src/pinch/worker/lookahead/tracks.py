"""The state of lookahead in one space: its steps, its cursors, and the tests for new ones."""

import itertools
import math
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, get_quantile
from pinch.policy.inference.protocol import Forecast
from pinch.worker.lookahead.cursor import MIN_HORIZON, Column, Cursor
from pinch.worker.lookahead.files import NamedFiles, RankSpace, find_name_rule, list_cores
from pinch.worker.lookahead.mapping import AxisMap, fit_line
from pinch.worker.lookahead.matching import (
    MAX_SEED_COUNT,
    RESIDUAL_MARGIN,
    Pairs,
    Pattern,
    create_patterns,
    extend_match,
    get_starts,
)
from pinch.worker.lookahead.objects import MAX_INTEGER
from pinch.worker.lookahead.sequences import UNBOUNDED, Batch, Content, Sequence
from pinch.worker.lookahead.steps import RECENT_STEP_COUNT, Step, StepHistory, Visit

# The evidence that a new cursor needs. Raw memory offers many more chances of a coincidence than containers.
MIN_CONTAINER_BITS, MIN_RAW_BITS = 18, 26
# For a known map, the evidence in a sequence that is stored like the last one, and in a match at its start.
SAME_ENCODING_BITS, SAME_LENGTH_BITS, LOOP_START_BITS = 4, 4, 8
LOOSE_PENALTY_BITS = 8  # Any sequence with similar ups and downs agrees with a loose pattern.
NEIGHBOR_COUNT = 2 * RECENT_STEP_COUNT
MAX_CURSOR_COUNT = 64
TIGHT_PATTERN_COUNT = 2
NAME_COUNT = 3
NAME_BITS = 10
MAX_MISS_AGE = 16  # In steps. After that, other predictors are doing well without a cursor.


class Candidate(NamedTuple):
    bits: float
    column: Column
    pairs: Pairs
    step_bits: float

    @property
    def is_restart(self) -> bool:
        """Whether it has the known map, and its first value is that of a step."""
        return bool(self.column.axis_map.samples) and self.column.sequence.bounds.start == self.pairs[0][0]

    @property
    def rank(self) -> tuple[int, int]:
        """Slices of one array explain the same steps. A short one is a batch, and a long one the loop."""
        bounds = self.column.sequence.bounds
        return round(
            self.bits
        ), bounds.stop if bounds.stop < MIN_HORIZON else MAX_INTEGER + MIN_HORIZON - bounds.stop


class Track:
    def __init__(self, history: StepHistory, previous: Cursor | None) -> None:
        self.history = history
        self.cursors: list[Cursor] = []
        self.previous = previous  # The last useful cursor, here or in a space of the same kind.
        self.miss: Step | None = None  # The last step that waited, if no cursor has explained it.
        self.retired_ids: list[int] = []
        self._patterns: list[Pattern] | None = None

    @property
    def needs_cursor(self) -> bool:
        miss = self.miss
        return bool(miss and not miss.is_explained and self.history.step_count - miss.number <= MAX_MISS_AGE)

    @property
    def can_search(self) -> bool:
        return self.needs_cursor and bool(self.previous or self._get_patterns() or self.needs_names)

    @property
    def needs_names(self) -> bool:
        return isinstance(self.history.space, RankSpace) and self.history.step_count >= NAME_COUNT

    def add_visit(self, visit: Visit) -> None:
        step = self.history.add_visit(visit)
        if step is None:
            return
        self._patterns = None
        for cursor in sorted(self.cursors, key=lambda other: other.last_step.stream != step.stream):
            if cursor.follow_step(step):
                step.is_explained = cursor.is_useful
                break
        if step.is_missed and not step.is_explained:
            self.miss = step

    def iterate_forecasts(self) -> Iterator[Forecast]:
        for cursor in filter(Cursor.is_abandoned, self.cursors.copy()):
            self._retire_cursor(cursor)
        for cursor in self.cursors:
            if forecast := cursor.create_forecast():
                forecast.replaced_ids.extend(self.retired_ids)
                self.retired_ids.clear()
                yield forecast

    def iterate_candidates(self, batch: Batch) -> Iterator[Candidate]:
        if batch.texts:
            yield from self._match_names(batch)
        elif len(batch.values):
            yield from self._match_known_map(batch)
            yield from self._match_patterns(batch)

    def add_cursor(
        self, candidate: Candidate, list_siblings: Callable[[Sequence], Iterable[Sequence]]
    ) -> Cursor | None:
        """Return None if the candidate is no better than the cursor that its reader has."""
        cursor = Cursor(self.history, candidate.column, candidate.pairs, candidate.step_bits)
        cursor.start_following()
        if len(self.history.space.sizes) > 1:
            for sibling in list_siblings(candidate.column.sequence):
                self.complete_cursor(cursor, sibling)
        steps = {step for _, step in candidate.pairs[-NAME_COUNT:]}
        rivals = [other for other in self.cursors if other.last_step in steps]
        if not cursor.is_useful and any(2 * cursor.error >= other.error for other in rivals):
            return None
        cursor.is_repeated = bool(
            self.previous and self.previous.is_finished and candidate.column.sequence.bounds != UNBOUNDED
        )
        for other in self.cursors.copy():
            if len(self.cursors) >= MAX_CURSOR_COUNT or not other.yield_streams(cursor):
                self._retire_cursor(other)
        self.cursors.append(cursor)
        self._accept_cursor(cursor)
        return cursor

    def complete_cursor(self, cursor: Cursor, sequence: Sequence) -> None:
        """Add `sequence`, whose bounds are those of the cursor's, if it explains another axis."""
        if sequence.value_encoding.content is Content.NAME:
            return
        for axis in self._list_open_axes(cursor):
            indexes = range(
                min(index for index, _ in cursor.pairs), max(index for index, _ in cursor.pairs) + 1
            )
            pairs = cursor.pairs[:-1] or cursor.pairs
            values = sequence.read_values(indexes)[[index - indexes.start for index, _ in pairs]]
            starts = get_starts([step for _, step in pairs], axis)
            axis_map = next(
                (
                    column.axis_map
                    for column in self._list_known_columns(cursor)
                    if column.axis_map.axis == axis
                ),
                None,
            )
            if axis_map is not None:
                lows, highs = axis_map.predict_ranges(values)
                is_match = ((lows <= starts) & (starts < highs)).mean() > 0.8
            else:
                scale, residuals = fit_line(values, starts)
                is_match = (
                    scale > 0
                    and get_quantile(np.abs(residuals), 0.8) <= RESIDUAL_MARGIN / 2 < np.ptp(starts) / 2
                )
            if is_match:
                cursor.add_column(Column(sequence, axis_map or AxisMap(self.history.space, axis)))
                if cursor in self.cursors:
                    self._accept_cursor(cursor)

    def _retire_cursor(self, cursor: Cursor) -> None:
        self.cursors.remove(cursor)
        self.retired_ids.append(cursor.forecast_id)

    def _list_known_columns(self, cursor: Cursor) -> list[Column]:
        is_restart = (
            self.previous
            and self.previous is not cursor
            and self.previous.columns[0].axis_map is cursor.columns[0].axis_map
        )
        return self.previous.columns if self.previous and is_restart else []

    def _list_open_axes(self, cursor: Cursor) -> set[int]:
        axes = {
            *cursor.list_missing_axes(),
            *(column.axis_map.axis for column in self._list_known_columns(cursor)),
        }
        return axes - {column.axis_map.axis for column in cursor.columns}

    def _accept_cursor(self, cursor: Cursor) -> None:
        if cursor.is_useful:
            self.previous = cursor
            for step in [*(step for _, step in cursor.pairs), *cursor.other_steps]:
                step.is_explained = True

    def _list_orders(self) -> list[list[Step]]:
        """A loop's steps are consecutive in a thread, in a process, or among all threads of a pool."""
        assert self.miss is not None
        history = self.history
        orders = [
            history.list_steps(stream=self.miss.stream),
            history.list_steps(pid=self.miss.pid),
            history.list_steps(),
        ]
        return [order for index, order in enumerate(orders) if order and order not in orders[:index]]

    def _get_patterns(self) -> list[Pattern]:
        if self._patterns is None:
            space = self.history.space
            self._patterns = []
            for steps in self._list_orders():
                # The first cell of a step that is still being read may be any of its cells.
                steps = steps[:-1] if space.merges_threads else steps
                axes = [
                    create_patterns(space, steps, axis, TIGHT_PATTERN_COUNT)
                    for axis in range(len(space.sizes))
                ]
                axes = sorted(filter(None, axes), key=lambda patterns: -patterns[0].step_bits)
                self._patterns += itertools.chain.from_iterable(axes[:2])
        return self._patterns

    def _match_patterns(self, batch: Batch) -> Iterator[Candidate]:
        for pattern in self._get_patterns():
            for index, is_reversed in pattern.find_seeds(batch.values, batch.ratios):
                sequence = batch.get_sequence(index, is_reversed)
                indexes = sequence.clip_indexes(-NEIGHBOR_COUNT, 2 * NEIGHBOR_COUNT)
                bits, pairs = pattern.score_values(sequence.read_values(indexes), indexes.start)
                if bits >= get_required_bits(sequence) + LOOSE_PENALTY_BITS * pattern.is_loose:
                    column = Column(sequence, AxisMap(self.history.space, pattern.axis))
                    yield Candidate(bits, column, pairs, pattern.step_bits)

    def _match_known_map(self, batch: Batch) -> Iterator[Candidate]:
        """A loop that restarts with other values has the same map, so one step can identify them."""
        if self.previous is None or self.previous.columns[0].sequence.value_encoding.content is Content.NAME:
            return
        axis_map = self.previous.columns[0].axis_map
        assert self.miss is not None
        start = self.miss.box[axis_map.axis][0]
        lows, highs = axis_map.predict_ranges(batch.values)
        indexes = np.flatnonzero((lows - axis_map.error <= start) & (start < highs + axis_map.error))
        is_reversed = self.previous.columns[0].sequence.stride < 0
        sequences = (batch.get_sequence(index) for index in indexes[: 16 * MAX_SEED_COUNT].tolist())
        for sequence in sorted(sequences, key=lambda other: -other.bounds.start)[: 2 * MAX_SEED_COUNT]:
            if is_reversed and sequence.bounds == UNBOUNDED:
                sequence = sequence.rebase(0, is_reversed)
            yield from self._score_restart(self.previous, Column(sequence, axis_map))

    def _score_restart(self, previous: Cursor, column: Column) -> Iterator[Candidate]:
        """Element 0 of the column's sequence is at the position of the missed step."""
        assert self.miss is not None
        sequence, axis_map, _ = column
        steps = self.history.list_steps(stream=self.miss.stream)
        steps = list(itertools.takewhile(lambda step: not step.is_explained, reversed(steps)))[::-1]
        if self.miss not in steps:
            return
        indexes = sequence.clip_indexes(-NEIGHBOR_COUNT, NEIGHBOR_COUNT)
        lows, highs = axis_map.predict_ranges(column.read_values(sequence, indexes))
        starts, row = get_starts(steps, axis_map.axis)[:, None], steps.index(self.miss)
        hits = (lows - axis_map.error <= starts) & (starts < highs + axis_map.error)
        gains = np.full(len(indexes), previous.step_bits)
        bits, pairs = extend_match(steps, range(row, row + 1), hits, gains, indexes.start)
        following = lows[-indexes.start :][: RECENT_STEP_COUNT // 2]
        if len(following) < 2 or not hits[row, -indexes.start]:
            return
        first_index = min(index for index, _ in pairs)
        before = lows[: first_index - indexes.start][-1:]
        is_loop_start = not ((before >= 0) & (before < self.history.space.sizes[axis_map.axis])).any()
        bits += previous.step_bits + LOOP_START_BITS * is_loop_start
        previous_sequence = previous.columns[0].sequence
        bits += SAME_ENCODING_BITS * (sequence.encoding == previous_sequence.encoding)
        bits += SAME_LENGTH_BITS * (len(sequence.bounds) == len(previous_sequence.bounds))
        # The array from which the loop's values were selected contains them too, but is denser.
        density_ratio = get_typical_jump(following) / get_typical_jump(
            get_starts([step for _, step in previous.pairs], axis_map.axis)
        )
        bits -= 3 * max(abs(math.log2(density_ratio)) - 1, 0) if density_ratio > 0 else math.inf
        if bits >= min(get_required_bits(sequence), MIN_CONTAINER_BITS + SAME_LENGTH_BITS):
            yield Candidate(bits, column, pairs, previous.step_bits)

    def _match_names(self, batch: Batch) -> Iterator[Candidate]:
        space = self.history.space
        if not isinstance(space, RankSpace):
            return
        for steps in self._list_orders():
            steps = steps[-NAME_COUNT:]
            paths = [step.path for step in steps]
            for cores in list_cores(paths) if len(steps) == NAME_COUNT else ():
                for index in [index for index, text in enumerate(batch.texts) if cores[0] in text][
                    :NEIGHBOR_COUNT
                ]:
                    for direction in (1, -1):
                        texts = batch.texts[index::direction][:NAME_COUNT]
                        if len(texts) == NAME_COUNT and (rule := find_name_rule(texts, paths, cores[0])):
                            sequence = batch.get_sequence(index, direction < 0)
                            names = NamedFiles(rule, space.get_finder())
                            column = Column(sequence, AxisMap(space, 0), names.read_ordinals)
                            yield Candidate(NAME_COUNT * NAME_BITS, column, list(enumerate(steps)), NAME_BITS)


def get_required_bits(sequence: Sequence) -> float:
    return MIN_RAW_BITS if sequence.bounds == UNBOUNDED else MIN_CONTAINER_BITS


def get_typical_jump(starts: Array) -> float:
    return 1 + get_quantile(np.abs(np.diff(starts))) if len(starts) > 1 else 1
