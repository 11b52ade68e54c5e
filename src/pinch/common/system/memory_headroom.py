"""How much more memory can be allocated before the kernel kills a process."""

import contextlib
import os
import re

from pinch.common.system.resources import get_physical_memory, list_memory_limits

MAX_FILE_BYTES = 16 << 10
AVAILABLE_KIBIBYTES = re.compile(rb"MemAvailable: *(\d+)")
# Shared memory is on the anonymous lists, so these counters exclude it.
V1_RECLAIMABLE_BYTES = re.compile(rb"\ntotal_(?:in)?active_file (\d+)")
V2_RECLAIMABLE_BYTES = re.compile(rb"\n(?:(?:in)?active_file|slab_reclaimable) (\d+)")


class HeadroomGauge:
    """Keeps its files open, so that it can be read every few milliseconds."""

    def __init__(self) -> None:
        self._descriptors: dict[tuple[str, str], int] = {}
        self._physical_bytes = get_physical_memory()
        limits = [item for item in list_memory_limits() if item[2] < self._physical_bytes]
        self._limits = [(str(directory), name) for directory, name, _ in limits]
        self.limit_bytes = min((limit for _, _, limit in limits), default=self._physical_bytes)

    def read_headroom(self) -> int:
        """Return the bytes that the machine or the tightest cgroup has left, page cache included."""
        headroom = self._physical_bytes
        with contextlib.suppress(OSError):
            if match := AVAILABLE_KIBIBYTES.search(self._read_file("/proc", "meminfo")):
                headroom = int(match[1]) << 10
        for directory, limit_name in self._limits:
            with contextlib.suppress(OSError, ValueError):  # The cgroup is gone, or its limit is now "max".
                headroom = min(headroom, self._read_cgroup_headroom(directory, limit_name))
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
