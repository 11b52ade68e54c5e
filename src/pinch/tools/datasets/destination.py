"""Locks and syncs an export's destination."""

import contextlib
import fcntl
import os
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from pinch.common.errors import UsageError
from pinch.common.system.files import lock_directory, sync_path
from pinch.common.system.synchronizer import Synchronizer
from pinch.common.transport.status import ConflictError
from pinch.tools.datasets.directory import convert_os_errors
from pinch.worker.outputs.locks import call_range_lock, check_results_mark

# The offsets of the byte-range locks on a directory.
DESTINATION_OFFSET = 0
ANCESTOR_OFFSET = 1


class DestinationSynchronizer:
    """A destination may contain mount points, which a syncfs of its own file system does not reach."""

    def __init__(self, destination: bytes) -> None:
        self._synchronizer = Synchronizer(Path(os.fsdecode(destination)))
        self._device = os.stat(destination).st_dev

    @contextlib.contextmanager
    def begin_writes(self) -> Iterator[Callable[[Collection[str]], None]]:
        def sync_paths(paths: Collection[str]) -> None:
            other_paths = {path for path in paths if os.stat(path).st_dev != self._device}
            for path in other_paths:
                sync_path(path)
            sync_own_paths(set(paths) - other_paths)

        with self._synchronizer.begin_writes() as sync_own_paths:
            yield sync_paths


@contextlib.contextmanager
def lock_destination(destination: bytes, is_recursive: bool) -> Iterator[bool]:
    """Exclude other exports to `destination`, above it and, if `is_recursive`, below it.

    Yields whether it has created `destination`. A directory is created only once those above it are locked,
    and is removed after a refusal.
    """
    path = Path(os.fsdecode(destination))
    created_directories = []
    with contextlib.ExitStack() as stack:
        try:
            for directory in (*reversed(path.parents), path):
                with convert_os_errors("create", destination):
                    if not directory.is_dir():
                        directory.mkdir(exist_ok=True)
                        created_directories.append(directory)
                        with contextlib.suppress(PermissionError):  # The parent is not readable.
                            sync_path(directory.parent)
                if directory != path:
                    _lock_offset(stack, directory, ANCESTOR_OFFSET, DESTINATION_OFFSET)
        except BaseException:
            _remove_empty_directories(created_directories)
            raise
        stack.enter_context(lock_directory(path))
        stack.callback(os.close, descriptor := os.open(path, os.O_RDONLY))
        try:
            check_results_mark(descriptor)
        except BlockingIOError:
            raise UsageError(f"another pinch process is using {path}") from None
        if is_recursive:
            _lock_offset(stack, path, DESTINATION_OFFSET, ANCESTOR_OFFSET)
        try:
            yield path in created_directories
        except ConflictError:
            _remove_empty_directories(created_directories)
            raise


def _remove_empty_directories(directories: list[Path]) -> None:
    with contextlib.suppress(OSError):
        for directory in reversed(directories):
            directory.rmdir()


def _lock_offset(stack: contextlib.ExitStack, directory: Path, own_offset: int, other_offset: int) -> None:
    with contextlib.suppress(OSError):  # It is unreadable, or its file system has no such locks.
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        stack.callback(os.close, descriptor)
        # A directory takes only read locks, so each export sets its own and then tests the other's.
        call_range_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, own_offset)
        if call_range_lock(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, other_offset) != fcntl.F_UNLCK:
            raise UsageError(f"another export is writing in {directory}")
