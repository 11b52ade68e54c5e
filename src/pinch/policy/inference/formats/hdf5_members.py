"""The members of a large HDF5 group, such as one dataset or subgroup for each trial, as a target."""

import contextlib
import itertools
import re
from bisect import bisect_right
from collections import deque
from collections.abc import Iterator
from typing import Any, NamedTuple

import h5py

from pinch.policy.inference.formats.hdf5_file import PARSE_ERRORS, SourceFileObject
from pinch.policy.inference.source import BLOCK_BYTES, Extent, Read, Source
from pinch.policy.inference.targets import Cell, GridTarget, Location

MIN_MEMBER_COUNT, MAX_MEMBER_COUNT = 64, 1 << 14
MAX_OBJECT_COUNT = 16  # Of one member.
MAX_EXTENT_COUNT = 64  # Of one dataset.
MAX_CACHED_COUNT = 2048
MIN_BATCH_LENGTH, MAX_BATCH_LENGTH = 24, 80  # In members whose headers are loaded together.
MAX_ROUND_COUNT = 8
PREFETCH_BLOCK_COUNT = 64  # The most that one request may name.
MODEL_COUNT = 4
HEADER_BYTES = 512  # The library's first read of an object.
RECENT_READ_COUNT = 256


class GroupLink(NamedTuple):
    name: str
    address: int  # Of the member's header.
    node_offset: int  # Of the node of the group's index that holds the link.


class GroupMember(NamedTuple):
    metadata: list[Extent]
    datasets: dict[bytes, list[Extent]]  # By the name within the member.


def split_numbers(name: str) -> list[str | int]:
    return [int(part) if index % 2 else part for index, part in enumerate(re.split(r"([0-9]{1,18})", name))]


class MemberTable:
    """Its cells are the members in order of their names. The read of a header identifies a member."""

    def __init__(
        self, source: Source, file: SourceFileObject, path: str, group: Any, links: list[GroupLink]
    ) -> None:
        self._source = source
        self._file = file
        self._group = group
        self._links = sorted(links, key=lambda link: split_numbers(link.name))
        self._addresses = sorted(link.address for link in links)
        self._ranks = {link.address: rank for rank, link in enumerate(self._links)}  # By offset.
        self._members: dict[int, GroupMember] = {}  # By rank.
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
        model_ranks = list(self._recent_ranks)[:-1]
        ranks = dict.fromkeys([*model_ranks, *(rank for (rank,) in cells)])
        length = min(MIN_BATCH_LENGTH + len(self._members), MAX_BATCH_LENGTH)
        while len(self._members) > MAX_CACHED_COUNT:
            del self._members[next(iter(self._members))]
        self._load_members([rank for rank in ranks if rank not in self._members][:length])
        read_names = self._list_read_datasets(model_ranks)
        for (rank,) in cells:
            if (member := self._members.get(rank)) is None:
                return
            parts = (member.datasets.get(name, ()) for name in read_names)
            yield [*member.metadata, *itertools.chain.from_iterable(parts)]

    def _load_members(self, ranks: list[int]) -> None:
        """A member's metadata is a chain of dependent reads. Each round fetches the next block of each."""
        file, offsets = self._file, []
        for link in map(self._links.__getitem__, ranks):
            # What does not fit beside a member's header is often beside the next one.
            following = self._addresses[bisect_right(self._addresses, link.address) :][:1]
            offsets += [link.node_offset, link.address, *following]
        blocks = list(dict.fromkeys(offset // BLOCK_BYTES for offset in offsets))
        self._members |= dict.fromkeys(ranks, GroupMember([], {}))
        file.is_restricted = True
        try:
            for _ in range(MAX_ROUND_COUNT):
                extents = [(self.target.path, block * BLOCK_BYTES, BLOCK_BYTES) for block in blocks]
                for start in range(0, len(extents), PREFETCH_BLOCK_COUNT):
                    self._source.prefetch(extents[start : start + PREFETCH_BLOCK_COUNT])
                file.requested_blocks.update(blocks)
                refusals = {rank: block for rank in ranks if (block := self._load_member(rank)) is not None}
                ranks, blocks = list(refusals), list(dict.fromkeys(refusals.values()))
        finally:
            file.is_restricted = False
            file.requested_blocks.clear()

    def _list_read_datasets(self, ranks: list[int]) -> list[bytes]:
        """Return the datasets of which the analysis has read at least half in one of the members."""
        names: dict[bytes, None] = {}
        for member in map(self._members.__getitem__, ranks):
            for name, extents in member.datasets.items():
                read_bytes = sum(
                    max(min(offset + length, read.offset + read.length) - max(offset, read.offset), 0)
                    for _, offset, length in extents
                    for read in self._recent_reads
                )
                if 2 * read_bytes >= sum(length for _, _, length in extents):
                    names[name] = None
        return list(names)

    def _load_member(self, rank: int) -> int | None:
        """Return the block that it needs first, if there is one."""
        link, path = self._links[rank], self.target.path
        datasets, metadata, self._file.refused_block = {}, deque[Extent](), None
        with contextlib.suppress(*PARSE_ERRORS):
            member = h5py.h5o.open(self._group.id, link.name.encode())
            self._file.recent_extents.clear()  # The analysis has cached the group's own index.
            metadata = self._file.recent_extents
            for name, dataset in iterate_datasets(member):
                if ranges := list_stored_ranges(dataset):
                    datasets[name] = [(path, *item) for item in ranges]
        # In a later pass the library has cached the header, and reads only the data.
        if len(self._ranks) < 4 * MAX_MEMBER_COUNT:
            self._ranks |= {offset: rank for extents in datasets.values() for _, offset, _ in extents}
        header = path, link.address, HEADER_BYTES
        blocks = dict.fromkeys(
            position // BLOCK_BYTES
            for _, offset, length in [header, *self._members[rank].metadata, *metadata]
            for position in (offset, offset + length - 1)
        )
        self._members[rank] = GroupMember(
            [(path, block * BLOCK_BYTES, BLOCK_BYTES) for block in blocks], datasets
        )
        return self._file.refused_block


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
