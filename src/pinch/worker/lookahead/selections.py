"""The rows of a file's table that a condition such as `row["trial_type"] == "left"` keeps."""

import functools

from pinch.policy.inference.columns import MIN_ROW_COUNT, Array, Column, get_distinct

MAX_ROW_COUNT = 4096
MAX_CATEGORY_COUNT = 12
MAX_SELECTION_COUNT = 96  # Of one table.
CACHED_TABLE_COUNT = 8


def list_selections(columns: list[Column]) -> list[Array]:
    """`columns` are those of recently read files, newest first."""
    tables: dict[tuple[str, int], list[Column]] = {}
    for column in columns:
        if column.row_count <= MAX_ROW_COUNT:
            tables.setdefault((column.path, column.row_count), []).append(column)
    wide_tables = [tuple(table) for table in tables.values() if len(table) > 1]
    return [values for table in wide_tables[:CACHED_TABLE_COUNT] for values in select_rows(table)]


@functools.lru_cache(CACHED_TABLE_COUNT)
def select_rows(table: tuple[Column, ...]) -> list[Array]:
    """For each value of each column that has few, return what the other columns hold in its rows."""
    masks, others = [], []
    for column in table:
        values = column.read_values(0, column.row_count)
        categories = get_distinct(values)
        if len(categories) > min(MAX_CATEGORY_COUNT, len(values) // MIN_ROW_COUNT):
            others.append(values)
        elif len(categories) > 1:
            masks += [values == category for category in categories]
    masks = [mask for mask in masks if mask.sum() >= MIN_ROW_COUNT]
    return [values[mask] for values in others for mask in masks][:MAX_SELECTION_COUNT]
