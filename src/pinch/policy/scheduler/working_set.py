"""Keeps prefetch from displacing a working set that fits the cache (journal/working-set.md)."""

from pinch.policy.scheduler.chunk_state import ChunkState
from pinch.policy.scheduler.masks import BlockQueue

MAX_CREDIT_DIVISOR = 8  # Of the capacity.


class WorkingSet:
    """Tells *returned* blocks, which were read, evicted and soon fetched again, from *speculative* ones.

    Those are prefetched and unread, and have not returned. They get the slots that no protected block has.
    """

    def __init__(self, capacity: int) -> None:
        self.returned_count = self.speculative_count = 0
        self.has_overflowed = False  # Whether a block that was read has left both tiers.
        self.has_long_plans = False  # Whether a plan has prefetched that may overshoot by the whole cache.
        # The speculative blocks that may displace protected ones. Reads of new blocks earn it, so a reader
        # that moves on keeps a window, and one that repeats its reads has none.
        self.credit, self.max_credit = 0, capacity // MAX_CREDIT_DIVISOR
        self.unpinned = BlockQueue()  # Speculative blocks outside any window. Some of these are outdated.
        self._lost_count = 0  # Returned blocks that were evicted again, less the new blocks read since.
        self._capacity = capacity
        self._evicted = BlockQueue()

    @property
    def protected_count(self) -> int:
        """The eviction of a returned block must not give speculation the slot for the next one."""
        return self.returned_count + self._lost_count

    def get_evicted_mask(self, chunk_id: int) -> int:
        """Return the absent blocks whose fetch would be a return."""
        return self._evicted.get_mask(chunk_id)

    def record_fetch(self, chunk: ChunkState, mask: int, is_prefetch: bool) -> None:
        if self.has_overflowed and (returned := self._evicted.remove_blocks(chunk.id, mask)):
            chunk.returned |= returned
            self.returned_count += returned.bit_count()
            mask ^= returned
        if is_prefetch:
            self.speculative_count += mask.bit_count()
        else:
            self._add_credit(mask.bit_count())

    def record_read(self, chunk: ChunkState, unread: int) -> None:
        count = (unread & ~chunk.returned).bit_count()
        self.speculative_count -= count
        self._add_credit(count)

    def record_release(self, chunk: ChunkState, mask: int) -> None:
        """The blocks have become evictable."""
        if mask := mask & chunk.unread & ~chunk.returned:
            self.unpinned.add_blocks(chunk.id, mask)

    def record_eviction(self, chunk: ChunkState, mask: int) -> None:
        """The blocks leave both tiers. Call this before they leave `chunk.unread`."""
        if speculative_count := (mask & chunk.unread & ~chunk.returned).bit_count():
            self.speculative_count -= speculative_count
            self.credit = max(self.credit - speculative_count, 0)
        self.unpinned.remove_blocks(chunk.id, mask)
        if returned := mask & chunk.returned:
            chunk.returned ^= returned
            self.returned_count -= returned.bit_count()
            self._lost_count = min(self._lost_count + (returned & ~chunk.unread).bit_count(), self._capacity)
        if read := mask & ~chunk.unread:
            self.has_overflowed = True
            self._evicted.add_blocks(chunk.id, read)
            self._evicted.truncate(self._capacity)

    def _add_credit(self, count: int) -> None:
        self.credit = min(self.credit + count, self.max_credit)
        self._lost_count = max(self._lost_count - count, 0)
