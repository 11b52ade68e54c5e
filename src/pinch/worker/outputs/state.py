"""The file in which an output directory records its changes to a version (docs/formats.md)."""

import os
import shlex
from urllib.parse import unquote_to_bytes

import msgspec

from pinch.common.errors import UsageError
from pinch.model.names import format_list
from pinch.worker.outputs.snapshot import (
    KILLED_MOUNT_NAME,
    STATE_DIRECTORY_NAME,
    has_unfinished_writes,
    sync_path,
)

FORMAT_VERSION = 2  # Version 1 lacks OutputState.modes.
STATE_NAME = f"{STATE_DIRECTORY_NAME}/changes.json"
MAX_LISTED_PATH_COUNT = 10


class OutputChange(msgspec.Struct, omit_defaults=True):
    """A path that differs from the version in a way that ordinary files cannot show.

    Paths are percent-encoded, since they need not be UTF-8.
    """

    path: str
    source: str | None = None  # The version's entry that is now at `path`. None if `path` is deleted.
    mode: int = 0  # Without `source`, the mode of the stored entry that replaces the version's, if any.
    size: int = 0
    mtime_ns: int = 0
    inherited: list[int] = []  # Start and end offsets of the ranges that still come from `source`.
    has_patch: bool = False


class PendingStep(msgspec.Struct):
    """A change that takes effect with one rename or deletion in the output directory."""

    removed_path: str  # Relative and percent-encoded. Once it is absent, the other fields apply.
    changes: list[OutputChange]
    directory_times: dict[str, int]


class OutputState(msgspec.Struct, omit_defaults=True):
    format_version: int
    version: str
    manifest_digest: str
    changes: list[OutputChange]
    # The last run or `pinch mount` that has changed anything. Without it, the state is of an earlier release,
    # which recorded neither `input_versions` nor the modes of replacements.
    writer_run_id: str = ""
    previous_writer_id: str | None = None  # The writer_run_id of the state that this one continues, if any.
    input_versions: dict[str, str] = {}  # The manifest digest by label, for each dataset of any writer.
    has_unknown_inputs: bool = False  # The first writer was of an earlier release.
    records_results: bool = False  # A successful run of the writer's release leaves results.json.
    directory_times: dict[str, int] = {}  # The changed mtime_ns of the version's directories, by path.
    pending_step: PendingStep | None = None
    modes: dict[str, int] = {}  # By path, of the new entries that are stored with another mode.

    def get_mode(self, quoted_path: str, stored_mode: int) -> int:
        """Return the mode under the mount, unless the stored entry has been replaced outside a mount."""
        mode = self.modes.get(quoted_path, stored_mode)
        return stored_mode if (mode ^ stored_mode) & ~0o7700 else mode


def load_state(directory: str) -> OutputState | None:
    """Raises OSError and msgspec.DecodeError."""
    try:
        with open(f"{directory}/{STATE_NAME}", "rb") as file:
            first_line, *move_lines = file.read().split(b"\n")
    except (FileNotFoundError, NotADirectoryError):
        return None
    state = msgspec.json.decode(first_line, type=OutputState)
    if state.format_version not in (1, FORMAT_VERSION):
        raise msgspec.DecodeError(
            f"{file.name} has the unsupported format version {state.format_version}: upgrade Pinch"
        )
    step, state.pending_step = state.pending_step, None
    if step and not os.path.lexists(f"{directory}/{decode_path(step.removed_path)}"):
        state.changes, state.directory_times = step.changes, step.directory_times
    if move_lines[:-1]:  # The last one is empty or incomplete.
        state.changes = _apply_moves(state.changes, move_lines[:-1])
    state.has_unknown_inputs |= not state.writer_run_id
    return state


def append_move(directory: str, changes: list[OutputChange]) -> None:
    """Record that an entry of the version has left its path, in constant time and without a sync.

    The last of `changes` describes the entry, with an empty path if it is deleted. The others have no source.
    """
    with open(f"{directory}/{STATE_NAME}", "ab") as file:
        file.write(msgspec.json.encode(changes) + b"\n")


