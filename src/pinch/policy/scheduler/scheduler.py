"""The state machine that owns prefetch and eviction. It does no I/O and reads no clock.

A driver reports events by calling methods, then executes what `take_instructions` returns. All parts work
on masks of a chunk's blocks, so the cost of an event follows its extents and not its blocks.
"""

import math
from collections.abc import Callable

from pinch.model.digest import BLOCKS_PER_CHUNK
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.cache import get_recent_count
from pinch.policy.scheduler.demands import DemandQueue
from pinch.policy.scheduler.instructions import Instruction
from pinch.policy.scheduler.limit import FetchLimits
from pinch.policy.scheduler.link import LinkEstimate
from pinch.policy.scheduler.masks import get_blocks, split_keys
from pinch.policy.scheduler.plan import Plan, Prediction
from pinch.policy.scheduler.prefetcher import Prefetcher
from pinch.policy.scheduler.retention import RetentionQueue
from pinch.policy.scheduler.tracker import BATCH_BLOCKS, NewBlocks, PlanTracker
from pinch.policy.scheduler.waste import WasteLimit

REUSE_RESERVE_MULTIPLE = 3  # Slots that retention leaves for each block in ARC's frequent list.
MAX_UNMATCHED_COUNT = 2  # A stream still follows a plan after this many other reads.
DISK_LATENCY_MULTIPLE = 1.5  # A disk job is slow beyond this multiple of a fetch's latency.


def raise_error(error: Exception) -> None:
    raise error


