"""The slots of the disk tier, whose number follows what the disk really stores (journal/full-scratch.md)."""

from collections import deque
from operator import length_hint

PROBE_INTERVAL_BLOCKS = 256
MAX_CONSECUTIVE_FAILED_LOADS = 16


class DiskSlots:
    """Allocates slots. Its length is the number that can be allocated now.

    After an I/O error, only slots that have been written successfully count. One other slot is probed for
    every PROBE_INTERVAL_BLOCKS evictions, and each successful write to such a slot admits two more.
    """

    def __init__(self, slot_count: int) -> None:
        self.used_count = 0
        self._free: list[int] = []
        self._unused = iter(range(slot_count))  # Takes no time or memory for slots that were never used.
        self._failed: deque[int] = deque()
        self._unproven: set[int] = set()  # Taken from `_unused` or `_failed`, and being written.
        self._allowance = slot_count  # How many more may be taken from those two.
        self._eviction_count = 0
        self._failed_load_count = 0

    def __len__(self) -> int:
        return len(self._free) + self._allowance

    @property
    def capacity(self) -> int:
        return self.used_count + len(self)

    def allocate(self) -> int:
        self.used_count += 1
        if self._free:
            return self._free.pop()
        self._allowance -= 1
        slot = next(self._unused) if length_hint(self._unused) else self._failed.popleft()
        self._unproven.add(slot)
        return slot

    def release(self, slot: int) -> None:
        self.used_count -= 1
        self._free.append(slot)

    def record_load(self, slot: int, is_verified: bool) -> None:
        """Release the slot of a corrupt block. A series of them counts as an I/O error."""
        self._failed_load_count = 0 if is_verified else self._failed_load_count + 1
        if self._failed_load_count > MAX_CONSECUTIVE_FAILED_LOADS:
            self.retire(slot)
        elif not is_verified:
            self.release(slot)

    def retire(self, slot: int) -> None:
        """Release a slot that could not be written or read back."""
        self.used_count -= 1
        self._unproven.discard(slot)
        self._failed.append(slot)
        self._allowance = self._eviction_count = 0

    def record_write(self, slot: int) -> None:
        if slot in self._unproven:
            self._unproven.remove(slot)
            self._set_allowance(self._allowance + 2)

    def record_eviction(self) -> None:
        """A block leaves the memory tier."""
        self._eviction_count += 1
        if self._eviction_count >= PROBE_INTERVAL_BLOCKS and not self._allowance:
            self._eviction_count = 0
            self._set_allowance(1)

    def _set_allowance(self, slot_count: int) -> None:
        self._allowance = min(slot_count, length_hint(self._unused) + len(self._failed))
