"""Zarr 2 and 3 arrays, plain or sharded, from their metadata and shard indexes."""

import itertools
import json
import math
import re
from collections.abc import Iterator
from typing import Any

import numpy as np

from pinch.policy.inference.columns import Array, Column, split_columns
from pinch.policy.inference.formats.base import Decoder
from pinch.policy.inference.source import WHOLE_FILE, Extent, Read, Source, UnreadableError
from pinch.policy.inference.targets import (
    MIN_TARGET_BYTES,
    Cell,
    GridTarget,
    Location,
    count_cells,
    select_rates,
)

METADATA_NAMES = ("zarr.json", ".zarray")
MAX_METADATA_BYTES = 64 << 10
MAX_INDEX_CHUNK_BYTES = 4 << 20
MAX_SHARD_CHUNK_COUNT = 8192
SHARD_CACHE_BYTES = 2 << 20
MAX_CACHED_SHARD_COUNT = 256
NEW_SHARDS_PER_FORECAST = 6
CHECKSUM_BYTES = 4
OVERRUN_BYTES = 4096  # A buffered reader runs this far past the end of a chunk.
# The registry of numcodecs also has codecs that run code, such as pickle.
ALLOWED_CODECS = frozenset({"blosc", "bz2", "delta", "gzip", "lz4", "shuffle", "vlen-utf8", "zlib", "zstd"})


def iterate_array_paths(path: str) -> Iterator[str]:
    """Yield the directories of which `path` could be a chunk, innermost first."""
    directory, _, name = path.rpartition("/")
    if not re.fullmatch(r"(c\.)?\d+(\.\d+)*", name):
        return
    yield directory
    while directory:
        directory, _, name = directory.rpartition("/")
        if not (name.isdigit() or name == "c"):
            return
        yield directory


def join_path(directory: str, name: str) -> str:
    return f"{directory}/{name}" if directory else name


