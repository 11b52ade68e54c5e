"""The disk tier of a private agent: block slots in a scratch file."""

from pinch.policy.scheduler.instructions import Load, Spill
from pinch.worker.fetch.disk_copier import LoadJob, SpillJob
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.ipc.arena import ArenaWriter, create_seal


class DiskTier:
    def __init__(self, arena: ArenaWriter, processes: ProcessPool) -> None:
        self._arena = arena
        self._processes = processes
        self._seals: dict[int, tuple[bytes, int]] = {}

    async def write_blocks(self, spills: list[Spill]) -> list[int]:
        """Return the disk slots that were written."""
        for spill in spills:
            self._seals[spill.disk_slot] = self._arena.get_slot_seal(spill.slot)
        job = SpillJob([spill.disk_slot for spill in spills], [spill.slot for spill in spills])
        return (await self._processes.run_disk_job(job)).written_slots

    async def read_blocks(self, loads: list[Load]) -> list[bytes]:
        """Read disk slots into invalidated memory slots, and return the digests of what was read."""
        lengths = [self._seals[load.disk_slot][1] for load in loads]
        job = LoadJob([load.disk_slot for load in loads], [load.slot for load in loads], lengths)
        return (await self._processes.run_disk_job(job)).digests

    def publish_block(self, load: Load, digest: bytes) -> bool:
        """Show a loaded block to readers if `digest` is the one that it had when it was written."""
        seal, length = self._seals[load.disk_slot]
        if create_seal(load.key, digest) != seal:
            return False
        self._arena.publish_slot(load.slot, load.key, seal, length)
        return True
