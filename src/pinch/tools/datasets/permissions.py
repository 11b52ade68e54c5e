"""Finds the local paths that an export may not change, before it changes any."""

import os
import stat
from collections.abc import Iterable


def can_set_attributes(local_path: bytes) -> bool:
    """Only the owner, or a process with CAP_FOWNER, can set a mode or a time."""
    status = os.lstat(local_path)
    if status.st_uid != os.geteuid():
        try:
            os.utime(local_path, ns=(status.st_atime_ns, status.st_mtime_ns), follow_symlinks=False)
        except PermissionError:
            return False
    return True


def can_write_directory(directory: bytes) -> bool:
    """The export makes the user's own read-only directories writable."""
    status = os.stat(directory)
    is_own_read_only = status.st_uid == os.geteuid() and not status.st_mode & stat.S_IWUSR
    return is_own_read_only or os.access(directory, os.W_OK | os.X_OK, effective_ids=True)


def list_obstacles(written_directories: Iterable[bytes], removed_paths: Iterable[bytes]) -> list[bytes]:
    """Return the directories that cannot be written, and the paths that cannot be removed from theirs."""
    obstacles, directories = [], set(written_directories)
    for path in removed_paths:
        directories.add(parent := os.path.dirname(path))
        parent_status = os.stat(parent)
        is_restricted = parent_status.st_mode & stat.S_ISVTX and parent_status.st_uid != os.geteuid()
        if is_restricted and not can_set_attributes(path):
            obstacles.append(path)
    return obstacles + [directory for directory in directories if not can_write_directory(directory)]
