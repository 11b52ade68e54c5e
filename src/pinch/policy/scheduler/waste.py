"""Bounds the traffic of prefetches that evict each other (journal/bugs/bug-K17-fetch-storm.md)."""

from dataclasses import dataclass

from pinch.model.digest import BLOCKS_PER_CHUNK

MAX_WASTED_SHARE = 0.25  # Of the blocks that reads have needed from the cluster.
MAX_HIT_BALANCE = 32
DROPPED_BIT_COUNT = 524_287  # A prime. Chunks that share a bit only lose an exemption.


@dataclass(slots=True)
class SourceStatistics:
    """How one predictor has done."""

    prefetched_blocks: int = 0
    used_blocks: int = 0
    accuracy: float = 1.0  # Of the initial windows of its last few plans, prefetched or not.
    dropped_blocks: int = 0  # Evicted from both tiers before any read.
    # Its hits outnumber the run's recent misses until WasteLimit has counted this many misses.
    max_miss_count: int = 0


def locate_chunk_bit(key: int) -> tuple[int, int]:
    index, shift = divmod(key // BLOCKS_PER_CHUNK % DROPPED_BIT_COUNT, 8)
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

    def record_drop(self, key: int, source: SourceStatistics) -> None:
        source.dropped_blocks += 1
        self._dropped_chunks = self._dropped_chunks or bytearray(DROPPED_BIT_COUNT // 8 + 1)
        index, bit = locate_chunk_bit(key)
        self._dropped_chunks[index] |= bit

    def admit_prefetch(self, key: int, source: SourceStatistics, is_widening: bool) -> bool:
        """Charge the fetch of `key`, or return False. A widening source does not expect it to be read."""
        wasted_count = source.prefetched_blocks - source.used_blocks if is_widening else source.dropped_blocks
        if wasted_count <= source.used_blocks:
            return True
        # A stream ahead of a sparse reader drops most blocks, but fetches each once and avoids the misses.
        index, bit = locate_chunk_bit(key)
        is_exempt = source.max_miss_count > self._miss_count
        if (
            self._dropped_chunks
            and self._allowance < 1
            and (not is_exempt or self._dropped_chunks[index] & bit)
        ):
            return False
        self._allowance -= 1
        return True
