"""Keeps cache hits within --max-fetch."""

from collections.abc import Callable, Sequence

from pinch.worker.ipc.arena import ArenaWriter


class GuardedArena(ArenaWriter):
    """An arena that can withhold blocks from readers, so that reading one takes a demand.

    A hit does not ask the agent. That is harmless until more than the limit has been fetched.
    """

    _is_withheld: Callable[[int], bool] | None = None

    def set_guard(self, is_withheld: Callable[[int], bool] | None) -> None:
        """Withhold the present and future blocks whose keys satisfy `is_withheld`, and no others."""
        self._is_withheld = is_withheld
        self.guard_flag[0] = is_withheld is not None
        for slot in range(self.slot_count):
            self.review_slot(slot)

    def review_slot(self, slot: int) -> None:
        """Show or hide the slot's block, as the guard now requires."""
        if (key := self.get_key(slot)) is not None:
            self.show_slots(key, [slot])

    def show_slots(self, first_key: int, slots: Sequence[int]) -> None:
        if self._is_withheld is None:
            super().show_slots(first_key, slots)
            return
        for key, slot in enumerate(slots, first_key):
            if self._is_withheld(key):
                self.hide_slots([slot])
            else:
                super().show_slots(key, [slot])
