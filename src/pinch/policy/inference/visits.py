"""The recent reads of one target, as intervals along one coordinate."""

import dataclasses
import itertools
import math
from collections import deque

import numpy as np

from pinch.policy.inference.columns import Array, get_distinct, get_quantile
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import Cell, GridTarget, LinearTarget

MAX_VISIT_COUNT = 256
MAX_CELL_COUNT = 1024
SCORED_VISIT_COUNT = 32
NEIGHBOR_AGES = 8
MIN_JOINED_CELLS = 4
MAX_MISPREDICTION_COUNT = 4  # For one visit that keeps growing.
MAX_MINOR_BYTES = 8 << 10
PAGE_BYTES = 4096
UNCOVERED = -1
MAX_CACHED_VISIT_COUNT = 2048
CACHED = MAX_VISIT_COUNT  # The age of a position that was read long ago, and may be in the page cache.
ALL_AXES = -1  # The axis of a view whose positions number the cells of a grid.


@dataclasses.dataclass(slots=True)
class Visit:
    """Adjacent reads by one stream, or the reads of one cell."""

    start: int
    stop: int
    stream: int
    is_predicted: bool | None
    cell: Cell = ()
    misprediction_count: int = 0

    def touches(self, start: int, stop: int) -> bool:
        return start <= self.stop and self.start <= stop

    def merge(self, other: "Visit") -> None:
        self.start, self.stop = min(self.start, other.start), max(self.stop, other.stop)
        if not self.is_predicted and other.is_predicted is not None:
            self.is_predicted = other.is_predicted


class View:
    """Visits by age: the newest has age 0."""

    def __init__(
        self, visits: list[Visit], stream: int, axis: int, size: int, row_size: int, cell_size: int
    ) -> None:
        """`row_size` is the positions per row, or 0 if unknown. `cell_size` is 0 for a LinearTarget."""
        self.stream = stream  # The stream whose next reads are sought.
        self.visits = visits
        self.axis = axis
        self.size = size
        self.row_size = row_size
        self.cell_size = cell_size
        self.starts = np.array([visit.start for visit in visits], np.float64)
        self.stops = np.array([visit.stop for visit in visits], np.float64)
        self._edges = get_distinct(np.concatenate([self.starts, self.stops]))
        self._ages = np.full(len(self._edges) + 1, UNCOVERED, np.int16)
        bounds = zip(self._edges.searchsorted(self.starts), self._edges.searchsorted(self.stops), strict=True)
        for age, (low, high) in reversed(list(enumerate(bounds))):
            self._ages[low + 1 : high + 1] = age
        self.scored_count = min(len(visits), SCORED_VISIT_COUNT)
        starts, stops = self.starts[: self.scored_count], self.stops[: self.scored_count]
        lengths = stops - starts
        self.is_major = (lengths > MAX_MINOR_BYTES) | (16 * lengths >= get_quantile(lengths, 0.75))
        self.visit_length = get_quantile(lengths[self.is_major])
        self.is_paged = not cell_size and not np.any(starts % PAGE_BYTES)
        self.gain_bits = self._estimate_gain(starts[self.is_major], stops[self.is_major])
        self._is_neighbor = self._find_neighbors()
        streams = np.array([visit.stream for visit in visits[: self.scored_count]])
        self.stream_count = len(get_distinct(streams))
        self.is_own = streams == stream
        self.position = float(starts[self.is_own.argmax()])  # Where that stream has last read.
        # The visits that a hypothesis must explain. Other streams may follow other groups, and a visit that
        # the page cache has cut short may not contain its anchor.
        self.is_required = self.is_major & self.is_own & ~self._is_neighbor.any(axis=1)
        if self.is_paged:
            self.is_required &= lengths > 0.75 * self.visit_length

    def get_ages(self, positions: Array) -> Array:
        """Return the age of the newest visit that covers each position, or UNCOVERED."""
        ages: Array = self._ages[self._edges.searchsorted(positions, "right")]
        return ages

    def estimate_spacing(self) -> tuple[int, int]:
        """Return the largest step, and its phase, at which the recent visits start."""
        starts = self.starts[: self.scored_count][self.is_major].astype(np.int64)
        # The oldest visit may be a header.
        spacing = int(np.gcd.reduce((starts[:-1] if len(starts) > 3 else starts) - starts[0]))
        return spacing, int(starts[0]) % max(spacing, 1)

    def get_focus(self, has_misprediction: bool) -> Array:
        """Return the ages at which a hypothesis may end."""
        count = min(self.scored_count, NEIGHBOR_AGES)
        is_focus = (self.is_major & (self.is_own | bool(self.cell_size)))[:count]
        if has_misprediction:
            # If the newest visit was predicted, the reader has moved on along its sequence.
            is_newest = (is_focus.cumsum() == 1) & bool(self.visits[int(is_focus.argmax())].is_predicted)
            is_focus &= is_newest | [visit.is_predicted is False for visit in self.visits[:count]]
        is_focus &= is_focus.cumsum() <= 3
        return np.flatnonzero(is_focus | self._is_neighbor[:count, :count][is_focus].any(axis=0))

    def get_runs(self, positions: Array) -> tuple[Array, Array]:
        """Return the bounds of the unbroken coverage around each covered position."""
        gaps = np.flatnonzero(self._ages == UNCOVERED)
        following = gaps.searchsorted(self._edges.searchsorted(positions, "right")).clip(1, len(gaps) - 1)
        return self._edges[gaps[following - 1]], self._edges[gaps[following] - 1]

    def _estimate_gain(self, starts: Array, stops: Array) -> float:
        """Return the entropy of a visit's position, given only how dense the visits are."""
        order = starts.argsort()
        gaps = (starts[order][1:] - stops[order][:-1]).clip(0)
        if not gaps.any():
            return 0.0 if len(gaps) else math.log2(1 + min(self.size / self.visit_length, 8))
        mean_gap = float(gaps.clip(0, 4 * get_quantile(gaps[gaps > 0], 0.7)).mean())
        return math.log2(1 + math.e * mean_gap / self.visit_length)

    def _find_neighbors(self) -> Array:
        """Return which pairs of cells may belong to one window, being close in time and adjacent."""
        ages = np.arange(self.scored_count)
        if not self.cell_size:
            return np.zeros((len(ages), len(ages)), bool)
        cells = np.array([visit.cell for visit in self.visits[: len(ages)]])
        if self.axis != ALL_AXES:
            cells = cells[:, [self.axis]]
        is_adjacent = np.abs(cells[:, None] - cells).max(axis=2) == 1
        is_neighbor: Array = is_adjacent & (np.abs(ages[:, None] - ages) < NEIGHBOR_AGES)
        return is_neighbor


