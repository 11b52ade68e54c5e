"""The table of a cache tier: which block each slot holds, in shared memory and with no locks.

Each slot has a tag and a generation. The tag is the block's key minus the slot's number, so adjacent blocks
in adjacent slots have equal tags, and one comparison checks a whole run. A hash table with one row for each
chunk gives the slot of a run's first block. It is only a hint: a stale row leads to a wrong tag.

The agent clears a slot's tag and changes its generation before the slot is written, and sets the tag once the
bytes are verified. A reader notes the generations, checks the tags, copies, and checks the generations again.
That relies on the order of loads and stores on x86. Elsewhere the reader also checks its copy against the
slot's seal, which proves the copy's key and content in any order of loads and stores.

The disk tier has a table of the same kind. Its blocks are always checked against their seals.
"""

import itertools
import mmap
import os
import sys
import weakref
from array import array
from collections.abc import Callable, Sequence
from typing import TypeVar

from blake3 import blake3

from pinch.common.system.linux import create_memory_file, read_cached
from pinch.common.system.os_errors import is_from_signal_handler
from pinch.model.access import BLOCK_INDEX_BITS
from pinch.model.digest import BLOCK_BYTES, BLOCK_SHIFT, BLOCKS_PER_CHUNK, DIGEST_BYTES, Buffer, hash_block
from pinch.worker.ipc.slot_memory import SlotMemory, create_slot_memory, group_slots

HAS_TOTAL_STORE_ORDER = os.uname().machine == "x86_64"
IS_FREE_THREADED = "t" in sys.abiflags
BLOCK_OFFSET_MASK = BLOCK_BYTES - 1
CHUNK_SHIFT = BLOCKS_PER_CHUNK.bit_length() - 1
CHUNK_INDEX_MASK = BLOCKS_PER_CHUNK - 1
WORD_BYTES = 8
MAX_SCALAR_COUNT = 3  # Up to this many slots are faster to update one by one than as runs.
FULL_LENGTHS = array("i", [BLOCK_BYTES]) * BLOCKS_PER_CHUNK

Result = TypeVar("Result")


def create_seal(key: int, digest: bytes) -> bytes:
    """Hash `key` with its block's `digest`, so that a seal that is torn between two blocks matches none."""
    return blake3(key.to_bytes(8) + digest).digest()


def list_column_offsets(slot_count: int) -> list[int]:
    """Return where each column of `Table` starts, and last the table's size."""
    row_count = slot_count + 1  # Every block may be of another chunk. Unused rows take no memory.
    sizes = [3 * WORD_BYTES, 2 * WORD_BYTES, WORD_BYTES]
    sizes += [WORD_BYTES * (slot_count + 1), WORD_BYTES * slot_count, DIGEST_BYTES * slot_count]
    sizes += [WORD_BYTES * row_count, 4 * slot_count, 4 * row_count, 4 * (2 * slot_count + 1)]
    return [0, *itertools.accumulate([*sizes, 4 * BLOCKS_PER_CHUNK * row_count])]


class Table:
    """Rows are numbered from 1, and tags are positive, so that new memory is an empty table."""

    def __init__(self, descriptor: int, slot_count: int, access: int) -> None:
        self.slot_count = slot_count
        self._table = mmap.mmap(descriptor, 0, access=access)
        offsets = list_column_offsets(self.slot_count)
        columns = [memoryview(self._table)[start:stop] for start, stop in itertools.pairwise(offsets)]
        # The first version's distinct bytes read and its --max-fetch limit, for a replacement agent.
        self.fetch_counters = columns[0].cast("q")[:2]
        self.exact_read_flag = columns[0].cast("q")[2:]  # Set once a limit allows no further readahead.
        self.failure_flag = columns[1].cast("q")[:1]
        self.guard_flag = columns[1].cast("q")[1:]  # Set while reads of the disk tier must be demands.
        self._verification_flag = columns[2].cast("q")
        self._tags = columns[3].cast("Q")  # A last tag of 0 ends every run.
        self._generations = columns[4].cast("Q")
        self._tag_offset, self._generation_offset, self._seal_offset = offsets[3:6]
        self._chunk_ids = columns[6].cast("q")  # By row: a block's key without its index in the chunk.
        self._lengths, self._links, self._buckets, self._row_slots = (item.cast("i") for item in columns[7:])
        self._bucket_count = len(self._buckets)

    def _find_row(self, chunk_id: int) -> int:
        """Return 0 if there is none. A change during the search gives at worst a miss."""
        row = self._buckets[chunk_id % self._bucket_count]
        step_count = self.slot_count
        while row and self._chunk_ids[row] != chunk_id:
            step_count -= 1
            row = self._links[row] if step_count else 0
        return row


