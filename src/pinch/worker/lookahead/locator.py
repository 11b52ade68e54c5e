"""Expresses each read in every space in which a loop may have chosen it."""

import functools
import itertools
import math
import posixpath
from collections import OrderedDict, deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from pinch.policy.inference.formats.zarr import METADATA_NAMES
from pinch.policy.inference.protocol import HDF5_SUFFIXES
from pinch.policy.inference.source import Read
from pinch.policy.inference.targets import MIN_TARGET_BYTES, ContiguousArray, GridTarget, Location, Target
from pinch.policy.predictors.lru import touch_entry
from pinch.worker.lookahead.files import (
    NUMBER,
    DirectorySpace,
    FileFinder,
    NumberSpace,
    PageSource,
    RankSpace,
    SeriesSpace,
    get_family,
)
from pinch.worker.lookahead.members import MemberIndex
from pinch.worker.lookahead.recent_files import RecentFiles
from pinch.worker.lookahead.spaces import Box, ByteSpace, CellSpace, JoinedSpace, Space, get_volume
from pinch.worker.lookahead.steps import MAX_MINOR_BYTES, Step, Visit

SpaceType = TypeVar("SpaceType", bound=Space)

MAX_SPACE_COUNT = 64
MAX_KIND_COUNT = 8
ZARR_METADATA_NAMES = (*METADATA_NAMES, ".zmetadata")
SERIES_READ_COUNT = 64
DIRECTORY_PATH_COUNT = 6
MAX_WHOLE_FILE_BYTES = 32 << 20  # The misses within a larger file do not pay for its forecast.
MIN_DIRECTORY_LENGTH = 16
MIN_SWITCH_COUNT = 3  # Between the files of the last misses, for the files to be read by one loop.


@dataclass
class Family:
    """Large files of one depth and suffix."""

    reads: deque[tuple[Read, int]] = field(default_factory=lambda: deque(maxlen=SERIES_READ_COUNT))
    series: SeriesSpace | None = None


@dataclass
class ArrayKind:
    """The arrays whose spaces have one kind."""

    visits: deque[tuple[Space, Visit]] = field(default_factory=lambda: deque(maxlen=SERIES_READ_COUNT))
    joined: JoinedSpace | None = None


