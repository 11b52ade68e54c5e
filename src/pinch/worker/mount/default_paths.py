"""Mounts a run's versions on paths that name their content (journal/stable-paths.md).

All of the user's processes can read such a path, since a run may pass it to one that it has not started.
"""

import contextlib
import functools
import os
import re
import time
from collections.abc import Iterator

from pinch.common.config import is_switch_on
from pinch.common.errors import AdmissionError, UnavailableError, UsageError
from pinch.common.system.linux import MS_NODEV, MS_NOSUID, MS_RDONLY, mount_file_system
from pinch.common.system.notices import print_notice
from pinch.model.protocol import Version
from pinch.worker.mount import mountpoint
from pinch.worker.mount.mountpoint import NAMESPACE_VARIABLE, MountDescriptors, MountPoint
from pinch.worker.mount.namespace import enter_mount_namespace, succeeds_in_fork
from pinch.worker.mount.path_locks import NUMBER_PREFIX, POLL_SECONDS, PathLocks, get_socket_path
from pinch.worker.mount.processes import read_start_time
from pinch.worker.mount.shared_connection import join_connection, remove_unless_shared, share_connection

DIGEST_PREFIX_LENGTH = 12
NAMESPACE_SUFFIX = "-namespace"
# The first name is the symlink: `find` and `tar` do not follow one that is their argument.
VERSION_LINK_NAME, MOUNT_NAME = "mount", "data"
NAMESPACE_MOUNT_NAME = f"{VERSION_LINK_NAME}/{MOUNT_NAME}"
# They are fixed, so that a run can redirect the temporary paths of runs that start after it.
TEMPORARY_LINK_NAMES = tuple(map(str, range(1, 257)))
TEMPORARY_NAMESPACE_PATTERN = re.compile(r"(.+-v\d+-[0-9a-f]{12})-[0-9a-f]{8}" + re.escape(NAMESPACE_SUFFIX))
MS_REMOUNT = 32
LOST_SERVER_SECONDS = 3
TRANSITION_TIMEOUT_SECONDS = 300  # For another run's start, or its end with the sync of its output.


@contextlib.contextmanager
def cover_directory(directory: str) -> Iterator[None]:
    """Mount a tmpfs, which is read-only after the block: a file that is written there would vanish."""
    mount_file_system("tmpfs", directory, MS_NOSUID | MS_NODEV, "mode=700,size=4k")
    yield
    mount_file_system("tmpfs", directory, MS_REMOUNT | MS_RDONLY | MS_NOSUID | MS_NODEV)


def replace_link(link: str, target: str) -> None:
    """Atomically create the symlink `link`, or make it lead to `target`."""
    if not os.path.islink(link) or os.readlink(link) != target:
        os.symlink(target, temporary_link := f"{link}.{os.urandom(4).hex()}")
        os.replace(temporary_link, link)


def read_socket_time(version_path: str) -> int | None:
    """Each mount on `version_path` binds a new socket, whereas the kernel reuses device numbers."""
    with contextlib.suppress(FileNotFoundError):
        return os.stat(get_socket_path(version_path)).st_mtime_ns
    return None


def iterate_temporary_paths(version_directory: str, is_nested: bool) -> Iterator[str]:
    """Yield candidates for a run in a namespace: those in `version_directory`, and then unique ones.

    A random order seldom gives a stored path to another run, whose changes an outside worker would see.
    """
    for name in () if is_nested else sorted(TEMPORARY_LINK_NAMES, key=lambda _: os.urandom(4)):
        yield f"{version_directory}/{name}/{MOUNT_NAME}"
    prefix = version_directory.removesuffix(NAMESPACE_SUFFIX)
    while True:
        yield f"{prefix}-{os.urandom(4).hex()}{NAMESPACE_SUFFIX}/{NAMESPACE_MOUNT_NAME}"


