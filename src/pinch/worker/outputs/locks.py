"""The locks that give an output directory to one mount or command at a time."""

import fcntl
import os
import time

from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME

LOCK_NAME = f"{STATE_DIRECTORY_NAME}/lock"
LOCK_TIMEOUT_SECONDS = 2  # The mount server of a killed run holds the lock until it has saved its changes.
LOCK_POLL_SECONDS = 0.02


def lock_directory(path: str) -> list[int]:
    """Create and lock it, and return the descriptors. Raises BlockingIOError if it stays in use."""
    deadline = time.monotonic() + LOCK_TIMEOUT_SECONDS
    while True:
        os.makedirs(path, 0o700, exist_ok=True)  # The lock's holder may remove it.
        descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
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
