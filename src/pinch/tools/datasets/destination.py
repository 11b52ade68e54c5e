"""The lock on an export's destination, and the record of what was exported to it last."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import msgspec

from pinch.common.errors import UsageError
from pinch.common.system.files import lock_directory, sync_path
from pinch.common.system.synchronizer import Synchronizer
from pinch.common.transport.status import ConflictError
from pinch.model.manifest import join_path
from pinch.tools.datasets.directory import convert_os_errors
from pinch.tools.publisher.exclusions import iterate_ancestors

# An extended attribute, so that a finished export has no path that the version lacks.
RECORD_ATTRIBUTE = "user.pinch.export"
PART_ATTRIBUTE = "user.pinch.part"  # It is empty. A part of a version was exported to or below the directory.
DIRECTORY_ATTRIBUTE = "user.pinch.directory"  # It is empty. The directory was in an exported version.
# It is empty. An export has added the owner's write permission to the directory, and has yet to remove it.
READ_ONLY_ATTRIBUTE = "user.pinch.read-only"
FLOCK_STRUCT = struct.Struct("hhqqi4x")
# The offsets of the byte-range locks on a directory.
DESTINATION_OFFSET = 0
ANCESTOR_OFFSET = 1


class ExportRecord(msgspec.Struct, frozen=True):
    dataset_id: str
    number: int
    root: bytes | None  # None if the directory may still have paths of an export that no manifest describes.
    format_version: int = 1
    exported_at_ns: int = 0  # 0 if it is unknown.
    is_overwritten: bool = False  # A later export to a directory above has had this one too.
    # If files of other versions were kept: the dataset's highest version number, and its version count.
    kept_versions: tuple[int, int] = (0, 0)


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


def load_record(destination: bytes) -> ExportRecord | None:
    try:
        return msgspec.msgpack.decode(os.getxattr(destination, RECORD_ATTRIBUTE), type=ExportRecord)
    except (OSError, msgspec.DecodeError):
        return None


def load_covering_records(directory: bytes) -> list[ExportRecord]:
    """Return the records of the exports to or above `directory`, each with the root that it put there.

    An export is left out if one to a directory further down has not been overwritten since. Records without
    a time are of releases that do not set is_overwritten.
    """
    records: list[ExportRecord] = []
    for ancestor in iterate_ancestors(directory):
        if record := load_record(ancestor):
            if record.exported_at_ns and not all(item.is_overwritten for item in records):
                continue
            if record.root is not None and ancestor != directory:
                root = join_path(record.root, directory[len(ancestor) + 1 :])
                record = msgspec.structs.replace(record, root=root)
            records.append(record)
    return records


def save_record(destination: bytes, record: ExportRecord) -> bool:
    """Return whether it was saved. Some file systems have no extended attributes."""
    with contextlib.suppress(OSError):
        os.setxattr(destination, RECORD_ATTRIBUTE, msgspec.msgpack.encode(record))
        return True
    return False


def mark_part(directory: bytes, base: bytes) -> None:
    """Mark `directory` and its ancestors for as long as they have the names of the version's `base`."""
    for local_path, path in zip(iterate_ancestors(directory), iterate_ancestors(base), strict=False):
        if os.path.basename(local_path) != os.path.basename(path):
            return
        with contextlib.suppress(OSError):
            os.setxattr(local_path, PART_ATTRIBUTE, b"")


def mark_directory(local_path: bytes) -> None:
    with contextlib.suppress(OSError):
        os.setxattr(local_path, DIRECTORY_ATTRIBUTE, b"")


def mark_read_only(directory: bytes) -> None:
    with contextlib.suppress(OSError):
        os.setxattr(directory, READ_ONLY_ATTRIBUTE, b"")


def unmark_read_only(directory: bytes) -> None:
    with contextlib.suppress(OSError):
        os.removexattr(directory, READ_ONLY_ATTRIBUTE)


def has_attribute(local_path: bytes, attribute: str) -> bool:
    with contextlib.suppress(OSError):
        return attribute in os.listxattr(local_path, follow_symlinks=False)
    return False


def remove_record(directory: bytes) -> None:
    with contextlib.suppress(OSError):
        os.removexattr(directory, RECORD_ATTRIBUTE)


def mark_record_overwritten(directory: bytes) -> bool:
    """Return whether `directory` has a record."""
    if (record := load_record(directory)) and not record.is_overwritten:
        save_record(directory, msgspec.structs.replace(record, is_overwritten=True))
    return record is not None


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
        _call_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, own_offset)
        if _call_lock(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, other_offset) != fcntl.F_UNLCK:
            raise UsageError(f"another export is writing in {directory}")


def _call_lock(descriptor: int, command: int, lock_type: int, offset: int) -> int:
    """Return the type of the lock in the result."""
    result = fcntl.fcntl(descriptor, command, FLOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, 1, 0))
    return int(FLOCK_STRUCT.unpack(result)[0])
