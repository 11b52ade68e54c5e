"""The frame stacks of a CPython process, from 3.11 on, and the objects that are reachable from them.

A loop's sequence is a few pointers away from a frame, so this finds it without a scan of memory. Like a
conservative garbage collector, it takes every word that points to a live object for a reference.
"""

import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from pinch.worker.lookahead.memory import PAGE_BYTES, WORD_BYTES, ProcessMemory, is_pointer
from pinch.worker.lookahead.objects import (
    HAS_GC,
    HAS_MANAGED_DICT,
    MA_KEYS,
    MAX_INTEGER,
    MAX_OBJECT_BYTES,
    MAX_REFERENCE_COUNT,
    OB_ITEM,
    OB_SIZE,
    OB_TYPE,
    PREHEADER_BYTES,
    TP_BASICSIZE,
    TP_FLAGS,
    TP_ITEMSIZE,
    Kind,
    get_type,
    list_dictionary_columns,
)

CHUNK_BYTES = 16 << 10  # A thread's stack is a list of _PyStackChunk, whose sizes are multiples of this.
CHUNK_SIZE, CHUNK_TOP, CHUNK_DATA = 8, 16, 24
BORROWED_TAG = 1  # From 3.14 on, a frame sets this bit in a reference that it does not count.
MAX_THREAD_STATE_BYTES = 400  # Up to its fields datastack_chunk, datastack_top and datastack_limit.
MAX_THREAD_COUNT, MAX_CHUNK_COUNT = 16, 2
TP_ITERNEXT, TP_DICTOFFSET = 224, 288
IS_METHOD_DESCRIPTOR = 1 << 17
MODULE_BYTES = BUILTIN_METHOD_BYTES = 56
INDEX_ITERATOR_BYTES, RANGE_ITERATOR_BYTES = 32, (40, 48)  # Before 3.12, the latter has an index too.
MAX_FRAME_BYTES = 256  # Of the variables of a generator.
MAX_ATTRIBUTE_COUNT, MAX_ENTRY_COUNT, MAX_ITEM_COUNT = 30, 256, 16
MAX_DEPTH = 8
MAX_OBJECT_COUNT, GROUP_LENGTH = 2048, 256
LEAF_KINDS = (Kind.INT, Kind.SCALAR, Kind.STR)


class Layout(NamedTuple):
    kind: Kind
    size: int
    offsets: range  # Of the words that may be references.
    is_iterator: bool


class Loop(NamedTuple):
    """An iterator over the object at `owner_address` or, if that is 0, over a range."""

    memory: ProcessMemory
    address: int
    owner_address: int
    step: int = 1
    stop: int = 0  # The first value after the range. A value's index is `value // step`.


LoopIndexes = dict[Loop, int]  # The index of the element that each loop is processing.


@functools.lru_cache(4096)
def get_layout(memory: ProcessMemory, type_address: int) -> Layout | None:
    if not (is_pointer(type_address) and (object_type := get_type(memory, type_address))):
        return None
    size, item_bytes, flags, next_function, dictionary_offset = (
        memory.load_word(type_address + field)
        for field in (TP_BASICSIZE, TP_ITEMSIZE, TP_FLAGS, TP_ITERNEXT, TP_DICTOFFSET)
    )
    is_iterator = bool(next_function) and not flags & HAS_MANAGED_DICT
    # Modules, classes and functions lead to all the code of the process.
    is_code = flags & IS_METHOD_DESCRIPTOR or (size, dictionary_offset) == (MODULE_BYTES, OB_SIZE)
    offsets = range(0)
    if flags & HAS_GC and size <= MAX_OBJECT_BYTES and not is_code:
        offsets = range(OB_SIZE, size + MAX_FRAME_BYTES * bool(item_bytes and is_iterator), WORD_BYTES)
        offsets = object_type.offsets if flags & HAS_MANAGED_DICT else offsets
    return Layout(object_type.kind, size, offsets, is_iterator)


def get_object_layout(memory: ProcessMemory, address: int) -> Layout | None:
    """Return None unless a live object is at `address`."""
    is_live = 0 < memory.load_word(address) < MAX_REFERENCE_COUNT
    return get_layout(memory, memory.load_word(address + OB_TYPE)) if is_live else None


def is_stack(memory: ProcessMemory, address: int) -> bool:
    """Whether the field datastack_chunk of a thread state is at `address`."""
    chunk, top, limit = (memory.load_word(address + index * WORD_BYTES) for index in range(3))
    return 0 < chunk < top <= limit and memory.load_word(chunk + CHUNK_SIZE) == limit - chunk


@functools.lru_cache(64)
def find_main_stack(memory: ProcessMemory) -> int:
    """The main thread's state is static data of the interpreter. Return 0 if there is none."""
    for region in memory.list_interpreter_regions():
        words = memory.read_bytes(region.start, len(region)).view(np.int64)
        sizes = words[2:] - words[:-2]
        for index in np.flatnonzero((sizes == CHUNK_BYTES) & (words[:-2] % PAGE_BYTES == 0)).tolist():
            if is_stack(memory, region.start + index * WORD_BYTES):
                return int(region.start + index * WORD_BYTES)
    return 0


def iterate_thread_stacks(memory: ProcessMemory) -> Iterator[int]:
    """A thread state starts with a pointer to the next newer one. Its size differs between versions."""
    if not (main_stack := find_main_stack(memory)):
        return
    yield main_stack
    for offset in range(WORD_BYTES, MAX_THREAD_STATE_BYTES, WORD_BYTES):
        state = memory.load_word(main_stack - offset)
        if memory.load_word(state + WORD_BYTES) == main_stack - offset:  # It points back.
            while state:
                yield state + offset
                state = memory.load_word(state)
            return


