"""The state of one chunk's blocks, as masks."""

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.masks import list_runs
from pinch.policy.scheduler.waste import SourceStatistics


class SlotMap(list[int]):
    """The slots of the blocks in `mask`, in the blocks' order. Adjacent blocks are a slice."""

    __slots__ = ("mask",)

    def __init__(self) -> None:
        self.mask = 0

    def get_slots(self, run: int) -> list[int]:
        start = (self.mask & (run & -run) - 1).bit_count()
        return self[start : start + run.bit_count()]

    def find_blocks(self, min_slot: int) -> int:
        """Return the blocks whose slot is at least `min_slot`."""
        if min(self) >= min_slot:
            return self.mask
        indexes = (index for index in range(self.mask.bit_length()) if self.mask >> index & 1)
        return sum(1 << index for index, slot in zip(indexes, self, strict=True) if slot >= min_slot)

    def add_slots(self, run: int, slots: list[int]) -> None:
        start = (self.mask & (run & -run) - 1).bit_count()
        self[start:start] = slots
        self.mask |= run

    def pop_slots(self, mask: int) -> list[int]:
        slots: list[int] = []
        for run in list_runs(mask):
            start = (self.mask & (run & -run) - 1).bit_count()
            stop = start + run.bit_count()
            slots += self[start:stop]
            del self[start:stop]
            self.mask ^= run
        return slots


class ChunkState:
    __slots__ = (
        "_extra_pins",
        "_held",
        "disk",
        "fetched",
        "frequent",
        "id",
        "in_flight",
        "loading",
        "memory",
        "padding",
        "passed",
        "pinned",
        "planned",
        "preloaded",
        "recent",
        "refetched",
        "returned",
        "sources",
        "spilling",
        "unread",
    )

    def __init__(self, chunk_id: int) -> None:
        self.id = chunk_id
        self.memory = SlotMap()  # Resident and in flight.
        self.disk = SlotMap()  # Written and being written. A loaded block keeps its disk slot as a copy.
        self.in_flight = 0  # To memory.
        self.loading = 0  # In flight from disk.
        self.spilling = 0
        self.pinned = 0  # The union of `recent` and `_held`.
        self.recent = 0  # Among the last blocks read.
        self.fetched = 0  # They have arrived from the network since their last prefetch.
        self.padding = 0, 0  # The bit of a block that is shorter than its slot, and the difference in bytes.
        self._held = 0  # By a request or a plan.
        self.unread = 0  # Prefetched, and not read since.
        self.sources: tuple[tuple[SourceStatistics, int], ...] = ()  # Who prefetched which of `unread`.
        self.preloaded = 0  # Loaded from disk for a plan, and not read since.
        self.frequent = 0  # Read again while cached, or soon after an eviction.
        self.planned = 0  # They had a use in a plan when they last entered an eviction queue.
        self.passed = 0  # By a repeated sweep, and not read since.
        self.refetched = 0  # Unread, and counted as avoidable fetches at their prefetch.
        self.returned = 0  # Read, evicted from both tiers, and soon fetched again.
        self._extra_pins: tuple[int, ...] = ()  # Item i has bit i of each block's pin count less one.

    @property
    def evictable(self) -> int:
        return self.memory.mask & ~(self.pinned | self.in_flight | self.spilling)

    @property
    def reread(self) -> int:
        """The blocks whose read needs no transfer, and would need none without a prefetch."""
        return self.memory.mask & ~(self.unread | self.preloaded)

    def count_unused_bytes(self, mask: int) -> int:
        """Return the bytes of `mask` that a prefetch has transferred and no read has used."""
        mask &= self.unread & self.fetched
        return mask.bit_count() * BLOCK_BYTES - (self.padding[1] if mask & self.padding[0] else 0)

    def add_pins(self, mask: int) -> None:
        carry = self._held & mask
        self._held |= mask
        self.pinned |= mask
        if carry:
            planes = []
            for plane in self._extra_pins:
                planes.append(plane ^ carry)
                carry &= plane
            self._extra_pins = (*planes, carry) if carry else tuple(planes)

    def remove_pins(self, mask: int) -> int:
        """Return the blocks that are no longer pinned."""
        borrow = 0
        for plane in self._extra_pins:
            borrow |= plane & mask
        if borrow:
            mask ^= borrow
            planes = []
            for plane in self._extra_pins:
                planes.append(plane ^ borrow)
                borrow &= ~plane
            self._extra_pins = tuple(planes if planes[-1] else planes[:-1])
        self._held ^= mask
        self.pinned = self._held | self.recent
        return mask & ~self.recent

    def remove_recent(self, mask: int) -> int:
        """Return the blocks that are no longer pinned."""
        self.recent ^= mask
        self.pinned = self._held | self.recent
        return mask & ~self._held

    def add_unread(self, mask: int, source: SourceStatistics) -> None:
        sources, own = [], mask
        for other, prefetched in self.sources:
            if other is source:
                own |= prefetched
            elif prefetched := prefetched & self.unread:
                sources.append((other, prefetched))
        self.sources = (*sources, (source, own))
        self.unread |= mask
        self.fetched &= ~mask
