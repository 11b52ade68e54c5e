"""Follows readers along a sequence that has explained their steps, and forecasts the next ones."""

import itertools
import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array
from pinch.policy.inference.protocol import MAX_FORECAST_EXTENTS, NO_STREAM, Forecast
from pinch.policy.inference.source import BLOCK_BYTES, Extent
from pinch.worker.lookahead.file_keys import FileKeys
from pinch.worker.lookahead.files import FileSpace, NameRule
from pinch.worker.lookahead.mapping import START, AxisMap, Sample
from pinch.worker.lookahead.matching import Pairs
from pinch.worker.lookahead.sequences import UNBOUNDED, Sequence
from pinch.worker.lookahead.spaces import Box, JoinedSpace, get_volume
from pinch.worker.lookahead.steps import MAX_MINOR_BYTES, Step, StepHistory, join_boxes, list_shared_paths

MIN_HORIZON, MAX_HORIZON = 128, 2048  # In steps ahead of the foremost reader.
MAX_SKIPPED_COUNT = 32  # Values that one reader may pass, because their data is cached or it filters them.
BACKWARD_COUNT = 256  # Other readers may be this far behind those that are known.
MAX_REFIT_INTERVAL = 512
MIN_SKIP_SAMPLE_COUNT = 24
SAMPLED_STEP_COUNT = 8  # Before each fit. Other steps that were forecast are only counted.
START_ERROR_WEIGHT = 8  # In skipped values, for a step that starts a whole length from its forecast.
CONFIDENT_STEP_COUNT = 32
SECTION_STEP_COUNT = 8
MAX_WASTE_FACTOR = 4

forecast_ids = itertools.count(1 << 32)  # Apart from those of the order of chunks.


class Column(NamedTuple):
    """The values that select the positions on one axis."""

    sequence: Sequence
    axis_map: AxisMap
    rule: NameRule | None = None  # If the sequence holds names.

    def read_values(self, indexes: range) -> Array:
        if self.rule is None:
            return self.sequence.read_values(indexes)
        names = list(map(self.rule.create_path, self.sequence.read_texts(indexes)))
        return np.array(self.axis_map.space.find_positions(names), np.float64)


