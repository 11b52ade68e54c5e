"""Refuses a visible mount while a process still has a file of an earlier mount of that directory.

A standing worker that keeps open files by path would use that one instead. It gives errors, which
`np.fromfile` and `glob` swallow, or another version's bytes.
"""

import contextlib
import os
import select
import zlib
from collections.abc import Iterator

from pinch.common.errors import AdmissionError, UsageError
from pinch.common.system.procfs import read_descriptor_links, read_process_file
from pinch.worker.ipc.mount_root import get_parent_directory
from pinch.worker.mount.processes import describe_processes, iterate_pids
from pinch.worker.mount.version_paths import create_parent_directory


class MountRecord:
    """An empty file whose name has a mount's directory and ID. It stays while the mount may have holders."""

    def __init__(self, directory: str, allows_served_holders: bool) -> None:
        """Call this after mounting. Raises UsageError.

        With `allows_served_holders`, only a file whose server has exited counts.
        """
        self._path: str | None = None
        try:
            create_parent_directory()
            # Only root can list the parent directory itself.
            os.makedirs(parent := f"{get_parent_directory()}/.mounts", 0o700, exist_ok=True)
            names = os.listdir(parent)
        except (OSError, AdmissionError):  # A --mount-path is the remedy for an unusable mount root.
            return
        prefix = f".mount-{zlib.crc32(os.fsencode(directory)):08x}-"
        paths = {f"{parent}/{name}": int(name.split("-")[2]) for name in names if name.startswith(prefix)}
        holders = list(iterate_holders(set(paths.values()))) if paths else []
        if pids := {pid for pid, link in holders if not (allows_served_holders and is_served(link))}:
            raise UsageError(
                f"these processes still have a file or their working directory in an earlier mount of "
                f"{directory}, and would read that instead: {describe_processes(sorted(pids))}. Restart them "
                "or use another directory. For workers that keep files open between runs, use `pinch mount`"
            )
        for path in () if holders else paths:
            with contextlib.suppress(OSError):
                os.unlink(path)
        self._mount_id = read_path_mount_id(directory)
        self._path = f"{parent}/{prefix}{self._mount_id}-{os.urandom(4).hex()}"
        with contextlib.suppress(OSError):
            os.close(os.open(self._path, os.O_WRONLY | os.O_CREAT, 0o600))

    def remove_if_unused(self, connection: int | None) -> None:
        """Call this after the unmount, with the descriptor of /dev/fuse unless `umount -f` may have ended it.

        The kernel ends that connection once no process holds the mount, which saves the search.
        """
        poller = select.poll()
        if connection is not None:
            poller.register(connection, select.POLLERR)
        is_ended = [events for _, events in poller.poll(0)] == [select.POLLERR]
        if self._path and (is_ended or not any(iterate_holders({self._mount_id}))):
            with contextlib.suppress(OSError):
                os.unlink(self._path)


def iterate_holders(mount_ids: set[int]) -> Iterator[tuple[int, str]]:
    """Yield the process ID and the link in /proc of each file in a detached mount with one of `mount_ids`."""
    for pid in iterate_pids():
        links = {
            f"/proc/{pid}/fd/{descriptor}": read_mount_id(pid, descriptor)
            for descriptor, target in read_descriptor_links(pid).items()
            if target.startswith("/")
        }
        links[f"/proc/{pid}/cwd"] = read_path_mount_id(f"/proc/{pid}/cwd")
        for link, mount_id in links.items():
            # Once a mount has no holder, a new one gets its ID.
            if mount_id in mount_ids and not is_attached(pid, mount_id):
                yield pid, link


def is_attached(pid: int, mount_id: int) -> bool:
    mounts = read_process_file(pid, "mountinfo")
    return not mounts or b"\n%d " % mount_id in b"\n" + mounts


def read_mount_id(pid: int, descriptor: int) -> int:
    """Return -1 if the descriptor is closed. Unlike `stat`, this sends no request to a file system."""
    fields = read_process_file(pid, f"fdinfo/{descriptor}").partition(b"mnt_id:")[2].split()
    return int(fields[0]) if fields else -1


def read_path_mount_id(path: str) -> int:
    try:
        descriptor = os.open(path, os.O_PATH)
    except OSError:  # The process has exited, or belongs to another user.
        return -1
    try:
        return read_mount_id(os.getpid(), descriptor)
    finally:
        os.close(descriptor)


def is_served(link: str) -> bool:
    try:
        os.statvfs(link)
    except OSError as error:
        return isinstance(error, FileNotFoundError)  # It was closed meanwhile.
    return True
