"""Counts and drops the cached pages of a mount's files, and finds those that a process has not mapped."""

import contextlib
import ctypes
import os
from collections.abc import Iterator
from mmap import PAGESIZE

from pinch.common.system.procfs import read_process_file
from pinch.worker.mount.mountpoint import libc

SYS_CACHESTAT = 451  # On every architecture but Alpha and MIPS.
ENTRY_BYTES = 8
PRESENT_FILE_BITS = 0xA0  # Bits 63 and 61 of a little-endian entry, in its last byte.
IS_MAPPED = bytes(value & PRESENT_FILE_BITS == PRESENT_FILE_BITS for value in range(256))


def count_cached_bytes(descriptor: int) -> int:
    whole_file, statistics = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    if libc.syscall(SYS_CACHESTAT, descriptor, whole_file, statistics, 0):
        raise OSError(ctypes.get_errno(), "cachestat failed")
    return int(statistics[0]) * PAGESIZE


def drop_pages(descriptor: int, offset: int, length: int) -> None:
    """The kernel keeps the pages that are dirty, locked or mapped. A `length` of 0 means up to EOF."""
    with contextlib.suppress(OSError):  # The mount has been disconnected.
        os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)


class PageTable:
    """Reads /proc/PID/pagemap. If the process is gone or unreadable, no page counts as mapped.

    That waits for the process's memory lock, whose holder may wait for a FUSE request. So no request may wait
    for the calling thread.
    """

    def __init__(self, process_id: int, device: str) -> None:
        """`device` is the mount's "major:minor"."""
        self._mappings: dict[int, list[tuple[int, int, int]]] = {}  # Start, end and address, by inode.
        self._descriptor = -1
        marker = b" %02x:%02x " % tuple(map(int, device.split(":")))
        maps, end = read_process_file(process_id, "maps"), 0
        with contextlib.suppress(OSError):
            self._descriptor = os.open(f"/proc/{process_id}/pagemap", os.O_RDONLY)
            while (index := maps.find(marker, end)) >= 0:
                start, end = maps.rfind(b"\n", 0, index) + 1, maps.index(b"\n", index)
                addresses, _, offset, line_device, inode, *_ = maps[start:end].split()
                low, high, first = (int(value, 16) for value in (*addresses.split(b"-"), offset))
                if line_device == marker.strip():  # Otherwise the marker is in a path.
                    self._mappings.setdefault(int(inode), []).append((first, first + high - low, low))

    def close(self) -> None:
        if self._descriptor >= 0:
            os.close(self._descriptor)

    def iterate_unmapped_ranges(self, inode: int, start: int, end: int) -> Iterator[tuple[int, int]]:
        """`start` and `end` are file offsets, and multiples of the page size."""
        mapped = 0  # One byte for each page.
        for first, last, address in self._mappings.get(inode, ()):
            if (low := max(start, first)) < (high := min(end, last)):
                length, index = (high - low) // PAGESIZE * ENTRY_BYTES, (address + low - first) // PAGESIZE
                try:
                    entries = os.pread(self._descriptor, length, index * ENTRY_BYTES)
                except OSError:
                    continue
                flags = entries[ENTRY_BYTES - 1 :: ENTRY_BYTES].translate(IS_MAPPED)
                mapped |= int.from_bytes(flags, "little") << 8 * ((low - start) // PAGESIZE)
        flags, stop = mapped.to_bytes((end - start) // PAGESIZE, "little") + b"\1", 0
        while (index := flags.find(0, stop)) >= 0:
            stop = flags.index(1, index)
            yield start + index * PAGESIZE, start + stop * PAGESIZE
