"""The next entries of the plan that the reader follows, in shared memory (journal/mount.md).

The agent writes without a lock, so a reader may see a mix of two plans. That affects speed only, never data.
"""

import sys
from array import array
from collections.abc import Iterator

from pinch.model.access import BLOCK_INDEX_BITS, get_block_keys

ENTRY_COUNT = 160
TABLE_BYTES = 8 * (1 + 3 * ENTRY_COUNT)


class PredictedReads:
    """An entry is a block's key, and the offset and length of the read that adds it first, or zeros."""

    def __init__(self, memory: memoryview) -> None:
        table = memory[:TABLE_BYTES].cast("q")
        self._count, self._keys, self._ranges = (
            table[:1],
            table[1 : 1 + ENTRY_COUNT],
            table[1 + ENTRY_COUNT :],
        )

    def write_entries(self, keys: "array[int]", ranges: "array[int]") -> None:
        self._keys[: len(keys)], self._ranges[: len(ranges)], self._count[0] = keys, ranges, len(keys)

    def iterate_successors(self, file_id: int, offset: int) -> Iterator[tuple[int, int]]:
        """Yield the offset and length of each read of the file after the entry of `offset`, if it has one."""
        keys, ranges = self._keys[: self._count[0]], self._ranges
        position = keys.tobytes().find(get_block_keys(file_id, offset, 1).start.to_bytes(8, sys.byteorder))
        for index in range(position // 8 + 1, len(keys)) if position >= 0 else ():
            start, length = ranges[2 * index : 2 * index + 2]
            if length and keys[index] >> BLOCK_INDEX_BITS == file_id:
                yield start, length
