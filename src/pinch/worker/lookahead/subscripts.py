"""Finds what NumPy is copying from a mapping on a thread's stack: `array[index]`, or a list of views.

An array's header states its address and strides, so nothing is fitted. The operands of a subscript, like the
first arguments of `memmap.__getitem__` and of `take`, are adjacent words of a frame.
"""

import itertools
import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array
from pinch.policy.inference.source import BLOCK_BYTES
from pinch.worker.lookahead.containers import INTEGER_CODES, ArrayHeader, Axis, read_array_header
from pinch.worker.lookahead.memory import WORD_BYTES, ProcessMemory
from pinch.worker.lookahead.objects import (
    NUMBER_KINDS,
    OB_TYPE,
    TP_BASICSIZE,
    Kind,
    get_object_type,
    load_numbers,
)
from pinch.worker.lookahead.stacks import get_object_layout, list_item_addresses

TP_AS_NUMBER = 96
SLICE_BYTES, SINGLETON_BYTES = 40, 16  # The latter is the size of None and of Ellipsis.
MAX_INDEX_COUNT = MAX_BASE_COUNT = 8
MIN_VIEW_COUNT = 3
MAX_PIECE_BYTES = 4 << 20
# The indexes, the flags and the views that are decoded at once.
PIECE_LENGTH, MASK_PIECE_LENGTH, VIEW_PIECE_LENGTH = 8192, 65536, 16


class IndexArray(NamedTuple):
    header: ArrayHeader
    has_objects: bool = False  # It is the storage of a list.

    @property
    def is_mask(self) -> bool:
        return self.header.dtype.kind == "b"

    @property
    def axis_count(self) -> int:
        """The axes of the subscripted array that it selects from."""
        return len(self.header.shape) if self.is_mask else 1

    def read_values(self, memory: ProcessMemory, coordinates: tuple[Array, ...]) -> Array:
        """`coordinates` are in the broadcast shape of all index arrays. Return none if too far apart."""
        header, offsets = self.header, np.zeros_like(coordinates[0])
        for values, size, stride in zip(
            coordinates[::-1], header.shape[::-1], header.strides[::-1], strict=False
        ):
            offsets += values * stride * (size > 1)
        first, stop = int(offsets.min()), int(offsets.max()) + header.dtype.itemsize
        if stop - first > MAX_PIECE_BYTES:
            return offsets[:0]
        content = memory.read_bytes(header.data_address + first, stop - first)
        # It has an item at every byte, since the array may be a field of packed records.
        items = np.ndarray(len(content) + 1 - header.dtype.itemsize, header.dtype, content.data, 0, 1)
        items = items[offsets - first]
        return (np.nan_to_num(load_numbers(memory, items)) if self.has_objects else items).astype(np.int64)


Index = IndexArray | slice | int


class Ranges(NamedTuple):
    """Addresses in the order of reading."""

    starts: Array
    stops: Array


class Selection(NamedTuple):
    pieces: Iterator[Ranges]
    is_view: bool = False  # It may also be the operand of something that reads only a few of its elements.


def iterate_selections(memory: ProcessMemory, roots: list[int]) -> Iterator[Selection]:
    """`roots` are those of one thread. Only its topmost mapped array, or list of them, can be an operand."""
    for address in reversed(roots):
        if array := read_mapped_array(memory, address):
            followers = (second for first, second in itertools.pairwise(roots) if first == address)
            for follower in reversed(dict.fromkeys(followers)):
                indexes = read_indexes(memory, follower, array)
                # Without an index array the result is a view, which reads nothing.
                if any(isinstance(index, IndexArray) for index in indexes):
                    yield Selection(iterate_subscript_ranges(memory, array, indexes))
            yield Selection(
                iterate_ranges(np.array([array.data_address]), array.axes, array.item_bytes), True
            )
            return
        items = list_item_addresses(memory, address)
        if len(items) >= MIN_VIEW_COUNT and all(
            read_mapped_array(memory, memory.load_word(item)) for item in (items[0], items[-1])
        ):
            yield Selection(iterate_view_ranges(memory, items))
            return


def read_mapped_array(memory: ProcessMemory, address: int) -> ArrayHeader | None:
    """Return the header of an array whose data is owned by an object of another type, such as `mmap`."""
    array = root = read_array_header(memory, address)
    for _ in range(MAX_BASE_COUNT):
        if not (root and (base := read_array_header(memory, root.base_address))):
            break
        root = base
    return array if root and root.base_address else None


def read_indexes(memory: ProcessMemory, address: int, array: ArrayHeader) -> list[Index]:
    """Decode the operand at `address` into indexes that cover each axis of `array`, or into none."""
    addresses, layout = [address], get_object_layout(memory, address)
    if layout and layout.kind is Kind.TUPLE:
        addresses = list(map(memory.load_word, list_item_addresses(memory, address)[:MAX_INDEX_COUNT]))
    indexes: list[Index] = []
    ellipsis_rank = len(addresses)
    for item in addresses:
        type_address = memory.load_word(item + OB_TYPE)
        if memory.load_word(type_address + TP_BASICSIZE) == SINGLETON_BYTES:
            if not memory.load_word(type_address + TP_AS_NUMBER):  # None has a truth value.
                ellipsis_rank = len(indexes)
        elif (index := read_index(memory, item)) is None:
            return []
        else:
            indexes.append(index)
    count = len(array.shape) - sum(
        index.axis_count if isinstance(index, IndexArray) else 1 for index in indexes
    )
    indexes[ellipsis_rank:ellipsis_rank] = [slice(None)] * count
    return indexes if count >= 0 else []


