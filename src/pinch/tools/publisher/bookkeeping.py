"""Recognizes the files that Pinch keeps for itself, and the unfinished work that they reveal."""

import contextlib
import os
import re

import msgspec

from pinch.worker.mount.output import State
from pinch.worker.mount.snapshot import STATE_DIRECTORY_NAME, has_unfinished_writes

EXPORT_MARKER_NAME = b".pinch-export.partial"  # In the destination of an export that has not finished.
PARTIAL_NAME_PATTERN = re.compile(rb"\.pinch-([0-9a-f]{24}|export)\.partial\Z")
OVERLAY_NAME = os.fsencode(STATE_DIRECTORY_NAME)
MAX_SIGNATURE_BYTES = 4096
# The name of a file, a pattern of its content, and the kind of directory that has it.
CLUSTER_SIGNATURES = {
    b"credentials.json": (re.compile(rb'"authority":\{"certificate_pem":'), "a Pinch cluster's directory"),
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


def find_cluster_problem(directory: bytes, name: bytes) -> str | None:
    """Return why `directory`, which has the entry `name`, must not be published."""
    pattern, kind = CLUSTER_SIGNATURES[name]
    path = os.path.join(directory, name)
    if os.path.isfile(path):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            if pattern.search(file.read(MAX_SIGNATURE_BYTES)):
                return f"it is {kind}, with keys or other datasets' chunks: move it, or pass --exclude"
    return None


def find_output_problem(directory: bytes, requires_all_changes: bool) -> str | None:
    """Return why the files in `directory`, if it is an output directory, are not a run's result."""
    if not os.path.isdir(os.path.join(directory, OVERLAY_NAME)):
        return None
    if has_unfinished_writes(directory):
        return "it is an output directory with the writes of a run that has failed or not ended: run it again"
    try:
        with open(os.path.join(directory, OVERLAY_NAME, b"changes.json"), "rb") as file:
            state = msgspec.json.decode(file.read(), type=State)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except (OSError, msgspec.DecodeError) as error:
        return f"it is an output directory whose state cannot be read: {error}"
    for change in state.changes if requires_all_changes else ():
        if change.has_patch or change.source not in (None, change.path):
            return (
                f"it is an output directory that has {change.path} only as a change to {state.version}: "
                "publish the whole tree from a mount with this --output-directory, "
                f"or pass --exclude {STATE_DIRECTORY_NAME} to publish only its ordinary files"
            )
    return None