class Scheduler:
    def __init__(self, budget: Budget) -> None:
        self.link = LinkEstimate()
        self.limits = FetchLimits()
        # Gets an exception of prediction code. A guess must not fail a run, so the agent only reports it.
        self.on_error: Callable[[Exception], None] = raise_error
        self.is_prefetch_enabled = True
        self.block_clock = 0  # The blocks read, except repeats of the most recent.
        slot_count, recent_count = budget.memory_slot_count, get_recent_count(budget)
        self.min_slot_count = min(budget.max_request_blocks + recent_count + BATCH_BLOCKS, slot_count)
        self._budget = budget
        self._recent_count = recent_count
        self._completed_count = 0
        self._waste_limit = WasteLimit()
        self._tracker = tracker = PlanTracker(budget, recent_count, self._waste_limit)
        self._demands = DemandQueue(tracker.cache, recent_count, tracker.unpin_windows)
        self._prefetcher = Prefetcher(tracker, self._demands, self.link, self._waste_limit, self.limits)
        self._retentions = RetentionQueue(tracker, self._prefetcher)
        # The parts of the interface that one component implements.
        self.cache, self.plans, self.statistics = tracker.cache, tracker.plans, tracker.statistics
        self.find_plans, self.match_plan = tracker.find_plans, tracker.match_plan
        self.confirm_plans = tracker.confirm_plans
        self.cancel_plan, self.is_wasteful = tracker.cancel_plan, tracker.is_wasteful
        self.unpin_window = tracker.unpin_window
        self.request_blocks, self.release_request = self._demands.add_request, self._demands.release_request
        self.retain_chunk, self.release_chunk = self._retentions.retain_chunk, self._retentions.release_chunk
        self.truncate_disk, self.list_next_ranges = self.cache.truncate_disk, tracker.list_next_ranges

    @property
    def access_index(self) -> int:
        return self._tracker.streams.access_index

    @property
    def stream_count(self) -> int:
        return self._tracker.streams.concurrent_count

    @property
    def request_count(self) -> int:
        return len(self._demands.requests)

    @property
    def unused_prefetch_bytes(self) -> int:
        return self.cache.count_unused_bytes()

    @property
    def max_retained_blocks(self) -> int:
        """The slots that neither transfers nor blocks that were read repeatedly need."""
        reserve = self._recent_count + max(self.cache.free_target, self._budget.max_request_blocks)
        reserve += REUSE_RESERVE_MULTIPLE * self.cache.frequent_count
        return max(self.cache.capacity - reserve, 0)

    @property
    def max_plan_blocks(self) -> int:
        """The slots that a speculative plan may pin and still leave room for the other plans."""
        return (self.cache.slot_count - self._demands.reserve_count) * 7 // 8

    @property
    def max_credit(self) -> int:
        return self.cache.slot_count + BLOCKS_PER_CHUNK

    def get_slack_seconds(self, access_index: int) -> float:
        """Return how long the windows suffice for the streams that have read since `access_index`."""
        streams, seconds = self._tracker.streams, math.inf
        for stream in streams.order:
            if (index := streams.last_access_indexes[stream]) <= access_index:
                break
            plans = [
                plan
                for plan in self.plans
                if plan.positions.get(stream, (0, 0))[0]
                >= index - MAX_UNMATCHED_COUNT * streams.concurrent_count
                > 0
            ]
            seconds = min(seconds, max(map(self._prefetcher.get_slack_seconds, plans), default=0))
        return seconds if seconds < math.inf else 0

    def resize_memory(self, slot_count: int) -> None:
        """Set the memory tier to between `min_slot_count` and the budget's slots."""
        self._budget = self._budget._replace(memory_slot_count=slot_count)
        self.cache.resize_memory(slot_count)
        for plan in self.plans:
            plan.is_window_full = plan.is_buffered = False

    def retire_slots(self, max_count: int) -> list[int]:
        """Return slots whose memory the driver must free. Those in flight or being read follow later."""
        if self.cache.available_count < 0:
            self._tracker.unpin_windows()
        return self.cache.retire_slots(max_count)

    def start_plan(self, prediction: Prediction, file_id_base: int) -> Plan:
        return self._tracker.start_plan(prediction, file_id_base, self.block_clock)

    def record_read(self, stream: int, keys: range) -> NewBlocks | None:
        """Record a hit, or a miss before its request. Return None if it repeats a recent read."""
        cache = self.cache
        masks, uncached_masks = {}, {}
        uncached_count = fetched_count = absent = on_disk = 0
        source = None
        for chunk_id, mask in split_keys(keys):
            if (chunk := cache.chunks.get(chunk_id)) is not None and not (mask := mask & ~chunk.recent):
                continue
            chunk = cache.add_recent(chunk_id, mask)
            masks[chunk_id] = mask
            uncached = uncached_masks[chunk_id] = mask & ~chunk.reread
            if uncached:
                uncached_count += uncached.bit_count()
                missing = uncached & ~chunk.memory.mask
                absent |= (chunk_absent := missing & ~chunk.disk.mask)
                on_disk |= missing ^ chunk_absent
                fetched_count += (uncached & chunk.unread | chunk_absent).bit_count()
            self.block_clock += mask.bit_count()
            source = cache.record_read(chunk, mask) or source
        if not masks:
            return None
        cache.trim_recent()
        self._tracker.streams.record_access(stream)
        if fetched_count:
            self._waste_limit.record_read(fetched_count, None if absent else source)
        return NewBlocks(masks, uncached_masks, uncached_count, absent > 0, on_disk > 0, fetched_count > 0)

    def record_decoder_read(self, keys: range) -> None:
        """What the prediction process has read is not wasted, even if the analysis never reads it."""
        for chunk_id, mask in split_keys(keys):
            if unread := mask & self.cache.get_chunk(chunk_id).unread:
                self.cache.record_read(self.cache.chunks[chunk_id], unread)

    def may_prefetch(self, key: int) -> bool:
        chunk_id, mask = get_blocks(range(key, key + 1))
        return self.is_prefetch_enabled and self.limits.get_prefetchable_mask(chunk_id) & mask > 0

    def is_awaited(self, keys: range) -> bool:
        """Whether a request waits for any of `keys`, which are within one chunk."""
        if not self._demands.requests:
            return False
        chunk_id, mask = get_blocks(keys)
        return self._demands.get_awaited_mask(chunk_id) & mask > 0

    def record_transfer(self, block_count: int, start_time: float, now: float) -> None:
        self.link.record_transfer(block_count, start_time, now, self.cache.fetching_count)

    def record_disk_job(self, block_count: int, seconds: float) -> None:
        """Only a quiet cluster has the capacity to stand in for a slow disk."""
        if self.link.spare_blocks >= BLOCKS_PER_CHUNK:
            max_seconds = DISK_LATENCY_MULTIPLE * self.link.latency_seconds
            self.cache.disk_speed.record_job(block_count, seconds, max_seconds)

    def complete_blocks(self, keys: range, fetched_bytes: int) -> bool:
        """Return whether `take_instructions` is due. `fetched_bytes` is 0 for blocks from a disk."""
        cache, demands = self.cache, self._demands
        chunk_id, mask = get_blocks(keys)
        cache.complete_transfer(cache.chunks[chunk_id], mask, fetched_bytes)
        if demands.requests:
            demands.record_arrival(chunk_id, mask)
        self._completed_count += len(keys)
        is_urgent = bool(demands.replies or demands.queued_ids)
        return is_urgent or self._completed_count >= min(BATCH_BLOCKS, cache.in_flight_count)

    def fail_blocks(self, keys: range) -> None:
        """Abandon a transfer. The blocks that a request waits for are fetched again as a demand."""
        chunk_id, mask = get_blocks(keys)
        chunk = self.cache.chunks[chunk_id]
        if awaited := mask & self._demands.get_awaited_mask(chunk_id):
            self.cache.repeat_fetch(chunk, awaited)
        if mask != awaited:
            self.cache.abort_fetch(chunk, mask ^ awaited)

    def complete_load(self, keys: range, is_verified: bool) -> None:
        if is_verified:
            self.complete_blocks(keys, 0)
        else:
            chunk_id, mask = get_blocks(keys)
            self.cache.fail_load(self.cache.chunks[chunk_id], mask)
            self.fail_blocks(keys)

    def complete_spill(self, keys: range, is_written: bool) -> None:
        chunk_id, mask = get_blocks(keys)
        self.cache.complete_spill(self.cache.chunks[chunk_id], mask, is_written)

    def take_demand_instructions(self) -> list[Instruction]:
        """Like `take_instructions`, without planning any prefetch or eviction."""
        demands = self._demands
        demands.start_requests()
        replies, demands.replies = demands.replies, []
        return [*replies, *self.cache.take_instructions()]

    def take_instructions(self) -> list[Instruction]:
        tracker, self._completed_count = self._tracker, 0
        tracker.update_next_uses()
        if self.cache.has_excess_speculation:
            tracker.pause_idle_plans(tracker.streams.access_index)
        self._demands.start_requests()
        tracker.cancel_idle_plans()
        is_enabled = self.is_prefetch_enabled and not self._demands.queued_ids
        may_widen = is_enabled and self.limits.may_widen()
        self._prefetcher.advance_plans(is_enabled, may_widen, self.block_clock, self.on_error)
        if may_widen:
            self._retentions.fetch_blocks()
        self.cache.spill_victims(tracker.is_future_known)
        return self.take_demand_instructions()
