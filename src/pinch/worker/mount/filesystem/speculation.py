"""Reads of pages that no process may ever touch, and that therefore must fail no run (journal/mount.md).

If a readahead fails, the kernel tells no process, and requests each of its pages again when it is needed.
"""

import contextlib

from pinch.common.errors import ReadaheadDeclinedError
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader, is_reading_ahead
from pinch.worker.ipc.access_log import WINDOW_FLAG

# The last bytes below --max-fetch are kept for blocks that a process has really touched.
RESERVED_BYTES = 32 << 20


def is_near_limit(reader: VersionReader) -> bool:
    arena = reader.client.arena
    read_bytes, max_fetch_bytes = arena.fetch_counters
    is_near = arena.exact_read_flag[0] > 0 or max_fetch_bytes < read_bytes + RESERVED_BYTES
    return is_near and max_fetch_bytes < reader.version.size


def read_ahead(reader: VersionReader, file: File, offset: int, length: int, thread_id: int) -> bytes:
    """Like `reader.read`, but raise ReadaheadDeclinedError instead of stalling or failing the run."""
    if data := reader.read_if_cached(file, offset, length, thread_id | WINDOW_FLAG):
        return data
    token = is_reading_ahead.set(True)
    try:
        return reader.read(file, offset, length, thread_id)
    finally:
        is_reading_ahead.reset(token)


def read_kernel_readahead(
    reader: VersionReader, file: File, offset: int, length: int, thread_id: int
) -> bytes:
    if is_near_limit(reader):
        raise ReadaheadDeclinedError
    return read_ahead(reader, file, offset, length, thread_id)


def record_window(
    reader: VersionReader, file: File, offset: int, start: int, end: int, thread_id: int
) -> tuple[int, int]:
    """Return the part of a window that is cached, after fetching it if the fault's own page is not."""
    block_start = offset - offset % BLOCK_BYTES
    if is_near_limit(reader):
        start, end = max(start, block_start), min(end, block_start + BLOCK_BYTES)
    first, cached_end = start, start + reader.count_cached_bytes(file.ordinal, start, end - start)
    if cached_end <= offset and start < block_start:
        first = block_start
        cached_end = first + reader.count_cached_bytes(file.ordinal, first, end - first)
    if cached_end > offset:
        reader.record_read(file, first, cached_end - first, thread_id | WINDOW_FLAG)
        return first, cached_end
    # The fault has to wait anyway. It must not wait for another chunk too.
    chunk_start = offset - offset % CHUNK_BYTES
    start, end = max(start, chunk_start), min(end, chunk_start + CHUNK_BYTES)
    with contextlib.suppress(ReadaheadDeclinedError):
        read_ahead(reader, file, start, end - start, thread_id)
        return start, end
    return offset, offset
