"""Accepts, on the user's word, an output directory that no mount would continue (journal/mount-end.md)."""

import contextlib
import os
import shlex
import stat
from typing import NamedTuple

import msgspec

from pinch.common.errors import UsageError
from pinch.worker.outputs import snapshot
from pinch.worker.outputs.adoption import record_adoption
from pinch.worker.outputs.directory import roll_back
from pinch.worker.outputs.locks import lock_directory
from pinch.worker.outputs.record import OUTPUT_RECORD_NAME, RESULTS_RECORD_NAME, load_record
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME
from pinch.worker.outputs.state import (
    OutputState,
    check_complete,
    check_inputs,
    decode_path,
    format_adopt_command,
    list_absent_paths,
    load_state,
    merge_inputs,
    write_state,
)
from pinch.worker.reports.history import create_run_id


class Adoption(NamedTuple):
    directory: str  # Now has the adopted content.
    input_labels: tuple[str, ...] = ()
    deleted_paths: tuple[str, ...] = ()  # The version's paths that the content deletes.
    replaced_directory: str | None = None  # Now has the previous content of `directory`, if there was any.


def adopt_output(path: str, input_versions: dict[str, str]) -> Adoption:
    """`input_versions` is as in State. After a kill, either the earlier or the adopted content is valid."""
    path = os.path.realpath(path)
    is_output_directory = os.path.isdir(f"{path}/{STATE_DIRECTORY_NAME}")
    if not (is_output_directory or os.path.exists(f"{path}/{RESULTS_RECORD_NAME}")):
        raise UsageError(
            f"cannot adopt {path}: it has neither {STATE_DIRECTORY_NAME} nor {RESULTS_RECORD_NAME}, so its "
            "inputs are unknown. `pinch publish` takes any directory"
        )
    if input_versions and not is_output_directory:
        raise UsageError(f"the results directory {path} records all of its inputs: omit --with")
    directory = snapshot.find_failed_origin(path) or path
    with contextlib.ExitStack() as stack:
        try:
            for descriptor in lock_directory(directory):
                stack.callback(os.close, descriptor)
            if not is_output_directory:
                record_adoption(directory)
                return Adoption(directory)
            snapshot.complete_adoption(directory)
            if path == directory and snapshot.is_rollback_interrupted(directory):
                path = snapshot.restore_snapshot(directory)
            if path == directory:
                return _adopt_in_place(directory, input_versions)
            return _adopt_failed_writes(directory, path, input_versions)
        except BlockingIOError:
            raise UsageError(f"the output directory {directory} is in use by another run or mount") from None
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(f"cannot adopt {path}: {error}") from None


def _adopt_in_place(directory: str, input_versions: dict[str, str]) -> Adoption:
    is_unfinished, state = snapshot.has_unfinished_writes(directory), load_state(directory)
    if not (is_unfinished or input_versions or _needs_confirmation(directory, state)):
        _refuse_ambiguous_directory(directory, state)
    state = _require_state(directory, state)
    state.has_unknown_inputs &= is_unfinished
    deleted_paths = _confirm_state(directory, state, input_versions)
    snapshot.delete_snapshot(directory)
    snapshot.remove_tree(f"{directory}/{STATE_DIRECTORY_NAME}/{snapshot.KILLED_MOUNT_NAME}")
    return Adoption(directory, tuple(state.input_versions), deleted_paths)


def _adopt_failed_writes(directory: str, path: str, input_versions: dict[str, str]) -> Adoption:
    state = _require_state(path, load_state(path))
    if snapshot.has_unfinished_writes(directory):
        roll_back(directory, "another run or mount that failed or was killed")
    if not _is_continuation(state, current_state := load_state(directory)):
        raise UsageError(
            f"the run {current_state and current_state.writer_run_id} has written to {directory}, and "
            f"{path} may lack those results. To make the latter an output directory of its own, run: "
            f"mv {shlex.quote(path)} NEW_DIRECTORY && {format_adopt_command('NEW_DIRECTORY')}"
        )
    deleted_paths = _confirm_state(path, state, input_versions)
    snapshot.begin_adoption(directory, path)
    replaced_directory = snapshot.complete_adoption(directory)
    return Adoption(directory, tuple(state.input_versions), deleted_paths, replaced_directory)


def _is_continuation(failed_state: OutputState, current_state: OutputState | None) -> bool:
    """Whether no run has changed the output directory since the start of the failed one."""
    writer_ids = (failed_state.previous_writer_id, failed_state.writer_run_id or None)
    return current_state is None or current_state.writer_run_id in writer_ids


def _needs_confirmation(directory: str, state: OutputState | None) -> bool:
    try:
        if state:
            check_complete(directory, state)
    except UsageError:
        return True
    return False


def _refuse_ambiguous_directory(directory: str, state: OutputState | None) -> None:
    """The user may mean the writes of its failed run, and would then take the earlier content for them."""
    commands = [
        format_adopt_command(path)
        for path in snapshot.list_failed_directories(directory)
        if (failed_state := load_state(path)) and _is_continuation(failed_state, state)
    ]
    if commands:
        raise UsageError(
            f"the writes of a failed run were moved out of {directory}. Delete them, or accept them with: "
            + ", or: ".join(commands)
        )


def _require_state(path: str, state: OutputState | None) -> OutputState:
    if state is None:
        raise UsageError(f"{path} records no change to a version, so there is nothing to adopt")
    return state


def _confirm_state(path: str, state: OutputState, input_versions: dict[str, str]) -> tuple[str, ...]:
    """Record the files as they are, as a successful run would. Return the version's deleted paths."""
    inputs = merge_inputs(state.input_versions, {state.version: state.manifest_digest})
    for label, digest in input_versions.items():
        check_inputs(path, inputs, {label: digest})
        inputs = merge_inputs(inputs, {label: digest})
    state.input_versions = inputs
    state.has_unknown_inputs &= not input_versions
    state.writer_run_id, state.records_results = state.writer_run_id or create_run_id(), True
    renamed_paths = {decode_path(change.path) for change in state.changes if change.source is not None}
    for change in state.changes:
        if change.source is None:
            stored_path = f"{path}/{decode_path(change.path)}"
            # A stored directory at a renamed one's path only holds that directory's new entries.
            is_replaced = os.path.lexists(stored_path) and decode_path(change.path) not in renamed_paths
            change.mode = os.lstat(stored_path).st_mode if is_replaced else 0
    _sync_content(path)
    write_state(path, state)
    try:
        load_record(path, OUTPUT_RECORD_NAME)
    except UsageError:  # A power failure has left it incomplete.
        os.unlink(f"{path}/{OUTPUT_RECORD_NAME}")
    record_adoption(path)
    return tuple(item for item in list_absent_paths(path, state.changes) if item not in renamed_paths)


def _sync_content(directory: str) -> None:
    """A killed mount server has synced only what the analysis asked it to."""
    pending_paths = [f"{directory}/{name}" for name in snapshot.list_content(directory)]
    while pending_paths:
        mode = os.lstat(path := pending_paths.pop()).st_mode
        if stat.S_ISDIR(mode):
            pending_paths += (f"{path}/{name}" for name in os.listdir(path))
        if stat.S_ISDIR(mode) or stat.S_ISREG(mode):
            snapshot.sync_path(path)
    snapshot.sync_content_directories(directory)
