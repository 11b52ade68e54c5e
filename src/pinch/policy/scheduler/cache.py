"""Which block is in which slot of the two tiers. Every transfer gets its slot here before it starts."""

from collections import OrderedDict
from collections.abc import Callable

from pinch.model.digest import BLOCKS_PER_CHUNK
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.disk_slots import DiskSlots
from pinch.policy.scheduler.eviction import EvictionQueue
from pinch.policy.scheduler.instructions import Fetch, Instruction, Load, Spill

SPILL_BATCH_BLOCKS = 16


class Cache:
    """A block is in memory, in flight to memory, on disk or absent. A pinned block is never evicted."""

    def __init__(
        self, budget: Budget, get_next_use: Callable[[int], int | None], on_unread_drop: Callable[[int], None]
    ) -> None:
        self.instructions: list[Instruction] = []
        self.slots: dict[int, int] = {}  # Resident and in flight.
        self.in_flight: set[int] = set()
        self.disk_slots: dict[int, int] = {}
        self.unread: set[int] = set()  # Prefetched, and not read since.
        self._preloaded: set[int] = set()  # Loaded from disk for a plan, and not read since.
        # The disk slots that hold blocks which are in memory too. Evicting those needs no write.
        self._copies: dict[int, int] = {}
        self.free_slots = list(reversed(range(budget.memory_slot_count)))
        self.evictable = EvictionQueue(budget.memory_slot_count)
        self.spilling: dict[int, int] = {}  # Key to disk slot.
        self.loading: dict[int, int] = {}
        self.free_target = 0  # Free slots to keep ready, so that no transfer waits for a disk write.
        self.peak_slot_count = 0
        self.slot_count = 0  # Of the memory tier. It is below the budget's while memory is short.
        self.excess_count = 0  # The slots beyond `slot_count` that are not yet retired.
        self.retired_slots: list[int] = []
        # Of the reads that needed a fetch: those that a tier of the budget's size would hold, less the rest.
        self.avoidable_fetch_count = 0
        self._displaced_keys: OrderedDict[int, None] = OrderedDict()  # Read blocks that it would hold.
        self._refetched_keys: set[int] = set()  # Unread blocks that were counted at their prefetch.
        self._budget = budget
        self._get_next_use = get_next_use
        self._on_unread_drop = on_unread_drop
        self._pin_counts: dict[int, int] = {}
        self._frequent: set[int] = set()
        self._fetch_count_since_load = budget.memory_slot_count
        self._disk = DiskSlots(budget.disk_slot_count)
        self._disk_evictable = EvictionQueue(budget.disk_slot_count)
        self.resize_memory(budget.memory_slot_count)

    @property
    def capacity(self) -> int:
        """The slots of both tiers. It falls below the budget's while memory or disk space is short."""
        return self.slot_count + self._disk.capacity

    @property
    def is_disk_reused(self) -> bool:
        """Whether blocks are returning from disk, so that a dropped one would probably be fetched again."""
        return self._fetch_count_since_load < self.slot_count

    @property
    def available_count(self) -> int:
        return len(self.free_slots) + len(self.evictable) - self.excess_count

    @property
    def fetching_count(self) -> int:
        return len(self.in_flight) - len(self.loading)

    @property
    def frequent_count(self) -> int:
        return len(self._frequent)

    def resize_memory(self, slot_count: int) -> None:
        """After a decrease, `retire_slots` removes the excess."""
        self.slot_count = slot_count
        if self._budget.disk_slot_count:
            self.free_target = max(self._budget.max_request_blocks, slot_count // 16)
        retired_count = self._budget.memory_slot_count - slot_count
        self.retired_slots.sort(reverse=True)  # The lowest slots are used first.
        self.free_slots[:0] = self.retired_slots[retired_count:]
        del self.retired_slots[retired_count:]
        self.excess_count = retired_count - len(self.retired_slots)

    def retire_slots(self, max_count: int) -> list[int]:
        """Take excess slots out of use: free ones, and then those of victims, with no time for a spill."""
        count = min(self.excess_count, max_count)
        while len(self.free_slots) < count and self.evictable:
            self._drop(self.evictable.evict()[0])
        slots = self.free_slots[:count]
        del self.free_slots[:count]
        self.retired_slots += slots
        self.excess_count -= len(slots)
        return slots

    def truncate_disk(self, slot_count: int) -> None:
        for key in [key for key, slot in self._copies.items() if slot >= slot_count]:
            self._disk.release([self._copies.pop(key)])
        for key in [key for key, slot in self.disk_slots.items() if slot >= slot_count]:
            self._disk_evictable.discard(key)
            self._disk.release([self.disk_slots.pop(key)])
            self._forget(key)
        self._disk.truncate(slot_count)

    def count_required_slots(self, keys: range) -> int:
        """Return how far `available_count` can fall when all of `keys` are pinned and in memory."""
        return sum(key not in self.slots or key not in self._pin_counts for key in keys)

    def is_uncached(self, key: int) -> bool:
        """Whether a read of the block needs a transfer, or would but for a prefetch."""
        return key not in self.slots or key in self.unread or key in self._preloaded

    def needs_fetch(self, key: int) -> bool:
        """Like `is_uncached`, but only for transfers from the network."""
        return key in self.unread or not (key in self.slots or key in self.disk_slots)

    def must_wait_for_spill(self, key: int, is_ahead: bool) -> bool:
        """Whether a prefetch waits for a free slot. Only an urgent fetch overtakes a disk that is writing."""
        if self.free_slots or not self.free_target:
            return False
        return is_ahead or key in self.disk_slots or self.is_disk_reused or not self.spilling

    def has_read_blocks(self, keys: range) -> bool:
        """Whether all of `keys` are in memory and have been read since they came."""
        return not any(map(self.is_uncached, keys))

    def pin(self, key: int) -> None:
        count = self._pin_counts.get(key, 0)
        self._pin_counts[key] = count + 1
        if not count and key in self.slots:
            self.evictable.discard(key)

    def unpin(self, key: int) -> None:
        count = self._pin_counts.pop(key) - 1
        if count:
            self._pin_counts[key] = count
        else:
            self._make_evictable(key)

    def reset_avoidable_fetches(self) -> None:
        """Call this when the tier grows, since the blocks that it has lost say nothing about its new size."""
        self.avoidable_fetch_count = 0
        self._displaced_keys.clear()

    def record_read(self, key: int, counts_reuse: bool) -> None:
        self._preloaded.discard(key)
        if key in self._displaced_keys:
            del self._displaced_keys[key]
            self.avoidable_fetch_count += 1
        elif key in self._refetched_keys:
            self._refetched_keys.remove(key)
        elif self.avoidable_fetch_count and self.needs_fetch(key):
            self.avoidable_fetch_count -= 1
        if key in self.unread or not counts_reuse:
            self.unread.discard(key)
        elif key in self.slots or (
            self.evictable.record_miss(key) | self._disk_evictable.record_miss(key) or key in self.disk_slots
        ):
            self._frequent.add(key)

    def update_next_use(self, key: int) -> None:
        if key in self.slots:
            queue = self.evictable
        elif key in self.disk_slots:
            queue = self._disk_evictable
        else:
            return
        if queue.discard(key):
            self._enqueue_block(queue, key)

    def start_transfer(self, key: int, is_demand: bool) -> None:
        """Bring an absent block to memory. `available_count` must be positive."""
        if not self.free_slots:
            self._drop(self.evictable.evict()[0])
        slot = self.slots[key] = self.free_slots.pop()
        self.in_flight.add(key)
        if key in self.disk_slots:
            self._fetch_count_since_load = 0
            if not is_demand:
                self._preloaded.add(key)
            self._disk_evictable.discard(key)
            self.loading[key] = self.disk_slots.pop(key)
            self._add_disk_instruction(Load, key, self.loading[key])
            return
        self._fetch_count_since_load += 1
        if not is_demand:
            self.unread.add(key)
            if key in self._displaced_keys:  # Before its read, the window would evict further blocks.
                del self._displaced_keys[key]
                self._refetched_keys.add(key)
                self.avoidable_fetch_count += 1
        last = self.instructions[-1] if self.instructions else None
        if (
            isinstance(last, Fetch)
            and last.first_key + len(last.slots) == key
            and last.is_demand == is_demand
            and key % BLOCKS_PER_CHUNK
        ):
            last.slots.append(slot)
        else:
            self.instructions.append(Fetch(key, [slot], is_demand))

    def complete_transfer(self, key: int) -> None:
        self.in_flight.remove(key)
        if key not in self._pin_counts:
            self._make_evictable(key)

    def abort_transfer(self, key: int) -> None:
        self.in_flight.remove(key)
        self.unread.discard(key)
        self._drop(key)

    def release_loaded_slot(self, key: int, is_verified: bool) -> None:
        disk_slot = self.loading.pop(key)
        self._disk.record_load([disk_slot], is_verified)
        if is_verified:
            self._copies[key] = disk_slot

    def spill_victims(self, keeps_unpredicted: bool) -> None:
        """Evict ahead of need, moving the victims that may be read again to disk."""
        used_count = len(self.slots) + self._disk.used_count
        self.peak_slot_count = max(self.peak_slot_count, used_count)
        min_count = min(self.free_target // 4, SPILL_BATCH_BLOCKS)
        if len(self.free_slots) + len(self.spilling) > self.free_target - min_count:
            return
        while len(self.free_slots) + len(self.spilling) < self.free_target and self.evictable:
            key, next_use = self.evictable.evict()
            self._disk.record_eviction(1)
            # A block that was prefetched and not read is worth a free disk slot, but no other block's.
            is_useful = next_use is not None or (
                keeps_unpredicted and (key not in self.unread or bool(self._disk or self._copies))
            )
            if is_useful and key not in self._copies and self._make_disk_room(next_use):
                self.spilling[key] = self._disk.allocate(1)[0]
                self._add_disk_instruction(Spill, key, self.spilling[key])
            else:
                self._drop(key)

    def complete_spill(self, key: int, is_written: bool) -> None:
        disk_slot = self.spilling.pop(key)
        if not is_written:
            self._disk.retire([disk_slot])
            if key not in self._pin_counts:
                self._drop(key)
            return
        self._disk.record_write([disk_slot])
        if key in self._pin_counts:
            self._copies[key] = disk_slot
        else:
            self._move_to_disk(key, disk_slot)

    def _add_disk_instruction(self, kind: type[Load] | type[Spill], key: int, disk_slot: int) -> None:
        last = self.instructions[-1] if self.instructions else None
        if (
            isinstance(last, Load | Spill)
            and type(last) is kind
            and last.keys.stop == key
            and key % BLOCKS_PER_CHUNK
        ):
            last.slots.append(self.slots[key])
            last.disk_slots.append(disk_slot)
        else:
            self.instructions.append(kind(key, [self.slots[key]], [disk_slot]))

    def _move_to_disk(self, key: int, disk_slot: int) -> None:
        self.free_slots.append(self.slots.pop(key))
        self._preloaded.discard(key)
        self.disk_slots[key] = disk_slot
        self._enqueue_block(self._disk_evictable, key)

    def _make_disk_room(self, next_use: int | None) -> bool:
        if self._disk:
            return True
        if self._copies:
            self._disk.release([self._copies.popitem()[1]])
            return True
        if not self._disk_evictable:
            return False
        victim_next_use = self._disk_evictable.get_victim()[1]
        if victim_next_use is not None and (next_use is None or victim_next_use < next_use):
            return False
        victim = self._disk_evictable.evict()[0]
        self._disk.release([self.disk_slots.pop(victim)])
        self._forget(victim)
        return True

    def _make_evictable(self, key: int) -> None:
        if key not in self.slots:
            if key not in self.disk_slots:
                self._forget(key)
        elif key not in self.in_flight and key not in self.spilling:
            self._enqueue_block(self.evictable, key)

    def _enqueue_block(self, queue: EvictionQueue, key: int) -> None:
        queue.add(key, self._get_next_use(key), key in self._frequent)

    def _drop(self, key: int) -> None:
        if key in self._copies:
            self._move_to_disk(key, self._copies.pop(key))
        else:
            self.free_slots.append(self.slots.pop(key))
            self._forget(key)

    def _forget(self, key: int) -> None:
        self._frequent.discard(key)
        self._preloaded.discard(key)
        self._refetched_keys.discard(key)
        if key in self.unread:
            self.unread.remove(key)
            self._on_unread_drop(key)
        elif (retired_count := self._budget.memory_slot_count - self.slot_count) > 0:
            self._displaced_keys[key] = None
            while len(self._displaced_keys) > retired_count:
                self._displaced_keys.popitem(last=False)
