"""Keeps cache hits within --max-fetch."""

from collections.abc import Sequence

from pinch.policy.scheduler.limit import UNLIMITED_BYTES, FetchLimits
from pinch.worker.ipc.arena import ArenaWriter


class GuardedArena(ArenaWriter):
    """An arena that can withhold blocks from readers, so that reading one takes a demand.

    A hit does not ask the agent. That is harmless until more than the limit has been fetched.
    """

    _limits = FetchLimits()
    _exceeded_indexes: tuple[int, ...] = ()  # In `_limits`.

    @property
    def is_guarded(self) -> bool:
        return bool(self._exceeded_indexes)

    def update_guard(self, limits: FetchLimits) -> None:
        """Show readers the first version's limit, and withhold exactly the blocks that `limits` require."""
        if limits:
            self.fetch_counters[0] = limits[0].read_blocks.size
            self.fetch_counters[1] = min(limits[0].max_bytes, UNLIMITED_BYTES)
            self.exact_read_flag[0] = not all(limit.allows_readahead for limit in limits)
        indexes = tuple([index for index, limit in enumerate(limits) if limit.is_exceeded])
        if indexes != self._exceeded_indexes:
            self._limits, self._exceeded_indexes = limits, indexes
            self.guard_flag[0] = bool(indexes)
            for slot in range(self.slot_count):
                if (key := self.get_key(slot)) is not None:
                    self.show_slots(key, [slot])

    def show_slots(self, first_key: int, slots: Sequence[int]) -> None:
        if not self._exceeded_indexes:
            super().show_slots(first_key, slots)
            return
        for key, slot in enumerate(slots, first_key):
            if self._limits.is_withheld(key):
                self.hide_slots([slot])
            else:
                super().show_slots(key, [slot])
