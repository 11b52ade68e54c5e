"""The LRU cache that simulations compare the scheduler with."""

import heapq
from collections import OrderedDict

from pinch.model.access import get_block_keys
from pinch.model.manifest import Manifest
from pinch.policy.simulator.baselines import get_read_keys
from pinch.policy.simulator.link import Link, LinkProfile
from pinch.policy.simulator.simulation import Result
from pinch.policy.simulator.workload import Read

READAHEAD_BLOCKS = 128
UNPACED_IN_FLIGHT_BLOCKS = 400


class LruSimulation:
    """An LRU cache that fetches on demand in units of `unit_blocks`, with an optional naive prefetcher."""

    def __init__(self, manifest: Manifest, capacity: int, profile: LinkProfile, unit_blocks: int = 1) -> None:
        self._manifest = manifest
        self._capacity = capacity
        self._unit_blocks = unit_blocks
        self._link = Link(profile)
        self._arrivals: OrderedDict[int, float] = OrderedDict()
        self._unread: set[int] = set()
        self._result = Result()

    def run(self, reads: list[Read], has_readahead: bool = False, is_replayed: bool = False) -> Result:
        """Readahead follows a sequential read. Replay fetches the sequence as fast as the link allows."""
        result, now = self._result, 0.0
        ranges = get_read_keys(self._manifest, reads)
        replay_keys = iter([key for keys in ranges for key in keys] if is_replayed else [])
        replay_times = [0.0] * UNPACED_IN_FLIGHT_BLOCKS
        previous = range(0)
        for read, keys in zip(reads, ranges, strict=True):
            now += read.gap_seconds
            result.compute_seconds += read.gap_seconds
            while replay_times[0] <= now and (key := next(replay_keys, None)) is not None:
                if key not in self._arrivals:
                    heapq.heapreplace(replay_times, self._fetch_block(key, replay_times[0], is_prefetch=True))
            if not keys:
                continue
            file = self._manifest.find_file(read.path)
            assert file is not None
            end_key = get_block_keys(file.ordinal, 0, file.entry.size).stop
            arrival = max(self._fetch_block(key, now, is_prefetch=False) for key in keys)
            ahead = READAHEAD_BLOCKS if has_readahead and keys[0] - 1 in previous else 0
            unit = self._unit_blocks
            for key in range(keys[0] // unit * unit, min(-(-keys.stop // unit) * unit + ahead, end_key)):
                if key not in self._arrivals:
                    self._fetch_block(key, now, is_prefetch=True)
            previous = keys
            result.read_count += 1
            result.miss_count += arrival > now
            result.stall_seconds += max(arrival - now, 0)
            now = max(now, arrival)
        return result

    def _fetch_block(self, key: int, now: float, is_prefetch: bool) -> float:
        if key not in self._arrivals:
            self._arrivals[key] = self._link.send_block(key, now)
            self._result.fetched_blocks += 1
            if is_prefetch:
                self._unread.add(key)
                self._result.unused_blocks += 1
            if len(self._arrivals) > self._capacity:
                self._unread.discard(self._arrivals.popitem(last=False)[0])
        elif not is_prefetch and key in self._unread:
            self._unread.remove(key)
            self._result.unused_blocks -= 1
        self._arrivals.move_to_end(key)
        return self._arrivals[key]
