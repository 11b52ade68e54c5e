"""Extents that are fetched without a predicted use, because the reader will probably return to them."""

from collections import OrderedDict

from pinch.policy.scheduler.masks import split_keys, take_blocks
from pinch.policy.scheduler.prefetcher import Prefetcher
from pinch.policy.scheduler.tracker import BATCH_BLOCKS, PlanTracker
from pinch.policy.scheduler.waste import SourceStatistics


class RetentionQueue:
    def __init__(self, tracker: PlanTracker, prefetcher: Prefetcher) -> None:
        self._cache = tracker.cache
        self._tracker = tracker
        self._prefetcher = prefetcher
        # The blocks that are still to be fetched and their source, by chunk ID.
        self._queue: OrderedDict[int, tuple[int, SourceStatistics]] = OrderedDict()

    def retain_chunk(self, keys: range, source: str) -> None:
        """Fetch a chunk's blocks after those of all plans, and evict them only for predicted blocks."""
        tracker = self._tracker
        tracker.pause_idle_plans(tracker.streams.access_index)
        [(chunk_id, mask)] = split_keys(keys)
        self._cache.retained_chunk_ids.add(chunk_id)
        tracker.mark_outdated(chunk_id, mask)
        self._queue[chunk_id] = mask, tracker.statistics.setdefault(source, SourceStatistics())

    def release_chunk(self, keys: range) -> None:
        [(chunk_id, mask)] = split_keys(keys)
        self._cache.retained_chunk_ids.discard(chunk_id)
        self._tracker.mark_outdated(chunk_id, mask)
        self._queue.pop(chunk_id, None)

    def fetch_blocks(self) -> None:
        """Use only an idle link, and wait for the disk tier rather than drop blocks for a slot."""
        cache, queue, prefetcher = self._cache, self._queue, self._prefetcher
        if not queue:
            return
        count = min(
            int(prefetcher.link.delivered_round_trip_blocks) + BATCH_BLOCKS - cache.in_flight_count,
            prefetcher.available_count,
        )
        if cache.free_target:
            count = min(count, cache.memory.free_count - BATCH_BLOCKS // 2)
        if count < min(BATCH_BLOCKS, next(iter(queue.values()))[0].bit_count()):
            return
        while queue and count:
            chunk_id, (mask, source) = next(iter(queue.items()))
            mask &= prefetcher.get_fetchable_mask(chunk_id)
            if remaining := mask ^ take_blocks(mask, count):
                queue[chunk_id] = remaining, source
            else:
                del queue[chunk_id]
            mask = cache.admit_speculation(chunk_id, mask ^ remaining, may_overshoot=False)
            if started := prefetcher.prefetch_blocks(chunk_id, mask, source, is_widening=True):
                cache.unpin_blocks(chunk_id, started)
                count -= started.bit_count()
