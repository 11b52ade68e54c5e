"""A read-only binary file object."""

import errno
import io
import operator
import os
import sys
from typing import TYPE_CHECKING, Any

from pinch.client import linked_files
from pinch.client.reader import VersionReader
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

BUFFER_BYTES = 8192
MAX_BUFFERED_READ_BYTES = 512


class LazyFile(io.BufferedIOBase):
    """A read blocks until its bytes are verified, and is short only at the end of the file.

    The position belongs to the object, so each process has its own after a fork. Lines and small
    consecutive reads come from a buffer, which ends within its block and so causes no further fetch.
    """

    mode = "rb"
    _is_opened_by_hdf5 = False

    def __init__(self, reader: VersionReader, file: File, position: int = 0) -> None:
        self._reader = reader
        self._file = file
        self._position = position
        self._buffer = b""
        self._buffer_offset = 0
        self._last_read_end = -1
        self._failure_flag = reader.client.arena.failure_flag
        self.size = file.entry.size
        self.name = f"pinch://{reader.version.label}/{os.fsdecode(file.path)}"

    def __reduce__(self) -> tuple[Any, ...]:
        return LazyFile, (self._reader, self._file, self._position)

    def __repr__(self) -> str:
        return f"<LazyFile {self.name}>"

    def __del__(self) -> None:
        """There is nothing to release, and a failed run must not raise from a finalizer."""

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def fileno(self) -> int:
        linked_files.check_descriptor_query(self.name, sys._getframe().f_back)
        raise io.UnsupportedOperation(f"{self.name} has no file descriptor: open it under $PINCH_DATA")

    def tell(self) -> int:
        self._check_open()
        return self._position

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._check_open()
        if whence not in (os.SEEK_SET, os.SEEK_CUR, os.SEEK_END):
            raise ValueError(f"invalid whence {whence}")
        if whence == os.SEEK_END:
            linked_files.check_seek_to_end(self.name, sys._getframe().f_back)
        position = operator.index(offset) + (0, self._position, self.size)[whence]
        if position < 0:
            raise OSError(errno.EINVAL, f"negative position {position} in {self.name}")
        self._position = position
        return position

    def read(self, size: int | None = -1) -> bytes:
        size = self.size if size is None or size < 0 else operator.index(size)
        start = self._position - self._buffer_offset
        if 0 <= start < start + size <= len(self._buffer) and not self._failure_flag[0]:
            data = self._buffer[start : start + size]
        else:
            self._check_open()
            is_buffered = size <= MAX_BUFFERED_READ_BYTES and self._position == self._last_read_end
            if is_buffered and 0 < size < BLOCK_BYTES - self._position % BLOCK_BYTES:
                data = self._fill_buffer()[:size]
            else:
                data = self._reader.read(self._file, self._position, size)
        self._last_read_end = self._position = self._position + len(data)
        return data

    def readline(self, size: int | None = -1, /) -> bytes:
        start = self._position - self._buffer_offset
        if size == -1 and start >= 0 and (end := self._buffer.find(b"\n", start) + 1):
            return self.read(end - start)
        # The base class can exceed `size` when a line spans two results of `peek`.
        remaining_bytes = self.size if size is None or size < 0 else size
        parts = []
        while data := self.peek()[:remaining_bytes]:
            parts.append(self.read(data.find(b"\n") + 1 or len(data)))
            remaining_bytes -= len(parts[-1])
            if parts[-1].endswith(b"\n") or not remaining_bytes:
                break
        return b"".join(parts)

    def read1(self, size: int = -1) -> bytes:
        return self.read(BLOCK_BYTES if size < 0 else size)

    def readinto(self, buffer: "WriteableBuffer") -> int:
        self._check_open()
        view = memoryview(buffer)
        if not self._position and linked_files.is_hdf5_signature_read(buffer, view.nbytes):
            if self._is_opened_by_hdf5:
                linked_files.check_hdf5_reopen(self.name, sys._getframe().f_back)
            self._is_opened_by_hdf5 = True
        # A view with no elements cannot be cast.
        length = self._reader.read_into(self._file, self._position, view.cast("B")) if view.nbytes else 0
        self._position += length
        return length

    def peek(self, size: int = 0) -> bytes:
        """Return some bytes at the position, without advancing it."""
        self._check_open()
        self._reader.client.check_run()
        start = self._position - self._buffer_offset
        return self._buffer[start:] if 0 <= start < len(self._buffer) else self._fill_buffer()

    def close(self) -> None:
        """Raises if the run has failed."""
        if not self.closed:
            super().close()
            self._buffer = b""
            self._reader.client.check_run()

    def _fill_buffer(self) -> bytes:
        length = min(BUFFER_BYTES, BLOCK_BYTES - self._position % BLOCK_BYTES)
        self._buffer, self._buffer_offset = (
            self._reader.read(self._file, self._position, length),
            self._position,
        )
        return self._buffer

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"I/O operation on the closed file {self.name}")
