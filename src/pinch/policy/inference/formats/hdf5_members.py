"""The members of a large HDF5 group, such as one dataset or subgroup for each trial, as a target."""

import contextlib
import itertools
import re
from bisect import bisect_right
from collections import OrderedDict, deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import h5py

from pinch.policy.inference.formats.hdf5_file import PARSE_ERRORS, SourceFile
from pinch.policy.inference.source import BLOCK_BYTES, Extent, Read, Source
from pinch.policy.inference.targets import Cell, GridTarget, Location
from pinch.policy.predictors.lru import touch_entry

MIN_MEMBER_COUNT, MAX_MEMBER_COUNT = 64, 1 << 14
MAX_OBJECT_COUNT = 16  # Of one member.
MAX_EXTENT_COUNT = 64  # Of one dataset.
MAX_CACHED_COUNT = 2048
BATCH_LENGTH = 20  # The members whose headers one prefetch can name.
BATCH_COUNT = 2
MODEL_COUNT = 4
HEADER_BYTES = 512  # The library's first read of an object.
RECENT_READ_COUNT = 256


class Link(NamedTuple):
    name: str
    address: int  # Of the member's header.
    node_offset: int  # Of the node of the group's index that holds the link.


class Member(NamedTuple):
    metadata: list[Extent]
    datasets: dict[bytes, list[Extent]]  # By the name within the member.


def split_numbers(name: str) -> list[str | int]:
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"([0-9]{1,18})", name))]


class MemberTable:
    """Its cells are the members in order of their names. The read of a header identifies a member."""

    def __init__(self, source: Source, file: SourceFile, path: str, group: Any, links: list[Link]) -> None:
        self._source = source
        self._file = file
        self._group = group
        self._links = sorted(links, key=lambda link: split_numbers(link.name))
        self._addresses = sorted(link.address for link in links)
        self._ranks = {link.address: rank for rank, link in enumerate(self._links)}  # By offset.
        self._members: OrderedDict[int, Member] = OrderedDict()  # By rank.
        self._recent_ranks: deque[int] = deque(maxlen=MODEL_COUNT + 1)
        self._recent_reads: deque[Read] = deque(maxlen=RECENT_READ_COUNT)
        names = tuple(link.name for link in self._links)
        self.target = GridTarget(path, f"{group.name}/*", (len(links),), (1,), self._map_cells, names=names)

    def locate(self, read: Read) -> Location | None:
        self._recent_reads.append(read)
        if (rank := self._ranks.get(read.offset)) is None:
            return None
        if rank not in self._recent_ranks:
            self._recent_ranks.append(rank)
        cells: list[Cell] = [(rank,)]
        return self.target, cells

    def _map_cells(self, cells: list[Cell]) -> Iterator[list[Extent]]:
        new_ranks = [rank for (rank,) in cells if rank not in self._members][: BATCH_COUNT * BATCH_LENGTH]
        for start in range(0, len(new_ranks), BATCH_LENGTH):
            self._prefetch_headers(new_ranks[start : start + BATCH_LENGTH])
        read_names = self._list_read_datasets()
        for (rank,) in cells:
            if rank not in self._members and rank not in new_ranks:
                return
            member = self._get_member(rank)
            parts = (member.datasets.get(name, ()) for name in read_names)
            yield [*member.metadata, *itertools.chain.from_iterable(parts)]

    def _prefetch_headers(self, ranks: list[int]) -> None:
        """The metadata that does not fit beside a member's header is usually beside the next one."""
        offsets = []
        for link in map(self._links.__getitem__, ranks):
            following = self._addresses[bisect_right(self._addresses, link.address) :][:1]
            offsets += [link.node_offset, link.address, *following]
        blocks = dict.fromkeys(offset // BLOCK_BYTES for offset in offsets)
        self._source.prefetch([(self.target.path, block * BLOCK_BYTES, BLOCK_BYTES) for block in blocks])

    def _list_read_datasets(self) -> list[bytes]:
        """Return the datasets of which the analysis has read at least half in a recent member."""
        names: dict[bytes, None] = {}
        for member in map(self._get_member, list(self._recent_ranks)[:-1]):
            for name, extents in member.datasets.items():
                read_bytes = sum(
                    max(min(offset + length, read.offset + read.length) - max(offset, read.offset), 0)
                    for _, offset, length in extents
                    for read in self._recent_reads
                )
                if 2 * read_bytes >= sum(length for _, _, length in extents):
                    names[name] = None
        return list(names)

    def _get_member(self, rank: int) -> Member:
        return touch_entry(self._members, rank, lambda: self._load_member(rank), MAX_CACHED_COUNT)

    def _load_member(self, rank: int) -> Member:
        link, path = self._links[rank], self.target.path
        datasets = {}
        with contextlib.suppress(*PARSE_ERRORS):
            member = h5py.h5o.open(self._group.id, link.name.encode())
            self._file.recent_extents.clear()  # The analysis has cached the group's own index.
            for name, dataset in iterate_datasets(member):
                if ranges := list_stored_ranges(dataset):
                    datasets[name] = [(path, *item) for item in ranges]
                    # In a later pass the library has cached the header, and reads only the data.
                    if len(self._ranks) < 4 * MAX_MEMBER_COUNT:
                        self._ranks[ranges[0][0]] = rank
        blocks = dict.fromkeys(
            position // BLOCK_BYTES
            for _, offset, length in [(path, link.address, HEADER_BYTES), *self._file.recent_extents]
            for position in (offset, offset + length - 1)
        )
        return Member([(path, block * BLOCK_BYTES, BLOCK_BYTES) for block in blocks], datasets)


def iterate_datasets(member: Any) -> Iterator[tuple[bytes, Any]]:
    """Yield `member` itself or the first datasets below it. `visit` follows only hard links."""
    names: list[bytes] = []

    def add_name(name: bytes) -> bool | None:
        names.append(name)
        return len(names) >= MAX_OBJECT_COUNT or None

    if isinstance(member, h5py.h5g.GroupID):
        h5py.h5o.visit(member, add_name)
    for name in names or [b"."]:
        if isinstance(item := h5py.h5o.open(member, name) if names else member, h5py.h5d.DatasetID):
            yield name, item


def list_stored_ranges(dataset: Any) -> list[tuple[int, int]]:
    """Return each (offset, length) in the file, or nothing if there are more than MAX_EXTENT_COUNT."""
    if (offset := dataset.get_offset()) is not None:
        return [(offset, dataset.get_storage_size())]
    ranges: list[tuple[int, int]] = []

    def add_chunk(chunk: Any) -> bool | None:
        ranges.append((chunk.byte_offset, chunk.size))
        return len(ranges) > MAX_EXTENT_COUNT or None

    is_chunked = dataset.get_create_plist().get_layout() == h5py.h5d.CHUNKED
    return ranges if is_chunked and not dataset.chunk_iter(add_chunk) else []
