"""Bounds the traffic of prefetches that evict each other (journal/bugs/bug-K17-fetch-storm.md)."""

from dataclasses import dataclass

MAX_WASTED_SHARE = 0.25  # Of the blocks that reads have needed from the cluster.
MAX_HIT_BALANCE = 32
DROPPED_BIT_COUNT = 524_287  # A prime. Chunks that share a bit only lose an exemption.


@dataclass(slots=True)
class SourceStatistics:
    """How one predictor has done."""

    prefetched_blocks: int = 0
    used_blocks: int = 0
    earned_blocks: int = 0  # The price of the misses that it has avoided on a quiet cluster.
    accuracy: float = 1.0  # Of the initial windows of its last few plans, prefetched or not.
    dropped_blocks: int = 0  # Evicted from both tiers before any read.
    # Its hits outnumber the run's recent misses until WasteLimit has counted this many misses.
    max_miss_count: int = 0

    def cancel_debt(self, free_count: int) -> None:
        """Let the source prefetch `free_count` blocks without a charge, whatever it has wasted."""
        debt = self.prefetched_blocks - 2 * self.used_blocks
        self.earned_blocks = max(self.earned_blocks, debt + free_count)


def locate_chunk_bit(chunk_id: int) -> tuple[int, int]:
    index, shift = divmod(chunk_id % DROPPED_BIT_COUNT, 8)
    return index, 1 << shift


class WasteLimit:
    """Once the cache drops unread blocks, the wasteful sources share one allowance.

    What they fetched to fill the cache counts towards it. It depends on no timing or count of readers.
    """

    def __init__(self) -> None:
        self._allowance = 0.0
        self._miss_count = 0
        self._dropped_chunks = bytearray()  # A bitmap of those that have lost an unread block, once one has.

    def record_read(self, uncached_count: int, source: SourceStatistics | None) -> None:
        """`source` has prefetched the read's uncached blocks. It is None for a miss."""
        self._allowance += MAX_WASTED_SHARE * uncached_count
        if source is None:
            self._miss_count += 1
        else:
            balance = max(source.max_miss_count - self._miss_count, -1) + 1
            source.max_miss_count = self._miss_count + min(balance, MAX_HIT_BALANCE)

    def record_drop(self, chunk_id: int, block_count: int, source: SourceStatistics) -> None:
        source.dropped_blocks += block_count
        self._dropped_chunks = self._dropped_chunks or bytearray(DROPPED_BIT_COUNT // 8 + 1)
        index, bit = locate_chunk_bit(chunk_id)
        self._dropped_chunks[index] |= bit

    def admit_prefetch(self, chunk_id: int, count: int, source: SourceStatistics, is_widening: bool) -> int:
        """Charge up to `count` blocks, and return how many. A widening source does not expect their read."""
        paid_count = source.used_blocks + source.earned_blocks  # It may waste as many without a charge.
        if is_widening:
            free_count = min(max(paid_count + source.used_blocks - source.prefetched_blocks + 1, 0), count)
        else:
            free_count = count if source.dropped_blocks <= paid_count else 0
        charged_count = count - free_count
        if charged_count and self._dropped_chunks:
            # A stream ahead of a sparse reader drops most blocks, but fetches each once and avoids misses.
            index, bit = locate_chunk_bit(chunk_id)
            if source.max_miss_count <= self._miss_count or self._dropped_chunks[index] & bit:
                charged_count = min(charged_count, max(int(self._allowance), 0))
        self._allowance -= charged_count
        source.prefetched_blocks += free_count + charged_count
        return free_count + charged_count
