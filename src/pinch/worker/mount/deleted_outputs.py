"""Finds the results of earlier mounts that a mount has deleted, which a `save` may already have published."""

import os
from collections.abc import Iterable
from urllib.parse import quote_from_bytes

from pinch.worker.mount.chunk_digests import list_entries
from pinch.worker.mount.snapshot import STATE_DIRECTORY_NAME


def update_deleted_paths(
    earlier_paths: Iterable[str], snapshot_directory: bytes, output_directory: bytes
) -> list[str]:
    """Return the percent-encoded paths that only the snapshot has, and the `earlier_paths` that it lacks."""
    paths = set(earlier_paths)
    pending_directories = [(b"", True)]  # With whether it is still a directory in `output_directory`.
    while pending_directories:
        directory, is_present = pending_directories.pop()
        old_directories, old_files = list_entries(os.path.join(snapshot_directory, directory))
        entries = list_entries(os.path.join(output_directory, directory)) if is_present else ([], [])
        directories, files = map(set, entries)
        if not directory:
            old_directories = [name for name in old_directories if name != STATE_DIRECTORY_NAME.encode()]
        for name in old_directories + old_files:
            path = quote_from_bytes(os.path.join(directory, name))
            if name in directories or name in files:
                paths.discard(path)
            else:
                paths.add(path)
        pending_directories += (
            (os.path.join(directory, name), name in directories) for name in old_directories
        )
    return sorted(paths)
