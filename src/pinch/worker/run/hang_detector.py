"""Kills a run's agent or mount server that has hung, so that the run fails instead of waiting forever."""

import contextlib
import math
import os
import re
import select
import signal
import time

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import (
    read_process_file,
    read_process_status,
    read_status_numbers,
    read_thread_state,
)
from pinch.common.system.threads import try_start_thread
from pinch.worker.run.spin_meter import SpinMeter

CHECK_SECONDS = 1
END_TIMEOUT_SECONDS = 30  # After the analysis's exit.
SIGNAL_TIMEOUT_SECONDS = 10
SIGNAL_GRACE_SECONDS = 5  # A hang that is first seen this long after a signal still has the signal's timeout.
# A mount server that is not stopped may be waiting for its output directory, on a kernel that hides `wchan`.
SLEEPING_SERVER_FACTOR = 10
# Kernel functions, as /proc/TID/wchan names them. A server waits for its own requests in fuse_dev_do_read.
FILE_SYSTEM_WAIT_CHANNELS = re.compile(rb"request_wait_answer|fuse_(?!dev_)|locks_|flock_")


def is_standard_error_blocked() -> bool:
    """Whether a write would block, as on a terminal after Ctrl-S or on a full pipe to a pager."""
    poller = select.poll()
    poller.register(2, select.POLLOUT)
    return not poller.poll(0)


def is_waiting_for_file_system(thread_id: int) -> bool:
    """Whether an interruptible sleep is for a FUSE reply or a file lock. Other file I/O has the state D."""
    return bool(FILE_SYSTEM_WAIT_CHANNELS.search(read_process_file(thread_id, "wchan")))


class WatchedProcess:
    """A healthy one wakes up at least every second, unless it waits for a file system or standard error.

    The agent does so in its main thread, and a mount server in any.
    """

    def __init__(self, name: str, pid: int, is_event_loop: bool) -> None:
        self.name = name
        self.pid = pid
        self.idle_seconds = 0  # It counts checks, so a suspension of the whole job adds nothing.
        self.spin_seconds = 0
        self.timeout_factor = 1
        self._is_event_loop = is_event_loop
        self._start_ticks = read_process_status(pid).start_ticks
        self._switch_count = -1
        self._spin_meter = SpinMeter(pid, is_event_loop)

    def check_progress(self) -> None:
        status = read_process_status(self.pid)
        thread_ids = [self.pid]
        if not self._is_event_loop:
            with contextlib.suppress(OSError):
                thread_ids = list(map(int, os.listdir(f"/proc/{self.pid}/task")))
        states = set(map(read_thread_state, thread_ids))
        count = sum(sum(read_status_numbers(item, b"voluntary_ctxt_switches")) for item in thread_ids)
        is_stopped = b"T" in states
        is_idle = (
            count == self._switch_count
            and states.isdisjoint({b"R", b"D"})  # Syncing a large output may take any time.
            and (
                is_stopped
                or (
                    count > 0  # A sandbox may count no context switches.
                    and not any(map(is_waiting_for_file_system, thread_ids))
                    and not is_standard_error_blocked()  # The process shares it with the launcher.
                )
            )
        )
        is_alive = status.is_running and status.start_ticks == self._start_ticks
        self.idle_seconds = self.idle_seconds + CHECK_SECONDS if is_idle and is_alive else 0
        self.spin_seconds = self._spin_meter.measure_spin_seconds(b"R" in states)
        if not is_alive:
            self._reset_spin_seconds()
        self._switch_count = count
        self.timeout_factor = 1 if self._is_event_loop or is_stopped else SLEEPING_SERVER_FACTOR

    def reset_timeout(self) -> None:
        self.idle_seconds = 0
        self._reset_spin_seconds()

    def _reset_spin_seconds(self) -> None:
        self.spin_seconds = 0
        self._spin_meter.reset_count()


class HangDetector:
    def __init__(
        self, agent_pid: int, server_pids: list[int], stall_timeout: float, gateway_pid: int = 0
    ) -> None:
        self._processes = [WatchedProcess("mount server", pid, False) for pid in server_pids]
        for name, pid in (("agent", agent_pid), ("gateway", gateway_pid)):
            if pid:
                self._processes.append(WatchedProcess(name, pid, True))
        self._timeout_seconds = max(stall_timeout, END_TIMEOUT_SECONDS)
        self._seconds_since_signal = math.inf  # It counts checks, like `idle_seconds`.

    def start_thread(self) -> None:
        """Call after the launcher's last fork, with its signals blocked."""
        try_start_thread(self._watch_processes)

    def lower_timeout(self, seconds: float) -> None:
        self._timeout_seconds = min(self._timeout_seconds, seconds)

    def record_signal(self) -> None:
        """Apply SIGNAL_TIMEOUT_SECONDS to a hang in progress, but not to a later one: the run may go on."""
        self._seconds_since_signal = 0

    def check_processes(self) -> None:
        """Call every CHECK_SECONDS."""
        self._seconds_since_signal += CHECK_SECONDS
        for process in self._processes:
            process.check_progress()
            if read_thread_state(process.pid) == b"Z":  # The kernel sends none while a thread remains.
                os.kill(os.getpid(), signal.SIGCHLD)
            hang_seconds = max(process.idle_seconds, process.spin_seconds)
            was_signaled = self._seconds_since_signal <= hang_seconds + SIGNAL_GRACE_SECONDS
            timeout_seconds = SIGNAL_TIMEOUT_SECONDS if was_signaled else self._timeout_seconds
            if hang_seconds >= timeout_seconds * process.timeout_factor:
                with contextlib.suppress(OSError):
                    os.kill(process.pid, signal.SIGKILL)
                print_notice(f"the {process.name} was killed after hanging for {hang_seconds} s")
                process.reset_timeout()

    def _watch_processes(self) -> None:
        while True:
            time.sleep(CHECK_SECONDS)
            if not signal.sigpending().isdisjoint({signal.SIGINT, signal.SIGTERM}):
                self.record_signal()
            self.check_processes()
