"""Makes many files durable at once."""

import ctypes
import os
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil

from pinch.common.system.files import sync_path
from pinch.common.system.resources import get_kernel_version

MIN_PATHS_FOR_SYNCFS = 16
# Elsewhere, for example on FUSE, syncfs may do less than fsync.
SYNCFS_FILESYSTEM_TYPES = ("btrfs", "ext4", "xfs")
MIN_SYNCFS_KERNEL_VERSION = [5, 8]  # Earlier kernels do not report write errors from syncfs.

_libc = ctypes.CDLL(None, use_errno=True)


def get_filesystem_type(directory: Path) -> str:
    path = directory.resolve()
    mounts = [mount for mount in psutil.disk_partitions(all=True) if path.is_relative_to(mount.mountpoint)]
    return max(reversed(mounts), key=lambda mount: len(mount.mountpoint)).fstype if mounts else ""


class Synchronizer:
    """Each fsync flushes the device, so one syncfs is several times faster for many small files."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._has_syncfs = (
            get_kernel_version() >= MIN_SYNCFS_KERNEL_VERSION
            and get_filesystem_type(directory) in SYNCFS_FILESYSTEM_TYPES
        )

    @contextmanager
    def begin_writes(self) -> Iterator[Callable[[Collection[str]], None]]:
        """Yield a function that makes files and directories durable.

        Enter before writing: syncfs reports only the errors that occur after its descriptor was opened.
        """
        descriptor = os.open(self._directory, os.O_RDONLY)

        def sync_paths(paths: Collection[str]) -> None:
            if not self._has_syncfs or len(paths) < MIN_PATHS_FOR_SYNCFS:
                for path in paths:
                    sync_path(path)
            elif _libc.syncfs(descriptor) == 0:
                os.fsync(descriptor)  # Without a journal, ext4 writes metadata after syncfs's device flush.
            else:
                raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))

        try:
            yield sync_paths
        finally:
            os.close(descriptor)
