"""Extents on their way between the memory tier and a disk that works, fails or hangs."""

import asyncio
import os
import threading

import pytest

from pinch.common.system import batch_io
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.agent import disk_copier, scratch_file
from pinch.worker.agent.disk_copier import PREFETCH_THREAD_COUNT, DiskCopier
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.ipc.slot_memory import create_slot_memory
from tests.support.waiting import TIMEOUT_SECONDS

SLOT_COUNT = 13
INVALID_DISK_SLOT = (1 << 63) // BLOCK_BYTES - 1  # It ends beyond the largest file offset.


@pytest.fixture(params=["direct", "buffered"])
def file(request, tmp_path):
    file = ScratchFile(tmp_path, 32 * BLOCK_BYTES, is_buffered=request.param == "buffered")
    yield file
    file.close()


@pytest.fixture
def memory():
    memory = create_slot_memory(SLOT_COUNT)
    for slot in range(SLOT_COUNT):
        memory.get_slot_view(slot)[:] = bytes([slot + 1]) * BLOCK_BYTES
    return memory


async def run_job(start_job, *arguments):
    result = asyncio.get_running_loop().create_future()
    start_job(*arguments, result.set_result)
    return await asyncio.wait_for(result, TIMEOUT_SECONDS)


@pytest.mark.parametrize("has_batch_io", [True, False])
async def test_scattered_slots_share_a_job_and_a_failed_write_affects_only_its_slots(
    monkeypatch, file, memory, has_batch_io
):
    if not has_batch_io:  # Each call fails with ENOSYS, as in a sandbox.
        monkeypatch.setitem(batch_io.SYSTEM_CALLS, os.uname().machine, (-1,) * 4)
    copier, slots = DiskCopier(file, memory), list(range(SLOT_COUNT))
    disk_slots = [1, *range(3, 13), INVALID_DISK_SLOT, 30]
    assert await run_job(copier.write_slots, slots, disk_slots) == {1, *range(3, 13), 30}
    disk_slots[-2] = 20
    assert await run_job(copier.write_slots, slots[-2:-1], [20]) == {20}
    expected_digests = [hash_block(memory.get_slot_view(slot)) for slot in slots]
    digests = await run_job(copier.read_slots, slots[::-1], disk_slots, SLOT_COUNT * BLOCK_BYTES, False)
    assert digests == expected_digests == [hash_block(memory.get_slot_view(slot)) for slot in slots[::-1]]
    assert await run_job(copier.read_slots, [0], [3], 3, True) == [hash_block(b"\2\2\2")]


async def test_hung_writeback_stops_further_writes_to_the_page_cache(monkeypatch, tmp_path, memory):
    monkeypatch.setattr(disk_copier, "DISK_TIMEOUT_SECONDS", 1)
    monkeypatch.setenv("SLURM_MEM_PER_NODE", "256")
    file = ScratchFile(tmp_path, 1 << 30, is_buffered=True)
    monkeypatch.setattr(
        scratch_file, "write_back_file", lambda *_, **__: threading.Event().wait(), raising=False
    )
    copier, written_count = DiskCopier(file, memory), 0
    for start in range(0, 1000, 10):
        written_count += len(
            await run_job(copier.write_slots, list(range(10)), list(range(start, start + 10)))
        )
    assert 0 < written_count * BLOCK_BYTES < 52 << 20


def test_buffered_write_never_extends_the_file(monkeypatch, tmp_path):
    """XFS would reserve up to twice the file's size."""
    file, sizes, write_views = ScratchFile(tmp_path, 1 << 30, is_buffered=True), [], os.pwritev
    monkeypatch.setattr(
        os, "pwritev", lambda *args: sizes.append(os.fstat(args[0]).st_size) or write_views(*args)
    )
    for index in (0, 3, 1):
        assert file.write_views([memoryview(bytes(BLOCK_BYTES))], index * BLOCK_BYTES)
    assert sizes == [BLOCK_BYTES, 4 * BLOCK_BYTES, 4 * BLOCK_BYTES]


