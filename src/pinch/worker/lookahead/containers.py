"""Finds the live NumPy arrays, lists and tuples in a segment of memory, from their object headers.

A header states the type, the stride and the length of a sequence, so this takes a fraction of the time of a
search for raw arrays, and ignores what has been freed.
"""

import itertools
from collections.abc import Iterator

import numpy as np

from pinch.worker.lookahead.memory import WORD_BYTES, ProcessMemory, find_pointers
from pinch.worker.lookahead.objects import OB_ITEM, Kind, get_object_type, get_type, iterate_fields
from pinch.worker.lookahead.raw_arrays import VALUE_RANGES, mark_plausible_values
from pinch.worker.lookahead.sequences import BATCH_COST, POINTER, Content, Encoding, Run, Sequence

MIN_LENGTH = 6
MIN_TUPLE_LENGTH = 48  # Most shorter tuples are the names and constants of functions.
MAX_COLUMN_COUNT = 16
MAX_ITEM_BYTES = 2048
MAX_RECORD_BYTES = 128
MAX_REFERENCE_COUNT = 1 << 16
DESCRIPTOR_CODES = 24  # The offset in PyArray_Descr of its kind, type and byte order characters.
NUMERIC_CODES = "hHiIlLqQfd"


def iterate_containers(memory: ProcessMemory, segment: range) -> Iterator[Sequence]:
    words = memory.read_bytes(segment.start, len(segment)).view(np.int64)
    # Objects are aligned to two words, and start with a reference count and a type.
    starts = 2 * np.flatnonzero((words[:-8:2] - 1).view(np.uint64) < MAX_REFERENCE_COUNT)
    starts = starts[words[starts + 2] >= MIN_LENGTH]
    third, fourth, fifth, sixth = (words[starts + offset] for offset in range(2, 6))
    is_array = (sixth - fifth == WORD_BYTES * fourth) & (fourth >= 1) & (fourth <= 2)
    for start in starts[is_array].tolist():
        yield from iterate_array_columns(
            memory, segment.start + start * WORD_BYTES, words[start:][:8].tolist()
        )
    is_list = (fifth >= third) & (fifth >> 32 == 0)
    starts = starts[(third >> 32 == 0) & find_pointers(fourth) & (is_list | (third >= MIN_TUPLE_LENGTH))]
    for start, type_address in zip(starts.tolist(), words[starts + 1].tolist(), strict=True):
        object_type = get_type(memory, type_address)
        if object_type is not None and object_type.kind in (Kind.LIST, Kind.TUPLE):
            address, (length, storage) = segment.start + start * WORD_BYTES, words[start + 2 :][:2].tolist()
            if object_type.kind is Kind.TUPLE:
                storage = address + object_type.offsets.start
            sequence = Sequence(memory, storage, WORD_BYTES, Encoding(POINTER), range(length), address)
            yield from iterate_object_columns(sequence)


def iterate_array_columns(memory: ProcessMemory, address: int, header: list[int]) -> Iterator[Sequence]:
    _, _, data, rank, dimensions, strides, _, descriptor = header
    axes = [
        (
            memory.load_word(dimensions + offset),
            int(np.uint64(memory.load_word(strides + offset)).view(np.int64)),
        )
        for offset in range(0, rank * WORD_BYTES, WORD_BYTES)
    ]
    code, byte_order = map(chr, memory.load_word(descriptor + DESCRIPTOR_CODES).to_bytes(8, "little")[1:3])
    if rank == 1:
        columns = [(data, *axes[0])]
    else:
        (row_count, row_stride), (column_count, column_stride) = sorted(axes, reverse=True)
        column_count = column_count if column_count <= MAX_COLUMN_COUNT else 1
        columns = [(data + index * column_stride, row_count, row_stride) for index in range(column_count)]
        if axes[0][1] == axes[1][0] * axes[1][1]:  # Its rows may be batches.
            columns.append((data, axes[0][0] * axes[1][0], axes[1][1]))
    for start, length, stride in columns:
        if length < MIN_LENGTH or not 0 < abs(stride) <= MAX_ITEM_BYTES:
            continue
        sequence = Sequence(memory, start, stride, Encoding(POINTER), range(length), address)
        if code in NUMERIC_CODES:
            yield sequence._replace(encoding=Encoding(np.dtype(">" * (byte_order == ">") + code).str))
        elif code == "O":
            yield from iterate_object_columns(sequence)
        elif code in "SU":
            yield sequence._replace(encoding=Encoding(f"V{abs(stride)}", Content.NAME))
        elif code == "V" and abs(stride) <= MAX_RECORD_BYTES:
            yield from iterate_record_columns(sequence)


def iterate_record_columns(records: Sequence) -> Iterator[Sequence]:
    """Try each offset, since records may be packed."""
    sample = records._replace(encoding=Encoding(f"V{abs(records.stride)}")).read_items(range(1, MIN_LENGTH))
    for dtype in VALUE_RANGES:
        for offset in range(sample.itemsize - np.dtype(dtype).itemsize + 1):
            if mark_plausible_values(
                np.ndarray(len(sample), dtype, sample.data, offset, sample.itemsize)
            ).all():
                yield records._replace(address=records.address + offset, encoding=Encoding(dtype))


def iterate_object_columns(pointers: Sequence) -> Iterator[Sequence]:
    memory, length = pointers.memory, len(pointers.bounds)
    samples = [memory.load_word(pointers.get_address(length * quarter // 4)) for quarter in (1, 2, 3)]
    for field, address in itertools.islice(iterate_fields(memory, samples), MAX_COLUMN_COUNT):
        object_type = get_object_type(memory, address)
        contents = [Content.NUMBER]
        if object_type is not None and object_type.kind is Kind.STR:
            first_character = memory.load_word(address + object_type.offsets.start).to_bytes(
                OB_ITEM, "little"
            )[:1]
            contents = [Content.NAME] + [Content.NUMERAL] * first_character.isdigit()
        yield from (pointers._replace(encoding=Encoding(POINTER, content, field)) for content in contents)


def iterate_container_runs(sequence: Sequence, indexes: range) -> Iterator[Run]:
    """Cut the elements at `indexes` into runs that each fit a batch."""
    length = BATCH_COST // max(sequence.value_encoding.cost, abs(sequence.stride) // (2 * WORD_BYTES))
    indexes = sequence.clip_indexes(indexes.start, indexes.stop)
    for start in indexes[::length]:
        yield Run(
            sequence.rebase(start), sequence.resolve_items(range(start, min(start + length, indexes.stop)))[1]
        )
