"""Decides about the local paths that an export does not write, so that no two versions are mixed.

A path is removed only if the cluster has its content, or if the user has asked for that.
journal/export.md has the alternatives.
"""

import contextlib
import os
import stat
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field
from typing import NamedTuple

from pinch.common.errors import PinchError
from pinch.common.transport.status import ConflictError
from pinch.model.manifest import MAX_INLINE_BYTES, join_path
from pinch.model.protocol import Version
from pinch.tools.cluster.administration import fetch_versions
from pinch.tools.datasets.directory import LocalDirectory, Selection, convert_os_errors
from pinch.tools.datasets.history import (
    OtherPaths,
    Signature,
    find_entries,
    find_equal_files,
    find_lost_files,
    find_other_paths,
    get_signature,
)
from pinch.tools.datasets.origins import OriginChecker, is_protected
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.process_pool import ProcessPool
from pinch.tools.publisher.bookkeeping import is_partial_file
from pinch.tools.publisher.exclusions import iterate_ancestors

MAX_LISTED_PATH_COUNT = 5


class ExportOptions(NamedTuple):
    overwrites: bool = False
    deletes_extra: bool = False
    keeps_extra: bool = False


class Removal(NamedTuple):
    local_path: bytes
    signature: Signature | None  # None for a directory.


@dataclass
class Leftovers:
    """Local paths."""

    removals: list[Removal] = field(default_factory=list)  # A directory follows its content.
    partial_paths: list[bytes] = field(default_factory=list)
    kept_paths: list[bytes] = field(default_factory=list)
    has_unknown_origin: bool = False  # A kept path may be of an export that no manifest describes.
    kept_versions: tuple[int, int] = (0, 0)  # As in ExportRecord.


def create_conflict_error(problem: str, local_paths: Collection[bytes], remedy: str) -> ConflictError:
    examples = ", ".join(repr(os.fsdecode(path)) for path in sorted(local_paths)[:MAX_LISTED_PATH_COUNT])
    return ConflictError(
        f"{len(local_paths)} existing path(s) {problem}, such as {examples}: nothing was written; {remedy}"
    )


async def plan_leftovers(
    pool: ProcessPool,
    selection: Selection,
    unlisted_paths: list[bytes],
    obstructing_paths: list[bytes],
    replaced_paths: list[bytes],
    has_version_paths: bool,
    options: ExportOptions,
) -> Leftovers:
    """Raise ConflictError unless `options` settle every path that is or may be another version's.

    The selection lacks or excludes `unlisted_paths`, and has files where `obstructing_paths` are directories.
    It has other content than the files and symlinks at `replaced_paths`.
    """
    name = selection.tree.version.dataset_name
    paths = unlisted_paths, obstructing_paths, replaced_paths
    while True:
        versions: list[Version] = []
        try:
            return await _plan_with_versions(pool, selection, versions, *paths, has_version_paths, options)
        except PinchError:
            # Only the exported version is registered, so gc may have removed the pages or chunks of another.
            current_versions = await fetch_versions(pool.metadata, name) if versions else []
            if {item.number for item in versions} <= {item.number for item in current_versions}:
                raise


