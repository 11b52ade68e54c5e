"""The descendants of a run's analysis, which may use its mount after the launcher has exited."""

import contextlib
import math
import os
import queue
import signal
import subprocess
import sys
import threading
import time

from pinch.common.system.linux import create_memory_file
from pinch.common.system.procfs import read_descriptor_links, read_process_file, read_process_status
from pinch.common.system.threads import try_start_thread
from pinch.worker.ipc.enclosing_run import RUNS_VARIABLE
from pinch.worker.ipc.memory_access import is_infrastructure
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.run_marker import has_run_marker
from pinch.worker.mount.processes import iterate_pids, read_start_time

EXEC_TIMEOUT_SECONDS, EXEC_POLL_SECONDS = 2, 0.002
RUN_ENVIRONMENT_NAME = "pinch-run-environment"
SCAN_TIMEOUT_SECONDS = 0.2
KILL_TIMEOUT_SECONDS = 2

_pending_pids: set[int] = set()  # A thread of this process is reading their environment.


class Descendants:
    def __init__(self, orphan_pids: list[int], agent_address: str) -> None:
        self._agent_address = agent_address
        self._start_times = {pid: read_start_time(pid) for pid in orphan_pids}

    def has_running_member(self) -> bool:
        """A process whose environment cannot be read yet counts, unless it is older than this server."""
        if self._start_times and not any(
            start_time is not None and read_start_time(pid) == start_time
            for pid, start_time in self._start_times.items()
        ):  # They may have forked before exiting.
            member_pids, blocked_pids = find_descendants(self._agent_address)
            server_start_time = read_start_time(os.getpid()) or 0
            start_times: dict[int, int | None] = {  # None makes the next call search again.
                pid: None for pid in blocked_pids if (read_start_time(pid) or math.inf) >= server_start_time
            }
            self._start_times = start_times | {pid: read_start_time(pid) for pid in member_pids}
        return bool(self._start_times)


def find_descendants(agent_address: str) -> tuple[list[int], list[int]]:
    """Return the run's processes, and those whose environment cannot be read yet.

    That read needs the process's mmap lock, which a stalled `mmap` of a FUSE file holds without a time limit.
    So threads do the scan, and another one continues it every SCAN_TIMEOUT_SECONDS.
    """
    pids, lock = iterate_pids(), threading.Lock()
    memberships: dict[int, bool | None] = {}
    outcomes: queue.SimpleQueue[Exception | None] = queue.SimpleQueue()

    def take_pid() -> int:
        """Return 0 at the end of the scan."""
        with lock:
            try:
                if pid := next(pids, 0):
                    memberships[pid] = None
                    return pid
                outcomes.put(None)
            except OSError as error:
                outcomes.put(error)
        return 0

    def scan_processes() -> None:
        while pid := take_pid():
            if has_run_marker(pid, agent_address):
                memberships[pid] = read_start_time(pid) is not None
            elif pid not in _pending_pids:
                _pending_pids.add(pid)
                try:
                    memberships[pid] = agent_address in read_agent_addresses(pid)
                finally:
                    _pending_pids.discard(pid)

    while True:
        if not try_start_thread(scan_processes):
            scan_processes()
        with contextlib.suppress(queue.Empty):
            if error := outcomes.get(timeout=SCAN_TIMEOUT_SECONDS):
                raise error
            break
    items = memberships.copy().items()
    return [pid for pid, is_member in items if is_member], [pid for pid, item in items if item is None]


def is_run_member(pid: int, agent_address: str) -> bool:
    """Whether the process has inherited the marker or the environment of the run with this agent."""
    if has_run_marker(pid, agent_address):
        return read_start_time(pid) is not None  # A zombie keeps its limits.
    return agent_address in read_agent_addresses(pid)


