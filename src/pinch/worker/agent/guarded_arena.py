"""Keeps cache hits within --max-fetch."""

from collections.abc import Callable

from pinch.worker.ipc.arena import NO_KEY, ArenaWriter


class GuardedArena(ArenaWriter):
    """An arena that can withhold blocks from readers, so that reading one takes a demand.

    A hit does not ask the agent. That is harmless until more than the limit has been fetched.
    """

    def __init__(self, slot_count: int) -> None:
        super().__init__(slot_count)
        self._is_withheld: Callable[[int], bool] | None = None
        self._withheld_slots: dict[int, tuple[int, bytes, int]] = {}  # Key, seal and length.

    def set_guard(self, is_withheld: Callable[[int], bool] | None) -> None:
        """Withhold the present and future blocks whose keys satisfy `is_withheld`, and no others."""
        self._is_withheld = is_withheld
        for slot in range(self.slot_count):
            key = self._keys[slot + 1]
            if key == NO_KEY:
                self.review_slot(slot)
            elif is_withheld is not None and is_withheld(key):
                self.invalidate_slot(slot)
                self._withheld_slots[slot] = (key, *self.get_slot_seal(slot))

    def review_slot(self, slot: int) -> None:
        """Publish the slot's block if the guard no longer withholds it."""
        if block := self._withheld_slots.pop(slot, None):
            self.publish_slot(slot, *block)

    def publish_slot(self, slot: int, key: int, seal: bytes, length: int) -> None:
        if self._is_withheld is not None and self._is_withheld(key):
            self._withheld_slots[slot] = key, seal, length
        else:
            super().publish_slot(slot, key, seal, length)

    def invalidate_slot(self, slot: int) -> None:
        self._withheld_slots.pop(slot, None)
        super().invalidate_slot(slot)

    def get_slot_seal(self, slot: int) -> tuple[bytes, int]:
        block = self._withheld_slots.get(slot)
        return super().get_slot_seal(slot) if block is None else block[1:]
