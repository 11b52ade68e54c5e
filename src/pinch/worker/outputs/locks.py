"""The locks that give an output directory to one mount or command at a time."""

import contextlib
import errno
import fcntl
import os
import struct
import time

from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME

LOCK_NAME = f"{STATE_DIRECTORY_NAME}/lock"
LOCK_TIMEOUT_SECONDS = 2  # The mount server of a killed run holds the lock until it has saved its changes.
LOCK_POLL_SECONDS = 0.02
FLOCK_STRUCT = struct.Struct("hhqqi4x")
RESULTS_OFFSET = 2  # Of the byte-range lock on a results directory. Exports use the lower ones.


def call_range_lock(descriptor: int, command: int, lock_type: int, offset: int) -> int:
    """Return the type of the lock in the result."""
    result = fcntl.fcntl(descriptor, command, FLOCK_STRUCT.pack(lock_type, os.SEEK_SET, offset, 1, 0))
    return int(FLOCK_STRUCT.unpack(result)[0])


def mark_results_directory(descriptor: int) -> None:
    """Replace its `flock`, which the analysis may need, by a byte-range lock. Raises BlockingIOError."""
    check_results_mark(descriptor)
    with contextlib.suppress(OSError):  # The file system has no such locks.
        call_range_lock(descriptor, fcntl.F_OFD_SETLK, fcntl.F_RDLCK, RESULTS_OFFSET)
        fcntl.flock(descriptor, fcntl.LOCK_UN)


def check_results_mark(descriptor: int) -> None:
    """Call this with the directory's `flock`. Raise BlockingIOError if it has the results of a live run."""
    lock_type = fcntl.F_UNLCK
    with contextlib.suppress(OSError):
        lock_type = call_range_lock(descriptor, fcntl.F_OFD_GETLK, fcntl.F_WRLCK, RESULTS_OFFSET)
    if lock_type != fcntl.F_UNLCK:
        raise BlockingIOError(errno.EAGAIN, "it is the results directory of a run")


def lock_directory(path: str) -> list[int]:
    """Create and lock it, and return the descriptors. Raises BlockingIOError if it stays in use."""
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        os.makedirs(path, 0o700, exist_ok=True)  # The lock's holder may remove it.
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            check_results_mark(descriptor)
            return [descriptor, *lock_file(path)]
        except OSError as error:
            os.close(descriptor)
            if not isinstance(error, BlockingIOError) or time.monotonic() >= deadline:
                raise
            time.sleep(LOCK_POLL_SECONDS)


def lock_file(path: str) -> list[int]:
    """Network file systems share the locks of files with other machines, but not those of directories.

    Return no descriptor if `path` has no state directory, is read-only, or has no such locks.
    """
    try:
        descriptor = os.open(f"{path}/{LOCK_NAME}", os.O_RDWR | os.O_CREAT, 0o600)
    except OSError:
        return []
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        os.close(descriptor)
        if isinstance(error, BlockingIOError):
            raise
        return []
    return [descriptor]
