"""The memory tier: block slots and their hash table in shared memory, with no locks.

The agent clears a slot's key and increments its generation, and sets the key once it or a fetch process has
written verified bytes. A reader notes the generation, checks the key, copies, and checks the generation
again. That relies on the order of loads and stores on x86. Elsewhere the reader also checks its copy against
the slot's seal, which proves the copy's key and content in any order of loads and stores.
"""

import contextlib
import itertools
import mmap
import os
import sys
from collections.abc import Callable, Sequence
from typing import TypeVar

from blake3 import blake3

from pinch.common.system.linux import create_memory_file
from pinch.model.access import BLOCK_INDEX_BITS
from pinch.model.digest import BLOCK_BYTES, BLOCK_SHIFT, DIGEST_BYTES, Buffer, hash_block

HAS_TOTAL_STORE_ORDER = os.uname().machine == "x86_64"
IS_FREE_THREADED = "t" in sys.abiflags
NO_KEY = -1
BLOCK_OFFSET_MASK = BLOCK_BYTES - 1

Result = TypeVar("Result")


def get_data_offset(slot_count: int) -> int:
    table_bytes = 3 * 8 + (slot_count + 1) * (4 * 8 + DIGEST_BYTES) + 8 * (2 * slot_count + 1)
    return -(-table_bytes // mmap.PAGESIZE) * mmap.PAGESIZE


def create_seal(key: int, digest: bytes) -> bytes:
    """Hash `key` with its block's `digest`, so that a seal that is torn between two blocks matches none."""
    return blake3(key.to_bytes(8) + digest).digest()


class Arena:
    """Table rows are numbered from 1, so that 0 ends a hash chain and new memory is an empty table."""

    def __init__(self, descriptor: int, slot_count: int, access: int) -> None:
        self._mapping = mmap.mmap(descriptor, 0, access=access)
        memory = memoryview(self._mapping)
        self._data_offset = get_data_offset(slot_count)
        self._data = memory[self._data_offset :]
        self._bucket_count = 2 * slot_count + 1
        row_count = slot_count + 1
        # The first version's distinct bytes read and its --max-fetch limit, for a replacement agent.
        self.fetch_counters, memory = memory[:16].cast("q"), memory[16:]
        columns = []
        for size in (1, row_count, row_count, row_count, row_count, self._bucket_count):
            columns.append(memory[: 8 * size].cast("q"))
            memory = memory[8 * size :]
        self.failure_flag, self._keys, self._generations, self._lengths, self._links, self._buckets = columns
        self._seal_offset = len(self._mapping) - len(memory)
        self._seals = memory[: row_count * DIGEST_BYTES]


class SlotWriter(Arena):
    """Access to the slots' bytes. A fetch process has no more than this."""

    def __init__(self, descriptor: int, slot_count: int) -> None:
        super().__init__(descriptor, slot_count, mmap.ACCESS_WRITE)
        self.descriptor = descriptor
        self.slot_count = slot_count
        self._was_filled = bytearray(slot_count)

    def get_slot_view(self, slot: int) -> memoryview:
        return self._data[slot << BLOCK_SHIFT : (slot + 1) << BLOCK_SHIFT]

    def fill_slot(self, slot: int, block: Buffer) -> None:
        """Copy a verified block to an invalidated slot, with few page faults (journal/fetch-processes.md)."""
        data, start = self._data, slot << BLOCK_SHIFT
        end = start + len(block)
        if not self._was_filled[slot]:
            self._was_filled[slot] = True
            with contextlib.suppress(OSError):
                if os.pwrite(self.descriptor, block, self._data_offset + start) == len(block):
                    return
        _ = data[start], data[end - 1]  # A read fault maps 16 pages, and a write fault only one.
        data[start:end] = block


class ArenaWriter(SlotWriter):
    def __init__(self, slot_count: int) -> None:
        descriptor = create_memory_file("pinch-cache")
        os.ftruncate(descriptor, get_data_offset(slot_count) + slot_count * BLOCK_BYTES)
        super().__init__(descriptor, slot_count)
        self._keys.cast("B")[:] = b"\xff" * self._keys.nbytes
        self._is_closed = False

    def discard_slots(self, slots: range) -> None:
        """Free the memory of adjacent slots at the end of a run. No slot is published afterwards."""
        self._is_closed = True
        self.release_slots(slots)

    def release_slots(self, slots: Sequence[int]) -> None:
        """Free the memory of slots that nothing writes. A reader that copies one sees its new generation."""
        for slot in slots:
            self.invalidate_slot(slot)
        for _, pairs in itertools.groupby(enumerate(sorted(slots)), lambda pair: pair[1] - pair[0]):
            adjacent_pairs = list(pairs)
            first_slot, count = adjacent_pairs[0][1], len(adjacent_pairs)
            self._was_filled[first_slot : first_slot + count] = bytes(count)
            start = self._data_offset + (first_slot << BLOCK_SHIFT)
            with contextlib.suppress(OSError):  # A sandbox may lack MADV_REMOVE, which must not fail the run.
                self._mapping.madvise(mmap.MADV_REMOVE, start, count << BLOCK_SHIFT)

    def get_allocated_bytes(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def get_slot_seal(self, slot: int) -> tuple[bytes, int]:
        """Return the seal and the length of a published block."""
        row = slot + 1
        return bytes(self._seals[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES]), self._lengths[row]

    def invalidate_slot(self, slot: int) -> None:
        row = slot + 1
        key = self._keys[row]
        if key == NO_KEY:
            return
        self._keys[row] = NO_KEY
        self._generations[row] += 1
        table, index = self._buckets, key % self._bucket_count
        while table[index] != row:
            table, index = self._links, table[index]
        table[index] = self._links[row]

    def publish_slot(self, slot: int, key: int, seal: bytes, length: int) -> None:
        if self._is_closed:  # A part of the block may have been discarded.
            return
        row, bucket = slot + 1, key % self._bucket_count
        self._seals[row * DIGEST_BYTES : (row + 1) * DIGEST_BYTES] = seal
        self._lengths[row] = length
        self._links[row] = self._buckets[bucket]
        self._keys[row] = key
        self._buckets[bucket] = row


class ArenaReader(Arena):
    def __init__(self, descriptor: int, slot_count: int) -> None:
        super().__init__(descriptor, slot_count, mmap.ACCESS_READ)

    def copy_range(
        self, file_id: int, offset: int, length: int, copy: Callable[[list[memoryview]], Result]
    ) -> Result | None:
        """Return `copy(pieces)`, or None if a block is absent or changed: the copy is then invalid."""
        keys, generations, data = self._keys, self._generations, self._data
        if IS_FREE_THREADED:  # Without the GIL, threads that slice one memoryview corrupt its export count.
            data = memoryview(self._mapping)[self._data_offset :]
        key = (file_id << BLOCK_INDEX_BITS) + (offset >> BLOCK_SHIFT)
        start = offset & BLOCK_OFFSET_MASK
        end = start + length
        pieces = []
        stamps = []
        while end > 0:
            row = self._buckets[key % self._bucket_count]
            generation = generations[row]
            if keys[row] != key:
                row = self._find_row(row, key)
                generation = generations[row]
                if keys[row] != key:
                    return None
            base = (row - 1) << BLOCK_SHIFT
            if HAS_TOTAL_STORE_ORDER:
                pieces.append(data[base + start : base + (end if end < BLOCK_BYTES else BLOCK_BYTES)])
            else:
                block = bytes(data[base : base + self._lengths[row]])
                seal_offset = self._seal_offset + row * DIGEST_BYTES
                if (
                    create_seal(key, hash_block(block))
                    != self._mapping[seal_offset : seal_offset + DIGEST_BYTES]
                ):
                    return None
                pieces.append(memoryview(block)[start:end])
            stamps.append((row, generation))
            key += 1
            start = 0
            end -= BLOCK_BYTES
        result = copy(pieces)
        for row, generation in stamps:
            if generations[row] != generation:
                return None
        return result

    def _find_row(self, row: int, key: int) -> int:
        # A chain can hold every row. A change during the walk gives at worst a miss.
        for _ in range(len(self._keys)):
            if not row or self._keys[row] == key:
                return row
            row = self._links[row]
        return 0
