"""The next entries of the plan that the reader follows, in shared memory (journal/mount.md).

The agent writes without a lock, so a reader takes a copy, and ignores one that fails its checksum.
"""

import struct
import sys
import zlib
from array import array
from collections.abc import Iterator

from pinch.model.access import BLOCK_INDEX_BITS, get_block_keys

ENTRY_COUNT = 160
HEADER = struct.Struct("II")  # The entry count, and the checksum of the keys and ranges that follow.
ENTRY_BYTES = 24
TABLE_BYTES = HEADER.size + ENTRY_BYTES * ENTRY_COUNT


class PredictedReads:
    """An entry is a block's key, and the offset and length of the read that adds it first, or zeros."""

    def __init__(self, memory: memoryview) -> None:
        self._table = memory[:TABLE_BYTES]

    def write_entries(self, keys: "array[int]", ranges: "array[int]") -> None:
        entries = keys.tobytes() + ranges.tobytes()
        self._table[: HEADER.size + len(entries)] = HEADER.pack(len(keys), zlib.crc32(entries)) + entries

    def iterate_successors(self, file_id: int, offset: int) -> Iterator[tuple[int, int]]:
        """Yield the offset and length of each read of the file after the entry of `offset`, if it has one."""
        count, checksum = HEADER.unpack_from(self._table)
        entries = self._table[HEADER.size :][: count * ENTRY_BYTES].tobytes()
        if zlib.crc32(entries) != checksum:
            return
        values = memoryview(entries).cast("q")
        keys, ranges = values[:count], values[count:]
        position = keys.tobytes().find(get_block_keys(file_id, offset, 1).start.to_bytes(8, sys.byteorder))
        for index in range(position // 8 + 1, len(keys)) if position >= 0 else ():
            start, length = ranges[2 * index : 2 * index + 2]
            if length and keys[index] >> BLOCK_INDEX_BITS == file_id:
                yield start, length
