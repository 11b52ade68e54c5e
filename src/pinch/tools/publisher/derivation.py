"""Derives a version from a base version and a source, and detects conflicts (journal/appending.md)."""

import abc
import heapq
import os
import sqlite3
import stat
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Collection, Iterator
from itertools import chain, groupby, islice
from operator import itemgetter
from typing import NamedTuple

import msgspec

from pinch.common.errors import ChunkUnavailableError, NotFoundError, UsageError
from pinch.model.manifest import (
    MAX_PATH_BYTES,
    Entry,
    ManifestBuilder,
    create_entry_key,
    parse_entry_key,
)
from pinch.model.symlinks import split_path
from pinch.tools.datasets.diff import Change, iterate_changes
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.manifest_merge import Edit, list_content_keys, merge_edits
from pinch.tools.publisher.manifest_writer import ManifestSummary, ManifestWriter
from pinch.tools.publisher.spool import BlobTable, SourceFileTable

LOOKUP_BATCH_SIZE = 4096


class Derivation(NamedTuple):
    """How a source changes its base. Paths are relative to the version's root."""

    base: str = ""  # A number or a tag. If it is empty, the base is the latest version at the commit.
    directory: bytes = b""  # Receives the source's content.
    removed_paths: frozenset[bytes] = frozenset()  # Removed before the source is added.
    overwrites: bool = False


def parse_version_path(text: str, option: str) -> bytes:
    names = split_path(os.fsencode(text))
    if not text or b".." in names:
        raise UsageError(f"invalid {option} {text!r}: expected a path in the version, without '..'")
    return b"/".join(names)


class DerivedManifestWriter(ManifestWriter, abc.ABC):
    """Keeps the source's items, so that they can be merged into any number of successive bases."""

    retimed_count = 0  # The directories of the last base that a run has given another mtime.

    async def select_edits(
        self, base: VersionTree | None, find_tree: Callable[[str], VersionTree | None]
    ) -> None:
        """Called before each derivation, and may refuse it. `find_tree` takes a version's manifest digest."""

    @abc.abstractmethod
    async def derive_manifest(self, base: VersionTree | None) -> ManifestSummary:
        """`base` is None if the dataset has no version."""

    @abc.abstractmethod
    def is_inherited(self, path: bytes) -> bool: ...


