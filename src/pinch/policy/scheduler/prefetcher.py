"""Decides how far each plan's window reaches, and starts the transfers that fill it.

Each plan pins a contiguous window of its next entries, so a prefetched block cannot be evicted before the
reader uses or passes it, and every possible victim is needed later than every incoming block. Windows
leave a reserve of slots, so demand requests always make progress.
"""

from collections.abc import Callable

from pinch.model.digest import BLOCKS_PER_CHUNK
from pinch.policy.scheduler.chunk_state import ChunkState
from pinch.policy.scheduler.demands import DemandQueue
from pinch.policy.scheduler.limit import FetchLimits
from pinch.policy.scheduler.link import IN_FLIGHT_ROUND_TRIPS, MIN_IN_FLIGHT_BLOCKS, LinkEstimate
from pinch.policy.scheduler.masks import FRAME_BLOCKS, take_blocks
from pinch.policy.scheduler.plan import Plan
from pinch.policy.scheduler.tracker import BATCH_BLOCKS, PlanTracker
from pinch.policy.scheduler.waste import SourceStatistics, WasteLimit

MIN_FRAMED_WINDOW_BLOCKS = 4 * FRAME_BLOCKS  # A window of this size ends at the end of a frame.
LEAD_MARGIN_MULTIPLE = 2  # A window covers the latency of a fetch, and a margin of this many more.
# A window is longer by this much, so that the agent can refill it rarely and in large batches.
MAX_SLACK_SECONDS = 0.2
SLACK_CONFIRMED_DIVISOR = 32  # Of the blocks that the plan has predicted.
SLACK_SLOT_DIVISOR = 16
SLACK_CAPACITY_DIVISOR = (
    128  # Under a plan that guides eviction, the slack displaces blocks with a known use.
)
SWEEP_WINDOW_SHARE = 1 / 3  # Of the cache. Each pass fetches again what its window has displaced.
OPEN_ENDED_WINDOW_SHARE = 1 / 12  # Of the blocks that the run has read.


