"""Finds the live NumPy arrays, lists, tuples, sets and dictionaries in a segment of memory, by their headers.

A header states the type, the stride and the length of a sequence, so this takes a fraction of the time of a
search for raw arrays, and ignores what has been freed.
"""

import functools
import itertools
import re
from collections.abc import Callable, Hashable, Iterator
from typing import Any, NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array
from pinch.worker.lookahead.memory import WORD_BYTES, ProcessMemory, find_pointers
from pinch.worker.lookahead.objects import (
    INTERNED,
    MAX_INTEGER,
    MAX_REFERENCE_COUNT,
    OB_SIZE,
    STR_STATE,
    Kind,
    Type,
    get_object_type,
    get_type,
    get_type_signature,
    iterate_fields,
    list_dictionary_columns,
)
from pinch.worker.lookahead.raw_arrays import MIN_POSITION, VALUE_RANGES, mark_plausible_values
from pinch.worker.lookahead.sequences import BATCH_COST, POINTER, Content, Encoding, Run, Sequence

HEADER_WORD_COUNT = 8
HEADER_OFFSETS = WORD_BYTES * np.arange(HEADER_WORD_COUNT)
MIN_LENGTH = 6
MIN_TUPLE_LENGTH = 48  # Most shorter tuples are the names and constants of functions.
MIN_MASK_LENGTH, MAX_MASK_LENGTH = 16, 1 << 16
SAMPLE_LENGTH = 32
OWN_SAMPLE_COUNT = 11  # Of records, so that a field with two values has both.
MAX_COLUMN_COUNT = 16
MAX_ITEM_BYTES = 2048
MAX_RECORD_BYTES = 128
ARRAY_RANK, MAX_RANK = 24, 8  # The first is the offset of `nd` in PyArrayObject.
DESCRIPTOR_CODES = 24  # The offset in PyArray_Descr of its kind, type and byte order characters.
INTEGER_CODES, FLOAT_CODES = "hHiIlLqQ", "fd"
DIGIT = re.compile(rb"\d")

IterateColumns = Callable[[Sequence], Iterator[Sequence]]
Objects = range | list[int]  # A segment that is scanned for headers, or the addresses of known objects.
Axis = tuple[int, int]  # A size and a stride.


class ArrayHeader(NamedTuple):
    data_address: int
    shape: tuple[int, ...]
    strides: tuple[int, ...]
    dtype: np.dtype[Any]  # That of a string or a record has no size.
    base_address: int  # Of the object that owns the data, or 0.

    @property
    def axes(self) -> list[Axis]:
        return list(zip(self.shape, self.strides, strict=True))

    @property
    def item_bytes(self) -> int:
        return self.dtype.itemsize or min(map(abs, self.strides))


