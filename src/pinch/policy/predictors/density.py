"""Rent or buy: fetches a region whole once its misses have cost as much as that (journal/rent-or-buy.md).

Each read that no sequence explains pays the price of a miss as rent. The shape of the last such reads decides
what the rent buys: the chunk of a burst, a stream ahead of a sweep, or a region that the reader crosses
repeatedly, which is retained until the reader leaves it.
"""

import functools
import itertools
import math
from collections import OrderedDict, deque
from collections.abc import Hashable, Iterator

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCKS_PER_CHUNK, CHUNK_BYTES, count_blocks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Observation, Priority, Proposals, wait_for_pages
from pinch.policy.predictors.history import MAX_FILE_COUNT, TOLERANCE_BYTES, History
from pinch.policy.predictors.paths import (
    Substitution,
    find_next_name,
    find_substitution,
    get_kind,
)
from pinch.policy.predictors.price import STREAM_SHARE
from pinch.policy.predictors.regions import Regions
from pinch.policy.predictors.spaces import NEAR_BLOCKS, Space, get_space_key, measure_travel
from pinch.policy.predictors.sweeps import DirectorySweeps
from pinch.policy.scheduler.plan import Prediction

SWEEP_SAMPLE_COUNT = 8
POOL_STRIDE = 4  # A pool reorders adjacent reads, so its sweep shows only in every fourth.
BURST_MISS_COUNT = 4
MIN_SWEEP_COUNT = 5
MIN_SWEEP_STRAIGHTNESS = 0.6  # The net distance of a sweep's reads, over the distance that they travel.
LOCALITY_READ_COUNT = 12
MIN_LOCALITY = 0.45
GROWTH_BLOCKS = 16  # Of a window for each read. The arbiter refunds the skipped blocks besides.
MAX_STREAM_BLOCKS = 3 * BLOCKS_PER_CHUNK  # Of its first window.
MAX_REORDER_COUNT = 8
MAX_PASS_COUNT = 1024  # Of one stream.
MAX_FOREIGN_FILE_COUNT = 16  # In a row, within a family's ordinals.
STREAM_SOURCES = "density.stream", "density.sweep"


def find_sweep_step(positions: list[float], max_step: float) -> float:
    """Return the mean step if the last `positions` move in one direction by at most `max_step`, or 0."""
    for stride in 1, POOL_STRIDE:
        count = stride * SWEEP_SAMPLE_COUNT
        recent = positions[-count:]
        near = [position for position in recent if abs(position - recent[-1]) <= max_step * count]
        if len(near) >= max(MIN_SWEEP_COUNT, count // 2):
            steps = [later - earlier for earlier, later in itertools.pairwise(near)]
            if max(steps) - min(steps) <= TOLERANCE_BYTES / CHUNK_BYTES:
                return 0  # The shift predictor follows a constant step without waste.
            near = near[::stride]
            distance = near[-1] - near[0]
            step = distance / (len(near) - 1) / stride
            if abs(step) <= max_step and abs(distance) > MIN_SWEEP_STRAIGHTNESS * measure_travel(near):
                return step
    return 0


class DensityPredictor:
    priority = Priority.SUBSTITUTION

    def __init__(self, history: History) -> None:
        self._history = history
        self._spaces: OrderedDict[Hashable, Space] = OrderedDict()  # Least recently read first.
        self.regions = Regions(history)
        self._sweeps = DirectorySweeps()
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
        if space.is_family and not is_regular:
            self._sweeps.record_read(access)
        if is_regular or not read.may_search:
            return
        self._locality += (space.add_sample(access) - self._locality) / LOCALITY_READ_COUNT
        if is_streamed := any(plan.prediction.source in STREAM_SOURCES for plan in read.plans):
            space.record_sweep(space.samples[-1][0])
        if not read.is_absent:
            return
        price = STREAM_SHARE * history.get_miss_price()
        if space.is_family and (stream := self._predict_directory(space, access.stream, price)):
            yield stream
            return
        if retentions := self.regions.buy_region(space, access.length):
            yield from retentions
            return
        if self._locality < MIN_LOCALITY:  # A burst or a sweep is then a coincidence.
            return
        if not is_streamed and (
            stream := self._predict_stream(space, price) or self._predict_files(space, price)
        ):
            yield stream
            if history.is_funded(stream):
                return
        yield from self._predict_burst(access, price)

    def _touch_space(self, file: File) -> Space:
        key, access_index = get_space_key(file), self._history.access_index
        space = self._spaces.pop(key, None) or Space(
            file, file.entry.size <= CHUNK_BYTES, BLOCKS_PER_CHUNK, access_index - 1, access_index - 1
        )
        interval = access_index - space.last_access_index
        space.mean_interval += (interval - space.mean_interval) / min(space.sample_count + 1, 16)
        space.last_access_index = access_index
        self._spaces[key] = space
        if len(self._spaces) > MAX_FILE_COUNT:
            self._spaces.popitem(last=False)
        self.regions.record_read(space)
        return space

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
        cycle = space.swept_units[:: 1 if step > 0 else -1]
        next_unit = int(position + math.copysign(max(NEAR_BLOCKS / space.unit_blocks, 1), step))
        if is_repeated := int(position) in cycle and next_unit in cycle:
            units = itertools.chain(cycle[cycle.index(int(position)) :], *[cycle] * MAX_PASS_COUNT)
        space.record_sweep(position - SWEEP_SAMPLE_COUNT * step)
        step_blocks = abs(step) * space.unit_blocks
        blocks = min(max(math.ceil(SWEEP_SAMPLE_COUNT * step_blocks), BLOCKS_PER_CHUNK), MAX_STREAM_BLOCKS)
        # The entries that wait for reordered reads take slots from the window.
        reorder_count = min(math.ceil(BLOCKS_PER_CHUNK / step_blocks), MAX_REORDER_COUNT)
        prediction = create_prediction(
            "density.stream", self._iterate_units(space, units), blocks, reorder_count, price
        )
        prediction.is_repeated_sweep = is_repeated
        return prediction

    def _predict_directory(self, space: Space, stream: int, price: float) -> Prediction | None:
        ordinals = self._sweeps.buy_ordinals(stream, self._history.manifest, price / space.unit_blocks)
        if not ordinals:
            return None
        extents = self._iterate_units(space, iter(ordinals))
        prediction = create_prediction("density.sweep", extents, MAX_STREAM_BLOCKS, MAX_REORDER_COUNT, price)
        prediction.key = prediction.source, stream  # The stream has left its previous directory.
        return prediction

    def _predict_files(self, space: Space, price: float) -> Prediction | None:
        """At the first reads of a file, stream it and the next ones if the last of its kind paid for that."""
        if space.is_family or space.sample_count > 2:
            return None
        kind = get_kind(space.file.path)
        others = itertools.islice(reversed(self._spaces.values()), 1, SWEEP_SAMPLE_COUNT)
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
