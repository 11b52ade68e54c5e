"""Bounds the readahead for mappings that no process has touched (journal/small-reads.md, "The budget").

Each range counts from its request until a *sweep*, which drops its unmapped pages, oldest range first. The
kernel would keep the mapped ones anyway, but a drop that meets one drains the LRU lists of every CPU.
"""

import contextlib
import os
import threading
from collections.abc import Set
from mmap import PAGESIZE

from pinch.common.system.procfs import read_descriptor_device, read_status_numbers
from pinch.worker.mount.filesystem.page_tables import PageTable, count_cached_bytes, drop_pages

MIN_CAPACITY_BYTES = 256 << 10  # Without a grant. The budget's part for metadata has this much slack.
MAX_RANGE_BYTES = 128 << 10  # The kernel ignores the rest of a longer POSIX_FADV_WILLNEED.
INITIAL_REQUEST_BYTES = 12 << 20  # Pushes get half of it.
KEPT_SHARE, SWEEP_SHARE = 1 / 2, 3 / 4  # Of the capacity: after a sweep, and when one starts.
# The request doubles when this share of the recent faults is on dropped pages, as for many rows read in turn.
MAX_REFAULT_SHARE, REFAULT_WEIGHT = 1 / 4, 1 / 32
MAX_REMEMBERED_COUNT = 4096
COUNT_DELAY_FACTOR = 8  # Counting a file takes time for each cached page, so large ones are counted rarely.

Ranges = dict[tuple[int, int, int], tuple[int, int]]  # End and process ID, by node ID, descriptor and start.


class PageBudget:
    def __init__(self) -> None:
        self.requested_bytes = 0  # What the agent is asked for.
        self.capacity_bytes = MIN_CAPACITY_BYTES
        self.used_bytes = 0
        self.sweep_event = threading.Event()
        self._ranges: Ranges = {}  # Oldest first.
        self._file_bytes: dict[int, int] = {}  # What files have cached besides `_ranges`, by descriptor.
        self._count_delay = 0  # In sweeps.
        self._process_ids: dict[int, int] = {}  # By thread ID.
        self._dropped_starts: set[tuple[int, int]] = set()
        self._refault_share = 0.0
        self._device: str | None = None
        self._lock = threading.Lock()

    def get_kept_bytes(self) -> int:
        """Return how much of the newest readahead no sweep drops."""
        return int(self.capacity_bytes * KEPT_SHARE) & -PAGESIZE

    def record_fault(self, node_id: int, offset: int) -> None:
        is_refault = (node_id, offset) in self._dropped_starts
        self._refault_share += (is_refault - self._refault_share) * REFAULT_WEIGHT
        if self._refault_share > MAX_REFAULT_SHARE or not self.requested_bytes:
            self.requested_bytes = max(INITIAL_REQUEST_BYTES, 2 * self.capacity_bytes)
            self._refault_share = 0.0

    def try_add_range(self, node_id: int, descriptor: int, start: int, end: int, thread_id: int) -> bool:
        """Return False if the range must not be read ahead, because the sweep is late."""
        process_id = self._process_ids.get(thread_id) or self._find_process(thread_id)
        key, end = (node_id, descriptor, start), -(-end & -PAGESIZE)
        with self._lock:
            old_end = self._ranges.get(key, (start,))[0]
            used_bytes = self.used_bytes + max(end - old_end, 0)
            if has_room := used_bytes <= self.capacity_bytes:
                self._ranges.pop(key, None)
                self._ranges[key], self.used_bytes = (max(end, old_end), process_id), used_bytes
        if used_bytes > self.capacity_bytes * SWEEP_SHARE and not self.sweep_event.is_set():
            self.sweep_event.set()
        return has_room

    def sweep_ranges(self, closing_descriptors: Set[int | None]) -> None:
        """Sweep the oldest ranges, and all of those with `closing_descriptors`."""
        is_full = (
            self.used_bytes + MAX_RANGE_BYTES > self.capacity_bytes * SWEEP_SHARE
            and not self._try_count_files()
        )
        for descriptor in list(self._file_bytes):
            if is_full or descriptor in closing_descriptors:
                drop_pages(descriptor, 0, 0)
                self._release_bytes(self._file_bytes.pop(descriptor))
        swept: Ranges = {}
        with self._lock:
            swept_bytes, excess_bytes = 0, is_full * (self.used_bytes - self.get_kept_bytes())
            for key, value in self._ranges.items():
                if swept_bytes < excess_bytes or key[1] in closing_descriptors:
                    swept[key] = value
                    swept_bytes += value[0] - key[2]
                elif not closing_descriptors:
                    break
            for key in swept:
                del self._ranges[key]
        self._drop_unmapped_pages(swept)
        self._release_bytes(swept_bytes)

    def _try_count_files(self) -> bool:
        """If few pages are cached, as when each new `mmap` drops them, count files instead of ranges."""
        if self._count_delay > 0:
            self._count_delay -= 1
            return False
        with self._lock:
            ranges = self._ranges.copy()
        try:
            sizes = {
                item: count_cached_bytes(item) for item in {key[1] for key in ranges} | set(self._file_bytes)
            }
        except OSError:
            return False
        if (cached_bytes := sum(sizes.values())) > self.get_kept_bytes():
            self._count_delay = COUNT_DELAY_FACTOR * cached_bytes // self.capacity_bytes
            return False
        with self._lock:
            removed_bytes = sum(self._ranges.pop(key)[0] - key[2] for key in ranges)
            self.used_bytes += cached_bytes - removed_bytes - sum(self._file_bytes.values())
        self._file_bytes = sizes
        return True

    def _drop_unmapped_pages(self, swept: Ranges) -> None:
        if len(self._dropped_starts) > MAX_REMEMBERED_COUNT:
            self._dropped_starts = set()
        for process_id, ranges in merge_ranges(swept).items():
            self._device = self._device or read_descriptor_device(os.getpid(), ranges[0][1])
            node_ids = {item[0] for item in ranges}
            with contextlib.closing(PageTable(process_id, self._device or "0:0", node_ids)) as table:
                for node_id, descriptor, start, end in ranges:
                    for low, high in table.iterate_unmapped_ranges(node_id, start, end):
                        self._dropped_starts.add((node_id, low))
                        drop_pages(descriptor, low, high - low)

    def _release_bytes(self, byte_count: int) -> None:
        with self._lock:
            self.used_bytes -= byte_count

    def _find_process(self, thread_id: int) -> int:
        if len(self._process_ids) > MAX_REMEMBERED_COUNT:
            self._process_ids.clear()
        process_id = self._process_ids[thread_id] = sum(read_status_numbers(thread_id, b"Tgid")) or thread_id
        return process_id


def merge_ranges(ranges: Ranges) -> dict[int, list[list[int]]]:
    """Return the node ID, descriptor, start and end of each process's ranges, with adjacent ones joined."""
    merged: dict[int, list[list[int]]] = {}
    for (node_id, descriptor, start), (end, process_id) in sorted(ranges.items()):
        items = merged.setdefault(process_id, [])
        if items and items[-1][1] == descriptor and start <= items[-1][3]:
            items[-1][3] = max(items[-1][3], end)
        else:
            items.append([node_id, descriptor, start, end])
    return merged