def join_cells(cells: list[Visit]) -> list[Visit]:
    """If nearly every window spans several cells, return one visit for each run of them, newest first."""
    runs: list[tuple[int, Visit]] = []
    for age, cell in sorted(enumerate(cells), key=lambda item: item[1].start):
        if runs and runs[-1][1].stop == cell.start:
            runs[-1][1].merge(cell)
            runs[-1] = min(runs[-1][0], age), runs[-1][1]
        else:
            runs.append((age, dataclasses.replace(cell)))
    lengths = sorted(run.stop - run.start for _, run in runs)
    if len(runs) < 2 or lengths[(len(runs) + 1) // 4] < MIN_JOINED_CELLS * (cells[0].stop - cells[0].start):
        return cells
    return [run for _, run in sorted(runs, key=lambda item: item[0])]


class History:
    def __init__(self, target: LinearTarget | GridTarget) -> None:
        self.target = target
        self.visit_count = 0
        self.visits: deque[Visit] = deque(
            maxlen=MAX_VISIT_COUNT if isinstance(target, LinearTarget) else MAX_CELL_COUNT
        )
        self.stream = 0
        self._new_visits: list[Visit] = []
        self._old_ranges = np.zeros((MAX_CACHED_VISIT_COUNT, 2))

    def add_read(self, read: Read, position: tuple[int, int] | list[Cell]) -> None:
        if isinstance(position, tuple):
            self._add_visit(Visit(*position, read.stream, read.is_predicted))
        else:
            for cell in position:
                self._add_visit(Visit(0, 0, read.stream, read.is_predicted, cell))

    def take_misprediction(self) -> bool:
        """Return whether a visit since the last call was wholly unpredicted, and turn to its stream."""
        visits, self._new_visits = self._new_visits, []
        minor_length = self._get_minor_length()
        visits = [visit for visit in visits if visit.cell or visit.stop - visit.start > minor_length]
        mispredicted = [
            visit
            for visit in visits
            if visit.is_predicted is False and visit.misprediction_count < MAX_MISPREDICTION_COUNT
        ]
        for visit in mispredicted:
            visit.misprediction_count += 1
        if visits:
            self.stream = (mispredicted or visits)[-1].stream
        return bool(mispredicted)

    def mark_cached(self, ages: Array, positions: Array) -> None:
        """Set the age CACHED where only a visit older than a view's covers a position."""
        if self.visit_count > MAX_VISIT_COUNT:
            starts, stops = self._old_ranges[self._old_ranges[:, 0].argsort()].T
            reaches = np.concatenate([[-np.inf], np.maximum.accumulate(stops)])
            ages[(positions < reaches[starts.searchsorted(positions, "right")]) & (ages == UNCOVERED)] = (
                CACHED
            )

    def get_axes(self) -> list[int]:
        """Return the axes along which the recent visits differ."""
        if isinstance(self.target, LinearTarget):
            return [0]
        cells = [visit.cell for visit in self.visits]
        axes = [axis for axis, indexes in enumerate(zip(*cells, strict=True)) if len(set(indexes)) > 1]
        return [*axes, ALL_AXES] if len(axes) > 1 else axes

    def create_view(self, axis: int) -> View:
        target = self.target
        if isinstance(target, LinearTarget):
            return View(self._order_visits(), self.stream, 0, target.size, target.row_bytes, 0)
        is_flat = axis == ALL_AXES
        cell_size = 1 if is_flat else target.chunk_shape[axis]
        strides = [math.prod(target.grid_shape[other + 1 :]) for other in range(len(target.shape))]
        visits: dict[int, Visit] = {}
        for visit in reversed(self.visits):
            index = sum(map(int.__mul__, visit.cell, strides)) if is_flat else visit.cell[axis]
            if index not in visits:
                start = index * cell_size
                visits[index] = Visit(start, start + cell_size, visit.stream, visit.is_predicted, visit.cell)
        cells = list(visits.values())
        size = math.prod(target.grid_shape) if is_flat else target.shape[axis]
        cells = (cells if is_flat else join_cells(cells))[:MAX_VISIT_COUNT]
        return View(cells, self.stream, axis, size, 1, cell_size)

    def _order_visits(self) -> list[Visit]:
        """Return the visits newest first, but those that say little about the stream after the others."""
        minor_length = self._get_minor_length()
        # Streams that are predicted run much faster, and would crowd out one that is not.
        has_own_history = sum(visit.stream == self.stream for visit in self.visits) > 1

        def is_informative(visit: Visit) -> bool:
            is_other = has_own_history and visit.stream != self.stream and visit.is_predicted is not False
            return visit.stop - visit.start > minor_length and not is_other

        return sorted(self.visits, key=is_informative)[::-1]

    def _get_minor_length(self) -> int:
        """Return the length up to which a visit is metadata, such as the tags between TIFF pages."""
        lengths = sorted(visit.stop - visit.start for visit in itertools.islice(reversed(self.visits), 96))
        return min(lengths[-3] // 16, MAX_MINOR_BYTES) if len(lengths) > 3 else 0

    def _add_visit(self, visit: Visit) -> None:
        is_new = True
        for age in reversed(range(min(len(self.visits), NEIGHBOR_AGES))):
            other = self.visits[-1 - age]
            is_same_reader = other.stream == visit.stream or bool(visit.cell)
            if is_same_reader and other.cell == visit.cell and other.touches(visit.start, visit.stop):
                del self.visits[-1 - age]
                other.merge(visit)
                visit, is_new = other, False
        if len(self.visits) == self.visits.maxlen:
            self._old_ranges[self.visit_count % MAX_CACHED_VISIT_COUNT] = (
                self.visits[0].start,
                self.visits[0].stop,
            )
        self.visits.append(visit)
        self.visit_count += is_new
        if not self._new_visits or self._new_visits[-1] is not visit:
            self._new_visits.append(visit)