class DefaultPaths:
    def __init__(self, agent_address: str) -> None:
        self._agent_address = agent_address
        self._own_paths: set[str] = set()
        self._has_namespace = False
        self._tokens: dict[str, bytes] = {}  # By the path of each mount on which this run depends.
        # The device number and the socket's time of those that were mounted in this mount namespace.
        self._joined_mounts: dict[str, tuple[str, int | None]] = {}

    @functools.cached_property
    def _locks(self) -> PathLocks:
        return PathLocks()

    def enter_namespace(self) -> bool:
        """Move this process to a mount namespace in which it may mount. Return False if there is none.

        Only a mount server that is forked afterwards can serve a mount in it.
        """
        if not (is_switch_on(NAMESPACE_VARIABLE) and succeeds_in_fork(self._probe_namespace)):
            return False
        try:
            self._remove_stale_links()
            enter_mount_namespace()
        except OSError as error:
            raise AdmissionError(f"cannot create the run's mount namespace: {error}") from None
        self._has_namespace = True
        return True

    def create_mount(
        self, version: Version, is_read_only: bool, server_pid: int
    ) -> tuple[MountPoint, MountDescriptors]:
        name = f"{version.label.replace('@', NUMBER_PREFIX)}-{version.manifest_digest[:DIGEST_PREFIX_LENGTH]}"
        if self._has_namespace:
            try:
                return self._mount_in_namespace(version.label, name, is_read_only, server_pid)
            except OSError as error:
                raise AdmissionError(f"cannot mount {version.label} in a namespace: {error}") from None
        try:
            self._remove_stale_mounts()
            return self._mount_visibly(f"{self._locks.parent}/{name}", is_read_only, version.label)
        except (OSError, AdmissionError, UsageError) as error:
            point, descriptors = mountpoint.open_mount(None, is_read_only, version.label)
            print_notice(f"{version.label} is at {point.directory}, a path that no later run has: {error}")
            return point, descriptors

    def remove_failed_mount(self, point: MountPoint) -> None:
        """Call this after the failure of the server of one of this run's mounts."""
        if point.directory in self._own_paths:
            remove_unless_shared(self._locks, point)
        else:
            point.remove()

    def find_unmount_failure(self) -> str | None:
        """Call this before `Mount.detach`, while this run's servers hold the joined connections."""
        for path, (device, socket_time) in self._joined_mounts.items():
            # A cleaner of /tmp may have removed the socket.
            if mountpoint.get_mount_device(path) != device or read_socket_time(path) not in (
                socket_time,
                None,
            ):
                return (
                    f"the analysis may have followed a stored path to {path}, but it was unmounted. "
                    "Repeat this run"
                )
        return None

    def find_failure(self) -> str | None:
        """Return why this run's result may contain another run's changes, or the errors of its mount."""
        for path, token in self._tokens.items():
            if self._locks.read_token(path) != token:
                return (
                    f"a process outside any run, such as a standing dask worker, has read under {path}, "
                    "where it got another run's changes. It may have worked for this run. Repeat this run "
                    "after that run has ended, and restart that process, which frees the path. Before "
                    "Linux 6.9, the kill of that path's server during a request has the same effect"
                )
        for path in self._list_server_records():
            pid, start_time = map(int, os.path.basename(path).split("-"))
            if read_start_time(pid) != start_time and os.path.exists(path):
                return (
                    "the analysis followed a stored path into the mount of another run, whose server "
                    "was then killed, so reads may have failed. Repeat this run"
                )
        return None

    def release_paths(self) -> None:
        """Call this at the run's end. A paused pager can delay this process's exit for any time."""
        for path in self._own_paths:
            self._locks.release_path(path)
        for path in self._tokens:
            self._locks.unlock_dependents(path)
        for path in self._list_server_records():
            with contextlib.suppress(OSError):
                os.unlink(path)
                os.rmdir(os.path.dirname(path))

    def _list_server_records(self) -> list[str]:
        with contextlib.suppress(OSError):
            if self._own_paths:
                directory = self._locks.get_servers_directory(self._agent_address)
                return [f"{directory}/{name}" for name in os.listdir(directory)]
        return []

    def _mount_visibly(
        self, version_path: str, is_read_only: bool, label: str
    ) -> tuple[MountPoint, MountDescriptors]:
        path = version_path
        if not self._reserve_or_retain_path(path):
            while os.path.lexists(path := f"{version_path}-{os.urandom(4).hex()}") or not self._reserve_path(
                path
            ):
                pass
        try:
            with contextlib.ExitStack() as cleanup:
                if path != version_path:
                    cleanup.callback(os.close, peer := join_connection(self._locks, version_path, label))
                else:  # A kill must not leave the previous mount's listener beside the new mount.
                    with contextlib.suppress(FileNotFoundError):
                        os.unlink(get_socket_path(path))
                point, descriptors = mountpoint.open_mount(path, is_read_only, label)
                cleanup.callback(point.remove)
                cleanup.callback(descriptors.close)
                shared = (peer,) if path != version_path else share_connection(point, descriptors)[2:]
                cleanup.pop_all()
        except (OSError, AdmissionError, UsageError):
            with contextlib.suppress(OSError):
                os.rmdir(path)
            self._locks.release_path(path)
            raise
        finally:
            self._locks.unlock_dependents(path)
        if path != version_path:
            if device := mountpoint.get_mount_device(version_path):
                self._joined_mounts[version_path] = device, read_socket_time(version_path)
            print_notice(f"{label} is at {path}, since another run is using {version_path}")
        # An empty directory would pass for the version.
        return point._replace(keeps_directory=False), descriptors._replace(shared=shared)

    def _mount_in_namespace(
        self, label: str, name: str, is_read_only: bool, server_pid: int
    ) -> tuple[MountPoint, MountDescriptors]:
        """Outside the namespace, the parent is a symlink that leads into it. Inside, a tmpfs covers that."""
        version_directory = f"{self._locks.parent}/{name}{NAMESPACE_SUFFIX}"
        path = stable_path = f"{version_directory}/{NAMESPACE_MOUNT_NAME}"
        is_nested = os.path.ismount(version_directory)  # The enclosing run's paths must keep their content.
        if is_nested or not self._reserve_or_retain_path(path):
            path = next(filter(self._reserve_path, iterate_temporary_paths(version_directory, is_nested)))
            print_notice(f"{label} is at {path}, since another run is using {stable_path}")
        os.makedirs(directory := os.path.dirname(link := os.path.dirname(path)), 0o700, exist_ok=True)
        replace_link(link, f"/proc/{server_pid}/root{link}")
        with contextlib.ExitStack() as covers:
            covers.enter_context(cover_directory(directory))
            os.makedirs(path, 0o700)
            if not is_nested:  # Outside, the other runs' symlinks lead into sibling namespaces.
                if directory != version_directory:
                    os.makedirs(version_directory, 0o700, exist_ok=True)
                    covers.enter_context(cover_directory(version_directory))
                target = os.path.relpath(link, version_directory)
                for link_name in {VERSION_LINK_NAME, *TEMPORARY_LINK_NAMES} - {target}:
                    os.symlink(target, f"{version_directory}/{link_name}")
        descriptor = mountpoint.mount_directly(path, is_read_only, label)
        point = MountPoint(path, mountpoint.get_mount_device(path), keeps_directory=True)
        return point, MountDescriptors(descriptor)

    def _probe_namespace(self) -> None:
        parent = self._locks.parent
        enter_mount_namespace()
        mountpoint.mount_directly(parent, is_read_only=True, label="pinch")

    def _reserve_or_retain_path(self, path: str) -> bool:
        """Return False if another run's mount is at `path`. It then stays until this process exits.

        The analysis may follow a stored path there, and libraries take an absent file for fill values.
        """
        start_time = time.monotonic()
        while not self._reserve_path(path):
            waited_seconds = time.monotonic() - start_time
            if self._locks.add_dependent(path):
                if self._locks.has_server(path) or self._has_lost_server(path, waited_seconds):
                    self._tokens[path] = self._locks.read_token(path)
                    return False
                self._locks.unlock_dependents(path)
            if waited_seconds > TRANSITION_TIMEOUT_SECONDS:
                raise UnavailableError(
                    f"another run has been mounting or unmounting {path} for {TRANSITION_TIMEOUT_SECONDS} s. "
                    "Resume or end that run, or pass --mount-path"
                )
            time.sleep(POLL_SECONDS)
        return True

    def _has_lost_server(self, path: str, waited_seconds: float) -> bool:
        """Whether the server of `path` was killed, as opposed to one that starts or has ended."""
        if mountpoint.is_mounted(path) and mountpoint.is_stale(path):
            return True
        return waited_seconds > LOST_SERVER_SECONDS and (
            self._has_namespace or self._locks.has_dependents(path)
        )

    def _reserve_path(self, path: str) -> bool:
        """Outside a namespace, this also takes the dependents' lock, which the caller holds for the mount."""
        locks = self._locks
        if not locks.reserve_path(path):
            return False
        if self._has_namespace:  # Removing the directory would unmount it in the namespace of that server.
            is_free = not locks.has_server(path)
        elif not locks.has_server(path):  # A dependent's server replaces a killed one.
            is_free = locks.exclude_dependents(path)
        else:  # The lock keeps that server from removing the new mount. Dependents hold the old connection.
            is_free = (
                not locks.has_dependents(path)
                and locks.add_dependent(path)
                and mountpoint.is_mounted(path)
                and mountpoint.is_replaceable(path)
                and locks.exclude_dependents(path)
            )
        if is_free:
            self._own_paths.add(path)
        else:
            locks.unlock_dependents(path)
            locks.release_path(path)
        return is_free

    def _remove_stale_mounts(self) -> None:
        """Remove the mounts of runs that were killed."""
        for path in mountpoint.list_mounts().keys() - self._own_paths:
            # The locks come first, since a request to the mount of a suspended run would block.
            if os.path.dirname(path) == self._locks.parent and self._locks.lock_for_cleanup(path):
                with self._locks.lock_joins(path):
                    if not self._locks.has_server(path) and mountpoint.is_stale(path):
                        mountpoint.remove_mount(path)
                self._locks.release_path(path)

    def _remove_stale_links(self) -> None:
        """An ended run may have stored its temporary path, which therefore leads to the version's."""
        for name in os.listdir(self._locks.parent):
            directory = f"{self._locks.parent}/{name}"
            if match := TEMPORARY_NAMESPACE_PATTERN.fullmatch(name):
                target = f"../{match[1]}{NAMESPACE_SUFFIX}/{VERSION_LINK_NAME}"
                self._replace_stale_link(f"{directory}/{VERSION_LINK_NAME}", target)
            elif name.endswith(NAMESPACE_SUFFIX):
                with contextlib.suppress(OSError):  # Another run has removed it.
                    for link_name in filter(str.isdigit, os.listdir(directory)):
                        self._replace_stale_link(f"{directory}/{link_name}", VERSION_LINK_NAME)
                self._replace_stale_link(f"{directory}/{VERSION_LINK_NAME}", None)

    def _replace_stale_link(self, link: str, target: str | None) -> None:
        """Without `target`, remove `link`, and its directory if that is then empty."""
        if self._locks.lock_for_cleanup(path := f"{link}/{MOUNT_NAME}"):
            if not (self._locks.has_server(path) or self._locks.has_dependents(path)):
                with contextlib.suppress(OSError):
                    if target:
                        replace_link(link, target)
                    else:
                        os.unlink(link)
                        os.rmdir(os.path.dirname(link))
            self._locks.release_path(path)
