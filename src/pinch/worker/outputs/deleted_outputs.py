"""Finds the results of earlier mounts that a mount has deleted, which a `save` may already have published."""

import os
from urllib.parse import quote_from_bytes, unquote_to_bytes

from pinch.worker.outputs.chunk_digests import list_entries
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME


def update_deleted_paths(
    earlier_paths: dict[str, int], snapshot_directory: bytes, output_directory: bytes
) -> dict[str, int]:
    """Return the last mtime_ns by percent-encoded path, for what only the snapshot or `earlier_paths` has."""
    paths = {
        path: mtime_ns
        for path, mtime_ns in earlier_paths.items()
        if not os.path.lexists(os.path.join(output_directory, unquote_to_bytes(path)))
    }
    pending_directories = [(b"", True)]  # With whether it is still a directory in `output_directory`.
    while pending_directories:
        directory, is_present = pending_directories.pop()
        old_directories, old_files = list_entries(os.path.join(snapshot_directory, directory))
        entries = list_entries(os.path.join(output_directory, directory)) if is_present else ([], [])
        directories, files = map(set, entries)
        if not directory:
            old_directories = [name for name in old_directories if name != STATE_DIRECTORY_NAME.encode()]
        for name in old_directories + old_files:
            if name not in directories and name not in files:
                path = os.path.join(directory, name)
                paths[quote_from_bytes(path)] = os.lstat(os.path.join(snapshot_directory, path)).st_mtime_ns
        pending_directories += (
            (os.path.join(directory, name), name in directories) for name in old_directories
        )
    return paths
