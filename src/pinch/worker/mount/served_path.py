"""A mount server's duties for a default path."""

import contextlib
import json
import os

from pinch.worker.mount import mountpoint
from pinch.worker.mount.path_locks import PathLocks, get_readers_path, get_version_path
from pinch.worker.mount.processes import ProcessTable, read_start_time
from pinch.worker.mount.temporary_paths import redirect_temporary_path, remove_retired_directories


class ServedPath:
    def __init__(self, directory: str, covered_descriptor: int | None = None) -> None:
        """Raises OSError if the locks are unusable."""
        self.locks = PathLocks()
        self._directory = directory
        self._covered_descriptor = covered_descriptor
        self._path: str | None = directory  # None once another mount has replaced this one.
        self._readers_path = get_readers_path(directory)
        self._record_paths: dict[str, str] = {}  # By agent address.
        self.locks.set_serving(directory, True)

    @property
    def is_version_path(self) -> bool:
        return self._directory == get_version_path(self._directory)

    @property
    def is_temporary_path(self) -> bool:
        return get_version_path(self._directory) not in (None, self._directory)

    def has_dependents(self) -> bool:
        return self._path is not None and self.locks.has_dependents(self._path)

    def exclude_dependents(self) -> bool:
        """Return False while a concurrent run of the version may follow a stored path into the mount."""
        return self._path is None or self.locks.exclude_dependents(self._path)

    def admit_dependents(self) -> None:
        if self._path is not None:
            self.locks.unlock_dependents(self._path)

    def fail_dependents(self) -> None:
        if self._path is not None and self.has_dependents():
            self.locks.replace_token(self._path)

    def record_foreign_run(self, agent_address: str) -> None:
        """Make that run fail if this process is killed before it ends: its reads here would get errors.

        A version's path gets a successor instead.
        """
        if not (self.is_version_path or agent_address in self._record_paths):
            os.makedirs(directory := self.locks.get_servers_directory(agent_address), 0o700, exist_ok=True)
            path = f"{directory}/{os.getpid()}-{read_start_time(os.getpid())}"
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600))
            self._record_paths[agent_address] = path

    def remove_records(self) -> None:
        """Call this just before this process exits."""
        for path in list(self._record_paths.values()):
            with contextlib.suppress(OSError):
                os.unlink(path)
                os.rmdir(os.path.dirname(path))

    def save_readers(self, readers: ProcessTable) -> None:
        """Leave `readers` to a successor."""
        if self._path is not None and self.is_version_path:
            with contextlib.suppress(OSError):
                with open(f"{self._readers_path}.{os.getpid()}", "w") as file:
                    json.dump(readers, file)
                os.replace(file.name, self._readers_path)

    def load_readers(self) -> ProcessTable:
        with contextlib.suppress(OSError, ValueError), open(self._readers_path) as file:
            return {int(pid): tuple(entry) for pid, entry in json.load(file).items()}
        return {}

    def release_path(self) -> None:
        """Call this once another mount has replaced this one."""
        self._path = None
        self.locks.set_serving(self._directory, False)

    def remove_mount(self, point: mountpoint.MountPoint, root_names: list[bytes] | None) -> bool:
        """Call this after `exclude_dependents`. Return whether a temporary path was redirected."""
        with contextlib.suppress(OSError):
            os.unlink(self._readers_path)
        remove_retired_directories(self.locks.parent)
        version_path, covered_descriptor = get_version_path(self._directory), self._covered_descriptor
        if version_path and not self.is_version_path and covered_descriptor and point.is_mounted():
            with contextlib.suppress(OSError):
                redirect_temporary_path(self._directory, version_path, covered_descriptor, root_names or [])
                return True
        self.locks.set_serving(self._directory, False)
        point.remove()
        return False