def read_environment(pid: int) -> bytes:
    """During `exec` it reads as empty, until the new address space has its start of code."""
    deadline = time.monotonic() + EXEC_TIMEOUT_SECONDS
    while not (environment := read_process_file(pid, "environ")):
        fields = read_process_file(pid, "stat").rpartition(b")")[2].split()  # 20 is vsize, 23 startcode.
        if not fields or fields[20] == b"0" or fields[23] != b"0" or time.monotonic() > deadline:
            return read_process_file(pid, "environ")
        time.sleep(EXEC_POLL_SECONDS)
    return environment


def publish_run_environment(environment: dict[str, str]) -> None:
    """Keep the variables that name the run and its mounts in a file of this process, the launcher.

    The analysis may clear its own environment, and the launcher's does not have them.
    """
    entries = (
        f"{name}={value}\0"
        for name, value in environment.items()
        if name in (RUNS_VARIABLE, AGENT_ADDRESS_VARIABLE) or name.startswith("PINCH_DATA")
    )
    with contextlib.suppress(OSError):  # `ulimit -f` may be 0.
        os.write(create_memory_file(RUN_ENVIRONMENT_NAME), os.fsencode("".join(entries)))


def read_inherited_environment(ancestor_pid: int) -> bytes:
    """Return the environment of the process, or that of its analysis if it is a launcher."""
    if is_infrastructure(ancestor_pid):
        for descriptor, link in read_descriptor_links(ancestor_pid).items():
            if link.startswith(f"/memfd:{RUN_ENVIRONMENT_NAME} "):
                return read_process_file(ancestor_pid, f"fd/{descriptor}")
    return read_environment(ancestor_pid)


def read_agent_addresses(pid: int) -> list[str]:
    """Return those of the runs from which the process descends, the outermost first."""
    return parse_agent_addresses(read_environment(pid))


def parse_agent_addresses(environment: bytes) -> list[str]:
    variables = dict(entry.partition(b"=")[::2] for entry in environment.split(b"\0"))
    values = (variables.get(name.encode(), b"") for name in (RUNS_VARIABLE, AGENT_ADDRESS_VARIABLE))
    return os.fsdecode(b" ".join(values)).split()


def add_children(pids: list[int]) -> set[int]:
    """Add the descendants of `pids`, which may have started with another environment."""
    parent_pids = {pid: read_process_status(pid).parent_pid for pid in iterate_pids()}
    result = set(pids)
    while added_pids := {pid for pid, parent_pid in parent_pids.items() if parent_pid in result} - result:
        result |= added_pids
    return result


def is_mount_server(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return (
            os.getsid(pid) == pid
            and "/dev/fuse" in read_descriptor_links(pid).values()
            and is_infrastructure(pid)  # Last, since it needs the process's mmap lock.
        )
    return False


def kill_descendants(agent_address: str) -> None:
    """If an environment stays blocked, a separate process waits for it, so that the caller can clean up."""
    if not try_kill_descendants(agent_address, KILL_TIMEOUT_SECONDS):
        try:
            subprocess.Popen(
                [sys.executable, "-P", "-m", __name__, agent_address],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
                cwd="/",
                start_new_session=True,
            )
        except OSError:
            try_kill_descendants(agent_address, math.inf)


def try_kill_descendants(agent_address: str, timeout_seconds: float) -> bool:
    """Return False if the environment of a remaining process is still blocked after `timeout_seconds`.

    The server of a nested mount is spared, so that it removes that mount.
    """
    killed_pids: set[int] = set()
    deadline = time.monotonic() + timeout_seconds
    while True:
        member_pids, blocked_pids = find_descendants(agent_address)
        if pids := add_children(member_pids) - killed_pids:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    if not is_mount_server(pid):
                        os.kill(pid, signal.SIGKILL)
            killed_pids |= pids
        elif killed_pids.issuperset(blocked_pids):
            return True
        elif time.monotonic() >= deadline:
            return False
        else:
            time.sleep(SCAN_TIMEOUT_SECONDS)


if __name__ == "__main__":
    try_kill_descendants(sys.argv[1], math.inf)
