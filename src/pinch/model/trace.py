"""Trace segments: runs of logical accesses in packed columns. They name paths, never digests."""

import zlib
from array import array
from collections.abc import Iterator
from typing import Annotated

import msgspec

from pinch.common.errors import FormatError
from pinch.model.access import Access
from pinch.model.digest import BLOCK_SHIFT
from pinch.model.manifest import MAX_FILE_BYTES

FORMAT_VERSION = 1
MAX_ACCESS_COUNT = 4096
MAX_PATH_BYTES = 128 << 10
MAX_DECODED_BYTES = 512 << 10
MAX_UINT32 = 0xFFFFFFFF


class StoredSegment(msgspec.Struct, array_like=True):
    format_version: int
    paths: list[bytes]
    file_sizes: list[Annotated[int, msgspec.Meta(ge=0, le=MAX_FILE_BYTES)]]
    columns: list[bytes]  # Little-endian, in the order of Segment.get_columns.


class Segment:
    def __init__(self) -> None:
        self.paths: list[bytes] = []
        self.file_sizes: list[int] = []
        self.path_indexes = array("H")
        self.streams = array("I")
        self.offsets = array("Q")
        self.lengths = array("I")
        self.gaps_microseconds = array("I")  # Compute time since the previous access.
        self.index_by_path: dict[bytes, int] = {}
        self._path_bytes = 0
        self._search_keys = bytearray()

    def __len__(self) -> int:
        return len(self.offsets)

    @property
    def is_full(self) -> bool:
        return len(self) >= MAX_ACCESS_COUNT or self._path_bytes >= MAX_PATH_BYTES

    @property
    def memory_bytes(self) -> int:
        return 32 * len(self) + self._path_bytes + 150 * len(self.paths)

    def get_columns(self) -> list["array[int]"]:
        return [self.path_indexes, self.streams, self.offsets, self.lengths, self.gaps_microseconds]

    def append(self, access: Access, gap_seconds: float) -> None:
        path_index = self.index_by_path.get(access.file.path)
        if path_index is None:
            path_index = self._add_path(access.file.path, access.file.entry.size)
        self.path_indexes.append(path_index)
        self.streams.append(access.stream & MAX_UINT32)
        self.offsets.append(access.offset)
        self.lengths.append(access.length)
        self.gaps_microseconds.append(min(int(gap_seconds * 1e6), MAX_UINT32))
        self._search_keys += create_search_key(path_index, access.offset)

    def copy_accesses(self, indexes: range) -> "Segment":
        segment = Segment()
        for path, size in zip(self.paths, self.file_sizes, strict=True):
            segment._add_path(path, size)
        for column, source in zip(segment.get_columns(), self.get_columns(), strict=True):
            column.extend(source[indexes.start : indexes.stop])
        segment._search_keys += b"".join(map(create_search_key, segment.path_indexes, segment.offsets))
        return segment

    def find_accesses(
        self, path: bytes, offset: int, indexes: range = range(MAX_ACCESS_COUNT)
    ) -> Iterator[int]:
        """Yield, last first, each of `indexes` whose access starts in the block of `offset`."""
        path_index = self.index_by_path.get(path)
        if path_index is None:
            return
        key = create_search_key(path_index, offset)
        end = indexes.stop * len(key)
        while (start := self._search_keys.rfind(key, indexes.start * len(key), end)) >= 0:
            if start % len(key) == 0:
                yield start // len(key)
            end = start + len(key) - 1

    def encode(self) -> bytes:
        columns = [column.tobytes() for column in self.get_columns()]
        stored = StoredSegment(FORMAT_VERSION, self.paths, self.file_sizes, columns)
        return zlib.compress(msgspec.msgpack.encode(stored), 1)

    @classmethod
    def decode(cls, data: bytes) -> "Segment":
        segment = cls()
        try:
            decoded = zlib.decompressobj().decompress(data, MAX_DECODED_BYTES)
            stored = msgspec.msgpack.decode(decoded, type=StoredSegment)
            if stored.format_version != FORMAT_VERSION:
                raise FormatError(f"trace format version {stored.format_version} is not supported")
            for column, content in zip(segment.get_columns(), stored.columns, strict=True):
                column.frombytes(content)
            if (
                not len(stored.paths) <= len(segment) <= MAX_ACCESS_COUNT
                or any(len(column) != len(segment) for column in segment.get_columns())
                or max(segment.path_indexes) >= len(stored.paths)
            ):
                raise FormatError("trace segment has inconsistent columns")
            for path, size in zip(stored.paths, stored.file_sizes, strict=True):
                segment._add_path(path, size)
        except (zlib.error, msgspec.DecodeError, ValueError, RecursionError) as error:
            raise FormatError(f"malformed trace segment: {error}") from None
        segment._search_keys += b"".join(map(create_search_key, segment.path_indexes, segment.offsets))
        return segment

    def _add_path(self, path: bytes, size: int) -> int:
        self.index_by_path[path] = len(self.paths)
        self.paths.append(path)
        self.file_sizes.append(size)
        self._path_bytes += len(path)
        return len(self.paths) - 1


def create_search_key(path_index: int, offset: int) -> bytes:
    return (path_index << 48 | offset >> BLOCK_SHIFT).to_bytes(8, "little")
