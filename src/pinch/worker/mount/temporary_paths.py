"""Turns a concurrent run's temporary path into a symlink to the version's, without a moment of absence."""

import contextlib
import os
import shutil
import time

from pinch.common.system.linux import exchange_paths
from pinch.worker.mount.mountpoint import detach_mount

RETIRED_DIRECTORY_NAME = ".retired"
RETENTION_SECONDS = 10  # A path lookup may have entered a directory of links before its exchange.


def redirect_temporary_path(
    directory: str, version_path: str, covered_descriptor: int, names: list[bytes]
) -> None:
    """Unmount `directory`. Until the symlink replaces it, it has a link for each of the top-level `names`.

    Raises OSError if the file system is full or cannot exchange paths.
    """
    os.makedirs(parent := f"{os.path.dirname(directory)}/{RETIRED_DIRECTORY_NAME}", 0o700, exist_ok=True)
    for name in set(names):
        os.symlink(os.path.join(os.fsencode(version_path), name), name, dir_fd=covered_descriptor)
    os.utime(covered_descriptor)
    os.symlink(os.path.basename(version_path), retired_path := f"{parent}/{os.path.basename(directory)}")
    try:
        detach_mount(directory)
        exchange_paths(retired_path, directory)
    except OSError:
        os.unlink(retired_path)
        raise


def remove_retired_directories(parent: str) -> None:
    """`parent` is the directory of the default paths."""
    with contextlib.suppress(OSError), os.scandir(f"{parent}/{RETIRED_DIRECTORY_NAME}") as entries:
        for entry in entries:
            with contextlib.suppress(OSError):  # Another server is removing it.
                if entry.stat(follow_symlinks=False).st_mtime < time.time() - RETENTION_SECONDS:
                    shutil.rmtree(entry.path)
