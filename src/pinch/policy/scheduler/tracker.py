"""Follows the readers through the plans: matches reads, ends abandoned plans, and supplies next uses."""

import itertools
import math

import msgspec

from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.cache import Cache
from pinch.policy.scheduler.entries import ByteRange, RetiredBlocks
from pinch.policy.scheduler.plan import Plan, Prediction
from pinch.policy.scheduler.streams import MAX_STREAM_COUNT, Streams
from pinch.policy.scheduler.waste import SourceStatistics, WasteLimit

MAX_PLAN_COUNT = 32  # Besides two for each stream.
MAX_GAP_MULTIPLE = 16
MAX_IDLE_ACCESS_COUNT = 64
PAUSE_IDLE_ACCESS_COUNT = 8
MATCH_SLACK_BLOCKS = 128
UNPROVEN_PLAN_BLOCKS = 64
BATCH_BLOCKS = 16
MIN_ENTRY_COUNT = 8
ENTRIES_PER_CONFIRMED_BLOCK = 16
MAX_EXTENSION_ENTRY_COUNT = 256
MAX_UPDATE_CHUNK_COUNT = 64
REORDER_COUNT_PER_STREAM = 6
MIN_SOLE_MATCH_COUNT = 3
BATCH_READ_COUNT = 64  # What one worker of a pool may read while the others wait.


class NewBlocks(msgspec.Struct, gc=False):
    """The blocks of a read that were not among the most recently read, as masks by chunk ID."""

    masks: dict[int, int]
    uncached_masks: dict[int, int]  # They need a transfer, or would but for a prefetch.
    uncached_count: int
    is_absent: bool  # One of them is neither cached nor on its way.
    is_on_disk: bool  # One of them is only in the disk tier.
    needs_fetch: bool  # One of them needs a transfer from the network, or would but for a prefetch.


