"""A read-only binary file object."""

import errno
import io
import operator
import os
import sys
from typing import TYPE_CHECKING, Any

from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File
from pinch.worker.client import linked_files
from pinch.worker.client.reader import VersionReader

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

BUFFER_BYTES = 8192
MAX_BUFFERED_READ_BYTES = 512
EMPTY_BUFFER = 0, b""  # A buffer is its offset in the file and its bytes.
NEWLINE = ord("\n")


class LazyFile(io.BufferedIOBase):
    """A read blocks until its bytes are verified, and is short only at the end of the file.

    The position belongs to the object, so each process has its own after a fork. Threads that share the
    object get distinct bytes, as from a local file: a read advances the position only if it is unchanged, and
    otherwise starts again. No call separates that comparison from the assignment, so the GIL makes them
    atomic. A lock would be slower, and a fork could copy it while it is held.

    Lines and small consecutive reads come from a buffer, which ends within its block and so causes no
    further fetch.
    """

    __slots__ = ("_buffer", "_failure_flag", "_file", "_last_read_end", "_position", "_reader", "size")

    mode = "rb"
    _is_opened_by_hdf5 = False

    def __init__(self, reader: VersionReader, file: File, position: int = 0) -> None:
        self._reader = reader
        self._file = file
        self._position = position
        self._buffer = EMPTY_BUFFER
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
        while True:
            position = self._position
            buffer_offset, buffer = self._buffer
            start = position - buffer_offset
            if 0 <= start < start + size <= len(buffer) and not self._failure_flag[0]:
                data = buffer[start : start + size]
            else:
                self._check_open()
                is_buffered = size <= MAX_BUFFERED_READ_BYTES and position == self._last_read_end
                if is_buffered and 0 < size < BLOCK_BYTES - position % BLOCK_BYTES:
                    data = self._fill_buffer(position)[:size]
                else:
                    data = self._reader.read(self._file, position, size)
            end = position + len(data)
            if self._position == position:
                self._position = self._last_read_end = end
                return data

    def readline(self, size: int | None = -1, /) -> bytes:
        while True:
            position = self._position
            buffer_offset, buffer = self._buffer
            start = position - buffer_offset
            if (
                size == -1
                and start >= 0
                and (stop := buffer.find(NEWLINE, start) + 1)
                and not self._failure_flag[0]
            ):
                line = buffer[start:stop]
            else:
                line = self._peek_line(position, self.size if size is None or size < 0 else size)
            end = position + len(line)
            if self._position == position:
                self._position = self._last_read_end = end
                return line

    def read1(self, size: int = -1) -> bytes:
        return self.read(BLOCK_BYTES if size < 0 else size)

    def readinto(self, buffer: "WriteableBuffer") -> int:
        self._check_open()
        view = memoryview(buffer)
        if not self._position and linked_files.is_hdf5_signature_read(buffer, view.nbytes):
            if self._is_opened_by_hdf5:
                linked_files.check_hdf5_reopen(self.name, sys._getframe().f_back)
            self._is_opened_by_hdf5 = True
        while True:
            position = self._position
            # A view with no elements cannot be cast.
            length = self._reader.read_into(self._file, position, view.cast("B")) if view.nbytes else 0
            if self._position == position:
                self._position = position + length
                return length

    def peek(self, size: int = 0) -> bytes:
        """Return some bytes at the position, without advancing it."""
        return self._peek_bytes(self._position)

    def close(self) -> None:
        """Raises if the run has failed."""
        if not self.closed:
            super().close()
            self._buffer = EMPTY_BUFFER
            self._reader.client.check_run()

    def _peek_bytes(self, position: int) -> bytes:
        self._check_open()
        self._reader.client.check_run()
        buffer_offset, buffer = self._buffer
        start = position - buffer_offset
        return buffer[start:] if 0 <= start < len(buffer) else self._fill_buffer(position)

    def _peek_line(self, position: int, max_length: int) -> bytes:
        line = bytearray()
        while data := self._peek_bytes(position + len(line))[: max_length - len(line)]:
            line += data[: data.find(NEWLINE) + 1 or None]
            if line[-1] == NEWLINE or len(line) == max_length:
                break
        return bytes(line)

    def _fill_buffer(self, position: int) -> bytes:
        data = self._reader.read(
            self._file, position, min(BUFFER_BYTES, BLOCK_BYTES - position % BLOCK_BYTES)
        )
        self._buffer = position, data
        return data

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"I/O operation on the closed file {self.name}")