async def test_prefetches_that_share_a_job_get_their_own_digests(file, memory):
    copier, blocks = DiskCopier(file, memory), [bytes(memory.get_slot_view(slot)) for slot in range(3)]
    assert await run_job(copier.write_slots, [0, 1, 2], [4, 5, 9]) == {4, 5, 9}
    reads = [([7], [9], 5), ([9, 8], [4, 5], BLOCK_BYTES + 1), ([10], [31], 1), ([11], [4], BLOCK_BYTES)]
    assert await asyncio.gather(*(run_job(copier.read_slots, *read, False) for read in reads)) == [
        [hash_block(blocks[2][:5])],
        [hash_block(blocks[0]), hash_block(blocks[1][:1])],
        [hash_block(b"\x0b")],  # Beyond the end of the file, so the slot is unchanged.
        [hash_block(blocks[0])],
    ]


def test_batch_reports_each_operation_and_may_exceed_one_submission(file, memory):
    count, view = batch_io.MAX_OPERATION_COUNT + 2, memory.get_slot_view(0)[:4096]
    operations = [([view], 2 * index * len(view)) for index in range(count + 1)]
    assert file.transfer_batch(operations[:count], is_write=True) == [True] * count
    assert file.transfer_batch(operations[::-1], is_write=False) == [False] + [True] * count
    file.discard_content()
    assert file.transfer_batch(operations[:2], is_write=True) == [False, False]


async def test_jobs_fail_on_a_hung_disk_and_a_late_read_reaches_no_slot(monkeypatch, file, memory):
    """A read of a pipe blocks in the kernel, with the slot's address, as that of a hung disk does."""
    copier = DiskCopier(file, memory)
    assert await run_job(copier.write_slots, [12], [0]) == {0}
    monkeypatch.setattr(disk_copier, "DISK_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(disk_copier, "MAX_BATCH_BLOCKS", 1)
    read_end, write_end = os.pipe()
    has_recovered, ended_reads = threading.Event(), threading.Semaphore(0)

    def read_pipe(views, offset, may_wait=True):
        try:
            return may_wait and os.readv(read_end, [views[0][:3]])
        except OSError:
            return False
        finally:
            if may_wait:
                ended_reads.release()

    with monkeypatch.context() as patch:
        patch.setattr(file, "read_views", read_pipe)
        patch.setattr(file, "write_views", lambda views, offset: has_recovered.wait())
        slots = list(range(PREFETCH_THREAD_COUNT + 1))  # The last read stays in the queue.
        reads = [run_job(copier.read_slots, [slot], [0], 3, False) for slot in slots]
        *digests, written_slots = await asyncio.gather(*reads, run_job(copier.write_slots, [12], [1]))
        assert digests == [[b""]] * len(slots) and not written_slots
        assert await run_job(copier.read_slots, [0], [0], 3, False) == [b""]
    for slot in slots:
        memory.get_slot_view(slot)[:3] = b"new"
    has_recovered.set()
    os.write(write_end, b"old" * len(slots))
    os.close(write_end)
    for _ in range(PREFETCH_THREAD_COUNT):
        assert await asyncio.to_thread(ended_reads.acquire, timeout=TIMEOUT_SECONDS)
    os.close(read_end)
    assert all(memory.get_slot_view(slot)[:3] == b"new" for slot in slots)

    monkeypatch.setattr(disk_copier, "DISK_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while (digests := await run_job(copier.read_slots, [0], [0], 3, False)) == [b""]:
            await asyncio.sleep(0.01)
    assert digests == [hash_block(b"\x0d" * 3)]


async def test_demand_does_not_wait_for_prefetches(monkeypatch, file, memory):
    monkeypatch.setattr(disk_copier, "MAX_BATCH_BLOCKS", 1)
    copier, may_end = DiskCopier(file, memory), threading.Event()
    file.read_views = lambda views, offset, may_wait=True: may_wait and (not offset or may_end.wait())
    prefetches = [asyncio.create_task(run_job(copier.read_slots, [slot], [1], 1, False)) for slot in range(8)]
    await asyncio.sleep(0)
    try:
        assert await run_job(copier.read_slots, [8], [0], 1, True) == [hash_block(b"\x09")]
    finally:
        may_end.set()
    await asyncio.gather(*prefetches)