class PlanTracker:
    def __init__(self, budget: Budget, recent_count: int, waste_limit: WasteLimit) -> None:
        self.cache = Cache(budget, self._find_next_uses, waste_limit)
        self.plans: list[Plan] = []  # By priority.
        self.statistics: dict[str, SourceStatistics] = {}
        self.streams = Streams()
        self._max_object_count = budget.plan_entry_count * 2 // 3
        self._recent_count = recent_count
        self._guides: list[Plan] = []  # The plans that determine next uses.
        self._exhaustive_count = 0
        self._checked_access_index = self._paused_access_index = -1
        self._outdated_masks: dict[int, int] = {}  # The blocks whose next use has changed, by chunk ID.

    def is_wasteful(self, source: str, max_ratio: float, free_blocks: float) -> bool:
        """Whether `source` has wasted over `free_blocks`, and `max_ratio` blocks for each that was read."""
        if max_ratio == math.inf:
            return False
        statistics = self.statistics.get(source, SourceStatistics())
        first_index = self.streams.access_index - PAUSE_IDLE_ACCESS_COUNT * self.streams.concurrent_count
        pinned_count = sum(
            plan.pinned_count
            for plan in self.plans
            if plan.prediction.source == source and plan.last_access_index >= first_index
        )
        wasted_count = statistics.prefetched_blocks - statistics.used_blocks - pinned_count
        return wasted_count > free_blocks + max_ratio * statistics.used_blocks

    def is_future_known(self) -> bool:
        """Under a trusted plan, a block without a predicted use is not read again soon."""
        first_index = self.streams.access_index - PAUSE_IDLE_ACCESS_COUNT
        return any(
            plan.is_trusted and plan.prediction.knows_reuse and plan.last_access_index >= first_index
            for plan in self._guides
        )

    def start_plan(self, prediction: Prediction, file_id_base: int, block_clock: int) -> Plan:
        plan = Plan(prediction, file_id_base, self._recent_count, block_clock, self.streams.access_index)
        self.statistics.setdefault(prediction.source, SourceStatistics())
        if len(self.plans) >= MAX_PLAN_COUNT + 2 * (self.streams.concurrent_count - 1):
            self.cancel_plan(
                min(self.plans, key=lambda other: (other.prediction.is_persistent, other.last_access_index))
            )
        self.plans.append(plan)
        self.plans.sort(key=lambda other: other.prediction.priority)
        self._exhaustive_count += prediction.is_exhaustive
        self.extend_plan(plan)
        return plan

    def cancel_plan(self, plan: Plan) -> None:
        if not plan.is_active:
            return
        plan.is_active = False
        self.plans.remove(plan)
        self._exhaustive_count -= plan.prediction.is_exhaustive
        self.set_eviction_guide(plan, False)
        pinned_masks: dict[int, int] = {}
        for chunk_id, mask in plan.iterate_pinned_blocks():
            pinned_masks[chunk_id] = pinned_masks.get(chunk_id, 0) | mask
        chunks = self.cache.chunks
        unread_count = sum((chunks[key].unread & mask).bit_count() for key, mask in pinned_masks.items())
        if (score := plan.get_score(unread_count)) is not None:
            statistics = self.statistics[plan.prediction.source]
            statistics.accuracy += (score - statistics.accuracy) / 4
        self.unpin_window(plan)

    def find_plans(self, masks: dict[int, int]) -> list[Plan]:
        """Return the plans that name a block of `masks`, by priority."""
        found: list[Plan] = []
        for chunk_id, mask in masks.items():
            plans = [
                plan
                for plan in self.plans
                if chunk_id in plan.chunk_entries and plan.names_blocks(chunk_id, mask)
            ]
            found = [plan for plan in self.plans if plan in found or plan in plans] if found else plans
        return found

    def match_plan(self, plan: Plan, blocks: NewBlocks, time: float) -> tuple[int, int, int] | None:
        """Retire the entries that a read confirms or passes. Return the counts for `Plan.record_outcome`."""
        prediction, get_uncached_mask = plan.prediction, self.cache.get_uncached_mask
        stream_count = self.streams.concurrent_count if prediction.stream is None else 1
        is_pooled = self._is_pooled(prediction)
        skips_hits = prediction.may_omit_hits and not is_pooled
        # A later entry of a cached block is no evidence that the reader has passed an uncached one.
        if skips_hits and not (
            blocks.uncached_count or plan.precedes_uncached_entry(blocks.masks, get_uncached_mask)
        ):
            return None
        slack = plan.end if is_pooled and plan.is_trusted else MATCH_SLACK_BLOCKS
        if not (confirmed := plan.match_blocks(blocks.masks, time, slack)):
            return None
        self._record_match(plan)
        plan.is_buffered = False
        used_count = cached_balance = wasted_count = 0
        plan.has_pinned_read = True
        for chunk_id, mask, pinned in confirmed:
            used = mask & blocks.uncached_masks[chunk_id]
            used_count += used.bit_count()
            cached_balance += (mask ^ used).bit_count()
            plan.has_pinned_read &= not used & ~pinned
        plan.has_explained_read = used_count == blocks.uncached_count
        reorder_count = 0
        # Entries that wait for other threads must not use up the window of the only reader that follows it.
        is_overtaken = blocks.is_absent and plan.stream_match_count >= MIN_SOLE_MATCH_COUNT and not is_pooled
        if stream_count > 1 and not is_overtaken:
            reorder_count = (BATCH_READ_COUNT if is_pooled else REORDER_COUNT_PER_STREAM) * stream_count
            # An entry that has waited while the whole memory tier was read is not worth its slot.
            reorder_count = min(reorder_count, int(self.cache.slot_count / plan.mean_match_blocks))
        expired = plan.expire_entries(reorder_count)
        for chunk_id, mask, _ in expired:
            wasted = mask & get_uncached_mask(chunk_id)
            wasted_count += wasted.bit_count()
            cached_balance -= (mask ^ wasted).bit_count()
        if prediction.may_omit_hits and used_count and not wasted_count:
            expired += plan.skip_cached_entries(get_uncached_mask, MATCH_SLACK_BLOCKS) if skips_hits else []
            cached_balance = max(cached_balance, 0)
        self._release_entries(plan, confirmed + expired)
        if plan.end - plan.head < MATCH_SLACK_BLOCKS and not plan.is_exhausted:
            self.extend_plan(plan)
        used_count, plan.unscored_count = used_count + plan.unscored_count, 0
        return used_count, wasted_count, cached_balance

    def confirm_plans(self, plans: list[Plan], blocks: NewBlocks, time: float) -> bool:
        """Only retire the entries of a read, and return True if there are any. `match_plan` counts them."""
        is_matched = False
        for plan in plans:
            is_pooled = plan.prediction.knows_reuse and self._is_pooled(plan.prediction)
            skips_hits = plan.prediction.may_omit_hits and not is_pooled
            if not plan.is_active or (skips_hits and not blocks.uncached_count):
                continue
            slack = plan.end if is_pooled and plan.is_trusted else MATCH_SLACK_BLOCKS
            if confirmed := plan.match_blocks(blocks.masks, time, slack):
                is_matched = True
                self._record_match(plan)
                for chunk_id, mask, _ in confirmed:
                    plan.unscored_count += (mask & blocks.uncached_masks[chunk_id]).bit_count()
                if skips_hits:
                    confirmed += plan.skip_cached_entries(self.cache.get_uncached_mask, MATCH_SLACK_BLOCKS)
                self._release_entries(plan, confirmed)
        return is_matched

    def list_next_ranges(self, stream: int, max_count: int) -> list[ByteRange]:
        """Return the extents of the first plan that matched the stream's last read, from that read's on."""
        index = self.streams.last_access_indexes.get(stream)
        plan = next(
            (plan for plan in self.plans if stream in plan.positions and plan.positions[stream][0] == index),
            None,
        )
        return [] if plan is None else plan.list_ranges(plan.positions[stream][1], max_count)

    def extend_plan(self, plan: Plan) -> bool:
        """Buffer the plan's next entries, and return whether it has enough."""
        if plan.is_exhausted:
            return True
        # The prefetcher adds the entries that the window needs. The others serve matches and manifest pages.
        length = (
            max(plan.reach - plan.head, 0) + MATCH_SLACK_BLOCKS + min(plan.head // 4, 2 * MATCH_SLACK_BLOCKS)
        )
        if not (plan.credit or plan.confirmed_count):
            length = UNPROVEN_PLAN_BLOCKS  # Entries can cost manifest pages.
        elif (
            plan.prediction.is_exhaustive
            and plan.object_count * self._exhaustive_count < self._max_object_count
        ):
            # A plan that continues another may be replaced as soon, so its own progress pays for it.
            multiple = ENTRIES_PER_CONFIRMED_BLOCK // max(len(self._guides), 1)
            paid_count = min(multiple * plan.confirmed_count, self.cache.capacity + multiple * plan.head)
            # Reuse beyond 8 times the capacity saves too little to plan for.
            length = max(length, min(paid_count, 8 * self.cache.capacity))
        # Most plans end after few matches, so a young one buffers only its window and a few entries more.
        entry_count = (
            plan.prediction.min_reorder_count + REORDER_COUNT_PER_STREAM * self.streams.concurrent_count
        )
        entry_count += MIN_ENTRY_COUNT + ENTRIES_PER_CONFIRMED_BLOCK * plan.confirmed_count - plan.ahead_count
        # Extending in batches is cheaper, and a long buffer loses little by it.
        if plan.head + length - plan.end < max(BATCH_BLOCKS, length // 16) or entry_count <= 0:
            return True
        added_count = self.add_entries(plan, plan.head + length, min(entry_count, MAX_EXTENSION_ENTRY_COUNT))
        return plan.is_exhausted or added_count >= entry_count or plan.end >= plan.head + length

    def add_entries(self, plan: Plan, end: int, max_count: int) -> int:
        """Buffer up to `max_count` entries before position `end`, and return their count."""
        entries, chunks = plan.extend(end, max_count), self.cache.chunks
        for entry in entries if plan.guides_eviction else ():
            if (chunk := chunks.get(entry.chunk_id)) and (mask := entry.pending & ~chunk.planned):
                self.mark_outdated(chunk.id, mask)
        return len(entries)

    def set_eviction_guide(self, plan: Plan, guides_eviction: bool) -> None:
        if plan.guides_eviction != guides_eviction:
            plan.guides_eviction = guides_eviction
            self._guides = [other for other in self.plans if other.guides_eviction]
            for chunk_id in plan.chunk_entries.keys() & self.cache.chunks.keys():
                self.mark_outdated(chunk_id, plan.get_pending_mask(chunk_id))

    def mark_outdated(self, chunk_id: int, mask: int) -> None:
        chunk = self.cache.get_chunk(chunk_id)
        if mask := mask & (chunk.memory.mask & ~chunk.pinned | chunk.disk.mask):
            self._outdated_masks[chunk_id] = self._outdated_masks.get(chunk_id, 0) | mask

    def update_next_uses(self) -> None:
        """A plan can name a million blocks, so each step moves only some in the eviction order."""
        if self._outdated_masks:
            for chunk_id in list(itertools.islice(self._outdated_masks, MAX_UPDATE_CHUNK_COUNT)):
                self.cache.update_next_uses(chunk_id, self._outdated_masks.pop(chunk_id))

    def cancel_idle_plans(self) -> None:
        if self.streams.access_index < self._checked_access_index + PAUSE_IDLE_ACCESS_COUNT:
            return
        self._checked_access_index = self.streams.access_index
        last_index = self.streams.access_index - MAX_IDLE_ACCESS_COUNT
        for plan in [plan for plan in self.plans if plan.last_access_index < last_index]:
            prediction = plan.prediction
            idle_limit = max(MAX_IDLE_ACCESS_COUNT, 3 * self._get_idle_limit(plan))
            idle_limit *= 4 if prediction.is_exhaustive or prediction.stream is not None else 1
            if (
                self.streams.access_index - plan.last_access_index > idle_limit
                and not prediction.is_persistent
            ):
                self.cancel_plan(plan)

    def pause_idle_plans(self, access_index: int) -> None:
        """Unpin the windows of the plans that the readers had left by `access_index`."""
        if access_index <= self._paused_access_index:
            return
        self._paused_access_index = access_index
        last_index = access_index - PAUSE_IDLE_ACCESS_COUNT
        for plan in [
            plan for plan in self.plans if plan.last_access_index < last_index and not plan.is_paused
        ]:
            if access_index - plan.last_access_index > self._get_idle_limit(plan):
                plan.is_paused = plan.pinned_count > 0 or not plan.prediction.is_exhaustive
                self.unpin_window(plan)

    def shorten_windows(self, plan: Plan, count: float) -> None:
        """Free up to `count` slots for `plan`, from larger windows that do not hold its last read."""
        for other in sorted(self.plans, key=lambda other: other.last_access_index):
            if other.last_access_index > plan.last_access_index or count <= 0:
                return
            is_current = other.last_access_index == plan.last_access_index and other.has_explained_read
            is_known = other.is_trusted and (
                other.prediction.knows_reuse or not other.prediction.may_omit_hits
            )
            if is_current or (is_known and other.prediction.priority <= plan.prediction.priority):
                continue
            pinned_count = other.pinned_count
            if (taken_count := min(count, (pinned_count - plan.pinned_count) // 2)) >= BATCH_BLOCKS:
                self.unpin_window(other, int(pinned_count - taken_count))
                other.is_window_full = True
                count -= pinned_count - other.pinned_count

    def unpin_window(self, plan: Plan, kept_count: int = 0) -> None:
        plan.is_window_full = False
        for chunk_id, mask in plan.unpin_entries(kept_count):
            self.cache.unpin_blocks(chunk_id, mask)

    def unpin_windows(self) -> None:
        for plan in self.plans:
            self.unpin_window(plan)

    def _is_pooled(self, prediction: Prediction) -> bool:
        """Whether `prediction` has the reads of several streams of another run."""
        is_shared = prediction.stream is None and self.streams.concurrent_count > 1
        return is_shared and prediction.knows_reuse and prediction.is_exhaustive

    def _record_match(self, plan: Plan) -> None:
        stream = self.streams.order[0]
        plan.stream_match_count = plan.stream_match_count + 1 if stream == plan.last_stream else 1
        plan.last_stream = stream
        access_index = self.streams.access_index
        if len(plan.positions) >= MAX_STREAM_COUNT:
            plan.positions.clear()
        plan.positions[stream] = access_index, plan.matched_position
        plan.match_interval = access_index - plan.last_access_index
        plan.last_access_index = access_index
        plan.is_paused = plan.is_window_full = False

    def _release_entries(self, plan: Plan, retired: list[RetiredBlocks]) -> None:
        for chunk_id, mask, pinned in retired:
            if pinned:
                if plan.prediction.is_repeated_sweep:
                    self.cache.chunks[chunk_id].passed |= pinned
                self.cache.unpin_blocks(chunk_id, pinned)
            if mask != pinned and plan.guides_eviction:
                self.mark_outdated(chunk_id, mask ^ pinned)

    def _get_idle_limit(self, plan: Plan) -> int:
        """Return the accesses without a match after which the reader has probably left `plan`."""
        # Most threads of a large pool are idle, so only a plan's own pace shows that it takes turns.
        streams = self.streams
        limit = PAUSE_IDLE_ACCESS_COUNT * min(
            streams.concurrent_count, max(plan.match_interval, PAUSE_IDLE_ACCESS_COUNT)
        )
        if streams.last_access_indexes.get(plan.last_stream) == plan.last_access_index:
            # Its reader has read nothing since, so it may be computing between two bursts.
            return max(limit, min(int(2 * streams.max_gap), MAX_GAP_MULTIPLE * limit))
        return limit

    def _find_next_uses(self, chunk_id: int, mask: int) -> list[tuple[int, int]]:
        candidates: list[tuple[int, int]] = []
        for plan in self._guides:
            if chunk_id in plan.chunk_entries:
                candidates += plan.find_positions(chunk_id, mask, plan.origin)
        if len(candidates) <= 1 or len(self._guides) == 1:
            return candidates
        uses = []
        for next_use, part in sorted(candidates):
            if part := part & mask:
                uses.append((next_use, part))
                mask ^= part
        return uses
