"""The state machine that owns prefetch and eviction. It does no I/O and reads no clock.

A driver reports events by calling methods, then executes what `take_instructions` returns.

Each plan pins a contiguous window of its next entries, so a prefetched block cannot be evicted before the
reader uses or passes it, and every possible victim is needed later than every incoming block. Windows
leave a reserve of slots, so demand requests always make progress.
"""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from pinch.model.digest import BLOCKS_PER_CHUNK
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.cache import Cache
from pinch.policy.scheduler.instructions import Fetch, Instruction, Reply
from pinch.policy.scheduler.link import IN_FLIGHT_ROUND_TRIPS, MIN_IN_FLIGHT_BLOCKS, LinkEstimate
from pinch.policy.scheduler.plan import Plan, Prediction, RecentBlocks

MAX_PLAN_COUNT = 32
MAX_IDLE_ACCESS_COUNT = 64
MAX_EXHAUSTIVE_IDLE_ACCESS_COUNT = 256
PAUSE_IDLE_ACCESS_COUNT = 8
MATCH_SLACK_BLOCKS = 128
UNPROVEN_PLAN_BLOCKS = 64
BATCH_BLOCKS = 16
MAX_UPDATE_BLOCKS = 4096
REORDER_COUNT_PER_STREAM = 6
MIN_EXCLUSIVE_COVERAGE = 0.9
MIN_SOURCE_ACCURACY = 0.4
LEAD_LATENCY_MULTIPLE = 3
IDLE_LINK_SHARE = 0.5
REUSE_RESERVE_MULTIPLE = 3  # Where blocks are read again, so are many that were read only once so far.
RETAINED_NEXT_USE = 1 << 62  # After every use that a plan predicts.


@dataclass(slots=True)
class SourceStatistics:
    """How one predictor has done."""

    prefetched_blocks: int = 0
    used_blocks: int = 0
    accuracy: float = 1.0  # Of the initial windows of its last few plans, prefetched or not.


@dataclass(slots=True)
class Request:
    keys: range
    missing_count: int = 0
    is_started: bool = False


class NewBlocks(NamedTuple):
    """The blocks of a read that were not among the most recently read."""

    keys: list[int]
    uncached_keys: set[int]  # They need a fetch, or would but for a prefetch.
    is_absent: bool  # One of them is neither cached nor on its way.


def raise_error(error: Exception) -> None:
    raise error