def are_interleaved(misses: Iterable[Read | Visit]) -> bool:
    """Whether the readers switch between files. Workers that each read their own file do not."""
    last_paths: dict[int, str] = {}
    switches = []
    for miss in misses:
        switches.append(last_paths.get(miss.stream, miss.path) != miss.path)
        last_paths[miss.stream] = miss.path
    return sum(switches) >= max(MIN_SWITCH_COUNT, len(switches) // 4)


class Locator:
    def __init__(self, pages: PageSource, get_pid: Callable[[int], int]) -> None:
        self._get_finder = functools.cache(lambda: FileFinder(pages))
        self._get_pid = get_pid
        self._get_family = functools.lru_cache(MAX_SPACE_COUNT)(lambda key: Family())
        self._get_array_kind = functools.lru_cache(MAX_KIND_COUNT)(lambda key: ArrayKind())
        self._spaces: OrderedDict[Hashable, Space] = OrderedDict()
        self._member_indexes: OrderedDict[str, MemberIndex] = OrderedDict()  # By path.
        self._recent_files = RecentFiles()
        self._has_zarr_reader = False
        self._read_numbers = itertools.count()
        self._last_paths: dict[int, deque[str]] = {}  # By stream.

    def locate_reads(
        self, reads: list[Read], locations: list[tuple[Read, Location]]
    ) -> Iterator[tuple[Space, Visit]]:
        """`locations` are what `reads` touch in the arrays that a file format's decoder knows."""
        read_locations: dict[int, list[Location]] = {}
        for read, location in locations:
            read_locations.setdefault(id(read), []).append(location)
        for read, number in zip(reads, self._read_numbers, strict=False):
            known = read_locations.get(id(read), [])
            is_metadata = read.length <= MAX_MINOR_BYTES and read.path.endswith(HDF5_SUFFIXES)
            # The space of the whole file would take the key of the array's, which has another origin.
            is_metadata |= not read.offset and read.path.lower().endswith(".npy")
            if not known and read.file_size >= MIN_TARGET_BYTES and not is_metadata:
                known = ContiguousArray(read.path, "", 0, (read.file_size,), 0).locate(
                    read.offset, read.length
                )
            if index := self._member_indexes.get(read.path):
                known = [*index.locate_read(read), *known]
            yield from self._locate_in_targets(read, number, known)
            self._has_zarr_reader |= read.path.endswith(ZARR_METADATA_NAMES)
            # Without Zarr's metadata, the analysis chooses the chunks of an array as files.
            if not self._has_zarr_reader or all(target.path == read.path for target, _ in known):
                yield from self._locate_file(read, number)
                yield from self._locate_in_series(read, number)

    def has_member_index(self, path: str) -> bool:
        return path in self._member_indexes

    def add_member_index(self, index: MemberIndex, steps: list[Step]) -> Iterator[tuple[Space, Visit]]:
        """Yield the members that `steps`, which are byte ranges of the index's file, have read."""
        touch_entry(self._member_indexes, steps[0].path, lambda: index, MAX_KIND_COUNT)
        for step in steps:
            read = Read(step.path, 0, step.box[0][0], step.length, step.stream, False, step.is_missed)
            yield from self._locate_in_targets(read, step.read_number, index.locate_read(read))

    def join_spaces(self, members: dict[str, Space]) -> JoinedSpace:
        """`members` are spaces of one kind, by path."""
        model = next(iter(members.values()))
        kind = self._get_array_kind(model.kind)
        kind.joined = kind.joined or JoinedSpace(model, self._get_finder().find_files)
        for path, member in members.items():
            kind.joined.add_member(path, member)
        return kind.joined

    def _locate_in_targets(
        self, read: Read, number: int, locations: list[Location]
    ) -> Iterator[tuple[Space, Visit]]:
        for target, space, box in self._locate_in_arrays(locations):
            visit = self._create_visit(read, number, box)
            if isinstance(target, GridTarget) and target.names:
                yield space, visit._replace(path=target.names[box[0][0]])
            else:
                yield space, visit
            if 4 * get_volume(box) <= math.prod(space.sizes):
                yield from self._locate_in_joined_space(space, visit._replace(path=target.path))

    def _create_visit(self, read: Read, number: int, box: Box) -> Visit:
        pid = self._get_pid(read.stream)
        return Visit(box, read.stream, pid, read.path, read.is_missed, number, read.is_inferred)

    def _get_space(
        self, key: Hashable, create_space: Callable[..., SpaceType], *arguments: object
    ) -> SpaceType:
        space = self._spaces.pop(key, None) or create_space(*arguments)
        self._spaces[key] = space
        if len(self._spaces) > MAX_SPACE_COUNT:
            self._spaces.popitem(last=False)
        return space  # type: ignore[return-value]  # A key always has one type of space.

    def _locate_in_arrays(self, locations: list[Location]) -> Iterator[tuple[Target, Space, Box]]:
        for target, position in locations:
            key = target.path, target.name
            if isinstance(position, tuple):
                yield target, self._get_space(key, ByteSpace, target), (position,)
            else:
                assert isinstance(target, GridTarget)
                space = self._get_space(key, CellSpace, target)
                for cell in position:
                    yield target, space, tuple((index, index + 1) for index in cell)

    def _locate_in_joined_space(self, member: Space, visit: Visit) -> Iterator[tuple[Space, Visit]]:
        """The positions of a loop over (file, position) records have the same map in every file."""
        kind = self._get_array_kind(member.kind)
        kind.visits.append((member, visit))
        visits = [(member, visit)]
        if kind.joined is None:
            misses = (other for _, other in kind.visits if other.is_missed)
            if not (visit.is_missed and are_interleaved(misses)):
                return
            kind.joined, visits = JoinedSpace(member, self._get_finder().find_files), list(kind.visits)
        for other_member, other in visits:
            kind.joined.add_member(other.path, other_member)
            yield kind.joined, other

    def _locate_file(self, read: Read, number: int) -> Iterator[tuple[Space, Visit]]:
        ranks = self._get_space(get_family(read.path), RankSpace, read, self._get_finder, self._recent_files)
        is_missed = read.is_missed and read.file_size <= MAX_WHOLE_FILE_BYTES
        if (file := self._recent_files.add_read(read)) not in ranks.model_files:
            ranks.model_files.append(file)
        elif read.offset:  # A forecast of the file alone would not have named this part.
            read = read._replace(is_missed=False)
        if len(self._last_paths) > MAX_SPACE_COUNT**2:
            self._last_paths.clear()
        paths = self._last_paths.setdefault(read.stream, deque(maxlen=DIRECTORY_PATH_COUNT))
        if paths and paths[-1] == read.path:
            if is_missed:
                visit = self._create_visit(read, number, ((read.ordinal, read.ordinal + 1),))
                yield ranks, visit._replace(is_missed=True, is_continuation=True)
            return
        stays_in_directory = (
            len(paths) == paths.maxlen and len([*itertools.groupby(paths, posixpath.dirname)]) <= 2
        )
        key = posixpath.dirname(read.path), *get_family(read.path)
        if paths and posixpath.dirname(paths[-1]) != key[0]:
            self._spaces.pop(key, None)  # The steps of an earlier visit are those of another loop.
        paths.append(read.path)
        if stays_in_directory:
            directory = self._get_space(key, DirectorySpace, read, self._get_finder, self._recent_files)
            directory.model_files, rank = ranks.model_files, read.ordinal - directory.ordinals.start
            if len(directory.ordinals) >= MIN_DIRECTORY_LENGTH:
                yield directory, self._create_visit(read, number, ((rank, rank + 1),))
        yield ranks, self._create_visit(read, number, ((read.ordinal, read.ordinal + 1),))
        if len(parts := NUMBER.split(read.path)) > 1:
            numbers = self._get_space(
                tuple(parts[::2]), NumberSpace, read, self._get_finder, self._recent_files
            )
            numbers.model_files = ranks.model_files
            yield numbers, self._create_visit(read, number, numbers.locate_path(parts))

    def _locate_in_series(self, read: Read, number: int) -> Iterator[tuple[Space, Visit]]:
        """A data loader may number the samples of several recordings consecutively."""
        if read.file_size < max(MIN_TARGET_BYTES, 4 * read.length):
            return
        family = self._get_family(get_family(read.path))
        family.reads.append((read, number))
        reads = [(read, number)]
        is_outside = read.is_missed and not (family.series and family.series.has_file(read))
        if is_outside and are_interleaved(other for other, _ in family.reads if other.is_missed):
            ordinals = [other.ordinal for other, _ in family.reads]
            ordinals += family.series.ordinals if family.series else []
            family.series, reads = SeriesSpace(read, ordinals, self._get_finder()), list(family.reads)
        for other, other_number in reads:
            if family.series and family.series.has_file(other):
                yield family.series, self._create_visit(other, other_number, family.series.locate_read(other))
