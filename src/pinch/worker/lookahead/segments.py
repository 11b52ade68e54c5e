"""The order in which a process's memory is searched.

Most of a large process is the content of large arrays. A loop that has just begun is near the start of its
array, which some object points to, so the rest of that content is searched last.
"""

from collections.abc import Generator, Iterable
from typing import NamedTuple

import numpy as np

from pinch.policy.inference.columns import Array
from pinch.worker.lookahead.memory import PAGE_BYTES, ProcessMemory, find_pointers
from pinch.worker.lookahead.stacks import find_main_stack, iterate_reachable_groups

SEGMENT_BYTES = 512 << 10
SEGMENT_PAGE_COUNT = SEGMENT_BYTES // PAGE_BYTES
SEGMENTS_PER_STEP = 256
MAX_UNSORTED_SEGMENT_COUNT = 256  # Up to this much content, searching it costs less than finding its starts.
MIN_HEAP_ADDRESS = 1 << 40  # Integers are rarely this large. Pointers are, except into a fixed-address heap.


class Segments(NamedTuple):
    likely: list[range]
    unlikely: list[range]


def get_segment(address: int) -> range:
    start = address - address % SEGMENT_BYTES
    return range(start, start + SEGMENT_BYTES)


def list_segments(memory: ProcessMemory) -> Generator[None, None, Segments]:
    """Yields between steps of a few milliseconds."""
    objects: list[range] = []
    contents: list[range] = []
    # Python's objects are in mapped arenas, the newest at the lowest addresses. The heap precedes them all.
    regions = memory.list_regions()
    for region in sorted(regions, key=lambda other: regions[-1].start - other.start > MIN_HEAP_ADDRESS):
        for address in region[:: SEGMENTS_PER_STEP * SEGMENT_BYTES]:
            page_count = min((region.stop - address) // PAGE_BYTES, SEGMENTS_PER_STEP * SEGMENT_PAGE_COUNT)
            pages = np.flatnonzero(memory.get_residency(address, page_count))
            is_first = np.diff(pages // SEGMENT_PAGE_COUNT, prepend=-1) > 0
            first_pages = (pages[is_first] + address // PAGE_BYTES).tolist()
            last_pages = (pages[np.roll(is_first, -1)] + address // PAGE_BYTES).tolist()
            samples = np.frombuffer(b"".join(map(memory.read_page, last_pages)), np.int64)
            is_pointer = find_pointers(samples) & (samples >= min(MIN_HEAP_ADDRESS, region.start))
            has_pointers: Array = is_pointer.reshape(len(last_pages), PAGE_BYTES // samples.itemsize).max(
                axis=1
            )
            for first, last, has_objects in zip(first_pages, last_pages, has_pointers.tolist(), strict=True):
                (objects if has_objects else contents).append(
                    range(first * PAGE_BYTES, (last + 1) * PAGE_BYTES)
                )
            yield
    if len(contents) <= MAX_UNSORTED_SEGMENT_COUNT:
        return Segments(objects + contents, [])
    starts, stops = np.array([(segment.start, segment.stop) for segment in contents]).T
    is_referenced = np.zeros(len(contents), bool)
    for segment in objects:
        words = memory.read_bytes(segment.start, len(segment)).view(np.int64)
        words = words[find_pointers(words) & ((words < segment.start) | (words >= segment.stop))]
        ranks = starts.searchsorted(words, "right") - 1
        is_referenced[ranks[(ranks >= 0) & (words < stops[ranks])]] = True
        yield
    likely, unlikely = (
        [contents[rank] for rank in np.flatnonzero(mask)] for mask in (is_referenced, ~is_referenced)
    )
    return Segments(objects + likely, unlikely)


def list_object_groups(memory: ProcessMemory) -> Generator[None, None, Iterable[range | list[int]]]:
    """Return the objects that are reachable from the stacks or, if those are unknown, the likely segments."""
    return (
        iterate_reachable_groups(memory)
        if find_main_stack(memory)
        else (yield from list_segments(memory)).likely
    )
