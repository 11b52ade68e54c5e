"""Tells from a FIF or TIFF file's content whether it is one part of a series of files."""

import collections
import contextlib
import functools
import gzip
import io
import os
import struct
import sys
import zlib
from typing import TYPE_CHECKING

from pinch.model.manifest import File
from pinch.worker.client.reader import VersionReader

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

GZIP_SIGNATURE = b"\x1f\x8b"
TIFF_SIGNATURES = (b"II*\0", b"MM\0*", b"II+\0", b"MM\0+")
# A FIF tag is its kind, its type, its size, the next tag's position and its value.
FIF_SIGNATURE = struct.pack(">3i", 100, 31, 20)  # FIFF_FILE_ID
FIF_NEXT_FILE_TAG = struct.pack(">5i", 115, 3, 4, 0, 2)  # FIFF_REF_ROLE, FIFFV_ROLE_NEXT_FILE
FIF_TAIL_BYTES = 1 << 20  # Only the directory, of 16 bytes a tag, follows the reference.


class DescriptorQueryError(BaseException):
    """Passes through the handlers of tifffile."""


class ProbeFile(io.RawIOBase):
    """A second file object, so that the handle's position stays."""

    def __init__(self, reader: VersionReader, file: File) -> None:
        self._reader = reader
        self._file = file
        self._position = 0

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._file.entry.size)[whence]
        return self._position

    def readinto(self, buffer: "WriteableBuffer") -> int:
        length = self._reader.read_into(self._file, self._position, memoryview(buffer).cast("B"))
        self._position += length
        return length

    def fileno(self) -> int:
        raise DescriptorQueryError


def is_split_fif(reader: VersionReader, file: File) -> bool:
    signature = reader.read(file, 0, len(FIF_SIGNATURE))
    if signature == FIF_SIGNATURE:
        tail_offset = max(file.entry.size - FIF_TAIL_BYTES, 0)
        return FIF_NEXT_FILE_TAG in reader.read(file, tail_offset, FIF_TAIL_BYTES)
    if signature.startswith(GZIP_SIGNATURE):
        errors = (gzip.BadGzipFile, EOFError, zlib.error)
        with contextlib.suppress(*errors), gzip.GzipFile(fileobj=ProbeFile(reader, file)) as stream:
            if stream.read(len(FIF_SIGNATURE)) == FIF_SIGNATURE:
                pieces = iter(functools.partial(stream.read, FIF_TAIL_BYTES), b"")
                return FIF_NEXT_FILE_TAG in b"".join(collections.deque(pieces, maxlen=2))
    return False


def is_multifile_tiff(reader: VersionReader, file: File) -> bool:
    """Whether tifffile asks for a descriptor when it lists the file's series, which needs no pixel data."""
    if reader.read(file, 0, 4) not in TIFF_SIGNATURES:
        return False
    tifffile = sys.modules["tifffile"]
    try:
        with (
            contextlib.suppress(tifffile.TiffFileError),
            tifffile.TiffFile(ProbeFile(reader, file), name=os.path.basename(os.fsdecode(file.path))) as tiff,
        ):
            if tiff.is_ome or tiff.is_micromanager:  # Listing other formats would read every page's header.
                len(tiff.series)
    except DescriptorQueryError:
        return True
    return False
