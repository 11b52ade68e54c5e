"""The slots of the disk tier, whose number follows what the disk really stores (journal/full-scratch.md)."""

from collections import deque

PROBE_INTERVAL_BLOCKS = 256
MAX_CONSECUTIVE_FAILED_LOADS = 16
MAX_RECYCLED_COUNT = 8  # A short extent takes the slots that were just released, without a search.

# The states of a slot. FREE and USED slots have disk space. A PENDING one is allocated, but may have none.
UNWRITTEN, FREE, USED, PENDING, FAILED = range(5)
TRUNCATED_STATES = bytes.maketrans(bytes([FREE, USED]), bytes([UNWRITTEN, PENDING]))


class DiskSlots:
    """Allocates slots. Its length is the number that can be allocated now.

    After an I/O error or a truncation, only slots that have been written successfully count. One other slot
    is probed for every PROBE_INTERVAL_BLOCKS evictions, and each successful write to one admits two more.
    """

    def __init__(self, slot_count: int) -> None:
        self.used_count = 0
        self._states = bytearray(slot_count)
        self._free_count = 0
        self._released_slots: deque[int] = deque(maxlen=4 * MAX_RECYCLED_COUNT)  # Some may be in use again.
        self._allowance = slot_count  # How many UNWRITTEN or FAILED slots may be allocated.
        self._eviction_count = 0
        self._failed_load_count = 0

    def __len__(self) -> int:
        return self._free_count + self._allowance

    @property
    def capacity(self) -> int:
        return self.used_count + len(self)

    def allocate(self, count: int) -> list[int]:
        """Return `count` ascending slots, adjacent if possible. `count` must not exceed the length."""
        self.used_count += count
        slots: list[int] = []
        states, released_slots = self._states, self._released_slots
        if self._allowance < count <= MAX_RECYCLED_COUNT:
            while released_slots and count:
                if states[slot := released_slots.pop()] == FREE:
                    states[slot] = USED
                    slots.append(slot)
                    count -= 1
            self._free_count -= len(slots)
        free_count = min(count, self._free_count)
        if free_count and count <= self._allowance and states.find(bytes([FREE]) * count) < 0:
            free_count = 0  # Growth is cheaper than scattered I/O.
        if free_count:
            self._free_count -= free_count
            slots += self._take_slots(free_count, FREE, USED)
        if count := count - free_count:
            self._allowance -= count
            unwritten_slots = self._take_slots(count, UNWRITTEN, PENDING)
            slots += unwritten_slots + self._take_slots(count - len(unwritten_slots), FAILED, PENDING)
        return sorted(slots)

    def release(self, slots: list[int]) -> None:
        self.used_count -= len(slots)
        states = self._states
        self._released_slots += slots
        for slot in slots:
            if states[slot] == USED:
                states[slot] = FREE
                self._free_count += 1
            else:
                states[slot] = UNWRITTEN

    def retire(self, slots: list[int]) -> None:
        """Release slots that could not be written or read back."""
        self.used_count -= len(slots)
        for slot in slots:
            self._states[slot] = FAILED
        self._allowance = self._eviction_count = 0

    def truncate(self, slot_count: int) -> None:
        """Record that the slots from `slot_count` on have lost their disk space."""
        self._free_count -= self._states.count(FREE, slot_count)
        self._states[slot_count:] = self._states[slot_count:].translate(TRUNCATED_STATES)
        self._allowance = self._eviction_count = 0

    def remove_unwritten_slots(self, max_count: int) -> int:
        """Remove up to `max_count` slots at the end that have no disk space, and return their count."""
        count = min(max_count, len(self._states) - len(self._states.rstrip(bytes([UNWRITTEN]))))
        del self._states[len(self._states) - count :]
        self._released_slots.clear()
        self._set_allowance(self._allowance)
        return count

    def record_load(self, slots: list[int], is_verified: bool) -> None:
        """Release the slots of corrupt blocks. A series of failed loads counts as an I/O error."""
        self._failed_load_count = 0 if is_verified else self._failed_load_count + 1
        if self._failed_load_count > MAX_CONSECUTIVE_FAILED_LOADS:
            self.retire(slots)
        elif not is_verified:
            self.release(slots)

    def record_write(self, slots: list[int]) -> None:
        states = self._states
        if pending_slots := [slot for slot in slots if states[slot] == PENDING]:
            for slot in pending_slots:
                states[slot] = USED
            self._set_allowance(self._allowance + 2 * len(pending_slots))

    def record_eviction(self, count: int) -> None:
        """Record that `count` blocks leave the memory tier."""
        self._eviction_count += count
        if self._eviction_count >= PROBE_INTERVAL_BLOCKS and not self._allowance:
            self._eviction_count = 0
            self._set_allowance(1)

    def _set_allowance(self, slot_count: int) -> None:
        self._allowance = min(slot_count, len(self._states) - self.used_count - self._free_count)

    def _take_slots(self, count: int, state: int, new_state: int) -> list[int]:
        """Change up to `count` slots in `state`: the lowest adjacent ones, or else the lowest."""
        states = self._states
        if (first_slot := states.find(state)) < 0:  # A search for one byte is many times faster.
            return []
        if (slot := states.find(bytes([state]) * count, first_slot)) >= 0:
            states[slot : slot + count] = bytes([new_state]) * count
            return list(range(slot, slot + count))
        slots: list[int] = []
        slot = first_slot - 1
        while len(slots) < count and (slot := states.find(state, slot + 1)) >= 0:
            states[slot] = new_state
            slots.append(slot)
        return slots
