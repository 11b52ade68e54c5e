"""The descendants of a run's analysis, which may use its mount after the launcher has exited."""

import contextlib
import os
import signal

from pinch.common.system.procfs import read_process_file
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.mount.processes import iterate_pids, read_start_time


class Descendants:
    def __init__(self, orphan_pids: list[int], agent_address: str) -> None:
        self._agent_address = agent_address
        self._start_times = {pid: read_start_time(pid) for pid in orphan_pids}

    def has_running_member(self) -> bool:
        if self._start_times and not any(
            start_time is not None and read_start_time(pid) == start_time
            for pid, start_time in self._start_times.items()
        ):  # They may have forked before exiting.
            self._start_times = {pid: read_start_time(pid) for pid in find_descendants(self._agent_address)}
        return bool(self._start_times)


def find_descendants(agent_address: str) -> list[int]:
    """Return the processes that have inherited the environment of the run with this agent."""
    entry = os.fsencode(f"{AGENT_ADDRESS_VARIABLE}={agent_address}")
    return [pid for pid in iterate_pids() if entry in read_process_file(pid, "environ").split(b"\0")]


def kill_descendants(agent_address: str) -> None:
    killed_pids: set[int] = set()
    while pids := set(find_descendants(agent_address)) - killed_pids:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.kill(pid, signal.SIGKILL)
        killed_pids |= pids
