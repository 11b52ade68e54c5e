"""The arrays that an analysis seeks in, as coordinates that map to and from byte ranges."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

from pinch.policy.inference.shifts import Cell as Cell
from pinch.policy.inference.source import Extent

MIN_TARGET_BYTES = 1 << 20
MAX_RECENT_ROW_COUNT = 512
COLUMNS_SUFFIX = "[:, i]"


@dataclass(eq=False)
class LinearTarget:
    """Uncompressed data. Positions are bytes from its start."""

    path: str
    name: str
    size: int
    row_bytes: int  # 0 if unknown.
    map_range: Callable[[int, int], Iterable[Extent]]  # (start, stop)
    rates: tuple[float, ...] = ()  # Numbers in its metadata that may be rows per unit of an index.


@dataclass(eq=False)
class GridTarget:
    """Chunks that are read whole. Positions are elements."""

    path: str
    name: str
    shape: tuple[int, ...]
    chunk_shape: tuple[int, ...]
    map_cells: Callable[[list[Cell]], Iterator[list[Extent]]]  # One list for each cell. It may stop early.
    rates: tuple[float, ...] = ()
    is_packed: bool = True  # A file holds several chunks, so the agent cannot tell their coordinates.
    names: tuple[str, ...] = ()  # Of the cells, if they are the members of a group.

    @property
    def grid_shape(self) -> tuple[int, ...]:
        return count_cells(self.shape, self.chunk_shape)


Target = LinearTarget | GridTarget
# What a read touches: a (start, stop) range of a LinearTarget, or cells of a GridTarget.
Location = tuple[LinearTarget, tuple[int, int]] | tuple[GridTarget, list[Cell]]


def count_cells(shape: tuple[int, ...], chunk_shape: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(-(-length // chunk) for length, chunk in zip(shape, chunk_shape, strict=True))


class ContiguousArray:
    """An uncompressed array, or a whole file, in one range of bytes.

    An array with long rows, such as channels by samples, is two targets: one for choosing rows, and one for
    choosing the same columns of several rows.
    """

    def __init__(
        self,
        path: str,
        name: str,
        origin: int,
        shape: tuple[int, ...],
        item_bytes: int,
        rates: tuple[float, ...] = (),
    ) -> None:
        """`item_bytes` is 0 if the structure is unknown. `shape` then holds the size in bytes."""
        self._path = path
        self._origin = origin
        self._recent_rows: dict[int, None] = {}
        row_bytes = math.prod(shape[1:]) * item_bytes
        self._rows = LinearTarget(path, name, shape[0] * (row_bytes or 1), row_bytes, self._map_rows, rates)
        self._columns = None
        if row_bytes >= MIN_TARGET_BYTES // 4:
            self._columns = LinearTarget(
                path, name + COLUMNS_SUFFIX, row_bytes, row_bytes // shape[1], self._map_columns, rates
            )

    def locate(self, offset: int, length: int) -> list[Location]:
        start = offset - self._origin
        if self._rows.size < MIN_TARGET_BYTES or not 0 <= start < self._rows.size:
            return []
        locations: list[Location] = [(self._rows, (start, start + length))]
        if self._columns is not None and length < self._columns.size // 4:
            row, start = divmod(start, self._columns.size)
            self._recent_rows.pop(row, None)
            self._recent_rows[row] = None
            if len(self._recent_rows) > MAX_RECENT_ROW_COUNT:
                del self._recent_rows[next(iter(self._recent_rows))]
            locations.append((self._columns, (start, start + length)))
        return locations

    def _map_rows(self, start: int, stop: int) -> list[Extent]:
        return [(self._path, self._origin + start, stop - start)]

    def _map_columns(self, start: int, stop: int) -> list[Extent]:
        row_bytes = self._rows.row_bytes
        return [
            (self._path, self._origin + row * row_bytes + start, stop - start)
            for row in sorted(self._recent_rows)
        ]


def select_rates(values: Iterable[object]) -> tuple[float, ...]:
    return tuple(float(value) for value in values if isinstance(value, int | float) and 1 < value < 1e7)[:4]
