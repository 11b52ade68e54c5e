"""Retains the regions that a reader crosses repeatedly, once their misses have paid for them."""

import contextlib
import itertools
import math

from pinch.model.digest import BLOCKS_PER_CHUNK, count_blocks
from pinch.model.manifest import PageMissingError
from pinch.policy.predictors.base import Retention
from pinch.policy.predictors.history import History
from pinch.policy.predictors.spaces import MAX_SAMPLE_COUNT, Space, measure_travel

# Of the last reads. A region holds the three quarters of them that are nearest to the miss.
SAMPLE_COUNTS = (MAX_SAMPLE_COUNT, 32, 16, 8)
MIN_CROSSING_COUNT = 2
MIN_HIT_RATIO = 0.04  # The share of all reads that a part of a region must serve.
IDLE_INTERVAL_COUNT = 6  # The reader has left a space after this many of its mean intervals.
MAX_NEW_UNIT_COUNT = 1024  # For one miss, to bound its CPU time.
REPLACEMENT_INTERVAL = 4  # In samples, while the cache is full.


def select_nearest(positions: list[float], count: int) -> list[float]:
    """Return, in their order, the `count` positions that are nearest to the last."""
    last = positions[-1]
    radius = sorted(abs(position - last) for position in positions)[count - 1]
    return [position for position in positions if abs(position - last) <= radius]


class Regions:
    def __init__(self, history: History) -> None:
        self._history = history
        self._spaces: dict[Space, None] = {}  # Those with retained units, least recently read first.
        self._retained_blocks = 0

    def record_read(self, space: Space) -> None:
        if space.retained:
            self._spaces[space] = self._spaces.pop(space)

    def buy_region(self, space: Space, read_bytes: int) -> list[Retention]:
        """Retain the largest region around the last read that its recent reads have paid for."""
        history = self._history
        capacity = history.max_retained_blocks - history.count_pinned_blocks()
        if self._retained_blocks + space.unit_blocks > capacity and space.sample_count % REPLACEMENT_INTERVAL:
            return []
        # A part of a region gains only with the slots that misses have not filled, for this space's reads.
        gained_blocks: float = capacity - space.sample_count * count_blocks(read_bytes)
        gained_blocks *= space.sample_count / (history.access_index - space.first_access_index)
        price, positions = history.get_miss_price(read_bytes), [position for position, _ in space.samples]
        for count in SAMPLE_COUNTS:
            if count > len(positions):
                continue
            near = select_nearest(positions[-count:], count * 3 // 4)
            units = space.get_units(near)
            paid_count = len(near) * (space.sample_count / count if count == MAX_SAMPLE_COUNT else 1)
            blocks = len(units) * space.unit_blocks
            if paid_count * price < blocks or blocks > max(capacity, gained_blocks / MIN_HIT_RATIO):
                continue
            if len(units) > 1 and measure_travel(near) > MIN_CROSSING_COUNT * (max(near) - min(near)):
                return self._retain_units(space, units, positions, capacity)
        return []

    def propose_releases(self, releases_all: bool = False) -> list[Retention]:
        """Release what the reader has left, and what no longer fits. Call this for every access."""
        if not self._spaces:
            return []
        history, space = self._history, next(iter(self._spaces))
        # Among several spaces, the intervals between the reads of one vary at random.
        idle_count = IDLE_INTERVAL_COUNT * space.mean_interval * math.log2(2 * space.mean_interval)
        if releases_all or history.access_index - space.last_access_index > idle_count:
            space.samples.clear()  # Their rent is spent.
            space.sample_count, space.first_access_index = 0, space.last_access_index
            return self._release_units(space, list(space.retained)) + self.propose_releases(releases_all)
        if self._retained_blocks > history.max_retained_blocks + BLOCKS_PER_CHUNK:
            return self._release_units(space, [next(reversed(space.retained))])
        return []

    def _retain_units(
        self, space: Space, units: range, positions: list[float], capacity: int
    ) -> list[Retention]:
        """Retain as many of `units` as fit, from the last read on. Replacing some by others gains nothing."""
        proposals = []
        if self._retained_blocks + space.unit_blocks > capacity:
            used_units = space.get_units(positions)
            proposals += self._release_units(
                space, [unit for unit in space.retained if unit not in used_units]
            )
        low, high = max(int(min(positions)), units.start), min(int(max(positions)) + 1, units.stop)
        missed = int(positions[-1])
        margins = range(high, units.stop), reversed(range(units.start, low))  # They may never be read.
        ordered = itertools.chain(range(missed, high), range(low, missed), *margins)
        new_units = (unit for unit in ordered if unit not in space.retained)
        with contextlib.suppress(PageMissingError):
            for unit in itertools.islice(new_units, MAX_NEW_UNIT_COUNT):
                if self._retained_blocks + space.unit_blocks > capacity:
                    break
                file = self._history.manifest.get_file(unit) if space.is_family else None
                if extent := space.get_unit_extent(unit, file):
                    space.retained[unit] = Retention("density.region", extent[0].ordinal, *extent[1:])
                    self._retained_blocks += count_blocks(extent[2])
                    self._spaces[space] = None
                    proposals.append(space.retained[unit])
        return proposals

    def _release_units(self, space: Space, units: list[int]) -> list[Retention]:
        releases = [space.retained.pop(unit)._replace(is_released=True) for unit in units]
        self._retained_blocks -= sum(count_blocks(release.length) for release in releases)
        if not space.retained:
            self._spaces.pop(space, None)
        return releases
