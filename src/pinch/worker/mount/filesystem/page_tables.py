"""Counts and drops the cached pages of a mount's files, and finds those that a process has not mapped."""

import contextlib
import ctypes
import fcntl
import io
import os
import struct
from collections.abc import Iterator, Set
from mmap import PAGESIZE

from pinch.worker.mount.mountpoint import libc

SYS_CACHESTAT = 451  # On every architecture but Alpha and MIPS.
ENTRY_BYTES = 8
PRESENT_FILE_BITS = 0xA0  # Bits 63 and 61 of a little-endian entry, in its last byte.
IS_MAPPED = bytes(value & PRESENT_FILE_BITS == PRESENT_FILE_BITS for value in range(256))
PROCMAP_QUERY, NEXT_SHARED_FILE_FLAGS = 0xC0686611, 0x38
# size, flags, address; and the mapping's start, end, offset, inode, major and minor
QUERY = struct.Struct("=5Q16x2Q2I24x")

Mapping = tuple[int, int, int, int]  # inode, offset, start address, end address


def read_cache_statistics(descriptor: int) -> list[int]:
    """Return the file's counts of cached, dirty and writeback pages. It visits each, and needs Linux 6.5."""
    whole_file, statistics = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    if libc.syscall(SYS_CACHESTAT, descriptor, whole_file, statistics, 0):
        raise OSError(ctypes.get_errno(), "cachestat failed")
    return list(statistics[:3])


def count_cached_bytes(descriptor: int) -> int:
    return read_cache_statistics(descriptor)[0] * PAGESIZE


def drop_pages(descriptor: int, offset: int, length: int) -> None:
    """The kernel keeps the pages that are dirty, locked or mapped. A `length` of 0 means up to EOF."""
    with contextlib.suppress(OSError):  # The mount has been disconnected.
        os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_DONTNEED)


def query_shared_mappings(maps_descriptor: int, major: int, minor: int) -> list[Mapping]:
    """This is ten times faster than `parse_mappings`. Before Linux 6.11, it finds none."""
    mappings, address = [], 0
    with contextlib.suppress(OSError):  # ENOENT follows the last one.
        while True:
            query = QUERY.pack(QUERY.size, NEXT_SHARED_FILE_FLAGS, address, *[0] * 6)
            *_, low, address, offset, inode, found_major, found_minor = QUERY.unpack(
                fcntl.ioctl(maps_descriptor, PROCMAP_QUERY, query)
            )
            if (found_major, found_minor) == (major, minor):
                mappings.append((inode, offset, low, address))
    return mappings


def parse_mappings(maps: bytes, major: int, minor: int) -> list[Mapping]:
    mappings, device, end = [], b"%02x:%02x" % (major, minor), 0
    while (index := maps.find(b" %b " % device, end)) >= 0:
        start, end = maps.rfind(b"\n", 0, index) + 1, maps.index(b"\n", index)
        addresses, _, offset, found_device, inode, *_ = maps[start:end].split()
        if found_device == device:  # Otherwise the match is in a path.
            low, high = addresses.split(b"-")
            mappings.append((int(inode), int(offset, 16), int(low, 16), int(high, 16)))
    return mappings


class PageTable:
    """Reads /proc/PID/pagemap. If the process is gone or unreadable, no page counts as mapped.

    That waits for the process's memory lock, whose holder may wait for a FUSE request. So no request may wait
    for the calling thread.
    """

    def __init__(self, process_id: int, device: str, inodes: Set[int]) -> None:
        """`device` is the mount's "major:minor", and `inodes` are the files of later calls."""
        self._mappings: dict[int, list[tuple[int, int, int]]] = {}  # Start, end and address, by inode.
        self._descriptor = -1
        major, minor = map(int, device.split(":"))
        with contextlib.suppress(OSError), io.FileIO(f"/proc/{process_id}/maps") as file:
            self._descriptor = os.open(f"/proc/{process_id}/pagemap", os.O_RDONLY)
            mappings = query_shared_mappings(file.fileno(), major, minor)
            if not inodes <= {mapping[0] for mapping in mappings}:
                mappings = parse_mappings(file.read(), major, minor)
            for inode, offset, low, high in mappings:
                self._mappings.setdefault(inode, []).append((offset, offset + high - low, low))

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
