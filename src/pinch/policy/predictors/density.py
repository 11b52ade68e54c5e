"""Rent or buy: fetches a region whole once its misses have cost as much as that (journal/rent-or-buy.md).

A *space* is a large file, whose units are its chunks, or a family of small files, whose units are the files.
Each read that no sequence explains pays the price of a miss as rent. The shape of the last such reads decides
what the rent buys: the chunk of a burst, a stream ahead of a sweep, or a region that the reader crosses
repeatedly, which is retained until the reader leaves it.
"""

import contextlib
import functools
import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCKS_PER_CHUNK, CHUNK_BYTES, count_blocks, count_chunks
from pinch.model.manifest import File, PageMissingError
from pinch.policy.predictors.base import Observation, Priority, Proposals, Retention, wait_for_pages
from pinch.policy.predictors.history import MAX_FILE_COUNT, TOLERANCE_BYTES, History
from pinch.policy.predictors.paths import (
    Substitution,
    find_next_name,
    find_substitution,
    get_family,
    get_kind,
)
from pinch.policy.predictors.price import STREAM_SHARE
from pinch.policy.scheduler.plan import Prediction

SAMPLE_COUNTS = (64, 32, 16, 8)  # Of the last reads. A region holds the three quarters nearest to the miss.
BURST_MISS_COUNT = 4
MIN_SWEEP_COUNT = 5
MIN_SWEEP_STRAIGHTNESS = 0.6  # The net distance of a sweep's reads, over the distance that they travel.
MIN_CROSSING_COUNT = 2
MARGIN_SHARE = 1 / 4  # Of a region, on each side of its reads.
NEAR_BLOCKS = 2 * BLOCKS_PER_CHUNK
LOCALITY_READ_COUNT = 12
MIN_LOCALITY = 0.45
GROWTH_BLOCKS = 16  # Of a window for each read. The arbiter refunds the skipped blocks besides.
MAX_STREAM_BLOCKS = 3 * BLOCKS_PER_CHUNK  # Of its first window.
MAX_REORDER_COUNT = 8
MIN_HIT_RATIO = 0.04  # The share of all reads that a part of a region must serve.
IDLE_INTERVAL_COUNT = 6  # The reader has left a space after this many of its mean intervals.
MAX_FOREIGN_FILE_COUNT = 16  # In a row, within a family's ordinals.


@dataclass(slots=True, eq=False)
class Space:
    file: File  # The last that was read.
    is_family: bool
    unit_blocks: float
    first_access_index: int
    last_access_index: int
    mean_interval: float = 1  # The accesses from one of its reads to the next.
    sample_count: int = 0
    # The position in units and the stream of each read that has paid rent, oldest first.
    samples: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=SAMPLE_COUNTS[0]))
    retained: dict[int, Retention] = field(default_factory=dict)  # By unit.

    def add_sample(self, access: Access) -> bool:
        """Return whether the read is near the last one, or near the last of its stream."""
        self.file = file = access.file
        position = file.ordinal if self.is_family else access.offset / CHUNK_BYTES
        own = (sample for sample in reversed(self.samples) if sample[1] == access.stream)
        is_near = any(
            abs(position - other) * self.unit_blocks <= NEAR_BLOCKS
            for other, _ in (*itertools.islice(own, 1), *itertools.islice(reversed(self.samples), 1))
        )
        self.sample_count += 1
        self.samples.append((position, access.stream))
        if self.is_family:
            self.unit_blocks += (count_blocks(file.entry.size) - self.unit_blocks) / len(self.samples)
        return is_near or self.sample_count == 1

    def get_units(self, positions: list[float]) -> range:
        """Return the units around `positions`."""
        low, high = min(positions), max(positions)
        margin = MARGIN_SHARE * (high - low)
        stop = int(high + margin) + 1
        stop = stop if self.is_family else min(stop, count_chunks(self.file.entry.size))
        return range(max(int(low - margin), 0), stop)

    def get_unit_extent(self, unit: int, file: File | None) -> Extent | None:
        """In a family, `file` is the one whose ordinal is `unit`. Return None if it is no member."""
        if not self.is_family:
            file, offset = self.file, unit * CHUNK_BYTES
            size = file.entry.size
            return (file, offset, min(size - offset, CHUNK_BYTES)) if offset < size else None
        if (
            file is None
            or file.is_directory
            or file.is_inline
            or get_space_key(file) != get_space_key(self.file)
        ):
            return None
        return file, 0, file.entry.size


