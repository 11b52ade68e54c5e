"""The free slots of the memory tier, whose size follows the memory that the analysis leaves."""

import itertools

from pinch.policy.scheduler.masks import BlockQueue

MIN_FITTED_COUNT = 3  # Fewer blocks take slots near the lowest free one, and so fill the gaps.
PAIR_SEARCH_SLOTS = 256
USED, FREE, RETIRED = b"\0", b"\1", b"\2"


class MemorySlots:
    def __init__(self, max_count: int) -> None:
        self.max_count = self.slot_count = self.free_count = max_count
        self.retired_count = 0
        self._states = bytearray(FREE) * max_count  # The lowest slots are used first.

    @property
    def excess_count(self) -> int:
        """The slots beyond `slot_count` that are not yet retired."""
        return self.max_count - self.slot_count - self.retired_count

    @property
    def free(self) -> list[int]:
        return list(itertools.compress(range(self.max_count), map(FREE[0].__eq__, self._states)))

    def allocate(self, count: int) -> list[int]:
        """Return slots in few runs of adjacent ones, since a driver pays for each run."""
        self.free_count -= count
        states, size = self._states, count
        slots: list[int] = []
        first_slot = states.find(FREE)
        if count == 2 and (start := states.find(FREE * 2, first_slot, first_slot + PAIR_SEARCH_SLOTS)) >= 0:
            states[start : start + 2] = USED * 2
            return [start, start + 1]
        while size >= MIN_FITTED_COUNT:
            if (start := states.find(FREE * size, first_slot)) < 0:
                size = size * 2 // 3
            else:
                states[start : start + size] = USED * size
                slots += range(start, start + size)
                count -= size
                size = min(size, count)
        for _ in range(count):
            slots.append(first_slot := states.find(FREE, first_slot))
            states[first_slot] = USED[0]
        return sorted(slots)

    def release(self, slots: list[int]) -> None:
        self.free_count += len(slots)
        states, start, count = self._states, slots[0], len(slots)
        if count > MIN_FITTED_COUNT and slots == list(range(start, start + count)):
            states[start : start + count] = FREE * count
        else:
            for slot in slots:
                states[slot] = FREE[0]

    def resize(self, slot_count: int) -> None:
        self.slot_count = slot_count
        if (count := -self.excess_count) > 0:
            self._states = self._states.replace(RETIRED, FREE, count)
            self.retired_count -= count
            self.free_count += count

    def retire(self, max_count: int) -> list[int]:
        """Take the highest free slots out of use."""
        slots, slot = [], self.max_count
        for _ in range(min(max_count, self.free_count)):
            slots.append(slot := self._states.rfind(FREE, 0, slot))
            self._states[slot] = RETIRED[0]
        self.retired_count += len(slots)
        self.free_count -= len(slots)
        return slots


class RefetchMeter:
    """Measures the fetches that the memory tier causes while it is smaller than the budget's."""

    def __init__(self) -> None:
        # Of the reads that needed a fetch: those that a tier of the budget's size would hold, less the rest.
        self.avoidable_count = 0
        self.displaced = BlockQueue()  # The read blocks that such a tier would hold.

    def record_fetch(self, chunk_id: int, mask: int) -> int:
        """Count the displaced blocks of `mask`, and return them."""
        mask = self.displaced.remove_blocks(chunk_id, mask)
        self.avoidable_count += mask.bit_count()
        return mask

    def record_read(self, chunk_id: int, mask: int) -> None:
        """`mask` has the blocks of a read that needed a fetch, except those counted at their prefetch."""
        other_count = (mask ^ self.record_fetch(chunk_id, mask)).bit_count()
        self.avoidable_count = max(self.avoidable_count - other_count, 0)
