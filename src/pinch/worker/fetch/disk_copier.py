"""Copies blocks between the memory tier and the disk tier, in the agent or in a fetch process."""

import asyncio
import mmap
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future

import msgspec

from pinch.common.system.executor import FallbackExecutor
from pinch.model.digest import BLOCK_BYTES, DIGEST_BYTES, hash_block
from pinch.worker.fetch.block_file import BlockFile
from pinch.worker.ipc.slot_memory import SlotMemory

DISK_THREAD_COUNT = 4
DISK_TIMEOUT_SECONDS = 10  # A disk that completes no operation for this long has hung.
BUFFER_BLOCKS = 8


class SpillJob(msgspec.Struct, tag=True, array_like=True, gc=False):
    """Write memory slots to disk slots."""

    disk_slots: list[int]
    slots: list[int]


class LoadJob(msgspec.Struct, tag=True, array_like=True, gc=False):
    """Read disk slots into invalidated memory slots, and hash them."""

    disk_slots: list[int]
    slots: list[int]
    lengths: list[int]


class DiskResult(msgspec.Struct, tag=True, array_like=True, gc=False):
    written_slots: list[int] = []  # Of a spill: the disk slots that it has written.
    digests: list[bytes] = []  # Of a load, for each slot. The agent compares them with its seals.


def group_adjacent_slots(slots: list[int], max_count: int) -> Iterator[slice]:
    """Yield the parts of `slots` that one system call can serve."""
    start = 0
    for index in range(1, len(slots) + 1):
        if index == len(slots) or slots[index] != slots[index - 1] + 1 or index - start == max_count:
            yield slice(start, index)
            start = index


class DiskCopier:
    """A job is one call in a thread however scattered its slots are, since that costs more than a read."""

    def __init__(self, file: BlockFile, memory: SlotMemory) -> None:
        self._file = file
        self._memory = memory
        self._threads = FallbackExecutor(DISK_THREAD_COUNT)
        self._operations: set[Future[None]] = set()  # Queued or running, even if abandoned.
        self._deadline = 0.0
        self._copy_lock = threading.Lock()
        self._buffers = threading.local()

    async def run_job(self, job: SpillJob | LoadJob) -> DiskResult:
        """On a hung disk, a spill fails, and a load returns digests that match no block."""
        views = [self._memory.get_slot_view(slot) for slot in job.slots]
        if isinstance(job, SpillJob):  # A late write is harmless, since every load is verified.
            written_slots: list[int] = []
            has_ended = await self._run_operation(self._write_views, views, job.disk_slots, written_slots)
            return DiskResult(written_slots if has_ended else [])
        if not await self._run_operation(self._read_views, views, job.disk_slots):
            with self._copy_lock:
                views.clear()  # The slots will be reused, so a late read must not reach them.
            return DiskResult(digests=[bytes(DIGEST_BYTES)] * len(job.slots))
        # In the thread, hashing would contend for the interpreter lock once per block.
        return DiskResult(
            digests=[hash_block(view[:length]) for view, length in zip(views, job.lengths, strict=True)]
        )

    def _write_views(self, views: list[memoryview], disk_slots: list[int], written_slots: list[int]) -> None:
        for part in group_adjacent_slots(disk_slots, len(disk_slots)):
            if self._file.write_views(views[part], disk_slots[part.start] * BLOCK_BYTES):
                written_slots += disk_slots[part]

    def _read_views(self, views: list[memoryview], disk_slots: list[int]) -> None:
        """Read through this thread's buffer, since a read that has entered the kernel cannot be cancelled."""
        if not hasattr(self._buffers, "view"):
            self._buffers.view = memoryview(
                mmap.mmap(-1, BUFFER_BLOCKS * BLOCK_BYTES)
            )  # Aligned for O_DIRECT.
        buffer: memoryview = self._buffers.view
        for part in group_adjacent_slots(disk_slots, BUFFER_BLOCKS):
            length = (part.stop - part.start) * BLOCK_BYTES
            self._file.read_views([buffer[:length]], disk_slots[part.start] * BLOCK_BYTES)
            with self._copy_lock:
                for index, view in enumerate(views[part]):
                    view[:] = buffer[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]

    async def _run_operation(self, function: Callable[..., None], *arguments: object) -> bool:
        """Return whether the function has ended, or False once the disk has hung."""
        if not self._operations:
            self._deadline = time.monotonic() + DISK_TIMEOUT_SECONDS
        elif time.monotonic() > self._deadline:
            return False
        operation = self._threads.submit(function, *arguments)
        self._operations.add(operation)
        operation.add_done_callback(self._end_operation)
        future = asyncio.wrap_future(operation)
        while not operation.done() and (seconds := self._deadline - time.monotonic()) > 0:
            await asyncio.wait([future], timeout=seconds)
        return not operation.cancel() and operation.done() and operation.result() is None

    def _end_operation(self, operation: Future[None]) -> None:
        if not operation.cancelled():
            self._deadline = time.monotonic() + DISK_TIMEOUT_SECONDS
        self._operations.remove(operation)