def get_space_key(file: File) -> Hashable:
    return get_family(file.path) if file.entry.size <= CHUNK_BYTES else file.ordinal


def select_nearest(positions: list[float], count: int) -> list[float]:
    """Return, in their order, the `count` positions that are nearest to the last."""
    last = positions[-1]
    radius = sorted(abs(position - last) for position in positions)[count - 1]
    return [position for position in positions if abs(position - last) <= radius]


def measure_travel(positions: list[float]) -> float:
    return sum(abs(later - earlier) for earlier, later in itertools.pairwise(positions))


def find_sweep_step(positions: list[float], max_step: float) -> float:
    """Return the mean step if the last `positions` move in one direction by at most `max_step`, or 0."""
    for count in SAMPLE_COUNTS[-1], SAMPLE_COUNTS[-3]:
        recent = positions[-count:]
        near = [position for position in recent if abs(position - recent[-1]) <= max_step * count]
        if len(near) >= max(MIN_SWEEP_COUNT, count // 2):
            steps = [later - earlier for earlier, later in itertools.pairwise(near)]
            if max(steps) - min(steps) <= TOLERANCE_BYTES / CHUNK_BYTES:
                return 0  # The shift predictor follows a constant step without waste.
            near = near[:: count // SAMPLE_COUNTS[-1]]  # A pool reorders adjacent reads.
            distance = near[-1] - near[0]
            step = distance / (len(near) - 1) / (count // SAMPLE_COUNTS[-1])
            if abs(step) <= max_step and abs(distance) > MIN_SWEEP_STRAIGHTNESS * measure_travel(near):
                return step
    return 0


class DensityPredictor:
    priority = Priority.SUBSTITUTION

    def __init__(self, history: History) -> None:
        self._history = history
        self._spaces: OrderedDict[Hashable, Space] = OrderedDict()  # Least recently read first.
        self._retaining_spaces: dict[Hashable, Space] = {}
        self._retained_blocks = 0
        self._locality = MIN_LOCALITY  # The share of the recent samples that were near the last.
        self._missed_chunks: deque[tuple[int, int]] = deque(maxlen=BURST_MISS_COUNT)  # ordinal, index

    def propose_plans(self, read: Observation) -> Proposals:
        access, history = read.access, self._history
        if history.run.access_count > 1:
            return
        space = self._touch_space(access.file)
        is_regular = any(
            plan.prediction.priority == Priority.SHIFT and plan.prediction.is_confident and plan.credit
            for plan in read.plans
        )
        if is_regular or not read.may_search:
            return
        self._locality += (space.add_sample(access) - self._locality) / LOCALITY_READ_COUNT
        if not read.is_absent:
            return
        if retentions := self._buy_region(space, access.length):
            yield from retentions
            return
        if self._locality < MIN_LOCALITY:  # A burst or a sweep is then a coincidence.
            return
        price = STREAM_SHARE * history.get_miss_price()
        is_streamed = any(plan.prediction.source == "density.stream" for plan in read.plans)
        if not is_streamed and (
            stream := self._predict_stream(space, price) or self._predict_files(space, price)
        ):
            yield stream
            if history.is_funded(stream):
                return
        yield from self._predict_burst(access, price)

    def propose_releases(self, releases_all: bool = False) -> list[Retention]:
        """Release the spaces that the reader has left. Call this for every access."""
        if not self._retaining_spaces:
            return []
        history, (key, space) = self._history, next(iter(self._retaining_spaces.items()))
        # Among several spaces, the intervals between the reads of one vary at random.
        idle_count = IDLE_INTERVAL_COUNT * space.mean_interval * math.log2(2 * space.mean_interval)
        if releases_all or history.access_index - space.last_access_index > idle_count:
            del self._retaining_spaces[key]
            self._spaces.pop(key, None)  # Its rent is spent.
            return self._release_units(space, list(space.retained)) + self.propose_releases(releases_all)
        if self._retained_blocks > history.max_retained_blocks + BLOCKS_PER_CHUNK:
            return self._release_units(space, list(itertools.islice(reversed(space.retained), 1)))
        return []

    def _touch_space(self, file: File) -> Space:
        key, access_index = get_space_key(file), self._history.access_index
        space = self._spaces.pop(key, None) or self._retaining_spaces.get(key)
        space = space or Space(
            file, file.entry.size <= CHUNK_BYTES, BLOCKS_PER_CHUNK, access_index - 1, access_index - 1
        )
        interval = access_index - space.last_access_index
        space.mean_interval += (interval - space.mean_interval) / min(space.sample_count + 1, 16)
        space.last_access_index = access_index
        self._spaces[key] = space
        if len(self._spaces) > MAX_FILE_COUNT:
            self._spaces.popitem(last=False)
        if space.retained:
            self._retaining_spaces[key] = self._retaining_spaces.pop(key)
        return space

    def _buy_region(self, space: Space, read_bytes: int) -> list[Retention]:
        """Retain the largest region around the last read that its recent reads have paid for."""
        history = self._history
        price, capacity = (
            history.get_miss_price(read_bytes),
            history.max_retained_blocks - history.count_pinned_blocks(),
        )
        # A part of a region gains only with the slots that misses have not filled, for this space's reads.
        gained_blocks: float = capacity - space.sample_count * count_blocks(read_bytes)
        gained_blocks *= space.sample_count / (history.access_index - space.first_access_index)
        positions = [position for position, _ in space.samples]
        for count in SAMPLE_COUNTS:
            if count > len(positions):
                continue
            near = select_nearest(positions[-count:], count * 3 // 4)
            units = space.get_units(near)
            paid_count = len(near) * (space.sample_count / count if count == SAMPLE_COUNTS[0] else 1)
            blocks = len(units) * space.unit_blocks
            if paid_count * price < blocks or blocks > max(capacity, gained_blocks / MIN_HIT_RATIO):
                continue
            if len(units) > 1 and measure_travel(near) > MIN_CROSSING_COUNT * (max(near) - min(near)):
                return self._retain_units(space, units, capacity)
        return []

    def _retain_units(self, space: Space, units: range, capacity: int) -> list[Retention]:
        """Retain as many of `units` as fit, from the last read on. Replacing some by others gains nothing."""
        proposals, positions = [], [position for position, _ in space.samples]
        if self._retained_blocks + space.unit_blocks > capacity:
            used_units = space.get_units(positions)
            proposals += self._release_units(
                space, [unit for unit in space.retained if unit not in used_units]
            )
        low, high, missed_unit = int(min(positions)), int(max(positions)), int(positions[-1])
        # The margins come last, since they may never be read.
        ordered_units = sorted(
            units, key=lambda unit: (max(low - unit, unit - high, 0), (unit - missed_unit) % units.stop)
        )
        with contextlib.suppress(PageMissingError):
            for unit in ordered_units:
                if self._retained_blocks + space.unit_blocks > capacity:
                    break
                if unit in space.retained:
                    continue
                file = self._history.manifest.get_file(unit) if space.is_family else None
                if extent := space.get_unit_extent(unit, file):
                    space.retained[unit] = Retention("density.region", extent[0].ordinal, *extent[1:])
                    self._retained_blocks += count_blocks(extent[2])
                    proposals.append(space.retained[unit])
        if space.retained:
            self._retaining_spaces[get_space_key(space.file)] = space
        return proposals

    def _release_units(self, space: Space, units: list[int]) -> list[Retention]:
        releases = [space.retained.pop(unit)._replace(is_released=True) for unit in units]
        self._retained_blocks -= sum(count_blocks(release.length) for release in releases)
        return releases

    def _predict_stream(self, space: Space, price: float) -> Prediction | None:
        """Follow the sweep of the last read's stream, or of a pool that shares one."""
        position, stream = space.samples[-1]
        max_step = price / space.unit_blocks
        step = find_sweep_step([other for other, reader in space.samples if reader == stream], max_step)
        if not step and self._history.stream_count > 1:
            step = find_sweep_step([other for other, _ in space.samples], max_step)
        if not step:
            return None
        units = itertools.count(int(position)) if step > 0 else iter(range(int(position), -1, -1))
        step_blocks = abs(step) * space.unit_blocks
        blocks = min(max(math.ceil(SAMPLE_COUNTS[-1] * step_blocks), BLOCKS_PER_CHUNK), MAX_STREAM_BLOCKS)
        # The entries that wait for reordered reads take slots from the window.
        reorder_count = min(math.ceil(BLOCKS_PER_CHUNK / step_blocks), MAX_REORDER_COUNT)
        return create_prediction(
            "density.stream", self._iterate_units(space, units), blocks, reorder_count, price
        )

    def _predict_files(self, space: Space, price: float) -> Prediction | None:
        """At the first reads of a file, stream it and the next ones if the last of its kind paid for that."""
        if space.is_family or space.sample_count > 2:
            return None
        kind = get_kind(space.file.path)
        others = itertools.islice(reversed(self._spaces.values()), 1, SAMPLE_COUNTS[-1])
        previous = next((other for other in others if get_kind(other.file.path) == kind), None)
        if previous is None or previous.sample_count * price < count_blocks(previous.file.entry.size):
            return None
        extents = self._iterate_files(space.file, find_substitution(previous.file.path, space.file.path))
        return create_prediction("density.stream", extents, MAX_STREAM_BLOCKS, MAX_REORDER_COUNT, price)

    def _iterate_files(self, file: File | None, step: Substitution | None) -> Iterator[Extent | None]:
        manifest = self._history.manifest
        while file:
            yield file, 0, file.entry.size
            name = step and (yield from wait_for_pages(functools.partial(find_next_name, manifest), step))
            if not (step and name):
                return
            step = Substitution(step.directory, step.new, name)
            file = yield from wait_for_pages(manifest.find_file, step.apply(file.path))

    def _iterate_units(self, space: Space, units: Iterator[int]) -> Iterator[Extent | None]:
        foreign_count = 0
        for unit in units:
            file = (
                (yield from wait_for_pages(self._history.manifest.get_file, unit))
                if space.is_family
                else None
            )
            if extent := space.get_unit_extent(unit, file):
                yield extent
            foreign_count = 0 if extent else foreign_count + 1
            if foreign_count > MAX_FOREIGN_FILE_COUNT:
                return

    def _predict_burst(self, access: Access, price: float) -> Proposals:
        """Among random reads, two in one chunk are common by chance, but not two in quick succession."""
        file, index = access.file, access.offset // CHUNK_BYTES
        miss_count = self._missed_chunks.count((file.ordinal, index)) + 1
        self._missed_chunks.append((file.ordinal, index))
        blocks = min(count_blocks(file.entry.size - index * CHUNK_BYTES), BLOCKS_PER_CHUNK)
        if miss_count > 1 and miss_count * price >= blocks:
            extents = iter([(file, index * CHUNK_BYTES, CHUNK_BYTES)])
            yield create_prediction("density.chunk", extents, BLOCKS_PER_CHUNK, BLOCKS_PER_CHUNK, price)


def create_prediction(
    source: str, extents: Iterator[Extent | None], blocks: int, reorder_count: int, price: float
) -> Prediction:
    return Prediction(
        source,
        Priority.DENSITY,
        extents,
        blocks,
        min_reorder_count=reorder_count,
        min_window_blocks=BLOCKS_PER_CHUNK,
        credit_per_access=min(price, GROWTH_BLOCKS),
        waste_penalty=1,
    )
