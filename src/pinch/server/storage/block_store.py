"""Verified blocks in the fixed slots of one file, under a segmented LRU policy.

The file has a key for each slot, and then the slots, each with a block and its chunk's block table. Nothing
is synced or locked: every read is verified against the key's digest, so a torn or corrupt slot is a miss.
"""

import asyncio
import os
import struct
from collections import OrderedDict

from pinch.model.digest import (
    BLOCK_BYTES,
    DIGEST_BYTES,
    Buffer,
    count_blocks,
    hash_block,
    hash_block_table,
)
from pinch.server.storage.cached_io import BlockingIO, CachedIO

KEY = struct.Struct("<16s32sIB11x")  # Dataset ID, chunk digest, chunk size, block index.
TABLE_BYTES = 4096  # A page, so that writing a slot reads nothing from the disk.
SLOT_BYTES = TABLE_BYTES + BLOCK_BYTES
PROTECTED_SHARE = 0.8  # Of the slots, for blocks that have had a hit. A scan replaces only the others.

Block = tuple[Buffer, Buffer]  # The block table and the data.


def is_valid_block(key: bytes, table: Buffer, data: Buffer) -> bool:
    _, digest, size, index = KEY.unpack(key)
    expected = table[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
    return hash_block_table(size, table) == digest and hash_block(data) == expected


class BlockStore:
    def __init__(self, descriptor: int, size_bytes: int, cached_io: CachedIO | None = None) -> None:
        """Without cached_io, the file is in memory. A file of another size is emptied."""
        self.slot_count = (size_bytes - TABLE_BYTES) // (SLOT_BYTES + KEY.size)
        self.error_count = 0  # Slots that could not be written, read or verified.
        self._descriptor = descriptor
        self._cached_io = cached_io
        self._data_offset = -(-self.slot_count * KEY.size // TABLE_BYTES) * TABLE_BYTES
        # Key -> slot, least recently used first.
        self._probationary: OrderedDict[bytes, int] = OrderedDict()
        self._protected: OrderedDict[bytes, int] = OrderedDict()
        self._free_slots: list[int] = []
        if os.fstat(descriptor).st_size != self._get_offset(self.slot_count):
            os.ftruncate(descriptor, 0)
            os.ftruncate(descriptor, self._get_offset(self.slot_count))
        with open(descriptor, "rb", closefd=False) as file:
            file.seek(0)
            for slot in range(self.slot_count):
                key = file.read(KEY.size)
                if key == bytes(KEY.size) or self._probationary.setdefault(key, slot) != slot:
                    self._free_slots.append(slot)
        self._free_slots.reverse()

    def __contains__(self, key: bytes) -> bool:
        return key in self._protected or key in self._probationary

    @property
    def used_bytes(self) -> int:
        return (len(self._probationary) + len(self._protected)) * SLOT_BYTES

    @property
    def is_in_memory(self) -> bool:
        return self._cached_io is None

    def read_cached_blocks(self, keys: list[bytes]) -> dict[bytes, Block]:
        """Like read_blocks, but raise BlockingIOError instead of waiting for the disk."""
        slots = self._find_slots(keys)
        return self._record_reads(slots, self._read_slots(self._cached_io or BlockingIO(), slots))

    async def read_blocks(self, keys: list[bytes]) -> dict[bytes, Block]:
        """Return the intact blocks among `keys`."""
        try:
            return self.read_cached_blocks(keys)
        except BlockingIOError:
            slots = self._find_slots(keys)
            return self._record_reads(slots, await asyncio.to_thread(self._read_slots, BlockingIO(), slots))

    def _find_slots(self, keys: list[bytes]) -> dict[bytes, int]:
        return {key: self._get_segment(key)[key] for key in keys if key in self}

    def _record_reads(self, slots: dict[bytes, int], blocks: dict[bytes, Block]) -> dict[bytes, Block]:
        for key, slot in slots.items():
            if (segment := self._get_segment(key)).get(key) != slot:  # Evicted during the read.
                continue
            del segment[key]
            if key in blocks:
                self._protected[key] = slot
            else:
                self.error_count += 1
                self._free_slots.append(slot)
        while len(self._protected) > PROTECTED_SHARE * self.slot_count:
            key, slot = self._protected.popitem(last=False)
            self._probationary[key] = slot
        return blocks

    async def write_blocks(self, blocks: dict[bytes, Block]) -> None:
        slots = {
            key: self._free_slots.pop() if self._free_slots else self._probationary.popitem(last=False)[1]
            for key in blocks
            if key not in self and (self._free_slots or self._probationary)
        }

        def write_slots() -> None:
            for key, slot in slots.items():
                table, data = blocks[key]
                content = bytes(table).ljust(TABLE_BYTES, b"\0") + data
                os.pwrite(self._descriptor, content, self._get_offset(slot))
                os.pwrite(self._descriptor, key, slot * KEY.size)

        try:
            if self._cached_io is None:
                write_slots()
            else:
                await asyncio.to_thread(write_slots)
        except OSError:
            self.error_count += len(slots)
            self._free_slots += slots.values()
            return
        for key, slot in slots.items():
            if self._get_segment(key).setdefault(key, slot) != slot:
                self._free_slots.append(slot)

    def _get_segment(self, key: bytes) -> OrderedDict[bytes, int]:
        return self._protected if key in self._protected else self._probationary

    def _get_offset(self, slot: int) -> int:
        return self._data_offset + slot * SLOT_BYTES

    def _read_slots(self, io: CachedIO | BlockingIO, slots: dict[bytes, int]) -> dict[bytes, Block]:
        blocks: dict[bytes, Block] = {}
        for key, slot in slots.items():
            _, _, size, index = KEY.unpack(key)
            buffer = memoryview(bytearray(TABLE_BYTES + max(min(size - index * BLOCK_BYTES, BLOCK_BYTES), 0)))
            try:
                io.read_into(self._descriptor, buffer, self._get_offset(slot))
            except BlockingIOError:
                raise
            except OSError:
                continue
            block = buffer[: count_blocks(size) * DIGEST_BYTES], buffer[TABLE_BYTES:]
            if is_valid_block(key, *block):
                blocks[key] = block
        return blocks
