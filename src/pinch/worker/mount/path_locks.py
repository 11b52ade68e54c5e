"""Locks that tell which default mount paths are in use, without a request to their mounts."""

import contextlib
import fcntl
import os
import re
import struct
import time
import zlib
from collections.abc import Iterator

SERVER_OFFSET, DEPENDENT_OFFSET, JOIN_OFFSET = 1 << 32, 2 << 32, 3 << 32
OPEN_FILE_OFFSET = 4 << 32
# A path has neither "@", which Perl expands in strings, nor a dot, at which analyses cut file names.
NUMBER_PREFIX = "-v"
FLOCK = struct.Struct("hhqqi4x")  # Type, whence, start, length and process ID.
TOKEN_BYTES, TOKEN_COUNT = 8, 1 << 16
CLEANUP_TIMEOUT_SECONDS, POLL_SECONDS = 2, 0.005


def get_parent_directory() -> str:
    """Not $TMPDIR, which batch systems set for each job."""
    return f"{os.path.realpath('/tmp')}/pinch-mounts-{os.geteuid()}"


def get_version_path(path: str) -> str | None:
    """Return the version's path if `path` is that one, or the temporary path of a concurrent run."""
    match = re.fullmatch(r"(.*/pinch-mounts-\d+/[^/]+-v\d+-[0-9a-f]{12})(-[0-9a-f]{8})?", path)
    return match[1] if match and os.path.dirname(path) == get_parent_directory() else None


def get_socket_path(version_path: str) -> str:
    """Return where the server of `version_path` listens. A dataset's name may not fit a socket's path."""
    parent, name = os.path.split(version_path)
    return f"{parent}/.socket-{zlib.crc32(os.fsencode(name)):08x}-{name.rpartition(NUMBER_PREFIX)[2]}"


def get_readers_path(version_path: str) -> str:
    """Return the file in which the server of `version_path` leaves its readers to a successor."""
    parent, name = os.path.split(version_path)
    return f"{parent}/.readers-{name}"


def compute_token_offset(path: str) -> int:
    return zlib.crc32(os.fsencode(path)) % TOKEN_COUNT * TOKEN_BYTES


class PathLocks:
    """Each path has four bytes of one file: for its launcher, its mount server, its dependents, and joins.

    A dependent is a concurrent run of the version. It has another path, but may follow a stored one here.
    A lock lasts until this process exits.
    """

    def __init__(self) -> None:
        """Create the paths' parent directory, and keep cleaners of /tmp from it until this process exits."""
        self.parent = get_parent_directory()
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

    @contextlib.contextmanager
    def lock_joins(self, path: str) -> Iterator[None]:
        """Only one dependent at a time may replace a dead mount at `path`."""
        self._set_lock(path, fcntl.LOCK_EX, JOIN_OFFSET)
        try:
            yield
        finally:
            self._set_lock(path, fcntl.LOCK_UN, JOIN_OFFSET)

    def get_servers_directory(self, agent_address: str) -> str:
        """It has a file PID-START_TIME for each server of a temporary path that this run has used."""
        return f"{self.parent}/.servers-{os.fsencode(agent_address).hex()[-128:]}"

    def has_server(self, path: str) -> bool:
        """Whether a server, in any mount namespace, has a mount at `path`."""
        return self._is_locked(path, SERVER_OFFSET)

    def add_dependent(self, path: str) -> bool:
        """Keep any mount at `path` until this process exits. Return False while it is mounted or removed."""
        return self._set_lock(path, fcntl.LOCK_SH | fcntl.LOCK_NB, DEPENDENT_OFFSET)

    def has_dependents(self, path: str) -> bool:
        return self._is_locked(path, DEPENDENT_OFFSET)

    def exclude_dependents(self, path: str) -> bool:
        """Return False if `path` has a dependent. Otherwise it gets none until `unlock_dependents`."""
        return self._set_lock(path, fcntl.LOCK_EX | fcntl.LOCK_NB, DEPENDENT_OFFSET)

    def unlock_dependents(self, path: str) -> None:
        self._set_lock(path, fcntl.LOCK_UN, DEPENDENT_OFFSET)

    def set_file_open(self, key: str, is_open: bool) -> None:
        """`key` names a run and a file that it uses in this server's mount."""
        self._set_lock(key, fcntl.LOCK_SH if is_open else fcntl.LOCK_UN, OPEN_FILE_OFFSET)

    def is_file_open(self, key: str) -> bool:
        return self._is_locked(key, OPEN_FILE_OFFSET)

    def replace_token(self, path: str) -> None:
        """Tell the dependents of `path` that another run's changes may have been read on their behalf."""
        os.pwrite(self._descriptor, os.urandom(TOKEN_BYTES), compute_token_offset(path))

    def read_token(self, path: str) -> bytes:
        return os.pread(self._descriptor, TOKEN_BYTES, compute_token_offset(path)).ljust(TOKEN_BYTES, b"\0")

    def find_server_pid(self, path: str) -> int | None:
        return self._find_holder_pid(path, SERVER_OFFSET)

    def _is_locked(self, path: str, offset: int) -> bool:
        return self._find_holder_pid(path, offset) is not None

    def _find_holder_pid(self, path: str, offset: int) -> int | None:
        """Return 0 for a holder in another PID namespace."""
        request = FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, offset + zlib.crc32(os.fsencode(path)), 1, 0)
        kind, *_, pid = FLOCK.unpack(fcntl.fcntl(self._descriptor, fcntl.F_GETLK, request))
        return None if kind == fcntl.F_UNLCK else int(pid)

    def _set_lock(self, path: str, operation: int, offset: int = 0) -> bool:
        with contextlib.suppress(BlockingIOError):
            fcntl.lockf(self._descriptor, operation, 1, offset + zlib.crc32(os.fsencode(path)))
            return True
        return False
