"""Detects conflicts between a run's changes to its input version and those of later versions.

A conflict in the content of one path is detected by `ManifestEditor`.
"""

import contextlib
import os
import stat
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from typing import NamedTuple

from pinch.model.manifest import create_entry_key, join_path
from pinch.model.protocol import Version
from pinch.tools.datasets.diff import Change, iterate_changes
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.save_history import BaseHistory
from pinch.tools.publisher.source import create_source_error
from pinch.tools.publisher.table_parts import (
    can_replace_part,
    get_part_kind,
)

SAVE_MARKER_PREFIX = "saved-"


class Replacement(NamedTuple):
    old_paths: list[bytes]  # Of one kind. Both the run and a later version have removed them.
    new_path: bytes  # Only that version has added it.
    directory: bytes


def record_save(output_directory: bytes, version: Version) -> None:
    """Record that a save of output_directory has created `version`, unless the directory is read-only."""
    with contextlib.suppress(OSError):
        os.close(os.open(_get_save_marker(output_directory, version), os.O_WRONLY | os.O_CREAT, 0o600))


def list_saved_numbers(output_directory: bytes, dataset_id: str) -> list[int]:
    """Return the numbers of the versions that `record_save` has recorded."""
    prefix = f"{SAVE_MARKER_PREFIX}{dataset_id}-".encode()
    names = os.listdir(os.path.join(output_directory, OVERLAY_NAME))
    return [
        int(number) for name in names if name.startswith(prefix) and (number := name[len(prefix) :]).isdigit()
    ]


def _get_save_marker(output_directory: bytes, version: Version) -> bytes:
    name = f"{SAVE_MARKER_PREFIX}{version.dataset_id}-{version.number}"
    return os.path.join(output_directory, OVERLAY_NAME, name.encode())


