"""Sequences of values in a process's memory."""

import contextlib
import functools
import itertools
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import MAX_LABEL_BYTES, Array, Column, slice_rows
from pinch.worker.lookahead.memory import WORD_BYTES, ProcessMemory
from pinch.worker.lookahead.objects import MAX_INTEGER, Field, load_field, load_numbers, load_texts

POINTER = "i8"
UNBOUNDED = range(-MAX_INTEGER, MAX_INTEGER)
BATCH_COST = 1 << 15  # In numbers of an array. It bounds the memory and the time that a batch takes.
OBJECT_COST, TEXT_COST = 4, 32


class Content(Enum):
    VALUE = auto()  # The item itself is the number.
    NUMBER = auto()  # It points to a Python number,
    NUMERAL = auto()  # to a string of digits, as the csv module returns,
    NAME = auto()  # or to any string. With a string `dtype`, it is the string.


class Encoding(NamedTuple):
    dtype: str
    content: Content = Content.VALUE
    field: Field = ()

    @property
    def cost(self) -> int:
        return {Content.VALUE: 1, Content.NUMBER: OBJECT_COST}.get(self.content, TEXT_COST)

    def decode_numbers(self, memory: ProcessMemory, items: Array) -> Array:
        """Return float64 values, with NaN for each item that is no number."""
        if self.content is Content.NUMBER:
            return load_numbers(memory, load_field(memory, items, self.field))
        if self.content is Content.NUMERAL:
            return np.array([parse_number(text) for text in self.decode_texts(memory, items)])
        return items.astype(np.float64)

    def decode_texts(self, memory: ProcessMemory, items: Array) -> list[str]:
        if self.dtype == POINTER:
            return load_texts(memory, load_field(memory, items, self.field))
        return [
            item.tobytes().decode("latin-1").replace("\0", "") for item in items.view(f"V{items.itemsize}")
        ]


def parse_number(text: str) -> float:
    with contextlib.suppress(ValueError):
        return float(text.replace(",", "."))
    return np.nan


class Sequence(NamedTuple):
    memory: ProcessMemory
    address: int  # Of element 0.
    stride: int  # In bytes. It is negative for a reversed view.
    encoding: Encoding
    bounds: range = UNBOUNDED  # The indexes of its elements, if an array or list object states them.
    owner_address: int = 0  # Of that object.
    table: "Sequence | None" = None  # If set, the elements are indexes of its values.
    column: Column | None = None  # If set, it has the elements, and `address` and `stride` count its rows.

    @staticmethod
    def from_column(memory: ProcessMemory, column: Column, owner_address: int = 0) -> "Sequence":
        encoding = Encoding("f8") if column.is_numeric else Encoding(f"S{MAX_LABEL_BYTES}", Content.NAME)
        return Sequence(memory, 0, 1, encoding, range(column.row_count), owner_address, column=column)

    @staticmethod
    def from_array(memory: ProcessMemory, values: Array, owner_address: int = 0) -> "Sequence":
        column = Column("", "", len(values), values.dtype.kind != "S", functools.partial(slice_rows, values))
        return Sequence.from_column(memory, column, owner_address)

    @property
    def value_encoding(self) -> Encoding:
        return self.table.value_encoding if self.table else self.encoding

    def get_address(self, index: int) -> int:
        return self.address + index * self.stride

    def rebase(self, index: int, is_reversed: bool = False) -> "Sequence":
        """Return the sequence whose element 0 is element `index`."""
        start, stop = self.bounds.start - index, self.bounds.stop - index
        bounds = range(1 - stop, 1 - start) if is_reversed else range(start, stop)
        return self._replace(
            address=self.get_address(index),
            stride=-self.stride if is_reversed else self.stride,
            bounds=UNBOUNDED if self.bounds == UNBOUNDED else bounds,
        )

    def remove_indirection(self, count: int) -> "Sequence":
        """If `count` elements select consecutive items of the table, they are evidence only of the table."""
        if self.table is not None:
            keys = self.read_keys(range(count))
            if (np.diff(keys) == 1).all():
                return self.table.rebase(int(keys[0]))
        return self

    def clip_indexes(self, start: int, stop: int) -> range:
        return range(max(start, self.bounds.start), min(stop, self.bounds.stop))

    def read_items(self, indexes: range) -> Array:
        dtype, step = np.dtype(self.encoding.dtype), abs(self.stride)
        if not indexes:
            return np.empty(0, dtype)
        first_address = min(self.get_address(indexes[0]), self.get_address(indexes[-1]))
        if self.column is not None:
            return self.column.read_values(first_address, first_address + len(indexes)).astype(dtype)[
                :: self.stride
            ]
        content = self.memory.read_bytes(first_address, (len(indexes) - 1) * step + dtype.itemsize)
        return np.ndarray(len(indexes), dtype, content.data, 0, step)[:: 1 if self.stride > 0 else -1].copy()

    def read_keys(self, indexes: range) -> Array:
        """Return the numbers that the elements themselves are."""
        return self.encoding.decode_numbers(self.memory, self.read_items(indexes))

    def read_values(self, indexes: range) -> Array:
        return self.look_up_values(self.read_keys(indexes))

    def look_up_values(self, keys: Array) -> Array:
        if self.table is None:
            return keys
        items, is_valid = look_up_items(self.table, keys)
        return np.where(is_valid, self.value_encoding.decode_numbers(self.memory, items), np.nan)

    def read_texts(self, indexes: range) -> list[str]:
        return self.value_encoding.decode_texts(self.memory, self.resolve_items(indexes))

    def resolve_items(self, indexes: range) -> Array:
        """Return the items that the elements are, or that they select from the table."""
        return (
            self.read_items(indexes)
            if self.table is None
            else look_up_items(self.table, self.read_keys(indexes))[0]
        )

    def gather_items(self, indexes: Array) -> Array:
        if self.column is not None and len(indexes):
            items: Array = self.read_items(range(indexes.min(), indexes.max() + 1))[indexes - indexes.min()]
            return items
        addresses = self.address + indexes * self.stride
        offsets, dtype = addresses[:, None] % WORD_BYTES, np.dtype(self.encoding.dtype)
        words = self.memory.load_words(
            addresses[:, None] - offsets + np.arange(0, dtype.itemsize + offsets.max(initial=0), WORD_BYTES)
        )
        return np.take_along_axis(words.view(np.uint8), offsets + np.arange(dtype.itemsize), 1).view(dtype)[
            :, 0
        ]


