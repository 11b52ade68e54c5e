"""Fetches whole small files around those that were read, where a miss costs more link time than they do.

The unit is the directory at its first miss, the next files of a listing that is read with gaps, or a
collection that is read in random order. A shuffled epoch returns to no file, so only prefetch avoids a miss.
"""

import itertools
from collections import OrderedDict, deque
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from pinch.model.access import Extent
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import MAX_SMALL_FILE_BYTES, History
from pinch.policy.predictors.lru import touch_entry
from pinch.policy.predictors.paths import MAX_KIND_COUNT, Family, get_family, get_kind
from pinch.policy.scheduler.plan import Prediction

MAX_CHILD_COUNT = 16
ORDERED_FILE_COUNT = 8
SHUFFLED_FILE_COUNT = 32
PREFETCH_MULTIPLE = 8  # Of the blocks read in random order.
MAX_READ_ORDINAL_COUNT = 1 << 15


@dataclass(slots=True)
class Collection:
    ordinals: deque[int] = field(default_factory=lambda: deque(maxlen=SHUFFLED_FILE_COUNT))
    read_ordinals: set[int] = field(default_factory=set)  # Of the current epoch.
    file_count: int = 0
    block_count: int = 0
    planned_file_count: int = 0  # The `file_count` at its last proposal.
    access_indexes: deque[int] = field(default_factory=lambda: deque(maxlen=SHUFFLED_FILE_COUNT))


