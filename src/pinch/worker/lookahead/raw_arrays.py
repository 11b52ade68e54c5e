"""Finds runs of plausible positions in memory of unknown structure, as any language stores its arrays."""

import re
from collections.abc import Iterable, Iterator

import numpy as np

from pinch.policy.inference.columns import MAX_LABEL_BYTES, Array
from pinch.worker.lookahead.memory import ProcessMemory
from pinch.worker.lookahead.objects import MAX_INTEGER
from pinch.worker.lookahead.sequences import Encoding, Run, Sequence

MIN_POSITION = 1e-3
# Text and floating-point numbers exceed the limit of "i4" when they are read as such.
VALUE_RANGES = {
    "i8": (1, MAX_INTEGER),
    "f8": (MIN_POSITION, MAX_INTEGER),
    "i4": (1, 1 << 29),
    "f4": (MIN_POSITION, 1e9),
}
MIN_RUN_LENGTH = 8  # Twice as many for a column, since the fields of consecutive objects form short ones.
MAX_PACKED_BYTES = 2 << 20
PRINTABLE = re.compile(rb"[ -~]+")
POOL_BYTES, BLOCK_ALIGNMENT = 16 << 10, 16
POOL_SIZE_INDEX, POOL_MAX_OFFSET = 9, 11  # The 32-bit fields szidx and maxnextoffset of pool_header.


def mark_plausible_values(items: Array) -> Array:
    low, high = VALUE_RANGES[items.dtype.str[1:]]
    is_plausible: Array = (items >= low) & (items < high)
    return is_plausible


def is_object_arena(content: Array, address: int) -> bool:
    """Whether `content` is all pools of CPython's allocator, which hold only objects of up to 512 bytes."""
    fields, step = content[-address % POOL_BYTES :].view(np.uint32), POOL_BYTES // 4
    block_sizes = BLOCK_ALIGNMENT * (fields[POOL_SIZE_INDEX::step] + 1)
    return bool(len(block_sizes) and (fields[POOL_MAX_OFFSET::step] + block_sizes == POOL_BYTES).all())


def match_text(content: bytes, start: int = 0) -> bytes:
    match = PRINTABLE.match(content, start)
    return match[0] if match else b""


def iterate_packed_names(memory: ProcessMemory, segment: range, suffixes: set[str]) -> Iterator[Sequence]:
    """Arrow, and so pandas, stores a column of strings without separators. A path ends with its suffix."""
    content = memory.read_bytes(segment.start, len(segment)).tobytes() if suffixes else b""
    for suffix in (text.encode("latin-1") for text in suffixes if text):
        start = 0
        while (start := content.find(suffix, start)) >= 0:
            text = match_text(content, start)
            head = match_text(content[max(start - MAX_LABEL_BYTES, 0) : start][::-1])[::-1]
            start += max(len(text), 1)
            if text.count(suffix) < MIN_RUN_LENGTH:
                continue
            if start == len(content):  # It continues in the next segments.
                rest = memory.read_bytes(segment.stop, MAX_PACKED_BYTES).tobytes()
                text += match_text(rest)
            names = [(name + suffix)[-MAX_LABEL_BYTES:] for name in (head + text).split(suffix)[:-1]]
            yield Sequence.from_array(memory, np.array(names, "S"))


def iterate_raw_runs(
    memory: ProcessMemory, segment: range, steps: Iterable[int], dtypes: Iterable[str] = VALUE_RANGES
) -> Iterator[Run]:
    """`steps` are the distances between consecutive values, in elements."""
    content = memory.read_bytes(segment.start, len(segment))
    if is_object_arena(content, segment.start):
        return
    for dtype in dtypes:
        items = content.view(dtype)
        is_plausible = mark_plausible_values(items)
        for step in steps:
            starts, span = is_plausible, step
            while span < step * MIN_RUN_LENGTH * min(step, 2):
                starts, span = starts[:-span] & starts[span:], 2 * span
            if not starts.any():
                continue
            is_covered = np.zeros(len(items), bool)
            # Reference counts, sizes and fill values repeat.
            is_covered[: len(starts)] = starts & (items[: len(starts)] != items[step:][: len(starts)])
            while (span := span // 2) >= step:
                is_covered[span:] |= is_covered[:-span].copy()
            for phase in range(step):
                if len(indexes := np.flatnonzero(is_covered[phase::step])):
                    address, stride = segment.start + phase * items.itemsize, step * items.itemsize
                    sequence = Sequence(memory, address, stride, Encoding(dtype))
                    yield Run(sequence, items[phase::step][indexes], indexes)
