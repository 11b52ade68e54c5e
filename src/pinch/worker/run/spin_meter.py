"""Measures how long a helper has computed without any I/O.

It counts CPU time, so a busy, suspended or swapping machine adds nothing.
"""

import os
from typing import NamedTuple

from pinch.common.system.procfs import read_process_file

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MAX_SYSTEM_TIME_SHARE = 1 / 50  # A helper that serves sockets or renames files spends far more in the kernel.


class UsageSample(NamedTuple):
    user_ticks: int
    system_ticks: int
    read_count: int  # Of system calls. It is 0 if the kernel counts none.
    write_count: int


def read_sample(pid: int) -> UsageSample:
    times = read_process_file(pid, "stat").rpartition(b")")[2].split()[11:13] or [b"0", b"0"]
    fields = read_process_file(pid, "io").split()
    counters = dict(zip(fields[::2], map(int, fields[1::2]), strict=False))
    return UsageSample(int(times[0]), int(times[1]), counters.get(b"syscr:", 0), counters.get(b"syscw:", 0))


class SpinMeter:
    """An agent's event loop reads /proc every second, and a mount server writes each reply.

    A mount server's reads are no progress, since its main thread makes some while another thread spins.
    """

    def __init__(self, pid: int, is_event_loop: bool) -> None:
        self._pid = pid
        self._is_event_loop = is_event_loop
        self._first_sample = self._last_sample = read_sample(pid)

    def reset_count(self) -> None:
        self._first_sample = self._last_sample

    def measure_spin_seconds(self, is_runnable: bool) -> int:
        """Return the user time since the last progress, or since the process was last idle between calls."""
        sample, first = read_sample(self._pid), self._first_sample
        is_idle = not is_runnable and sample.user_ticks == self._last_sample.user_ticks
        self._last_sample = sample
        if (
            is_idle
            or not sample.read_count
            or sample.write_count != first.write_count
            or (self._is_event_loop and sample.read_count != first.read_count)
        ):
            self._first_sample = first = sample
        user_ticks = sample.user_ticks - first.user_ticks
        is_in_kernel = sample.system_ticks - first.system_ticks > MAX_SYSTEM_TIME_SHARE * user_ticks
        return 0 if is_in_kernel else user_ticks // TICKS_PER_SECOND