class FileDensityPredictor:
    priority = Priority.RUN_LENGTH

    def __init__(self, history: History) -> None:
        self._history = history
        self._directory_kinds: OrderedDict[bytes, None] = OrderedDict()
        self._collections: OrderedDict[Family, Collection] = OrderedDict()

    def propose_plans(self, read: Observation) -> Proposals:
        file = read.access.file
        if read.access.offset or not (read.may_search or read.is_cached):
            return
        # For the later directories of a kind, substitution knows which files are read.
        kind = get_kind(file.path).rpartition(b"/")[0]
        if read.is_absent and kind not in self._directory_kinds:
            touch_entry(self._directory_kinds, kind, lambda: None, 4 * MAX_KIND_COUNT)
            blocks = int(min(self._history.link.round_trip_blocks / 2, 3 * MAX_CHILD_COUNT))
            yield create_prediction(
                "density.directory", self._iterate_directory(file, blocks), blocks, blocks
            )
        if file.entry.size > 2 * MAX_SMALL_FILE_BYTES:
            return
        collection = touch_entry(self._collections, get_family(file.path), Collection, MAX_CHILD_COUNT // 2)
        if file.ordinal in collection.read_ordinals or len(collection.read_ordinals) > MAX_READ_ORDINAL_COUNT:
            if not read.is_absent:
                return
            collection.read_ordinals = set()
        collection.read_ordinals.add(file.ordinal)
        collection.ordinals.append(file.ordinal)
        collection.access_indexes.append(self._history.new_file_count)
        collection.file_count += 1
        collection.block_count += count_blocks(file.entry.size)
        if read.is_absent and self._history.is_read_whole(file):
            yield from self._predict_next_files(read, list(collection.ordinals)[-ORDERED_FILE_COUNT:])
            yield from self._predict_population(file, collection)

    def _predict_next_files(self, read: Observation, ordinals: list[int]) -> Proposals:
        file, key = read.access.file, ("density.listing", get_family(read.access.file.path))
        gaps = sorted((second - first for first, second in itertools.pairwise(ordinals)), key=abs)
        if len(ordinals) < ORDERED_FILE_COUNT or min(gaps) < 0 < max(gaps):
            return
        gap = sum(gaps[:-1]) / len(gaps[:-1])  # The largest may be a jump to the next directory.
        blocks_per_read = abs(gap) * count_blocks(file.entry.size)
        is_following = any(plan.prediction.key == key for plan in read.plans)
        if (
            blocks_per_read <= min(self._history.link.round_trip_blocks / 4, BLOCKS_PER_CHUNK / 2)
            and not is_following
        ):
            following = itertools.count(file.ordinal, 1 if gap > 0 else -1)
            extents = self._iterate_files(file, following, MAX_CHILD_COUNT)
            blocks = 3 * int(blocks_per_read)
            yield Prediction(
                key[0],
                Priority.DENSITY,
                extents,
                blocks,
                key,
                credit_per_access=2 * blocks_per_read,
                waste_penalty=1,
            )

    def _predict_population(self, file: File, collection: Collection) -> Proposals:
        ordinals, file_blocks = collection.ordinals, collection.block_count / collection.file_count
        first, last = min(ordinals), max(ordinals)
        distance = sum(abs(following - ordinal) for ordinal, following in itertools.pairwise(ordinals))
        if len(ordinals) < SHUFFLED_FILE_COUNT or distance < 4 * (last - first):
            return  # The reader does not cross the range repeatedly.
        indexes = [other.access_indexes for other in self._collections.values()]
        active_count = sum(
            len(other) == other.maxlen and other[-1] >= collection.access_indexes[0] for other in indexes
        )
        if collection.access_indexes[-1] - collection.access_indexes[0] > 3 * len(ordinals) * active_count:
            return  # Other plans explain many of the files.
        blocks = min(
            PREFETCH_MULTIPLE * collection.block_count, self._history.max_plan_blocks // active_count
        )
        margin = 2 * (last - first) // SHUFFLED_FILE_COUNT
        population = range(max(first - margin, 0), last + margin + 1)
        used_blocks = (collection.file_count - collection.planned_file_count) * file_blocks
        if (
            used_blocks * PREFETCH_MULTIPLE >= min(collection.block_count, blocks / 2)
            and len(population) * file_blocks <= PREFETCH_MULTIPLE * blocks
            and self._history.link.round_trip_blocks >= PREFETCH_MULTIPLE * file_blocks
        ):
            collection.planned_file_count = collection.file_count
            unread = (ordinal for ordinal in population if ordinal not in collection.read_ordinals)
            extents = limit_blocks(self._iterate_files(file, unread, len(population)), blocks)
            prediction = create_prediction("density.collection", extents, blocks, file_blocks)
            prediction.key, prediction.is_confident = ("density.collection", get_family(file.path)), True
            yield prediction

    def _iterate_files(
        self, example: File, ordinals: Iterable[int], max_foreign_count: int
    ) -> Iterator[Extent | None]:
        """Yield the files of the family of `example`, until over `max_foreign_count` in a row are not."""
        family, foreign_count = get_family(example.path), 0
        for ordinal in ordinals:
            file = yield from wait_for_pages(self._history.manifest.get_file, ordinal)
            if file is None or foreign_count > max_foreign_count:
                return
            is_member = get_family(file.path) == family and file.entry.size <= 2 * MAX_SMALL_FILE_BYTES
            foreign_count = 0 if is_member else foreign_count + 1
            if is_member:
                yield file, 0, file.entry.size

    def _iterate_directory(self, current: File, max_blocks: int) -> Iterator[Extent | None]:
        """Yield the small files of a small directory, and both ends of its large ones."""
        siblings = yield from wait_for_pages(self._list_siblings, current)
        for file in (current, *sorted(siblings, key=lambda sibling: sibling.entry.size)):
            size = file.entry.size
            if size <= MAX_SMALL_FILE_BYTES and count_blocks(size) <= max_blocks:
                max_blocks -= count_blocks(size)
                yield file, 0, size
            elif max_blocks >= 3:
                max_blocks -= 3
                yield file, 0, BLOCK_BYTES
                yield file, size - BLOCK_BYTES, BLOCK_BYTES

    def _list_siblings(self, current: File) -> list[File]:
        """Return the other files of a small directory, except those of one series with `current`."""
        manifest = self._history.manifest
        ordinals = manifest.get_child_ordinals(current.path.rpartition(b"/")[0])
        return [
            file
            for file in (manifest.iterate_files(ordinals) if len(ordinals) <= MAX_CHILD_COUNT else ())
            if not (file.is_directory or file.is_inline or get_kind(file.path) == get_kind(current.path))
        ]


def limit_blocks(extents: Iterator[Extent | None], max_blocks: int) -> Iterator[Extent | None]:
    for extent in extents:
        if extent and (max_blocks := max_blocks - count_blocks(extent[2])) < 0:
            return
        yield extent


def create_prediction(source: str, extents: Iterator[Extent | None], blocks: int, value: float) -> Prediction:
    """Predict `blocks` blocks that are read in any order. Avoiding a miss is worth `value` blocks."""
    return Prediction(
        source,
        Priority.DENSITY,
        extents,
        blocks,
        min_reorder_count=blocks,
        min_window_blocks=blocks,
        credit_per_access=value,
        waste_penalty=0,
    )
