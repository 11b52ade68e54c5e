"""The last reads without a sequence, as positions in a large file or in a family of small files.

The units of such a *space* are the file's chunks, or the family's files by ordinal.
"""

import itertools
from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass, field

from pinch.model.access import Access, Extent
from pinch.model.digest import BLOCKS_PER_CHUNK, CHUNK_BYTES, count_blocks, count_chunks
from pinch.model.manifest import File
from pinch.policy.predictors.base import Retention
from pinch.policy.predictors.paths import get_family

MAX_SAMPLE_COUNT = 64
MARGIN_SHARE = 1 / 4  # Of a region, on each side of its reads.
NEAR_BLOCKS = 2 * BLOCKS_PER_CHUNK
INTERLEAVED_COUNT = 3  # The arrays of one file that a loop may sweep in turn.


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
    samples: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=MAX_SAMPLE_COUNT))
    swept_units: range = range(0)  # From the lowest to the highest that a stream has followed.
    retained: dict[int, Retention] = field(default_factory=dict)  # By unit.

    def add_sample(self, access: Access) -> bool:
        """Return whether the read is near the last one, or near one of the last of its stream."""
        self.file = file = access.file
        position = file.ordinal if self.is_family else access.offset / CHUNK_BYTES
        own = (sample for sample in reversed(self.samples) if sample[1] == access.stream)
        others = *itertools.islice(own, INTERLEAVED_COUNT), *itertools.islice(reversed(self.samples), 1)
        is_near = any(abs(position - other) * self.unit_blocks <= NEAR_BLOCKS for other, _ in others)
        self.sample_count += 1
        self.samples.append((position, access.stream))
        if self.is_family:
            self.unit_blocks += (count_blocks(file.entry.size) - self.unit_blocks) / len(self.samples)
        return is_near or self.sample_count == 1

    def record_sweep(self, position: float) -> None:
        unit = max(int(position), 0)
        swept = self.swept_units or range(unit, unit + 1)
        self.swept_units = range(min(swept.start, unit), max(swept.stop, unit + 1))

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


def measure_travel(positions: list[float]) -> float:
    return sum(abs(later - earlier) for earlier, later in itertools.pairwise(positions))
