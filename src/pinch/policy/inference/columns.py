"""The columns of tables and of narrow arrays, which lookahead uses as sequences and lookup tables."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
RowReader = Callable[[int, int], Array]

MAX_ROW_LENGTH = 1 << 16  # Of a matrix whose rows are used as columns.
MIN_ROW_COUNT = 4
MAX_MATRIX_WIDTH = 16
MAX_FIELD_COUNT = 64
MAX_LABEL_BYTES = 160


@dataclass(eq=False)
class Column:
    path: str  # A file, or the directory of a Zarr array.
    name: str
    row_count: int
    is_numeric: bool
    read: RowReader

    def read_values(self, start: int, stop: int) -> Array:
        """Return NaN for rows that cannot be decoded, so that the other columns still serve."""
        try:
            return self.read(start, stop).reshape(stop - start)
        except Exception:  # Decoders raise anything on malformed content.
            return np.full(stop - start, np.nan, np.float32)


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
        rows = range(shape[0] if shape[1] <= MAX_ROW_LENGTH else 0)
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


def slice_rows(values: Array, start: int, stop: int) -> Array:
    return values[start:stop]


def normalize_values(values: Array) -> Array:
    """Return a compact copy, with numbers in native byte order and text as truncated bytes."""
    if values.dtype.kind in "iufb":
        return values.astype(values.dtype.newbyteorder("="))
    labels = [value if isinstance(value, bytes) else str(value).encode() for value in values.tolist()]
    return np.array([label[-MAX_LABEL_BYTES:] for label in labels], dtype="S")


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
