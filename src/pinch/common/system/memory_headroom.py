"""How much more memory can be allocated before the kernel kills a process."""

import contextlib
import os
import re
import time

from pinch.common.system.procfs import iterate_ancestor_pids, iterate_descendants, read_process_file
from pinch.common.system.resources import get_physical_memory, get_slurm_memory_limit, list_memory_limits

MAX_FILE_BYTES = 16 << 10
AVAILABLE_KIBIBYTES = re.compile(rb"MemAvailable: *(\d+)")
# Shared memory is on the anonymous lists, so these counters exclude it.
V1_RECLAIMABLE_BYTES = re.compile(rb"\ntotal_(?:in)?active_file (\d+)")
V2_RECLAIMABLE_BYTES = re.compile(rb"\n(?:(?:in)?active_file|slab_reclaimable) (\d+)")
RESIDENT_KIBIBYTES = re.compile(rb"\nRssAnon:\s*(\d+) kB\nRssFile:\s*(\d+) kB\nRssShmem:\s*(\d+)")
STEP_SAMPLE_SECONDS = 0.1  # Slurm samples at most once a second.
# This covers a process's libraries. A job that maps more, and stays alive, is at a site without enforcement.
MAX_FILE_KIBIBYTES = 64 << 10


def count_resident_bytes(root_pid: int) -> int:
    """Add the RSS of the descendants, as Slurm's OverMemoryKill does. Each counts the memory tier again."""
    matches = (
        RESIDENT_KIBIBYTES.search(read_process_file(pid, "status")) for pid in iterate_descendants(root_pid)
    )
    return (
        sum(int(item[1]) + min(int(item[2]), MAX_FILE_KIBIBYTES) + int(item[3]) for item in matches if item)
        << 10
    )


class HeadroomGauge:
    """Keeps its files open, so that it can be read every few milliseconds."""

    def __init__(self) -> None:
        self._descriptors: dict[tuple[str, str], int] = {}
        self._physical_bytes = get_physical_memory()
        limits = [item for item in list_memory_limits() if item[2] < self._physical_bytes]
        self._limits = [(str(directory), name) for directory, name, _ in limits]
        self.limit_bytes = min((limit for _, _, limit in limits), default=self._physical_bytes)
        self._step_limit_bytes = get_slurm_memory_limit()
        pids = iterate_ancestor_pids(os.getpid()) if 0 < self._step_limit_bytes < self.limit_bytes else ()
        self._step_pid = next((pid for pid in pids if read_process_file(pid, "comm") == b"slurmstepd\n"), 0)
        self._step_bytes, self._step_sample_time = 0, 0.0

    def read_headroom(self) -> int:
        """Return the bytes that the machine or the tightest cgroup has left, page cache included."""
        headroom = self._physical_bytes
        with contextlib.suppress(OSError):
            if match := AVAILABLE_KIBIBYTES.search(self._read_file("/proc", "meminfo")):
                headroom = int(match[1]) << 10
        for directory, limit_name in self._limits:
            with contextlib.suppress(OSError, ValueError):  # The cgroup is gone, or its limit is now "max".
                headroom = min(headroom, self._read_cgroup_headroom(directory, limit_name))
        if self._step_pid:
            if time.monotonic() >= self._step_sample_time:
                self._step_bytes = count_resident_bytes(self._step_pid)
                self._step_sample_time = time.monotonic() + STEP_SAMPLE_SECONDS
            headroom = min(headroom, self._step_limit_bytes - self._step_bytes)
        return headroom

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def _read_cgroup_headroom(self, directory: str, limit_name: str) -> int:
        """The usage includes v2's socket buffers, and unlike memory.stat it does not lag by megabytes."""
        is_v1 = limit_name == "memory.limit_in_bytes"
        counters = self._read_file(directory, "memory.stat")
        usage = int(self._read_file(directory, "memory.usage_in_bytes" if is_v1 else "memory.current"))
        usage -= sum(map(int, (V1_RECLAIMABLE_BYTES if is_v1 else V2_RECLAIMABLE_BYTES).findall(counters)))
        if is_v1:  # It has no counter for the reclaimable part of kernel memory, which can be gigabytes.
            with contextlib.suppress(OSError):
                usage -= int(self._read_file(directory, "memory.kmem.usage_in_bytes"))
        return int(self._read_file(directory, limit_name)) - usage

    def _read_file(self, directory: str, name: str) -> bytes:
        if (descriptor := self._descriptors.get((directory, name))) is None:
            descriptor = self._descriptors[directory, name] = os.open(f"{directory}/{name}", os.O_RDONLY)
        return os.pread(descriptor, MAX_FILE_BYTES, 0)


def get_memory_headroom() -> int:
    with contextlib.closing(HeadroomGauge()) as gauge:
        return gauge.read_headroom()
