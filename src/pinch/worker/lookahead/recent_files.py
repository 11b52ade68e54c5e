"""What a loop over files reads in each step: which parts of a file, and which other files beside it."""

import functools
import itertools
import re
from collections import OrderedDict, deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from pinch.policy.inference.source import BLOCK_BYTES, WHOLE_FILE, Read
from pinch.policy.predictors.lru import touch_entry

SEPARATOR = re.compile(r"([/._-])")
RECENT_FILE_COUNT = 48
MODEL_FILE_COUNT = 8
MAX_BLOCK_COUNT = 1 << 12
MAX_RANGE_COUNT = 8
MIN_IRREGULAR_SHARE = 1 / 6
MAX_COMPANION_DISTANCE = 4  # In files that one stream reads.
MIN_COMPANION_COUNT = 3

Ranges = list[tuple[int, int]]  # (offset, length). A negative offset counts from the end of the file.


@dataclass(eq=False)
class FileReads:
    path: str
    size: int
    stream: int
    blocks: set[int] = field(default_factory=set)


def list_ranges(files: Iterable[FileReads], current_file: FileReads | None = None) -> Ranges:
    """Return what most of `files` had read, or the whole file if they had each read another large part.

    current_file may still be read, so only its reads outside the common blocks are evidence.
    """
    files = list(files)
    indexes = sorted(
        index
        for index in set().union(*(file.blocks for file in files))
        if 2 * sum(index in file.blocks for file in files) > len(files)
    )
    shares = sorted(len(file.blocks) * BLOCK_BYTES / max(file.size, 1) for file in files)

    def is_different(file: FileReads) -> bool:
        return 4 * len(file.blocks.difference(indexes)) > len(file.blocks)

    compared_files = [*files, current_file] if current_file and is_different(current_file) else files
    is_irregular = 2 * sum(map(is_different, compared_files)) >= len(compared_files)
    if not files or shares[len(shares) // 2] >= (MIN_IRREGULAR_SHARE if is_irregular else 1 / 2):
        return [(0, WHOLE_FILE)]
    runs = [list(run) for _, run in itertools.groupby(enumerate(indexes), lambda item: item[1] - item[0])]
    ranges = [(run[0][1] * BLOCK_BYTES, len(run) * BLOCK_BYTES) for run in runs[:MAX_RANGE_COUNT]]
    has_footer = 2 * sum((file.size - 1) // BLOCK_BYTES in file.blocks for file in files) > len(files)
    return ranges + [(-BLOCK_BYTES, BLOCK_BYTES)] * has_footer


class Rewrite(NamedTuple):
    """Derives a path from another's words, as `masks/7.npy` from `images/7.png`."""

    word_count: int
    dropped_words: tuple[tuple[int, str], ...]  # With their indexes. A path must have them.
    template: tuple[int | str, ...]  # An integer is the index of a word.

    @staticmethod
    @functools.lru_cache(2 * MAX_COMPANION_DISTANCE * 2 * RECENT_FILE_COUNT)
    def create(path: str, other_path: str) -> "Rewrite":
        words, other_words = SEPARATOR.split(path), SEPARATOR.split(other_path)
        template = tuple(
            index if words[index : index + 1] == [word] else words.index(word) if word in words else word
            for index, word in enumerate(other_words)
        )
        dropped = tuple((index, word) for index, word in enumerate(words) if word not in other_words)
        return Rewrite(len(words), dropped, template)

    def create_path(self, words: list[str]) -> str | None:
        if len(words) != self.word_count or any(words[index] != word for index, word in self.dropped_words):
            return None
        return "".join(words[part] if isinstance(part, int) else part for part in self.template)


class Companion(NamedTuple):
    distance: int  # In files, from the one whose path is rewritten. It is negative if it is read earlier.
    rewrite: Rewrite
    ranges: Ranges


class RecentFiles:
    def __init__(self) -> None:
        self._files: OrderedDict[str, FileReads] = OrderedDict()
        self._order: deque[FileReads] = deque(maxlen=RECENT_FILE_COUNT)  # By first read.

    def add_read(self, read: Read) -> FileReads:
        is_new = read.path not in self._files
        file = touch_entry(
            self._files,
            read.path,
            lambda: FileReads(read.path, read.file_size, read.stream),
            RECENT_FILE_COUNT,
        )
        self._order.extend([file] * is_new)
        if len(file.blocks) < MAX_BLOCK_COUNT:
            file.blocks.update(
                range(read.offset // BLOCK_BYTES, (read.offset + read.length - 1) // BLOCK_BYTES + 1)
            )
        return file

    def list_companions(self) -> list[Companion]:
        """Return the rewrites whose result was read beside most recent paths to which they apply."""
        words = {file: SEPARATOR.split(file.path) for file in self._order}
        results: dict[Rewrite, list[tuple[int, FileReads]]] = {}
        for stream in {file.stream for file in words}:
            files = [file for file in words if file.stream == stream]
            for index, file in enumerate(files):
                for distance in range(-min(index, MAX_COMPANION_DISTANCE), MAX_COMPANION_DISTANCE + 1):
                    if distance and index + distance < len(files):
                        other = files[index + distance]
                        results.setdefault(Rewrite.create(file.path, other.path), []).append(
                            (distance, other)
                        )
        companions = []
        for rewrite, items in results.items():
            others = list(dict.fromkeys(other for _, other in items))
            if len(others) >= MIN_COMPANION_COUNT:
                source_count = sum(rewrite.create_path(parts) is not None for parts in words.values())
                if 3 * len(items) > 2 * source_count:
                    companions.append(
                        Companion(items[-1][0], rewrite, list_ranges(others[-MODEL_FILE_COUNT:]))
                    )
        return companions


def list_step_files(path: str, ranges: Ranges, companions: list[Companion]) -> list[tuple[str, Ranges]]:
    """Return `path` and its companions, in the order of reading."""
    words = SEPARATOR.split(path)
    files = [(0, path, ranges)]
    for companion in companions:
        if other_path := companion.rewrite.create_path(words):
            files.append((companion.distance, other_path, companion.ranges))
    return [file[1:] for file in sorted(files)]
