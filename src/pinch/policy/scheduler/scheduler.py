"""The state machine that owns prefetch and eviction. It does no I/O and reads no clock.

A driver reports events by calling methods, then executes what `take_instructions` returns.

Each plan pins a contiguous window of its next entries, so a prefetched block cannot be evicted before the
reader uses or passes it, and every possible victim is needed later than every incoming block. Windows
leave a reserve of slots, so demand requests always make progress.
"""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.cache import Cache
from pinch.policy.scheduler.instructions import Fetch, Instruction, Reply
from pinch.policy.scheduler.link import IN_FLIGHT_ROUND_TRIPS, MIN_IN_FLIGHT_BLOCKS, LinkEstimate
from pinch.policy.scheduler.plan import Plan, Prediction, RecentBlocks
from pinch.policy.scheduler.waste import SourceStatistics, WasteLimit

MAX_PLAN_COUNT = 32  # Besides two for each stream.
MAX_STREAM_COUNT = 256
MAX_IDLE_ACCESS_COUNT = 64
PAUSE_IDLE_ACCESS_COUNT = 8
MATCH_SLACK_BLOCKS = 128
UNPROVEN_PLAN_BLOCKS = 64
BATCH_BLOCKS = 16
MAX_LOADING_BLOCKS = 64  # A demand for the disk tier waits behind them.
MAX_UPDATE_BLOCKS = 4096
REORDER_COUNT_PER_STREAM = 6
BATCH_READ_COUNT = 64  # What one worker of a pool may read while the others wait.
LEAD_LATENCY_MULTIPLE = 3
IDLE_LINK_SHARE = 0.5
OPEN_ENDED_WINDOW_SHARE = 1 / 12  # Of the blocks that the run has read.
REUSE_RESERVE_MULTIPLE = 3  # Where blocks are read again, so are many that were read only once so far.
RETAINED_NEXT_USE = 1 << 62  # After every use that a plan predicts.


@dataclass(slots=True)
class Request:
    keys: range
    missing_count: int = 0
    is_started: bool = False


class NewBlocks(NamedTuple):
    """The blocks of a read that were not among the most recently read."""

    keys: list[int]
    uncached_keys: set[int]  # They need a transfer, or would but for a prefetch.
    is_absent: bool  # One of them is neither cached nor on its way.
    is_on_disk: bool  # One of them is only in the disk tier.
    needs_fetch: bool  # One of them needs a transfer from the network, or would but for a prefetch.


def raise_error(error: Exception) -> None:
    raise error


