"""Identifies the parts of a table by their paths. Readers concatenate all parts in the table's directory."""

import os
import re

# The default names of pyarrow, dask, Spark, DuckDB and polars.
NUMBERED_PART_PATTERN = re.compile(rb"part[-_.]?\d.*|\d+\.part|(data)?[-_.\d]+\.parquet", re.DOTALL)
TABLE_SUFFIXES = (b".parquet", b".parq", b".pq", b".orc", b".avro", b".arrow", b".feather")


def is_numbered_part(path: bytes) -> bool:
    """In a directory KEY=VALUE or NAME.parquet, a table's suffix or DuckDB's prefix is sufficient."""
    directory, name = os.path.split(path)
    is_in_table = b"=" in os.path.basename(directory) or directory.endswith(TABLE_SUFFIXES)
    return bool(NUMBERED_PART_PATTERN.fullmatch(name)) or (
        is_in_table and (name.endswith(TABLE_SUFFIXES) or name.startswith(b"data_"))
    )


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
