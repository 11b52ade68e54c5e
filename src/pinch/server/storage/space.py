"""Decides whether a storage node's disk has space for new chunks. journal/full-disks.md has the reasons."""

import shutil

from pinch.model.messages import MAX_BATCH_BYTES, MAX_BATCH_CHUNK_COUNT, DiskSpace
from pinch.server.node.disk import DiskMonitor, ignore_full_disk
from pinch.server.storage.chunk_store import ChunkStore

RESERVE_FRACTION = 0.02
MAX_RESERVE_BYTES = 4 << 30
TRIAL_BYTES = 2 * MAX_BATCH_BYTES
TRIAL_FILE_COUNT = 2 * MAX_BATCH_CHUNK_COUNT


def classify_free_space(free_bytes: int, size_bytes: int) -> DiskSpace:
    """The reserve leaves room for the node's own records, and for the repair of single chunks."""
    reserve_bytes = min(RESERVE_FRACTION * size_bytes, MAX_RESERVE_BYTES)
    if free_bytes < reserve_bytes:
        return "full"
    return "low" if free_bytes < 2 * reserve_bytes + TRIAL_BYTES else "ample"


def get_disk_space(disk: DiskMonitor) -> DiskSpace:
    """Does not block."""
    usage = disk.usage
    return "full" if disk.has_refused_write else classify_free_space(usage.free, usage.used + usage.free)


def measure_disk_space(store: ChunkStore) -> None:
    """After a refused write, only an allocation proves space: free bytes show neither quotas nor inodes."""
    disk = store.disk
    with disk.guard_operation("read", str(disk.data_directory)):
        disk.usage = usage = shutil.disk_usage(disk.data_directory)
    if disk.has_refused_write and classify_free_space(usage.free, usage.used + usage.free) == "ample":
        with ignore_full_disk():
            store.allocate_trial_files(TRIAL_FILE_COUNT, TRIAL_BYTES // TRIAL_FILE_COUNT)
            disk.has_refused_write = False
