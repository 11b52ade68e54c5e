"""Shows which pages of a mapped file a process has touched, from its page table in /proc.

These reads take the process's mmap lock, which it may hold during a fault, so they may wait for the server.
"""

import contextlib
import mmap
import os
import re
import sys

from pinch.mount.threads import LeaderPool
from pinch.system.procfs import read_process_file

ENTRY_BYTES = 8
# The top byte of a pagemap entry has bit 63, for a present page, and bit 61, for a file's page.
TOP_BYTES = slice(ENTRY_BYTES - 1 if sys.byteorder == "little" else 0, None, ENTRY_BYTES)
IS_MAPPED = bytes(flags & 0xA0 == 0xA0 for flags in range(256))


class Mapping:
    """The bytes of a file at `offsets`, which start at `address` in a process."""

    def __init__(self, threads: LeaderPool, thread_id: int, address: int, offsets: range) -> None:
        self.offsets = offsets
        self.has_exited = False
        self._threads = threads
        self._base_address = address - offsets.start
        self._descriptor = os.open(f"/proc/{thread_id}/pagemap", os.O_RDONLY)

    def close(self) -> None:
        os.close(self._descriptor)

    def read_mapped_pages(self, start: int, end: int) -> bytes:
        """Return 1 for each page of a range that is mapped and 0 for the others."""
        position = (self._base_address + start) // mmap.PAGESIZE * ENTRY_BYTES
        page_count, entries = max(-((start - end) // mmap.PAGESIZE), 0), b""
        with contextlib.suppress(OSError):
            entries = self._threads.run_watched(
                lambda: os.pread(self._descriptor, page_count * ENTRY_BYTES, position)
            )
        self.has_exited |= len(entries) < page_count * ENTRY_BYTES
        return entries[TOP_BYTES].translate(IS_MAPPED).ljust(page_count, b"\0")


def find_mapping(threads: LeaderPool, thread_id: int, device: str, inode: int, offset: int) -> Mapping | None:
    """Return a mapping of a file that contains `offset`. `device` is "MAJOR:MINOR", in decimal."""
    pattern = rb"(?m)^(\w+)-(\w+) \S+ (\w+) %02x:%02x %d " % (*map(int, device.split(":")), inode)
    for fields in re.findall(pattern, read_process_file(thread_id, "maps")):
        address, end_address, start = (int(field, 16) for field in fields)
        if offset in (offsets := range(start, start + end_address - address)):
            with contextlib.suppress(OSError):
                return Mapping(threads, thread_id, address, offsets)
    return None