async def _plan_with_versions(
    pool: ProcessPool,
    selection: Selection,
    versions: list[Version],
    unlisted_paths: list[bytes],
    obstructing_paths: list[bytes],
    replaced_paths: list[bytes],
    has_version_paths: bool,
    options: ExportOptions,
) -> Leftovers:
    """`versions` is empty, and receives the dataset's versions if the plan depends on them."""
    tree, label = selection.tree, selection.tree.version.label
    directory, outer_paths = _list_outer_paths(selection)
    inner_paths = unlisted_paths + obstructing_paths
    planner = _Planner(selection, options, OtherPaths())
    if roots := {path for path in inner_paths + outer_paths if not is_partial_file(path)}:
        versions += await fetch_versions(pool.metadata, tree.version.dataset_name)
        planner.other = await find_other_paths(pool, tree, versions, directory, roots)
    for path in unlisted_paths:
        planner.plan_path(path)

    def refuse_paths(paths: Iterable[bytes], problem: str, remedy: str) -> None:
        if local_paths := [directory.get_local_path(path) for path in paths]:
            raise create_conflict_error(problem, local_paths, remedy)

    refuse_paths(
        [path for path in obstructing_paths if not planner.plan_path(path)],
        f"are directories with other content where {label} has files",
        "move them, or pass --delete",
    )
    unreadable_versions = planner.other.unreadable_versions
    if replaced_paths and not options.deletes_extra:
        versions[:] = versions or await fetch_versions(pool.metadata, tree.version.dataset_name)
        replaced = await find_other_paths(pool, tree, versions, directory, set(replaced_paths))
        unreadable_versions += replaced.unreadable_versions
        for version in replaced.unreadable_versions:
            refuse_paths(
                set(replaced_paths) - replaced.copies.keys(),
                f"may be the last copy of data of {version.label}, whose manifest is unavailable",
                "move them, or pass --delete",
            )
        for path, other_label in replaced.copies.items():
            if replaced.files[path].size > MAX_INLINE_BYTES:
                planner.removed_copies.setdefault(other_label, []).append(path)
    for version in () if options.deletes_extra else versions:
        if paths := planner.removed_copies.get(version.label):
            refuse_paths(
                await find_lost_files(pool, VersionTree(tree.fetcher, version), paths),
                f"may be the last copy of data of {version.label}",
                f"run `pinch verify {version.label}`, and publish or move what is lost",
            )
    # A version whose manifest is unavailable counts as deleted.
    readable_versions = [item for item in versions if item not in unreadable_versions]
    origins = OriginChecker(pool, selection, directory, readable_versions, replaced_paths, has_version_paths)
    if options.keeps_extra:
        kept_paths = planner.unknown_paths + planner.excluded_paths
        planner.result.has_unknown_origin = not await origins.is_history_complete(kept_paths)
        if planner.other.files.keys() - planner.removed_paths:
            planner.result.kept_versions = max(version.number for version in versions), len(versions)
        return planner.result
    refuse_paths(
        planner.removable_paths,
        f"are from other versions, and {label} lacks them",
        "pass --overwrite to remove them",
    )
    choice = "pass --delete to remove every path that it lacks, or --keep-extra to keep them"
    refuse_paths(planner.edited_paths, f"are edited files of other versions, and {label} lacks them", choice)
    if not await origins.is_history_complete(planner.unknown_paths):
        refuse_paths(planner.unknown_paths, f"may be from an earlier export, and {label} lacks them", choice)
    deleted_paths = origins.find_deleted_exports(planner.unknown_paths)
    refuse_paths(deleted_paths, f"are from an export of a deleted version, and {label} lacks them", choice)
    copies = planner.other.copies.keys() - planner.removed_paths
    current_paths = await find_equal_files(pool, tree, directory, await find_entries(tree, copies))
    choice = f"export all of {label}, choose another directory, or pass --keep-extra to mix the versions"
    if mixed_paths := copies - current_paths:
        other_label = planner.other.copies[min(mixed_paths)]
        refuse_paths(mixed_paths, f"outside this export are from another version ({other_label})", choice)
    foreign_paths = await origins.find_foreign_files(
        planner.excluded_paths + outer_paths, options.deletes_extra
    )
    refuse_paths(foreign_paths, "outside this export may be from an earlier export", choice)
    planner.result.has_unknown_origin = not await origins.is_history_complete(planner.excluded_paths)
    return planner.result


def _list_outer_paths(selection: Selection) -> tuple[LocalDirectory, list[bytes]]:
    """Return the outermost directory that may be a copy, and its paths that are not in the selection.

    If `sub-01` is exported to `copy/sub-01`, the rest of `copy` may be the rest of a version.
    """
    directory, path, paths = selection.directory, selection.root, []
    while path:
        if path == directory.base:
            if os.path.basename(directory.path) != os.path.basename(path):
                break
            directory = LocalDirectory(os.path.dirname(directory.path), os.path.dirname(path))
        with contextlib.suppress(OSError):
            names = os.listdir(directory.path)
            paths += [join_path(directory.base, name) for name in names if name != os.path.basename(path)]
        path = directory.base
    return directory, paths


class _Planner:
    def __init__(self, selection: Selection, options: ExportOptions, other: OtherPaths) -> None:
        self.result = Leftovers()
        self.other = other
        self.removed_paths: set[bytes] = set()
        self.removed_copies: dict[str, list[bytes]] = {}  # The files with chunks, by their version's label.
        self.removable_paths: list[bytes] = []  # With --overwrite.
        self.edited_paths: list[bytes] = []
        self.unknown_paths: list[bytes] = []
        self.excluded_paths: list[bytes] = []
        self._selection = selection
        self._options = options

    def plan_path(self, path: bytes) -> bool:
        """Return whether the path will be removed."""
        if is_protected(path):
            return False
        if self._selection.exclusions.is_excluded(path):
            self.excluded_paths.append(path)
            return False
        # The version has that .git, so --overwrite applies in it.
        is_spared = any(map(is_protected, iterate_ancestors(path)))
        deletes_extra = self._options.deletes_extra and not is_spared
        local_path = self._selection.directory.get_local_path(path)
        with convert_os_errors("read", local_path):
            status = os.lstat(local_path)
            is_directory = stat.S_ISDIR(status.st_mode)
            if is_partial_file(path) and not is_directory:
                self.result.partial_paths.append(local_path)
                return True
            signature = None if is_directory else get_signature(status)
            is_copy = path in self.other.copies and self.other.files[path] == signature
            if not (is_copy or (is_directory and path in self.other.directories) or deletes_extra):
                if not is_spared:
                    (self.edited_paths if path in self.other.files else self.unknown_paths).append(path)
                self.result.kept_paths.append(local_path)
                return False
            names = sorted(os.listdir(local_path)) if is_directory else []
        if [name for name in names if not self.plan_path(join_path(path, name))]:
            return False
        if not (self._options.overwrites or deletes_extra):
            self.removable_paths.append(path)
            self.result.kept_paths.append(local_path)
            return False
        self.removed_paths.add(path)
        if is_copy and stat.S_ISREG(status.st_mode) and status.st_size > MAX_INLINE_BYTES:
            self.removed_copies.setdefault(self.other.copies[path], []).append(path)
        self.result.removals.append(Removal(local_path, signature))
        return True
