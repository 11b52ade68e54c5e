"""The eviction order of one tier."""

import heapq
from collections import OrderedDict
from typing import Any

KEY_BITS = 64
KEY_MASK = (1 << KEY_BITS) - 1


class EvictionQueue:
    """Evictable blocks: first the unpredicted ones under ARC, then the farthest predicted use first.

    ARC keeps blocks that were read once apart from those read again, so a scan cannot flush a hot set.
    It moves the boundary between the two lists towards the one whose evicted keys are missed.
    """

    def __init__(self, capacity: int) -> None:
        self._capacity = capacity
        self._recent_target = capacity / 2
        # Both are indexed by is_frequent.
        self._lists: tuple[OrderedDict[int, None], ...] = (OrderedDict(), OrderedDict())
        self._ghosts: tuple[OrderedDict[int, None], ...] = (OrderedDict(), OrderedDict())
        self._next_uses: dict[int, int] = {}
        # Items are -next_use << KEY_BITS | key, since tuples load the garbage collector. Some are stale.
        self._heap: list[int] = []
        self._containers: tuple[dict[int, Any], ...] = (*self._lists, self._next_uses)

    def __len__(self) -> int:
        return self.unpredicted_count + len(self._next_uses)

    @property
    def unpredicted_count(self) -> int:
        return len(self._lists[0]) + len(self._lists[1])

    def add(self, key: int, next_use: int | None, is_frequent: bool) -> None:
        if next_use is None:
            self._lists[is_frequent][key] = None
            return
        self._next_uses[key] = next_use
        heapq.heappush(self._heap, -next_use << KEY_BITS | key)
        if len(self._heap) > 2 * len(self._next_uses) + 64:
            self._heap = [-use << KEY_BITS | other for other, use in self._next_uses.items()]
            heapq.heapify(self._heap)

    def discard(self, key: int) -> bool:
        """Remove `key` and return whether it was present."""
        for container in self._containers:
            if key in container:
                del container[key]
                return True
        return False

    def get_victim(self) -> tuple[int, int | None]:
        """Return the key that `evict` would remove, and its next use."""
        recent, frequent = self._lists
        if recent and (
            not frequent or len(recent) * self._capacity > self._recent_target * self.unpredicted_count
        ):
            return next(iter(recent)), None
        if frequent:
            return next(iter(frequent)), None
        while self._next_uses.get(key := self._heap[0] & KEY_MASK) != -(self._heap[0] >> KEY_BITS):
            heapq.heappop(self._heap)
        return key, self._next_uses[key]

    def evict(self) -> tuple[int, int | None]:
        key, next_use = self.get_victim()
        if next_use is None:
            ghosts = self._ghosts[key in self._lists[1]]
            ghosts[key] = None
            if len(ghosts) > self._capacity // 2:
                ghosts.popitem(last=False)
        self.discard(key)
        return key, next_use

    def record_miss(self, key: int) -> bool:
        """Adapt to a read of a block that is not in the tier. Return whether it was evicted recently."""
        for ghosts, step in zip(self._ghosts, (1, -1), strict=True):
            if key in ghosts:
                del ghosts[key]
                self._recent_target = min(
                    max(self._recent_target + step, self._capacity / 16), self._capacity
                )
                return True
        return False
