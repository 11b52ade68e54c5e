"""Read-only access to the resident anonymous pages of another process.

Reading /proc/PID/mem neither stops nor signals the process. Every other page reads as zeros: touching it
would swap it in, or read a file on the process's behalf.
"""

import functools
import itertools
import mmap
import os
import re
import struct
import weakref
from bisect import bisect_right
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from pinch.common.system.procfs import read_process_file
from pinch.policy.inference.columns import Array, mark_changes

PAGE_BYTES = mmap.PAGESIZE
ZERO_PAGE = bytes(PAGE_BYTES)
WORD = struct.Struct("Q")
WORD_BYTES = WORD.size
MIN_ADDRESS, MAX_ADDRESS = 1 << 16, 1 << 48
# Bits 63 to 61 of an entry in /proc/PID/pagemap are: present, swapped, and file-backed or shared.
PAGE_STATE_SHIFT, RESIDENT_ANONYMOUS = 61, 0b100
CACHED_PAGE_COUNT = 256
PAGE_TABLE_LENGTH = 512
# The entry of a device's page looks like an anonymous one's, and reading a register can have side effects.
DEVICE_PATH = re.compile(rb"/dev/(?!shm/)|/sys/|anon_inode:|/dmabuf:")
INTERPRETER_PATH = re.compile(rb"/(lib)?python3[^/]*$")


class FileMapping(NamedTuple):
    start: int
    stop: int
    origin: int  # The address that the file's offset 0 would have.
    path: bytes


