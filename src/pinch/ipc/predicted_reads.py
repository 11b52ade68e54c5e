"""The next entries of the plan that the reader follows, in shared memory (journal/mount.md).

The agent writes without a lock, so a reader may see a mix of two plans. That affects speed only, never data.
"""

import sys
from array import array
from collections.abc import Iterator

from pinch.model.access import BLOCK_INDEX_BITS, BLOCK_INDEX_MASK, get_block_keys
from pinch.model.digest import BLOCK_SHIFT

ENTRY_COUNT = 256
TABLE_BYTES = 8 + ENTRY_COUNT * (8 + 4)


class PredictedReads:
    """An entry is a block's key, and the offset in the block at which a read starts, or a negative number."""

    def __init__(self, memory: memoryview) -> None:
        self._count = memory[:8].cast("q")
        self._keys = memory[8 : 8 + 8 * ENTRY_COUNT].cast("q")
        self._starts = memory[8 + 8 * ENTRY_COUNT : TABLE_BYTES].cast("i")

    def write_entries(self, keys: "array[int]", starts: "array[int]") -> None:
        self._keys[: len(keys)], self._starts[: len(keys)], self._count[0] = keys, starts, len(keys)

    def iterate_successors(self, file_id: int, offset: int) -> Iterator[int]:
        """Yield the offset of each read of the file that follows the entry of `offset`, if it has one."""
        keys, starts = self._keys[: self._count[0]], self._starts
        key = get_block_keys(file_id, offset, 1).start
        position = keys.tobytes().find(key.to_bytes(8, sys.byteorder))
        for index in range(position // 8 + 1, len(keys)) if position >= 0 else ():
            key, start = keys[index], starts[index]
            if start >= 0 and key >> BLOCK_INDEX_BITS == file_id:
                yield ((key & BLOCK_INDEX_MASK) << BLOCK_SHIFT) + start
