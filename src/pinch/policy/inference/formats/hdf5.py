"""HDF5 files, parsed by h5py from the blocks that the analysis has read."""

import contextlib
import math
from array import array
from collections import deque
from collections.abc import Iterator
from typing import Any

import h5py
import numpy as np

from pinch.policy.inference.columns import Array, Column, is_index_shape, split_columns
from pinch.policy.inference.formats.base import Decoder
from pinch.policy.inference.formats.hdf5_file import PARSE_ERRORS, SourceFileObject
from pinch.policy.inference.formats.hdf5_members import (
    MAX_MEMBER_COUNT,
    MIN_MEMBER_COUNT,
    GroupLink,
    MemberTable,
)
from pinch.policy.inference.source import BLOCK_BYTES, WHOLE_FILE, Extent, Read, Source
from pinch.policy.inference.targets import (
    MIN_TARGET_BYTES,
    Cell,
    ContiguousArray,
    GridTarget,
    LinearTarget,
    Location,
    Target,
    count_cells,
    select_rates,
)

MAX_OBJECT_COUNT = 1024
MAX_CHUNK_COUNT = 1 << 16  # Of all the chunk tables of a file.
MAX_TABLE_COUNT = 16
RECENT_OFFSET_COUNT = 128
MAX_INDEX_CHUNK_BYTES = 4 << 20
MAX_READ_BLOCK_COUNT = 8192
MAX_METADATA_READ_BYTES = 8 << 10
MAX_METADATA_READ_COUNT = 24
INDEX_NODE_BYTES = 4096
METADATA_CACHE_BYTES = 128 << 10
GROUP_TREE_SIGNATURE = b"TREE\0"
GROUP_NODE_BYTES = 544
GROUP_ENTRY_BYTES = 16
MIN_GROUP_CHILD_COUNT = 4