class Scheduler:
    def __init__(self, budget: Budget) -> None:
        self.cache = Cache(budget, self._get_next_use)
        self.plans: list[Plan] = []
        self.statistics: dict[str, SourceStatistics] = {}
        # Gets an exception of prediction code. A guess must not fail a run, so the agent only reports it.
        self.on_error: Callable[[Exception], None] = raise_error
        self.is_prefetch_enabled = True
        self.may_prefetch: Callable[[int], bool] = lambda key: True  # Whether --max-fetch allows a block.
        self.is_widening_enabled = True  # Whether plans may fetch more than they expect to be read.
        self.access_index = 0
        self.was_read_absent = False  # The last read needed a block that was neither cached nor on its way.
        self.stream_count = 1  # The threads that have read recently.
        self.was_read_cached = False  # Every block of the last read had been read before and was kept.
        self.coverage = 1.0  # The share of recent reads of uncached blocks that a trusted plan explained.
        self.link = LinkEstimate()
        self.unused_prefetch_bytes = 0
        slot_count = budget.memory_slot_count
        self._budget = budget
        self._recent_count = min(32, slot_count // 8)
        self._recent = RecentBlocks(self._recent_count)
        self._demand_reserve = budget.max_request_blocks + self._recent_count
        self._block_clock = 0
        self._completed_count = 0
        self._streams: deque[int] = deque(maxlen=64)
        self._requests: dict[int, Request] = {}
        self._queued_request_ids: deque[int] = deque()
        self._waiters: dict[int, list[int]] = {}
        self._outdated_keys: deque[int] = deque(maxlen=budget.plan_entry_count)  # Of changed next uses.
        self._retained_chunks: set[int] = set()
        self._retention_queue: deque[tuple[int, SourceStatistics]] = deque(maxlen=4 * BLOCKS_PER_CHUNK)
        self._unread_sources: dict[int, SourceStatistics] = {}
        self._unread_sizes: dict[int, int] = {}

    @property
    def max_retained_chunk_count(self) -> int:
        """The slots that neither transfers nor blocks that were read repeatedly need, in chunks."""
        reserve = self._recent_count + max(self.cache.free_target, self._budget.max_request_blocks)
        reserve += sum(plan.pinned_count for plan in self.plans)
        reserve += REUSE_RESERVE_MULTIPLE * self.cache.frequent_count
        return max(self.cache.capacity - reserve, 0) // BLOCKS_PER_CHUNK

    @property
    def max_plan_blocks(self) -> int:
        """The slots that a speculative plan may pin and still leave room for the other plans."""
        return (self._budget.memory_slot_count - self._demand_reserve) * 7 // 8

    def is_wasteful(self, source: str, max_ratio: float, free_blocks: float) -> bool:
        """Whether `source` has wasted over `free_blocks`, and `max_ratio` blocks for each that was read."""
        statistics = self.statistics.get(source, SourceStatistics())
        first_index = self.access_index - PAUSE_IDLE_ACCESS_COUNT * self.stream_count
        pinned_count = sum(
            plan.pinned_count
            for plan in self.plans
            if plan.prediction.source == source and plan.last_access_index >= first_index
        )
        wasted_count = statistics.prefetched_blocks - statistics.used_blocks - pinned_count
        return wasted_count > free_blocks + max_ratio * statistics.used_blocks

    def retain_chunk(self, keys: range, source: str) -> None:
        """Fetch a chunk's blocks after those of all plans, and evict them only for predicted blocks."""
        self._pause_idle_plans(self.access_index)
        self._retained_chunks.add(keys.start // BLOCKS_PER_CHUNK)
        self._outdated_keys.extend(keys)
        statistics = self.statistics.setdefault(source, SourceStatistics())
        self._retention_queue.extend((key, statistics) for key in keys)

    def release_chunk(self, keys: range) -> None:
        self._retained_chunks.discard(keys.start // BLOCKS_PER_CHUNK)
        self._outdated_keys.extend(keys)

    def start_plan(self, prediction: Prediction, file_id_base: int) -> Plan:
        plan = Plan(prediction, file_id_base, self._recent_count, self._block_clock, self.access_index)
        statistics = self.statistics.setdefault(prediction.source, SourceStatistics())
        # What a plan has prefetched when the reader leaves it is wasted, so short-lived plans grow slowly.
        plan.growth *= min(max(statistics.accuracy / 0.8, 0.5), 1)
        if statistics.accuracy < MIN_SOURCE_ACCURACY and not prediction.ignores_source_accuracy:
            plan.credit = 0  # The plan is still followed, and earns credit if it is right.
        if len(self.plans) >= MAX_PLAN_COUNT:
            self.cancel_plan(
                min(self.plans, key=lambda other: (other.prediction.is_persistent, other.last_access_index))
            )
        self.plans.append(plan)
        self.plans.sort(key=lambda other: other.prediction.priority)
        self._extend_plan(plan)
        return plan

    def cancel_plan(self, plan: Plan) -> None:
        if not plan.is_active:
            return
        plan.is_active = False
        self.plans.remove(plan)
        pinned_keys = plan.unpin_entries()
        if (score := plan.get_score(len(self.cache.unread.intersection(pinned_keys)))) is not None:
            statistics = self.statistics[plan.prediction.source]
            statistics.accuracy += (score - statistics.accuracy) / 4
        for key in pinned_keys:
            self.cache.unpin(key)
        self._set_eviction_guide(plan, False)

    def record_read(self, stream: int, keys: range) -> NewBlocks | None:
        """Record a hit, or a miss before its request. Return None if it repeats a recent read."""
        new_keys = [key for key in keys if key not in self._recent.keys]
        if not new_keys:
            return None
        self.access_index += 1
        self._block_clock += len(new_keys)
        self._streams.append(stream)
        self.stream_count = len(set(self._streams))
        uncached_keys = set(filter(self.cache.is_uncached, new_keys))
        self.was_read_cached = not uncached_keys
        self.was_read_absent = not uncached_keys <= self.cache.unread
        for key in new_keys:
            self._record_read(key)
            self.cache.pin(key)
            if (displaced := self._recent.add(key)) is not None:
                self.cache.unpin(displaced)
        return NewBlocks(new_keys, uncached_keys, self.was_read_absent)

    def request_blocks(self, request_id: int, keys: range) -> None:
        """Queue a demand for at most `budget.max_request_blocks` blocks. A Reply follows."""
        self._requests[request_id] = Request(keys)
        self._queued_request_ids.append(request_id)

    def release_request(self, request_id: int) -> None:
        """Unpin the blocks of a request, answered or not."""
        request = self._requests.pop(request_id)
        if not request.is_started:
            self._queued_request_ids.remove(request_id)
            return
        for key in request.keys:
            self.cache.unpin(key)
            if request.missing_count and request_id in self._waiters.get(key, ()):
                self._waiters[key].remove(request_id)

    def is_awaited(self, key: int) -> bool:
        return bool(self._waiters.get(key))

    def record_transfer(self, block_count: int, start_time: float, now: float) -> None:
        self.link.record_transfer(block_count, start_time, now, len(self.cache.in_flight))

    def complete_block(self, key: int, fetched_bytes: int) -> bool:
        """Return whether `take_instructions` is due. Planning after every block would cost too much."""
        self.cache.complete_transfer(key)
        if fetched_bytes and key in self.cache.unread:
            self.unused_prefetch_bytes += fetched_bytes
            self._unread_sizes[key] = fetched_bytes
        for request_id in self._waiters.pop(key, ()):
            request = self._requests[request_id]
            request.missing_count -= 1
            if not request.missing_count:
                self.cache.instructions.append(Reply(request_id))
        self._completed_count += 1
        is_urgent = bool(self.cache.instructions or self._queued_request_ids)
        return is_urgent or self._completed_count >= min(BATCH_BLOCKS, len(self.cache.in_flight))

    def fail_block(self, key: int) -> None:
        """Abandon a transfer, unless a request waits for it: that is fetched again as a demand."""
        if self.is_awaited(key):
            self.cache.instructions.append(Fetch(key, [self.cache.slots[key]], True))
        else:
            self._waiters.pop(key, None)
            self.cache.abort_transfer(key)

    def complete_load(self, key: int, is_verified: bool) -> None:
        self.cache.release_loaded_slot(key, is_verified)
        if is_verified:
            self.complete_block(key, 0)
        else:
            self.fail_block(key)

    def complete_spill(self, key: int, is_written: bool) -> None:
        self.cache.complete_spill(key, is_written)

    def take_demand_instructions(self) -> list[Instruction]:
        """Like `take_instructions`, without planning any prefetch or eviction."""
        self._start_requests()
        instructions, self.cache.instructions = self.cache.instructions, []
        return instructions

    def take_instructions(self) -> list[Instruction]:
        self._completed_count = 0
        self._start_requests()
        self._update_next_uses()
        for plan in list(self.plans):
            try:
                if plan.is_active:
                    self._advance_plan(plan)
            except Exception as error:
                self.cancel_plan(plan)
                self.on_error(error)
        self._fetch_retained_blocks()
        # Under a trusted plan, a block without a predicted use is not read again soon.
        is_future_known = any(
            plan.is_trusted
            and plan.prediction.knows_reuse
            and plan.last_access_index >= self.access_index - PAUSE_IDLE_ACCESS_COUNT
            for plan in self.plans
        )
        self.cache.spill_victims(keeps_unpredicted=not is_future_known)
        if len(self._unread_sources) > 2 * len(self.cache.unread) + 64:
            for table in (self._unread_sources, self._unread_sizes):
                for key in table.keys() - self.cache.unread:
                    del table[key]
        return self.take_demand_instructions()

    def _record_read(self, key: int) -> None:
        if key in self.cache.unread:
            self.unused_prefetch_bytes -= self._unread_sizes.pop(key, 0)
            self._unread_sources.pop(key).used_blocks += 1
        self.cache.record_read(key, counts_reuse=key // BLOCKS_PER_CHUNK not in self._retained_chunks)

    def match_plans(self, blocks: NewBlocks, time: float) -> list[Plan]:
        """Return the plans that predicted a read."""
        keys, uncached_keys, _ = blocks
        matched_plans = []
        is_explained = is_prefetched = False
        is_uncached = self.cache.is_uncached
        for plan in self.plans:
            # While trusted plans explain nearly every read, partial plans see none and expire.
            if is_explained and self.coverage > MIN_EXCLUSIVE_COVERAGE and not plan.is_trusted:
                continue
            may_omit_hits = plan.prediction.may_omit_hits
            # A later entry of a cached block is no evidence that the reader has passed an uncached one.
            if may_omit_hits and not (uncached_keys or plan.precedes_uncached_entry(keys, is_uncached)):
                continue
            confirmed = plan.match_keys(keys, time, MATCH_SLACK_BLOCKS)
            if not confirmed:
                continue
            matched_plans.append(plan)
            plan.last_access_index = self.access_index
            plan.is_paused = False
            plan.has_explained_read = uncached_keys <= {key for key, _ in confirmed}
            is_explained |= plan.is_trusted and plan.has_explained_read
            expired = plan.expire_entries(
                REORDER_COUNT_PER_STREAM * self.stream_count * (self.stream_count > 1)
            )
            used_count = sum(key in uncached_keys for key, _ in confirmed)
            if not plan.prediction.credit_per_access:
                is_prefetched |= plan.has_explained_read and plan.is_proven
            elif is_prefetched:
                used_count = 0  # A wider fetch avoids no miss that an exact plan avoids.
            wasted_count = sum(is_uncached(key) for key, _ in expired)
            cached_balance = len(confirmed) - used_count - (len(expired) - wasted_count)
            if may_omit_hits and used_count and not wasted_count:
                expired += plan.skip_cached_entries(is_uncached, MATCH_SLACK_BLOCKS)
                cached_balance = max(cached_balance, 0)
            plan.record_outcome(used_count, wasted_count, cached_balance, self._budget.memory_slot_count + 64)
            for key, was_pinned in confirmed + expired:
                if was_pinned:
                    self.cache.unpin(key)
                elif plan.guides_eviction:
                    self.cache.update_next_use(key)
            if plan.end - plan.head < 2 * MATCH_SLACK_BLOCKS:
                self._extend_plan(plan)
        if uncached_keys:
            self.coverage += (is_explained - self.coverage) / 32
        return matched_plans

    def _start_requests(self) -> None:
        cache = self.cache
        while self._queued_request_ids:
            request_id = self._queued_request_ids[0]
            request = self._requests[request_id]
            if cache.count_required_slots(request.keys) > cache.available_count:
                if len(self._requests) > len(self._queued_request_ids) or cache.in_flight or cache.spilling:
                    return
                # Nothing in progress will free a slot, so the windows give way.
                for plan in self.plans:
                    self._unpin_window(plan)
            self._queued_request_ids.popleft()
            request.is_started = True
            for key in request.keys:
                cache.pin(key)
            for key in request.keys:
                if key not in cache.slots:
                    cache.start_transfer(key, is_demand=True)
                if key in cache.in_flight:
                    request.missing_count += 1
                    self._waiters.setdefault(key, []).append(request_id)
            if not request.missing_count:
                cache.instructions.append(Reply(request_id))

    def _extend_plan(self, plan: Plan) -> None:
        length = min(int(plan.credit), self._budget.memory_slot_count) + 3 * MATCH_SLACK_BLOCKS
        if not (plan.credit or plan.confirmed_count):
            length = UNPROVEN_PLAN_BLOCKS  # Entries can cost manifest pages.
        elif plan.prediction.is_exhaustive:
            # Reuse beyond 8 times the capacity saves too little to plan for.
            share = self._budget.plan_entry_count // sum(
                other.prediction.is_exhaustive for other in self.plans
            )
            length = max(length, min(16 * plan.confirmed_count, 8 * self.cache.capacity, share))
        if plan.head + length - plan.end >= BATCH_BLOCKS:
            for key in plan.extend(min(plan.head + length, plan.end + 1024)):
                if plan.guides_eviction:
                    self.cache.update_next_use(key)

    def _advance_plan(self, plan: Plan) -> None:
        prediction = plan.prediction
        idle_limit = MAX_EXHAUSTIVE_IDLE_ACCESS_COUNT if prediction.is_exhaustive else MAX_IDLE_ACCESS_COUNT
        is_idle = self.access_index - plan.last_access_index > idle_limit and not prediction.is_persistent
        if is_idle or (plan.is_exhausted and plan.head == plan.end):
            self.cancel_plan(plan)
            return
        self._extend_plan(plan)
        if plan.is_trusted or plan.credit < BATCH_BLOCKS:
            self._set_eviction_guide(plan, plan.is_trusted)
        is_allowed = self.is_prefetch_enabled and (
            self.is_widening_enabled or not prediction.credit_per_access
        )
        if is_allowed and not (self._queued_request_ids or plan.is_paused):
            self._fill_window(plan)

    def _set_eviction_guide(self, plan: Plan, guides_eviction: bool) -> None:
        if plan.guides_eviction != guides_eviction:
            plan.guides_eviction = guides_eviction
            self._outdated_keys.extend(plan.first_positions)
            self._update_next_uses()

    def _update_next_uses(self) -> None:
        """A plan can name a million blocks, so each step moves only some in the eviction order."""
        for _ in range(min(len(self._outdated_keys), MAX_UPDATE_BLOCKS)):
            self.cache.update_next_use(self._outdated_keys.popleft())

    def _fill_window(self, plan: Plan) -> None:
        cache = self.cache
        required_count = plan.get_required_blocks(LEAD_LATENCY_MULTIPLE * self.link.latency_seconds + 0.01)
        lead_count = plan.lead_count
        room = required_count - lead_count
        if plan.is_trusted:
            # Prefetch beyond the reader's pace absorbs bursts, but takes only slots that hold nothing useful.
            spare_count = len(cache.free_slots) + cache.evictable.unpredicted_count - 2 * self._demand_reserve
            share = self._budget.memory_slot_count / sum(other.is_trusted for other in self.plans)
            room = max(room, min(spare_count, share - plan.pinned_count))
        room = min(
            room, plan.credit - plan.pinned_count, self.link.max_in_flight_blocks - len(cache.in_flight)
        )
        if room > cache.available_count - self._demand_reserve and lead_count < required_count:
            self._pause_idle_plans(plan.last_access_index)
        room = min(room, cache.available_count - self._demand_reserve)
        # Waiting for a batch lets adjacent blocks share a request.
        if room < max(1, min(BATCH_BLOCKS, lead_count // 4)):
            return
        statistics = self.statistics[plan.prediction.source]
        sufficient_count = max(IN_FLIGHT_ROUND_TRIPS * self.link.round_trip_blocks, MIN_IN_FLIGHT_BLOCKS)
        for _ in range(int(room)):
            key = plan.peek_key()
            if key is None:
                return
            if key not in cache.slots:
                if not self.may_prefetch(key):
                    return
                # Without a free slot, a victim would be dropped instead of written to disk.
                is_ahead = lead_count > required_count / 2 or len(cache.in_flight) >= sufficient_count
                if cache.must_wait_for_spill(key, is_ahead):
                    return
                self._prefetch_block(key, statistics)
            cache.pin(key)
            plan.pin_entry()

    def _fetch_retained_blocks(self) -> None:
        """Use only an idle link, and wait for the disk tier rather than drop blocks for a slot."""
        cache, queue = self.cache, self._retention_queue
        if not (queue and self.is_prefetch_enabled and self.is_widening_enabled) or self._queued_request_ids:
            return
        room = min(
            int(self.link.round_trip_blocks * IDLE_LINK_SHARE) + BATCH_BLOCKS - len(cache.in_flight),
            cache.available_count - self._demand_reserve,
            len(cache.free_slots) - BATCH_BLOCKS // 2 if cache.free_target else len(queue),
        )
        if room < min(BATCH_BLOCKS, len(queue)):
            return
        while queue and room:
            key, statistics = queue.popleft()
            if key not in cache.slots and key not in cache.disk_slots and self.may_prefetch(key):
                self._prefetch_block(key, statistics)
                room -= 1

    def _prefetch_block(self, key: int, statistics: SourceStatistics) -> None:
        if key not in self.cache.disk_slots:
            statistics.prefetched_blocks += 1
            self._unread_sources[key] = statistics
            self._unread_sizes.pop(key, None)
        self.cache.start_transfer(key, is_demand=False)

    def _pause_idle_plans(self, access_index: int) -> None:
        for plan in self.plans:
            if (
                plan.pinned_count
                and access_index - plan.last_access_index > PAUSE_IDLE_ACCESS_COUNT * self.stream_count
            ):
                plan.is_paused = True
                self._unpin_window(plan)

    def _unpin_window(self, plan: Plan) -> None:
        for key in plan.unpin_entries():
            self.cache.unpin(key)

    def _get_next_use(self, key: int) -> int | None:
        next_use = None
        for plan in self.plans:
            if plan.guides_eviction and (position := plan.first_positions.get(key)) is not None:
                use = plan.origin + position
                next_use = use if next_use is None else min(next_use, use)
        if next_use is None and key // BLOCKS_PER_CHUNK in self._retained_chunks:
            return RETAINED_NEXT_USE - self.access_index
        return next_use
