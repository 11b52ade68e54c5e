"""The disk tier of a private agent: block slots in a scratch file."""

from collections.abc import Sequence

from pinch.policy.scheduler.instructions import Load, Spill
from pinch.worker.fetch.disk_copier import LoadJob, SpillJob
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.ipc.arena import ArenaWriter


class DiskTier:
    def __init__(self, arena: ArenaWriter, processes: ProcessPool) -> None:
        self._arena = arena
        self._processes = processes
        self._digests: dict[int, tuple[bytes, int]] = {}

    async def spill_extents(self, spills: list[Spill]) -> list[tuple[range, bool]]:
        """Return the parts of the extents, and whether each was written."""
        disk_slots, slots, keys = sort_blocks(spills)
        for disk_slot, slot in zip(disk_slots, slots, strict=True):
            self._digests[disk_slot] = self._arena.get_digests([slot]), self._arena.get_byte_count([slot])
        written_slots = set((await self._processes.run_disk_job(SpillJob(disk_slots, slots))).written_slots)
        return [
            (range(key, key + 1), slot in written_slots) for key, slot in zip(keys, disk_slots, strict=True)
        ]

    async def load_extents(self, loads: list[Load]) -> list[tuple[range, bool]]:
        """Fill invalidated memory slots. Return the parts of the extents, and whether each was verified."""
        disk_slots, slots, keys = sort_blocks(loads)
        lengths = [self._digests[disk_slot][1] for disk_slot in disk_slots]
        digests = (await self._processes.run_disk_job(LoadJob(disk_slots, slots, lengths))).digests
        return [
            (range(key, key + 1), self._publish_block(key, slot, disk_slot, digest))
            for key, slot, disk_slot, digest in zip(keys, slots, disk_slots, digests, strict=True)
        ]

    def _publish_block(self, key: int, slot: int, disk_slot: int, digest: bytes) -> bool:
        """Show a loaded block to readers if `digest` is the one that it had when it was written."""
        expected_digest, length = self._digests[disk_slot]
        if digest != expected_digest:
            return False
        self._arena.publish_extent(key, [slot], digest, length)
        return True


def sort_blocks(extents: Sequence[Load | Spill]) -> tuple[list[int], list[int], list[int]]:
    """Return the disk slots, slots and keys, sorted so that adjacent disk slots share a system call."""
    rows = [
        row for extent in extents for row in zip(extent.disk_slots, extent.slots, extent.keys, strict=True)
    ]
    disk_slots, slots, keys = map(list, zip(*sorted(rows), strict=True))
    return disk_slots, slots, keys
