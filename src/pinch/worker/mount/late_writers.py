"""Waits for the processes that finish an analysis's output after it has exited."""

import contextlib
import os
import select
import time

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_file, read_process_link
from pinch.worker.mount.processes import read_start_time
from pinch.worker.mount.writes import WriteOperations

TIMEOUT_SECONDS = 10
NOTICE_DELAY_SECONDS = 2
POLL_SECONDS = 0.002
STARTUP_CPU_TICKS = 5  # Of 10 ms.
# A writer of many files has none open between two of them. It counts as active for this long after a change
# that precedes or follows the analysis's exit.
EARLY_IDLE_SECONDS, LATE_IDLE_SECONDS = 0.1, 1


def wait_for_writers(writes: WriteOperations, orphan_pids: list[int], launcher_pid: int) -> bool:
    """Wait for open files, further changes and pipe consumers. Return False if a writer is still active."""
    start_time, is_announced = time.monotonic(), False

    def is_writing() -> bool:
        idle_seconds = LATE_IDLE_SECONDS if writes.change_time > start_time else EARLY_IDLE_SECONDS
        return bool(writes.writer_counts) or (
            time.monotonic() < writes.change_time + idle_seconds and any(map(read_start_time, orphan_pids))
        )

    # `is_writing` comes last, since a consumer may open its file and leave it to a child.
    while any(is_starting(pid) or is_pipe_consumer(pid, launcher_pid) for pid in orphan_pids) or is_writing():
        if (elapsed_seconds := time.monotonic() - start_time) > TIMEOUT_SECONDS:
            return not is_writing()
        if elapsed_seconds > NOTICE_DELAY_SECONDS and not is_announced:
            is_announced = True
            print_notice(f"waiting up to {TIMEOUT_SECONDS} s for background processes to finish their output")
        time.sleep(max(POLL_SECONDS, elapsed_seconds / 50))
    return True


def is_starting(pid: int) -> bool:
    """Whether `pid` is runnable and has hardly run, so that it may not have made its redirections yet."""
    fields = read_process_file(pid, "stat").rpartition(b")")[2].split()  # 0 is state, 11 utime, 12 stime.
    return bool(fields) and fields[0] in b"RD" and int(fields[11]) + int(fields[12]) < STARTUP_CPU_TICKS


def is_pipe_consumer(pid: int, launcher_pid: int) -> bool:
    """Whether the standard input of `pid` is a pipe that the analysis has closed, as in `>(gzip > FILE)`."""
    link = read_process_link(pid, "fd/0")
    if not link.startswith("pipe:") or link == read_process_link(launcher_pid, "fd/0"):
        return False
    with contextlib.suppress(OSError):
        if os.getsid(pid) != os.getsid(launcher_pid):  # A daemon will not exit soon.
            return False
        descriptor = os.open(f"/proc/{pid}/fd/0", os.O_RDONLY | os.O_NONBLOCK)
        poller = select.poll()
        poller.register(descriptor, select.POLLHUP)
        is_closed = bool(poller.poll(0))
        os.close(descriptor)
        return is_closed
    return False