class TableWriter(Table):
    """The agent's side. A block is in at most one slot."""

    def __init__(self, slot_count: int, is_verified_on_read: bool = False) -> None:
        """With `is_verified_on_read`, readers hash what they copy."""
        self.descriptor = create_memory_file("pinch-table")
        os.ftruncate(self.descriptor, list_column_offsets(slot_count)[-1])
        super().__init__(self.descriptor, slot_count, mmap.ACCESS_WRITE)
        self._verification_flag[0] = is_verified_on_read or not HAS_TOTAL_STORE_ORDER
        self._stored_tags = array("Q", bytes(WORD_BYTES * slot_count))  # Including those of hidden slots.
        self._digests = mmap.mmap(-1, DIGEST_BYTES * slot_count, mmap.MAP_PRIVATE)
        self._block_masks = array("Q", [0])  # By row: the chunk's blocks that have a slot.
        self._free_rows: list[int] = []
        self._generation = 0
        self._is_closed = False

    def publish_extent(self, first_key: int, slots: Sequence[int], digests: bytes, byte_count: int) -> None:
        """Record that invalidated `slots` hold `byte_count` verified bytes of one chunk, and show them."""
        if self._is_closed:  # A part of the extent may have been discarded.
            return
        self._add_to_row(first_key, slots)
        self.store_digests(runs := group_slots(slots), digests, byte_count)
        key = first_key + self.slot_count
        for run in runs:
            self._stored_tags[run.start : run.stop] = array("Q", [key - run.start]) * len(run)
            key += len(run)
        if self._verification_flag[0]:
            for index, slot in enumerate(slots):
                digest = digests[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
                offset = self._seal_offset + slot * DIGEST_BYTES
                self._table[offset : offset + DIGEST_BYTES] = create_seal(first_key + index, digest)
        self.show_slots(first_key, slots)

    def store_digests(self, runs: list[range], digests: bytes, byte_count: int) -> None:
        """Record only what `get_digests` and `get_byte_count` return for the slots of `runs`."""
        offset = 0
        for run in runs:
            start, count = run.start * DIGEST_BYTES, len(run) * DIGEST_BYTES
            self._digests[start : start + count] = digests[offset : offset + count]
            self._lengths[run.start : run.stop] = FULL_LENGTHS[: len(run)]
            offset += count
        self._lengths[run.stop - 1] = (byte_count - 1 & BLOCK_OFFSET_MASK) + 1

    def show_slots(self, first_key: int, slots: Sequence[int]) -> None:
        """Let readers copy the published blocks in `slots`, which start with `first_key`."""
        if len(slots) <= MAX_SCALAR_COUNT:
            for slot in slots:
                self._tags[slot] = self._stored_tags[slot]
            return
        for run in group_slots(slots):
            self._tags[run.start : run.stop] = self._stored_tags[run.start : run.stop]

    def hide_slots(self, slots: Sequence[int]) -> None:
        """Make reads of `slots` miss until `show_slots`."""
        for run in group_slots(slots):
            self._tags[run.start : run.stop] = array("Q", [0]) * len(run)

    def invalidate_slots(self, slots: Sequence[int]) -> None:
        """Remove the blocks in `slots`, which may then be written."""
        self._generation += 1
        if len(slots) <= MAX_SCALAR_COUNT:
            for slot in slots:
                if tag := self._stored_tags[slot]:
                    self._tags[slot] = self._stored_tags[slot] = 0
                    self._generations[slot] = self._generation
                    self._remove_from_rows(tag + slot - self.slot_count, 1)
            return
        for run in group_slots(slots):
            slot, count = run.start, len(run)
            if any(tags := self._stored_tags[slot : run.stop]):
                self._tags[slot : run.stop] = self._stored_tags[slot : run.stop] = array("Q", [0]) * count
                self._generations[slot : run.stop] = array("Q", [self._generation]) * count
                for tag, equal_tags in itertools.groupby(tags):
                    count = len(list(equal_tags))
                    if tag:
                        self._remove_from_rows(tag + slot - self.slot_count, count)
                    slot += count

    def get_key(self, slot: int) -> int | None:
        """Return the key of the block in `slot`, even if it is hidden."""
        tag = self._stored_tags[slot]
        return tag + slot - self.slot_count if tag else None

    def get_digests(self, slots: Sequence[int]) -> bytes:
        """Return the concatenated digests of the blocks that were last published in `slots`."""
        digests = b""
        for run in group_slots(slots):
            digests += self._digests[run.start * DIGEST_BYTES : run.stop * DIGEST_BYTES]
        return digests

    def get_byte_count(self, slots: Sequence[int]) -> int:
        """Return the size of the extent in `slots`. Only its last block can be short."""
        return (len(slots) - 1) * BLOCK_BYTES + self._lengths[slots[-1]]

    def _add_to_row(self, first_key: int, slots: Sequence[int]) -> None:
        chunk_id, first_index = first_key >> CHUNK_SHIFT, first_key & CHUNK_INDEX_MASK
        mask = ((1 << len(slots)) - 1) << first_index
        row = self._find_row(chunk_id)
        if old_mask := self._block_masks[row] & mask:  # Evicted blocks whose slots have not been reused.
            indexes = range(first_index, first_index + len(slots))
            self.invalidate_slots(
                [self._row_slots[(row << CHUNK_SHIFT) + index] for index in indexes if old_mask >> index & 1]
            )
            row = self._find_row(chunk_id)
        row = row or self._create_row(chunk_id)
        self._block_masks[row] |= mask
        start = (row << CHUNK_SHIFT) + first_index
        self._row_slots[start : start + len(slots)] = array("i", slots)

    def _create_row(self, chunk_id: int) -> int:
        if not self._free_rows:
            self._free_rows.append(len(self._block_masks))
            self._block_masks.append(0)
        row, bucket = self._free_rows.pop(), chunk_id % self._bucket_count
        self._chunk_ids[row], self._links[row] = chunk_id, self._buckets[bucket]
        self._buckets[bucket] = row
        return row

    def _remove_from_rows(self, first_key: int, block_count: int) -> None:
        mask = ((1 << block_count) - 1) << (first_key & CHUNK_INDEX_MASK)
        chunk_id = first_key >> CHUNK_SHIFT
        while mask:
            row = self._find_row(chunk_id)
            self._block_masks[row] &= ~mask
            mask >>= BLOCKS_PER_CHUNK
            if not self._block_masks[row]:
                table, index = self._buckets, chunk_id % self._bucket_count
                while table[index] != row:
                    table, index = self._links, table[index]
                table[index] = self._links[row]
                self._free_rows.append(row)
            chunk_id += 1


class ArenaWriter(TableWriter):
    """The memory tier: its table and its slots."""

    def __init__(self, slot_count: int, is_verified_on_read: bool = False) -> None:
        super().__init__(slot_count, is_verified_on_read)
        self.memory = create_slot_memory(slot_count)
        self.descriptors = [self.descriptor, self.memory.descriptor]  # The arguments of ArenaReader.
        # A buffered disk tier replaces this. It has the blocks that have left the slots early.
        self.read_spilled_block: Callable[[int], Buffer | None] = lambda key: None

    def release_slots(self, slots: Sequence[int]) -> None:
        """Free the memory of slots that nothing writes. A reader that copies one sees its new generation."""
        self.invalidate_slots(slots)
        self.memory.release_slots(slots)

    def discard_slots(self, slots: range) -> None:
        """Free the memory of adjacent slots at the end of a run. No slot is published afterwards."""
        self._is_closed = True
        self.release_slots(slots)


class TableReader(Table):
    def __init__(self, descriptor: int, slot_count: int) -> None:
        super().__init__(descriptor, slot_count, mmap.ACCESS_READ)

    def _find_slot(self, key: int) -> int:
        """Return the only slot that may hold `key`."""
        chunk_id = key >> CHUNK_SHIFT
        row = self._buckets[chunk_id % self._bucket_count]
        if self._chunk_ids[row] != chunk_id:
            row = self._find_row(chunk_id)
        return self._row_slots[(row << CHUNK_SHIFT) + (key & CHUNK_INDEX_MASK)]

    def _find_run(self, key: int, max_bytes: int) -> tuple[int, bytes]:
        """Return the slot of `key`, and the generation of each adjacent slot that continues its blocks."""
        slot = self._find_slot(key)
        tag, start = key - slot + self.slot_count, self._generation_offset + slot * WORD_BYTES
        if max_bytes <= BLOCK_BYTES or self._tags[slot + 1] != tag:
            generations = self._table[start : start + WORD_BYTES]
            return slot, generations if self._tags[slot] == tag else b""
        count = min((max_bytes + BLOCK_OFFSET_MASK) >> BLOCK_SHIFT, self.slot_count - slot)
        generations = self._table[start : start + count * WORD_BYTES]
        start = self._tag_offset + slot * WORD_BYTES
        tags = self._table[start : start + count * WORD_BYTES]
        expected_tags = tag.to_bytes(WORD_BYTES, sys.byteorder) * count
        if tags != expected_tags:  # The highest bit of the difference is in the first tag that differs.
            difference = int.from_bytes(tags, "big") ^ int.from_bytes(expected_tags, "big")
            count -= 1 + (difference.bit_length() - 1) // (8 * WORD_BYTES)
        return slot, generations[: count * WORD_BYTES]

    def _matches_seal(self, slot: int, key: int, block: Buffer) -> bool:
        offset = self._seal_offset + slot * DIGEST_BYTES
        return create_seal(key, hash_block(block)) == self._table[offset : offset + DIGEST_BYTES]


class DiskReader(TableReader):
    """Reads the disk tier's blocks from the page cache. It never waits for the disk, which may hang."""

    def __init__(self, table_descriptor: int, file_descriptor: int, slot_count: int) -> None:
        super().__init__(table_descriptor, slot_count)
        self._descriptor = file_descriptor
        self._last_block = -1, bytearray()  # With its key. Small reads of one block hash it once.

    def copy_descriptor(self) -> "DiskReader":
        """Keep the file open for as long as this object exists."""
        self._descriptor = os.dup(self._descriptor)
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        return self

    def has_block(self, key: int) -> bool:
        return not self.guard_flag[0] and bool(self._find_run(key, BLOCK_BYTES)[1])

    def read_block(self, key: int) -> bytearray | None:
        """Return None if the block is absent or fails its check. A demand then loads or fetches it."""
        last_key, block = self._last_block
        if key == last_key:
            return block
        slot, generations = self._find_run(key, BLOCK_BYTES)
        if not generations or self.guard_flag[0]:
            return None
        block = bytearray(self._lengths[slot])
        try:
            read_cached(self._descriptor, [block], slot << BLOCK_SHIFT)
        except OSError as error:
            if is_from_signal_handler(error):
                raise
            return None
        if not self._matches_seal(slot, key, block):
            return None
        self._last_block = key, block
        return block


class ArenaReader(TableReader):
    def __init__(
        self, table_descriptor: int, memory_descriptor: int, slot_count: int, disk: DiskReader | None = None
    ) -> None:
        super().__init__(table_descriptor, slot_count)
        self.memory = SlotMemory(memory_descriptor, slot_count, mmap.ACCESS_READ)
        self._disk = disk and disk.copy_descriptor()

    def copy_range(
        self, file_id: int, offset: int, length: int, copy: Callable[[list[memoryview]], Result]
    ) -> Result | None:
        """Return `copy(pieces)`, or None if a block is absent or changed: the copy is then invalid."""
        data, is_verifying = self.memory.view, self._verification_flag[0]
        if IS_FREE_THREADED:  # Without the GIL, threads that slice one memoryview corrupt its export count.
            data = memoryview(self.memory.mapping)
        key = (file_id << BLOCK_INDEX_BITS) + (offset >> BLOCK_SHIFT)
        start = offset & BLOCK_OFFSET_MASK
        end = start + length
        if end <= BLOCK_BYTES and not is_verifying:  # Most small reads.
            slot = self._find_slot(key)
            generation = self._generations[slot]
            if self._tags[slot] == key - slot + self.slot_count:
                result = copy([data[(slot << BLOCK_SHIFT) + start : (slot << BLOCK_SHIFT) + end]])
                return result if self._generations[slot] == generation else None
        pieces = []
        runs = []
        while end > 0:
            slot, generations = run = self._find_run(key, BLOCK_BYTES if is_verifying else end)
            base, run_bytes = slot << BLOCK_SHIFT, len(generations) * (BLOCK_BYTES // WORD_BYTES)
            if generations and not is_verifying:
                pieces.append(data[base + start : base + (end if end < run_bytes else run_bytes)])
                runs.append(run)
            elif (block := self._copy_verified_block(slot if generations else None, key)) is not None:
                pieces.append(memoryview(block)[start:end])
                run_bytes = BLOCK_BYTES
            else:
                return None
            key += run_bytes >> BLOCK_SHIFT
            start = 0
            end -= run_bytes
        result = copy(pieces)
        for slot, generations in runs:
            start = self._generation_offset + slot * WORD_BYTES
            if self._table[start : start + len(generations)] != generations:
                return None
        return result

    def count_cached_bytes(self, file_id: int, offset: int, length: int) -> int:
        """Return the length of the range's prefix that is in the cache now."""
        position, end = offset & ~BLOCK_OFFSET_MASK, offset + length
        while position < end:
            key = (file_id << BLOCK_INDEX_BITS) + (position >> BLOCK_SHIFT)
            if generations := self._find_run(key, end - position)[1]:
                position += len(generations) * (BLOCK_BYTES // WORD_BYTES)
            elif self._disk is not None and not self.guard_flag[0] and self._disk.has_block(key):
                position += BLOCK_BYTES
            else:
                break
        return max(min(position, end) - offset, 0)

    def _copy_verified_block(self, slot: int | None, key: int) -> Buffer | None:
        """Without a `slot`, read the disk tier."""
        if slot is None:
            return None if self._disk is None or self.guard_flag[0] else self._disk.read_block(key)
        start = slot << BLOCK_SHIFT
        block = self.memory.mapping[start : start + self._lengths[slot]]
        return block if self._matches_seal(slot, key, block) else None
