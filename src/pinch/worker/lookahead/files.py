"""Spaces of files that a loop chooses by rank, by number or by name.

Paths that are built from the analysis's memory are looked up in this process. The agent sees only requests
for manifest pages, and the paths of files that exist.
"""

import functools
import itertools
import os
import re
from bisect import bisect_left, bisect_right
from collections import OrderedDict, deque
from collections.abc import Callable, Iterator
from collections.abc import Sequence as ReadOnlyList
from typing import NamedTuple, Protocol, TypeVar

import numpy as np

from pinch.model.digest import ChunkReference
from pinch.model.manifest import (
    MAX_ITEM_COUNT,
    File,
    Manifest,
    Page,
    PageMissingError,
    PageReference,
    decode_page,
)
from pinch.policy.inference.protocol import PATH_ENCODING
from pinch.policy.inference.source import Extent, Read
from pinch.worker.lookahead.recent_files import (
    MODEL_FILE_COUNT,
    FileReads,
    RecentFiles,
    list_ranges,
    list_step_files,
)
from pinch.worker.lookahead.spaces import Box, ByteSpace, Space, list_cells

Argument = TypeVar("Argument")
Result = TypeVar("Result")

NUMBER = re.compile(r"(\d{1,12})")
CACHED_PAGE_COUNT = 48
MAX_SERIES_LENGTH = 4096
MIN_CORE_LENGTH = 2


class PageSource(Protocol):
    def get_root(self) -> PageReference: ...

    def read_pages(self, chunks: list[ChunkReference]) -> list[bytes]:
        """Return the content of each page, or no bytes if it is unavailable."""


