"""Decides whether an export that no existing manifest describes may have written a local path."""

import contextlib
import os
import stat
from collections import defaultdict
from collections.abc import AsyncIterator, Collection, Iterator

from pinch.common.errors import NotFoundError, UsageError
from pinch.model.manifest import join_path, parse_entry_key
from pinch.model.protocol import Version
from pinch.tools.datasets.destination import (
    DIRECTORY_ATTRIBUTE,
    PART_ATTRIBUTE,
    ExportRecord,
    has_attribute,
    load_covering_records,
    load_record,
)
from pinch.tools.datasets.directory import FileState, LocalDirectory, Selection, compare_pieces
from pinch.tools.datasets.history import VERSION_CONCURRENCY, find_entries, find_other_paths
from pinch.tools.datasets.symlinks import Origin, iterate_contained_pieces
from pinch.tools.datasets.tree import VersionPiece, VersionTree, create_entry_ranges
from pinch.tools.iteration import chain_items, map_in_order
from pinch.tools.process_pool import ProcessPool
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME, is_partial_file
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.numbered_files import get_series_template
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.worker.mount.mountpoint import list_mounts


def is_protected(path: bytes) -> bool:
    return is_git_repository(path) or os.path.basename(path) == OVERLAY_NAME


def _is_spared(path: bytes) -> bool:
    return is_protected(path) or is_partial_file(path)


def _has_assigned_mtime(local_path: bytes) -> bool:
    with contextlib.suppress(OSError):
        status = os.lstat(local_path)
        return status.st_mtime_ns != status.st_ctime_ns
    return False


