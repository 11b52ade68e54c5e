"""Totals of a trace of any length, and samples of it that are small enough to simulate."""

import math
from collections import deque
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from pinch.model.digest import BLOCK_SHIFT
from pinch.model.trace import Segment
from pinch.policy.simulator.baselines import iterate_belady_misses
from pinch.policy.simulator.workload import Read

MAX_SIMULATED_BLOCK_COUNT = 12_000
WINDOW_COUNT = 16
MAX_SAMPLED_KEY_COUNT = 200_000
MAX_HASH = (1 << 64) - 1

Keys = NDArray[np.uint64]


class FetchEstimate(NamedTuple):
    times: list[float]  # The compute time at which each sampled fetch is needed.
    blocks_per_time: int
    ratio: float  # Fetches for each distinct block.

    @property
    def block_count(self) -> int:
        return len(self.times) * self.blocks_per_time

    def get_link_stall(self, blocks_per_second: float, lead_blocks: int) -> float:
        """Return the stall time if only the link's rate matters, and prefetch is `lead_blocks` ahead."""
        use_times = deque([0.0], maxlen=max(lead_blocks // self.blocks_per_time, 2))
        arrival_time = stall_seconds = 0.0
        for time in self.times:
            arrival_time = max(arrival_time, use_times[0]) + self.blocks_per_time / blocks_per_second
            stall_seconds = max(stall_seconds, arrival_time - time)
            use_times.append(time + stall_seconds)
        return stall_seconds


def get_block_ranges(segment: Segment) -> tuple[Keys, NDArray[np.int64]]:
    """Return the first block index and the block count of each access."""
    offsets = np.asarray(segment.offsets, np.uint64)
    first_blocks = offsets >> np.uint64(BLOCK_SHIFT)
    last_blocks = (offsets + np.maximum(segment.lengths, 1) - 1) >> BLOCK_SHIFT
    return first_blocks, (last_blocks - first_blocks + 1).astype(np.int64)


def mix_bits(values: Keys) -> Keys:
    for multiplier in (0xBF58476D1CE4E5B9, 0x94D049BB133111EB):
        values = (values ^ values >> np.uint64(31)) * np.uint64(multiplier)
    return values ^ values >> np.uint64(31)


class TraceSample:
    """Keeps evenly spaced segments for the simulator, and all references to a random subset of the blocks.

    A cache that is smaller by the sampling rate misses as often on those references as the real cache does
    on the whole trace.
    """

    def __init__(self, segment_count: int) -> None:
        self.segment_count = 0
        self.read_count = 0
        self.compute_seconds = 0.0
        self.file_sizes: dict[bytes, int] = {}  # The files in the kept segments, by path.
        self._block_count = 0
        self._segment_stride = math.ceil(segment_count / WINDOW_COUNT)
        self._segments: list[Segment] = []
        self._keys = np.empty(0, np.uint64)
        self._times = np.empty(0)
        self._rate_shift = 0  # The sampling rate is 2 ** -shift.

    @property
    def is_whole(self) -> bool:
        """Whether `create_reads` returns every read."""
        return self._segment_stride == 1 and self._block_count <= MAX_SIMULATED_BLOCK_COUNT

    def add_segment(self, segment: Segment) -> None:
        if self.segment_count % self._segment_stride == 0:
            self._segments.append(segment)
            self.file_sizes.update(zip(segment.paths, segment.file_sizes, strict=True))
        self.segment_count += 1
        self.read_count += len(segment)
        times = self.compute_seconds + np.cumsum(segment.gaps_microseconds) / 1e6
        self.compute_seconds = float(times[-1])
        first_blocks, counts = get_block_ranges(segment)
        path_hashes = np.array([int.from_bytes(blake3(path).digest(8)) for path in segment.paths], np.uint64)
        starts = (
            path_hashes[segment.path_indexes] + first_blocks - (counts.cumsum() - counts).astype(np.uint64)
        )
        keys = mix_bits(starts.repeat(counts) + np.arange(counts.sum(), dtype=np.uint64))
        self._block_count += len(keys)
        is_sampled = keys <= MAX_HASH >> self._rate_shift
        self._keys = np.concatenate([self._keys, keys[is_sampled]])
        self._times = np.concatenate([self._times, times.repeat(counts)[is_sampled]])
        while len(self._keys) > MAX_SAMPLED_KEY_COUNT:
            self._rate_shift += 1
            is_sampled = self._keys <= MAX_HASH >> self._rate_shift
            self._keys, self._times = self._keys[is_sampled], self._times[is_sampled]

    def estimate_fetches(self, slot_count: int) -> FetchEstimate:
        """Assume optimal eviction."""
        keys = self._keys.tolist()
        indexes = list(iterate_belady_misses(keys, max(slot_count >> self._rate_shift, 1)))
        ratio = len(indexes) / len(set(keys)) if keys else 1
        return FetchEstimate(self._times[indexes].tolist(), 1 << self._rate_shift, ratio)

    def create_reads(self) -> list[Read]:
        """Return evenly spaced windows of the kept segments' reads."""
        reads = [
            Read(segment.paths[path_index], offset, length, gap / 1e6, stream)
            for segment in self._segments
            for path_index, stream, offset, length, gap in zip(*segment.get_columns(), strict=True)
        ]
        block_count = sum(int(get_block_ranges(segment)[1].sum()) for segment in self._segments)
        spacing = math.ceil(len(reads) / WINDOW_COUNT)
        window_length = spacing * MAX_SIMULATED_BLOCK_COUNT / block_count
        return [read for index, read in enumerate(reads) if index % spacing < window_length]
