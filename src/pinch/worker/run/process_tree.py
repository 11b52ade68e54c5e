"""Lists, inspects and kills the descendants of a subreaper."""

import os
import signal
import time
from collections.abc import Callable

from pinch.common.errors import AdmissionError
from pinch.common.system.procfs import (
    list_children,
    list_threads,
    read_process_file,
    read_process_status,
    read_thread_state,
)
from pinch.worker.ipc.messages import KilledProcess

STOP_TIMEOUT_SECONDS = 1  # A process in an uninterruptible system call stops only after it.
POLL_SECONDS = 0.001
MAX_NAMED_COUNT = 20
# Its tasks are no descendants. It kills them at SIGTERM and then exits, whereas SIGKILL would leave them.
STEP_LAUNCHER_NAME = "srun"
STEP_END_TIMEOUT_SECONDS = 10


def check_procfs() -> None:
    if not os.path.exists("/proc/self") or os.readlink("/proc/self") != str(os.getpid()):
        raise AdmissionError(
            "/proc does not show this PID namespace, so the run could not find its processes: "
            "mount it, as `unshare --mount-proc` does"
        )


def get_process_name(pid: int) -> str:
    return read_process_file(pid, "comm").removesuffix(b"\n").decode(errors="backslashreplace")


def describe_processes(processes: list[KilledProcess]) -> str:
    text = ", ".join(f"{process.pid} ({process.name})" for process in processes[:MAX_NAMED_COUNT])
    return text + ", ..." * (len(processes) > MAX_NAMED_COUNT)


def send_signal(pid: int, number: int) -> bool:
    """Return False if the process belongs to another user."""
    try:
        os.kill(pid, number)
    except PermissionError:
        return False
    except ProcessLookupError:
        pass
    return True


def stop_trees(root_pids: list[int]) -> list[int]:
    """Stop these processes and their descendants, and return them, each parent before its children."""
    pids: list[int] = []
    deadline, generation = time.monotonic() + STOP_TIMEOUT_SECONDS, root_pids
    while generation:
        pids += generation
        for pid in [pid for pid in generation if send_signal(pid, signal.SIGSTOP)]:
            while time.monotonic() < deadline and not all(
                read_thread_state(thread_id) in (b"T", b"t", b"Z", b"X", b"")
                for thread_id in list_threads(pid)
            ):
                time.sleep(POLL_SECONDS)
        generation = [child for pid in generation for child in list_children(pid)]
    return pids


def end_job_steps(pids: list[int]) -> None:
    """Let each STEP_LAUNCHER_NAME among these stopped processes end its tasks."""
    launcher_pids = [pid for pid in pids if get_process_name(pid) == STEP_LAUNCHER_NAME]
    for pid in launcher_pids:
        send_signal(pid, signal.SIGTERM)
        send_signal(pid, signal.SIGCONT)
    deadline = time.monotonic() + STEP_END_TIMEOUT_SECONDS
    while time.monotonic() < deadline and any(read_process_status(pid).is_running for pid in launcher_pids):
        time.sleep(10 * POLL_SECONDS)


def kill_children(
    excluded_pids: set[int],
    inspect_process: Callable[[int], KilledProcess],
    on_kill: Callable[[], None] = lambda: None,
) -> list[KilledProcess]:
    """Kill and reap this subreaper's descendants, except below `excluded_pids`. Return the running ones.

    All are stopped first, so that none acts on the end of another's pipe. `on_kill` precedes each wait.
    """
    processes: dict[int, KilledProcess] = {}
    excluded_pids = set(excluded_pids)
    while children := [pid for pid in list_children(os.getpid()) if pid not in excluded_pids]:
        pids = stop_trees(children)
        for pid in pids:
            if pid not in processes and read_process_status(pid).is_running:
                processes[pid] = inspect_process(pid)
        end_job_steps(pids)
        for pid in reversed(pids):  # A parent's death would continue its orphaned process groups.
            if not send_signal(pid, signal.SIGKILL) and pid in processes:
                processes[pid].has_survived = True
                excluded_pids.add(pid)
        on_kill()
        for pid in set(children) - excluded_pids:
            os.waitpid(pid, 0)
    return list(processes.values())
