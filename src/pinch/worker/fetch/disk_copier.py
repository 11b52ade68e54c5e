"""Copies blocks between the memory tier and the disk tier, in the agent or in a fetch process."""

import asyncio
from concurrent.futures import ThreadPoolExecutor

import msgspec

from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.fetch.block_file import BlockFile
from pinch.worker.ipc.arena import SlotWriter

DISK_THREAD_COUNT = 4


class SpillJob(msgspec.Struct, tag=True, array_like=True, gc=False):
    """Write memory slots to adjacent disk slots."""

    first_disk_slot: int
    slots: list[int]


class LoadJob(msgspec.Struct, tag=True, array_like=True, gc=False):
    """Read adjacent disk slots into invalidated memory slots, and hash them."""

    first_disk_slot: int
    slots: list[int]
    lengths: list[int]


class DiskResult(msgspec.Struct, tag=True, array_like=True, gc=False):
    is_written: bool = False  # Of a spill.
    digests: list[bytes] = []  # Of a load, for each slot. The agent compares them with its seals.


class DiskCopier:
    def __init__(self, file: BlockFile, arena: SlotWriter) -> None:
        self._file = file
        self._arena = arena
        self._threads = ThreadPoolExecutor(DISK_THREAD_COUNT)

    async def run_job(self, job: SpillJob | LoadJob) -> DiskResult:
        loop, offset = asyncio.get_running_loop(), job.first_disk_slot * BLOCK_BYTES
        views = [self._arena.get_slot_view(slot) for slot in job.slots]
        if isinstance(job, SpillJob):
            is_written = await loop.run_in_executor(self._threads, self._file.write_views, views, offset)
            return DiskResult(is_written)
        await loop.run_in_executor(self._threads, self._file.read_views, views, offset)
        # In the thread, hashing would contend for the interpreter lock once per block.
        return DiskResult(
            digests=[hash_block(view[:length]) for view, length in zip(views, job.lengths, strict=True)]
        )
