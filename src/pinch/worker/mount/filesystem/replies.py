"""The buffer for large replies, which the idle server fills with the reply that it expects next."""

import contextlib
import ctypes
import mmap

from pinch.common.errors import PinchError
from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader

HUGE_PAGE_BYTES = 2 << 20
MAX_READ_BYTES = 1 << 20
STEP_BYTES = 64 << 10  # What a request may have to wait for.


class ReplyBuffer:
    """Only the leader uses it, so a reply stays valid until it is sent."""

    def __init__(self, reader: VersionReader) -> None:
        self._reader = reader
        self._buffer = allocate_huge_page()
        self._file: File | None = None
        self._last_offset = self._last_stride = 0
        # The buffer holds `_prepared_bytes` of the `_next_length` bytes at `_next_offset` of `_file`.
        self._next_offset = self._next_length = self._prepared_bytes = 0

    def read_if_cached(self, file: File, offset: int, length: int, thread_id: int) -> memoryview | None:
        is_same_file = self._file is not None and self._file.ordinal == file.ordinal
        prepared_bytes = self._prepared_bytes if is_same_file and offset == self._next_offset else 0
        self._prepared_bytes = 0
        reply_length = self._reader.read_into_if_cached(
            file, offset, self._buffer[:length], thread_id, prepared_bytes
        )
        stride = offset - self._last_offset
        # The kernel splits a read at MAX_READ_BYTES of pages, so such a request is usually not the last.
        if length > MAX_READ_BYTES - mmap.PAGESIZE:
            self._next_offset, self._next_length = offset + length, MAX_READ_BYTES
        else:
            is_regular = is_same_file and stride == self._last_stride and offset + stride >= 0
            self._next_offset, self._next_length = offset + stride, length * is_regular
        if reply_length is None:
            self._next_length = 0
        self._file, self._last_offset, self._last_stride = file, offset, stride
        return None if reply_length is None else self._buffer[:reply_length]

    def prepare_reply(self) -> None:
        """Copy one more step of the expected reply, if it is cached."""
        start = self._prepared_bytes
        if self._file and start < self._next_length:
            destination = self._buffer[start : min(start + STEP_BYTES, self._next_length)]
            try:
                length = self._reader.peek_into(self._file, self._next_offset + start, destination)
            except PinchError:  # The agent is being replaced.
                length = None
            if length:
                self._prepared_bytes += length
            else:
                self._next_length = 0


def allocate_huge_page() -> memoryview:
    """The kernel pins a reply 4 KiB at a time, which is faster within one huge page (journal/mount.md)."""
    memory = mmap.mmap(-1, 2 * HUGE_PAGE_BYTES, mmap.MAP_PRIVATE)
    with contextlib.suppress(OSError):  # The kernel has no transparent huge pages.
        memory.madvise(mmap.MADV_HUGEPAGE)
    return memoryview(memory)[-ctypes.addressof(ctypes.c_char.from_buffer(memory)) % HUGE_PAGE_BYTES :]
