"""Numbers and strings in CPython's objects, recognized by the flags and sizes of their types.

It relies on the object header and on the layouts of int, float, str and list, in builds with a GIL. Other
containers are searched for pointers, without knowledge of their layouts.
"""

import functools
from collections.abc import Hashable, Iterator
from enum import Enum, auto
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array, get_distinct
from pinch.worker.lookahead.memory import WORD_BYTES, ProcessMemory, is_pointer

# Byte offsets in PyObject, PyVarObject, PyListObject, PyDictObject and PyTypeObject.
OB_TYPE, OB_SIZE, OB_ITEM = 8, 16, 24
MA_KEYS = 32
DK_LOG2_SIZE, DK_NENTRIES, DK_INDICES = 8, 24, 32  # In PyDictKeysObject.
MAX_REFERENCE_COUNT = 1 << 16
TP_BASICSIZE, TP_ITEMSIZE, TP_FLAGS = 32, 40, 168
HAS_GC, IS_INT, IS_LIST, IS_TUPLE, IS_STR, IS_TYPE = 1 << 14, 1 << 24, 1 << 25, 1 << 26, 1 << 28, 1 << 31
IS_DICT, HAS_MANAGED_DICT, IS_HEAP_TYPE = 1 << 29, 1 << 4, 1 << 9
DIGIT_BITS = 30
STR_STATE, COMPACT_ASCII, INTERNED = 32, 0b11 << 5, 0b11
STR_TRAILER_BYTES = {80: 32, 64: 24}  # By the size of str: its fields that a compact ASCII string omits.
PREHEADER_BYTES = 32  # An instance's pointer to its attributes precedes it.
MAX_OBJECT_BYTES, MAX_BUILTIN_BYTES = 256, 64  # A larger built-in object, such as a function, is no record.
MAX_TUPLE_BYTES, MAX_INSTANCE_BYTES = 128, 64  # Of the part that is searched.
MAX_BLOCK_BYTES = 320  # Of the part of a dictionary's or a list's storage that is searched.
MAX_TEXT_BYTES = 512
MAX_INTEGER = 1 << 45
MAX_FIELD_DEPTH = 2
MAX_TASK_DEPTH = 4  # An executor's `map` wraps each argument in an instance and three tuples.
MAX_PART_COUNT = 8

Field = tuple[int, ...]  # The byte offsets of the pointers that lead from an object to one of its parts.


class Kind(Enum):
    INT = auto()
    SCALAR = auto()  # A float, or one of NumPy's scalars.
    STR = auto()
    LIST = auto()
    TUPLE = auto()
    DICT = auto()
    CONTAINER = auto()
    OTHER = auto()


NUMBER_KINDS = (Kind.INT, Kind.SCALAR)


class Type(NamedTuple):
    kind: Kind
    offsets: range = range(0)  # Of the words that may point to its parts, or of its characters.


@functools.lru_cache(4096)
def get_type(memory: ProcessMemory, address: int) -> Type | None:
    """Return None if no type object is at `address`."""
    metatype = memory.load_word(address + OB_TYPE)
    root_type = memory.load_word(metatype + OB_TYPE)  # Only `type` is its own type.
    if not (
        memory.load_word(metatype + TP_FLAGS) & IS_TYPE
        and memory.load_word(root_type + OB_TYPE) == root_type != 0
    ):
        return None
    size, item_bytes, flags = (
        memory.load_word(address + field) for field in (TP_BASICSIZE, TP_ITEMSIZE, TP_FLAGS)
    )
    if flags & IS_INT:
        return Type(Kind.INT)
    if flags & IS_STR and size in STR_TRAILER_BYTES:
        return Type(Kind.STR, range(size - STR_TRAILER_BYTES[size], MAX_TEXT_BYTES))
    if flags & IS_LIST:
        return Type(Kind.LIST, range(OB_ITEM, OB_ITEM + 1))
    if flags & IS_TUPLE:
        return Type(Kind.TUPLE, range(size, MAX_TUPLE_BYTES, WORD_BYTES))
    if flags & IS_DICT:
        return Type(Kind.DICT, range(MA_KEYS, MA_KEYS + 2 * WORD_BYTES, WORD_BYTES))
    if size == OB_ITEM and not item_bytes and not flags & HAS_GC:
        return Type(Kind.SCALAR)
    if (
        flags & HAS_GC
        and size <= (MAX_OBJECT_BYTES if flags & IS_HEAP_TYPE else MAX_BUILTIN_BYTES)
        and not item_bytes
    ):
        if not flags & HAS_MANAGED_DICT:  # The words around it belong to other objects.
            return Type(Kind.CONTAINER, range(OB_SIZE, size, WORD_BYTES))
        return Type(Kind.CONTAINER, range(-PREHEADER_BYTES, max(size, MAX_INSTANCE_BYTES), WORD_BYTES))
    return Type(Kind.OTHER)


