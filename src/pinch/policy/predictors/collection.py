"""Fills the cache with the unread members of a collection of small files that is read in random order.

A shuffled epoch returns to no file, so only prefetching avoids its misses, and each miss costs as much link
time as many files. It holds at most a multiple of the bytes read, so a small sample fetches little.
"""

import itertools
from collections import OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCK_BYTES, count_blocks
from pinch.policy.predictors.base import Context, Priority, is_covered, wait_for_pages
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import Family, get_family
from pinch.policy.scheduler.plan import Plan, Prediction

MAX_FILE_BYTES = 16 * BLOCK_BYTES
MAX_FAMILY_COUNT = 8
HISTORY_LENGTH = 32
PREFETCH_MULTIPLE = 8  # Of the blocks read in random order.
MIN_CROSSING_COUNT = 4
MAX_PREDICTED_SHARE = 1 / 4
MIN_HIT_RATIO = 1 / 8
MIN_ROUND_TRIP_FILE_COUNT = 8  # With fewer files for the link time of a miss, waste costs too much.
MAX_READ_ORDINAL_COUNT = 1 << 15
REFILL_SHARE = 1 / 8  # A plan is replaced once the reader has used this share of it.


@dataclass(slots=True)
class Collection:
    ordinals: deque[int] = field(default_factory=lambda: deque(maxlen=HISTORY_LENGTH))
    read_ordinals: set[int] = field(default_factory=set)  # Of the current epoch.
    file_count: int = 0
    block_count: int = 0
    predicted_share: float = 0  # Of the recent files, by other predictors.
    plan: Plan | None = None
    planned_file_count: int = 0  # The `file_count` when the plan was started.


def estimate_population(ordinals: deque[int]) -> range:
    """Return the range that `ordinals` sample, which is empty unless the reader crosses it repeatedly."""
    first, last = min(ordinals), max(ordinals)
    distance = sum(abs(following - ordinal) for ordinal, following in itertools.pairwise(ordinals))
    if distance < MIN_CROSSING_COUNT * (last - first):
        return range(0)
    margin = 2 * (last - first) // HISTORY_LENGTH
    return range(max(first - margin, 0), last + margin + 1)


class CollectionPredictor:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._collections: OrderedDict[Family, Collection] = OrderedDict()

    def observe(self, access: Access, matched_plans: list[Plan]) -> None:
        scheduler, file = self._context.scheduler, access.file
        if access.offset or file.entry.size > MAX_FILE_BYTES or is_covered(matched_plans, Priority.REGION):
            return
        family = get_family(file.path)
        collection = touch_entry(self._collections, family, Collection, MAX_FAMILY_COUNT)
        if any(plan.credit and plan.prediction.priority < Priority.SEQUENTIAL for plan in matched_plans):
            collection.predicted_share += (1 - collection.predicted_share) / HISTORY_LENGTH
            return
        if (
            file.ordinal in collection.read_ordinals
            or len(collection.read_ordinals) >= MAX_READ_ORDINAL_COUNT
        ):
            if not scheduler.was_read_absent:
                return
            collection.read_ordinals = set()
        collection.predicted_share -= collection.predicted_share / HISTORY_LENGTH
        collection.read_ordinals.add(file.ordinal)
        collection.ordinals.append(file.ordinal)
        collection.file_count += 1
        collection.block_count += count_blocks(file.entry.size)
        if scheduler.was_read_absent and len(collection.ordinals) == HISTORY_LENGTH:
            self._refill_cache(family, collection)

    def _refill_cache(self, family: Family, collection: Collection) -> None:
        scheduler, plan = self._context.scheduler, collection.plan
        file_blocks = collection.block_count / collection.file_count
        other_plans = [other.plan for other in self._collections.values() if other is not collection]
        capacity = scheduler.max_plan_blocks // (1 + sum(other.is_active for other in other_plans if other))
        blocks = min(PREFETCH_MULTIPLE * collection.block_count, capacity)
        new_file_count = collection.file_count - collection.planned_file_count
        if new_file_count * file_blocks < REFILL_SHARE * min(collection.block_count, blocks / 2):
            return
        population = estimate_population(collection.ordinals)
        if (
            collection.predicted_share > MAX_PREDICTED_SHARE
            or not 0 < MIN_HIT_RATIO * len(population) * file_blocks <= blocks
            or scheduler.link.round_trip_blocks < MIN_ROUND_TRIP_FILE_COUNT * file_blocks
        ):
            return
        if plan is not None:
            scheduler.cancel_plan(plan)
        collection.planned_file_count = collection.file_count
        collection.plan = self._context.start_plan(
            Prediction(
                "collection",
                Priority.REGION,
                self._iterate_files(family, population, collection.read_ordinals, blocks),
                blocks,
                ignores_source_accuracy=True,
                min_reorder_count=blocks,
                min_window_blocks=blocks,
                credit_per_access=file_blocks,
                waste_penalty=0,
            )
        )

    def _iterate_files(
        self, family: Family, population: range, read_ordinals: set[int], max_blocks: int
    ) -> Iterator[Extent | None]:
        for ordinal in population:
            if ordinal in read_ordinals:
                continue
            file = yield from wait_for_pages(self._context.manifest.get_file, ordinal)
            if file and file.entry.size <= MAX_FILE_BYTES and get_family(file.path) == family:
                max_blocks -= count_blocks(file.entry.size)
                if max_blocks < 0:
                    return
                yield file, 0, file.entry.size
