"""The lock on an export's destination, and the record of what was exported to it last."""

import contextlib
import fcntl
import os
import struct
from collections.abc import Iterator
from pathlib import Path

import msgspec

from pinch.common.errors import UsageError
from pinch.common.system.files import lock_directory

# An extended attribute, so that a finished export has no path that the version lacks.
RECORD_ATTRIBUTE = "user.pinch.export"
FLOCK_STRUCT = struct.Struct("hhqqi4x")
# The offsets of the byte-range locks on a directory.
DESTINATION_OFFSET = 0
ANCESTOR_OFFSET = 1


class ExportRecord(msgspec.Struct, frozen=True):
    dataset_id: str
    number: int
    root: bytes | None  # None after exports of several directories of that version.
    format_version: int = 1


def load_record(destination: bytes) -> ExportRecord | None:
    try:
        return msgspec.msgpack.decode(os.getxattr(destination, RECORD_ATTRIBUTE), type=ExportRecord)
    except (OSError, msgspec.DecodeError):
        return None


def save_record(destination: bytes, record: ExportRecord) -> None:
    """Some file systems have no extended attributes."""
    previous = load_record(destination)
    if previous and previous != record and previous == msgspec.structs.replace(record, root=previous.root):
        record = msgspec.structs.replace(record, root=None)
    with contextlib.suppress(OSError):
        os.setxattr(destination, RECORD_ATTRIBUTE, msgspec.msgpack.encode(record))


@contextlib.contextmanager
def lock_destination(destination: bytes, is_recursive: bool) -> Iterator[None]:
    """Exclude other exports to `destination`, above it and, if `is_recursive`, below it."""
    path = Path(os.fsdecode(destination))
    with lock_directory(path), contextlib.ExitStack() as stack:
        locks = [(parent, ANCESTOR_OFFSET, DESTINATION_OFFSET) for parent in path.parents]
        locks += [(path, DESTINATION_OFFSET, ANCESTOR_OFFSET)] * is_recursive
        for directory, own_offset, other_offset in locks:
            with contextlib.suppress(OSError):  # It is unreadable, or its file system has no such locks.
                descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
                stack.callback(os.close, descriptor)
                # A directory takes only read locks, so each export sets its own and then tests the other's.
                _call_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, own_offset)
                if _call_lock(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, other_offset) != fcntl.F_UNLCK:
                    raise UsageError(f"another export is writing in {directory}")
        yield


def _call_lock(descriptor: int, command: int, lock_type: int, offset: int) -> int:
    """Return the type of the lock in the result."""
    result = fcntl.fcntl(descriptor, command, FLOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, 1, 0))
    return int(FLOCK_STRUCT.unpack(result)[0])
