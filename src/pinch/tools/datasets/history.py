"""Finds the local files that other versions of a dataset have left, by their paths and contents."""

import contextlib
import os
import stat
from collections.abc import AsyncIterator, Collection, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from pinch.common.errors import ChunkUnavailableError
from pinch.model.manifest import MAX_PATH_BYTES, Entry, create_entry_key, parse_entry_key
from pinch.model.protocol import Version
from pinch.tools.datasets.diff import iterate_changes
from pinch.tools.datasets.directory import FileState, LocalDirectory, compare_pieces
from pinch.tools.datasets.replicas import find_unconfirmed_chunks
from pinch.tools.datasets.tree import KeyRanges, VersionPiece, VersionTree
from pinch.tools.iteration import chain_items, map_in_order
from pinch.tools.process_pool import ProcessPool
from pinch.tools.publisher.exclusions import iterate_ancestors

VERSION_CONCURRENCY = 16


class Signature(NamedTuple):
    """It differs after a write to the file."""

    inode: int
    size: int
    mtime_ns: int
    ctime_ns: int


def get_signature(status: os.stat_result) -> Signature:
    return Signature(status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns)


@dataclass
class OtherPaths:
    """Local paths at which another version differs from the exported one."""

    directories: set[bytes] = field(default_factory=set)
    files: dict[bytes, Signature] = field(default_factory=dict)  # From before the file was hashed.
    copies: dict[bytes, str] = field(default_factory=dict)  # The label of the version that a file equals.
    unreadable_versions: list[Version] = field(default_factory=list)  # Their manifests are unavailable.


async def find_entries(tree: VersionTree, paths: Collection[bytes]) -> dict[bytes, Entry]:
    keys = (create_entry_key(path) for path in paths if len(path) <= MAX_PATH_BYTES)
    ranges = KeyRanges((key, key + b"\0") for key in keys)
    return {parse_entry_key(key): entry async for key, entry in tree.iterate_items(ranges)}


async def find_other_paths(
    pool: ProcessPool,
    tree: VersionTree,
    versions: list[Version],
    directory: LocalDirectory,
    roots: set[bytes],
) -> OtherPaths:
    """Search at and below `roots`. Each version is compared with the next one in the direction of `tree`."""
    result = OtherPaths()

    async def find_roots(pair: tuple[Version, Version]) -> list[bytes] | None:
        with contextlib.suppress(ChunkUnavailableError):
            return list(await find_entries(VersionTree(tree.fetcher, pair[0]), roots))
        return None

    async def search_version(version: Version, neighbor: Version, found_roots: list[bytes]) -> None:
        other_tree, files = VersionTree(tree.fetcher, version), set()
        changes = iterate_changes(
            other_tree, VersionTree(tree.fetcher, neighbor), os.path.commonpath(found_roots)
        )
        async for kind, path, old, _ in changes:
            if old and kind != "metadata" and not roots.isdisjoint(iterate_ancestors(path)):
                if stat.S_ISDIR(old.mode):
                    result.directories.add(path)
                elif path not in result.copies:
                    with contextlib.suppress(OSError):
                        result.files[path] = get_signature(os.lstat(directory.get_local_path(path)))
                        files.add(path)
        result.copies |= dict.fromkeys(
            await find_equal_files(pool, other_tree, directory, files), version.label
        )

    pairs = chain_items(_iterate_neighbors(tree.version, versions))
    async with contextlib.aclosing(map_in_order(find_roots, pairs, VERSION_CONCURRENCY)) as results:
        async for (version, neighbor), found_roots in results:
            if found_roots is None:
                result.unreadable_versions.append(version)
            elif found_roots := [root for root in found_roots if root not in result.copies]:
                is_readable = neighbor not in result.unreadable_versions
                try:
                    await search_version(version, neighbor if is_readable else tree.version, found_roots)
                except ChunkUnavailableError:
                    result.unreadable_versions.append(version)
                if roots <= result.copies.keys():
                    break
    return result


async def find_equal_files(
    pool: ProcessPool, tree: VersionTree, directory: LocalDirectory, paths: Collection[bytes]
) -> set[bytes]:
    """Return the `paths` whose local content is that of `tree`."""
    equal_paths: set[bytes] = set()

    async def iterate_pieces() -> AsyncIterator[VersionPiece]:
        async for piece in tree.iterate_pieces(os.path.commonpath(list(paths)), lambda path: False):
            if piece.path in paths:
                yield piece

    def record_state(piece: VersionPiece, state: FileState) -> None:
        if state <= FileState.METADATA:
            equal_paths.add(piece.path)

    if paths:
        await compare_pieces(pool, iterate_pieces(), directory, False, record_state, lambda done_bytes: None)
    return equal_paths


async def find_lost_files(pool: ProcessPool, tree: VersionTree, paths: Collection[bytes]) -> set[bytes]:
    """Return some of the files `paths`, unless all their chunks in `tree` have a valid replica."""
    selected_paths = {item for path in paths for item in iterate_ancestors(path)}
    root = os.path.commonpath([os.path.dirname(path) for path in paths])
    pieces = tree.iterate_pieces(root, lambda path: path not in selected_paths)
    chunk_paths = {piece.chunk: piece.path async for piece in pieces if piece.chunk}
    references = await find_unconfirmed_chunks(pool.metadata, tree.fetcher, chunk_paths)
    return {chunk_paths[reference] for reference in references}


def _iterate_neighbors(version: Version, versions: list[Version]) -> Iterator[tuple[Version, Version]]:
    ordered = sorted(versions, key=lambda item: item.number)
    earlier = [item for item in reversed(ordered) if item.number < version.number]
    later = [item for item in ordered if item.number > version.number]
    for others in (earlier, later):
        yield from zip(others, [version, *others], strict=False)
