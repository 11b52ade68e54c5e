"""Analogies between paths: which files are of one kind, and what comes next in a loop over them."""

import functools
import re
from collections.abc import Iterator
from typing import NamedTuple

from pinch.model.manifest import File, Manifest, join_path

DIGITS = re.compile(rb"(\d+)")
GRID_NAME = re.compile(rb"((?:c\.)?(?:\d+\.)*)(\d{1,18})\.[1-9]\d*")
CHUNK_KEY = re.compile(rb"(?<![^/])(?:\d+/)*[^/]*$")  # A name, and the numbered directories above it.
MAX_SEARCHED_CHILD_COUNT = 256
MAX_KIND_COUNT = 64  # In a table of state for each kind of file.
MAX_NUMBER_DIGITS = 18

Family = tuple[bytes, int, bytes]  # The kind of the top directory, the depth, and the kind of the suffix.


@functools.lru_cache(512)
def get_kind(path: bytes) -> bytes:
    """Return the path with its numbers masked. Files of one kind tend to be read in one way."""
    return DIGITS.sub(b"#", path)


@functools.lru_cache(256)
def get_family(path: bytes) -> Family:
    """Return what the files of one collection share, even if they are named by hashes or words."""
    directory, _, name = path.rpartition(b"/")
    suffix = name.rpartition(b".")[2] if b"." in name else b""
    return get_kind(directory.partition(b"/")[0]), path.count(b"/"), get_kind(suffix)


def get_target_key(path: bytes) -> bytes:
    """Return the path without a Zarr chunk's coordinates."""
    return path.rstrip(b"0123456789./")


def split_path(path: bytes) -> tuple[bytes, bytes]:
    """Return the array's directory, with its slash, and the chunk's key."""
    key = CHUNK_KEY.findall(path)[0]
    return path.removesuffix(key), key


@functools.lru_cache(512)
def parse_cell(key: bytes) -> tuple[int, ...]:
    return tuple(int(number) for number in DIGITS.findall(key) if len(number) <= MAX_NUMBER_DIGITS)


def format_key(example: bytes, cell: tuple[int, ...]) -> bytes:
    """Return `example` with the coordinates of `cell`, keeping its zero padding."""
    parts = DIGITS.split(example)
    for index, number in zip(range(1, len(parts), 2), cell, strict=False):
        parts[index] = b"%0*d" % (len(parts[index]) if parts[index].startswith(b"0") else 1, number)
    return b"".join(parts)


def is_analogous(first: bytes, second: bytes) -> bool:
    """Whether two paths differ only in numbers, or in one name (such as a subject's) wherever it occurs."""
    if get_kind(first) == get_kind(second):
        return True
    if first.count(b"/") != second.count(b"/") or get_extension(first) != get_extension(second):
        return False
    substitution = find_substitution(first, second)
    return substitution is not None and get_kind(substitution.apply(first)) == get_kind(second)


def get_extension(path: bytes) -> bytes:
    return get_kind(path.rpartition(b"/")[2].partition(b".")[2])


class Substitution(NamedTuple):
    """Replaces one child of a directory by another, also where its name recurs in the names below it."""

    directory: bytes
    old: bytes
    new: bytes

    def covers(self, path: bytes) -> bool:
        prefix = join_path(self.directory, self.old)
        return path == prefix or path.startswith(prefix + b"/")

    def apply(self, path: bytes) -> bytes:
        if not self.covers(path):
            return path
        rest = path[len(join_path(self.directory, self.old)) :]
        # A bare number, such as a Zarr chunk coordinate, recurs only by chance.
        return join_path(self.directory, self.new) + (
            rest if self.old.isdigit() else rest.replace(self.old, self.new)
        )


def find_substitution(old_path: bytes, new_path: bytes) -> Substitution | None:
    """Return the substitution of the first component in which the paths differ."""
    old_names, new_names = old_path.split(b"/"), new_path.split(b"/")
    for index, (old, new) in enumerate(zip(old_names, new_names, strict=False)):
        if old != new:
            return Substitution(b"/".join(old_names[:index]), old, new)
    return None


@functools.lru_cache(64)
def index_unique_kinds(manifest: Manifest, directory: bytes) -> dict[bytes, int | None]:
    """Map each kind of name in a small directory to its ordinal, or to None if several children have it."""
    ordinals = manifest.get_child_ordinals(directory)
    index: dict[bytes, int | None] = {}
    for file in manifest.iterate_files(ordinals) if len(ordinals) <= MAX_SEARCHED_CHILD_COUNT else ():
        kind = get_kind(file.path.rpartition(b"/")[2])
        index[kind] = None if kind in index else file.ordinal
    return index


def find_analogue(manifest: Manifest, path: bytes) -> File | None:
    """Return the file at `path`. A missing name below the first stands for its only sibling of that kind."""
    if file := manifest.find_file(path):
        return file
    file = manifest.get_file(0)
    for depth, name in enumerate(path.split(b"/")):
        assert file is not None
        directory = file.path
        file = manifest.find_file(join_path(directory, name))
        if file is None:
            ordinal = index_unique_kinds(manifest, directory).get(get_kind(name)) if depth else None
            if ordinal is None:
                return None
            file = manifest.get_file(ordinal)
    return file


def find_next_name(manifest: Manifest, step: Substitution) -> bytes | None:
    """Continue `old`, `new` to a third sibling: by their numbers if it exists, otherwise in listing order."""
    old, new = (manifest.find_file(join_path(step.directory, name)) for name in (step.old, step.new))
    if old is None or new is None:
        return None
    name = continue_numbers(step.old, step.new)
    if name is not None and manifest.find_file(join_path(step.directory, name)):
        return name
    if new.ordinal != old.ordinal + 1:
        return None
    following = manifest.get_file(new.ordinal + 1)
    if following is None or following.is_directory != new.is_directory:
        return None
    directory, _, name = following.path.rpartition(b"/")
    # Among unpadded numbers, listing order is not the order of the loop.
    is_numbered = (step.new.isdigit() and not step.new.startswith(b"0")) or GRID_NAME.fullmatch(step.new)
    return name if directory == step.directory and not is_numbered else None


def iterate_row_starts(name: bytes) -> Iterator[bytes]:
    """Yield the first two names of the next row of a grid, such as 4.0 and 4.1 after 3.15."""
    if match := GRID_NAME.fullmatch(name):
        yield from (b"%b%d.%d" % (match[1], int(match[2]) + 1, column) for column in (0, 1))


def continue_numbers(old: bytes, new: bytes) -> bytes | None:
    old_parts, parts = DIGITS.split(old), DIGITS.split(new)
    if old_parts[::2] != parts[::2] or any(len(part) > MAX_NUMBER_DIGITS for part in parts[1::2]):
        return None
    for index in range(1, len(parts), 2):
        number = 2 * int(parts[index]) - int(old_parts[index])
        width = len(parts[index]) if len(parts[index]) == len(old_parts[index]) else 1
        parts[index] = b"%0*d" % (width, number)
    return b"".join(parts)