class Prefetcher:
    def __init__(
        self,
        tracker: PlanTracker,
        demands: DemandQueue,
        link: LinkEstimate,
        waste_limit: WasteLimit,
        limits: FetchLimits,
    ) -> None:
        self._cache = tracker.cache
        self._tracker = tracker
        self._demands = demands
        self.link = link
        self._waste_limit = waste_limit
        self._limits = limits

    @property
    def available_count(self) -> int:
        """The slots that prefetch may take."""
        return self._cache.available_count - self._demands.reserve_count

    def advance_plans(
        self, is_enabled: bool, may_widen: bool, block_clock: int, on_error: Callable[[Exception], None]
    ) -> None:
        """Extend and fill the plans that have matched a read or that wait for a resource.

        Unless `may_widen`, no plan fetches more than it expects to be read.
        """
        tracker = self._tracker
        max_fetching_count = self.link.max_in_flight_blocks
        for plan in [plan for plan in tracker.plans if not (plan.is_buffered and plan.is_window_full)]:
            try:
                if not plan.is_buffered:
                    self._update_plan(plan)
                if plan.is_window_full or not plan.is_active:
                    continue
                if plan.is_paused or not plan.credit:
                    plan.is_window_full = True
                elif (may_widen if plan.prediction.credit_per_access else is_enabled) and (
                    link_count := max_fetching_count - self._cache.fetching_count
                ) > 0:
                    plan.is_window_full = self._fill_window(plan, link_count, block_clock)
            except Exception as error:
                tracker.cancel_plan(plan)
                on_error(error)

    def _update_plan(self, plan: Plan) -> None:
        tracker = self._tracker
        if plan.is_exhausted and plan.head == plan.end:
            tracker.cancel_plan(plan)
            return
        plan.is_buffered = tracker.extend_plan(plan)
        if (is_trusted := plan.is_trusted) or plan.credit < BATCH_BLOCKS:
            tracker.set_eviction_guide(plan, is_trusted)
            tracker.update_next_uses()

    def _fill_window(self, plan: Plan, link_count: int, block_clock: int) -> bool:
        """Pin and fetch the plan's next entries. Return whether only a match can allow more."""
        if plan.peek_blocks() is None and (plan.is_exhausted or not plan.is_buffered):
            return plan.is_exhausted
        lead_count = plan.lead_count
        # Waiting for a batch lets adjacent blocks share a request.
        min_count = max(1, min(BATCH_BLOCKS, lead_count // 4))
        required_count = self._count_required_blocks(plan)
        slack_count = min(
            MAX_SLACK_SECONDS * plan.blocks_per_second,
            plan.confirmed_count // SLACK_CONFIRMED_DIVISOR,
            self._cache.slot_count // SLACK_SLOT_DIVISOR,
            self._cache.capacity // (SLACK_CAPACITY_DIVISOR if plan.guides_eviction else 1),
        )
        count = min(
            max(required_count + slack_count - lead_count, self._count_spare_slots(plan)),
            self._get_credit(plan, block_clock) - plan.pinned_count,
        )
        if count < min_count:
            return True
        if link_count < min_count:
            return False
        shared_count = self._count_shared_slots()
        count = self._limit_to_share(plan, min(count, link_count), shared_count, lead_count < required_count)
        if count < min_count:
            return shared_count > 0 and not plan.prediction.is_exhaustive
        if plan.end - plan.frontier < count:
            plan.is_buffered = False
            self._tracker.add_entries(plan, plan.frontier + int(count), int(count))
        self._pin_entries(plan, int(count), lead_count > required_count / 2)
        return False

    def get_slack_seconds(self, plan: Plan) -> float:
        """Return how long the plan's window can go without a refill."""
        if not (blocks_per_second := plan.blocks_per_second):
            return 0
        return max(plan.lead_count - self._count_required_blocks(plan), 0) / blocks_per_second

    def _count_required_blocks(self, plan: Plan) -> float:
        # The margin does not grow with a queue, since a larger window would only lengthen that queue.
        latency_seconds = self.link.latency_seconds
        margin_seconds = LEAD_MARGIN_MULTIPLE * min(latency_seconds, 2 * self.link.round_trip_seconds) + 0.01
        return plan.get_required_blocks(latency_seconds + margin_seconds)

    def _count_spare_slots(self, plan: Plan) -> float:
        """Prefetch beyond the reader's pace absorbs bursts, but takes only slots that hold nothing useful."""
        if not plan.is_trusted:
            return 0
        cache = self._cache
        spare_count = cache.memory.free_count + cache.evictable.unpredicted_count
        spare_count -= max(2 * self._demands.reserve_count, cache.free_target)  # Spills keep those free.
        if spare_count <= 0:
            return 0
        share = cache.slot_count / sum(other.is_trusted for other in self._tracker.plans)
        return min(spare_count, share - plan.pinned_count)

    def _get_credit(self, plan: Plan, block_clock: int) -> float:
        if plan.prediction.is_repeated_sweep:
            return min(plan.credit, SWEEP_WINDOW_SHARE * self._cache.capacity)
        if not plan.prediction.is_open_ended or plan.is_sparse:
            return plan.credit
        max_count = max(
            OPEN_ENDED_WINDOW_SHARE * block_clock,
            IN_FLIGHT_ROUND_TRIPS * self.link.spare_blocks,
            plan.prediction.min_open_ended_blocks,
            plan.prediction.count_agreed_blocks() - plan.head,
        )
        return min(plan.credit, max_count)

    def _count_shared_slots(self) -> int:
        """With several readers, the last slots are for the plans whose windows are below an equal share."""
        if len(self._tracker.streams.order) <= 1:
            return 0
        usable_count = self._cache.slot_count - self._demands.reserve_count
        count = min(usable_count // 2, BLOCKS_PER_CHUNK * (self._tracker.streams.concurrent_count - 1))
        return max(count, usable_count // 6)  # A process that reads alone may be ahead of others that start.

    def _limit_to_share(self, plan: Plan, count: float, shared_count: int, is_behind: bool) -> float:
        """Return how many of `count` further slots the plan may pin."""
        if count <= self.available_count - shared_count:
            return count
        if is_behind:
            self._tracker.pause_idle_plans(plan.last_access_index)
        if shared_count:
            count = min(
                count, max(self._get_share(plan) - plan.pinned_count, self.available_count - shared_count)
            )
        if is_behind:
            self._tracker.shorten_windows(plan, count - self.available_count)
        return min(count, self.available_count)

    def _get_share(self, plan: Plan) -> float:
        """Plans that have matched the same read mostly pin the same blocks, so they count once."""
        usable_count = self._cache.slot_count - self._demands.reserve_count
        indexes = {
            other.last_access_index for other in self._tracker.plans if other.credit and not other.is_paused
        }
        share = usable_count / max(len(indexes), 4 / 3)
        return max(share, usable_count / 4) if plan.is_trusted or plan.prediction.credit_per_access else share

    def _pin_entries(self, plan: Plan, count: int, is_ahead: bool) -> None:
        """Pin up to `count` blocks in order, and stop at the first whose transfer has to wait."""
        cache, source = self._cache, self._tracker.statistics[plan.prediction.source]
        sufficient_count = max(IN_FLIGHT_ROUND_TRIPS * self.link.round_trip_blocks, MIN_IN_FLIGHT_BLOCKS)
        while count and (blocks := plan.peek_blocks()):
            chunk_id, mask = blocks[0], take_blocks(blocks[1], count)
            if mask != blocks[1] and plan.lead_count + count >= MIN_FRAMED_WINDOW_BLOCKS:
                mask &= (1 << mask.bit_length() // FRAME_BLOCKS * FRAME_BLOCKS) - 1
                if not mask:
                    return
            chunk, first_bit = cache.get_chunk(chunk_id), mask & -mask
            if first_bit & chunk.memory.mask:
                cache.pin_blocks(chunk_id, mask := get_prefix(mask, chunk.memory.mask))
            elif first_bit & chunk.disk.mask:
                if not (
                    mask := self._load_blocks(
                        chunk, get_prefix(mask, chunk.disk.mask & ~chunk.memory.mask), is_ahead
                    )
                ):
                    return
            else:
                is_ahead = is_ahead or cache.in_flight_count >= sufficient_count
                absent = self.get_fetchable_mask(chunk_id)
                mask = take_blocks(get_prefix(mask, absent), cache.get_max_prefetch_count(False, is_ahead))
                # Such a plan can fill the cache, and does not know where the reader turns back.
                may_overshoot = plan.prediction.is_exhaustive and not plan.prediction.knows_reuse
                mask = cache.admit_speculation(chunk_id, mask, may_overshoot)
                if not (
                    mask := self.prefetch_blocks(
                        chunk_id, mask, source, plan.prediction.credit_per_access > 0
                    )
                ):
                    return
            plan.pin_blocks(mask)
            count -= mask.bit_count()

    def _load_blocks(self, chunk: ChunkState, mask: int, is_ahead: bool) -> int:
        """Pin the first blocks of `mask` whose transfer can start, and return them."""
        cache, speed = self._cache, self._cache.disk_speed
        mask = take_blocks(mask, cache.get_max_prefetch_count(True, is_ahead))
        load_count = speed.max_backlog_blocks - cache.loading_count
        if mask and speed.is_slow and not is_ahead and load_count < min(mask.bit_count(), FRAME_BLOCKS):
            mask = take_blocks(mask, FRAME_BLOCKS)
            cache.bypass_disk(cache.pin_blocks(chunk.id, mask), mask)
        elif mask := take_blocks(mask, load_count):
            cache.start_load(cache.pin_blocks(chunk.id, mask), mask, is_demand=False)
        return mask

    def prefetch_blocks(self, chunk_id: int, mask: int, source: SourceStatistics, is_widening: bool) -> int:
        """Pin and fetch the first blocks of `mask` that the waste limit admits, and return them."""
        if mask := take_blocks(
            mask, self._waste_limit.admit_prefetch(chunk_id, mask.bit_count(), source, is_widening)
        ):
            self._cache.start_fetch(self._cache.pin_blocks(chunk_id, mask), mask, source)
        return mask

    def get_fetchable_mask(self, chunk_id: int) -> int:
        """Return the absent blocks whose prefetch --max-fetch allows."""
        chunk = self._cache.get_chunk(chunk_id)
        return ~(chunk.memory.mask | chunk.disk.mask) & self._limits.get_prefetchable_mask(chunk_id)


def get_prefix(mask: int, allowed: int) -> int:
    """Return the blocks of `mask` before its first that is not in `allowed`."""
    others = mask & ~allowed
    return mask & (others & -others) - 1
