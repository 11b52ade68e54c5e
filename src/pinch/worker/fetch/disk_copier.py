"""Copies blocks between the memory tier and the disk tier, in the agent or in a fetch process."""

import asyncio
import mmap
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future

import msgspec

from pinch.common.system.executor import FallbackExecutor
from pinch.model.digest import BLOCK_BYTES, DIGEST_BYTES, hash_block
from pinch.worker.fetch.block_file import BlockFile
from pinch.worker.ipc.arena import SlotWriter

DISK_THREAD_COUNT = 4
DISK_TIMEOUT_SECONDS = 10  # A disk that completes no operation for this long has hung.
BUFFER_BLOCKS = 8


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
        self._threads = FallbackExecutor(DISK_THREAD_COUNT)
        self._operations: set[Future[bool]] = set()  # Queued or running, even if abandoned.
        self._deadline = 0.0
        self._copy_lock = threading.Lock()
        self._buffers = threading.local()

    async def run_job(self, job: SpillJob | LoadJob) -> DiskResult:
        """On a hung disk, a spill fails, and a load returns digests that match no block."""
        offset = job.first_disk_slot * BLOCK_BYTES
        views = [self._arena.get_slot_view(slot) for slot in job.slots]
        if isinstance(job, SpillJob):  # A late write is harmless, since every load is verified.
            return DiskResult(await self._run_operation(self._file.write_views, views, offset))
        if not await self._run_operation(self._read_views, views, offset):
            with self._copy_lock:
                views.clear()  # The slots will be reused, so a late read must not reach them.
            return DiskResult(digests=[bytes(DIGEST_BYTES)] * len(job.slots))
        # In the thread, hashing would contend for the interpreter lock once per block.
        return DiskResult(
            digests=[hash_block(view[:length]) for view, length in zip(views, job.lengths, strict=True)]
        )

    def _read_views(self, views: list[memoryview], offset: int) -> bool:
        """Read through this thread's buffer, since a read that has entered the kernel cannot be cancelled."""
        if not hasattr(self._buffers, "view"):
            self._buffers.view = memoryview(
                mmap.mmap(-1, BUFFER_BLOCKS * BLOCK_BYTES)
            )  # Aligned for O_DIRECT.
        buffer: memoryview = self._buffers.view
        for start in range(0, len(views), BUFFER_BLOCKS):
            block_count = len(views[start : start + BUFFER_BLOCKS])
            self._file.read_views([buffer[: block_count * BLOCK_BYTES]], offset + start * BLOCK_BYTES)
            with self._copy_lock:
                for index, view in enumerate(views[start : start + BUFFER_BLOCKS]):
                    view[:] = buffer[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]
        return True

    async def _run_operation(
        self, function: Callable[[list[memoryview], int], bool], views: list[memoryview], offset: int
    ) -> bool:
        """Return the function's result, or False once the disk has hung."""
        if not self._operations:
            self._deadline = time.monotonic() + DISK_TIMEOUT_SECONDS
        elif time.monotonic() > self._deadline:
            return False
        operation = self._threads.submit(function, views, offset)
        self._operations.add(operation)
        operation.add_done_callback(self._end_operation)
        future = asyncio.wrap_future(operation)
        while not operation.done() and (seconds := self._deadline - time.monotonic()) > 0:
            await asyncio.wait([future], timeout=seconds)
        return not operation.cancel() and operation.done() and operation.result()

    def _end_operation(self, operation: Future[bool]) -> None:
        if not operation.cancelled():
            self._deadline = time.monotonic() + DISK_TIMEOUT_SECONDS
        self._operations.remove(operation)
