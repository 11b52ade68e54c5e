"""Finds the local paths that a version lacks, and those that `export --delete` must not remove."""

import fcntl
import os
import stat
from collections.abc import Collection, Iterator

import psutil

from pinch.model.manifest import join_path
from pinch.tools.datasets.directory import ExportScope, convert_os_errors
from pinch.tools.publisher.bookkeeping import (
    CLUSTER_SIGNATURES,
    OVERLAY_NAME,
    find_cluster_problem,
    is_partial_file,
)
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.worker.outputs.locks import check_results_mark
from pinch.worker.outputs.record import RESULTS_RECORD_NAME


def list_mount_points(directory: bytes) -> set[bytes]:
    """Return the mount points below `directory`. Unlike os.path.ismount, this finds bind mounts."""
    paths = (os.fsencode(item.mountpoint) for item in psutil.disk_partitions(all=True))
    return {path for path in paths if path != directory and path.startswith(os.path.join(directory, b""))}


def iterate_extra_paths(
    selection: ExportScope, root: bytes, mount_points: Collection[bytes]
) -> Iterator[bytes]:
    """Yield the local paths at and below `root` that are not excluded and contain nothing that is.

    A directory follows its content. The walk enters neither a symlink nor one of `mount_points`.
    """
    pending_paths, directories = [root], []
    kept_paths: set[bytes] = set()
    while pending_paths:
        local_path = selection.directory.get_local_path(path := pending_paths.pop())
        if not is_partial_file(path) and selection.exclusions.is_excluded(path):
            kept_paths.update(iterate_ancestors(path))
            continue
        with convert_os_errors("read", local_path):
            if local_path not in mount_points and stat.S_ISDIR(os.lstat(local_path).st_mode):
                directories.append(path)
                pending_paths += (join_path(path, name) for name in os.listdir(local_path))
                continue
        yield local_path
    yield from (
        selection.directory.get_local_path(path) for path in reversed(directories) if path not in kept_paths
    )


def find_protected_path(
    destination: bytes, local_paths: Collection[bytes], mount_points: Collection[bytes]
) -> tuple[bytes, str] | None:
    """Return a path that the removal of `local_paths` would damage and that must stay, and what it is."""
    checked_paths: set[bytes] = set()
    for local_path in local_paths:
        # The directories above it lose a file too, even those that the version has.
        for path in iterate_ancestors(local_path):
            if path in checked_paths:
                break
            checked_paths.add(path)
            if path in mount_points:
                return path, "a mount point"
            signatures = [os.path.join(path, name) for name in CLUSTER_SIGNATURES if path != local_path]
            if result := next(filter(None, map(_describe_state, [path, *signatures])), None):
                return result
            if len(path) > len(destination) and _is_locked_directory(path):
                return path, "in use by another process, which has locked it"
    return None


def _describe_state(local_path: bytes) -> tuple[bytes, str] | None:
    parent, name = os.path.split(local_path)
    if is_git_repository(local_path):
        return local_path, "a git repository"
    if name == OVERLAY_NAME:
        return parent, "a run's output directory"
    if os.fsdecode(name) == RESULTS_RECORD_NAME:
        return parent, "a run's results directory"
    if name in CLUSTER_SIGNATURES and find_cluster_problem(parent, name):
        return parent, CLUSTER_SIGNATURES[name][1]
    return None


def _is_locked_directory(local_path: bytes) -> bool:
    """A run locks its directories in these ways."""
    try:
        descriptor = os.open(local_path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
            check_results_mark(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False