class ProcessMemory:
    def __init__(self, pid: int, directory: int, open_memory: Callable[[], int]) -> None:
        """`directory` is a descriptor of /proc/PID, and `open_memory` returns a new one of its `mem`."""
        self.pid = pid
        # In this order, `is_alive` proves that both descriptors refer to one address space.
        self._pagemap_descriptor = os.open("pagemap", os.O_RDONLY, dir_fd=directory)
        weakref.finalize(self, os.close, self._pagemap_descriptor)
        self._memory_descriptor = open_memory()
        weakref.finalize(self, os.close, self._memory_descriptor)
        self._device_bounds: list[int] = []  # The start and the stop of each mapping of a device.

    @property
    def is_alive(self) -> bool:
        """False once the process has exited or replaced its program."""
        return bool(os.pread(self._pagemap_descriptor, WORD_BYTES, 0))

    def list_regions(self) -> list[range]:
        """Return the addresses of the private, writable mappings that have no file."""
        return [region for region, path in self._read_mappings() if not path]

    def list_interpreter_regions(self) -> list[range]:
        """Return the static data of CPython. The pages of it that have been written are anonymous."""
        return [region for region, path in self._read_mappings() if INTERPRETER_PATH.search(path)]

    def list_file_mappings(self, path: bytes) -> list[FileMapping]:
        """Return the mappings under the directory in which a mapped file has the relative `path`."""
        lines = read_process_file(self.pid, "maps").splitlines()
        if not (line := next((line for line in lines if line.endswith(b"/" + path)), None)):
            return []
        root, mappings = line.split(maxsplit=5)[5].removesuffix(path), []
        for line in (line for line in lines if root in line):
            addresses, _, offset, _, _, full_path = line.split(maxsplit=5)
            start, stop = (int(address, 16) for address in addresses.split(b"-"))
            mappings.append(FileMapping(start, stop, start - int(offset, 16), full_path.removeprefix(root)))
        return mappings

    def _read_mappings(self) -> list[tuple[range, bytes]]:
        """Return the private, writable mappings with the paths of their files, and note those of devices."""
        lines = read_process_file(self.pid, "maps").splitlines()
        if not self.is_alive:  # Another process may have its ID.
            return []
        regions = []
        device_bounds: list[int] = []
        for line in lines:
            addresses, permissions, _, _, inode, *path = line.split(maxsplit=5)
            bounds = (int(address, 16) for address in addresses.split(b"-"))
            if path and DEVICE_PATH.match(path[0]):
                device_bounds += bounds
            elif permissions == b"rw-p":
                regions.append((range(*bounds), b"".join(path) * (inode != b"0")))
        self._device_bounds = device_bounds
        return regions

    def get_residency(self, address: int, page_count: int) -> Array:
        """Return whether each page from the one at `address` on is resident and anonymous."""
        is_resident: Array = self._read_page_states(address // PAGE_BYTES, page_count) == RESIDENT_ANONYMOUS
        if self._device_bounds:
            addresses = address + PAGE_BYTES * np.arange(page_count)
            is_resident &= np.searchsorted(self._device_bounds, addresses, "right") % 2 == 0
        return is_resident

    def mark_present_pages(self, addresses: Array) -> Array:
        """Return whether the process can read each of `addresses` without a page fault."""
        pages = addresses // PAGE_BYTES
        order, states = pages.argsort(), np.zeros(len(pages), np.uint64)
        starts = np.flatnonzero(mark_changes(pages[order] // PAGE_TABLE_LENGTH)).tolist()
        for start, stop in itertools.pairwise([*starts, len(pages)]):
            group = pages[order[start:stop]]
            first, last = int(group[0]), int(group[-1])
            states[order[start:stop]] = self._read_page_states(first, last + 1 - first)[group - first]
        is_present: Array = states >= RESIDENT_ANONYMOUS
        return is_present

    def _read_page_states(self, page_index: int, page_count: int) -> Array:
        entries = np.zeros(page_count, np.uint64)
        os.preadv(self._pagemap_descriptor, [entries.data], page_index * WORD_BYTES)
        return entries >> np.uint64(PAGE_STATE_SHIFT)

    def read_bytes(self, address: int, length: int) -> Array:
        start = address - address % PAGE_BYTES
        page_count = -(-(address + length - start) // PAGE_BYTES)
        if page_count <= 2 and MIN_ADDRESS <= address < MAX_ADDRESS:  # Small arrays share their pages.
            pages = [get_cached_page(self, start // PAGE_BYTES + index) for index in range(page_count)]
            return np.frombuffer(b"".join(pages), np.uint8, length, address - start)
        content = np.zeros(page_count * PAGE_BYTES, np.uint8)
        if MIN_ADDRESS <= address < MAX_ADDRESS:
            for first, stop in find_runs(self.get_residency(start, page_count)).tolist():
                self._read_into(
                    content[first * PAGE_BYTES : stop * PAGE_BYTES].data, start + first * PAGE_BYTES
                )
        return content[address - start :][:length]

    def read_page(self, page_index: int) -> bytes:
        if bisect_right(self._device_bounds, page_index * PAGE_BYTES) % 2:
            return ZERO_PAGE
        try:
            entry = os.pread(self._pagemap_descriptor, WORD_BYTES, page_index * WORD_BYTES)
            if entry and WORD.unpack(entry)[0] >> PAGE_STATE_SHIFT == RESIDENT_ANONYMOUS:
                return os.pread(self._memory_descriptor, PAGE_BYTES, page_index * PAGE_BYTES) or ZERO_PAGE
        except OSError:  # The page has been unmapped since its entry was read.
            pass
        return ZERO_PAGE

    def load_word(self, address: int) -> int:
        """Return 0 for an address that cannot be read."""
        if not is_pointer(address):
            return 0
        page = get_cached_page(self, address // PAGE_BYTES)
        word: int = WORD.unpack_from(page, address % PAGE_BYTES)[0]
        return word

    def load_pointers(self, addresses: range, tag_mask: int = 0) -> list[int]:
        """Return those of the few words at `addresses` that may be pointers, without `tag_mask`."""
        if not (addresses and is_pointer(addresses.start) and is_pointer(addresses[-1])):
            return []
        first_page, offset = divmod(addresses.start, PAGE_BYTES)
        pages = [get_cached_page(self, index) for index in range(first_page, addresses[-1] // PAGE_BYTES + 1)]
        words = memoryview(b"".join(pages))[offset:].cast("Q")[:: addresses.step // WORD_BYTES][
            : len(addresses)
        ]
        return [
            word & ~tag_mask
            for word in words
            if MIN_ADDRESS <= word < MAX_ADDRESS and word % WORD_BYTES <= tag_mask
        ]

    def load_words(self, addresses: Array) -> Array:
        """Like `load_word` for each element of an int64 array, reading each page once."""
        flat_addresses = addresses.ravel()
        words = np.zeros(len(flat_addresses), np.int64)
        order = np.flatnonzero(find_pointers(flat_addresses))
        order = order[flat_addresses[order].argsort()]
        page_indexes, offsets = np.divmod(flat_addresses[order], PAGE_BYTES)
        is_first = mark_changes(page_indexes)
        ranks, distinct_indexes = is_first.cumsum() - 1, page_indexes[is_first].tolist()
        for first_rank in range(0, len(distinct_indexes), CACHED_PAGE_COUNT):
            group = distinct_indexes[first_rank : first_rank + CACHED_PAGE_COUNT]
            content = np.frombuffer(b"".join([get_cached_page(self, index) for index in group]), np.int64)
            part = slice(*ranks.searchsorted([first_rank, first_rank + len(group)]))
            words[order[part]] = content[
                ((ranks[part] - first_rank) * PAGE_BYTES + offsets[part]) // WORD_BYTES
            ]
        return words.reshape(addresses.shape)

    def _read_into(self, destination: memoryview, address: int) -> None:
        try:  # noqa: SIM105 (contextlib.suppress costs more than a small read)
            os.preadv(self._memory_descriptor, [destination], address)
        except OSError:  # The range has been unmapped since its entries were read.
            pass


# Its user clears it whenever the analysis may have moved on.
get_cached_page = functools.lru_cache(CACHED_PAGE_COUNT)(ProcessMemory.read_page)


def is_pointer(word: int) -> bool:
    return MIN_ADDRESS <= word < MAX_ADDRESS and not word % WORD_BYTES


def find_pointers(words: Array) -> Array:
    """Like `is_pointer` for each element of an int64 array."""
    mask: Array = (words >= MIN_ADDRESS) & (words & ~(MAX_ADDRESS - WORD_BYTES) == 0)
    return mask


def find_runs(mask: Array) -> Array:
    """Return one (start, stop) row for each run of true elements."""
    padded = np.zeros(len(mask) + 2, bool)
    padded[1:-1] = mask
    return np.flatnonzero(padded[1:] != padded[:-1]).reshape(-1, 2)
