"""What a run has left, as changes to the version that it has read."""

import os
import stat
from collections.abc import Iterable
from typing import NamedTuple
from urllib.parse import unquote_to_bytes

from pinch.common.errors import UsageError
from pinch.model.manifest import join_path
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.stored_files import FileFingerprint, find_entries, iterate_subtrees, load_states
from pinch.tools.saving.replacement import DIRECTORY_MODE, list_parents
from pinch.tools.saving.run_directory import RunDirectory
from pinch.tools.saving.selection import SaveScope
from pinch.worker.outputs.record import RecordedFile, compute_file_digest
from pinch.worker.outputs.state import OutputChange, OutputState


class RunView(NamedTuple):
    """Every path that is not in `files` is as in the run's version."""

    files: dict[bytes, FileFingerprint | None]  # What the run has written, and None for what it has deleted.
    changed_paths: set[bytes]  # The paths that differ from the run's version.
    replaced_roots: set[bytes]  # What the run has removed or rewritten as a whole.
    directory_times: dict[bytes, int]  # The mtime_ns of each directory that the run has created or changed.
    attribute_changes: dict[bytes, OutputChange]  # Of the version's files whose content is unchanged.


async def compute_results_view(
    origin: VersionTree | None, results: RunDirectory, directory: bytes
) -> RunView:
    """Return the view in which `directory` has exactly the results."""
    files: dict[bytes, FileFingerprint | None] = {
        path: None async for path in iterate_subtrees(origin, [directory])
    }
    files[directory] = FileFingerprint(DIRECTORY_MODE, compute_file_digest([]))
    times = {directory: os.stat(results.path).st_mtime_ns}
    for path, file in results.files.items():
        files[path := join_path(directory, path)] = FileFingerprint(file.mode, file.digest)
        if stat.S_ISDIR(file.mode):
            times[path] = file.mtime_ns
    return RunView(files, set(files), {directory}, times, {})


async def compute_output_view(
    origin: VersionTree,
    recorded_files: dict[bytes, RecordedFile],
    state: OutputState,
    selection: SaveScope,
) -> RunView:
    """Return what the run saw under {data}. Raises UsageError for a change that a save cannot represent."""
    changes = state.changes
    times = {unquote_to_bytes(path): mtime_ns for path, mtime_ns in state.directory_times.items()}
    hidden_roots = {unquote_to_bytes(change.path) for change in changes if change.source is None}
    hidden_roots |= {path for path, file in recorded_files.items() if not stat.S_ISDIR(file.mode)}
    files: dict[bytes, FileFingerprint | None] = {
        path: None async for path in iterate_subtrees(origin, hidden_roots)
    }
    hidden_paths = set(files)
    moved = {unquote_to_bytes(change.path): change for change in changes if change.source is not None}
    old_states = await load_states(origin, {*recorded_files, *moved})
    for path, file in recorded_files.items():
        # The output directory's copy of one of the version's directories only holds the files below it.
        is_inherited = path in old_states and path not in hidden_paths and stat.S_ISDIR(old_states[path].mode)
        files[path] = old_states[path] if is_inherited else FileFingerprint(file.mode, file.digest)
        if stat.S_ISDIR(file.mode) and not is_inherited:
            times[path] = file.mtime_ns
    old_entries = await find_entries(origin, moved)
    attribute_changes = {
        path: change
        for path, change in moved.items()
        if stat.S_ISREG(change.mode)
        and (change.source, change.has_patch) == (change.path, False)
        and path not in hidden_paths
        and change.size == old_entries[path].size
        and change.inherited == [0, change.size] * bool(change.size)
    }
    for path, change in moved.items():
        if selection.is_excluded(path) or path in attribute_changes:
            continue
        if not stat.S_ISDIR(change.mode) or change.source != change.path or path in hidden_paths:
            raise UsageError(_describe_unsupported_change(path, change))
        files[path] = old_states[path]._replace(mode=change.mode)
    changed_paths = {path for path, item in files.items() if not item or item != old_states.get(path)}
    changed_paths |= {path for path, item in attribute_changes.items() if item.mode != old_states[path].mode}
    return RunView(files, changed_paths, hidden_roots, times, attribute_changes)


def _describe_unsupported_change(path: bytes, change: OutputChange) -> str:
    source = os.fsdecode(unquote_to_bytes(change.source or ""))
    if is_renamed := change.source != change.path:
        action = f"renamed the version's {source!r} to it"
    elif change.has_patch:
        action = "changed the version's file in place"
    else:
        action = "renamed it and renamed it back, or changed its size, or the time of a symlink"
    return (
        f"cannot save {os.fsdecode(path)!r}: the run has {action}, which a save cannot represent. Have the "
        f"run write a new file there, or exclude it{' and its old path' * is_renamed} to save the rest"
    )


async def list_outside_changes(view: RunView, origin: VersionTree, selection: SaveScope) -> list[bytes]:
    """Return the changed paths that are neither named nor excluded, apart from new parents of saved paths."""
    parents = list_parents(
        path for path, state in view.files.items() if state and selection.is_selected(path)
    )
    new_parents = parents - (await load_states(origin, parents)).keys()
    paths = view.changed_paths - new_parents
    return sorted(path for path in paths if not (selection.is_excluded(path) or selection.is_named(path)))


def list_roots(paths: Iterable[bytes]) -> list[bytes]:
    """Return those of `paths` that are not below another."""
    all_paths = set(paths)
    return sorted(path for path in all_paths if all_paths.isdisjoint(list_parents([path])))
