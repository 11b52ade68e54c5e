"""Index columns, and bounded pages of their rows."""

from collections import OrderedDict
from collections.abc import Callable, Hashable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
RowReader = Callable[[int, int], Array]

PAGE_ROWS = 1 << 16
MIN_ROW_COUNT = 4
MAX_MATRIX_WIDTH = 16
MAX_FIELD_COUNT = 64
MAX_LABEL_BYTES = 32
MAX_GROUP_COUNT = 4096
LARGE_CACHE_BYTES = 3 << 19
SMALL_CACHE_BYTES = 1 << 19
SMALL_ITEM_BYTES = 16 << 10
ITEM_OVERHEAD_BYTES = 1024


@dataclass(eq=False)
class Column:
    path: str  # A file, or the directory of a Zarr array. Empty for the row number.
    name: str
    row_count: int
    is_numeric: bool
    read: RowReader
    first_values: dict[int, float] = field(default_factory=dict)

    def read_values(self, start: int, stop: int) -> Array:
        """Return NaN for rows that cannot be decoded, so that the other columns still serve."""
        try:
            return self.read(start, stop).reshape(stop - start)
        except Exception:  # Decoders raise anything on malformed content.
            return np.full(stop - start, np.nan, np.float32)

    def get_value(self, row: int) -> float:
        if row not in self.first_values:
            self.first_values[row] = float(self.read_values(row, row + 1)[0])
        return self.first_values[row]


class Groups(NamedTuple):
    """A page's rows, sorted by label and then by row."""

    labels: Array
    starts: Array  # Each label's first index in `rows`.
    rows: Array


def is_index_shape(shape: tuple[int, ...], dtype: np.dtype[Any]) -> bool:
    if len(shape) == 2:
        return min(shape) <= MAX_MATRIX_WIDTH and max(shape) >= MIN_ROW_COUNT and dtype.kind in "iufb"
    return len(shape) == 1 and shape[0] >= MIN_ROW_COUNT and dtype.itemsize <= 256


def split_columns(
    path: str, name: str, shape: tuple[int, ...], dtype: np.dtype[Any], read: RowReader
) -> list[Column]:
    """Return the columns of a vector, a narrow matrix or a record array, given a reader of its rows."""
    if not is_index_shape(shape, dtype):
        return []

    def read_column(key: Any, start: int, stop: int) -> Array:
        return normalize_values(read(start, stop)[key])

    def read_row(row: int, start: int, stop: int) -> Array:
        return normalize_values(read(row, row + 1)[0, start:stop])

    if len(shape) == 2 and shape[1] > MAX_MATRIX_WIDTH:
        rows = range(shape[0] if shape[1] <= PAGE_ROWS else 0)
        return [Column(path, f"{name}:{row}", shape[1], True, partial(read_row, row)) for row in rows]
    parts: list[tuple[str, Any, np.dtype[Any]]] = [("", ..., dtype)]
    if len(shape) == 2:
        parts = [(str(index), np.s_[:, index], dtype) for index in range(shape[1])]
    elif dtype.names:
        parts = [(key, key, dtype[key]) for key in dtype.names[:MAX_FIELD_COUNT]]
    return [
        Column(path, f"{name}:{suffix}", shape[0], part_dtype.kind in "iuf", partial(read_column, key))
        for suffix, key, part_dtype in parts
        if part_dtype.kind in "iufbSUOT"
    ]


def normalize_values(values: Array) -> Array:
    """Return a compact copy, with numbers in native byte order and text as truncated bytes."""
    if values.dtype.kind in "iufb":
        return values.astype(values.dtype.newbyteorder("="))
    labels = [value if isinstance(value, bytes) else str(value).encode() for value in values.tolist()]
    return np.array([label[-MAX_LABEL_BYTES:] for label in labels], dtype="S")


def create_row_numbers(row_count: int) -> Column:
    return Column("", "row", row_count, True, np.arange)


def create_previous_values(column: Column) -> Column:
    """Return the starts that belong to a column of cumulative ends."""

    def read(start: int, stop: int) -> Array:
        values = column.read(max(start - 1, 0), stop)[:-1]
        return values if start else np.insert(values, 0, 0)

    return Column(column.path, f"{column.name}<", column.row_count, True, read)


class PageCache:
    """Small items have a capacity of their own, so that a scan of a large index does not displace them."""

    def __init__(self) -> None:
        self.load_count = 0
        self._small: OrderedDict[Hashable, tuple[Any, int]] = OrderedDict()
        self._large: OrderedDict[Hashable, tuple[Any, int]] = OrderedDict()

    def get_item(self, key: Hashable, load: Callable[[], tuple[Any, int]]) -> Any:
        """`load` returns the item and its size in bytes."""
        for items in (self._small, self._large):
            if key in items:
                items.move_to_end(key)
                return items[key][0]
        item, size = load()
        is_small = size <= SMALL_ITEM_BYTES
        self.load_count += not is_small
        items, capacity = (self._small, SMALL_CACHE_BYTES) if is_small else (self._large, LARGE_CACHE_BYTES)
        items[key] = item, size + ITEM_OVERHEAD_BYTES
        while len(items) > 4 and sum(size for _, size in items.values()) > capacity:
            items.popitem(last=False)
        return item


class Page:
    """Up to PAGE_ROWS rows of all columns with one row count. Row indexes count from the page's start."""

    def __init__(self, cache: PageCache, table_rows: int, start: int) -> None:
        self.start = start
        self.stop = min(start + PAGE_ROWS, table_rows)
        self.row_count = self.stop - start
        self.table_rows = table_rows
        self.cache = cache

    def move_to(self, start: int) -> "Page":
        return Page(self.cache, self.table_rows, start)

    def get_values(self, column: Column) -> Array:
        def load() -> tuple[Array, int]:
            values = column.read_values(self.start, self.stop)
            return values, values.nbytes

        values: Array = self.cache.get_item(("values", column, self.start), load)
        return values

    def get_numbers(self, column: Column) -> Array:
        return self.get_values(column).astype(np.float64)

    def get_groups(self, column: Column) -> Groups | None:
        """Return None unless the column looks like labels."""

        def load() -> tuple[Groups | None, int]:
            values = self.get_values(column)
            sample = values[: 2 * MAX_GROUP_COUNT]
            if np.count_nonzero(mark_changes(np.sort(sample))) > len(sample) // 2:
                return None, 0
            is_small = values.dtype.kind in "iu" and values.min() >= 0 and values.max() < 1 << 16
            # NumPy has a radix sort for 16 bits.
            rows = np.argsort(values.astype(np.uint16) if is_small else values, kind="stable")
            starts = np.flatnonzero(mark_changes(values[rows]))
            if not 2 <= len(starts) <= MAX_GROUP_COUNT:
                return None, 0
            return Groups(values[rows[starts]], starts, rows.astype(np.int32)), 4 * len(rows)

        groups: Groups | None = self.cache.get_item(("groups", column, self.start), load)
        return groups


def mark_changes(values: Array) -> Array:
    """Return a mask of the first element of each run of equal values."""
    mask = np.ones(len(values), bool)
    mask[1:] = values[1:] != values[:-1]
    return mask


def get_distinct(values: Array) -> Array:
    """Like np.unique, which imports numpy.ma and so costs 1 MiB and 10 ms."""
    ordered = np.sort(values)
    distinct: Array = ordered[mark_changes(ordered)]
    return distinct


def get_quantile(values: Array, fraction: float = 0.5) -> float:
    return float(np.sort(values)[round(fraction * (len(values) - 1))])
