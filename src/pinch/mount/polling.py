"""Busy polling for the next FUSE request.

Waking a sleeping CPU takes longer than answering a hit. While requests follow each other closely and the
machine has a CPU to spare, the server polls instead of sleeping (journal/mount.md).
"""

import os
import select
import time

from pinch.agent.resources import count_usable_cpus

MAX_POLL_SECONDS = 0.003
MAX_TIMEOUT_COUNT = 3
LOAD_CHECK_SECONDS = 0.05
# The analysis, the agent and this process.
MIN_CPU_COUNT = 3


class RequestPoller:
    def __init__(self, descriptor: int) -> None:
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLIN)
        self._is_allowed = count_usable_cpus() >= MIN_CPU_COUNT
        self._has_idle_cpu = False
        self._next_check_time = 0.0
        self._timeout_count = 0

    def wait_for_request(self) -> None:
        """Return once a request is ready or the file system is unmounted."""
        start_time = time.monotonic()
        if self._is_allowed and self._timeout_count < MAX_TIMEOUT_COUNT and self._check_load(start_time):
            while not self._poller.poll(0) and time.monotonic() < start_time + MAX_POLL_SECONDS:
                os.sched_yield()
        self._poller.poll()
        is_timely = time.monotonic() < start_time + MAX_POLL_SECONDS
        self._timeout_count = 0 if is_timely else self._timeout_count + 1

    def _check_load(self, now: float) -> bool:
        if now >= self._next_check_time:
            self._next_check_time = now + LOAD_CHECK_SECONDS
            with open("/proc/loadavg") as file:
                runnable_count = int(file.read().split()[3].partition("/")[0])
            self._has_idle_cpu = runnable_count <= (os.cpu_count() or 1)
        return self._has_idle_cpu