def get_object_type(memory: ProcessMemory, address: int) -> Type | None:
    type_address = memory.load_word(address + OB_TYPE)
    return get_type(memory, type_address) if is_pointer(type_address) else None


def get_type_signature(memory: ProcessMemory, address: int) -> Hashable:
    """Identify the type of the object at `address` in a way that holds in other processes too."""
    type_address = memory.load_word(address + OB_TYPE)
    return get_object_type(memory, address), memory.load_word(type_address + TP_BASICSIZE)


def list_dictionary_columns(memory: ProcessMemory, keys: int) -> tuple[range, range]:
    """Return the addresses of the pointers to keys and to values in the PyDictKeysObject at `keys`."""
    _, index_bits, has_string_keys = memory.load_word(keys + DK_LOG2_SIZE).to_bytes(WORD_BYTES, "little")[:3]
    stride = (2 if has_string_keys else 3) * WORD_BYTES  # Other entries start with a hash.
    length = max(memory.load_word(keys + DK_NENTRIES) % (1 << 32), 1)
    start = keys + DK_INDICES + (1 << index_bits % 32) + stride - 2 * WORD_BYTES
    stop = start + length * stride
    return range(start, stop, stride), range(start + WORD_BYTES, stop + WORD_BYTES, stride)


def load_field(memory: ProcessMemory, pointers: Array, field: Field) -> Array:
    for offset in field:
        pointers = memory.load_words(pointers + offset)
        pointers += pointers & 1
    return pointers


def load_numbers(memory: ProcessMemory, pointers: Array) -> Array:
    """Return the value of each object, or NaN if it is neither a non-negative int nor a scalar."""
    type_addresses, first, second = memory.load_words(pointers + np.array([[OB_TYPE], [OB_SIZE], [OB_ITEM]]))
    values = np.full(len(pointers), np.nan)
    for type_address in set(type_addresses.tolist()):
        object_type = get_type(memory, type_address)
        if object_type is None or object_type.kind not in NUMBER_KINDS:
            continue
        if object_type.kind is Kind.SCALAR:
            numbers = np.where((first >= 0) & (first < MAX_INTEGER), first, first.view(np.float64))
        else:
            # Python 3.11 stores the digit count. Later versions shift it by 3, above a sign and a flag.
            digit_counts = np.where(first < 3, first, np.where(first & 3 == 2, -1, first >> 3))
            digits = second & ((1 << DIGIT_BITS) - 1), second >> 32 << DIGIT_BITS
            numbers = np.select(
                [digit_counts == count for count in range(3)], [0, digits[0], sum(digits)], np.nan
            )
        values = np.where(type_addresses == type_address, numbers, values)
    return values


def load_texts(memory: ProcessMemory, pointers: Array, joins_lists: bool = True) -> list[str]:
    """Return the text of each object, or "" if it is neither a short ASCII string nor a list of them."""
    type_addresses = memory.load_words(pointers + OB_TYPE)
    texts = np.full(len(pointers), "", object)
    for type_address in set(type_addresses.tolist()):
        object_type, has_type = get_type(memory, type_address), type_addresses == type_address
        if object_type is not None and object_type.kind is Kind.STR:
            texts[has_type] = load_strings(memory, pointers[has_type], object_type)
        elif object_type is not None and object_type.kind is Kind.LIST and joins_lists:
            texts[has_type] = load_joined_texts(memory, pointers[has_type])
    return list(texts)