class ReplacementChecker:
    """Refuses a save if the run and a later version have each replaced one part of a table with other files.

    The files that replace it are the parts that are added to its directory, also in new subdirectories.
    """

    def __init__(
        self, root: bytes, removed_paths: frozenset[bytes], is_skipped: Callable[[bytes], bool]
    ) -> None:
        """`root` is the output directory. The run has deleted or rewritten `removed_paths`."""
        self._root = root
        self._removed_paths = removed_paths
        self._is_skipped = is_skipped

    async def check_base(self, origin: VersionTree, history: BaseHistory) -> None:
        base = history.base
        changes = await _find_changes(origin, base)
        for replacement in self._find_replacements(changes):
            if await self._has_own_replacement(base, replacement, changes) and (
                await self._is_replaced_by_other_version(origin, history, replacement.old_paths)
            ):
                old_path, new_path = replacement.old_paths[0], replacement.new_path
                problem = (
                    f"a version between {origin.version.label} and {base.version.label} has also replaced "
                    f"{os.fsdecode(old_path)}, and its {os.fsdecode(new_path)} would become a part of this "
                    f"result: run the analysis again on {base.version.label}. To keep both results, exclude "
                    f"./{os.fsdecode(self._find_removed_root(old_path) or old_path)}"
                )
                raise create_source_error(self._root, replacement.directory, problem)

    def _find_replacements(self, changes: dict[bytes, Change]) -> Iterator[Replacement]:
        """A rewrite counts as a removal, unless both sides have rewritten the path."""
        old_paths: dict[bytes, dict[tuple[bytes, bool], list[bytes]]] = defaultdict(dict)
        new_paths: dict[bytes, dict[tuple[bytes, bool], bytes]] = defaultdict(dict)
        for path, change in changes.items():
            if not any(entry and not stat.S_ISDIR(entry.mode) for entry in (change.old, change.new)):
                continue
            directory, kind = _find_common_directory(path, changes), get_part_kind(path)
            if self._find_removed_root(path):
                if change.old and not (change.new and self._has_path(path)):
                    old_paths[directory].setdefault(kind, []).append(path)
            elif not (change.old or self._has_path(path)):
                new_paths[directory].setdefault(kind, path)
        for directory, paths_by_kind in old_paths.items():
            for paths in paths_by_kind.values():
                candidates = (
                    item for item in new_paths[directory].values() if can_replace_part(paths[0], item)
                )
                if new_path := next(candidates, None):
                    yield Replacement(paths, new_path, directory)

    async def _is_replaced_by_other_version(
        self, origin: VersionTree, history: BaseHistory, old_paths: list[bytes]
    ) -> bool:
        """Return False only if earlier saves of this output have removed `old_paths`.

        The base's other parts are then those of other tasks.
        """
        paths = set(old_paths)
        async for previous, tree in history.iterate_changing_versions(paths, origin):
            changes = await _find_changes(previous or origin, tree)
            is_recorded = os.path.exists(_get_save_marker(self._root, tree.version))
            if not (is_recorded or any(map(self._is_own_write, changes.values()))) or any(
                not paths.isdisjoint(item.old_paths) for item in self._find_replacements(changes)
            ):
                return True
        return False

    def _is_own_write(self, change: Change) -> bool:
        """Return whether `change` writes a file that the output has with the same mtime."""
        if change.new is None or stat.S_ISDIR(change.new.mode) or not self._has_path(change.path):
            return False
        return os.lstat(os.path.join(self._root, change.path)).st_mtime_ns == change.new.mtime_ns

    async def _has_own_replacement(
        self, base: VersionTree, replacement: Replacement, changes: dict[bytes, Change]
    ) -> bool:
        """Return whether the output has a new part in the directory that no earlier save of it has added."""
        directory, old_path = replacement.directory, replacement.old_paths[0]
        if not os.path.isdir(os.path.join(self._root, directory)):
            return False
        children = self._list_children(directory)
        entries = await base.find_items(map(create_entry_key, children))
        roots = [path for path in children if path in changes or create_entry_key(path) not in entries]
        paths = [path for path in self._iterate_files(roots) if can_replace_part(old_path, path)]
        entries = await base.find_items(map(create_entry_key, paths))
        for path in paths:
            entry, status = entries.get(create_entry_key(path)), os.lstat(os.path.join(self._root, path))
            if entry is None or entry.mtime_ns != status.st_mtime_ns:
                return True
        return False

    def _iterate_files(self, roots: list[bytes]) -> Iterator[bytes]:
        while roots:
            if stat.S_ISDIR(os.lstat(os.path.join(self._root, path := roots.pop())).st_mode):
                roots += self._list_children(path)
            else:
                yield path

    def _list_children(self, directory: bytes) -> list[bytes]:
        paths = (join_path(directory, name) for name in os.listdir(os.path.join(self._root, directory)))
        return [path for path in paths if path != OVERLAY_NAME and not self._is_skipped(path)]

    def _find_removed_root(self, path: bytes) -> bytes | None:
        return next((item for item in iterate_ancestors(path) if item in self._removed_paths), None)

    def _has_path(self, path: bytes) -> bool:
        return os.path.lexists(os.path.join(self._root, path))


async def _find_changes(old_tree: VersionTree, new_tree: VersionTree) -> dict[bytes, Change]:
    changes = iterate_changes(old_tree, new_tree, b"")
    return {change.path: change async for change in changes if change.kind != "metadata"}


def _find_common_directory(path: bytes, changes: dict[bytes, Change]) -> bytes:
    """Return the nearest ancestor of `path` that is a directory before and after `changes`."""
    directory = os.path.dirname(path)
    while directory in changes:
        directory = os.path.dirname(directory)
    return directory


async def check_directory_modes(
    root: bytes, modes: Collection[tuple[bytes, int]], origin: VersionTree | None, base: VersionTree
) -> None:
    """Raise SourceError if one of `modes` may undo a later version's. `origin` is None if it was deleted."""
    keys = [create_entry_key(path) for path, _ in modes]
    origin_entries, base_entries = (
        await origin.find_items(keys) if origin else {},
        await base.find_items(keys),
    )
    for key, (path, mode) in zip(keys, modes, strict=True):
        entry, origin_entry = base_entries.get(key), origin_entries.get(key)
        if entry and entry.mode not in (mode, origin_entry and origin_entry.mode):
            cause = (
                "a later version than the run's has changed its mode"
                if origin
                else "the run's version is deleted, and a later one may have changed its mode"
            )
            problem = (
                f"{cause} to {stat.S_IMODE(entry.mode):o}: pass --overwrite to set {stat.S_IMODE(mode):o}"
            )
            raise create_source_error(root, path, problem)
