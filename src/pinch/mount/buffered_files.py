"""Files that are read through the page cache instead of direct I/O (journal/mount.md).

Direct I/O makes each read a request, and the choice is fixed before the first read. So it follows the format.
"""

import mmap
import threading
from collections import deque

from pinch.model.manifest import File
from pinch.mount.readahead import Readahead, can_drop_pages

# Parsers, decompressors and databases read these 4 to 8 KiB at a time.
SUFFIXES = tuple(
    b"""
    .csv .tsv .txt .log .json .jsonl .ndjson .xml .fa .fasta .fq .fastq .sam .vcf
    .gz .tgz .bz2 .xz .tar
    .db .sqlite .sqlite3 .gpkg .mbtiles
    """.split()
)
MIN_FILE_BYTES = 1 << 20  # The server has to open the file itself, which costs as much as 10 requests.
SLACK_BYTES = 2 << 20  # Of the budget's share, for pages that are being read or dropped.


def is_buffered(file: File, page_cache_bytes: int) -> bool:
    has_format = file.entry.size >= MIN_FILE_BYTES and file.path.lower().endswith(SUFFIXES)
    return has_format and page_cache_bytes > 0 and can_drop_pages()


class PageLimit:
    """Drops the oldest pages of buffered files, so that they stay within their share of the budget."""

    def __init__(self, readahead: Readahead, page_cache_bytes: int) -> None:
        self._max_cached_bytes = max(page_cache_bytes - SLACK_BYTES, 0)
        self._readahead = readahead
        self._ranges: deque[tuple[int, bytes, int, int]] = deque()  # Node ID, path, start and end.
        self._cached_bytes = 0
        self._lock = threading.Lock()

    def add_range(self, node_id: int, path: bytes, start: int, end: int) -> None:
        expired = []
        with self._lock:
            self._ranges.append((node_id, path, start, end))
            self._cached_bytes += end - start
            while self._cached_bytes > self._max_cached_bytes:
                expired.append(self._ranges.popleft())
                self._cached_bytes -= expired[-1][3] - expired[-1][2]
        for item in expired:
            if not self._readahead.drop_pages(*item):
                with self._lock:  # The next call tries again.
                    self._ranges.appendleft(item)
                    self._cached_bytes += item[3] - item[2]
                continue
            counts = self._readahead.count_pages(*item)
            if counts and not counts.dirty and counts.cached * mmap.PAGESIZE > (item[3] - item[2]) / 2:
                self._forget_file(item[0])

    def _forget_file(self, node_id: int) -> None:
        """It is mapped, and each attempt to drop such pages makes the kernel wait for all CPUs."""
        with self._lock:
            self._ranges = deque(item for item in self._ranges if item[0] != node_id)
            self._cached_bytes = sum(end - start for _, _, start, end in self._ranges)
