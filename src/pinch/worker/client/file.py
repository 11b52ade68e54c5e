"""A read-only binary file object."""

import errno
import io
import operator
import os
import threading
from types import FunctionType, MethodType
from typing import TYPE_CHECKING, Any

from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File
from pinch.worker.client.failures import check_run_at_close
from pinch.worker.client.linked_files import LinkDetector
from pinch.worker.client.reader import VersionReader
from pinch.worker.client.xarray_pickles import register_manager_reducer
from pinch.worker.ipc import arena

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

BUFFER_BYTES = 8192
MAX_BUFFERED_READ_BYTES = 512
EMPTY_BUFFER = 0, 0, b""  # A buffer is its start and end in the file, and its bytes.
NEWLINE = ord("\n")


class LazyFile(io.BufferedIOBase):
    """A read blocks until its bytes are verified, and is short only at the end of the file.

    The position belongs to the object, so each process has its own after a fork. Operations of threads that
    share the object take effect in the order in which they start, as on a local file: a read takes its range
    from the cursor before it waits, and an absolute seek replaces the cursor, so it moves no pending read.
    No call separates a load of the cursor from the store, so the GIL makes them atomic. A lock would
    serialize the waits, and a fork could copy it while it is held.

    Native callers such as DuckDB rely on the GIL to make a seek and the next read atomic, but the interpreter
    can switch threads when it enters a Python function. After the first seek, `read` and `readinto` are
    therefore copies whose default argument is the current cursor: defaults are bound before that switch.

    Lines and small consecutive reads come from a buffer, which ends within its block and so causes no
    further fetch.
    """

    __slots__ = (
        "_buffer",
        "_cursor",
        "_failure_flag",
        "_file",
        "_last_read_end",
        "_links",
        "_read_functions",
        "_reader",
        "size",
    )

    mode = "rb"

    def __new__(cls, *args: object, **kwargs: object) -> "LazyFile":
        """The class depends on the interpreter that creates or unpickles the object."""
        return super().__new__(LockedFile if arena.IS_FREE_THREADED else cls)

    def __init__(self, reader: VersionReader, file: File, position: int = 0, path: bytes = b"") -> None:
        """`path` gives the name, which for a symlink differs from that of `file`."""
        self._reader = reader
        self._file = file
        self._cursor = [position]
        self._read_functions: tuple[FunctionType, FunctionType] | None = None
        self._buffer = EMPTY_BUFFER
        self._last_read_end = -1
        self._failure_flag = memoryview(
            b"\0"
        )  # Replaced with the buffer. An unpickled reader has no agent yet.
        self._links = LinkDetector(reader, file, path or file.path)
        self.size = file.entry.size

    def __reduce__(self) -> tuple[Any, ...]:
        return LazyFile, (self._reader, self._file, self._cursor[0], self._links.path)

    def __repr__(self) -> str:
        return self._links.create_repr()

    def __del__(self) -> None:
        """There is nothing to release."""

    @property
    def name(self) -> str:
        return self._links.get_name()

    @property
    def blocksize(self) -> int:
        """fsspec's block cache asks for it."""
        raise AttributeError(
            f"blockcache:: cannot read {self._links.url}: use pinch:// alone, which has a cache"
        )

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def fileno(self) -> int:
        self._links.check_descriptor_query()
        raise io.UnsupportedOperation(f"{self._links.url} has no file descriptor: open it under $PINCH_DATA")

    def tell(self) -> int:
        self._check_open()
        register_manager_reducer()  # xarray calls `tell` when it opens a file object.
        return self._cursor[0]

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._check_open()
        position = operator.index(offset)
        read, readinto = self._read_functions or self._bind_read_functions()
        cursor = [0]
        if whence == os.SEEK_CUR:
            cursor = self._cursor
            position += cursor[0]
        elif whence == os.SEEK_END:
            self._links.end_seek_count += 1
            position += self.size
        elif whence != os.SEEK_SET:
            raise ValueError(f"invalid whence {whence}")
        if position < 0:
            raise OSError(errno.EINVAL, f"negative position {position} in {self._links.url}")
        cursor[0] = position
        self._cursor = cursor
        read.__defaults__, readinto.__defaults__ = (-1, cursor), (cursor,)
        return position

    def read(self, size: int | None = -1, cursor: list[int] | None = None) -> bytes:
        cursor = cursor or self._cursor
        size = self.size if size is None or size < 0 else operator.index(size)
        buffer_offset, buffer_end, buffer = self._buffer
        position = cursor[0]
        end = position + size
        if buffer_offset <= position < end <= buffer_end and not self._failure_flag[0]:
            cursor[0] = self._last_read_end = end
            return buffer[position - buffer_offset : end - buffer_offset]
        if end > self.size:
            end = position if position > self.size else self.size
        cursor[0] = end
        try:
            self._check_open()
            self._links.end_seek_count = 0
            is_buffered = size <= MAX_BUFFERED_READ_BYTES and position == self._last_read_end
            self._last_read_end = end
            if is_buffered and 0 < size < BLOCK_BYTES - position % BLOCK_BYTES:
                return self._fill_buffer(position)[:size]
            return self._reader.read(self._file, position, size)
        except BaseException:
            if cursor[0] == end:  # The read can be repeated.
                cursor[0] = position
            raise

    def readline(self, size: int | None = -1, /) -> bytes:
        cursor = self._cursor
        # The line's length is not known in advance, so it starts again if another read has taken its bytes.
        while True:
            position = cursor[0]
            buffer_offset, _, buffer = self._buffer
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
            if cursor[0] == position:
                cursor[0] = self._last_read_end = end
                return line

    def read1(self, size: int = -1) -> bytes:
        return self.read(BLOCK_BYTES if size < 0 else size)

    def readinto(self, buffer: "WriteableBuffer", cursor: list[int] | None = None) -> int:
        cursor = cursor or self._cursor
        self._check_open()
        view = memoryview(buffer)
        # A view with no elements cannot be cast.
        view = view.cast("B") if view.nbytes else memoryview(b"")
        position = cursor[0]
        end = position + view.nbytes
        if end > self.size:
            end = position if position > self.size else self.size
        cursor[0] = end
        try:
            length = self._reader.read_into(self._file, position, view)
            self._links.check_read(position, view, buffer)
            return length
        except BaseException:
            if cursor[0] == end:
                cursor[0] = position
            raise

    def peek(self, size: int = 0) -> bytes:
        """Return some bytes at the position, without advancing it."""
        return self._peek_bytes(self._cursor[0])

    def close(self) -> None:
        if not self.closed:
            super().close()
            self._buffer = EMPTY_BUFFER
            if self._read_functions is not None:
                self._read_functions = None
                del self.read, self.readinto  # They form reference cycles.
            check_run_at_close(self._reader)

    def _bind_read_functions(self) -> tuple[FunctionType, FunctionType]:
        read = FunctionType(type(self).read.__code__, globals(), argdefs=(-1, None))
        readinto = FunctionType(type(self).readinto.__code__, globals(), argdefs=(None,))
        methods = MethodType(read, self), MethodType(readinto, self)
        if self._read_functions is None:  # Another thread may have been faster.
            self._read_functions = read, readinto
            self.read, self.readinto = methods  # type: ignore[method-assign]
        return self._read_functions

    def _peek_bytes(self, position: int) -> bytes:
        self._check_open()
        self._reader.client.check_run()
        buffer_offset, _, buffer = self._buffer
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
        self._failure_flag = self._reader.client.arena.failure_flag
        self._buffer = position, position + len(data), data
        return data

    def _check_open(self) -> None:
        if self.closed:
            raise ValueError(f"I/O operation on the closed file {self._links.url}")
        if self._links.problem:
            self._links.refuse_access(self._links.problem)


class LockedFile(LazyFile):
    """For free-threaded Python. Threads that share the object wait for each other, as on a local file."""

    __slots__ = ("_locks",)

    def __init__(self, reader: VersionReader, file: File, position: int = 0, path: bytes = b"") -> None:
        super().__init__(reader, file, position, path)
        self._locks: dict[int, threading.RLock] = {}  # By process ID, since a fork can copy a held lock.

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        with self._get_lock():
            return LazyFile.seek(self, offset, whence)

    def read(self, size: int | None = -1, cursor: list[int] | None = None) -> bytes:
        with self._get_lock():
            return LazyFile.read(self, size, cursor)

    def readline(self, size: int | None = -1, /) -> bytes:
        with self._get_lock():
            return LazyFile.readline(self, size)

    def readinto(self, buffer: "WriteableBuffer", cursor: list[int] | None = None) -> int:
        with self._get_lock():
            return LazyFile.readinto(self, buffer, cursor)

    def _get_lock(self) -> "threading.RLock":
        return self._locks.get(os.getpid()) or self._locks.setdefault(os.getpid(), threading.RLock())
