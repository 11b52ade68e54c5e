"""Moves extents between the memory tier and a scratch file, for private and shared agents.

The disk reads and writes the slots themselves. The event loop never waits for it, since it may hang.
"""

import asyncio
import contextlib
import functools
import queue
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from pinch.common.system.threads import try_start_thread
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.ipc.slot_memory import SlotMemory, group_slots

DEMAND_THREAD_COUNT = 4
PREFETCH_THREAD_COUNT = 2  # On a slow disk, a demand waits behind their extents.
WRITE_THREAD_COUNT = 2
DISK_TIMEOUT_SECONDS = 10  # A disk that completes no operation for this long has hung.
CHECK_COUNT = 10  # The timeout counts checks, so that a suspension of the whole job does not expire it.


@dataclass(eq=False, slots=True)
class Job:
    use_disk: Callable[[], object]  # It runs in a thread.
    on_end: Callable[[bool], None]  # Its argument is False if the disk has hung.
    may_abandon: Callable[[], bool] = lambda: True  # Called while `use_disk` hangs.


class JobQueue:
    """Runs jobs in threads. While the disk hangs, every job ends at once."""

    def __init__(self, max_thread_count: int) -> None:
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
        self._loop.call_soon_threadsafe(self._end_job, job)

    def _end_job(self, job: Job) -> None:
        self._idle_check_count = 0
        if job in self._jobs:
            self._jobs.remove(job)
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
                job.on_end(False)


def iterate_transfers(
    memory: SlotMemory, slots: list[int], disk_slots: list[int]
) -> Iterator[tuple[range, list[memoryview]]]:
    """Yield each run of adjacent `disk_slots`, which one system call serves, with the views of its slots."""
    index = 0
    for run in group_slots(disk_slots):
        yield run, memory.get_views(slots[index : index + len(run)])
        index += len(run)


class DiskCopier:
    def __init__(self, file: ScratchFile, memory: SlotMemory) -> None:
        self._file = file
        self._memory = memory
        self._read_memory: SlotMemory | None = (
            None  # A second mapping, which a hung read can be cut off from.
        )
        self._demands = JobQueue(DEMAND_THREAD_COUNT)
        self._prefetches = JobQueue(PREFETCH_THREAD_COUNT)
        self._writes = JobQueue(WRITE_THREAD_COUNT)

    def write_slots(
        self, slots: list[int], disk_slots: list[int], on_end: Callable[[set[int]], None]
    ) -> None:
        """Pass the written `disk_slots` to `on_end`. A late write is harmless, since loads are verified."""
        transfers = list(iterate_transfers(self._memory, slots, disk_slots))
        written_slots: set[int] = set()

        def write_runs() -> None:
            for run, views in transfers:
                if self._file.write_views(views, run.start * BLOCK_BYTES):
                    written_slots.update(run)

        self._writes.add_job(Job(write_runs, lambda has_ended: on_end(written_slots if has_ended else set())))

    def bypass_page_cache(self) -> None:
        self._file.bypass_page_cache()
        self._writes.add_job(Job(self._file.drop_cached_pages, lambda has_ended: None))

    def read_cached_slots(self, slots: list[int], disk_slots: list[int], byte_count: int) -> list[bytes]:
        """Like `read_slots`, but at once. Return no digests unless the page cache has all the blocks."""
        is_cached = all(
            self._file.read_views(views, run.start * BLOCK_BYTES, may_wait=False)
            for run, views in iterate_transfers(self._memory, slots, disk_slots)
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
        memory = self._read_memory = self._read_memory or self._memory.create_mapping()
        transfers = list(iterate_transfers(memory, slots, disk_slots))

        def read_runs() -> None:
            for run, views in transfers:
                self._file.read_views(views, run.start * BLOCK_BYTES)

        def end_read(has_ended: bool) -> None:
            # In the thread, hashing would wait for the interpreter lock once for each block.
            is_readable = has_ended and memory is self._read_memory
            on_end(hash_slots(memory, slots, byte_count) if is_readable else [b""] * len(slots))

        may_abandon = functools.partial(self._detach_read, memory, slots)
        (self._demands if is_demand else self._prefetches).add_job(Job(read_runs, end_read, may_abandon))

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