def _apply_moves(changes: list[OutputChange], lines: list[bytes]) -> list[OutputChange]:
    hidden_entries = {change.path: change for change in changes if change.source is None}
    entries = {change.path: change for change in changes if change.source is not None}
    paths = {change.source: change.path for change in entries.values()}
    for line in lines:
        try:
            *hiding_changes, file = msgspec.json.decode(line, type=list[OutputChange])
        except msgspec.DecodeError:  # A power failure has lost a part.
            break
        hidden_entries |= {change.path: change for change in hiding_changes}
        if (old_path := paths.get(file.source, "")) in entries and entries[old_path].source == file.source:
            del entries[old_path]
        if file.path:
            entries[file.path], paths[file.source] = file, file.path
    return [*hidden_entries.values(), *entries.values()]


def replace_state(directory: str, state: OutputState) -> None:
    """The caller syncs the state directory afterwards."""
    with open(f"{directory}/{STATE_NAME}.new", "wb") as file:
        file.write(msgspec.json.encode(state) + b"\n")
        file.flush()
        os.fsync(file.fileno())
    os.replace(file.name, f"{directory}/{STATE_NAME}")


def write_state(directory: str, state: OutputState) -> None:
    replace_state(directory, state)
    sync_path(f"{directory}/{STATE_DIRECTORY_NAME}")


def decode_path(quoted_path: str) -> str:
    return os.fsdecode(unquote_to_bytes(quoted_path))


def format_adopt_command(directory: str) -> str:
    return f"pinch output adopt {shlex.quote(directory)}"


def list_absent_paths(directory: str, changes: list[OutputChange]) -> list[str]:
    """Return the paths at which `changes` hide the version's entry, and `directory` has no other."""
    paths = (decode_path(change.path) for change in changes if change.source is None)
    return sorted(path for path in paths if not os.path.lexists(f"{directory}/{path}"))


def check_complete(directory: str, state: OutputState) -> None:
    """Raise UsageError unless `state` and the files are what a mount has left at a clean end.

    If a lost replacement counted as a deletion, Zarr would give fill values for it.
    """
    command = format_adopt_command(directory)
    if state.has_unknown_inputs:
        command += " [--with NAME@N for each other dataset that its runs have read]"
    killed_mount_path = f"{directory}/{STATE_DIRECTORY_NAME}/{KILLED_MOUNT_NAME}"
    if has_unfinished_writes(directory) or os.path.exists(killed_mount_path):
        raise UsageError(
            f"the output directory {directory} has the writes of a run or mount that has failed, was killed "
            f"or has not ended. To accept them, run: {command}"
        )
    replacements = [change for change in state.changes if change.mode or not state.writer_run_id]
    if paths := list_absent_paths(directory, replacements):
        problem = (
            "each replaced an entry of the version, and was removed outside a mount"
            if state.writer_run_id
            else "an earlier release has not recorded whether a run deleted each, or rewrote it"
        )
        raise UsageError(
            f"the output directory {directory} lacks {format_list(paths, MAX_LISTED_PATH_COUNT)}: "
            f"{problem}. Restore what is missing, "
            f"or delete the directory with its {STATE_DIRECTORY_NAME} to start again. "
            f"To confirm the deletions, run: {command}"
        )


def check_inputs(directory: str, recorded_inputs: dict[str, str], inputs: dict[str, str]) -> None:
    """Raise UsageError if the two have different content for one dataset. Both are as in State."""
    for label, digest in inputs.items():
        for recorded_label, recorded_digest in recorded_inputs.items():
            if recorded_label.partition("@")[0] == label.partition("@")[0] and recorded_digest != digest:
                raise UsageError(
                    f"the output directory {directory} holds results from {recorded_label}, whose content "
                    f"differs from that of {label}: open {recorded_label}, or use a new --output-directory"
                )


def merge_inputs(recorded_inputs: dict[str, str], inputs: dict[str, str]) -> dict[str, str]:
    """Omit the versions of `inputs` whose content is recorded under another number."""
    contents = {(label.partition("@")[0], digest) for label, digest in recorded_inputs.items()}
    return recorded_inputs | {
        label: digest for label, digest in inputs.items() if (label.partition("@")[0], digest) not in contents
    }