class Cursor:
    def __init__(
        self, history: StepHistory, column: Column, pairs: Pairs, step_bits: float, is_ordered: bool
    ) -> None:
        self.is_ordered = is_ordered  # Otherwise the readers take the values in any order.
        self.model_columns: list[Column] = []  # The further columns of the loop that it restarts.
        self.history = history
        self.columns = [column]  # Their elements of equal index belong to one step.
        self.step_bits = step_bits
        self.pairs = pairs[-SECTION_STEP_COUNT * 4 :]
        self.other_steps: list[Step] = []  # What other readers had read of the sequence when it was found.
        self.is_repeated = False  # It restarts a loop that ran to the end of its sequence.
        self.file_keys: FileKeys | None = None  # In a joined space.
        self.forecast_id = -1
        self.step_count = len(pairs)
        self.step_extents: dict[int, list[Extent]] = {}  # Of the forecast, by index.
        self._positions = {step.stream: (index, step.number) for index, step in pairs}
        self._jumps: dict[int, int] = {}  # By stream: a distant match, which its next step must confirm.
        self._indexes = range(0)
        self._values = self._bounds = np.empty((0, 0))
        self._read_indexes = {index for index, _ in pairs}
        self._is_loaded = False  # `_indexes` end where the sequence does.
        self._forecast_indexes = range(0)
        self._forecast_stream: int | None = None
        self._section: Box = ()
        self._next_fit_count = self._next_replacement_count = 0
        self._is_outdated = True

    @property
    def last_step(self) -> Step:
        return self.pairs[-1][1]

    @property
    def is_finished(self) -> bool:
        return self.is_ordered and self._is_loaded and self._get_span().stop + 1 >= self._indexes.stop

    @property
    def is_pending(self) -> bool:
        """Whether no reader has begun its sequence. Its only pair is then a step of an earlier one."""
        return self.pairs[-1][0] < self.columns[0].sequence.bounds.start

    @property
    def remaining_count(self) -> int:
        return self.columns[0].sequence.bounds.stop - self._get_span().stop

    @property
    def error(self) -> float:
        return self.columns[0].axis_map.error

    @property
    def needs_file_keys(self) -> bool:
        return isinstance(self.history.space, JoinedSpace) and not (self.file_keys or self._list_paths())

    @property
    def is_useful(self) -> bool:
        """Whether its forecast of a step costs less than the miss that it avoids."""
        if self.needs_file_keys or self.columns[0].axis_map.is_blurred:
            return False
        is_cheap = (
            self.history.space.is_bytes and self.error <= self.history.space.miss_cost / MAX_WASTE_FACTOR
        )
        return is_cheap or self._estimate_used_share() >= 1 / MAX_WASTE_FACTOR

    def add_column(self, column: Column) -> None:
        self.columns.append(column)
        self.start_following()

    def replace_columns(self, column: Column) -> None:
        self.columns, self.model_columns = [column], []
        self.start_following()

    def list_preceding_pairs(self, sequence: Sequence, pairs: Pairs) -> Pairs:
        """If `pairs` continue its sequence, return its last pairs with the indexes of `sequence`."""
        own = self.columns[0].sequence
        shift = sequence.bounds.start - own.bounds.start
        is_same = own.owner_address and own.rebase(-shift) == sequence
        if not is_same or self.is_pending or any(index - shift in self._read_indexes for index, _ in pairs):
            return []
        is_next = 0 <= pairs[0][0] - shift - self._get_span().stop <= MAX_SKIPPED_COUNT
        return [(index + shift, step) for index, step in self.pairs[-SECTION_STEP_COUNT:]] * is_next

    def read_keys(self, pairs: Pairs) -> Array:
        """Return the numbers that the first sequence itself holds for the steps of `pairs`."""
        indexes = np.array([index for index, _ in pairs])
        keys: Array = self.columns[0].sequence.read_keys(range(indexes.min(), indexes.max() + 1))[
            indexes - indexes.min()
        ]
        return keys

    def start_following(self) -> None:
        """Read the values around the matched steps, and find the positions of the other readers."""
        span = self._get_span()
        start = min(
            span.start - BACKWARD_COUNT * (len(self.history.list_streams()) > 1),
            *(index for index, _ in self.pairs),
        )
        self._indexes = range(first := max(start, self.columns[0].sequence.bounds.start), first)
        self._values, self._is_loaded = np.empty((len(self.columns), 0)), False
        self._read_more_values(
            span.stop + MIN_HORIZON + BACKWARD_COUNT * (len(self.history.list_streams()) > 1)
        )
        for row, column in enumerate(self.columns):
            known_steps = {sample.step for sample in column.axis_map.samples}
            for index, step in self.pairs:
                if step not in known_steps and index in self._indexes:
                    self._add_sample(row, index, step)
        self._fit_maps(refits=any(column.axis_map.is_stale for column in self.columns))
        own_streams = set(self._positions)
        for step in self.history.list_steps(0 if self.is_pending else BACKWARD_COUNT):
            if step.stream not in own_streams and not step.is_explained and self.follow_step(step):
                self.other_steps.append(step)
        self._is_outdated = True

    def follow_step(self, step: Step) -> bool:
        """Return whether one of the next values explains `step`."""
        mask = np.ones(len(self._indexes), bool)
        for column, (_, _, lows, highs) in zip(self.columns, self._bounds, strict=True):
            start, stop = step.box[column.axis_map.axis]
            if column.axis_map.side == START:
                mask &= (lows < stop) & (highs > start)
        if self.file_keys:
            for rank in np.flatnonzero(mask).tolist():
                mask[rank] = self.file_keys.get_path(self._indexes[rank]) in (None, step.path)
        if not self.is_ordered:
            return bool(mask.any()) and self._add_pair(self._indexes[int(mask.argmax())], step)
        position = self._positions.get(step.stream)
        expected = position[0] + 1 if position else self._get_span().stop
        is_shared = len(self._positions) > 1 or position is None
        if self.is_finished and not is_shared:  # A match with an earlier value is a step of the next loop.
            mask[: max(expected - 1 - self._indexes.start, 0)] = False
        best_index, best_distance, best_cost = 0, np.inf, np.inf
        jump_index = self._jumps.pop(step.stream, None)
        if jump_index is not None and mask[max(jump_index - self._indexes.start, 0) :][1:3].any():
            expected = jump_index + 1
            self._read_indexes.add(jump_index)
        indexes = np.flatnonzero(mask) + self._indexes.start
        for index in np.sort(indexes[np.abs(indexes - expected).argsort()[:MAX_SKIPPED_COUNT]]).tolist():
            distance = abs(index - expected) + MAX_SKIPPED_COUNT * 3 // 4 * (index in self._read_indexes)
            is_near = distance <= MAX_SKIPPED_COUNT or (is_shared and index not in self._read_indexes)
            if is_near and (cost := distance + self._weigh_start_error(index, step)) < best_cost:
                best_index, best_distance, best_cost = index, distance, cost
        if best_distance == np.inf:
            return False
        if best_distance > (MAX_SKIPPED_COUNT if position else 0) and expected - 1 != jump_index:
            # A permutation has a value for every step, also for those of another loop.
            self._jumps[step.stream] = best_index
            return not step.is_missed
        return self._add_pair(best_index, step)

    def note_growth(self) -> None:
        """Its last step has missed beyond the forecast, so fit again."""
        if isinstance(self.history.space, FileSpace) and self.step_count >= self._next_replacement_count:
            self._is_outdated = True  # The parts of the files that it names have changed.
        if not SECTION_STEP_COUNT <= self.step_count < self._next_replacement_count:
            self._next_fit_count = 0

    def get_skip_position(self, stream: int) -> int | None:
        """Return the index of the last step of `stream`, unless the maps need its next step as a sample."""
        is_fitted = len(self.columns[0].axis_map.samples) >= MIN_SKIP_SAMPLE_COUNT
        may_skip = (
            is_fitted and self.is_ordered and self.step_count + SAMPLED_STEP_COUNT < self._next_fit_count
        )
        return self._positions[stream][0] if may_skip and stream in self._positions else None

    def skip_step(self, stream: int, index: int) -> None:
        """Count a step that has read its forecast."""
        self._read_indexes.add(index)
        self._positions[stream] = index, self.history.step_count
        self.history.step_count += 1
        self.step_count += 1

    def _weigh_start_error(self, index: int, step: Step) -> float:
        """Where ranges overlap, the values that an earlier step has covered also match."""
        if not self.history.space.is_bytes:
            return 0
        start, stop = self._bounds[0, :2, index - self._indexes.start].tolist()
        return START_ERROR_WEIGHT * min(abs(step.box[0][0] - float(start)) / max(float(stop - start), 1), 1)

    def _add_pair(self, index: int, step: Step) -> bool:
        if self.is_pending:
            self.pairs, self._positions = [], {}
        if index not in self._read_indexes:
            for row in range(len(self.columns)):
                self._add_sample(row, index, step)
        if self.file_keys and self.file_keys.get_path(index) is None:
            self._is_outdated |= self.file_keys.add_path(index, step.path)
        self._read_indexes.add(index)
        self._positions[step.stream] = index, step.number
        self.pairs = [*self.pairs[1 - SECTION_STEP_COUNT * 4 :], (index, step)]
        self.step_count += 1
        if step.is_missed and self.step_count >= self._next_replacement_count:
            self._is_outdated, self._next_fit_count = True, 0
        return True

    def is_interleaved(self, other: "Cursor") -> bool:
        """Whether it has followed the reader of `other`, a new cursor, between the steps of that one."""
        _, number = self._positions.get(other.last_step.stream, (0, -1))
        numbers = [step.number for _, step in other.pairs[-SECTION_STEP_COUNT // 2 :]]
        return len(self._section) == 1 and self.is_useful and number > numbers[0] and number not in numbers

    def yield_streams(self, other: "Cursor") -> bool:
        """Give up the streams that `other` follows. Return whether any remain."""
        positions = {
            stream: item for stream, item in self._positions.items() if stream not in other._positions
        }
        self._positions = positions or self._positions
        return bool(positions)

    def is_abandoned(self) -> bool:
        idle_count = self.history.step_count - max(number for _, number in self._positions.values())
        if self.is_pending:  # Its only step is older than it, and each reader may have to finish a task.
            return idle_count > MAX_HORIZON
        return idle_count > (MAX_SKIPPED_COUNT if self.is_finished else MAX_HORIZON // 4)

    def create_forecast(self, has_rivals: bool) -> Forecast | None:
        """Return a forecast that extends or replaces the last one, if one is due.

        With `has_rivals`, other readers follow other sequences, so their reads must not confirm this one.
        """
        stream = None
        if has_rivals and len(self._positions) == 1 and not self.history.space.merges_threads:
            stream = NO_STREAM if self.is_pending else next(iter(self._positions))
        forecast = self._extend_forecast()
        if forecast is None and stream != self._forecast_stream and not self._is_outdated:
            forecast = Forecast(self.forecast_id, [], [], 0, 0, True)
        if forecast is None:
            return None
        self._forecast_stream = stream
        return forecast._replace(stream=stream)

    def _extend_forecast(self) -> Forecast | None:
        span = self._get_span()
        horizon = min(max(4 * self.step_count, MIN_HORIZON * (1 + 3 * self.is_repeated)), MAX_HORIZON) + len(
            span
        )
        if self.step_count >= self._next_fit_count:
            self._fit_maps(refits=True)
        if not self._is_loaded and self._indexes.stop < span.stop + horizon // 2:
            self._drop_values(span.start - BACKWARD_COUNT)
            self._read_more_values(span.stop + horizon)
            self._predict_bounds()
        start = span.start if self._is_outdated else max(self._forecast_indexes.stop, span.start)
        if (
            self._is_outdated
            and self.last_step.is_missed
            and self.pairs[-1][0] == start - 1 >= self._indexes.start
        ):
            start -= 1  # Its reader is waiting for the first part of the step, and needs the rest next.
        stop = min(span.stop + horizon, self._indexes.stop)
        if start >= stop or start > span.stop + horizon // 2 or not self.is_useful:
            return None
        extents, ends, stop = self._map_steps(range(start, stop))
        if stop == start or not (extents or self._is_outdated):
            self._forecast_indexes = range(self._forecast_indexes.start, stop)
            return None
        replaced_ids = []
        if self._is_outdated:
            replaced_ids, self.forecast_id = [self.forecast_id], next(forecast_ids)
        self._forecast_indexes, self._is_outdated = range(span.start, stop), False
        confident_count = len(span) + (
            MAX_HORIZON if self.is_repeated else CONFIDENT_STEP_COUNT * (1 + self.is_pending)
        )
        extents_per_step = -(-len(extents) // max(len(ends), 1))
        reorder_count = (2 * extents_per_step + 2) + 2 * extents_per_step * len(span)
        return Forecast(
            self.forecast_id,
            replaced_ids,
            extents,
            max(ends[:confident_count], default=0),
            reorder_count,
            True,
            "lookahead",
            self._estimate_used_share() * self._estimate_read_share(),
            self.is_ordered,
        )

    def _list_paths(self) -> list[str]:
        return list_shared_paths(self.history.list_steps(stream=self.last_step.stream))

    def _estimate_used_share(self) -> float:
        """Return the share of a step's forecast that the step reads."""
        maps = [column.axis_map for column in self.columns if column.axis_map.side == START]
        if self.history.space.is_bytes:
            return (maps[0].length + BLOCK_BYTES) / (maps[0].length + BLOCK_BYTES + maps[0].error)
        lengths = {axis_map.axis: axis_map.length + axis_map.error for axis_map in maps}
        volume = math.prod(
            lengths.get(axis, stop - start) for axis, (start, stop) in enumerate(self._section)
        )
        volumes = sorted(get_volume(step.box) for _, step in self.pairs)
        return min(volumes[len(volumes) * 3 // 4] / max(volume, 1), 1)

    def _estimate_read_share(self) -> float:
        """Return the share of the passed values that had a step. A condition in the loop skips others."""
        indexes = range(max(min(self._read_indexes, default=0), self._indexes.start), self._get_span().start)
        read_count = sum(index in indexes for index in self._read_indexes)
        return max((read_count + 1) / (len(indexes) + 1), 1 / MAX_WASTE_FACTOR) if self.is_ordered else 1

    def _get_span(self) -> range:
        """Return the indexes from the hindmost reader's next value to the foremost reader's."""
        if not self.is_ordered:
            return self.columns[0].sequence.bounds
        newest_number = max(number for _, number in self._positions.values())
        idle_streams = [
            stream
            for stream, (_, number) in self._positions.items()
            if number < newest_number - MAX_HORIZON // 4
        ]
        for stream in idle_streams:
            del self._positions[stream]
        indexes = [index + 1 for index, _ in self._positions.values()]
        return range(min(indexes), max(indexes))

    def _add_sample(self, row: int, index: int, step: Step) -> None:
        value, next_value = [*self._values[row, index - self._indexes.start :][:2].tolist(), np.nan][:2]
        if value == value:  # Not NaN.
            self.columns[row].axis_map.add_sample(Sample(value, next_value, step))

    def _fit_maps(self, refits: bool) -> None:
        self._next_fit_count = self.step_count + min(
            max(len(self.columns[0].axis_map.samples), self.step_count, 4), MAX_REFIT_INTERVAL
        )
        self._next_replacement_count = self.step_count + min(self.step_count // 8, CONFIDENT_STEP_COUNT) + 2
        for column in self.columns * refits:
            if not column.axis_map.is_settled:
                column.axis_map.fit_samples()
        old_bounds, old_section = self._bounds, self._section
        steps = [step for _, step in self.pairs[-SECTION_STEP_COUNT:]]
        self._section = steps[-1].box
        for step in steps:
            self._section = join_boxes(self._section, step.box)
        self._predict_bounds()
        if old_bounds.shape == self._bounds.shape:
            change = np.nan_to_num(np.abs(old_bounds - self._bounds)[:, :2]).max(initial=0)
            self._is_outdated |= bool(change >= (BLOCK_BYTES // 4 if self.history.space.is_bytes else 1))
            axes = set(range(len(old_section))) - {column.axis_map.axis for column in self.columns}
            self._is_outdated |= any(old_section[axis] != self._section[axis] for axis in axes)

    def _predict_bounds(self) -> None:
        """For each column and value: the start and the stop of its range, and both with their slack."""
        rows = []
        for column, values in zip(self.columns, self._values, strict=True):
            (starts, stops), slacks = (
                column.axis_map.predict_ranges(values),
                column.axis_map.predict_slacks(values),
            )
            rows.append([starts, stops, starts - slacks, stops + slacks])
        self._bounds = np.array(rows)

    def _read_more_values(self, stop: int) -> None:
        indexes = self.columns[0].sequence.clip_indexes(self._indexes.stop, stop)
        values = np.array([column.read_values(indexes) for column in self.columns])
        self._values = np.concatenate([self._values, values], axis=1)
        self._indexes = range(self._indexes.start, self._indexes.stop + len(indexes))
        self._is_loaded = self._indexes.stop >= self.columns[0].sequence.bounds.stop

    def _drop_values(self, start: int) -> None:
        count = max(start - self._indexes.start, 0)
        self._values, self._indexes = self._values[:, count:], self._indexes[count:]
        self._read_indexes = {index for index in self._read_indexes if index >= start}
        self.step_extents = {index: item for index, item in self.step_extents.items() if index >= start}

    def _map_steps(self, indexes: range) -> tuple[list[Extent], list[int], int]:
        """Return the unread steps' extents, their count after each step, and the first index left out."""
        space, offsets = self.history.space, (0, *self.history.grouping.offsets)
        part = slice(indexes.start - self._indexes.start, indexes.stop - self._indexes.start)
        sides = np.array([[side] * len(indexes) for side in self._section], np.float64)
        for column, bounds in zip(self.columns, self._bounds, strict=True):
            axis, side = column.axis_map.axis, column.axis_map.side
            sides[axis, :, side:] = bounds[side:2, part].T.clip(0, space.sizes[axis])
        is_valid: Array = (sides[..., 0] < sides[..., 1]).min(axis=0)
        if self.columns[0].sequence.bounds == UNBOUNDED and not is_valid.all():
            # What follows a raw array is rarely in range.
            count = int(is_valid.argmin())
            is_valid[count:] = False
            self._indexes, self._is_loaded = self._indexes[: part.start + count], True
            self._values, self._bounds = (
                self._values[:, : len(self._indexes)],
                self._bounds[..., : len(self._indexes)],
            )
        read_indexes = self._read_indexes - {self.pairs[-1][0]} if self.is_ordered else self._read_indexes
        ranks = [rank for rank in np.flatnonzero(is_valid).tolist() if indexes[rank] not in read_indexes]
        volume = 1 if space.is_bytes else get_volume(self.last_step.box)
        count = min(len(ranks), MAX_FORECAST_EXTENTS // (volume * len(offsets)) + 1)
        boxes = [
            tuple((start + offset, stop + offset) for start, stop in box)
            for box in sides[:, ranks[:count]].astype(np.int64).transpose(1, 0, 2).tolist()
            for offset in offsets
        ]
        extents: list[Extent] = []
        small_extents: set[Extent] = set()  # A library keeps the nodes of its chunk index.
        ends: list[int] = []
        if isinstance(space, JoinedSpace) and self.file_keys:
            paths = [self.file_keys.get_path(indexes[rank]) for rank in ranks[:count] for _ in offsets]
            groups: Iterable[list[Extent]] = space.map_member_boxes(paths, boxes)
        elif isinstance(space, JoinedSpace):
            paths = [*self._list_paths()]
            groups = ([*itertools.chain(*space.map_member_boxes(paths, [box] * len(paths)))] for box in boxes)
        else:
            groups = space.map_boxes(boxes) if boxes else ()
        for box_count, box_extents in enumerate(groups, 1):
            extents += [extent for extent in box_extents if extent not in small_extents]
            if len(box_extents) > 1:
                small_extents.update(extent for extent in box_extents[:-1] if extent[2] <= MAX_MINOR_BYTES)
            if not box_count % len(offsets):
                self.step_extents[indexes[ranks[len(ends)]]] = extents[ends[-1] if ends else 0 :]
                ends.append(len(extents))
                if len(extents) >= MAX_FORECAST_EXTENTS:
                    break
        return extents, ends, indexes[ranks[len(ends)]] if len(ends) < len(ranks) else indexes.stop