def iterate_containers(
    memory: ProcessMemory,
    objects: Objects,
    iterate_columns: IterateColumns | None = None,
    min_length: int = MIN_LENGTH,
    has_dictionaries: bool = False,
    only_type: int = 0,
) -> Iterator[Sequence]:
    """`iterate_columns` chooses the fields of the items that are objects. By default, numbers and names.

    `only_type` is the address of the containers' type, or 0 for any.
    """
    if isinstance(objects, range):
        words = read_segment(memory, objects)
        starts = find_headers(words, min_length)
    else:
        words = memory.load_words(np.array(objects)[:, None] + HEADER_OFFSETS).ravel()
        starts = HEADER_WORD_COUNT * np.flatnonzero(words[2::HEADER_WORD_COUNT] >= min_length)

    def get_address(start: int) -> int:
        if isinstance(objects, range):
            return objects.start + start * WORD_BYTES
        return objects[start // HEADER_WORD_COUNT]

    if only_type and not len(starts := starts[words[starts + 1] == only_type]):
        return
    third, fourth, fifth, sixth = (words[starts + offset] for offset in range(2, 6))
    is_array = (sixth - fifth == WORD_BYTES * fourth) & (fourth >= 1) & (fourth <= 2)
    for start in starts[is_array].tolist():
        yield from iterate_array_columns(
            memory, get_address(start), words[start:][:HEADER_WORD_COUNT].tolist(), min_length
        )
    # A set has its counts of filled and of used entries, its table's size less 1, and its table.
    is_set = (fourth >= MIN_TUPLE_LENGTH) & (third >= fourth) & (fifth > third) & (fifth & (fifth + 1) == 0)
    for start in starts[is_set & (fifth < MAX_MASK_LENGTH) & find_pointers(sixth)].tolist():
        size, table = words[start + 4 :][:2].tolist()
        keys, hashes = memory.read_bytes(table, 2 * WORD_BYTES * (size + 1)).view(np.int64).reshape(-1, 2).T
        if len(numbers := hashes[(keys != 0) & (hashes >= 0) & (hashes < MAX_INTEGER)]) >= MIN_TUPLE_LENGTH:
            yield Sequence.from_array(memory, numbers, get_address(start))  # An int is its hash.
    # A list has a capacity of up to twice its length, a tuple has its items, and a dictionary its keys.
    is_list = (fifth >= third) & (fifth <= 2 * third + MIN_LENGTH) & find_pointers(fourth)
    has_pointer = find_pointers(fifth) & (third >= MIN_TUPLE_LENGTH * isinstance(objects, range))
    starts = starts[
        (third >> 32 == 0) & (is_list | has_pointer & (has_dictionaries or find_pointers(fourth)))
    ]
    for start, type_address in zip(starts.tolist(), words[starts + 1].tolist(), strict=True):
        object_type, address = get_type(memory, type_address), get_address(start)
        if object_type is not None and (has_dictionaries or object_type.kind is not Kind.DICT):
            for pointers in iterate_pointers(memory, address, object_type, words[start + 2 :][:3].tolist()):
                yield from (iterate_columns or iterate_object_columns)(pointers)


def iterate_pointers(
    memory: ProcessMemory, address: int, object_type: Type, fields: list[int]
) -> Iterator[Sequence]:
    """Yield the items of a list or a tuple, or the keys and the values of a dictionary."""
    length, storage, keys = fields
    stride, addresses = WORD_BYTES, []
    if object_type.kind is Kind.LIST:
        addresses = [storage]
    elif object_type.kind is Kind.TUPLE:
        addresses = [address + object_type.offsets.start]
    elif object_type.kind is Kind.DICT:
        columns = list_dictionary_columns(memory, keys)
        addresses, stride, length = [column.start for column in columns], columns[0].step, len(columns[0])
    return (Sequence(memory, start, stride, Encoding(POINTER), range(length), address) for start in addresses)


def iterate_own_columns(sequence: Sequence) -> Iterator[Sequence]:
    """Return each column of the container that `sequence` is a column of."""
    iterate_columns = functools.partial(iterate_object_columns, sample_count=OWN_SAMPLE_COUNT)
    return iterate_containers(
        sequence.memory, [sequence.owner_address], iterate_columns, has_dictionaries=True
    )


def read_segment(memory: ProcessMemory, segment: range) -> Array:
    """The words of `segment`, and the rest of a header that starts at its end."""
    return memory.read_bytes(segment.start, len(segment) + HEADER_WORD_COUNT * WORD_BYTES).view(np.int64)


def find_headers(words: Array, min_length: int) -> Array:
    """Objects are aligned to two words, and start with a reference count, a type, and a length or pointer."""
    starts = 2 * np.flatnonzero((words[:-HEADER_WORD_COUNT:2] - 1).view(np.uint64) < MAX_REFERENCE_COUNT)
    headers: Array = starts[(words[starts + 2] >= min_length) & find_pointers(words[starts + 1])]
    return headers


def read_array_header(memory: ProcessMemory, address: int) -> ArrayHeader | None:
    """Return None unless a live NumPy array with at least one axis is at `address`."""
    if not 0 < memory.load_word(address) < MAX_REFERENCE_COUNT:
        return None
    if not 0 < memory.load_word(address + ARRAY_RANK) <= MAX_RANK:
        return None
    return decode_array_header(
        memory, [memory.load_word(address + offset) for offset in HEADER_OFFSETS.tolist()]
    )


def decode_array_header(memory: ProcessMemory, words: list[int]) -> ArrayHeader | None:
    _, _, data, rank, dimensions, strides, base, descriptor = words
    if strides - dimensions != rank * WORD_BYTES:
        return None
    numbers = memory.read_bytes(dimensions, 2 * rank * WORD_BYTES).view(np.int64).tolist()
    code, byte_order = map(chr, memory.load_word(descriptor + DESCRIPTOR_CODES).to_bytes(8, "little")[1:3])
    if code not in np.typecodes["All"]:
        return None
    dtype = np.dtype(">" * (byte_order == ">") + code)
    return ArrayHeader(data, tuple(numbers[:rank]), tuple(numbers[rank:]), dtype, base)


def iterate_array_columns(
    memory: ProcessMemory, address: int, words: list[int], min_length: int
) -> Iterator[Sequence]:
    if not (header := decode_array_header(memory, words)):
        return
    data, code, axes = header.data_address, header.dtype.char, header.axes
    if len(axes) == 1:
        columns = [(data, *axes[0])]
    else:
        (row_count, row_stride), (column_count, column_stride) = sorted(axes, reverse=True)
        column_count = column_count if column_count <= MAX_COLUMN_COUNT else 1
        columns = [(data + index * column_stride, row_count, row_stride) for index in range(column_count)]
        if axes[0][1] == axes[1][0] * axes[1][1] and code not in FLOAT_CODES:  # Its rows may be batches.
            columns.append((data, axes[0][0] * axes[1][0], axes[1][1]))
    for start, length, stride in columns:
        if not min_length <= length < MAX_INTEGER or not 0 < abs(stride) <= MAX_ITEM_BYTES:
            continue
        sequence = Sequence(memory, start, stride, Encoding(POINTER), range(length), address)
        if code in INTEGER_CODES + FLOAT_CODES:
            sequence = sequence._replace(encoding=Encoding(header.dtype.str))
            yield from [sequence] if has_positions(sequence) else ()
        elif code == "?" and length >= MIN_MASK_LENGTH:
            yield from iterate_selections(sequence._replace(encoding=Encoding("?")))
        elif code == "O":
            yield from iterate_object_columns(sequence)
        elif code in "SU":
            yield sequence._replace(encoding=Encoding(f"V{abs(stride)}", Content.NAME))
        elif code == "V" and abs(stride) <= MAX_RECORD_BYTES:
            yield from iterate_record_columns(sequence)


def iterate_selections(mask: Sequence) -> Iterator[Sequence]:
    """A loop may test a mask in each step. Yield the indexes of its true elements, and of its false ones."""
    flags = mask.read_items(mask.bounds[:MAX_MASK_LENGTH])
    for indexes in map(np.flatnonzero, (flags, ~flags)):
        if MIN_LENGTH <= len(indexes) <= len(flags) * 3 // 4:
            sequence = Sequence.from_array(mask.memory, indexes.astype(np.int32), mask.owner_address)
            yield sequence._replace(encoding=Encoding("i4"))


def has_positions(sequence: Sequence) -> bool:
    """Most arrays hold signals, with tiny or negative values, or axes, with evenly spaced ones."""
    values = sequence.read_items(sequence.clip_indexes(0, SAMPLE_LENGTH)).tolist()
    jumps = [second - first for first, second in itertools.pairwise(values)]
    is_even = len(values) == SAMPLE_LENGTH and 0 < max(jumps) <= 1.001 * min(jumps)
    return not is_even and 8 * sum(not (value >= MIN_POSITION or value == 0) for value in values) <= len(
        values
    )


def iterate_record_columns(records: Sequence) -> Iterator[Sequence]:
    """Try each offset, since records may be packed."""
    sample = records._replace(encoding=Encoding(f"V{abs(records.stride)}")).read_items(range(1, MIN_LENGTH))
    for dtype in VALUE_RANGES:
        for offset in range(sample.itemsize - np.dtype(dtype).itemsize + 1):
            if mark_plausible_values(
                np.ndarray(len(sample), dtype, sample.data, offset, sample.itemsize)
            ).all():
                yield records._replace(address=records.address + offset, encoding=Encoding(dtype))


def iterate_object_fields(signature: Hashable, pointers: Sequence) -> Iterator[Sequence]:
    """Yield each field of the items that points to an object whose type has `signature`."""
    # An executor deletes its tasks from the front.
    samples = [pointers.memory.load_word(pointers.get_address(index)) for index in pointers.bounds[-3:]]
    for field, address in iterate_fields(pointers.memory, samples, leaf_type=signature):
        if get_type_signature(pointers.memory, address) == signature:
            yield pointers._replace(encoding=Encoding(POINTER, Content.VALUE, field))


def iterate_object_columns(pointers: Sequence, sample_count: int = 3) -> Iterator[Sequence]:
    """Yield the fields that hold numbers or names, unless they are equal in all samples."""
    memory, length = pointers.memory, len(pointers.bounds)
    indexes = (length * (rank + 1) // (sample_count + 1) for rank in range(sample_count))
    samples = [memory.load_word(pointers.get_address(index)) for index in indexes]
    for field, address in itertools.islice(iterate_fields(memory, samples), MAX_COLUMN_COUNT):
        object_type = get_object_type(memory, address)
        contents = [Content.NAME if object_type and object_type.kind is Kind.LIST else Content.NUMBER]
        if object_type is not None and object_type.kind is Kind.STR:
            length = min(memory.load_word(address + OB_SIZE), SAMPLE_LENGTH)
            text = memory.read_bytes(address + object_type.offsets.start, length).tobytes()
            # Most lists of strings hold identifiers of the source code, such as a module's __all__.
            if memory.load_word(address + STR_STATE) & INTERNED and not DIGIT.search(text):
                continue
            contents = [Content.NAME] + [Content.NUMERAL] * text[:1].isdigit()
        yield from (pointers._replace(encoding=Encoding(POINTER, content, field)) for content in contents)


def iterate_container_runs(sequence: Sequence, indexes: range) -> Iterator[Run]:
    """Cut the elements at `indexes` into runs that each fit a batch."""
    length = BATCH_COST // max(sequence.value_encoding.cost, abs(sequence.stride) // (2 * WORD_BYTES))
    indexes = sequence.clip_indexes(indexes.start, indexes.stop)
    for start in indexes[::length]:
        yield Run(
            sequence.rebase(start), sequence.resolve_items(range(start, min(start + length, indexes.stop)))
        )
