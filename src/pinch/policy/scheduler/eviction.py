"""The eviction order of one tier."""

import heapq
from collections import OrderedDict
from dataclasses import dataclass

from pinch.policy.scheduler.masks import BlockQueue, get_frame_mask, take_blocks

SERIAL_BITS = 48
SERIAL_MASK = (1 << SERIAL_BITS) - 1
MAX_MERGE_DISTANCE_BLOCKS = 256
CONTINUATION_DISTANCE_MULTIPLE = 4  # The blocks of a scan stay together while other threads read theirs.
MIN_FRAMED_CAPACITY = 512  # A tier of this size evicts a little more than it must to free whole frames.
RECENT, FREQUENT, PREDICTED, REDUNDANT, PASSED = range(5)


@dataclass(slots=True, eq=False)
class Group:
    """Blocks of one chunk that share a position in the order, so that they move to disk as one extent."""

    chunk_id: int
    mask: int
    kind: int
    next_use: int | None
    serial: int  # The blocks that the queue had received before it.


class EvictionQueue:
    """Evictable blocks: redundant ones, unpredicted ones under ARC, and then the farthest predicted use.

    ARC keeps blocks that were read once apart from those read again, so a scan cannot flush a hot set.
    It moves the boundary between the two lists towards the one whose evicted blocks are missed.
    Before ARC's come the blocks that a repeated sweep has passed, newest first, as it needs those last.
    """

    def __init__(self, capacity: int) -> None:
        self.block_count = 0
        self._capacity = capacity
        self._merge_distance = min(capacity // 8, MAX_MERGE_DISTANCE_BLOCKS)
        self._recent_target = capacity / 2
        self._serial = 0
        self._chunk_groups: dict[int, list[Group]] = {}
        # These two are indexed by kind, and the groups of a kind by serial.
        self._groups: tuple[dict[int, Group], ...] = tuple(OrderedDict() for _ in range(PASSED + 1))
        self._block_counts = [0] * (PASSED + 1)
        self._ghosts = BlockQueue(), BlockQueue()
        # Items are -next_use << SERIAL_BITS | serial, since tuples slow garbage collection. Some are stale.
        self._heap: list[int] = []

    @property
    def unpredicted_count(self) -> int:
        return self.block_count - self._block_counts[PREDICTED]

    def add_blocks(self, chunk_id: int, mask: int, kind: int, next_use: int | None = None) -> None:
        count, serial = mask.bit_count(), self._serial
        self._serial += count
        self.block_count += count
        self._block_counts[kind] += count
        groups = self._chunk_groups.setdefault(chunk_id, [])
        if groups and (last := groups[-1]).kind == kind:
            distance = serial - last.serial if next_use is None else abs(next_use - (last.next_use or 0))
            if distance < self._merge_distance * (
                CONTINUATION_DISTANCE_MULTIPLE if last.mask << 1 & mask else 1
            ):
                last.mask |= mask
                return
        group = self._groups[kind][serial] = Group(chunk_id, mask, kind, next_use, serial)
        groups.append(group)
        if next_use is not None:
            heapq.heappush(self._heap, -next_use << SERIAL_BITS | serial)
            if len(self._heap) > 2 * len(predicted := self._groups[PREDICTED]) + 64:
                self._heap = [item for item in self._heap if item & SERIAL_MASK in predicted]
                heapq.heapify(self._heap)

    def remove_blocks(self, chunk_id: int, mask: int) -> None:
        """All of `mask` must be present."""
        for group in self._chunk_groups[chunk_id][::-1]:
            if common := group.mask & mask:
                self._shrink_group(group, common)
                if not (mask := mask ^ common):
                    return

    def get_victim(self) -> Group:
        recent_count, frequent_count, _, redundant_count, passed_count = self._block_counts
        if redundant_count:
            return next(iter(self._groups[REDUNDANT].values()))
        if passed_count:
            return next(reversed(self._groups[PASSED].values()))
        if recent_count and (
            not frequent_count
            or recent_count * self._capacity > self._recent_target * (recent_count + frequent_count)
        ):
            return next(iter(self._groups[RECENT].values()))
        if frequent_count:
            return next(iter(self._groups[FREQUENT].values()))
        while (group := self._groups[PREDICTED].get(self._heap[0] & SERIAL_MASK)) is None:
            heapq.heappop(self._heap)
        return group

    def evict_blocks(self, victim: Group, max_count: int) -> int:
        """Remove blocks of the result of `get_victim`, and return their mask."""
        mask = take_blocks(victim.mask, max_count)
        if mask != victim.mask and self._capacity >= MIN_FRAMED_CAPACITY:
            mask = victim.mask & get_frame_mask(mask)
        if victim.kind < PREDICTED:
            self._ghosts[victim.kind].add_blocks(victim.chunk_id, mask)
            self._ghosts[victim.kind].truncate(self._capacity // 2)
        self._shrink_group(victim, mask)
        return mask

    def record_miss(self, chunk_id: int, mask: int) -> int:
        """Adapt to a read of blocks that are not in the tier. Return those that were evicted recently."""
        recent = self._ghosts[RECENT].remove_blocks(chunk_id, mask)
        frequent = self._ghosts[FREQUENT].remove_blocks(chunk_id, mask)
        if recent or frequent:
            target = self._recent_target + recent.bit_count() - frequent.bit_count()
            self._recent_target = min(max(target, self._capacity / 16), self._capacity)
        return recent | frequent

    def _shrink_group(self, group: Group, mask: int) -> None:
        count = mask.bit_count()
        self.block_count -= count
        self._block_counts[group.kind] -= count
        group.mask ^= mask
        if not group.mask:
            del self._groups[group.kind][group.serial]
            groups = self._chunk_groups[group.chunk_id]
            groups.remove(group)
            if not groups:
                del self._chunk_groups[group.chunk_id]