def look_up_items(table: Sequence, keys: Array) -> tuple[Array, Array]:
    """Return an item for each key, and whether the key is an index of `table`."""
    is_valid = (keys >= table.bounds.start) & (keys < table.bounds.stop) & (keys == np.floor(keys))
    items = table.gather_items(np.where(is_valid, keys, table.bounds.start).astype(np.int64))
    if table.table is None:
        return items, is_valid
    items, is_index = look_up_items(table.table, table.encoding.decode_numbers(table.memory, items))
    return items, is_valid & is_index


class Run(NamedTuple):
    """Items of a sequence: those from element 0 on or, if `indexes` is given, those elements."""

    sequence: Sequence
    items: Array
    indexes: Array | None = None


class Batch:
    """The numbers or the names of several runs, concatenated so that one comparison covers all."""

    def __init__(self) -> None:
        self.texts: list[str] = []
        self.values = np.empty(0)
        self._sources: list[tuple[Sequence, Array | None]] = []
        self._starts: list[int] = []  # Of each source's values or texts.
        self._ratios: Array | None = None

    def __len__(self) -> int:
        return len(self.texts) + len(self.values)

    @property
    def has_fields(self) -> bool:
        return bool(len(self.values)) and any(sequence.encoding.field for sequence, _ in self._sources)

    @property
    def ratios(self) -> Array:
        """Of each difference between consecutive values to the previous one."""
        if self._ratios is None:
            jumps = self.values[1:] - self.values[:-1]
            self._ratios = jumps[1:] / jumps[:-1]
        return self._ratios

    @staticmethod
    def decode_runs(runs: list[Run]) -> "Batch":
        batch, runs = Batch(), sorted(runs, key=lambda run: hash(run.sequence.value_encoding))
        batch._sources = [(run.sequence, run.indexes) for run in runs]
        batch._starts = list(itertools.accumulate((len(run.items) for run in runs[:-1]), initial=0))
        memory, parts = runs[0].sequence.memory, [batch.values]
        for encoding, group in itertools.groupby(runs, lambda run: run.sequence.value_encoding):
            items = np.concatenate([run.items for run in group])
            if encoding.content is Content.NAME:
                batch.texts += encoding.decode_texts(memory, items)
            else:
                parts.append(encoding.decode_numbers(memory, items))
        batch.values = np.concatenate(parts)
        return batch

    def append_batch(self, other: "Batch") -> None:
        self._sources += other._sources
        self._starts += [len(self) + start for start in other._starts]
        self.texts += other.texts
        self.values, self._ratios = np.concatenate([self.values, other.values]), None

    def get_sequence(self, index: int, is_reversed: bool = False) -> Sequence:
        """Return the sequence whose element 0 is the value or the text at `index`."""
        rank = bisect_right(self._starts, index) - 1
        sequence, indexes = self._sources[rank]
        index -= self._starts[rank]
        return sequence.rebase(index if indexes is None else int(indexes[index]), is_reversed)

    def copy_sequence(self, index: int, is_reversed: bool) -> Sequence:
        """Like `get_sequence`, with the values that it had when the batch was read."""
        rank = bisect_right(self._starts, index) - 1
        start, stop = [*self._starts, len(self)][rank : rank + 2]
        sequence = Sequence.from_array(self._sources[rank][0].memory, self.values[start:stop].copy())
        return sequence.rebase(index - start, is_reversed)

    def find_containers(self, masks: list[Array]) -> list[Sequence]:
        """Return the arrays and lists that have a true element in each of `masks`, which cover `values`."""
        is_found = np.all([np.logical_or.reduceat(mask, self._starts) for mask in masks], axis=0)
        return self._select_containers(is_found)

    def find_ascending_lists(self) -> list[Sequence]:
        """Return the fields of lists' and dictionaries' items whose values increase."""
        is_ascending = np.diff(self.values, prepend=0) > 0
        is_ascending[self._starts] = True
        sequences = self._select_containers(np.logical_and.reduceat(is_ascending, self._starts))
        return [sequence for sequence in sequences if sequence.encoding.field and not sequence.table]

    def _select_containers(self, mask: Array) -> list[Sequence]:
        sequences = (self._sources[rank][0] for rank in np.flatnonzero(mask).tolist())
        return [sequence for sequence in sequences if sequence.bounds != UNBOUNDED]


def create_batches(runs: Iterable[Run]) -> Iterator[Batch]:
    pending: dict[bool, tuple[list[Run], int]] = {}  # With their cost, by whether they are names.
    for run in runs:
        encoding = run.sequence.value_encoding
        is_name = encoding.content is Content.NAME
        group, cost = pending.pop(is_name, ([], 0))
        group.append(run)
        if (cost := cost + len(run.items) * encoding.cost) >= BATCH_COST:
            yield Batch.decode_runs(group)
        else:
            pending[is_name] = group, cost
    yield from (Batch.decode_runs(group) for group, _ in pending.values())
