"""Finds a file of a run's output that a process has open for writing.

The run's processes may be stopped, and one may be a FUSE server, so nothing here waits for such a server.
"""

import contextlib
import functools
import os
import re
import stat
from collections.abc import Iterator

from pinch.common.system.linux import read_file_identity
from pinch.common.system.procfs import read_descriptor_flags, read_process_file
from pinch.worker.mount.mountpoint import list_mounts


def iterate_written_files(pid: int) -> Iterator[tuple[str, int, int]]:
    """Yield the path, device and inode of each. Raises PermissionError if `pid` cannot be inspected."""
    # The files of a process whose first thread has exited are listed only under the other threads.
    thread_id = next((int(name) for name in os.listdir(f"/proc/{pid}/task") if int(name) != pid), pid)
    for name in os.listdir(f"/proc/{thread_id}/fd"):
        link = f"/proc/{thread_id}/fd/{name}"
        with contextlib.suppress(FileNotFoundError):
            path = os.readlink(link)
            if path.startswith("/") and read_descriptor_flags(thread_id, int(name)) & os.O_ACCMODE:
                try:
                    file_type, device, inode = read_file_identity(link, follows_symlink=True)
                except OSError:  # Its file system has failed.
                    yield path, 0, 0
                else:
                    if stat.S_ISREG(file_type):
                        yield path, device, inode
    with open(f"/proc/{thread_id}/maps", "rb") as file:
        for fields in (line.rstrip(b"\n").split(maxsplit=5) for line in file):
            if len(fields) == 6 and fields[1][1::2] == b"ws":  # Writable and shared.
                major, minor = (int(number, 16) for number in fields[3].split(b":"))
                yield os.fsdecode(fields[5]), os.makedev(major, minor), int(fields[4])


class OutputFiles:
    """A container can have them under another path, so they are recognized by device and inode too."""

    def __init__(
        self, mount_directories: list[str], results_directory: str, results_placeholder: str
    ) -> None:
        self._mount_directories = mount_directories
        self._results_directory = results_directory
        self._results_paths = {results_directory, results_placeholder}

    def has_results_argument(self, pid: int) -> bool:
        arguments = os.fsdecode(read_process_file(pid, "cmdline"))
        return any(re.search(rf"{re.escape(path)}(?![\w.-])", arguments) for path in self._results_paths)

    def clear_cache(self) -> None:
        """Call this if the run may have created files since the last `find_written_file`."""
        vars(self).pop("_results", None)

    def find_written_file(self, pid: int) -> str | None:
        """Return its path. Raises PermissionError if `pid` cannot be inspected."""
        prefixes = tuple(f"{path}/" for path in (*self._mount_directories, self._results_directory))
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
            for path, device, inode in iterate_written_files(pid):
                if path.startswith(prefixes) or device in self._devices or (device, inode) in self._results:
                    return path.encode(errors="backslashreplace").decode()
        return None

    @functools.cached_property
    def _devices(self) -> set[int]:
        devices = filter(None, map(list_mounts().get, self._mount_directories))
        return {os.makedev(*map(int, device.split(":"))) for device in devices}

    @functools.cached_property
    def _results(self) -> set[tuple[int, int]]:
        """The search enters no mount below the directory."""
        files: set[tuple[int, int]] = set()
        paths, root_device = [self._results_directory], None
        while paths:
            with contextlib.suppress(OSError):
                file_type, device, inode = read_file_identity(path := paths.pop(), follows_symlink=False)
                root_device = root_device or device
                if stat.S_ISREG(file_type):
                    files.add((device, inode))
                elif stat.S_ISDIR(file_type) and device == root_device:
                    paths += (f"{path}/{name}" for name in os.listdir(path))
        return files
