"""Keeps Pinch's own processes from importing through a mount that they serve, which would deadlock."""

import contextlib
import os
import sys

from pinch.model.names import parse_reference
from pinch.worker.mount.path_locks import get_parent_directory


def remove_import_paths(mount_path: str | None, references: list[str]) -> bool:
    """Remove entries under `mount_path` or a default path of `references` from sys.path and PYTHONPATH.

    Return whether sys.path had any.
    """
    prefixes = tuple(f"{get_parent_directory()}/{parse_reference(item)[0]}@" for item in references)
    if mount_path is not None:
        prefixes += (os.path.join(os.path.realpath(mount_path), ""),)

    def is_in_mount(path: str) -> bool:
        with contextlib.suppress(FileNotFoundError):  # The working directory is deleted.
            return f"{os.path.realpath(path)}/".startswith(prefixes)
        return False

    def filter_paths(paths: list[str]) -> list[str]:
        return [path for path in paths if not is_in_mount(path)]

    if value := os.environ.get("PYTHONPATH"):
        os.environ["PYTHONPATH"] = os.pathsep.join(filter_paths(value.split(os.pathsep)))
    entry_count = len(sys.path)
    sys.path[:] = filter_paths(sys.path)
    return len(sys.path) < entry_count
