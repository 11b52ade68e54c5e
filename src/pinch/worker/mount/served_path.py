"""A mount server's duties for a default path (journal/bug-F209-dead-server-blocks-other-runs.md)."""

import contextlib
import json
import os
import threading
import time

from pinch.common.system.threads import try_start_thread
from pinch.worker.mount import mountpoint
from pinch.worker.mount.path_locks import PathLocks, get_version_path
from pinch.worker.mount.processes import ProcessTable, read_start_time

RETRY_SECONDS = 0.02


class ServedPath:
    """A server on a temporary path also replaces a killed one on the version's path, with a symlink."""

    def __init__(self, directory: str) -> None:
        """Raises OSError if the locks are unusable."""
        self._locks = PathLocks()
        self._directory = directory
        self._version_path = get_version_path(directory) or directory
        self._path: str | None = directory  # The one whose dependents this server waits for.
        self._readers_path = f"{self._locks.parent}/.readers-{os.path.basename(directory)}"
        self._lock = threading.Lock()
        self._is_ending = False
        self._record_paths: dict[str, str] = {}  # By agent address.
        self._locks.set_serving(directory, True)
        if self._version_path != directory:
            try_start_thread(self._watch_version_path)

    @property
    def is_version_path(self) -> bool:
        return self._directory == get_version_path(self._directory)

    def has_dependents(self) -> bool:
        return self._path is not None and self._locks.has_dependents(self._path)

    def exclude_dependents(self) -> bool:
        """Return False while a concurrent run of the version may follow a stored path into the mount."""
        with self._lock:
            self._is_ending = self._path is None or self._locks.exclude_dependents(self._path)
            return self._is_ending

    def admit_dependents(self) -> None:
        self._is_ending = False
        if self._path is not None:
            self._locks.unlock_dependents(self._path)

    def fail_dependents(self) -> None:
        if self._path is not None and self.has_dependents():
            self._locks.replace_token(self._path)

    def record_foreign_run(self, agent_address: str) -> None:
        """Make that run fail if this process is killed before it ends: its reads here would get errors."""
        if agent_address not in self._record_paths:
            os.makedirs(directory := self._locks.get_servers_directory(agent_address), 0o700, exist_ok=True)
            path = f"{directory}/{os.getpid()}-{read_start_time(os.getpid())}"
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600))
            self._record_paths[agent_address] = path

    def remove_records(self) -> None:
        """Call this just before this process exits."""
        for path in list(self._record_paths.values()):
            with contextlib.suppress(OSError):
                os.unlink(path)
                os.rmdir(os.path.dirname(path))

    def save_readers(self, readers: ProcessTable) -> bool:
        """Leave `readers` to a run that replaces this mount. Return False if that fails."""
        if self._path is not None and self.is_version_path:
            with contextlib.suppress(OSError):
                with open(f"{self._readers_path}.{os.getpid()}", "w") as file:
                    json.dump(readers, file)
                os.replace(file.name, self._readers_path)
                return True
        return False

    def load_readers(self) -> ProcessTable:
        with contextlib.suppress(OSError, ValueError), open(self._readers_path) as file:
            return {int(pid): tuple(entry) for pid, entry in json.load(file).items()}
        return {}

    def release_path(self) -> None:
        """Call this once another mount has replaced this one."""
        self._path = None
        self._locks.set_serving(self._directory, False)

    def remove_mount(self, point: mountpoint.MountPoint) -> None:
        """Call this after `exclude_dependents`."""
        with contextlib.suppress(OSError):
            os.unlink(self._readers_path)
        if self._path not in (None, self._directory):
            with contextlib.suppress(OSError):
                os.unlink(self._version_path)
            self._locks.set_serving(self._version_path, False)
        self._locks.set_serving(self._directory, False)
        point.remove()

    def _watch_version_path(self) -> None:
        path = self._version_path
        while True:
            with contextlib.suppress(OSError):
                self._locks.succeed_server(path)
                if not self._locks.has_dependents(path):  # Not even this server's launcher.
                    self._locks.set_serving(path, False)
                    return
                with self._lock:
                    if not self._is_ending and self._link_version_path():
                        self._path = path
                        return
            self._locks.set_serving(path, False)
            time.sleep(RETRY_SECONDS)

    def _link_version_path(self) -> bool:
        """Return False if the version's path has a mount whose server is starting."""
        path = self._version_path
        if mountpoint.is_mounted(path) and not mountpoint.is_stale(path):
            return False
        mountpoint.remove_mount(path)
        os.symlink(self._directory, new_path := f"{self._directory}.link")
        try:
            os.replace(new_path, path)
        except OSError:
            os.unlink(new_path)
            raise
        return True
