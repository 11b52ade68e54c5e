"""Reads the files of a version from its manifest, without their chunks."""

import stat
from collections.abc import AsyncIterator, Callable, Iterable
from itertools import islice
from typing import NamedTuple

from pinch.common.errors import FormatError
from pinch.model.digest import CHUNK_BYTES, DIGEST_BYTES, ChunkReference
from pinch.model.manifest import (
    MAX_INLINE_BYTES,
    Entry,
    create_entry_key,
    create_listing_prefix,
    parse_entry_key,
)
from pinch.tools.datasets.tree import KeyRanges, VersionTree
from pinch.tools.publisher.manifest_merge import list_content_keys
from pinch.worker.outputs.record import compute_data_digest, compute_file_digest

LOOKUP_BATCH_SIZE = 4096


class FileFingerprint(NamedTuple):
    """What a save compares of a file, directory or symlink. The modification time is omitted."""

    mode: int
    digest: str | None  # See `compute_file_digest`.


class StoredFile(NamedTuple):
    entry: Entry
    items: list[tuple[bytes, Entry]]  # The file's inline data or segments, by manifest key.

    def list_chunks(self) -> list[ChunkReference]:
        content, size = self._get_content(), self.entry.size
        return [
            ChunkReference(content[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES], min(rest, CHUNK_BYTES))
            for index, rest in enumerate(range(size, 0, -CHUNK_BYTES) if size > MAX_INLINE_BYTES else ())
        ]

    def compute_state(self) -> FileFingerprint:
        content, has_chunks = self._get_content(), self.entry.size > MAX_INLINE_BYTES
        digest = compute_file_digest([content]) if has_chunks else compute_data_digest(content)
        return FileFingerprint(self.entry.mode, digest)

    def _get_content(self) -> bytes:
        return self.entry.content or b"".join(item.content for _, item in self.items)


async def find_entries(tree: VersionTree | None, paths: Iterable[bytes]) -> dict[bytes, Entry]:
    items = await tree.find_items(map(create_entry_key, paths)) if tree else {}
    return {parse_entry_key(key): entry for key, entry in items.items()}


async def iterate_stored_files(
    tree: VersionTree | None, paths: Iterable[bytes]
) -> AsyncIterator[tuple[bytes, StoredFile]]:
    """Yield those of `paths` that `tree` has."""
    sorted_paths = iter(sorted(paths, key=create_entry_key))
    while tree and (batch := list(islice(sorted_paths, LOOKUP_BATCH_SIZE))):
        entries = await find_entries(tree, batch)
        keys = {path: list_content_keys(path, entry) for path, entry in entries.items()}
        items = await tree.find_items(key for path_keys in keys.values() for key in path_keys)
        for path, entry in entries.items():
            if not all(key in items for key in keys[path]):
                raise FormatError(f"the manifest of {tree.version.label} lacks the content of {path!r}")
            yield path, StoredFile(entry, [(key, items[key]) for key in keys[path]])


async def load_states(tree: VersionTree | None, paths: Iterable[bytes]) -> dict[bytes, FileFingerprint]:
    return {path: file.compute_state() async for path, file in iterate_stored_files(tree, paths)}


async def iterate_subtrees(
    tree: VersionTree | None, roots: Iterable[bytes], is_listed: Callable[[bytes], bool] = lambda path: True
) -> AsyncIterator[bytes]:
    """Yield the `roots` that exist, and level by level the children of what `is_listed` accepts."""
    level = await find_entries(tree, roots)
    while tree and level:
        for path in level:
            yield path
        prefixes = [
            create_listing_prefix(path)
            for path, entry in level.items()
            if stat.S_ISDIR(entry.mode) and is_listed(path)
        ]
        if not prefixes:
            return
        ranges = KeyRanges((prefix, prefix[:-1] + b"\1") for prefix in prefixes)
        level = {parse_entry_key(key): entry async for key, entry in tree.iterate_items(ranges)}
