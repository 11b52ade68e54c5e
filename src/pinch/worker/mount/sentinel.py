"""Detects a process outside a run that uses the run's path (journal/private-mounts.md).

Outside the run's namespace, the parent of that path is a *sentinel*: a symlink to itself. A lookup through it
fails with ELOOP, and updates its atime. Its mtime is in the future, so that holds with `relatime` too.
`readlink` also updates the atime, so this module calls only `lstat` on a sentinel.
"""

import contextlib
import os
import stat
import time
import zlib

from pinch.common.errors import AdmissionError
from pinch.worker.ipc.mount_root import MOUNT_ROOT_VARIABLE

FALLBACK_ROOT = "/dev/shm"
FUTURE_MTIME_SECONDS = 1 << 33  # A file system with a smaller range uses its maximum.
CLOCK_TICK_SECONDS = 0.02  # An upper bound on the resolution of file times.
# A recursive walk cannot find the entries, whose lookup would fail runs. Any user can reach a sentinel.
UNLISTABLE_MODE = 0o311


def create_own_directory(path: str, mode: int = UNLISTABLE_MODE) -> None:
    """Raises OSError if another user owns it or can write to it."""
    os.makedirs(path, mode, exist_ok=True)
    status = os.lstat(path)
    if not stat.S_ISDIR(status.st_mode) or status.st_uid != os.geteuid() or status.st_mode & 0o022:
        raise PermissionError(f"{path} is not a directory that only user {os.geteuid()} can change")
    if stat.S_IMODE(status.st_mode) != mode:
        os.chmod(path, mode)


def records_lookups(directory: str) -> bool:
    """Test a private sentinel. It fails on a `noatime` mount, and if times have only whole seconds."""
    path = f"{directory}/probe-{os.urandom(8).hex()}"
    os.symlink(os.path.basename(path), path)
    try:
        # Of the conditions of `relatime`, an atime after the ctime leaves only that on the mtime.
        os.utime(path, (time.time() + 3600, FUTURE_MTIME_SECONDS), follow_symlinks=False)
        earlier_atime_ns = os.lstat(path).st_atime_ns
        os.path.exists(f"{path}/name")
        atime_ns = os.lstat(path).st_atime_ns
    finally:
        os.unlink(path)
    return atime_ns != earlier_atime_ns and atime_ns % 10**9 != 0


def plan_links(path: str) -> dict[str, str]:
    """Return the target of each symlink that a sentinel at `path` consists of, the last one first."""
    directory, name = os.path.split(path)
    if records_lookups(directory):
        return {path: name}
    create_own_directory(fallback_directory := f"{FALLBACK_ROOT}/pinch-{os.geteuid()}")
    if not records_lookups(fallback_directory):
        raise AdmissionError(
            f"neither {directory} nor {FALLBACK_ROOT} records access times, so a run cannot detect an "
            f"outside use of its path: set {MOUNT_ROOT_VARIABLE} to a directory on a file system without "
            "`noatime`, or pass --mount-path"
        )
    name = f"{os.path.basename(directory)}-{zlib.crc32(os.fsencode(directory)):08x}"
    return {f"{fallback_directory}/{name}": name, path: f"{fallback_directory}/{name}"}


def is_link_intact(path: str, target: str) -> bool:
    with contextlib.suppress(FileNotFoundError):
        status = os.lstat(path)
        has_target = stat.S_ISLNK(status.st_mode) and status.st_size == len(os.fsencode(target))
        return has_target and status.st_mtime > time.time() + 3600
    return False


def replace_link(path: str, target: str) -> None:
    os.symlink(target, new_path := f"{path}-{os.urandom(8).hex()}")
    os.utime(new_path, (0, FUTURE_MTIME_SECONDS), follow_symlinks=False)
    os.replace(new_path, path)


class Sentinel:
    """Watches the symlinks of `plan_links`, also after a mount has covered them."""

    def __init__(self, link_paths: list[str], mount_path: str) -> None:
        self._mount_path = mount_path
        for path in link_paths:  # overlayfs updates the atime only of a file that it has copied up.
            os.chown(path, -1, -1, follow_symlinks=False)
        descriptors = [os.open(path, os.O_PATH | os.O_NOFOLLOW) for path in link_paths]
        self._atimes_ns = {descriptor: os.fstat(descriptor).st_atime_ns for descriptor in descriptors}
        if abs(time.time() - max(self._atimes_ns.values()) / 10**9) < CLOCK_TICK_SECONDS:
            time.sleep(CLOCK_TICK_SECONDS)  # A lookup in the same tick would leave the atime as it is.

    def find_outside_use(self) -> str | None:
        for descriptor, atime_ns in self._atimes_ns.items():
            status = os.fstat(descriptor)
            if not status.st_nlink:
                event = f"removed the symlink that protects {self._mount_path}"
                event += f" at {format_time(status.st_ctime)}, so a use of that path may be undetected"
            elif status.st_atime_ns != atime_ns:
                event = f"used {self._mount_path} at {format_time(status.st_atime)}, and found no files"
            else:
                continue
            return (
                f"a process outside the run {event}. If such a process has worked for this run, the result "
                "may be wrong: start it inside the run, or pass --mount-path DIRECTORY"
            )
        return None


def format_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(unix_time))