class OriginChecker:
    """Such an export was of a deleted version, another dataset, another directory, or a symlink's target."""

    def __init__(
        self,
        pool: ProcessPool,
        selection: Selection,
        directory: LocalDirectory,
        versions: list[Version],
        replaced_paths: list[bytes],
        has_version_paths: bool,
    ) -> None:
        """`directory` is or contains the selection's. The export overwrites the files at replaced_paths."""
        self._pool = pool
        self._selection = selection
        self._tree = selection.tree
        self._directory = directory
        self._versions = {version.number: version for version in [*versions, selection.tree.version]}
        self._replaced_paths = replaced_paths
        self._has_version_paths = has_version_paths

    async def is_history_complete(self, paths: Collection[bytes]) -> bool:
        """Return whether an existing manifest would have had `paths` if an export had written them."""
        if not (paths and (self._has_version_paths or load_record(self._selection.directory.path))):
            return True
        if any(map(self._is_foreign_file, paths)):
            return False
        children = defaultdict(list)
        for path in paths:
            children[os.path.dirname(path)].append(path)
        numbers: set[int] = set()  # Of the versions that may have been exported.
        suspect_paths: set[bytes] = set()
        unrecorded_directories = set()
        for parent, child_paths in children.items():
            records = load_covering_records(self._directory.get_local_path(parent))
            if not records:
                unrecorded_directories.add(parent)
            for record in records:
                if not self._is_record_complete(record, parent):
                    return False
            if not records or any(record.number != self._tree.version.number for record in records):
                numbers.update([record.number for record in records] or self._versions)
                suspect_paths.update(item for path in child_paths for item in iterate_ancestors(path))
        if unrecorded_directories and not await self._is_copy_of_listed_version(
            unrecorded_directories, paths
        ):
            return False
        return not await self._has_symlink(numbers | {self._tree.version.number}, suspect_paths)

    async def find_foreign_files(self, roots: Collection[bytes], deletes_extra: bool) -> list[bytes]:
        """Return the files at and below `roots` whose content is not the version's, and of unknown origin.

        A path that the version lacks is returned if it is in the copy of a deleted version. With
        deletes_extra, an exclusion that matches such a path is the user's choice to keep it.
        """
        paths: list[bytes] = []
        extra_paths: list[bytes] = []

        def record_state(piece: VersionPiece, state: FileState) -> None:
            if state == FileState.MODIFIED and stat.S_ISREG(piece.entry.mode):
                paths.append(piece.path)

        recorded_paths = set(self.find_deleted_exports(await self._select_parts_of_copy(roots)))
        roots = {*roots, *recorded_paths}
        entries = await find_entries(self._tree, roots)
        extra_paths += [path for path in recorded_paths if path not in entries]
        is_complete = await self.is_history_complete(entries)
        origins = []
        for root in roots:
            directory = root if os.path.isdir(self._directory.get_local_path(root)) else os.path.dirname(root)
            for record in load_covering_records(self._directory.get_local_path(directory)):
                if root not in entries:
                    if self._is_of_deleted_version(record, directory):
                        extra_paths.append(root)
                elif not self._is_record_complete(record, directory):
                    is_complete = False
                    if directory == root and self._is_of_deleted_version(record, root):
                        extra_paths += await self._list_extra_paths(root)
                elif record.number != self._tree.version.number and directory == root:
                    origins += await self._list_copied_symlinks(record.number, root)

        async def iterate_pieces() -> AsyncIterator[VersionPiece]:
            for root in () if is_complete else entries:
                async for piece in self._tree.iterate_pieces(root, lambda _: False):
                    yield piece
            for origin in origins:
                async for piece in iterate_contained_pieces(self._tree, origin, lambda _: False):
                    yield piece

        if origins or not is_complete:
            await compare_pieces(
                self._pool, iterate_pieces(), self._directory, False, record_state, lambda _: None
            )
        return sorted(
            {
                *paths,
                *(
                    path
                    for path in extra_paths
                    if self._is_leftover(path, path in recorded_paths, deletes_extra)
                ),
            }
        )

    async def _select_parts_of_copy(self, roots: Collection[bytes]) -> Collection[bytes]:
        """Without a record of the dataset, the directory above an export may be any, such as a home."""
        records = load_covering_records(self._directory.path)
        if any(record.dataset_id == self._tree.version.dataset_id for record in records):
            return roots
        entries = await find_entries(self._tree, roots)
        return [
            root
            for root in roots
            if root in entries
            or self._is_excluded(root)
            or has_attribute(self._directory.get_local_path(root), PART_ATTRIBUTE)
        ]

    def _is_leftover(self, path: bytes, has_record: bool, deletes_extra: bool) -> bool:
        """`path` is in the copy of a deleted version, and the exported version lacks it.

        An export sets each mtime, so an excluded file or directory whose ctime equals that is the user's.
        A new entry makes a directory's times equal, so one that an export has written is searched. Records
        without a time are of releases that do not mark such directories.
        """
        if _is_spared(path) or (deletes_extra and self._selection.exclusions.is_excluded(path)):
            return False
        if has_record or not self._is_excluded(path):
            return True
        local_path = self._directory.get_local_path(path)
        if has_attribute(local_path, DIRECTORY_ATTRIBUTE) or any(
            not record.exported_at_ns for record in load_covering_records(os.path.dirname(local_path))
        ):
            return any(_has_assigned_mtime(item) for _, item in self._iterate_paths([path]))
        return _has_assigned_mtime(local_path)

    def find_deleted_exports(self, roots: Collection[bytes]) -> list[bytes]:
        """Return the paths at and below `roots` that have their own record of a deleted version."""
        return [
            path
            for path, local_path in self._iterate_paths(roots)
            if (record := load_record(local_path))
            and self._is_of_deleted_version(record, path)
            and not os.path.islink(local_path)
        ]

    def _iterate_paths(self, roots: Collection[bytes]) -> Iterator[tuple[bytes, bytes]]:
        """Yield each path at and below `roots` that is not spared, with its local path.

        Pinch's mounts are skipped: they have no records, and reading another run's can fail the caller's run.
        """
        directory = LocalDirectory(os.path.realpath(self._directory.path), self._directory.base)
        mount_paths = set(map(os.fsencode, list_mounts()))
        pending_paths = [(root, directory.get_local_path(root), True) for root in roots]
        while pending_paths:
            path, local_path, may_be_directory = pending_paths.pop()
            if local_path in mount_paths or _is_spared(path):
                continue
            yield path, local_path
            if may_be_directory and not os.path.islink(local_path):
                with contextlib.suppress(OSError), os.scandir(local_path) as entries:
                    pending_paths += [
                        (join_path(path, item.name), item.path, item.is_dir(follow_symlinks=False))
                        for item in entries
                    ]

    async def _list_extra_paths(self, root: bytes) -> list[bytes]:
        """Return the local paths that the version lacks in its directories at and below `root`."""
        paths: set[bytes] = set()
        if not _is_spared(root):
            paths.add(root)
            async for key, entry in self._tree.iterate_items(create_entry_ranges(root)):
                if (path := parse_entry_key(key)) in paths:  # A directory precedes its children.
                    paths.remove(path)
                    if stat.S_ISDIR(entry.mode):
                        paths.update(self._list_children(path))
        return list(paths)

    def _list_children(self, path: bytes) -> list[bytes]:
        """Omit spared paths. A file, a symlink and an unreadable directory have no children."""
        names = []
        if not os.path.islink(local_path := self._directory.get_local_path(path)):
            with contextlib.suppress(OSError):
                names = os.listdir(local_path)
        return [child for name in names if not _is_spared(child := join_path(path, name))]

    def _is_excluded(self, path: bytes) -> bool:
        return any(map(self._selection.exclusions.is_excluded, iterate_ancestors(path)))

    def _is_of_deleted_version(self, record: ExportRecord, directory: bytes) -> bool:
        is_same_tree = record.dataset_id == self._tree.version.dataset_id and record.root in (directory, None)
        return is_same_tree and record.number not in self._versions

    def _is_record_complete(self, record: ExportRecord, directory: bytes) -> bool:
        """Return whether existing manifests have all that the recorded export left in `directory`."""
        max_number, version_count = record.kept_versions
        return (
            (record.dataset_id, record.root) == (self._tree.version.dataset_id, directory)
            and record.number in self._versions
            and sum(number <= max_number for number in self._versions) >= version_count
        )

    async def _list_copied_symlinks(self, number: int, root: bytes) -> list[Origin]:
        """Return the present targets of the symlinks that an export of version `number` made into copies."""
        origins = []
        async for key, entry in VersionTree(self._tree.fetcher, self._versions[number]).iterate_items(
            create_entry_ranges(root)
        ):
            if entry.is_symlink and not os.path.islink(
                self._directory.get_local_path(path := parse_entry_key(key))
            ):
                with contextlib.suppress(NotFoundError, UsageError):  # It is gone, dangling or cyclic.
                    origins.append(Origin((await self._tree.resolve_file(path)).path, path))
        return origins

    def _is_foreign_file(self, path: bytes) -> bool:
        """Return whether an export of one file wrote `path`, and no existing version has it there."""
        local_path = self._directory.get_local_path(path)
        record = load_record(local_path)
        if record is None or os.path.islink(local_path) or os.path.isdir(local_path):
            return False
        is_same_path = (record.dataset_id, record.root) == (self._tree.version.dataset_id, path)
        return not (is_same_path and record.number in self._versions)

    async def _is_copy_of_listed_version(
        self, directories: set[bytes], unknown_paths: Collection[bytes]
    ) -> bool:
        """Without a record, the evidence is a gap in the numbers, or a replaced file that no version has.

        Users keep and edit their own files in the top directory, so there it must be in one series of
        numbered files with one of `unknown_paths`.
        """
        if len(self._versions) < max(self._versions):
            return False
        templates = {
            get_series_template(path) for path in unknown_paths if os.path.dirname(path) in directories
        }
        directories = directories - {self._selection.directory.base}
        paths = {
            path
            for path in self._replaced_paths
            if not directories.isdisjoint(iterate_ancestors(path)) or get_series_template(path) in templates
        }
        if not paths:
            return True
        versions = list(self._versions.values())
        other = await find_other_paths(self._pool, self._tree, versions, self._directory, paths)
        return paths <= other.copies.keys()

    async def _has_symlink(self, numbers: set[int], paths: set[bytes]) -> bool:
        """The copy of a symlink's target has other paths in the manifests."""

        async def search_version(number: int) -> bool:
            entries = await find_entries(VersionTree(self._tree.fetcher, self._versions[number]), paths)
            return any(entry.is_symlink for entry in entries.values())

        results = map_in_order(search_version, chain_items(numbers if paths else ()), VERSION_CONCURRENCY)
        return any([has_symlink async for _, has_symlink in results])
