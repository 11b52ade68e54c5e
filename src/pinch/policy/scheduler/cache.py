"""Which block is in which slot of the two tiers. Every transfer gets its slots here before it starts."""

from collections import deque
from collections.abc import Callable, Iterable

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.chunk_state import ChunkState
from pinch.policy.scheduler.disk_admission import DiskAdmission
from pinch.policy.scheduler.disk_slots import DiskSlots
from pinch.policy.scheduler.disk_speed import DiskSpeed
from pinch.policy.scheduler.eviction import FREQUENT, PASSED, PREDICTED, RECENT, REDUNDANT, EvictionQueue
from pinch.policy.scheduler.instructions import Fetch, Instruction, Load, Spill
from pinch.policy.scheduler.masks import (
    CHUNK_SHIFT,
    FRAME_BLOCKS,
    BlockQueue,
    get_first_index,
    list_runs,
    split_keys,
    take_blocks,
)
from pinch.policy.scheduler.memory_slots import MemorySlots, RefetchMeter
from pinch.policy.scheduler.waste import SourceStatistics, WasteLimit
from pinch.policy.scheduler.working_set import WorkingSet

MAX_RECENT_BLOCKS = 32
SPILL_BATCH_BLOCKS = 64
SLACK_DIVISOR = 32
RETAINED_NEXT_USE = 1 << 62  # After every use that a plan predicts.
DEMAND, PREFETCH, DEMAND_LOAD, PRELOAD, SPILL = range(5)
ABSENT_CHUNK = ChunkState(-1)

# Gets a chunk ID and a mask, and returns (next use, mask) for disjoint parts of that mask.
NextUseFinder = Callable[[int, int], Iterable[tuple[int, int]]]