def read_index(memory: ProcessMemory, address: int) -> Index | None:
    if header := read_array_header(memory, address):
        return IndexArray(header) if header.dtype.char in INTEGER_CODES + "?" else None
    if not (layout := get_object_layout(memory, address)) or layout.kind in NUMBER_KINDS:
        return read_integer(memory, address)
    if layout.kind is Kind.LIST:
        items = list_item_addresses(memory, address)
        return IndexArray(ArrayHeader(items.start, (len(items),), (WORD_BYTES,), np.dtype(np.int64), 0), True)
    if layout.kind is Kind.CONTAINER and layout.size == SLICE_BYTES and not layout.is_iterator:
        start, stop, step = (
            read_integer(memory, memory.load_word(address + field)) for field in layout.offsets
        )
        return slice(start, stop, step or None)
    return None


def read_integer(memory: ProcessMemory, address: int) -> int | None:
    """Return None unless the object is a non-negative integer. As a bound of a slice, that selects more."""
    if not (object_type := get_object_type(memory, address)) or object_type.kind not in NUMBER_KINDS:
        return None
    value = float(load_numbers(memory, np.array([address]))[0])
    return int(value) if value >= 0 and value.is_integer() else None


def iterate_subscript_ranges(
    memory: ProcessMemory, array: ArrayHeader, indexes: list[Index]
) -> Iterator[Ranges]:
    """Stop at an index that NumPy would reject."""
    address, axes = array.data_address, iter(array.axes)
    index_arrays: list[tuple[IndexArray, list[Axis]]] = []
    sliced_axes: list[Axis] = []
    for index in indexes:
        if isinstance(index, IndexArray):
            index_arrays.append((index, list(itertools.islice(axes, index.axis_count))))
            continue
        size, stride = next(axes)
        rows = range(size)[index if isinstance(index, slice) else slice(index, index + 1)]
        address += rows.start * stride
        sliced_axes.append((len(rows), rows.step * stride))
    try:
        shape = np.broadcast_shapes(*(index.header.shape for index, _ in index_arrays))
    except ValueError:
        return
    for ranks in iterate_pieces(
        math.prod(shape), MASK_PIECE_LENGTH if index_arrays[0][0].is_mask else PIECE_LENGTH
    ):
        coordinates, origins = np.unravel_index(ranks, shape), np.full(len(ranks), address)
        for index, own_axes in index_arrays:
            values, (size, stride) = index.read_values(memory, coordinates), own_axes[0]
            if not len(values):
                return
            if index.is_mask and len(index_arrays) == 1 and shape == tuple(size for size, _ in own_axes):
                origins = (origins + get_offsets(coordinates, own_axes))[values != 0]
            elif not index.is_mask and -size <= values.min() and values.max() < size:
                origins += values % size * stride
            else:
                return
        yield from iterate_ranges(origins, sliced_axes, array.item_bytes)


def iterate_view_ranges(memory: ProcessMemory, items: range) -> Iterator[Ranges]:
    """`items` are the addresses of the pointers to the views. Neighbors with equal axes share a piece."""
    for start in range(0, len(items), VIEW_PIECE_LENGTH):
        addresses = map(memory.load_word, items[start:][:VIEW_PIECE_LENGTH])
        views = [view for address in addresses if (view := read_array_header(memory, address))]
        if not views:  # The list has been freed.
            return
        for (axes, item_bytes), group in itertools.groupby(views, lambda view: (view.axes, view.item_bytes)):
            yield from iterate_ranges(np.array([view.data_address for view in group]), axes, item_bytes)


def iterate_ranges(origins: Array, axes: list[Axis], item_bytes: int) -> Iterator[Ranges]:
    """Yield the ranges of the views with `axes` at `origins`."""
    range_bytes = item_bytes
    outer_axes: list[Axis] = []
    for size, stride in sorted(axes, key=lambda axis: abs(axis[1])):
        if size and abs(stride) <= range_bytes + BLOCK_BYTES:  # Such gaps contain no whole block.
            origins = origins + min(stride, 0) * (size - 1)
            range_bytes += abs(stride) * (size - 1)
        else:
            outer_axes.insert(0, (size, stride))
    shape = len(origins), *(size for size, _ in outer_axes)
    for ranks in iterate_pieces(math.prod(shape)):
        rows, *coordinates = np.unravel_index(ranks, shape)
        starts = origins[rows] + get_offsets(tuple(coordinates), outer_axes)
        yield Ranges(starts, starts + range_bytes)
    if not math.prod(shape):  # The caller counts pieces to bound its work.
        yield Ranges(origins[:0], origins[:0])


def iterate_pieces(count: int, length: int = PIECE_LENGTH) -> Iterator[Array]:
    return (np.arange(start, min(start + length, count)) for start in range(0, count, length))


def get_offsets(coordinates: tuple[Array, ...], axes: list[Axis]) -> Array | int:
    return sum(values * stride for values, (_, stride) in zip(coordinates, axes, strict=True))
