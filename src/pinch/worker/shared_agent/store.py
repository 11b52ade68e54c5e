"""The common disk cache: blocks by content, in a file and tables that every run's process inherits.

There are no locks, so a run that is paused or killed blocks no other. The tables are only hints: a block is
used if its bytes match its binding digest, a hash of the block's name and of its digest when it was verified.
A race between two processes can therefore lose a block, but cannot substitute one.

The file is divided into segments. Each active run has an index, and appends to a segment of its own.
"""

import mmap
import time

from blake3 import blake3

BINDING_BYTES = 24
BUCKET_ROW_COUNT = 8
SLOTS_PER_BUCKET = 2
SLOT_TABLE_BYTES = 64  # A tag, a binding digest, half a bucket, and a share of the other tables.
MAX_SEGMENT_COUNT = 2048
MIN_SEGMENT_SLOT_COUNT = 8
OPEN_PRIORITY = (1 << 63) - 1
NO_TAG = 0
IDLE_NANOSECONDS = 60 * 10**9
MAX_BYPASS_RATIO = 4
WRITE_RETRY_NANOSECONDS = 60 * 10**9


def create_block_name(dataset_id: str, chunk_digest: bytes, block_index: int) -> bytes:
    return blake3(b"%b%b%c" % (dataset_id.encode(), chunk_digest, block_index)).digest()


def create_tag(name: bytes) -> int:
    return int.from_bytes(name[:7]) + 1


def compute_binding_digest(name: bytes, digest: bytes) -> bytes:
    return blake3(name + digest).digest(BINDING_BYTES)


def create_table(item_count: int, item_bytes: int) -> memoryview:
    return memoryview(mmap.mmap(-1, item_count * item_bytes))


class SharedBlockStore:
    def __init__(self, max_slot_count: int, run_count: int) -> None:
        self.segment_slot_count = max(MIN_SEGMENT_SLOT_COUNT, -(-max_slot_count // MAX_SEGMENT_COUNT))
        segment_count = max_slot_count // self.segment_slot_count
        self.slot_count = segment_count * self.segment_slot_count
        self.priorities = create_table(segment_count, 8).cast("q")  # The lowest is evicted first.
        self.cursors = create_table(run_count, 8).cast("q")  # The end of each run's last write, or 0.
        self.generations = create_table(run_count, 8).cast("q")  # Each active run's generation, or 0.
        self._bucket_count = self.slot_count // SLOTS_PER_BUCKET
        self._buckets = create_table(self._bucket_count * BUCKET_ROW_COUNT, 4).cast("i")
        self._tags = create_table(self.slot_count, 8).cast("q")
        self._bindings = create_table(self.slot_count, BINDING_BYTES)

    def count_blocks(self) -> int:
        return sum(map(bool, self._tags))

    def find_slot(self, name: bytes) -> int | None:
        tag = create_tag(name)
        start = tag % self._bucket_count * BUCKET_ROW_COUNT
        for slot in self._buckets[start : start + BUCKET_ROW_COUNT]:
            if self._tags[slot] == tag:
                return slot
        return None

    def verify_block(self, slot: int, name: bytes, digest: bytes) -> bool:
        """Return whether bytes with this `digest` are the named block. Otherwise forget the slot."""
        if (
            compute_binding_digest(name, digest)
            == self._bindings[slot * BINDING_BYTES : (slot + 1) * BINDING_BYTES]
        ):
            return True
        self._tags[slot] = NO_TAG
        return False

    def add_block(self, slot: int, name: bytes, digest: bytes) -> None:
        """Record a block that has been written."""
        self._bindings[slot * BINDING_BYTES : (slot + 1) * BINDING_BYTES] = compute_binding_digest(
            name, digest
        )
        self._index_slot(slot, create_tag(name))

    def clear_slots(self, slots: range) -> None:
        self._tags[slots.start : slots.stop] = memoryview(bytes(8 * len(slots))).cast("q")

    def record_truncation(self, slot_count: int) -> None:
        self.clear_slots(range(slot_count, self.slot_count))
        self.defer_empty_segments()

    def defer_empty_segments(self) -> None:
        """After a failed write, make the segments that have disk space the next victims."""
        priority = time.monotonic_ns() + WRITE_RETRY_NANOSECONDS
        for segment, tag in enumerate(self._tags[:: self.segment_slot_count]):
            if tag == NO_TAG and self.priorities[segment] != OPEN_PRIORITY:
                self.priorities[segment] = priority

    def _index_slot(self, slot: int, tag: int) -> None:
        """Take a row whose slot is empty or has moved to another bucket, or else displace the last."""
        bucket = tag % self._bucket_count
        rows = self._buckets[bucket * BUCKET_ROW_COUNT : (bucket + 1) * BUCKET_ROW_COUNT]
        for index, other_slot in enumerate(rows):
            other_tag = self._tags[other_slot]
            if other_tag == NO_TAG or other_tag % self._bucket_count != bucket or other_slot in rows[:index]:
                break
        rows[index] = slot
        self._tags[slot] = tag


class RunCacheView:
    """One run's use of the store.

    The victim is a segment of the run that started longest ago, the one that it reached last. A run does not
    evict what it has used itself, nor what a newer run is using, so a rerun or a second pass over more than
    the capacity hits a whole cache's worth, where LRU would hit nothing.
    """

    def __init__(self, store: SharedBlockStore, index: int) -> None:
        self.store = store
        self._index = index
        self._start_generation()

    def note_hit(self, slot: int) -> None:
        priorities, segment = self.store.priorities, slot // self.store.segment_slot_count
        priority = self._take_priority()
        if priorities[segment] < priority:
            priorities[segment] = priority

    def allocate_slots(self, count: int) -> list[int]:
        """Return empty slots for up to `count` blocks. The other blocks bypass the store."""
        store, size = self.store, self.store.segment_slot_count
        slots: list[int] = []
        while missing_count := count - len(slots):
            start = store.cursors[self._index] or self._claim_segment(missing_count)
            if start is None:
                break
            run = range(start, start + min(missing_count, size - start % size))
            store.clear_slots(run)
            slots += run
            store.cursors[self._index] = run.stop
            if not run.stop % size:
                self._close_segment()
        return slots

    def record_failed_write(self) -> None:
        self._close_segment()
        self.store.defer_empty_segments()

    def _close_segment(self) -> None:
        store = self.store
        if end := store.cursors[self._index]:
            store.priorities[(end - 1) // store.segment_slot_count] = self._take_priority()
            store.cursors[self._index] = 0

    def _claim_segment(self, block_count: int) -> int | None:
        """Return the first slot of the victim, or None if the blocks should bypass the store."""
        priorities = self.store.priorities.tolist()
        priority = min(priorities)
        if priority >= self._take_priority():
            self._bypassed_count += block_count
            is_in_use = priority <= max(self.store.generations)
            if is_in_use and self._bypassed_count < MAX_BYPASS_RATIO * self.store.slot_count:
                return None
            self._start_generation()  # The run has moved on, or newer runs that have ended hold everything.
        segment = priorities.index(priority)
        self.store.priorities[segment] = OPEN_PRIORITY
        return segment * self.store.segment_slot_count

    def _start_generation(self) -> None:
        self.store.generations[self._index] = self._priority = self._last_use = time.monotonic_ns()
        self._bypassed_count = 0

    def _take_priority(self) -> int:
        now = time.monotonic_ns()
        if now - self._last_use > IDLE_NANOSECONDS:  # A notebook's next cell counts as a new run.
            self._start_generation()
        self._last_use = now
        self._priority -= 1
        return self._priority
