"""The misses of Belady's optimal eviction, which no cache can go below."""

import heapq
from collections.abc import Iterator, Sequence

from pinch.model.access import get_block_keys
from pinch.model.manifest import Manifest
from pinch.policy.simulator.workload import Read


def get_read_keys(manifest: Manifest, reads: list[Read]) -> list[range]:
    ranges = []
    for read in reads:
        file = manifest.find_file(read.path)
        length = 0 if file is None or file.is_inline else min(read.length, file.entry.size - read.offset)
        ranges.append(get_block_keys(file.ordinal, read.offset, length) if file and length > 0 else range(0))
    return ranges


def count_belady_misses(keys: Sequence[int], capacity: int) -> int:
    """Return the least number of fetches that any policy needs."""
    return sum(1 for _ in iterate_belady_misses(keys, capacity))


def iterate_belady_misses(keys: Sequence[int], capacity: int) -> Iterator[int]:
    """Yield the index of each reference that misses under optimal eviction."""
    next_uses = [0] * len(keys)
    seen: dict[int, int] = {}
    for index in reversed(range(len(keys))):
        next_uses[index] = seen.get(keys[index], len(keys) + index)
        seen[keys[index]] = index
    resident: dict[int, int] = {}
    heap: list[tuple[int, int]] = []
    for index, (key, next_use) in enumerate(zip(keys, next_uses, strict=True)):
        if key not in resident:
            yield index
            while len(resident) >= capacity:
                use, victim = heapq.heappop(heap)
                if resident.get(victim) == -use:
                    del resident[victim]
        resident[key] = next_use
        heapq.heappush(heap, (-next_use, key))
