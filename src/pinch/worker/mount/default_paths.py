"""Mounts a run's versions on paths that are the same in the next run (journal/stable-paths.md)."""

import contextlib
import fcntl
import os
import zlib

from pinch.common.config import is_switch_on
from pinch.common.errors import AdmissionError, UsageError
from pinch.common.system.linux import MS_NODEV, MS_NOSUID, mount_file_system
from pinch.common.system.notices import print_notice
from pinch.model.names import parse_reference
from pinch.model.protocol import Version
from pinch.worker.mount import mountpoint
from pinch.worker.mount.mountpoint import NAMESPACE_VARIABLE, MountPoint
from pinch.worker.mount.namespace import enter_mount_namespace, succeeds_in_fork

DIGEST_PREFIX_LENGTH = 12


class DefaultPaths:
    """Creating it moves the process to a new mount namespace, where the machine allows that.

    A run that `is_nested` in another keeps that run's mounts visible.
    """

    def __init__(self, is_nested: bool, allows_namespace: bool) -> None:
        # Not $TMPDIR, which batch systems set for each job.
        self._parent = f"{os.path.realpath('/tmp')}/pinch-mounts-{os.geteuid()}"
        self._is_nested = is_nested
        self._lock_descriptor: int | None = None
        self._own_paths: set[str] = set()
        self._has_namespace = (
            allows_namespace and is_switch_on(NAMESPACE_VARIABLE) and succeeds_in_fork(self._probe_namespace)
        )
        if self._has_namespace:
            try:
                self._enter_namespace()
            except OSError as error:
                raise AdmissionError(
                    f"cannot create the run's mount namespace: {error}. Set {NAMESPACE_VARIABLE}=off"
                ) from None

    def create_mount(self, version: Version, is_read_only: bool) -> tuple[MountPoint, int]:
        """Return the mount and the descriptor to serve."""
        # Where other runs can see a path, it must identify the content, in any cluster.
        versioned_path = f"{self._parent}/{version.label}-{version.manifest_digest[:DIGEST_PREFIX_LENGTH]}"
        try:
            if not self._has_namespace:
                self._reserve_visible_path(versioned_path)
                return mountpoint.create_mount(versioned_path, is_read_only)
            path, mounts = f"{self._parent}/{parse_reference(version.label)[0]}", mountpoint.list_mounts()
            while self._is_nested and path in mounts:
                path += "@nested"
            os.makedirs(path, 0o700, exist_ok=True)
            descriptor = mountpoint.mount_directly(path, is_read_only)
            # Nested runs share the directory, and removing it would unmount it in all of their namespaces.
            return MountPoint(path, mountpoint.get_mount_device(path), keeps_directory=True), descriptor
        except (OSError, AdmissionError, UsageError) as error:
            point, descriptor = mountpoint.create_mount(None, is_read_only)
            print_notice(f"{version.label} is at {point.directory}, a path that no later run has: {error}")
            return point, descriptor

    def _probe_namespace(self) -> None:
        self._enter_namespace()
        mountpoint.mount_directly(self._parent, is_read_only=True)

    def _enter_namespace(self) -> None:
        self._lock_parent()
        enter_mount_namespace()
        if not (self._is_nested and os.path.ismount(self._parent)):
            # Outside the run, its paths are then absent instead of empty.
            mount_file_system("tmpfs", self._parent, MS_NOSUID | MS_NODEV, "mode=700,size=4k")

    def _lock_parent(self) -> None:
        """Create the parent directory, and keep cleaners of /tmp from it until this process exits."""
        os.makedirs(self._parent, 0o700, exist_ok=True)
        descriptor = os.open(self._parent, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        status = os.fstat(descriptor)
        if status.st_uid != os.geteuid() or status.st_mode & 0o022:
            os.close(descriptor)
            raise PermissionError(f"another user can change {self._parent}")
        fcntl.flock(descriptor, fcntl.LOCK_SH)  # systemd-tmpfiles skips a locked directory.
        os.utime(descriptor)

    def _reserve_visible_path(self, path: str) -> None:
        """Lock `path` until this process exits, and remove the mounts of runs that were killed."""
        self._lock_parent()
        if not self._set_lock(path, fcntl.LOCK_EX):
            raise UsageError(f"another run is using {path}, and this run has no mount namespace")
        for directory in mountpoint.list_mounts().keys() - self._own_paths:
            # The lock comes first, since a request to the mount of a suspended run would block.
            if os.path.dirname(directory) == self._parent and self._set_lock(directory, fcntl.LOCK_EX):
                if mountpoint.is_stale(directory):
                    mountpoint.remove_mount(directory)
                if directory != path:
                    self._set_lock(directory, fcntl.LOCK_UN)
        self._own_paths.add(path)

    def _set_lock(self, path: str, operation: int) -> bool:
        """Each path has a byte of one lock file. Return False if another process has locked it."""
        if self._lock_descriptor is None:
            self._lock_descriptor = os.open(f"{self._parent}/.lock", os.O_WRONLY | os.O_CREAT, 0o600)
        with contextlib.suppress(BlockingIOError):
            operation |= 0 if operation == fcntl.LOCK_UN else fcntl.LOCK_NB
            fcntl.lockf(self._lock_descriptor, operation, 1, zlib.crc32(os.fsencode(path)))
            return True
        return False
