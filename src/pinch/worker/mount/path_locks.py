"""Locks that tell which default mount paths are in use, without a request to their mounts."""

import contextlib
import fcntl
import os
import time
import zlib

SERVER_OFFSET = 1 << 32
CLEANUP_TIMEOUT_SECONDS, POLL_SECONDS = 2, 0.005


class PathLocks:
    """Each path has two bytes of one file: one for its launcher, and one for its mount server.

    A lock lasts until this process exits.
    """

    def __init__(self) -> None:
        """Create the paths' parent directory, and keep cleaners of /tmp from it until this process exits."""
        # Not $TMPDIR, which batch systems set for each job.
        self.parent = f"{os.path.realpath('/tmp')}/pinch-mounts-{os.geteuid()}"
        os.makedirs(self.parent, 0o700, exist_ok=True)
        descriptor = os.open(self.parent, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        status = os.fstat(descriptor)
        if status.st_uid != os.geteuid() or status.st_mode & 0o022:
            os.close(descriptor)
            raise PermissionError(f"another user can change {self.parent}")
        fcntl.flock(descriptor, fcntl.LOCK_SH)  # systemd-tmpfiles skips a locked directory.
        os.utime(descriptor)
        self._descriptor = os.open(f"{self.parent}/.lock", os.O_RDWR | os.O_CREAT, 0o600)

    def reserve_path(self, path: str) -> bool:
        """Return False if another launcher has reserved `path`."""
        deadline = time.monotonic() + CLEANUP_TIMEOUT_SECONDS
        while not self._set_lock(path, fcntl.LOCK_EX | fcntl.LOCK_NB):
            if time.monotonic() > deadline or not self.lock_for_cleanup(path):
                return False
            self.release_path(path)
            time.sleep(POLL_SECONDS)
        return True

    def lock_for_cleanup(self, path: str) -> bool:
        """Delay reservations of `path` until `release_path`. Return False if it is reserved."""
        return self._set_lock(path, fcntl.LOCK_SH | fcntl.LOCK_NB)

    def release_path(self, path: str) -> None:
        self._set_lock(path, fcntl.LOCK_UN)

    def set_serving(self, path: str, is_serving: bool) -> None:
        self._set_lock(path, fcntl.LOCK_SH if is_serving else fcntl.LOCK_UN, SERVER_OFFSET)

    def has_server(self, path: str) -> bool:
        """Whether a server, in any mount namespace, has a mount at `path`."""
        is_unlocked = self._set_lock(path, fcntl.LOCK_EX | fcntl.LOCK_NB, SERVER_OFFSET)
        self._set_lock(path, fcntl.LOCK_UN, SERVER_OFFSET)
        return not is_unlocked

    def _set_lock(self, path: str, operation: int, offset: int = 0) -> bool:
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(self._descriptor, operation, 1, offset + zlib.crc32(os.fsencode(path)))
            return True
        return False
