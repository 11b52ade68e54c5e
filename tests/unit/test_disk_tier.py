"""What readers and the scheduler get from the disk tier, also if its file is damaged or truncated."""

import asyncio
import mmap
import os
from unittest.mock import Mock

import pytest

from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.policy.scheduler.instructions import Load, Spill
from pinch.worker.agent import scratch_file
from pinch.worker.agent.disk import DiskTier
from pinch.worker.agent.guarded_arena import GuardedArena
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.ipc.arena import ArenaReader, DiskReader
from tests.support.trees import create_random_bytes
from tests.support.waiting import TIMEOUT_SECONDS

MIB = 1 << 20
SLOT_COUNT = 8
CONTENT = create_random_bytes(3 * BLOCK_BYTES + 100, 1)
BLOCKS = [CONTENT[start : start + BLOCK_BYTES] for start in range(0, len(CONTENT), BLOCK_BYTES)]
DISK_SLOTS = [1, 2, 3, 6]


class Worker:
    def __init__(self, directory, is_buffered):
        self.file = ScratchFile(directory, SLOT_COUNT * BLOCK_BYTES, is_buffered)
        self.arena, self.scheduler, self._step = GuardedArena(SLOT_COUNT), Mock(), asyncio.Event()
        self.tier = DiskTier(self.file, SLOT_COUNT, self.arena, self.scheduler, self._step.set)
        disk = DiskReader(*self.tier.reader_descriptors, SLOT_COUNT) if is_buffered else None
        self._reader = ArenaReader(*self.arena.descriptors, SLOT_COUNT, disk)

    async def wait_for_step(self):
        await asyncio.wait_for(self._step.wait(), TIMEOUT_SECONDS)
        self._step.clear()

    async def spill_content(self):
        slots = list(range(len(BLOCKS)))
        for slot, block in enumerate(BLOCKS):
            self.arena.memory.get_slot_view(slot)[: len(block)] = block
        self.arena.publish_extent(0, slots, b"".join(map(hash_block, BLOCKS)), len(CONTENT))
        self.tier.start_spill(Spill(0, slots, DISK_SLOTS))
        await self.wait_for_step()
        self.scheduler.complete_spill.assert_called_once_with(range(4), True)
        self.arena.release_slots(slots)

    async def load_content(self):
        """Return the arguments of each `complete_load`."""
        self.tier.start_load(Load(0, [4, 5, 6, 7], DISK_SLOTS, is_demand=True))
        await self.wait_for_step()
        return [call.args for call in self.scheduler.complete_load.call_args_list]

    def read_blocks(self):
        return [self.read_range(index * BLOCK_BYTES, len(block)) for index, block in enumerate(BLOCKS)]

    def read_range(self, offset, length):
        return self._reader.copy_range(0, offset, length, b"".join)

    def corrupt_slot(self, disk_slot):
        assert self.file.write_views([memoryview(mmap.mmap(-1, BLOCK_BYTES))], disk_slot * BLOCK_BYTES)


@pytest.fixture
async def create_worker(tmp_path):
    workers = []

    async def create(is_buffered):
        workers.append(Worker(tmp_path, is_buffered))
        await workers[-1].spill_content()
        return workers[-1]

    yield create
    for worker in workers:
        worker.file.discard_content()


@pytest.mark.parametrize("is_buffered", [False, True])
async def test_load_publishes_only_intact_blocks(create_worker, is_buffered):
    worker = await create_worker(is_buffered)
    worker.corrupt_slot(2)
    assert await worker.load_content() == [(range(1), True), (range(1, 2), False), (range(2, 4), True)]
    assert worker.read_blocks() == [BLOCKS[0], None, *BLOCKS[2:]]


async def test_reader_copies_only_intact_blocks_from_the_page_cache(create_worker):
    worker = await create_worker(is_buffered=True)
    assert worker.read_range(5, len(CONTENT) - 5) == CONTENT[5:]
    worker.corrupt_slot(2)
    os.ftruncate(worker.file.descriptor, 6 * BLOCK_BYTES + 50)
    assert worker.read_blocks() == [BLOCKS[0], None, BLOCKS[2], None]


async def test_tier_bypasses_the_page_cache_once_a_load_misses_it(monkeypatch, create_worker):
    worker = await create_worker(is_buffered=True)
    assert worker.scheduler.cache.is_disk_buffered
    read_views = worker.file.read_views
    monkeypatch.setattr(
        worker.file, "read_views", lambda views, offset, may_wait=True: may_wait and read_views(views, offset)
    )
    assert await worker.load_content() == [(range(4), True)]
    assert worker.read_blocks() == BLOCKS
    worker.arena.release_slots(range(SLOT_COUNT))
    assert worker.read_blocks() == [None] * 4
    assert not worker.scheduler.cache.is_disk_buffered


async def test_reader_leaves_the_disk_tier_to_demands_beyond_max_fetch(create_worker):
    worker = await create_worker(is_buffered=True)
    for is_exceeded, expected_blocks in [(True, [None] * 4), (False, BLOCKS)]:
        worker.arena.update_guard([Mock(is_exceeded=is_exceeded, max_bytes=0, read_blocks=Mock(size=0))])
        assert worker.read_blocks() == expected_blocks


async def test_file_releases_what_the_reserve_lacks_and_then_does_not_grow(monkeypatch, create_worker):
    worker = await create_worker(is_buffered=False)
    file, view = worker.file, memoryview(mmap.mmap(-1, BLOCK_BYTES))
    usable_bytes = 11 * BLOCK_BYTES
    monkeypatch.setattr(
        scratch_file, "get_free_bytes", lambda descriptor: usable_bytes - os.fstat(descriptor).st_size - 1
    )
    file.reserve_bytes = 7 * BLOCK_BYTES
    await worker.wait_for_step()
    worker.scheduler.truncate_disk.assert_called_once_with(3)
    assert [file.write_views([view], slot * BLOCK_BYTES) for slot in (0, 3, 4)] == [True, True, False]


@pytest.mark.parametrize(
    ("free_mib", "size_mib", "expected_mib"),
    [(48_000, 24_000, 12_000), (48_000, 48_000, 1024), (400, 300, 100)],
)
def test_reserve_is_a_quarter_of_the_free_space_unless_the_budget_needs_it(
    monkeypatch, tmp_path, free_mib, size_mib, expected_mib
):
    monkeypatch.setattr(scratch_file, "get_free_bytes", lambda descriptor: free_mib * MIB)
    file = ScratchFile(tmp_path, size_mib * MIB)
    file.close()
    assert file.reserve_bytes == expected_mib * MIB
