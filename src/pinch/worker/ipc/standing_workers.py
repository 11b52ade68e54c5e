"""The standing workers in a run. Their results go to other runs, which its exit status does not reach.

So while a run has one, its stalled reads wait. If it fails anyway, it is ended before a read returns.
"""

import contextlib
import os
import re
import signal

from pinch.common.system.procfs import (
    iterate_descendants,
    list_children,
    read_process_file,
)
from pinch.worker.ipc.supervisors import RUN_SUPERVISOR_NAME, TASK_SUPERVISOR_NAME, is_named

ON_FAILURE_VARIABLE = "PINCH_ON_FAILURE"
WAIT_ENTRY, EXIT_ENTRY = (f"{ON_FAILURE_VARIABLE}={choice}".encode() for choice in ("wait", "exit"))
# The program, or an interpreter's script or module, and its subcommand. A process title has spaces instead.
COMMAND_PATTERN = re.compile(
    rb"([^\0]*python[^\0/]*\0(-[WX]\0[^\0]*\0|-[^\0]*\0)*)?([^\0]*/|-m)?"
    rb"(dask[-\0 ]|distributed[./]cli[./]dask_)(worker|spec)(\.py)?([\0 ]|$)"
)


def list_run_pids(launcher_pid: int) -> list[int]:
    names = RUN_SUPERVISOR_NAME, TASK_SUPERVISOR_NAME
    supervisor_pids = (pid for pid in list_children(launcher_pid) if is_named(pid, *names))
    return [pid for supervisor_pid in supervisor_pids for pid in iterate_descendants(supervisor_pid)]


def has_entry(pid: int, entry: bytes) -> bool:
    return entry in read_process_file(pid, "environ").split(b"\0")


def is_standing_worker(pid: int) -> bool:
    return has_entry(pid, WAIT_ENTRY) or bool(COMMAND_PATTERN.match(read_process_file(pid, "cmdline")))


def has_waiting_worker(launcher_pid: int) -> bool:
    return any(
        is_standing_worker(pid) and not has_entry(pid, EXIT_ENTRY) for pid in list_run_pids(launcher_pid)
    )


def end_run_of_workers(launcher_pid: int) -> bool:
    """Kill the run's processes if one is a standing worker, and return whether that is so.

    Call this before a process of a failed run gets an error. If the caller is one of them, it dies last.
    """
    if not any(map(is_standing_worker, pids := list_run_pids(launcher_pid))):
        return False
    for pid in sorted(pids, key=lambda pid: pid == os.getpid()):
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)
    return True