class ManifestEditor(DerivedManifestWriter):
    """For `pinch publish --base`, which merges directories."""

    def __init__(
        self,
        database: sqlite3.Connection,
        files: SourceFileTable,
        derivation: Derivation,
        retimed_paths: Collection[bytes] = (),
    ) -> None:
        super().__init__(database, derivation.directory)
        self.derivation = derivation
        self.repeated_time_ns = 0  # If it is set, the derivation repeats an earlier one with that time_ns.
        self._files = files
        self._retimed_paths = [self.get_version_path(path) for path in retimed_paths if files.has_file(path)]
        self._entries = BlobTable(database, "entries")
        self._removed_keys = BlobTable(database, "removed")

    async def check_removed_paths(self, trees: list[VersionTree]) -> None:
        """Raise NotFoundError for a removed path that none of `trees` has."""
        keys = set(map(create_entry_key, self.derivation.removed_paths))
        for tree in trees:
            keys -= (await tree.find_items(keys)).keys()
        if keys:
            path = os.fsdecode(parse_entry_key(min(keys)))
            raise NotFoundError(f"cannot remove {path!r}: {trees[0].version.label} has no such path")

    async def check_replacements(self, base: VersionTree) -> None:
        """Raise the conflicts that types and sizes alone show, before any upload."""
        async for path, old, new in self._iterate_collisions(base):
            if old.size != new.size:
                self._check_overwrite(base, path)

    async def create_change_checker(
        self, origin: VersionTree | None, base: VersionTree, is_origin_deleted: bool
    ) -> Callable[[Change], None]:
        """Return a function that raises UsageError if a change to `base` is a conflict."""
        concurrent_paths: set[bytes] | None = set()  # None if they are unknown.
        if origin and (self.derivation.overwrites or self.derivation.removed_paths):
            try:
                concurrent_paths = {change.path async for change in iterate_changes(origin, base, b"")}
            except ChunkUnavailableError:
                if not is_origin_deleted:
                    raise
                concurrent_paths = None

        def check_change(change: Change) -> None:
            if change.kind == "metadata" or (not change.old and change.new and stat.S_ISDIR(change.new.mode)):
                return
            if origin and concurrent_paths is None and (change.old or self._is_removed(change.path)):
                raise _create_conflict(
                    change.path,
                    f"{origin.version.label} was deleted and collected, so another publish may have changed "
                    f"it meanwhile: compare it with {base.version.label}, and run the command again",
                )
            if origin and concurrent_paths and change.path in concurrent_paths:
                raise _create_conflict(
                    change.path,
                    f"another publish has changed it between {origin.version.label} and {base.version.label}",
                )
            if change.kind == "modified" and not self._is_removed(change.path):
                self._check_overwrite(base, change.path)

        return check_change

    async def derive_manifest(self, base: VersionTree | None) -> ManifestSummary:
        size, file_count = self._files.size, self._files.file_count
        self._removed_keys.delete_values()
        kept_keys = set()  # A directory that both have keeps the base's mode and time.
        touched_directories: list[Edit] = []
        if base:
            size, file_count = size + base.version.size, file_count + base.version.file_count
            async for path, entry in self._iterate_displaced_entries(base):
                if stat.S_ISDIR(entry.mode) and not self._is_removed(path):
                    kept_keys.add(create_entry_key(path))
                    continue
                size, file_count = size - entry.size, file_count - (not stat.S_ISDIR(entry.mode))
                for key in (create_entry_key(path), *list_content_keys(path, entry)):
                    self._removed_keys.add_value(key, b"")
            touched_directories = await self._touch_directories(base)
            kept_keys -= {key for key, _ in touched_directories}
        decode_entry = msgspec.msgpack.Decoder(Entry).decode
        additions: Iterator[Edit] = chain(
            ((create_entry_key(path), entry) for path, entry in self._list_parent_directories()),
            ((key, decode_entry(value)) for key, value in self._entries.iterate_items()),
            self._iterate_content_items(),
        )
        removals: Iterator[Edit] = ((key, None) for key, _ in self._removed_keys.iterate_items())
        # The merge is stable, so for one key a touched directory comes first, and the removal last.
        groups = groupby(
            heapq.merge(touched_directories, additions, removals, key=itemgetter(0)), itemgetter(0)
        )
        builder = ManifestBuilder(self._add_page)
        await merge_edits(base, (next(edits) for key, edits in groups if key not in kept_keys), builder)
        return ManifestSummary(builder.finish_manifest(), size, file_count)

    async def _touch_directories(self, base: VersionTree) -> list[Edit]:
        """Return with a new mtime the directories that gain or lose an entry, or that a run has changed."""
        paths = [path for path, _ in self._list_parent_directories()]
        source_paths = (self.get_version_path(file.path) for file in self._files.iterate_in_manifest_order())
        new_counts = Counter(os.path.dirname(path) for path in chain(paths, source_paths) if path)
        async for path, _, _ in self._iterate_collisions(base):
            new_counts[os.path.dirname(path)] -= bool(path)
        removed_keys = await base.find_items(map(create_entry_key, self.derivation.removed_paths))
        directories = {*+new_counts, *(os.path.dirname(parse_entry_key(key)) for key in removed_keys)}
        directories.update(self._retimed_paths)
        entries = await base.find_items(
            create_entry_key(path) for path in directories if not self._is_removed(path)
        )
        self.time_ns = self.repeated_time_ns or time.time_ns()
        return [
            (key, msgspec.structs.replace(entry, mtime_ns=max(self.time_ns, entry.mtime_ns + 1)))
            for key, entry in sorted(entries.items())
            if stat.S_ISDIR(entry.mode)
        ]

    def is_inherited(self, path: bytes) -> bool:
        prefix = self.derivation.directory + b"/" * bool(self.derivation.directory)
        is_replaced = path.startswith(prefix) and self._files.has_file(path.removeprefix(prefix))
        return not (is_replaced or self._is_removed(path))

    def _add_entry(self, key: bytes, entry: Entry) -> None:
        self._entries.add_value(key, msgspec.msgpack.encode(entry))

    def _list_parent_directories(self) -> list[tuple[bytes, Entry]]:
        entry = Entry(stat.S_IFDIR | 0o755, 0, self._files.get_file(b"").mtime_ns)
        return [(os.path.dirname(path), entry) for path in iterate_ancestors(self.derivation.directory)][::-1]

    def _is_removed(self, path: bytes) -> bool:
        removed_paths = self.derivation.removed_paths
        return bool(removed_paths) and not removed_paths.isdisjoint(iterate_ancestors(path))

    def _check_overwrite(self, base: VersionTree, path: bytes) -> None:
        if not (self.derivation.overwrites or self.derivation.base):
            raise _create_conflict(
                path, f"{base.version.label} has other content there; pass --overwrite to replace it"
            )

    async def _iterate_displaced_entries(self, base: VersionTree) -> AsyncIterator[tuple[bytes, Entry]]:
        """Yield once each entry of `base` that is removed, or that the source has too."""
        roots = [
            path for path in self.derivation.removed_paths if not self._is_removed(os.path.dirname(path))
        ]
        for root_key, root_entry in (await base.find_items(map(create_entry_key, roots))).items():
            if stat.S_ISDIR(root_entry.mode):
                async for key, entry in base.iterate_items(create_entry_ranges(parse_entry_key(root_key))):
                    yield parse_entry_key(key), entry
            else:
                yield parse_entry_key(root_key), root_entry
        async for path, entry, _ in self._iterate_collisions(base):
            yield path, entry

    async def _iterate_collisions(self, base: VersionTree) -> AsyncIterator[tuple[bytes, Entry, Entry]]:
        """Yield the source's paths that `base` still has after the removals, with its entry and the new."""
        entries = chain(
            self._list_parent_directories(),
            (
                (self.get_version_path(file.path), Entry(file.mode, file.size, file.mtime_ns))
                for file in self._files.iterate_in_manifest_order()
            ),
        )
        while batch := dict(islice(entries, LOOKUP_BATCH_SIZE)):
            if len(path := max(batch, key=len)) > MAX_PATH_BYTES:
                raise UsageError(f"the path {os.fsdecode(path)!r} has more than {MAX_PATH_BYTES} bytes")
            for key, old in (await base.find_items(map(create_entry_key, batch))).items():
                if not self._is_removed(path := parse_entry_key(key)):
                    if stat.S_ISDIR(old.mode) != stat.S_ISDIR(batch[path].mode):
                        raise _create_conflict(
                            path,
                            f"only one of {base.version.label} and the source has a directory there; "
                            "pass --remove with that path to `pinch publish --base` to replace it",
                        )
                    yield path, old, batch[path]


def _create_conflict(path: bytes, problem: str) -> UsageError:
    return UsageError(f"conflict at {os.fsdecode(path)!r}: {problem}")
