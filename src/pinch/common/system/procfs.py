"""Reads of /proc."""

import io
import os
from collections.abc import Iterator
from typing import NamedTuple

from pinch.common.system.os_errors import suppress_system_errors

PF_FORKNOEXEC = 0x40


class ProcessStatus(NamedTuple):
    is_running: bool
    parent_pid: int
    is_fork: bool  # It has not called exec.
    start_ticks: int


def read_process_file(pid: int, name: str) -> bytes:
    """Return no bytes if the process has exited or belongs to another user."""
    # The builtin `open` is gone when the last finalizers run.
    with suppress_system_errors, io.FileIO(f"/proc/{pid}/{name}") as file:
        return file.read()
    return b""


def read_process_link(pid: int, name: str) -> str:
    """Return "" if the process has exited or belongs to another user."""
    with suppress_system_errors:
        return os.readlink(f"/proc/{pid}/{name}")
    return ""


def read_descriptor_links(pid: int) -> dict[int, str]:
    with suppress_system_errors:
        return {int(name): read_process_link(pid, f"fd/{name}") for name in os.listdir(f"/proc/{pid}/fd")}
    return {}


def read_descriptor_flags(pid: int, descriptor: int) -> int:
    """Return the flags of `open`, with the current O_CLOEXEC, or 0 if the descriptor is closed."""
    line = read_process_file(pid, f"fdinfo/{descriptor}").partition(b"flags:")[2].partition(b"\n")[0]
    return int(line or b"0", 8)


def read_descriptor_device(pid: int, descriptor: int) -> str | None:
    """Return the "major:minor" of the descriptor's mount, or None if the process's namespace lacks it.

    Unlike `stat`, this sends no request to a FUSE server.
    """
    mount_id = read_process_file(pid, f"fdinfo/{descriptor}").partition(b"mnt_id:")[2].split()[:1]
    with suppress_system_errors, open(f"/proc/{pid}/mountinfo", "rb") as mounts:
        return next(
            (fields[2].decode() for fields in map(bytes.split, mounts) if fields[:1] == mount_id), None
        )
    return None


def parse_process_status(data: bytes) -> ProcessStatus:
    """`data` is the content of /proc/PID/stat, or empty if the process is gone."""
    if not data:
        return ProcessStatus(False, 0, False, 0)
    fields = data.rpartition(b")")[2].split()
    is_running = fields[0] not in b"ZX" or int(fields[17]) > 1  # Other threads can outlive the first.
    return ProcessStatus(is_running, int(fields[1]), bool(int(fields[6]) & PF_FORKNOEXEC), int(fields[19]))


def read_process_status(pid: int) -> ProcessStatus:
    return parse_process_status(read_process_file(pid, "stat"))


def read_cpu_seconds(pid: int) -> float:
    """Return the user and system time of the process's threads, or 0 once it has been reaped."""
    fields = read_process_file(pid, "stat").rpartition(b")")[2].split()
    return sum(map(int, fields[11:13])) / os.sysconf("SC_CLK_TCK")


def read_thread_state(thread_id: int) -> bytes:
    """Return the letter that `ps` shows, or no bytes if the thread has exited."""
    return read_process_file(thread_id, "stat").rpartition(b") ")[2][:1]


def iterate_ancestor_pids(pid: int) -> Iterator[int]:
    while pid := read_process_status(pid).parent_pid:
        yield pid


def list_threads(pid: int) -> list[int]:
    with suppress_system_errors:
        return list(map(int, os.listdir(f"/proc/{pid}/task")))
    return []


def list_children(pid: int) -> list[int]:
    if not os.path.exists("/proc/thread-self/children"):  # The kernel lacks CONFIG_PROC_CHILDREN.
        pids = map(int, filter(str.isdigit, os.listdir("/proc")))
        return [item for item in pids if read_process_status(item).parent_pid == pid]
    files = (read_process_file(pid, f"task/{thread_id}/children") for thread_id in list_threads(pid))
    return [int(word) for content in files for word in content.split()]


def iterate_descendants(pid: int) -> Iterator[int]:
    """Omit processes that have exited."""
    pids = list_children(pid)
    while pids:
        if read_process_status(pid := pids.pop()).is_running:
            yield pid
        pids += list_children(pid)


def read_status_numbers(thread_id: int, name: bytes) -> list[int]:
    """Return one line of /proc/TID/status, or no numbers if the thread has exited."""
    line = read_process_file(thread_id, "status").partition(b"\n%b:" % name)[2].partition(b"\n")[0]
    return list(map(int, line.split()))


def read_initial_environment(pid: int) -> list[bytes]:
    """Return the NAME=VALUE entries of the last exec, or none if they are unreadable or overwritten.

    A process title overwrites the arguments and the environment that follows them. Its padding leaves entries
    without "=". Without padding, the kernel extends `cmdline` beyond arg_end, field 49 of `stat`.
    """
    entries = read_process_file(pid, "environ").removesuffix(b"\0").split(b"\0")
    argument_bytes = len(read_process_file(pid, "cmdline"))
    start, end = map(int, read_process_file(pid, "stat").rpartition(b")")[2].split()[45:47] or (0, 0))
    return entries if argument_bytes == end - start and all(b"=" in entry for entry in entries) else []


def has_same_image(pid: int, parent_pid: int) -> bool:
    """A fork has its parent's auxiliary vector. A Python program that has adopted an orphan has another."""
    return read_process_file(pid, "auxv") == read_process_file(parent_pid, "auxv")


def has_single_user_namespace() -> bool:
    """Whether this process's user namespace maps only one user ID, like that of a run without root."""
    return read_process_file(os.getpid(), "uid_map").split()[2:] == [b"1"]
