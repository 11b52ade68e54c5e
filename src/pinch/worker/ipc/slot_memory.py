"""The bytes of the memory tier: one slot for each block, in a file that every process of a run maps."""

import contextlib
import errno
import mmap
import os
from collections.abc import Sequence

from pinch.common.system.linux import create_memory_file, protect_mapping
from pinch.model.digest import BLOCK_SHIFT

MADV_POPULATE_WRITE = 23  # Linux 5.14.


def group_slots(slots: Sequence[int]) -> list[range]:
    """Return the distinct `slots`, in the same order, as runs of adjacent slots."""
    if not slots:
        return []
    start, last = slots[0], slots[-1]
    if last - start == len(slots) - 1 and (last - start < 2 or slots == sorted(slots)):
        return [range(start, last + 1)]
    runs, stop = [], start
    for slot in slots:
        if slot != stop:
            runs.append(range(start, stop))
            start = slot
        stop = slot + 1
    runs.append(range(start, stop))
    return runs


class SlotMemory:
    def __init__(self, descriptor: int, slot_count: int, access: int = mmap.ACCESS_WRITE) -> None:
        self.descriptor = descriptor
        self.slot_count = slot_count
        self.mapping = mmap.mmap(descriptor, 0, access=access)
        self.view = memoryview(self.mapping)
        self._is_populated = bytearray(slot_count if access == mmap.ACCESS_WRITE else 0)

    def get_slot_view(self, slot: int) -> memoryview:
        return self.view[slot << BLOCK_SHIFT : (slot + 1) << BLOCK_SHIFT]

    def get_views(self, slots: Sequence[int]) -> list[memoryview]:
        """Return one view for each run of adjacent slots."""
        if 0 < len(slots) <= 2 and slots[-1] - slots[0] == len(slots) - 1:
            return [self.view[slots[0] << BLOCK_SHIFT : slots[-1] + 1 << BLOCK_SHIFT]]
        return [self.view[run.start << BLOCK_SHIFT : run.stop << BLOCK_SHIFT] for run in group_slots(slots)]

    def prepare_slots(self, slots: Sequence[int]) -> None:
        """Map the pages of slots that this process is about to write, to avoid a fault for each page."""
        for run in () if all(map(self._is_populated.__getitem__, slots)) else group_slots(slots):
            if self._is_populated.find(0, run.start, run.stop) >= 0:
                self._is_populated[run.start : run.stop] = b"\1" * len(run)
                self._advise(MADV_POPULATE_WRITE, run)

    def release_slots(self, slots: Sequence[int]) -> None:
        """Free the memory of invalidated slots that nothing writes."""
        for run in group_slots(sorted(slots)):
            self._is_populated[run.start : run.stop] = bytes(len(run))
            self._advise(mmap.MADV_REMOVE, run)

    def replace_pages(self, slots: Sequence[int]) -> bool:
        """Like `release_slots`, and return whether none of the slots' old pages remains in the file."""
        self.release_slots(slots)
        for run in group_slots(slots):
            try:
                if (
                    os.lseek(self.descriptor, run.start << BLOCK_SHIFT, os.SEEK_DATA)
                    < run.stop << BLOCK_SHIFT
                ):
                    return False
            except OSError as error:
                if error.errno != errno.ENXIO:  # Only a hole follows.
                    return False
        return True

    def create_mapping(self) -> "SlotMemory":
        return SlotMemory(self.descriptor, self.slot_count)

    def revoke_access(self) -> bool:
        """Make every later access through this mapping fail. Return whether that has succeeded."""
        try:
            protect_mapping(self.mapping)
        except OSError:
            return False
        return True

    def get_allocated_bytes(self) -> int:
        return os.fstat(self.descriptor).st_blocks * 512

    def _advise(self, advice: int, run: range) -> None:
        with contextlib.suppress(OSError):  # An old kernel or a sandbox may lack `advice`.
            self.mapping.madvise(advice, run.start << BLOCK_SHIFT, len(run) << BLOCK_SHIFT)


def create_slot_memory(slot_count: int) -> SlotMemory:
    descriptor = create_memory_file("pinch-cache")
    os.ftruncate(descriptor, slot_count << BLOCK_SHIFT)
    return SlotMemory(descriptor, slot_count)
