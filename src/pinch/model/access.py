"""Logical reads, and the integer keys of the blocks that they touch.

A file ID is the index of an opened version followed by the file's ordinal in that version's manifest. A
block key is a file ID followed by the block's index in the file, so adjacent blocks have adjacent keys.
"""

import msgspec

from pinch.model.digest import BLOCK_SHIFT
from pinch.model.manifest import MAX_FILE_BYTES, MAX_ITEM_COUNT, File

ORDINAL_BITS = MAX_ITEM_COUNT.bit_length() - 1
ORDINAL_MASK = MAX_ITEM_COUNT - 1
BLOCK_INDEX_BITS = MAX_FILE_BYTES.bit_length() - 1 - BLOCK_SHIFT
BLOCK_INDEX_MASK = (1 << BLOCK_INDEX_BITS) - 1
MAX_OPEN_VERSION_COUNT = 1 << (63 - ORDINAL_BITS - BLOCK_INDEX_BITS)

Extent = tuple[File, int, int]  # file, offset, length


class Access(msgspec.Struct, frozen=True, gc=False):
    stream: int  # The reader's thread ID.
    file: File
    offset: int
    length: int
    time: float  # Seconds since the run started, without stalls.
    is_inferred: bool = False  # The mount has pushed this predicted range, so its read will be invisible.


def get_block_keys(file_id: int, offset: int, length: int) -> range:
    base = file_id << BLOCK_INDEX_BITS
    return range(base + (offset >> BLOCK_SHIFT), base + ((offset + length - 1) >> BLOCK_SHIFT) + 1)