class FileFinder:
    """Answers many queries on the manifest with one wait for each level of its tree."""

    def __init__(self, source: PageSource) -> None:
        self._source = source
        self._pages: OrderedDict[ChunkReference, Page] = OrderedDict()
        self._manifest = Manifest(source.get_root(), self._get_page)

    def find_files(self, paths: list[str]) -> list[File | None]:
        return self._run_queries(self._manifest.find_file, [path.encode(PATH_ENCODING) for path in paths])

    def get_files(self, ordinals: ReadOnlyList[int]) -> list[File | None]:
        return self._run_queries(self._manifest.get_file, ordinals)

    def get_child_ordinals(self, directory: str) -> range:
        return self._run_queries(self._manifest.get_child_ordinals, [directory.encode(PATH_ENCODING)])[
            0
        ] or range(0)

    def _get_page(self, chunk: ChunkReference) -> Page:
        if chunk not in self._pages:
            raise PageMissingError(chunk)
        self._pages.move_to_end(chunk)
        return self._pages[chunk]

    def _run_queries(
        self, query: Callable[[Argument], Result], arguments: ReadOnlyList[Argument]
    ) -> list[Result | None]:
        results: list[Result | None] = [None] * len(arguments)
        indexes = list(range(len(arguments)))
        while indexes:
            missing: dict[ChunkReference, list[int]] = {}
            for index in indexes:
                try:
                    results[index] = query(arguments[index])
                except PageMissingError as error:
                    missing.setdefault(error.chunk, []).append(index)
            chunks = list(missing)[: CACHED_PAGE_COUNT // 2]
            for chunk, data in zip(chunks, self._source.read_pages(chunks), strict=True):
                if data:
                    self._pages[chunk] = decode_page(data)
                else:
                    del missing[chunk]
            while len(self._pages) > CACHED_PAGE_COUNT:
                self._pages.popitem(last=False)
            indexes = list(itertools.chain.from_iterable(missing.values()))
        return results


class FileSpace(Space):
    def __init__(
        self,
        key: tuple[object, ...],
        sizes: tuple[int, ...],
        get_finder: Callable[[], FileFinder],
        recent_files: RecentFiles,
    ) -> None:
        super().__init__(key, key, sizes)
        self.get_finder = get_finder
        self.model_files: deque[FileReads] = deque(maxlen=MODEL_FILE_COUNT)  # The last that it has located.
        self._recent_files = recent_files

    def map_boxes(self, boxes: list[Box]) -> Iterator[list[Extent]]:
        groups = [list_cells(box) for box in boxes]
        cells = list(itertools.chain.from_iterable(groups))
        found = zip(cells, self.find_files(cells), strict=True)
        paths = {cell: (file.path.decode(PATH_ENCODING), file) for cell, file in found if file}
        models = list(self.model_files)
        model_ranges = list_ranges(models[:-1], models[-1]) if len(models) > 1 else list_ranges(models)
        companions = self._recent_files.list_companions()
        steps = [
            dict(
                itertools.chain.from_iterable(
                    list_step_files(paths[cell][0], model_ranges, companions)
                    for cell in group
                    if cell in paths
                )
            )
            for group in groups
        ]
        files: dict[str, File | None] = dict(paths.values())
        other_paths = [path for step in steps for path in step if path not in files]
        files.update(zip(other_paths, self.get_finder().find_files(other_paths), strict=True))
        for step in steps:
            yield [
                (path, max(offset + file.entry.size * (offset < 0), 0), length)
                for path, ranges in step.items()
                if (file := files[path]) and not file.is_directory
                for offset, length in ranges
            ]

    def find_files(self, cells: list[tuple[int, ...]]) -> list[File | None]:
        raise NotImplementedError


class RankSpace(FileSpace):
    """The files of one depth and suffix, by their ordinals, which follow the order of sorted listings."""

    has_names = True

    def __init__(self, read: Read, get_finder: Callable[[], FileFinder], recent_files: RecentFiles) -> None:
        super().__init__(get_family(read.path), (MAX_ITEM_COUNT,), get_finder, recent_files)

    def find_files(self, cells: list[tuple[int, ...]]) -> list[File | None]:
        files = self.get_finder().get_files([cell[0] for cell in cells])
        return [
            file if file and get_family(file.path.decode(PATH_ENCODING)) == self.key else None
            for file in files
        ]

    def find_positions(self, names: list[str]) -> list[float]:
        return [file.ordinal if file else np.nan for file in self.get_finder().find_files(names)]


class DirectorySpace(FileSpace):
    """The entries of one directory, by rank. The same indexes select other files in each directory."""

    def __init__(self, read: Read, get_finder: Callable[[], FileFinder], recent_files: RecentFiles) -> None:
        directory, family = read.path.rpartition("/")[0], get_family(read.path)
        self.ordinals = get_finder().get_child_ordinals(directory)
        super().__init__((directory, *family), (len(self.ordinals),), get_finder, recent_files)
        self.kind = "directory", *family

    def find_files(self, cells: list[tuple[int, ...]]) -> list[File | None]:
        return self.get_finder().get_files([self.ordinals.start + cell[0] for cell in cells])


class NumberSpace(FileSpace):
    """The files whose paths differ only in numbers, with one axis for each number."""

    def __init__(self, read: Read, get_finder: Callable[[], FileFinder], recent_files: RecentFiles) -> None:
        self._parts = NUMBER.split(read.path)
        super().__init__(
            tuple(self._parts[::2]), (10**12,) * (len(self._parts) // 2), get_finder, recent_files
        )
        self._widths = [len(digits) for digits in self._parts[1::2]]

    def locate_path(self, parts: list[str]) -> Box:
        """`parts` is a path split at its numbers."""
        self._widths = [
            min(width, len(digits)) for width, digits in zip(self._widths, parts[1::2], strict=True)
        ]
        return tuple((int(digits), int(digits) + 1) for digits in parts[1::2])

    def find_files(self, cells: list[tuple[int, ...]]) -> list[File | None]:
        """Numbers may be padded to the shortest width so far, or not padded at all."""
        files = self.get_finder().find_files([self._format_path(cell, self._widths) for cell in cells])
        absent = [index for index, file in enumerate(files) if file is None]
        paddings = [
            width * digits.startswith("0")
            for width, digits in zip(self._widths, self._parts[1::2], strict=True)
        ]
        others = self.get_finder().find_files([self._format_path(cells[index], paddings) for index in absent])
        for index, file in zip(absent, others, strict=True):
            files[index] = file
        return files

    def _format_path(self, cell: tuple[int, ...], widths: list[int]) -> str:
        parts = self._parts.copy()
        parts[1::2] = map(str.zfill, map(str, cell), widths)
        return "".join(parts)


class SeriesSpace(Space):
    """Similar large files, concatenated in the order of their ordinals."""

    is_bytes = True
    tolerance = ByteSpace.tolerance
    miss_cost = ByteSpace.miss_cost

    def __init__(self, read: Read, ordinals: list[int], finder: FileFinder) -> None:
        """Concatenate the files at `ordinals`, and those between and beside them that are named alike."""
        siblings = finder.get_child_ordinals(read.path.rpartition("/")[0]) or ordinals
        first, last = min(*ordinals, siblings[0]), max(*ordinals, siblings[-1])
        kind = NUMBER.sub("", read.path)
        files = finder.get_files(
            range(first, last + 1) if last - first < MAX_SERIES_LENGTH else sorted(set(ordinals))
        )
        self._files = [
            file
            for file in filter(None, files)
            if file.ordinal in ordinals or NUMBER.sub("", file.path.decode(PATH_ENCODING)) == kind
        ]
        self.ordinals = [file.ordinal for file in self._files]
        self._starts = list(itertools.accumulate((file.entry.size for file in self._files), initial=0))
        self._file_starts = dict(zip(self.ordinals, self._starts, strict=False))
        key = "series", *get_family(read.path)
        super().__init__(key, key, (self._starts[-1],))

    def has_file(self, read: Read) -> bool:
        return read.ordinal in self._file_starts

    def locate_read(self, read: Read) -> Box:
        start = self._file_starts[read.ordinal] + read.offset
        return ((start, start + read.length),)

    def map_boxes(self, boxes: list[Box]) -> Iterator[list[Extent]]:
        for ((start, stop),) in boxes:
            ranks = range(
                bisect_right(self._starts, start) - 1, min(bisect_left(self._starts, stop), len(self._files))
            )
            offsets = ((rank, max(start - self._starts[rank], 0)) for rank in ranks)
            yield [
                (self._files[rank].path.decode(PATH_ENCODING), offset, stop - self._starts[rank] - offset)
                for rank, offset in offsets
            ]


@functools.lru_cache(64)
def get_family(path: str) -> tuple[int, str]:
    name = path.rpartition("/")[2]
    return path.count("/"), NUMBER.sub("", name.rpartition(".")[2] if "." in name else "")


class NameRule(NamedTuple):
    """A text is `prefix + core + suffix`, and names the path that is `core.join(path_parts)`."""

    prefix: str
    suffix: str
    path_parts: tuple[str, ...]

    def create_path(self, text: str) -> str:
        """The directories in `prefix` stand for any."""
        text = text.split("/", self.prefix.count("/"))[-1].removeprefix(self.prefix.rpartition("/")[2])
        return text.removesuffix(self.suffix).join(self.path_parts)


def get_common_prefix(texts: list[str]) -> str:
    return os.path.commonprefix(texts)  # noqa: RUF071 (characters are meant, and not components)


def get_common_suffix(texts: list[str]) -> str:
    return get_common_prefix([text[::-1] for text in texts])[::-1]


def list_cores(paths: list[str], min_length: int = MIN_CORE_LENGTH) -> list[list[str]]:
    """Return the parts in which `paths` differ: for the whole paths, and for each of their components."""
    columns = [paths, *map(list, zip(*(path.split("/") for path in paths), strict=False))]
    cores = []
    for texts in columns:
        start, end = (
            len(get_common_prefix(texts)),
            len(get_common_suffix(texts)),
        )
        parts = [text[start : len(text) - end] for text in texts]
        if len(set(parts)) == len(parts) and min(map(len, parts)) >= min_length and parts not in cores:
            cores.append(parts)
    return cores


def find_name_rule(texts: list[str], paths: list[str], core: str) -> NameRule | None:
    """Return the rule that maps each text to its path. The first text and the first path contain `core`."""
    (text_head, _, text_tail), (path_head, _, path_tail) = (
        texts[0].rpartition(core),
        paths[0].rpartition(core),
    )
    # Other names may differ in more characters than these few do, so the core is made as long as possible.
    head = get_common_suffix([text_head, path_head])
    tail = get_common_prefix([text_tail, path_tail])
    rule = NameRule(
        text_head.removesuffix(head), text_tail.removeprefix(tail), tuple(paths[0].split(head + core + tail))
    )
    return rule if list(map(rule.create_path, texts)) == paths else None
