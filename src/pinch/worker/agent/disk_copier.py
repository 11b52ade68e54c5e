"""Moves extents between the memory tier and a scratch file, for private and shared agents.

The disk reads and writes the slots themselves. The event loop never waits for it, since it may hang.
"""

import asyncio
import contextlib
import functools
import itertools
import queue
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from pinch.common.system.resources import get_memory_limit
from pinch.common.system.threads import try_start_thread
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.ipc.slot_memory import SlotMemory, group_slots

DEMAND_THREAD_COUNT = 4
PREFETCH_THREAD_COUNT = 2  # On a slow disk, a demand waits behind their extents.
WRITE_THREAD_COUNT = 2
MAX_BATCH_BLOCKS = 64  # Smaller extents share a job.
# A buffered file is written back after this part of the memory limit.
WRITEBACK_DIVISOR, MIN_WRITEBACK_BLOCKS = 32, 128
MAX_WRITEBACK_BACKLOG = 5  # In such parts.
DISK_TIMEOUT_SECONDS = 10  # A disk that completes no operation for this long has hung.
CHECK_COUNT = 10  # The timeout counts checks, so that a suspension of the whole job does not expire it.


@dataclass(eq=False, slots=True)
class Job:
    block_count: int
    use_disk: Callable[[], object]  # It runs in a thread.
    on_end: Callable[[bool], None]  # Its argument is False if the disk has hung.
    may_abandon: Callable[[], bool] = lambda: True  # Called while `use_disk` hangs.
    start_time: float = field(default_factory=time.monotonic)


class Read(NamedTuple):
    slots: list[int]
    disk_slots: list[int]
    byte_count: int
    on_end: Callable[[list[bytes]], None]


class JobQueue:
    """Runs jobs in threads. While the disk hangs, every job ends at once."""

    def __init__(self, max_thread_count: int, record_job: Callable[[int, float], None]) -> None:
        self._record_job = record_job
        self._max_thread_count = max_thread_count
        self._thread_count = 0
        self._loop = asyncio.get_running_loop()
        self._queued_jobs: queue.SimpleQueue[Job] = queue.SimpleQueue()
        self._jobs: set[Job] = set()  # Queued or running, and not abandoned.
        self._idle_check_count = 0
        self._timer: asyncio.TimerHandle | None = None

    def add_job(self, job: Job) -> None:
        if self._idle_check_count >= CHECK_COUNT:
            self._loop.call_soon(job.on_end, False)
            return
        self._jobs.add(job)
        self._queued_jobs.put(job)
        if self._thread_count < min(len(self._jobs), self._max_thread_count):
            self._thread_count += try_start_thread(self._run_jobs)
        if not self._thread_count:  # The limit on processes allows none.
            self._run_job(self._queued_jobs.get())
        if self._timer is None:
            self._timer = self._loop.call_later(DISK_TIMEOUT_SECONDS / CHECK_COUNT, self._check_progress)

    def _run_jobs(self) -> None:
        while True:
            self._run_job(self._queued_jobs.get())

    def _run_job(self, job: Job) -> None:
        job.use_disk()
        self._loop.call_soon_threadsafe(self._end_job, job, time.monotonic())

    def _end_job(self, job: Job, end_time: float) -> None:
        self._idle_check_count = 0
        if job in self._jobs:
            self._jobs.remove(job)
            self._record_job(job.block_count, end_time - job.start_time)
            job.on_end(True)

    def _check_progress(self) -> None:
        self._timer = None
        if not self._jobs:
            return
        self._timer = self._loop.call_later(DISK_TIMEOUT_SECONDS / CHECK_COUNT, self._check_progress)
        self._idle_check_count += 1
        if self._idle_check_count >= CHECK_COUNT:
            queued_jobs = set()
            with contextlib.suppress(queue.Empty):
                while True:
                    queued_jobs.add(self._queued_jobs.get_nowait())
            for job in [job for job in self._jobs if job in queued_jobs or job.may_abandon()]:
                self._jobs.remove(job)
                self._record_job(job.block_count, DISK_TIMEOUT_SECONDS)
                job.on_end(False)


def list_operations(
    memory: SlotMemory, slots: list[int], disk_slots: list[int]
) -> list[tuple[list[memoryview], int]]:
    """Return the views of `slots` and the file offset for each run of adjacent `disk_slots`."""
    operations, index = [], 0
    for run in group_slots(disk_slots):
        operations.append((memory.get_views(slots[index : index + len(run)]), run.start * BLOCK_BYTES))
        index += len(run)
    return operations


