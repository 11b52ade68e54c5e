"""Bounded per-file state for predictors."""

from collections import OrderedDict
from collections.abc import Callable
from typing import TypeVar

Key = TypeVar("Key")
Value = TypeVar("Value")


def touch_entry(
    table: OrderedDict[Key, Value], key: Key, create: Callable[[], Value], capacity: int
) -> Value:
    """Return the entry for `key`, created if needed, and drop the least recently used beyond `capacity`."""
    if key in table:
        table.move_to_end(key)
    else:
        table[key] = create()
        if len(table) > capacity:
            table.popitem(last=False)
    return table[key]
