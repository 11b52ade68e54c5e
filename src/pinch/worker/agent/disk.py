"""The disk tier of a private agent: block slots in a scratch file."""

import asyncio

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.instructions import Load, Spill
from pinch.worker.agent.scratch import ScratchFile
from pinch.worker.fetch.disk_copier import DiskCopier, DiskResult, LoadJob, SpillJob
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.ipc.arena import ArenaWriter


class DiskTier:
    def __init__(self, file: ScratchFile, arena: ArenaWriter, processes: ProcessPool) -> None:
        self._arena = arena
        self._processes = processes
        self._seals: dict[int, tuple[bytes, int]] = {}
        self._copier = DiskCopier(file, arena)

    async def write_blocks(self, spills: list[Spill]) -> list[bool]:
        """Write blocks to adjacent disk slots, and return whether each was written."""
        for spill in spills:
            self._seals[spill.disk_slot] = self._arena.get_slot_seal(spill.slot)
        return await self._run_job(SpillJob(spills[0].disk_slot, [spill.slot for spill in spills]))

    async def load_blocks(self, loads: list[Load]) -> list[bool]:
        """Read adjacent disk slots, publish the blocks that match their digests, and return which do."""
        blocks = [(load.key, *self._seals.pop(load.disk_slot)) for load in loads]
        successes = await self._run_job(LoadJob(loads[0].disk_slot, [load.slot for load in loads], blocks))
        for load, block, is_verified in zip(loads, blocks, successes, strict=True):
            if is_verified:
                self._arena.publish_slot(load.slot, *block)
        self._processes.record_bytes(len(loads) * BLOCK_BYTES)
        return successes

    async def _run_job(self, job: SpillJob | LoadJob) -> list[bool]:
        while (process := self._processes.choose_idle_process()) is not None:
            future: asyncio.Future[DiskResult | None] = asyncio.get_running_loop().create_future()
            process.submit_job(job, future.set_result)
            if (result := await future) is not None:
                return result.successes
        return (await self._copier.run_job(job)).successes