def iterate_thread_roots(memory: ProcessMemory) -> Iterator[list[int]]:
    """Yield the pointers in each thread's frames. Those of the innermost frame are last."""
    for stack in itertools.islice(iterate_thread_stacks(memory), MAX_THREAD_COUNT):
        roots: list[int] = []
        chunk, top = memory.load_word(stack), memory.load_word(stack + WORD_BYTES)
        for _ in range(MAX_CHUNK_COUNT):
            if 0 < top - chunk <= CHUNK_BYTES:
                roots[:0] = memory.load_pointers(range(chunk + CHUNK_DATA, top, WORD_BYTES), BORROWED_TAG)
            chunk = memory.load_word(chunk)
            top = chunk + CHUNK_DATA + WORD_BYTES * memory.load_word(chunk + CHUNK_TOP) if chunk else 0
        yield roots


def list_item_addresses(memory: ProcessMemory, address: int) -> range:
    """Return the addresses of the pointers in a list or a tuple, and none for another object."""
    if not (layout := get_object_layout(memory, address)) or layout.kind not in (Kind.LIST, Kind.TUPLE):
        return range(0)
    start = address + layout.size if layout.kind is Kind.TUPLE else memory.load_word(address + OB_ITEM)
    return range(start, start + memory.load_word(address + OB_SIZE) % MAX_INTEGER * WORD_BYTES, WORD_BYTES)


def list_references(memory: ProcessMemory, address: int, layout: Layout) -> list[int]:
    if layout.kind in (Kind.TUPLE, Kind.LIST):
        items = list_item_addresses(memory, address)
        return memory.load_pointers(items) if len(items) <= MAX_ITEM_COUNT else []
    if layout.kind is Kind.DICT:
        _, values = list_dictionary_columns(memory, memory.load_word(address + MA_KEYS))
        references = memory.load_pointers(values[-MAX_ENTRY_COUNT:])
        storages = [memory.load_word(address + MA_KEYS + WORD_BYTES)]  # The values of shared keys.
    else:
        # The two words before an object are the garbage collector's links to unrelated objects.
        references = memory.load_pointers(range(address + OB_SIZE, address + layout.offsets.stop, WORD_BYTES))
        preheader = range(address - PREHEADER_BYTES, address - 2 * WORD_BYTES, WORD_BYTES)
        storages = list(map(memory.load_word, preheader)) if layout.offsets.start < 0 else []
    for storage in filter(None, storages):
        storage += storage & 1  # Python 3.12 marks the pointer to the attributes by subtracting 1.
        attributes = range(storage, storage + MAX_ATTRIBUTE_COUNT * WORD_BYTES, WORD_BYTES)
        references += [storage] if get_object_layout(memory, storage) else memory.load_pointers(attributes)
    return references


def iterate_objects(memory: ProcessMemory, follows_only_iterators: bool) -> Iterator[tuple[int, Layout]]:
    """Traverse the objects breadth first. An iterator such as `zip` holds others in a tuple.

    pandas iterates over an array's built-in method `item`.
    """
    addresses = list(dict.fromkeys(itertools.chain.from_iterable(iterate_thread_roots(memory))))
    visited = set(addresses)
    for depth in range(MAX_DEPTH):
        references = []
        for address in addresses:
            if (layout := get_object_layout(memory, address)) and layout.kind not in LEAF_KINDS:
                yield address, layout
                is_argument = depth and (layout.kind is Kind.TUPLE or layout.size == BUILTIN_METHOD_BYTES)
                if not follows_only_iterators or layout.is_iterator or is_argument:
                    references += list_references(memory, address, layout)
        addresses = [address for address in dict.fromkeys(references) if address not in visited]
        visited.update(addresses)


def iterate_reachable_groups(memory: ProcessMemory) -> Iterator[list[int]]:
    """Yield the addresses of the objects, nearest first, in groups that take a few milliseconds."""
    memory.list_regions()  # It notes the mappings of devices.
    objects = itertools.islice(iterate_objects(memory, False), MAX_OBJECT_COUNT)
    while group := [address for address, _ in itertools.islice(objects, GROUP_LENGTH)]:
        yield group


def read_loop_indexes(memory: ProcessMemory) -> tuple[LoopIndexes, list[int]]:
    """Return the position of each running `for` statement over a list, a tuple, an array or a range.

    The second result has the addresses of the objects that the frames and the iterators refer to.
    """
    indexes, addresses = {}, []
    for address, layout in itertools.islice(iterate_objects(memory, True), MAX_OBJECT_COUNT):
        addresses.append(address)
        if not layout.is_iterator or layout.size > max(RANGE_ITERATOR_BYTES):
            continue
        fields = [memory.load_word(address + offset) for offset in range(OB_SIZE, layout.size, WORD_BYTES)]
        if layout.size == INDEX_ITERATOR_BYTES and is_pointer(fields[1]) and 0 < fields[0] < 1 << 32:
            indexes[Loop(memory, address, fields[1])] = fields[0] - 1
        elif layout.size in RANGE_ITERATOR_BYTES and not layout.offsets and max(fields) < 1 << 45:
            count, start, step, length = [0, *fields][-4:]
            if step and start + count * step >= step:
                indexes[Loop(memory, address, 0, step, start + length * step)] = start // step + count - 1
    return indexes, addresses
