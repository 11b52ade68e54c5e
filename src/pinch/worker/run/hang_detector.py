"""Kills a run's agent or mount server that has hung, so that the run fails instead of waiting forever."""

import contextlib
import os
import signal
import socket
import struct
import time

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_status, read_status_numbers, read_thread_state
from pinch.common.system.threads import try_start_thread

CHECK_SECONDS = 1
END_TIMEOUT_SECONDS = 30  # After the analysis's exit.
SIGNAL_TIMEOUT_SECONDS = 10
# A mount server that is not stopped may be waiting for an output directory on another FUSE file system.
SLEEPING_SERVER_FACTOR = 10
CREDENTIALS = struct.Struct("3i")


class AgentProbe:
    """Finds the process that serves an address. It is no child if the agent is shared."""

    def __init__(self, address: str) -> None:
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        self._socket.connect_ex("\0" + address)

    def receive_pid(self) -> int:
        """Return the sender of the greeting, or 0. The kernel closes the descriptors that do not fit."""
        with self._socket, contextlib.suppress(OSError):
            for _, kind, data in self._socket.recvmsg(1, socket.CMSG_LEN(CREDENTIALS.size))[1]:
                if kind == socket.SCM_CREDENTIALS:
                    return int(CREDENTIALS.unpack(data)[0])
        return 0


class WatchedProcess:
    """A healthy one wakes up at least every second: the agent in its main thread, a mount server in any."""

    def __init__(self, name: str, pid: int, is_event_loop: bool) -> None:
        self.name = name
        self.pid = pid
        self.idle_seconds = 0  # It counts checks, so a suspension of the whole job adds nothing.
        self.may_wait_for_storage = False
        self._is_event_loop = is_event_loop
        self._start_ticks = read_process_status(pid).start_ticks
        self._switch_count = -1

    def check_progress(self) -> None:
        status = read_process_status(self.pid)
        thread_ids = [self.pid]
        if not self._is_event_loop:
            with contextlib.suppress(OSError):
                thread_ids = list(map(int, os.listdir(f"/proc/{self.pid}/task")))
        states = set(map(read_thread_state, thread_ids))
        count = sum(sum(read_status_numbers(item, b"voluntary_ctxt_switches")) for item in thread_ids)
        # Syncing a large output may take any time. A sandbox may count no context switches.
        is_busy = b"R" in states or (b"D" in states and not self._is_event_loop)
        is_idle = count == self._switch_count and not is_busy and (count > 0 or b"T" in states)
        is_alive = status.is_running and status.start_ticks == self._start_ticks
        self.idle_seconds = self.idle_seconds + CHECK_SECONDS if is_idle and is_alive else 0
        self._switch_count = count
        self.may_wait_for_storage = not self._is_event_loop and b"T" not in states


class HangDetector:
    def __init__(self, agent_pid: int, server_pids: list[int], stall_timeout: float) -> None:
        self._processes = [WatchedProcess("mount server", pid, False) for pid in server_pids]
        if agent_pid:
            self._processes.append(WatchedProcess("agent", agent_pid, True))
        self._timeout_seconds = max(stall_timeout, END_TIMEOUT_SECONDS)

    def start_thread(self) -> None:
        """Call after the launcher's last fork, with its signals blocked."""
        try_start_thread(self._watch_processes)

    def lower_timeout(self, seconds: float) -> None:
        self._timeout_seconds = min(self._timeout_seconds, seconds)

    def _watch_processes(self) -> None:
        while True:
            time.sleep(CHECK_SECONDS)
            if not signal.sigpending().isdisjoint({signal.SIGINT, signal.SIGTERM}):
                self.lower_timeout(SIGNAL_TIMEOUT_SECONDS)
            for process in self._processes:
                process.check_progress()
                is_extended = process.may_wait_for_storage and self._timeout_seconds > SIGNAL_TIMEOUT_SECONDS
                if process.idle_seconds >= self._timeout_seconds * (
                    SLEEPING_SERVER_FACTOR if is_extended else 1
                ):
                    with contextlib.suppress(OSError):
                        os.kill(process.pid, signal.SIGKILL)
                    print_notice(f"the {process.name} was killed after hanging for {process.idle_seconds} s")
                    process.idle_seconds = 0