class ZarrDecoder(Decoder):
    def __init__(self, source: Source, path: str, metadata_name: str) -> None:
        self.path = path
        self._source = source
        metadata = self._read_json(metadata_name)
        self._shape = tuple(map(int, metadata["shape"]))
        self._is_sharded = False
        attributes = (
            self._parse_version_3(metadata) if "codecs" in metadata else self._parse_version_2(metadata)
        )
        if self._separator not in (".", "/"):
            raise ValueError(f"{path} has an invalid chunk key separator")
        self._shard_grid = count_cells(self._file_shape, self._chunk_shape)
        if math.prod(self._shard_grid) > MAX_SHARD_CHUNK_COUNT or min(self._shape + self._chunk_shape) <= 0:
            raise ValueError(f"{path} has shape {self._shape} and {self._shard_grid} chunks in each shard")
        self._shard_indexes: dict[str, Array] = {}  # Least recently used first.
        index_bytes = 16 * math.prod(self._shard_grid)
        self._max_shard_count = min(SHARD_CACHE_BYTES // index_bytes, MAX_CACHED_SHARD_COUNT)
        rates = select_rates(attributes.values())
        self._grid = GridTarget(
            path, "", self._shape, self._chunk_shape, self._map_cells, rates, self._is_sharded
        )
        self._columns = []
        if math.prod(self._chunk_shape) * self._dtype.itemsize <= MAX_INDEX_CHUNK_BYTES:
            self._columns = split_columns(path, "", self._shape, self._dtype, self._read_rows)

    def locate(self, read: Read) -> list[Location]:
        key = read.path[len(self.path) :].lstrip("/").removeprefix(self._key_prefix)
        coordinates = tuple(map(int, key.split(self._separator)))
        if len(coordinates) != len(self._shape) or math.prod(self._shape) < MIN_TARGET_BYTES // 8:
            return []
        if not self._is_sharded:
            return [(self._grid, [coordinates])]
        starts, lengths = self._get_shard_index(read.path).T
        overlaps = np.minimum(starts + lengths, read.offset + read.length) - np.maximum(starts, read.offset)
        # An overrun is no read of the next chunk.
        required = np.where(starts <= read.offset, np.minimum(lengths, read.length), lengths)
        indexes = np.flatnonzero((lengths > 0) & (2 * overlaps > required))
        inner = np.transpose(np.unravel_index(indexes, self._shard_grid))
        cells = inner + np.multiply(coordinates, self._shard_grid)
        return [(self._grid, list(map(tuple, cells.tolist())))]

    def get_columns(self) -> list[Column]:
        return self._columns

    def _read_json(self, name: str) -> Any:
        return json.loads(self._source.read(join_path(self.path, name), 0, MAX_METADATA_BYTES))

    def _parse_version_2(self, metadata: dict[str, Any]) -> Any:
        self._file_shape = self._chunk_shape = tuple(map(int, metadata["chunks"]))
        self._key_prefix, self._separator = "", metadata.get("dimension_separator") or "."
        self._dtype = parse_dtype(metadata["dtype"])
        self._order = metadata["order"]
        self._codecs = [codec for codec in [*(metadata["filters"] or ()), metadata["compressor"]] if codec]
        try:
            return self._read_json(".zattrs")
        except (UnreadableError, ValueError):
            return {}

    def _parse_version_3(self, metadata: dict[str, Any]) -> Any:
        self._file_shape = tuple(map(int, metadata["chunk_grid"]["configuration"]["chunk_shape"]))
        self._chunk_shape = self._file_shape
        encoding = metadata["chunk_key_encoding"]
        is_default = encoding["name"] == "default"
        self._separator = encoding.get("configuration", {}).get("separator", "/" if is_default else ".")
        self._key_prefix = f"c{self._separator}" if is_default else ""
        self._dtype = parse_dtype(metadata["data_type"])
        self._order = "C"
        codecs = metadata["codecs"]
        if codecs[0]["name"] == "sharding_indexed":
            sharding = codecs[0]["configuration"]
            self._is_sharded = True
            self._chunk_shape = tuple(map(int, sharding["chunk_shape"]))
            self._is_index_first = sharding.get("index_location") == "start"
            self._has_checksum = any(codec["name"] == "crc32c" for codec in sharding["index_codecs"])
            codecs = sharding["codecs"]
        self._codecs = []
        for codec in codecs:
            if codec["name"] != "bytes":
                self._codecs.append({"id": codec["name"].removeprefix("numcodecs.")})
            elif codec.get("configuration", {}).get("endian") == "big":
                self._dtype = self._dtype.newbyteorder(">")
        return metadata.get("attributes", {})

    def _get_path(self, cell: Cell) -> str:
        key = self._separator.join(
            str(index // count) for index, count in zip(cell, self._shard_grid, strict=True)
        )
        return join_path(self.path, self._key_prefix + key)

    def _get_index_extent(self, path: str) -> Extent:
        length = 16 * math.prod(self._shard_grid) + CHECKSUM_BYTES * self._has_checksum
        return (
            path,
            0 if self._is_index_first else max((self._source.get_size(path) or 0) - length, 0),
            length,
        )

    def _get_shard_index(self, path: str) -> Array:
        indexes = self._shard_indexes
        indexes[path] = indexes.pop(path) if path in indexes else self._read_shard_index(path)
        if len(indexes) > self._max_shard_count:
            del indexes[next(iter(indexes))]
        return indexes[path]

    def _read_shard_index(self, path: str) -> Array:
        """Return (offset, length) rows. Both are -1 for an absent chunk."""
        count = math.prod(self._shard_grid)
        if self._source.get_size(path) is None:
            return np.full((count, 2), -1)
        return np.frombuffer(self._source.read(*self._get_index_extent(path)), "<i8", 2 * count).reshape(
            -1, 2
        )

    def _get_chunk_extent(self, cell: Cell) -> Extent:
        path = self._get_path(cell)
        if not self._is_sharded:
            return path, 0, WHOLE_FILE
        index = 0
        for coordinate, count in zip(cell, self._shard_grid, strict=True):
            index = index * count + coordinate % count
        offset, length = self._get_shard_index(path)[index].tolist()
        return path, offset, length

    def _map_cells(self, cells: list[Cell]) -> Iterator[list[Extent]]:
        if not self._is_sharded:
            yield from ([self._get_chunk_extent(cell)] for cell in cells)
            return
        paths = list(map(self._get_path, cells))
        shards = list(dict.fromkeys(paths))[: self._max_shard_count // 2]
        new_shards = [path for path in shards if path not in self._shard_indexes]
        self._source.prefetch(list(map(self._get_index_extent, new_shards[:NEW_SHARDS_PER_FORECAST])))
        index_extents = {
            path: self._get_index_extent(path)
            for path in shards
            if path not in new_shards[NEW_SHARDS_PER_FORECAST:]
        }
        previous_path = None
        for cell, path in zip(cells, paths, strict=True):
            if path not in index_extents:
                return
            _, offset, length = self._get_chunk_extent(cell)
            length += OVERRUN_BYTES * (length > 0)
            yield [index_extents[path]] * (path != previous_path) + [(path, offset, length)]
            previous_path = path

    def _read_rows(self, start: int, stop: int) -> Array:
        rows = np.zeros((stop - start, *self._shape[1:]), self._dtype)
        chunk_rows = self._chunk_shape[0]
        first_cells = range(start // chunk_rows, -(-stop // chunk_rows))
        for cell in itertools.product(first_cells, *map(range, self._grid.grid_shape[1:])):
            path, offset, length = self._get_chunk_extent(cell)
            if length <= 0 or self._source.get_size(path) is None:
                continue
            chunk = self._decode_chunk(self._source.read(path, offset, min(length, MAX_INDEX_CHUNK_BYTES)))
            corner = [index * size for index, size in zip(cell, self._chunk_shape, strict=True)]
            corner[0] -= start
            chunk = chunk[max(-corner[0], 0) :]
            corner[0] = max(corner[0], 0)
            destination = rows[
                tuple(slice(low, low + size) for low, size in zip(corner, chunk.shape, strict=True))
            ]
            destination[...] = chunk[tuple(map(slice, destination.shape))]
        return rows

    def _decode_chunk(self, data: Any) -> Array:
        for codec in reversed(self._codecs):
            if codec["id"] == "crc32c":
                data = data[:-CHECKSUM_BYTES]
            elif codec["id"] in ALLOWED_CODECS:
                import numcodecs

                data = numcodecs.get_codec(dict(codec)).decode(data)
            else:
                raise ValueError(f"{self.path} uses the unsupported codec {codec['id']!r}")
        values: Array = data if self._dtype.hasobject else np.frombuffer(data, self._dtype)
        return values.reshape(self._chunk_shape, order=self._order)


def parse_dtype(description: Any) -> np.dtype[Any]:
    if isinstance(description, dict) and description["name"] == "fixed_length_utf32":
        return np.dtype(f"<U{description['configuration']['length_bytes'] // 4}")
    if description == "string":
        return np.dtype(object)
    return np.dtype(description if isinstance(description, str) else "V1")