class DiskCopier:
    def __init__(
        self,
        file: ScratchFile,
        memory: SlotMemory,
        record_job: Callable[[int, float], None] = lambda block_count, seconds: None,
    ) -> None:
        """`record_job` gets seconds that exclude the event loop's delay, which is not the disk's."""
        self._file = file
        self._memory = memory
        # A second mapping, which a hung read can be cut off from.
        self._read_memory: SlotMemory | None = None
        self._demands = JobQueue(DEMAND_THREAD_COUNT, record_job)
        self._prefetches = JobQueue(PREFETCH_THREAD_COUNT, record_job)
        self._writes = JobQueue(WRITE_THREAD_COUNT, record_job)
        limit_blocks = get_memory_limit() // BLOCK_BYTES if file.is_buffered else 0
        self._writeback_count = max(limit_blocks // WRITEBACK_DIVISOR, MIN_WRITEBACK_BLOCKS)
        self._written_count = self._submitted_count = 0  # In blocks. The latter have started their writeback.
        self._writebacks = JobQueue(1, record_job)
        self._batch: list[Read] = []  # The prefetches of this iteration of the event loop.
        self._batch_block_count = 0

    def write_slots(
        self, slots: list[int], disk_slots: list[int], on_end: Callable[[set[int]], None]
    ) -> None:
        """Pass the written `disk_slots` to `on_end`. A late write is harmless, since loads are verified."""
        operations = list_operations(self._memory, slots, disk_slots)
        results: list[bool] = []

        def end_write(has_ended: bool) -> None:
            runs = itertools.compress(group_slots(disk_slots), results if has_ended else ())
            on_end(set(itertools.chain.from_iterable(runs)))

        # While too much is unwritten, a write waits behind the writeback, and so meets a slow or hung disk.
        is_behind = (
            self._written_count - self._submitted_count > MAX_WRITEBACK_BACKLOG * self._writeback_count
        )
        (self._writebacks if is_behind else self._writes).add_job(
            Job(len(slots), lambda: results.extend(self._file.transfer_batch(operations, True)), end_write)
        )
        if self._file.is_buffered:
            self._written_count += len(slots)
            if self._written_count % self._writeback_count < len(slots):
                end_writeback = functools.partial(self._end_writeback, self._written_count)
                self._writebacks.add_job(Job(0, self._file.start_writeback, end_writeback))

    def _end_writeback(self, written_count: int, has_ended: bool) -> None:
        if has_ended:
            self._submitted_count = written_count

    def bypass_page_cache(self) -> None:
        self._file.bypass_page_cache()
        self._writes.add_job(Job(0, self._file.drop_cached_pages, lambda has_ended: None))

    def read_cached_slots(self, slots: list[int], disk_slots: list[int], byte_count: int) -> list[bytes]:
        """Like `read_slots`, but at once. Return no digests unless the page cache has all the blocks."""
        is_cached = all(
            self._file.read_views(views, offset, may_wait=False)
            for views, offset in list_operations(self._memory, slots, disk_slots)
        )
        return hash_slots(self._memory, slots, byte_count) if is_cached else []

    def read_slots(
        self,
        slots: list[int],
        disk_slots: list[int],
        byte_count: int,
        is_demand: bool,
        on_end: Callable[[list[bytes]], None],
    ) -> None:
        """Fill invalidated `slots`, and pass the digests of their first `byte_count` bytes to `on_end`.

        The caller compares them, which also detects an I/O error. On a hung disk they are empty.
        """
        read = Read(slots, disk_slots, byte_count, on_end)
        if is_demand:
            self._demands.add_job(self._create_read_job([read]))
            return
        if not self._batch:
            asyncio.get_running_loop().call_soon(self._start_batch)
        self._batch.append(read)
        self._batch_block_count += len(slots)
        if self._batch_block_count >= MAX_BATCH_BLOCKS:
            self._start_batch()

    def _start_batch(self) -> None:
        reads, self._batch, self._batch_block_count = self._batch, [], 0
        if reads:
            self._prefetches.add_job(self._create_read_job(reads))

    def _create_read_job(self, reads: list[Read]) -> Job:
        memory = self._read_memory = self._read_memory or self._memory.create_mapping()
        slots = [slot for read in reads for slot in read.slots]
        operations = list_operations(memory, slots, [slot for read in reads for slot in read.disk_slots])

        def end_reads(has_ended: bool) -> None:
            # In the thread, hashing would wait for the interpreter lock once for each block.
            is_readable = has_ended and memory is self._read_memory
            for slots, _, byte_count, on_end in reads:
                on_end(hash_slots(memory, slots, byte_count) if is_readable else [b""] * len(slots))

        read_batch = functools.partial(self._file.transfer_batch, operations, False)
        return Job(len(slots), read_batch, end_reads, functools.partial(self._detach_read, memory, slots))

    def _detach_read(self, memory: SlotMemory, slots: list[int]) -> bool:
        """Return whether a hung read into `memory` can no longer reach `slots`, which may then be reused.

        A read cannot be cancelled. It either has pinned the slots' pages, which are removed from the memory
        tier here, or it will fail to pin them through the revoked mapping.
        """
        if memory is self._read_memory:
            self._read_memory = None
        return memory.revoke_access() and self._memory.replace_pages(slots)


def hash_slots(memory: SlotMemory, slots: list[int], byte_count: int) -> list[bytes]:
    views = list(map(memory.get_slot_view, slots))
    views[-1] = views[-1][: byte_count - (len(slots) - 1) * BLOCK_BYTES]
    return list(map(hash_block, views))
