"""Names the background processes for which a run's mount server keeps an output directory locked."""

import contextlib
import os

from pinch.common.system.procfs import read_descriptor_device, read_descriptor_flags, read_descriptor_links
from pinch.worker.mount.mountpoint import get_mount_device
from pinch.worker.mount.processes import describe_processes, iterate_pids
from pinch.worker.mount.snapshot import STATE_DIRECTORY_NAME


def record_lock_holder(lock_descriptor: int, mount_directory: str) -> None:
    """Write this process's ID and `mount_directory` to the lock file. Only messages depend on them."""
    with contextlib.suppress(OSError):
        os.pwrite(lock_descriptor, os.fsencode(f"{os.getpid()}\0{mount_directory}\0"), 0)


def has_writable_file(pid: int, directory: str, device: str | None) -> bool:
    """Whether `pid` has a file open for writing in the mount on `directory`.

    A deleted local file, or a file in another mount namespace, can have such a path too. `device` is that of
    the mount, or None if this process's namespace lacks it.
    """
    return any(
        link.startswith(f"{directory}/")
        and read_descriptor_flags(pid, descriptor) & os.O_ACCMODE
        and (device is None or read_descriptor_device(pid, descriptor) in (None, device))
        for descriptor, link in read_descriptor_links(pid).items()
    )


def find_late_writers(output_directory: str) -> list[int]:
    """Return no IDs if the recorded holder has released the lock, or is on another machine."""
    lock_path = f"{output_directory}/{STATE_DIRECTORY_NAME}/lock"
    with contextlib.suppress(OSError, ValueError), open(lock_path, "rb") as file:
        holder_pid, mount_directory, *_ = os.fsdecode(file.read()).split("\0")
        if lock_path in read_descriptor_links(int(holder_pid)).values():
            device = get_mount_device(mount_directory)
            return sorted(pid for pid in iterate_pids() if has_writable_file(pid, mount_directory, device))
    return []


def describe_lock_conflict(output_directory: str) -> str:
    """Return the cause and the remedy for a refused lock of `output_directory`."""
    if pids := find_late_writers(output_directory):
        return (
            f"the output directory {output_directory} is in use by background processes of an earlier run, "
            f"which have files open for writing there: {describe_processes(pids)}. "
            f"Wait for their exit, or end them with `kill {' '.join(map(str, pids))}`"
        )
    return (
        f"the output directory {output_directory} is in use by a run, a mount or a save, or by a run's "
        "background processes that write there. Wait for their exit, or end them"
    )
