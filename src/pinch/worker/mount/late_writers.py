"""Waits for the processes that finish an analysis's output after it has exited."""

import contextlib
import os
import re
import select
import time
from collections.abc import Iterator

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_file, read_process_link
from pinch.worker.mount.processes import read_start_time, read_status
from pinch.worker.mount.writes import WriteOperations

TIMEOUT_SECONDS = 10
NOTICE_DELAY_SECONDS = 2
POLL_SECONDS = 0.002
STARTUP_CPU_TICKS = 5  # Of 10 ms.
BUSY_CPU_TICKS = 5  # In the second half of the wait.
# A writer of many files has none open between two of them. It counts as active for this long after a change
# that precedes or follows the analysis's exit.
EARLY_IDLE_SECONDS, LATE_IDLE_SECONDS = 0.1, 1


def wait_for_writers(
    writes: WriteOperations, orphan_pids: list[int], launcher_pid: int
) -> tuple[bool, list[int]]:
    """Wait for open files, further changes and pipe consumers.

    Return whether a writer is still active, and the consumers that are still computing.
    """
    start_time, is_announced = time.monotonic(), False
    earlier_ticks: dict[int, int] | None = None

    def is_writing() -> bool:
        idle_seconds = LATE_IDLE_SECONDS if writes.change_time > start_time else EARLY_IDLE_SECONDS
        return bool(writes.writer_counts) or (
            time.monotonic() < writes.change_time + idle_seconds and any(map(read_start_time, orphan_pids))
        )

    while True:
        is_starting = has_starting_process(orphan_pids)
        consumer_pids = [pid for pid in orphan_pids if is_pipe_consumer(pid, launcher_pid)]
        # `is_writing` comes last, since a consumer may open its file and leave it to a child.
        if not (is_starting or consumer_pids) and writes.close_if_idle(is_writing):
            return False, []
        elapsed_seconds = time.monotonic() - start_time
        if earlier_ticks is None and elapsed_seconds > TIMEOUT_SECONDS / 2:
            earlier_ticks = {pid: count_tree_ticks(pid) for pid in consumer_pids}
        elif earlier_ticks is not None and elapsed_seconds > TIMEOUT_SECONDS:
            # A consumer that is computing has yet to write its result.
            return is_writing(), [
                pid
                for pid in consumer_pids
                if count_tree_ticks(pid) - earlier_ticks.get(pid, 0) >= BUSY_CPU_TICKS
            ]
        if elapsed_seconds > NOTICE_DELAY_SECONDS and not is_announced:
            is_announced = True
            print_notice(f"waiting up to {TIMEOUT_SECONDS} s for background processes to finish their output")
        time.sleep(max(POLL_SECONDS, elapsed_seconds / 50))


def list_child_pids(pid: int) -> list[int]:
    return list(map(int, read_process_file(pid, f"task/{pid}/children").split()))


def read_cpu_ticks(pid: int) -> list[int]:
    """Return the user and system time of `pid`, and then those of the children that it has reaped."""
    return list(map(int, read_process_file(pid, "stat").rpartition(b")")[2].split()[11:15]))


def count_tree_ticks(pid: int) -> int:
    return sum(read_cpu_ticks(pid)) + sum(map(count_tree_ticks, list_child_pids(pid)))


def iterate_new_processes(pids: list[int]) -> Iterator[tuple[int, str, str]]:
    """Yield the ID, state and sleep count of those of `pids`, and their children, that have hardly run."""
    for pid in pids:
        if sum(read_cpu_ticks(pid)) < STARTUP_CPU_TICKS and (status := read_status(pid)):
            yield pid, status["State"][0], status.get("voluntary_ctxt_switches", "")
            yield from iterate_new_processes(list_child_pids(pid))


def has_starting_process(pids: list[int]) -> bool:
    """Whether a process has hardly run and is not idle, so that it may not have made its redirections yet.

    One that waits for a FUSE reply has the same state as an idle one. The second scan finds those that
    have run during the first.
    """
    processes = list(iterate_new_processes(pids))
    return any(
        state in "RD" or re.search(rb"request_wait_answer|fuse", read_process_file(pid, "wchan"))
        for pid, state, _ in processes
    ) or processes != list(iterate_new_processes(pids))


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
