"""Recognizes the files that Pinch keeps for itself, and the unfinished work that they reveal."""

import codecs
import contextlib
import os
import re
import shlex
from urllib.parse import unquote_to_bytes

import msgspec

from pinch.worker.ipc.enclosing_run import list_enclosing_addresses
from pinch.worker.outputs.record import OUTPUT_RECORD_NAME, RESULTS_RECORD_NAME, load_record
from pinch.worker.outputs.results import LOCK_NAME_PREFIX, MAX_NAME_BYTES, get_lock_path, has_entries
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME, has_unfinished_writes
from pinch.worker.outputs.state import OutputState, format_adopt_command, load_state

EXPORT_MARKER_NAME = b".pinch-export.partial"  # In the destination of an export that has not finished.
PARTIAL_NAME_PATTERN = re.compile(rb"\.pinch-([0-9a-f]{24}|export)\.partial\Z")
OVERLAY_NAME = os.fsencode(STATE_DIRECTORY_NAME)
MAX_SIGNATURE_BYTES = 4096
UTF16_MARKS = (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)
CLUSTER_KEYS_PATTERN = rb'"authority"\s*:\s*\{\s*"(certificate|key)_pem"\s*:'  # In credentials.json.
# The name of a file, a pattern of its content, and the kind of directory that has it.
CLUSTER_SIGNATURES = {
    b"credentials.json": (re.compile(CLUSTER_KEYS_PATTERN), "a Pinch cluster's directory"),
    b"node.toml": (
        re.compile(rb"(?ms)\A(?=.*^role = )(?=.*eyJhbGciOiJFZERTQSJ9)"),
        "a Pinch node's directory",
    ),
    b"identity.json": (
        re.compile(rb'\A\{"format_version":\d+,"cluster":"[^"]*","name":'),
        "a Pinch node's data directory",
    ),
}


def is_partial_file(path: bytes) -> bool:
    return PARTIAL_NAME_PATTERN.match(os.path.basename(path)) is not None


def describe_partial_file(name: bytes) -> str:
    return f"it is an export that has not finished, as {os.fsdecode(name)} shows: run `pinch export` again"


def search_text(pattern: re.Pattern[bytes], data: bytes) -> bool:
    """Return whether the ASCII `pattern` is in `data`, which may be UTF-16 in either byte order."""
    text = data[2:] if data.startswith(UTF16_MARKS) else data
    return pattern.search(text.replace(b"\0", b"")) is not None


def find_cluster_problem(directory: bytes, name: bytes) -> str | None:
    """Return why `directory`, which has the entry `name`, must not be published."""
    pattern, kind = CLUSTER_SIGNATURES[name]
    path = os.path.join(directory, name)
    if os.path.isfile(path):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if search_text(pattern, file.read(MAX_SIGNATURE_BYTES)):
                return f"it is {kind}, with keys or other datasets' chunks: move it, or pass --exclude"
    return None


def find_failed_run_problem(directory: bytes) -> str | None:
    """Return why `directory` must not be published, if a run that has not succeeded has written it."""
    path = os.fsdecode(directory).rstrip("/")
    if problem := find_unfinished_run_problem(os.fsencode(path)):
        return problem
    for record_name in (RESULTS_RECORD_NAME, OUTPUT_RECORD_NAME):
        record = load_record(path, record_name) if os.path.isfile(f"{path}/{record_name}") else None
        if record and record.run.exit_status:
            return (
                f"run {record.run.run_id}, which wrote it, has failed with status {record.run.exit_status}: "
                f"run it again, exclude it, or accept it with `{format_adopt_command(path)}`"
            )
    return None


def find_unfinished_run_problem(directory: bytes) -> str | None:
    """A run's own command may publish its results, and then states that they are complete."""
    lock_path = get_lock_path(directory)
    if not (os.path.isfile(lock_path) and has_entries(directory)):
        return None
    with contextlib.suppress(OSError), open(lock_path, "rb") as file:
        if os.fsdecode(file.read(MAX_SIGNATURE_BYTES)) in list_enclosing_addresses():
            return None
    return (
        "it is the results directory of a run that was killed or has not ended: run it again, or exclude it. "
        f"If that run has ended and the files are right, run: rm {shlex.quote(os.fsdecode(lock_path))}"
    )


def list_locked_directories(lock_path: bytes) -> list[bytes]:
    """Return the names of the results directories that may have `lock_path`, which truncates a long one."""
    parent, name = os.path.split(lock_path)
    names = os.listdir(parent) if len(name) == MAX_NAME_BYTES else [name[len(LOCK_NAME_PREFIX) :]]
    return [item for item in names if item and get_lock_path(item) == name]


class OutputError(Exception):
    """Why the files of an output directory are not a run's result."""


def load_output_state(directory: bytes) -> OutputState | None:
    """Return None unless `directory` is an output directory. Raises OutputError."""
    if not os.path.isdir(os.path.join(directory, OVERLAY_NAME)):
        return None
    if has_unfinished_writes(directory):
        raise OutputError(
            "it is an output directory with the writes of a run that has failed or not ended: run it again, "
            f"or accept them with `{format_adopt_command(os.fsdecode(directory))}`"
        )
    try:
        return load_state(os.fsdecode(directory))
    except (OSError, msgspec.DecodeError) as error:
        raise OutputError(f"it is an output directory whose state cannot be read: {error}") from None


def list_partial_paths(directory: bytes) -> list[bytes]:
    """Return the relative paths of the output directory `directory` that have content in the version only.

    Any other directory has none. Raises OutputError.
    """
    state = load_output_state(directory)
    return [
        unquote_to_bytes(change.path)
        for change in (state.changes if state else ())
        if change.has_patch or change.source not in (None, change.path)
    ]


def describe_partial_path(path: bytes) -> str:
    return (
        f"its output directory has {os.fsdecode(path)} only as a change to the run's version: copy that path "
        "from a mount with this --output-directory, add the copy with `pinch publish --base --overwrite`, "
        "and exclude that path here"
    )
