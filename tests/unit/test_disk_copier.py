"""A disk whose operations block."""

import asyncio
import threading
from types import SimpleNamespace

from pinch.model.digest import BLOCK_BYTES, DIGEST_BYTES, hash_block
from pinch.worker.fetch import disk_copier
from pinch.worker.fetch.disk_copier import DISK_THREAD_COUNT, DiskCopier, LoadJob, SpillJob


async def test_jobs_fail_on_a_hung_disk_and_a_late_read_reaches_no_slot(monkeypatch):
    monkeypatch.setattr(disk_copier, "DISK_TIMEOUT_SECONDS", 0.2, raising=False)
    has_recovered = threading.Event()
    slots = [bytearray(BLOCK_BYTES) for _ in range(3)]

    def read_views(views, offset):
        has_recovered.wait()
        views[0][:3] = b"new"

    copier = DiskCopier(
        SimpleNamespace(write_views=lambda views, offset: has_recovered.wait(), read_views=read_views),
        SimpleNamespace(get_slot_view=lambda slot: memoryview(slots[slot])),
    )
    jobs = [LoadJob([0], [0], [3]), *[SpillJob([1], [2])] * (DISK_THREAD_COUNT - 1), LoadJob([2], [1], [3])]
    try:
        async with asyncio.timeout(60):
            started_read, *spills, queued_read = await asyncio.gather(*map(copier.run_job, jobs))
    finally:
        has_recovered.set()
    assert not any(result.written_slots for result in spills)
    assert started_read.digests == queued_read.digests == [bytes(DIGEST_BYTES)]

    monkeypatch.setattr(disk_copier, "DISK_TIMEOUT_SECONDS", 60)
    while copier._operations:
        await asyncio.sleep(0.01)
    assert not any(map(any, slots))
    assert (await copier.run_job(LoadJob([0], [0], [3]))).digests == [hash_block(b"new")]


async def test_scattered_slots_share_a_job_and_a_failed_write_affects_only_its_slots():
    disk = bytearray(32 * BLOCK_BYTES)
    slots = [bytearray([index]) * BLOCK_BYTES for index in range(13)]

    def write_views(views, offset):
        disk[offset : offset + len(views) * BLOCK_BYTES] = b"".join(views)
        return offset != 20 * BLOCK_BYTES

    def read_views(views, offset):
        views[0][:] = disk[offset : offset + len(views[0])]

    copier = DiskCopier(
        SimpleNamespace(write_views=write_views, read_views=read_views),
        SimpleNamespace(get_slot_view=lambda slot: memoryview(slots[slot])),
    )
    disk_slots = [1, *range(3, 13), 20, 30]
    spilled = await copier.run_job(SpillJob(disk_slots, list(range(13))))
    assert spilled.written_slots == [1, *range(3, 13), 30]
    expected_digests = list(map(hash_block, slots))
    loaded = await copier.run_job(LoadJob(disk_slots, list(reversed(range(13))), [BLOCK_BYTES] * 13))
    assert loaded.digests == expected_digests == list(map(hash_block, reversed(slots)))
