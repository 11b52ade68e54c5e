"""The free slots of the memory tier, whose size follows the memory that the analysis leaves."""

from pinch.policy.scheduler.masks import BlockQueue

MIN_SORTED_COUNT = 4
SORTED_SLOT_COUNT = 256


class MemorySlots:
    def __init__(self, max_count: int) -> None:
        self.max_count = self.slot_count = max_count
        self.free = list(reversed(range(max_count)))  # The lowest slots are used first.
        self.retired: list[int] = []
        self.excess_count = 0  # The slots beyond `slot_count` that are not yet retired.

    def allocate(self, count: int) -> list[int]:
        """Return ascending slots. Sorting the last free ones joins the runs that were released separately."""
        free = self.free
        if count >= MIN_SORTED_COUNT:
            free[-SORTED_SLOT_COUNT:] = sorted(free[-SORTED_SLOT_COUNT:], reverse=True)
        slots = sorted(free[-count:])
        del free[-count:]
        return slots

    def release(self, slots: list[int]) -> None:
        self.free += reversed(slots)

    def resize(self, slot_count: int) -> None:
        self.slot_count, retired_count = slot_count, self.max_count - slot_count
        self.retired.sort(reverse=True)
        self.free[:0] = self.retired[retired_count:]
        del self.retired[retired_count:]
        self.excess_count = retired_count - len(self.retired)

    def retire(self, max_count: int) -> list[int]:
        slots = self.free[:max_count]
        del self.free[:max_count]
        self.retired += slots
        self.excess_count -= len(slots)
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