def get_recent_count(budget: Budget) -> int:
    return min(MAX_RECENT_BLOCKS, budget.memory_slot_count // 8)


class Cache:
    """A block is in memory, in flight to memory, on disk or absent. A pinned block is never evicted."""

    def __init__(self, budget: Budget, find_next_uses: NextUseFinder, waste_limit: WasteLimit) -> None:
        self.chunks: dict[int, ChunkState] = {}  # Those with a cached or a pinned block, by ID.
        self.retained_chunk_ids: set[int] = set()  # Their blocks are evicted only for predicted ones.
        self.memory = MemorySlots(budget.memory_slot_count)
        self.evictable = EvictionQueue(budget.memory_slot_count)
        self.fetching_count = self.loading_count = self.spilling_count = 0
        self.frequent_count = 0
        self.free_target = 0  # Free slots to keep ready, so that no transfer waits for a disk write.
        self.peak_slot_count = 0
        self.is_disk_buffered = False  # Whether readers copy the disk tier's blocks from the page cache.
        self.working_set = WorkingSet(budget.memory_slot_count + budget.disk_slot_count)
        self._budget = budget
        self._find_next_uses = find_next_uses
        self._waste_limit = waste_limit
        self._refetches = RefetchMeter()
        self._disk = DiskSlots(budget.disk_slot_count)
        self.remove_unwritten_disk_slots = self._disk.remove_unwritten_slots
        self._disk_evictable = EvictionQueue(budget.disk_slot_count)
        self.disk_speed = DiskSpeed()
        self._admission = DiskAdmission(budget.disk_slot_count)
        self._copies = BlockQueue()  # The blocks that are in both tiers. Evicting those needs no write.
        self._fetch_count_since_load = self._fetch_count_since_refetch = budget.memory_slot_count
        self._unspilled = BlockQueue()  # Dropped for a transfer, although the disk tier had slots for them.
        self._retention_clock = 0
        self._dropped_bytes = 0  # Prefetched from the network, and evicted from both tiers before any read.
        self._recent: deque[tuple[ChunkState, int]] = deque()
        self._excess_recent_count = -get_recent_count(budget)
        self._new_transfers: dict[tuple[int, ChunkState], int] = {}  # Masks, by kind and chunk.
        self.resize_memory(budget.memory_slot_count)

    @property
    def slot_count(self) -> int:
        """The size of the memory tier. It is below the budget's while memory is short."""
        return self.memory.slot_count

    @property
    def excess_count(self) -> int:
        return self.memory.excess_count

    @property
    def capacity(self) -> int:
        """The slots of both tiers. It falls below the budget's while memory or disk space is short."""
        return self.memory.slot_count + self._disk.capacity

    @property
    def available_count(self) -> int:
        return self.memory.free_count + self.evictable.block_count - self.memory.excess_count

    @property
    def in_flight_count(self) -> int:
        return self.fetching_count + self.loading_count

    @property
    def memory_block_count(self) -> int:
        return self.memory.max_count - self.memory.free_count - self.memory.retired_count

    @property
    def disk_block_count(self) -> int:
        """The blocks that are only on disk."""
        return self._disk_evictable.block_count

    @property
    def must_wait_for_spills(self) -> bool:
        """Whether transfers take only free slots, because the victims of earlier ones were fetched again."""
        return (
            self._fetch_count_since_refetch < self.memory.slot_count
            and self.spilling_count > 0
            and len(self._disk) > 0
            and not self.disk_speed.is_slow
        )

    @property
    def has_excess_speculation(self) -> bool:
        """Whether unread blocks hold slots that the working set needs."""
        working_set = self.working_set
        return bool(working_set.returned_count) and working_set.speculative_count > max(
            self._count_usable_slots() - working_set.protected_count, working_set.credit
        )

    @property
    def avoidable_fetch_count(self) -> int:
        return self._refetches.avoidable_count

    def count_unused_bytes(self) -> int:
        return self._dropped_bytes + sum(chunk.count_unused_bytes(-1) for chunk in self.chunks.values())

    def reset_avoidable_fetches(self) -> None:
        """Call this when the tier grows, since the blocks that it has lost say nothing about its new size."""
        self._refetches = RefetchMeter()

    def resize_memory(self, slot_count: int) -> None:
        """After a decrease, `retire_slots` removes the excess."""
        self.memory.resize(slot_count)
        if self._budget.disk_slot_count:
            self.free_target = max(self._budget.max_request_blocks, slot_count // 16)

    def retire_slots(self, max_count: int) -> list[int]:
        """Take excess slots out of use: free ones, and then those of victims, with no time for a spill."""
        count = min(self.memory.excess_count, max_count)
        self._drop_victims(count)
        return self.memory.retire(count)

    def truncate_disk(self, slot_count: int) -> None:
        """Forget the blocks in the disk slots from `slot_count` on, whose space the driver has freed."""
        for chunk in [chunk for chunk in self.chunks.values() if max(chunk.disk, default=-1) >= slot_count]:
            mask = chunk.disk.find_blocks(slot_count) & ~(chunk.in_flight | chunk.spilling)
            self._disk.release(chunk.disk.pop_slots(mask))
            if lost := mask ^ self._copies.remove_blocks(chunk.id, mask):
                self._disk_evictable.remove_blocks(chunk.id, lost)
                self._forget_blocks(chunk, lost)
        self._disk.truncate(slot_count)

    def get_chunk(self, chunk_id: int) -> ChunkState:
        """Return a state to read. That of an unknown chunk is shared."""
        return self.chunks.get(chunk_id, ABSENT_CHUNK)

    def get_resident_slots(self, keys: range) -> list[int]:
        """Return the slots of `keys`, up to the first block that has not arrived in memory."""
        slots: list[int] = []
        for chunk_id, mask in split_keys(keys):
            chunk = self.get_chunk(chunk_id)
            missing = mask & ~(chunk.memory.mask ^ chunk.in_flight)
            slots += chunk.memory.get_slots(mask & (missing & -missing) - 1)
            if missing:
                break
        return slots

    def find_absent_key(self, keys: range) -> int | None:
        """Return the first of `keys` that is in neither tier, and not in flight."""
        for chunk_id, mask in split_keys(keys):
            chunk = self.get_chunk(chunk_id)
            if absent := mask & ~(chunk.memory.mask | chunk.disk.mask):
                return (chunk_id << CHUNK_SHIFT) + get_first_index(absent)
        return None

    def needs_load(self, keys: range) -> bool:
        """Whether one of `keys` has yet to arrive from the disk tier."""
        chunks = ((self.get_chunk(chunk_id), mask) for chunk_id, mask in split_keys(keys))
        return any(mask & (chunk.loading | chunk.disk.mask & ~chunk.memory.mask) for chunk, mask in chunks)

    def has_read_blocks(self, keys: range) -> bool:
        """Whether all of `keys` are in memory and have been read since they came."""
        return not any(mask & ~self.get_chunk(chunk_id).reread for chunk_id, mask in split_keys(keys))

    def get_uncached_mask(self, chunk_id: int) -> int:
        """Return the blocks whose read needs a transfer, or would but for a prefetch."""
        return ~self.chunks.get(chunk_id, ABSENT_CHUNK).reread

    def get_max_prefetch_count(self, is_load: bool, is_ahead: bool) -> int:
        """Without a free slot, a victim is dropped and not spilled. Only an urgent fetch may cause that."""
        # While blocks return from disk, a dropped one would probably be fetched again.
        is_disk_reused = self._fetch_count_since_load < self.memory.slot_count
        must_wait = is_ahead or (
            not self.disk_speed.is_slow
            and (is_load or is_disk_reused or not self.spilling_count or self.must_wait_for_spills)
        )
        return self.memory.free_count if self.free_target and must_wait else self.available_count

    def admit_speculation(self, chunk_id: int, mask: int, may_overshoot: bool) -> int:
        """Return the first of the absent blocks in `mask` whose prefetch displaces no working set.

        From the first plan that `may_overshoot`, what was read once is protected too, until it overflows.
        """
        working_set = self.working_set
        protected_count, min_count = working_set.protected_count, working_set.credit
        working_set.has_long_plans |= may_overshoot
        if working_set.has_long_plans and not working_set.has_overflowed:
            min_count = working_set.max_credit
            protected_count = self.memory_block_count + self.disk_block_count - working_set.speculative_count
        if not protected_count or not (new := mask & ~working_set.get_evicted_mask(chunk_id)):
            return mask
        max_count = max(self._count_usable_slots() - protected_count, min_count)
        self._drop_speculation(max_count - new.bit_count())
        refused = new ^ take_blocks(new, max_count - working_set.speculative_count)
        return mask & (refused & -refused) - 1

    def pin_blocks(self, chunk_id: int, mask: int) -> ChunkState:
        if (chunk := self.chunks.get(chunk_id)) is None:
            chunk = self.chunks[chunk_id] = ChunkState(chunk_id)
        elif evictable := mask & chunk.evictable:
            self.evictable.remove_blocks(chunk_id, evictable)
        chunk.add_pins(mask)
        return chunk

    def unpin_blocks(self, chunk_id: int, mask: int) -> None:
        chunk = self.chunks[chunk_id]
        if mask := chunk.remove_pins(mask):
            self._release_blocks(chunk, mask)

    def add_recent(self, chunk_id: int, mask: int) -> ChunkState:
        """Pin blocks as the last read. Reading one again is neither a use nor an entry of a plan."""
        if (chunk := self.chunks.get(chunk_id)) is None:
            chunk = self.chunks[chunk_id] = ChunkState(chunk_id)
        elif evictable := mask & chunk.evictable:
            self.evictable.remove_blocks(chunk_id, evictable)
        chunk.recent |= mask
        chunk.pinned |= mask
        self._recent.append((chunk, mask))
        self._excess_recent_count += mask.bit_count()
        return chunk

    def trim_recent(self) -> None:
        while self._excess_recent_count > 0:
            chunk, mask = self._recent.popleft()
            if mask.bit_count() > self._excess_recent_count:
                oldest = take_blocks(mask, self._excess_recent_count)
                self._recent.appendleft((chunk, mask ^ oldest))
                mask = oldest
            self._excess_recent_count -= mask.bit_count()
            if mask := chunk.remove_recent(mask):
                self._release_blocks(chunk, mask)

    def record_read(self, chunk: ChunkState, mask: int) -> SourceStatistics | None:
        """Return a source that has prefetched one of the blocks."""
        missing, unread, reader_source = mask & ~chunk.memory.mask, mask & chunk.unread, None
        on_disk = missing & chunk.disk.mask
        absent = missing ^ on_disk
        fetched, loaded = absent | unread, on_disk | mask & chunk.preloaded
        if self.free_target and (fetched or loaded):
            self._admission.record_read(chunk.id, loaded, fetched)
            chunk.preloaded &= ~mask
        if self._refetches.avoidable_count or self._refetches.displaced.block_count:
            self._refetches.record_read(chunk.id, fetched & ~chunk.refetched)
        chunk.refetched &= ~mask
        chunk.passed &= ~mask
        if unread:
            chunk.unread ^= unread
            self.working_set.record_read(chunk, unread)
            for source, prefetched in chunk.sources:
                if prefetched & unread:
                    source.used_blocks += (prefetched & unread).bit_count()
                    reader_source = source
        if fetched:  # A block that two adjacent reads share is not used twice.
            mask &= (missing | mask << 1 & mask >> 1) & ~unread
        if mask and chunk.id not in self.retained_chunk_ids:
            if missing:
                ghosts = self.evictable.record_miss(chunk.id, missing)
                mask &= ~absent | ghosts | self._disk_evictable.record_miss(chunk.id, missing)
            self.frequent_count += (mask & ~chunk.frequent).bit_count()
            chunk.frequent |= mask
        if on_disk:  # A reader may copy them from the page cache, with no demand.
            self.update_next_uses(chunk.id, on_disk)
        return reader_source

    def update_next_uses(self, chunk_id: int, mask: int) -> None:
        chunk = self.get_chunk(chunk_id)
        for queue, queued in (
            (self.evictable, mask & chunk.evictable),
            (self._disk_evictable, mask & chunk.disk.mask & ~chunk.memory.mask),
        ):
            if queued:
                queue.remove_blocks(chunk_id, queued)
                self._enqueue_blocks(queue, chunk, queued)

    def start_load(self, chunk: ChunkState, mask: int, is_demand: bool) -> None:
        """Bring pinned blocks from disk to memory. `available_count` must cover them."""
        self._disk_evictable.remove_blocks(chunk.id, mask)
        self._start_transfer(DEMAND_LOAD if is_demand else PRELOAD, chunk, mask)
        chunk.loading |= mask
        self.loading_count += mask.bit_count()
        self._fetch_count_since_load = 0
        if not is_demand:
            chunk.preloaded |= mask

    def bypass_disk(self, chunk: ChunkState, mask: int) -> None:
        """Prefetch pinned blocks from the network although they are on disk, where they stay as copies."""
        self._disk_evictable.remove_blocks(chunk.id, mask)
        self._start_transfer(PREFETCH, chunk, mask)
        self.fetching_count += mask.bit_count()
        chunk.preloaded |= mask

    def start_fetch(self, chunk: ChunkState, mask: int, source: SourceStatistics | None) -> None:
        """Like `start_load`, for absent blocks. `source` prefetches them, and is None for a demand."""
        self.working_set.record_fetch(chunk, mask, source is not None)
        if mask & chunk.returned:
            self._drop_speculation(self._count_usable_slots() - self.working_set.protected_count)
        self._start_transfer(DEMAND if source is None else PREFETCH, chunk, mask)
        self.fetching_count += mask.bit_count()
        self._fetch_count_since_load += mask.bit_count()
        self._fetch_count_since_refetch += mask.bit_count()
        if self._unspilled.block_count and self._unspilled.remove_blocks(chunk.id, mask):
            self._fetch_count_since_refetch = 0
        if source is not None:
            chunk.add_unread(mask, source)
            # Before their read, the window would evict further blocks.
            if self._refetches.displaced.block_count:
                chunk.refetched |= self._refetches.record_fetch(chunk.id, mask)

    def repeat_fetch(self, chunk: ChunkState, mask: int) -> None:
        """Fetch blocks whose transfer has failed again, as a demand, into the same slots."""
        self._add_transfer(DEMAND, chunk, mask)

    def complete_transfer(self, chunk: ChunkState, mask: int, fetched_bytes: int) -> None:
        if fetched_bytes:
            chunk.fetched |= mask
            if padding_bytes := mask.bit_count() * BLOCK_BYTES - fetched_bytes:
                chunk.padding = 1 << mask.bit_length() - 1, padding_bytes
        chunk.in_flight ^= mask
        if copies := mask & chunk.disk.mask:
            self._copies.add_blocks(chunk.id, copies)
        if loaded := mask & chunk.loading:
            chunk.loading ^= loaded
            self.loading_count -= loaded.bit_count()
            self._disk.record_load([], is_verified=True)
        self.fetching_count -= (mask ^ loaded).bit_count()
        if evictable := mask & ~chunk.pinned:
            self._enqueue_blocks(self.evictable, chunk, evictable)

    def fail_load(self, chunk: ChunkState, mask: int) -> None:
        """The blocks count as fetches from now on, to be repeated or aborted."""
        self._disk.record_load(chunk.disk.pop_slots(mask), is_verified=False)
        chunk.loading ^= mask
        self.loading_count -= mask.bit_count()
        self.fetching_count += mask.bit_count()

    def abort_fetch(self, chunk: ChunkState, mask: int) -> None:
        chunk.in_flight ^= mask
        self.fetching_count -= mask.bit_count()
        self.working_set.record_read(chunk, mask & chunk.unread & ~chunk.disk.mask)  # They are no waste.
        chunk.unread &= ~mask | chunk.disk.mask
        self._drop_blocks(chunk, mask)

    def spill_victims(self, is_future_known: Callable[[], bool]) -> None:
        """Evict ahead of need, moving the victims that may be read again to disk."""
        self.peak_slot_count = max(self.peak_slot_count, self.memory_block_count + self._disk.used_count)
        count = self.free_target - self.memory.free_count - self.spilling_count
        min_count = min(self.free_target // 4, SPILL_BATCH_BLOCKS, self.disk_speed.max_backlog_blocks // 2)
        if self.disk_speed.is_slow:  # A load saves a fetch now, and a spill only may.
            count = min(
                count, self.disk_speed.max_backlog_blocks - self.spilling_count - 2 * self.loading_count
            )
        # A buffered disk tier serves hits too, so while it has room, only pinned blocks stay in memory.
        early_count = (
            min(self.evictable.block_count, self._count_early_spills()) if self.is_disk_buffered else 0
        )
        if max(count, early_count) < max(min_count, 1):
            return
        count, is_kept = max(count, early_count), early_count > count or not is_future_known()
        while count > 0 and self.evictable.block_count:
            victim = self.evictable.get_victim()
            # A group leaves whole, unless that would empty a noticeable part of the tier.
            mask = self.evictable.evict_blocks(
                victim, count + self.memory.slot_count // 32 * (not early_count)
            )
            count -= mask.bit_count()
            self._disk.record_eviction(mask.bit_count())
            chunk = self.chunks[victim.chunk_id]
            # A trace may end before the run does, so a long extent is worth its cheap write to unused slots.
            if is_kept or victim.next_use is not None or FRAME_BLOCKS <= mask.bit_count() <= len(self._disk):
                self._spill_blocks(chunk, mask, victim.next_use)
            else:
                self._drop_blocks(chunk, mask)

    def spill_all_blocks(self) -> None:
        """Move even pinned blocks to a buffered disk tier. A second call frees the slots of those written."""
        for chunk in list(self.chunks.values()) if self._disk or self._copies.block_count else ():
            if mask := chunk.memory.mask & ~(chunk.in_flight | chunk.spilling):
                copies = mask & chunk.disk.mask
                spilled = take_blocks(mask ^ copies, self._count_early_spills())
                if evictable := (copies | spilled) & ~chunk.pinned:
                    self.evictable.remove_blocks(chunk.id, evictable)
                if copies:
                    self._drop_blocks(chunk, copies)
                self._start_spill(chunk, spilled)

    def complete_spill(self, chunk: ChunkState, mask: int, is_written: bool) -> None:
        chunk.spilling ^= mask
        self.spilling_count -= mask.bit_count()
        if is_written:
            for run in list_runs(mask):
                self._disk.record_write(chunk.disk.get_slots(run))
            if pinned := mask & chunk.pinned:
                self._copies.add_blocks(chunk.id, pinned)
        else:
            self._disk.retire(chunk.disk.pop_slots(mask))
        if unpinned := mask & ~chunk.pinned:
            self._drop_blocks(chunk, unpinned)

    def take_instructions(self) -> list[Instruction]:
        """Return the transfers started since the last call, with one instruction for adjacent blocks."""
        instructions: list[Instruction] = []
        for (kind, chunk), mask in self._new_transfers.items():
            for run in list_runs(mask):
                first_key = (chunk.id << CHUNK_SHIFT) + run.bit_length() - run.bit_count()
                slots = chunk.memory.get_slots(run)
                if kind <= PREFETCH:
                    instructions.append(Fetch(first_key, slots, kind == DEMAND))
                elif kind == SPILL:
                    instructions.append(Spill(first_key, slots, chunk.disk.get_slots(run)))
                else:
                    instructions.append(
                        Load(first_key, slots, chunk.disk.get_slots(run), kind == DEMAND_LOAD)
                    )
        self._new_transfers.clear()
        return instructions

    def _release_blocks(self, chunk: ChunkState, mask: int) -> None:
        """The blocks have lost their last pin."""
        if evictable := mask & chunk.evictable:
            self._enqueue_blocks(self.evictable, chunk, evictable)
        if mask != evictable and (absent := mask & ~(chunk.memory.mask | chunk.disk.mask)):
            self._forget_blocks(chunk, absent)

    def _start_transfer(self, kind: int, chunk: ChunkState, mask: int) -> None:
        memory, count = self.memory, mask.bit_count()
        if count >= FRAME_BLOCKS and not self.free_target:
            count += memory.slot_count // SLACK_DIVISOR  # Adjacent slots are free only among many free ones.
        if memory.free_count < count:
            self._drop_victims(count)
        for run in list_runs(mask):
            chunk.memory.add_slots(run, memory.allocate(run.bit_count()))
        chunk.in_flight |= mask
        self._add_transfer(kind, chunk, mask)

    def _add_transfer(self, kind: int, chunk: ChunkState, mask: int) -> None:
        self._new_transfers[kind, chunk] = self._new_transfers.get((kind, chunk), 0) | mask

    def _drop_victims(self, free_count: int) -> None:
        while (count := free_count - self.memory.free_count) > 0 and self.evictable.block_count:
            victim = self.evictable.get_victim()
            chunk, mask = self.chunks[victim.chunk_id], self.evictable.evict_blocks(victim, count)
            if self.spilling_count and (lost := mask & ~chunk.disk.mask):
                self._unspilled.add_blocks(chunk.id, lost)
                self._unspilled.truncate(len(self._disk))
            self._drop_blocks(chunk, mask)

    def _count_usable_slots(self) -> int:
        """Return how many blocks the tiers hold without an eviction."""
        return self.capacity - (self.free_target or self.memory.slot_count // SLACK_DIVISOR)

    def _drop_speculation(self, max_count: int) -> None:
        """Evict unpinned speculative blocks from both tiers, while over `max_count` are cached."""
        working_set = self.working_set
        while (count := working_set.speculative_count - max_count) > 0 and working_set.unpinned.block_count:
            chunk_id, mask = working_set.unpinned.pop_blocks(count)
            chunk = self.chunks[chunk_id]
            mask &= chunk.unread & ~(chunk.pinned | chunk.in_flight | chunk.spilling)
            if in_memory := mask & chunk.memory.mask:
                self.evictable.remove_blocks(chunk_id, in_memory)
                self._drop_blocks(chunk, in_memory)
            if on_disk := mask & chunk.disk.mask:
                self._disk_evictable.remove_blocks(chunk_id, on_disk)
                self._disk.release(chunk.disk.pop_slots(on_disk))
                self._forget_blocks(chunk, on_disk)

    def _spill_blocks(self, chunk: ChunkState, mask: int, next_use: int | None) -> None:
        if copies := mask & chunk.disk.mask:
            self._drop_blocks(chunk, copies)
        useful = mask = mask ^ copies
        if next_use is None and (unread := mask & chunk.unread):
            # A block that was prefetched and not read is worth a free disk slot, but no other block's.
            useful ^= unread ^ take_blocks(unread, len(self._disk) + self._copies.block_count)
        if useful and (next_use is not None or self._admission.admit_extent()):
            self._free_disk_slots(useful.bit_count(), next_use)
        self._start_spill(chunk, spilled := take_blocks(useful, len(self._disk)))
        if mask != spilled:
            self._drop_blocks(chunk, mask ^ spilled)

    def _count_early_spills(self) -> int:
        """A slot that is being written cannot be reused, so a slow or hung disk may hold only half."""
        return max(min(len(self._disk), self.memory.slot_count // 2 - self.spilling_count), 0)

    def _start_spill(self, chunk: ChunkState, mask: int) -> None:
        if count := mask.bit_count():
            for run in list_runs(mask):
                chunk.disk.add_slots(run, self._disk.allocate(run.bit_count()))
            chunk.spilling |= mask
            self.spilling_count += count
            self._add_transfer(SPILL, chunk, mask)

    def _free_disk_slots(self, free_count: int, next_use: int | None) -> None:
        """Release copies, and then evict the blocks that are needed after `next_use`."""
        while (count := free_count - len(self._disk)) > 0:
            if self._copies.block_count and not (
                self._admission.is_content_kept and self._disk_evictable.unpredicted_count
            ):
                chunk_id, mask = self._copies.pop_blocks(count)
                self._disk.release(self.chunks[chunk_id].disk.pop_slots(mask))
                continue
            if not self._disk_evictable.block_count:
                return
            victim = self._disk_evictable.get_victim()
            if victim.next_use is not None and (next_use is None or victim.next_use < next_use):
                return
            chunk, mask = self.chunks[victim.chunk_id], self._disk_evictable.evict_blocks(victim, count)
            self._disk.release(chunk.disk.pop_slots(mask))
            self._admission.record_replacement(chunk.id, mask)
            self._forget_blocks(chunk, mask)

    def _enqueue_blocks(self, queue: EvictionQueue, chunk: ChunkState, mask: int) -> None:
        self.working_set.record_release(chunk, mask)
        chunk.planned &= ~mask
        for next_use, part in self._find_next_uses(chunk.id, mask):
            queue.add_blocks(chunk.id, part, PREDICTED, next_use)
            chunk.planned |= part
        if not (mask := mask & ~chunk.planned):
            return
        if chunk.id in self.retained_chunk_ids:
            self._retention_clock += 1
            queue.add_blocks(chunk.id, mask, PREDICTED, RETAINED_NEXT_USE - self._retention_clock)
            return
        if self._admission.is_content_kept and (copies := mask & chunk.disk.mask & chunk.reread):
            queue.add_blocks(chunk.id, copies, REDUNDANT)  # They stay on disk, so memory should hold others.
            mask ^= copies
        if passed := mask & chunk.passed:
            queue.add_blocks(chunk.id, passed, PASSED)
            mask ^= passed
        if frequent := mask & chunk.frequent:
            queue.add_blocks(chunk.id, frequent, FREQUENT)
        if mask != frequent:
            queue.add_blocks(chunk.id, mask ^ frequent, RECENT)

    def _drop_blocks(self, chunk: ChunkState, mask: int) -> None:
        """Free the memory slots of blocks that are in no eviction queue."""
        self.memory.release(chunk.memory.pop_slots(mask))
        chunk.preloaded &= ~mask
        if on_disk := mask & chunk.disk.mask:
            self._copies.remove_blocks(chunk.id, on_disk)
            self._enqueue_blocks(self._disk_evictable, chunk, on_disk)
        if mask != on_disk:
            self._forget_blocks(chunk, mask ^ on_disk)

    def _forget_blocks(self, chunk: ChunkState, mask: int) -> None:
        self.working_set.record_eviction(chunk, mask)
        self.frequent_count -= (chunk.frequent & mask).bit_count()
        chunk.frequent &= ~mask
        chunk.refetched &= ~mask
        chunk.passed &= ~mask
        if unread := mask & chunk.unread:
            self._dropped_bytes += chunk.count_unused_bytes(unread)
            chunk.unread ^= unread
            for source, prefetched in chunk.sources:
                if prefetched & unread:
                    self._waste_limit.record_drop(chunk.id, (prefetched & unread).bit_count(), source)
        if mask != unread and (retired_count := self.memory.max_count - self.memory.slot_count):
            self._refetches.displaced.add_blocks(chunk.id, mask ^ unread)
            self._refetches.displaced.truncate(retired_count)
        if not (chunk.memory.mask or chunk.disk.mask or chunk.pinned):
            del self.chunks[chunk.id]
