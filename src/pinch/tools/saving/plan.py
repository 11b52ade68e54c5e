"""Compares a run's view with a dataset's latest version. Each attempt to commit does that again."""

import os
import stat
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import NamedTuple

from pinch.common.errors import NotFoundError, UsageError
from pinch.tools.datasets.diff import iterate_changes
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.stored_files import FileFingerprint, iterate_subtrees, load_states
from pinch.tools.saving.array_encodings import check_array_encodings, read_stored_file
from pinch.tools.saving.comparison import find_conflicts
from pinch.tools.saving.references import ResolvedReference, check_references
from pinch.tools.saving.run_view import RunView
from pinch.tools.saving.source import RecordedSource
from pinch.worker.outputs.record import RunSummary

TreeFinder = Callable[[str], VersionTree | None]
"""Returns the dataset's version that has a manifest digest."""


class SaveEdits(NamedTuple):
    files: dict[bytes, FileFingerprint | None]  # The run's own files and deletions.
    # The run has inherited them from `origin`. Their mode or time, or the latest version, differs.
    restored_paths: set[bytes]
    origin: VersionTree | None


def create_missing_origin_error(run: RunSummary) -> NotFoundError:
    return NotFoundError(
        f"cannot save run {run.run_id}: its version {run.version} is deleted, or has other content in this "
        "cluster, so the run's view of {data} is unknown. Publish that content again, run the analysis "
        "again, or add the files with `pinch publish --base`"
    )


class SavePlan(NamedTuple):
    source: RecordedSource
    view: RunView
    has_origin: bool  # Whether the dataset has the run's version. Otherwise the origin is an empty tree.
    replaces: bool
    references: list[ResolvedReference]

    async def compute_edits(self, latest: VersionTree | None, find_tree: TreeFinder) -> SaveEdits:
        """Return what makes the selection of `latest` equal to the view. Raises UsageError for a conflict."""
        selection, run = self.source.selection, self.source.directory.run
        origin = find_tree(run.manifest_digest) if self.has_origin else None
        if self.has_origin and origin is None:
            raise create_missing_origin_error(run)
        files = {path: state for path, state in self.view.files.items() if selection.is_selected(path)}
        if latest is None:
            await check_references(self.source, self.references, files, None, set(), None)
            return SaveEdits(files, set(), None)
        paths = {
            path async for path in self._iterate_later_paths(origin, latest) if selection.is_selected(path)
        }
        old_states, new_states = await load_states(origin, paths), await load_states(latest, paths)
        prefix = self.source.prefix
        root = (await load_states(latest, files.keys() & {prefix})).get(prefix)
        if root and stat.S_ISDIR(root.mode):  # The mode of --into's directory is no result.
            files[prefix] = root
        result = {path: state for path in paths if (state := files.get(path, old_states.get(path)))}
        changes = {
            path: item for path, item in self.view.attribute_changes.items() if selection.is_selected(path)
        }
        result |= {path: result[path]._replace(mode=changes[path].mode) for path in changes.keys() & result}
        conflicts = find_conflicts(old_states, result, new_states)
        if conflicts and not self.replaces:
            raise UsageError(_describe_conflicts(conflicts, origin, latest))
        restored_paths = {path for path in conflicts if path in result and path not in files}
        restored_paths |= changes.keys()
        files |= {path: None for path in conflicts if path not in result}
        if origin:
            written_paths = [path for path, state in files.items() if state] + list(restored_paths)
            read_file = partial(self._read_result_file, origin)
            await check_array_encodings(written_paths, origin, latest, selection.is_selected, read_file)
        await check_references(self.source, self.references, files, latest, restored_paths, origin)
        return SaveEdits(files, restored_paths, origin)

    async def _iterate_later_paths(
        self, origin: VersionTree | None, latest: VersionTree
    ) -> AsyncIterator[bytes]:
        """Yield at least the selected paths that differ between the two."""
        selection = self.source.selection
        if origin and await origin.find_entry(selection.root):
            async for change in iterate_changes(origin, latest, selection.root):
                yield change.path
        else:
            async for path in iterate_subtrees(latest, [selection.root], selection.can_contain_selected):
                yield path

    async def _read_result_file(self, origin: VersionTree, path: bytes) -> bytes:
        """Return no bytes unless `path` is a file in the run's view."""
        if path not in self.view.files or not self.source.selection.is_selected(path):
            return await read_stored_file(origin, path)
        if (state := self.view.files[path]) is None or not stat.S_ISREG(state.mode):
            return b""
        with open(os.path.join(self.source.root, self.source.get_relative_path(path)), "rb") as file:
            return file.read()


def _describe_conflicts(paths: list[bytes], origin: VersionTree | None, latest: VersionTree) -> str:
    rest = f" and {len(paths) - 1} more path(s)" * (len(paths) > 1)
    if origin:
        problem = f"{latest.version.label} has changed there since the run's {origin.version.label}"
    else:
        problem = f"{latest.version.label} has other content there"
    return (
        f"conflict at {os.fsdecode(paths[0])!r}{rest}: {problem}. If that is another task's result, "
        "name only paths that this run owns. Otherwise pass --replace, which discards it"
    )
