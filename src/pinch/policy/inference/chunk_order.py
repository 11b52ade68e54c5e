"""The order in which the chunks of an HDF5 dataset or of Zarr shards are read, and its continuation."""

import itertools
import math
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from pinch.policy.inference.protocol import MAX_FORECAST_EXTENTS, Forecast
from pinch.policy.inference.shifts import MIN_CONFIDENT_COUNT, Cell, Shift, find_shift
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import GridTarget

MAX_VISIT_COUNT = 1024
MERGED_VISIT_COUNT = 8  # A read of a chunk among this many last ones continues that visit.
RECENT_VISIT_COUNT = 32
MIN_SHIFT_SCORE = 4
MAX_FORECAST_CELL_COUNT = MAX_FORECAST_EXTENTS // 2
EAGER_SEARCH_COUNT = 32  # After this many searches without a result, the interval between them grows.
MAX_SEARCH_INTERVAL = 8  # In visits.


@dataclass(slots=True)
class Visit:
    cell: Cell
    stream: int
    is_predicted: bool | None  # As in Read.


class ChunkOrder:
    def __init__(self, target: GridTarget) -> None:
        self.target = target
        self._visits: deque[Visit] = deque(maxlen=MAX_VISIT_COUNT)
        self._visit_count = 0
        self._has_misprediction = False  # Since the last search.
        self._failure_count = 0
        self._next_search_count = 0  # The visit count from which a misprediction starts a search.
        self._extension_count = math.inf  # The visit count at which the forecast is extended.
        self._shift: Shift | None = None
        self._forecast_id = -1

    @property
    def is_accurate(self) -> bool:
        visits = itertools.islice(reversed(self._visits), RECENT_VISIT_COUNT)
        return sum(visit.is_predicted is False for visit in visits) <= RECENT_VISIT_COUNT // 4

    def add_cells(self, read: Read, cells: list[Cell]) -> None:
        for cell in cells:
            recent = itertools.islice(reversed(self._visits), MERGED_VISIT_COUNT)
            age = next((age for age, visit in enumerate(recent) if visit.cell == cell), None)
            if age is None:
                visit = Visit(cell, read.stream, read.is_predicted)
                self._visit_count += 1
            else:
                visit = self._visits[-1 - age]
                del self._visits[-1 - age]
                if not visit.is_predicted and read.is_predicted is not None:
                    visit.is_predicted = read.is_predicted
            self._visits.append(visit)
            self._has_misprediction |= visit.is_predicted is False and read.is_predicted is False

    def update_forecast(self, forecast_ids: Iterator[int]) -> Iterator[Forecast]:
        """Yield a forecast that replaces the last, if that one was wrong or nears its end."""
        is_wrong = self._has_misprediction and self._visit_count >= self._next_search_count
        if not (is_wrong or self._visit_count >= self._extension_count):
            return
        self._has_misprediction, self._extension_count = False, math.inf
        recent = list(itertools.islice(reversed(self._visits), 2 * RECENT_VISIT_COUNT))
        unexplained_count = sum(visit.is_predicted is not None for visit in recent)
        if self._forecast_id < 0 and 8 * unexplained_count < len(recent):
            return  # A trace explains nearly every read.
        stream_count = len({visit.stream for visit in recent})
        previous = self._shift
        shift = self._shift = find_shift([visit.cell for visit in self._visits], stream_count)
        if shift is None or shift.score < MIN_SHIFT_SCORE:
            self._failure_count += 1
            interval = min(self._failure_count // EAGER_SEARCH_COUNT, MAX_SEARCH_INTERVAL)
            self._next_search_count = self._visit_count + interval
            return
        self._failure_count = 0
        replaced_id, self._forecast_id = self._forecast_id, next(forecast_ids)
        cells = self._list_next_cells(shift)
        mapped = list(self.target.map_cells(cells)) if cells else []
        groups = [[extent for extent in extents if extent[2] > 0] for extents in mapped]
        interval = max(self._visit_count // 2, MIN_CONFIDENT_COUNT)  # Early fits may be coincidences.
        if not len(cells) == len(groups) < MAX_FORECAST_CELL_COUNT:
            interval = min(interval, len(groups) // 3 + 1)
        self._extension_count = self._visit_count + interval
        yield Forecast(
            self._forecast_id,
            [replaced_id],
            list(itertools.chain.from_iterable(groups)),
            sum(map(len, groups[: shift.confident_count])),
            3,
            previous is not None and (previous.axis, previous.distance) == (shift.axis, shift.distance),
            source="shift.chunks",
        )

    def _list_next_cells(self, shift: Shift) -> list[Cell]:
        size = self.target.grid_shape[shift.axis]
        rounds = (
            [cell for cell in cells if 0 <= cell[shift.axis] < size] for cells in shift.iterate_rounds()
        )
        cells = itertools.chain.from_iterable(itertools.takewhile(bool, rounds))
        return list(itertools.islice(cells, MAX_FORECAST_CELL_COUNT))
