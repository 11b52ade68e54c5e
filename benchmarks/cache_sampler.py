"""The bytes that a cache has allocated, measured from outside its processes."""

import contextlib
import os
import stat
from collections.abc import Iterable
from pathlib import Path


def find_unlinked_files(process_id: int) -> list[str]:
    """Return the /proc paths of the process's memfds and unlinked files."""
    paths = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
        for name in os.listdir(f"/proc/{process_id}/fd"):
            path = f"/proc/{process_id}/fd/{name}"
            with contextlib.suppress(FileNotFoundError):
                if os.readlink(path).endswith(" (deleted)"):
                    paths.append(path)
    return paths


def sample_cache_bytes(process_ids: Iterable[int], cache_directory: Path | None = None) -> int:
    """Sum the allocated bytes of the processes' unlinked files and of the files below cache_directory."""
    paths = [path for process_id in process_ids for path in find_unlinked_files(process_id)]
    if cache_directory is not None:
        paths += [
            os.path.join(parent, name) for parent, _, names in os.walk(cache_directory) for name in names
        ]
    bytes_by_inode = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            status = os.stat(path)
            # A descriptor number can be reused for a linked file between readlink and stat.
            is_reused = path.startswith("/proc/") and status.st_nlink > 0
            if stat.S_ISREG(status.st_mode) and not is_reused:
                bytes_by_inode[status.st_dev, status.st_ino] = status.st_blocks * 512
    return sum(bytes_by_inode.values())
