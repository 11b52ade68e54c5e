"""Identifies the parts of a table by their paths. Readers concatenate all parts in the table's directory."""

import os
import re

from pinch.tools.publisher.numbered_files import get_series_numbers

# The default names of pyarrow, dask, Spark, DuckDB and polars.
NUMBERED_PART_PATTERN = re.compile(rb"part[-_.]?\d.*|\d+\.part|(data)?[-_.\d]+\.parquet", re.DOTALL)
TABLE_SUFFIXES = (b".parquet", b".parq", b".pq", b".orc", b".avro", b".arrow", b".feather")


def is_numbered_part(path: bytes) -> bool:
    """Return whether `path` has a writer's default name. DuckDB's for CSV counts only in a table."""
    name = os.path.basename(path)
    return bool(NUMBERED_PART_PATTERN.fullmatch(name)) or (_is_in_table(path) and name.startswith(b"data_"))


def is_part_series(first_path: bytes, last_path: bytes, next_path: bytes) -> bool:
    """Return whether the files from first_path to last_path, which next_path follows, are a table's parts.

    Writers number parts from 0, also after a custom prefix. Subjects and sessions usually start at 1.
    """
    pairs = zip(get_series_numbers(first_path), get_series_numbers(next_path), strict=True)
    starts_at_zero = any(first == 0 != following for first, following in pairs)
    return is_numbered_part(last_path) or (
        last_path.endswith(TABLE_SUFFIXES)
        and (starts_at_zero or (first_path != last_path and _is_in_table(last_path)))
    )


def _is_in_table(path: bytes) -> bool:
    directory = os.path.dirname(path)
    return b"=" in os.path.basename(directory) or directory.endswith(TABLE_SUFFIXES)


def is_table_part(path: bytes) -> bool:
    """Readers ignore names that start with `_` or `.`. A directory KEY=VALUE is a partition."""
    directory, name = os.path.split(path)
    return not name.startswith((b"_", b".")) and (
        is_numbered_part(name) or name.endswith(TABLE_SUFFIXES) or b"=" in os.path.basename(directory)
    )


def can_replace_part(old_path: bytes, new_path: bytes) -> bool:
    """Return whether both paths are parts of a table, or one is and the other has its suffix."""
    if os.path.splitext(old_path)[1] == os.path.splitext(new_path)[1]:
        return is_table_part(old_path) or is_table_part(new_path)
    return is_table_part(old_path) and is_table_part(new_path)


def get_part_kind(path: bytes) -> tuple[bytes, bool]:
    """Paths of one kind are interchangeable in `can_replace_part`."""
    return os.path.splitext(path)[1], is_table_part(path)