class ChunkOffsetTable:
    """The byte ranges of one chunked dataset."""

    def __init__(self, file: SourceFileObject, path: str, dataset: Any, rates: tuple[float, ...]) -> None:
        self._path = path
        self._last_node = 0
        shape, chunk_shape = dataset.shape, dataset.chunks
        self._grid_shape = count_cells(shape, chunk_shape)
        self.chunk_count = math.prod(self._grid_shape)
        records = array("q")

        def add_chunk(chunk: Any) -> bool | None:
            records.extend((chunk.byte_offset, chunk.size, file.last_offset, *chunk.chunk_offset))
            return True if len(records) > self.chunk_count * (3 + len(shape)) else None

        file.iterate_chunks(dataset, add_chunk)
        table = np.frombuffer(records, np.int64).reshape(-1, 3 + len(shape))
        indexes = np.ravel_multi_index(tuple((table[:, 3:] // chunk_shape).T), self._grid_shape)
        # Each chunk's offset, its size, and the offset of the index node that names it.
        self._extents = np.zeros((self.chunk_count, 3), np.int64)
        self._extents[indexes] = table[:, :3]
        self._sorted_indexes = np.argsort(self._extents[:, 0]).astype(np.int32)
        self._sorted_offsets = self._extents[self._sorted_indexes, 0]
        row_bytes = math.prod(shape[1:]) * dataset.dtype.itemsize
        self._chunk_bytes = row_bytes * chunk_shape[0]
        self.target: Target
        # The library may read only a part of an unfiltered chunk.
        if chunk_shape[1:] == shape[1:] and not dataset.id.get_create_plist().get_nfilters():
            self.target = LinearTarget(
                path, dataset.name, row_bytes * shape[0], row_bytes, self._map_range, rates
            )
        else:
            self.target = GridTarget(path, dataset.name, shape, chunk_shape, self._map_cells, rates)

    def locate(self, read: Read) -> Location | None:
        rank = int(self._sorted_offsets.searchsorted(read.offset, "right")) - 1
        index = int(self._sorted_indexes[rank])
        offset, size, _ = self._extents[index].tolist()
        if not offset <= read.offset < offset + size:
            return None
        if isinstance(self.target, GridTarget):
            return self.target, [tuple(map(int, np.unravel_index(index, self._grid_shape)))]
        start = index * self._chunk_bytes + read.offset - offset
        return self.target, (start, start + read.length)

    def _map_range(self, start: int, stop: int) -> Iterator[Extent]:
        for index in range(start // self._chunk_bytes, -(-stop // self._chunk_bytes)):
            origin = index * self._chunk_bytes
            yield from self._map_chunk(index, max(start - origin, 0), stop - origin)

    def _map_cells(self, cells: list[Cell]) -> Iterator[list[Extent]]:
        for index in np.ravel_multi_index(tuple(np.array(cells).T), self._grid_shape).tolist():
            yield list(self._map_chunk(index, 0, WHOLE_FILE))

    def _map_chunk(self, index: int, start: int, stop: int) -> Iterator[Extent]:
        offset, size, node = self._extents[index].tolist()
        if size and node != self._last_node:
            self._last_node = node
            yield self._path, node, INDEX_NODE_BYTES
        yield self._path, offset + start, min(stop, size) - start


class Hdf5Decoder(Decoder):
    """Follows only hard links, and reads no external or virtual storage."""

    def __init__(self, source: Source, path: str, size: int) -> None:
        self.path = path
        self._source = source
        self._raw = SourceFileObject(source, path, size)
        self._file = h5py.File(self._raw, "r", rdcc_nbytes=0)
        configuration = self._file.id.get_mdc_config()
        configuration.set_initial_size = True
        configuration.min_size = configuration.initial_size = configuration.max_size = METADATA_CACHE_BYTES
        self._file.id.set_mdc_config(configuration)
        self._pending_names = ["/"]  # Objects that the analysis has not read yet.
        self._object_count = 0
        self._unexplained_count = 0  # Reads of new blocks outside the known targets.
        self._is_scanned = False
        self._columns: dict[str, list[Column]] = {}
        self._unread_columns: dict[str, int] = {}  # Dataset name to the block in which its data starts.
        self._contiguous: dict[str, ContiguousArray] = {}
        self._chunked_sizes: dict[str, int] = {}  # Datasets whose chunk table is not loaded.
        self._tables: dict[str, ChunkOffsetTable] = {}
        self._member_tables: dict[str, MemberTable] = {}  # By the group's name.
        self._link_count = 0
        self._recent_offsets: deque[int] = deque(maxlen=RECENT_OFFSET_COUNT)
        self._unscanned_members: dict[int, str] = {}  # By the address of the header.

    def note_read(self, read: Read) -> None:
        self._recent_offsets.append(read.offset)
        blocks = self._raw.read_blocks
        for block in range(read.offset // BLOCK_BYTES, (read.offset + read.length - 1) // BLOCK_BYTES + 1):
            self._is_scanned &= block in blocks or read.length > MAX_METADATA_READ_BYTES
            blocks[block] = None
        while len(blocks) > MAX_READ_BLOCK_COUNT:
            del blocks[next(iter(blocks))]
        if read.length == GROUP_NODE_BYTES and read.is_predicted is False:
            # To count or list the members of a large group, the library visits every node of its B-tree.
            node = self._source.read(self.path, read.offset, read.length)
            if node.startswith(GROUP_TREE_SIGNATURE) and node[6] >= MIN_GROUP_CHILD_COUNT:
                self._source.prefetch(self._raw.get_children(node, GROUP_ENTRY_BYTES))

    def locate(self, read: Read) -> list[Location]:
        if locations := self._find_locations(read):
            return locations
        if locations := list(filter(None, (table.locate(read) for table in self._member_tables.values()))):
            return locations
        self._scan_objects()
        if read.length > MAX_METADATA_READ_BYTES:
            self._scan_opened_members()
        self._unexplained_count += read.is_predicted is not None
        # A chunk table costs fetches, so it is loaded only for reads that do not look like metadata.
        is_data = read.length > MAX_METADATA_READ_BYTES or self._unexplained_count > MAX_METADATA_READ_COUNT
        while not (locations := self._find_locations(read)) and is_data and self._chunked_sizes:
            self._load_table(max(self._chunked_sizes, key=self._chunked_sizes.__getitem__))
        return locations

    def get_columns(self) -> list[Column]:
        self._scan_objects()
        self._scan_opened_members()
        return [
            column
            for name, columns in self._columns.items()
            if name not in self._unread_columns or self._unread_columns[name] in self._raw.read_blocks
            for column in columns
        ]

    def close(self) -> None:
        self._file.close()

    def _find_locations(self, read: Read) -> list[Location]:
        for contiguous in self._contiguous.values():
            if locations := contiguous.locate(read.offset, read.length):
                return locations
        return list(filter(None, (table.locate(read) for table in self._tables.values())))

    def _open_object(self, name: str) -> Any:
        item = self._file
        for part in filter(None, name.split("/")):
            if item.id.links.get_info(part.encode()).type != h5py.h5l.TYPE_HARD:
                raise KeyError(f"{name} in {self.path} is not a hard link")
            item = item[part]
        return item

    def _scan_objects(self) -> None:
        if self._is_scanned:
            return
        self._is_scanned = self._raw.is_restricted = True
        names, self._pending_names = self._pending_names, []
        for name in names:  # It grows during the loop.
            try:
                item = self._file[name]
                if isinstance(item, h5py.Dataset):
                    self._add_dataset(name, item)
                elif isinstance(item, h5py.Group):
                    names += self._list_group(name, item)
            except PARSE_ERRORS:
                self._pending_names.append(name)
        self._raw.is_restricted = False

    def _scan_opened_members(self) -> None:
        for offset in self._unscanned_members.keys() & self._recent_offsets:
            if self._object_count < MAX_OBJECT_COUNT:
                self._pending_names.append(self._unscanned_members.pop(offset))
                self._object_count, self._is_scanned = self._object_count + 1, False
        self._scan_objects()

    def _list_group(self, name: str, group: Any) -> list[str]:
        """Return the members to scan. Those of a large group are scanned once the analysis opens them."""
        links: list[GroupLink] = []

        def add_link(child: bytes, link: Any) -> bool | None:
            if link.type == h5py.h5l.TYPE_HARD:
                links.append(GroupLink(child.decode(), link.u, self._raw.last_offset))
            return self._link_count + len(links) >= MAX_MEMBER_COUNT or None

        if self._object_count < MAX_OBJECT_COUNT:
            group.id.links.iterate(add_link, info=True)
        self._link_count += len(links)
        children = {link.address: f"{name.rstrip('/')}/{link.name}" for link in links}
        if len(links) >= MIN_MEMBER_COUNT:
            self._member_tables[name] = MemberTable(self._source, self._raw, self.path, group, links)
            self._unscanned_members |= children
            return []
        self._object_count += len(children)
        return list(children.values())

    def _add_dataset(self, name: str, dataset: Any) -> None:
        shape = dataset.shape
        if name in self._columns or not shape or dataset.is_virtual or dataset.external:
            return
        dtype, chunk_shape, origin = dataset.dtype, dataset.chunks, dataset.id.get_offset()
        size = math.prod(shape) * dtype.itemsize
        columns = []
        if (
            is_index_shape(shape, dtype)
            and math.prod(chunk_shape or ()) * dtype.itemsize <= MAX_INDEX_CHUNK_BYTES
        ):

            def read_rows(start: int, stop: int) -> Array:
                return np.asarray(self._file[name][start:stop])

            columns = split_columns(self.path, name, shape, dtype, read_rows)
        if size >= MIN_TARGET_BYTES and chunk_shape and name not in self._tables:
            self._chunked_sizes[name] = size
        elif size >= MIN_TARGET_BYTES and origin is not None:
            rates = self._read_rates(dataset)
            self._contiguous[name] = ContiguousArray(self.path, name, origin, shape, dtype.itemsize, rates)
        if columns and chunk_shape:
            origin = self._raw.iterate_chunks(dataset, lambda chunk: chunk.byte_offset)
        if columns and origin is not None:
            self._unread_columns[name] = origin // BLOCK_BYTES
        self._columns[name] = columns

    def _load_table(self, name: str) -> None:
        del self._chunked_sizes[name]
        with contextlib.suppress(*PARSE_ERRORS):
            dataset = self._file[name]
            chunk_count = math.prod(count_cells(dataset.shape, dataset.chunks))
            loaded_count = sum(table.chunk_count for table in self._tables.values())
            if loaded_count + chunk_count <= MAX_CHUNK_COUNT and len(self._tables) < MAX_TABLE_COUNT:
                self._tables[name] = ChunkOffsetTable(
                    self._raw, self.path, dataset, self._read_rates(dataset)
                )

    def _read_rates(self, dataset: Any) -> tuple[float, ...]:
        """Look in the attributes of the dataset and of its group, and where NWB keeps the sampling rate."""
        values = []
        was_restricted, self._raw.is_restricted = self._raw.is_restricted, True
        for name in (dataset.name, dataset.parent.name, f"{dataset.parent.name}/starting_time"):
            with contextlib.suppress(*PARSE_ERRORS):
                attributes = self._open_object(name).attrs
                for key in list(attributes)[:16]:
                    attribute = attributes.get_id(key)
                    if attribute.shape == () and attribute.dtype.kind in "iuf":
                        values.append(float(attributes[key]))
        self._raw.is_restricted = was_restricted
        return select_rates(values)
