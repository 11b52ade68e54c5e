"""The output directory, which receives everything that is written through a mount (docs/mount.md)."""

import contextlib
import fcntl
import os
import time

import msgspec

from pinch.common.errors import UsageError
from pinch.model.protocol import Version

FORMAT_VERSION = 1
STATE_DIRECTORY_NAME = ".pinch-overlay"


class Change(msgspec.Struct, omit_defaults=True):
    """A path that differs from the version in a way that ordinary files cannot show.

    Paths are percent-encoded, since they need not be UTF-8.
    """

    path: str
    source: str | None = None  # The version's entry that is now at `path`. None if `path` is deleted.
    mode: int = 0
    size: int = 0
    mtime_ns: int = 0
    inherited: list[int] = []  # Start and end offsets of the ranges that still come from `source`.
    has_patch: bool = False


class State(msgspec.Struct):
    format_version: int
    version: str
    manifest_digest: str
    changes: list[Change]


class OutputDirectory:
    def __init__(self, path: str | None, mount_directory: str | None) -> None:
        """Without `path`, the directory is a new one in the working directory, created by the first write."""
        self._is_default = path is None
        if path is None:
            parent = os.readlink("/proc/self/cwd")  # os.getcwd fails if the directory is deleted.
            parent = os.path.dirname(parent) if parent == mount_directory else parent
            path = f"{parent}/pinch-output-{time.strftime('%Y%m%d-%H%M%S')}-{os.urandom(3).hex()}"
        self.path = os.path.realpath(path)
        if mount_directory and os.path.commonpath([self.path, mount_directory]) in (
            self.path,
            mount_directory,
        ):
            raise UsageError(
                f"neither the output directory {self.path} nor the mount point {mount_directory} "
                "may contain the other"
            )
        self.state_directory = f"{self.path}/{STATE_DIRECTORY_NAME}"
        self._state_path = f"{self.state_directory}/changes.json"
        self._existed = os.path.exists(self.path)
        self._lock: int | None = None

    @property
    def has_state(self) -> bool:
        return os.path.exists(self._state_path)

    def acquire(self, version: Version) -> None:
        """Lock a directory that the user has named, and check that its contents belong to `version`."""
        if self._is_default or self._lock is not None:
            return
        try:
            self._lock_directory()
            state = self.load_state()
        except BlockingIOError:
            raise UsageError(f"the output directory {self.path} is in use by another mount") from None
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(f"cannot use the output directory {self.path}: {error}") from None
        if state is None:
            if os.listdir(self.path):  # Its files would hide the version's.
                raise UsageError(
                    f"the output directory {self.path} is not empty, and no mount has written it"
                )
        elif state.format_version != FORMAT_VERSION:
            raise UsageError(f"{self._state_path} has the unsupported format version {state.format_version}")
        elif state.manifest_digest != version.manifest_digest:
            raise UsageError(
                f"the output directory {self.path} holds changes to {state.version}, "
                f"whose content differs from that of {version.label}"
            )

    def _lock_directory(self) -> None:
        os.makedirs(self.path, 0o700, exist_ok=True)
        descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError:
            os.close(descriptor)
            raise
        self._lock = descriptor

    def release(self) -> None:
        if self._lock is not None:
            if not self._existed:
                with contextlib.suppress(OSError):  # Something was written.
                    os.rmdir(self.path)
            os.close(self._lock)
            self._lock = None

    def get_free_bytes(self) -> int:
        for path in (self.path, os.path.dirname(self.path)):
            with contextlib.suppress(OSError):
                statistics = os.statvfs(path)
                return statistics.f_bavail * statistics.f_frsize
        return 0

    def load_state(self) -> State | None:
        if not self.has_state:
            return None
        with open(self._state_path, "rb") as file:
            return msgspec.json.decode(file.read(), type=State)

    def save_state(self, version: Version, changes: list[Change]) -> None:
        if self._is_default and self._lock is None:
            self._lock_directory()
        os.makedirs(self.state_directory, 0o700, exist_ok=True)
        state = State(FORMAT_VERSION, version.label, version.manifest_digest, changes)
        with open(f"{self._state_path}.new", "wb") as file:
            file.write(msgspec.json.encode(state) + b"\n")
            file.flush()
            os.fsync(file.fileno())
        os.replace(file.name, self._state_path)
        sync_directory(self.state_directory)

    def remove_state(self) -> None:
        os.unlink(self._state_path)
        os.rmdir(self.state_directory)
        if self._is_default:
            os.rmdir(self.path)


def sync_directory(path: str | bytes) -> None:
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