def load_strings(memory: ProcessMemory, pointers: Array, string_type: Type) -> list[str]:
    lengths, states = memory.load_words(pointers + np.array([[OB_SIZE], [STR_STATE]]))
    is_valid = (
        (states & COMPACT_ASCII == COMPACT_ASCII) & (lengths > 0) & (lengths < len(string_type.offsets))
    )
    lengths = lengths * is_valid
    offsets = string_type.offsets.start + np.arange(0, lengths.max() + 1, WORD_BYTES)
    characters = memory.load_words((pointers * is_valid)[:, None] + offsets).tobytes().decode("latin-1")
    starts = range(0, len(characters), len(offsets) * WORD_BYTES)
    return [
        characters[start : start + length] for start, length in zip(starts, lengths.tolist(), strict=True)
    ]


def load_joined_texts(memory: ProcessMemory, lists: Array) -> list[str]:
    """A pathlib path holds a list of its parts. Only the last ones differ between the files of a loop."""
    lengths, storages = memory.load_words(lists + np.array([[OB_SIZE], [OB_ITEM]]))
    indexes = lengths[:, None] + np.arange(-MAX_PART_COUNT, 0)
    parts = memory.load_words((storages[:, None] + indexes * WORD_BYTES) * (indexes >= 0))
    addresses = get_distinct(parts.ravel())  # Most parts are shared by many paths.
    distinct_texts = dict(
        zip(addresses.tolist(), load_texts(memory, addresses, joins_lists=False), strict=True)
    )
    texts = [distinct_texts[address] for address in parts.ravel().tolist()]
    return [
        "/".join(filter(None, texts[start : start + MAX_PART_COUNT]))
        for start in range(0, parts.size, MAX_PART_COUNT)
    ]


def is_string(memory: ProcessMemory, address: int) -> bool:
    object_type = get_object_type(memory, address)
    return object_type is not None and object_type.kind is Kind.STR


def iterate_fields(
    memory: ProcessMemory, samples: list[int], depth: int = 0, leaf_type: Hashable = None
) -> Iterator[tuple[Field, int]]:
    """Yield each number, string or path that all objects at `samples` have, and its address in the first.

    Objects whose type has the signature `leaf_type` are yielded too.
    """
    object_type = get_object_type(memory, samples[0])
    if any(get_object_type(memory, sample) != object_type for sample in samples[1:]):
        return
    if leaf_type and get_type_signature(memory, samples[0]) == leaf_type:
        yield (), samples[0]
        return
    is_inner_list = depth > 0 and object_type is not None and object_type.kind is Kind.LIST
    if is_inner_list and is_string(memory, memory.load_word(memory.load_word(samples[0] + OB_ITEM))):
        yield (), samples[0]
        return
    if object_type is None:  # A container's storage, which is no object.
        offsets = range(0, MAX_BLOCK_BYTES * (depth > 0), WORD_BYTES)
    elif object_type.kind in (*NUMBER_KINDS, Kind.STR):
        yield (), samples[0]
        return
    elif depth < 2 * (MAX_TASK_DEPTH if leaf_type else MAX_FIELD_DEPTH):
        offsets = object_type.offsets
        if object_type.kind is Kind.TUPLE:
            offsets = offsets[: memory.load_word(samples[0] + OB_SIZE)]
    else:
        return
    for offset in offsets:
        # Python 3.12 marks the pointer to an instance's attributes by subtracting 1.
        tag = memory.load_word(samples[0] + offset) & 1
        parts = [memory.load_word(sample + offset) + tag for sample in samples]
        if len(set(parts)) == 1 < len(parts) or not all(map(is_pointer, parts)):
            continue
        is_storage = get_object_type(memory, parts[0]) is None
        if is_storage and (object_type is None or offset in (-2 * WORD_BYTES, -WORD_BYTES)):
            continue  # The garbage collector's links lead to unrelated objects.
        part_depth = depth + 2 - is_storage - (object_type is None)
        for field, address in iterate_fields(memory, parts, part_depth, leaf_type):
            yield (offset, *field), address
