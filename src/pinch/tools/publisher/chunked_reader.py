"""A file object for a source that is read in chunks."""

import abc
import io
import os
from typing import Any

from pinch.model.digest import CHUNK_BYTES


class ChunkedReader(io.RawIOBase, abc.ABC):
    """A seekable file of `size` bytes that is read in whole chunks."""

    def __init__(self, size: int) -> None:
        self.size, self._offset = size, 0

    @abc.abstractmethod
    def get_chunk(self, index: int) -> bytes: ...

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        offset += {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self.size}[whence]
        if offset < 0:
            raise OSError(f"negative offset {offset}")  # zipfile expects that of a short file.
        self._offset = offset
        return offset

    def readinto(self, buffer: Any) -> int:
        if self._offset >= self.size:
            return 0
        index, start = divmod(self._offset, CHUNK_BYTES)
        data = memoryview(self.get_chunk(index))[start : start + len(buffer)]
        buffer[: len(data)] = data
        self._offset += len(data)
        return len(data)