class Scheduler:
    def __init__(self, budget: Budget) -> None:
        self.cache = Cache(budget, self._get_next_use, self._record_unread_drop)
        self.plans: list[Plan] = []
        self.statistics: dict[str, SourceStatistics] = {}
        # Gets an exception of prediction code. A guess must not fail a run, so the agent only reports it.
        self.on_error: Callable[[Exception], None] = raise_error
        self.is_prefetch_enabled = True
        self.may_prefetch: Callable[[int], bool] = lambda key: True  # Whether --max-fetch allows a block.
        self.is_widening_enabled = True  # Whether plans may fetch more than they expect to be read.
        self.access_index = 0
        self.stream_count = 1  # The threads that read concurrently.
        self.link = LinkEstimate()
        self.unused_prefetch_bytes = 0
        slot_count = budget.memory_slot_count
        self._budget = budget
        self._waste_limit = WasteLimit()
        self._recent_count = min(32, slot_count // 8)
        self._recent = RecentBlocks(self._recent_count)
        self._demand_reserve = self._recent_count  # It grows to the largest request.
        self.min_slot_count = min(budget.max_request_blocks + self._recent_count + BATCH_BLOCKS, slot_count)
        self.block_clock = 0  # The blocks read, except repeats of the most recent.
        self._completed_count = 0
        self._checked_access_index = self._paused_access_index = -1
        self._streams: list[int] = []  # Most recent first.
        self._stream_distances: deque[int] = deque([0], MAX_IDLE_ACCESS_COUNT)
        self._recent_streams: deque[int] = deque(maxlen=MAX_IDLE_ACCESS_COUNT)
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

    @property
    def request_count(self) -> int:
        return len(self._requests)

    @property
    def max_credit(self) -> int:
        return self._budget.memory_slot_count + BLOCKS_PER_CHUNK

    def is_wasteful(self, source: str, max_ratio: float, free_blocks: float) -> bool:
        """Whether `source` has wasted over `free_blocks`, and `max_ratio` blocks for each that was read."""
        if max_ratio == math.inf:
            return False
        statistics = self.statistics.get(source, SourceStatistics())
        first_index = self.access_index - PAUSE_IDLE_ACCESS_COUNT * self.stream_count
        pinned_count = sum(
            plan.pinned_count
            for plan in self.plans
            if plan.prediction.source == source and plan.last_access_index >= first_index
        )
        wasted_count = statistics.prefetched_blocks - statistics.used_blocks - pinned_count
        return wasted_count > free_blocks + max_ratio * statistics.used_blocks

    def resize_memory(self, slot_count: int) -> None:
        """Set the memory tier to between `min_slot_count` and the budget's slots."""
        self._budget = self._budget._replace(memory_slot_count=slot_count)
        self.cache.resize_memory(slot_count)
        for plan in self.plans:
            plan.is_settled = False

    def truncate_disk(self, slot_count: int) -> None:
        """Forget the blocks in the disk slots from `slot_count` on, whose space the driver has freed."""
        self.cache.truncate_disk(slot_count)

    def retire_slots(self, max_count: int) -> list[int]:
        """Return slots whose memory the driver must free. Those in flight or being read follow later."""
        if self.cache.available_count < 0:
            for plan in self.plans:
                self._unpin_window(plan)
        return self.cache.retire_slots(max_count)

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
        plan = Plan(prediction, file_id_base, self._recent_count, self.block_clock, self.access_index)
        self.statistics.setdefault(prediction.source, SourceStatistics())
        if len(self.plans) >= MAX_PLAN_COUNT + 2 * (self.stream_count - 1):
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
        self.block_clock += len(new_keys)
        self._count_streams(stream)
        uncached_keys = set(filter(self.cache.is_uncached, new_keys))
        fetched_keys = set(filter(self.cache.needs_fetch, uncached_keys))
        is_absent = not fetched_keys <= self.cache.unread
        is_on_disk = not self.cache.disk_slots.keys().isdisjoint(uncached_keys)
        if fetched_keys:
            source = None if is_absent else self._unread_sources[min(fetched_keys)]
            self._waste_limit.record_read(len(fetched_keys), source)
        for key in new_keys:
            self._record_read(key)
            self.cache.pin(key)
            if (displaced := self._recent.add(key)) is not None:
                self.cache.unpin(displaced)
        return NewBlocks(new_keys, uncached_keys, is_absent, is_on_disk, bool(fetched_keys))

    def record_decoder_read(self, key: int) -> None:
        """A block that the prediction process has read is not wasted, even if the analysis never reads it."""
        if key in self.cache.unread:
            self._record_read(key)

    def match_plan(self, plan: Plan, blocks: NewBlocks, time: float) -> tuple[int, int, int] | None:
        """Retire the entries that a read confirms or passes. Return the counts for `Plan.record_outcome`."""
        prediction, is_uncached, uncached_keys = plan.prediction, self.cache.is_uncached, blocks.uncached_keys
        stream_count = self.stream_count if prediction.stream is None else 1
        is_pooled = stream_count > 1 and prediction.knows_reuse and prediction.is_exhaustive
        skips_hits = prediction.may_omit_hits and not is_pooled
        # A later entry of a cached block is no evidence that the reader has passed an uncached one.
        if skips_hits and not (uncached_keys or plan.precedes_uncached_entry(blocks.keys, is_uncached)):
            return None
        slack = plan.end if is_pooled and plan.is_trusted else MATCH_SLACK_BLOCKS
        if not (confirmed := plan.match_keys(blocks.keys, time, slack)):
            return None
        plan.match_interval = self.access_index - plan.last_access_index
        plan.last_access_index = self.access_index
        plan.is_paused = plan.is_settled = False
        used_count = sum(key in uncached_keys for key, _ in confirmed)
        plan.has_explained_read = used_count == len(uncached_keys)
        plan.has_pinned_read = all(was_pinned for key, was_pinned in confirmed if key in uncached_keys)
        reorder_count = (BATCH_READ_COUNT if is_pooled else REORDER_COUNT_PER_STREAM) * stream_count
        # An entry that has waited while the whole memory tier was read is not worth its slot.
        reorder_count = min(reorder_count, int(self._budget.memory_slot_count / plan.mean_match_blocks))
        expired = plan.expire_entries(reorder_count * (stream_count > 1))
        wasted_count = sum(is_uncached(key) for key, _ in expired)
        cached_balance = len(confirmed) - used_count - (len(expired) - wasted_count)
        if prediction.may_omit_hits and used_count and not wasted_count:
            expired += plan.skip_cached_entries(is_uncached, MATCH_SLACK_BLOCKS) if skips_hits else []
            cached_balance = max(cached_balance, 0)
        for key, was_pinned in confirmed + expired:
            if was_pinned:
                self.cache.unpin(key)
            elif plan.guides_eviction:
                self.cache.update_next_use(key)
        if plan.end - plan.head < 2 * MATCH_SLACK_BLOCKS:
            self._extend_plan(plan)
        return used_count, wasted_count, cached_balance

    def request_blocks(self, request_id: int, keys: range) -> None:
        """Queue a demand for at most `budget.max_request_blocks` blocks. A Reply follows."""
        self._requests[request_id] = Request(keys)
        self._demand_reserve = max(self._demand_reserve, len(keys))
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

    def is_awaited(self, keys: range) -> bool:
        """Whether a request waits for any of `keys`."""
        return any(map(self._waiters.get, keys))

    def record_transfer(self, block_count: int, start_time: float, now: float) -> None:
        self.link.record_transfer(block_count, start_time, now, self.cache.fetching_count)

    def complete_blocks(self, keys: range, fetched_bytes: int) -> bool:
        """Return whether `take_instructions` is due. `fetched_bytes` of the blocks came from the network."""
        for index, key in enumerate(keys):
            self._complete_block(key, min(max(fetched_bytes - index * BLOCK_BYTES, 0), BLOCK_BYTES))
        is_urgent = bool(self.cache.instructions or self._queued_request_ids)
        return is_urgent or self._completed_count >= min(BATCH_BLOCKS, len(self.cache.in_flight))

    def _complete_block(self, key: int, fetched_bytes: int) -> None:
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

    def fail_blocks(self, keys: range) -> None:
        """Abandon a transfer. The blocks that a request waits for are fetched again as a demand."""
        for key in keys:
            if self._waiters.get(key):
                self.cache.instructions.append(Fetch(key, [self.cache.slots[key]], True))
            else:
                self._waiters.pop(key, None)
                self.cache.abort_transfer(key)

    def complete_load(self, keys: range, is_verified: bool) -> None:
        for key in keys:
            self.cache.release_loaded_slot(key, is_verified)
        if is_verified:
            self.complete_blocks(keys, 0)
        else:
            self.fail_blocks(keys)

    def complete_spill(self, keys: range, is_written: bool) -> None:
        for key in keys:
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
        if self.access_index != self._checked_access_index:
            self._checked_access_index = self.access_index
            self._cancel_idle_plans()
        for plan in [plan for plan in self.plans if not plan.is_settled]:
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

    def _record_unread_drop(self, key: int) -> None:
        self._waste_limit.record_drop(key, self._unread_sources.pop(key))

    def _count_streams(self, stream: int) -> None:
        """Count those of the last reads, or those that have read between two reads of one stream."""
        streams = self._streams
        distance = streams.index(stream) if stream in streams else None
        if distance != 0:
            streams.insert(0, stream if distance is None else streams.pop(distance))
            del streams[MAX_STREAM_COUNT:]
        if len(streams) > 1:
            self._stream_distances.append(distance or 0)
            self._recent_streams.append(stream)
            self.stream_count = max(max(self._stream_distances) + 1, len(set(self._recent_streams)))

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

    def _extend_plan(self, plan: Plan) -> bool:
        """Buffer the plan's next entries, and return whether it has enough."""
        length = min(int(plan.credit), self._budget.memory_slot_count) + 3 * MATCH_SLACK_BLOCKS
        if not (plan.credit or plan.confirmed_count):
            length = UNPROVEN_PLAN_BLOCKS  # Entries can cost manifest pages.
        elif plan.prediction.is_exhaustive:
            # Reuse beyond 8 times the capacity saves too little to plan for.
            share = self._budget.plan_entry_count // sum(
                other.prediction.is_exhaustive for other in self.plans
            )
            # A plan that continues another may be replaced as soon, so its own progress pays for its buffer.
            paid_count = min(16 * plan.confirmed_count, self.cache.capacity + 16 * plan.head)
            length = max(length, min(paid_count, 8 * self.cache.capacity, share))
        elif len(self.plans) > MAX_PLAN_COUNT:
            length = min(length, max(plan.frontier - plan.head, 0) + MATCH_SLACK_BLOCKS)
        if plan.head + length - plan.end >= BATCH_BLOCKS:
            for key in plan.extend(min(plan.head + length, plan.end + 1024)):
                if plan.guides_eviction:
                    self.cache.update_next_use(key)
        return plan.is_exhausted or plan.head + length - plan.end < BATCH_BLOCKS

    def _get_idle_limit(self, plan: Plan) -> int:
        """Return the accesses without a match after which the reader has probably left `plan`."""
        # Most threads of a large pool are idle, so only a plan's own pace shows that it takes turns.
        return PAUSE_IDLE_ACCESS_COUNT * min(
            self.stream_count, max(plan.match_interval, PAUSE_IDLE_ACCESS_COUNT)
        )

    def _cancel_idle_plans(self) -> None:
        last_index = self.access_index - MAX_IDLE_ACCESS_COUNT
        for plan in [plan for plan in self.plans if plan.last_access_index < last_index]:
            prediction = plan.prediction
            idle_limit = max(MAX_IDLE_ACCESS_COUNT, 3 * self._get_idle_limit(plan))
            idle_limit *= 4 if prediction.is_exhaustive or prediction.stream is not None else 1
            if self.access_index - plan.last_access_index > idle_limit and not prediction.is_persistent:
                self.cancel_plan(plan)

    def _advance_plan(self, plan: Plan) -> None:
        prediction = plan.prediction
        if plan.is_exhausted and plan.head == plan.end:
            self.cancel_plan(plan)
            return
        is_buffered = self._extend_plan(plan)
        if plan.is_trusted or plan.credit < BATCH_BLOCKS:
            self._set_eviction_guide(plan, plan.is_trusted)
        is_allowed = self.is_prefetch_enabled and (
            self.is_widening_enabled or not prediction.credit_per_access
        )
        plan.is_settled = plan.is_paused and is_buffered
        if is_allowed and not (self._queued_request_ids or plan.is_paused):
            plan.is_settled = self._fill_window(plan) and is_buffered and not prediction.is_exhaustive

    def _set_eviction_guide(self, plan: Plan, guides_eviction: bool) -> None:
        if plan.guides_eviction != guides_eviction:
            plan.guides_eviction = guides_eviction
            self._outdated_keys.extend(plan.first_positions)
            self._update_next_uses()

    def _update_next_uses(self) -> None:
        """A plan can name a million blocks, so each step moves only some in the eviction order."""
        for _ in range(min(len(self._outdated_keys), MAX_UPDATE_BLOCKS)):
            self.cache.update_next_use(self._outdated_keys.popleft())

    def _fill_window(self, plan: Plan) -> bool:
        """Pin and fetch the plan's next entries. Return whether its pace or its credit allows no more."""
        cache = self.cache
        required_count = plan.get_required_blocks(LEAD_LATENCY_MULTIPLE * self.link.latency_seconds + 0.01)
        lead_count = plan.lead_count
        room = required_count - lead_count
        if plan.is_trusted:
            # Prefetch beyond the reader's pace absorbs bursts, but takes only slots that hold nothing useful.
            spare_count = len(cache.free_slots) + cache.evictable.unpredicted_count - 2 * self._demand_reserve
            share = self._budget.memory_slot_count / sum(other.is_trusted for other in self.plans)
            room = max(room, min(spare_count, share - plan.pinned_count))
        credit = plan.credit
        if plan.prediction.is_open_ended and not plan.is_sparse:
            share_blocks = OPEN_ENDED_WINDOW_SHARE * self.block_clock
            share_blocks = max(share_blocks, IN_FLIGHT_ROUND_TRIPS * self.link.spare_blocks)
            credit = min(credit, max(share_blocks, plan.prediction.min_open_ended_blocks))
        room = min(room, credit - plan.pinned_count)
        # Waiting for a batch lets adjacent blocks share a request.
        min_room = max(1, min(BATCH_BLOCKS, lead_count // 4))
        if room < min_room:
            return True
        room = min(room, self.link.max_in_flight_blocks - cache.fetching_count)
        if room < min_room:
            return False
        # With several readers, the last slots are for the plans whose windows are below an equal share.
        usable_count = self._budget.memory_slot_count - self._demand_reserve
        shared_count = min(usable_count // 2, BLOCKS_PER_CHUNK * (self.stream_count - 1))
        if len(self._streams) > 1:  # A process that reads alone may be ahead of others that are starting.
            shared_count = max(shared_count, usable_count // 6)
        if room > cache.available_count - self._demand_reserve - shared_count and lead_count < required_count:
            self._pause_idle_plans(plan.last_access_index)
        available_count = cache.available_count - self._demand_reserve
        if room > available_count - shared_count and shared_count:
            share = usable_count / max(sum(not other.is_paused for other in self.plans), 4 / 3)
            share = max(share, usable_count / 4 * (plan.is_trusted or plan.prediction.credit_per_access > 0))
            room = min(room, max(share - plan.pinned_count, available_count - shared_count))
        room = min(room, available_count)
        if room < min_room:
            return bool(shared_count)
        statistics = self.statistics[plan.prediction.source]
        sufficient_count = max(IN_FLIGHT_ROUND_TRIPS * self.link.round_trip_blocks, MIN_IN_FLIGHT_BLOCKS)
        for _ in range(int(room)):
            key = plan.peek_key()
            if key is None:
                return plan.is_exhausted
            if key not in cache.slots:
                is_disk_busy = key in cache.disk_slots and len(cache.loading) >= MAX_LOADING_BLOCKS
                if is_disk_busy or not self.may_prefetch(key):
                    break
                # Without a free slot, a victim would be dropped instead of written to disk.
                is_ahead = lead_count > required_count / 2 or len(cache.in_flight) >= sufficient_count
                if cache.must_wait_for_spill(key, is_ahead):
                    break
                if not self._prefetch_block(key, statistics, plan.prediction.credit_per_access > 0):
                    break
            cache.pin(key)
            plan.pin_entry()
        return False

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
                room -= self._prefetch_block(key, statistics, is_widening=True)

    def _prefetch_block(self, key: int, statistics: SourceStatistics, is_widening: bool) -> bool:
        """Return whether the transfer has started."""
        if key not in self.cache.disk_slots:
            if not self._waste_limit.admit_prefetch(key, statistics, is_widening):
                return False
            statistics.prefetched_blocks += 1
            self._unread_sources[key] = statistics
            self._unread_sizes.pop(key, None)
        self.cache.start_transfer(key, is_demand=False)
        return True

    def _pause_idle_plans(self, access_index: int) -> None:
        if access_index <= self._paused_access_index:
            return
        self._paused_access_index = access_index
        for plan in self.plans:
            if not plan.is_paused and access_index - plan.last_access_index > self._get_idle_limit(plan):
                plan.is_paused = plan.pinned_count > 0 or not plan.prediction.is_exhaustive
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
