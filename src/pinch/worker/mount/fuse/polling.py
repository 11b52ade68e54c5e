"""Reads FUSE requests, with busy polling.

Waking a sleeping CPU takes longer than answering a hit. While requests follow each other closely and no
other task needs the CPU, the server polls instead of sleeping (journal/mount.md).
"""

import os
import select
from collections.abc import Callable
from time import monotonic

from pinch.common.system.resources import count_usable_cpus

MAX_POLL_SECONDS = 0.003
MAX_TIMEOUT_COUNT = 3
LOAD_CHECK_SECONDS = 0.05
# The analysis, the agent and this process.
MIN_CPU_COUNT = 3
# A poll that was off its CPU for this long competed with another task, or was throttled by a quota.
MAX_PREEMPTED_SECONDS = 0.0005
MIN_BACKOFF_SECONDS, MAX_BACKOFF_SECONDS = 0.01, 2.0


class RequestReader:
    def __init__(self, descriptor: int, use_idle_time: Callable[[], None]) -> None:
        """`use_idle_time` is called between polls, and must return within microseconds."""
        self._use_idle_time = use_idle_time
        self._descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLIN)
        self._is_allowed = count_usable_cpus() >= MIN_CPU_COUNT
        self._has_idle_cpu = False
        self._next_check_time = 0.0
        self._backoff_seconds = MIN_BACKOFF_SECONDS
        self._timeout_count = 0

    def read_request(self, buffers: list[memoryview]) -> int:
        """Wait for a request and return its length."""
        if not self._is_allowed:
            return os.readv(self._descriptor, buffers)
        start_time = monotonic()
        if start_time >= self._next_check_time:
            self._check_load(start_time)
        if self._has_idle_cpu and self._timeout_count < MAX_TIMEOUT_COUNT:
            self._poll_descriptor(start_time)
        length = os.readv(self._descriptor, buffers)
        self._timeout_count = 0 if monotonic() < start_time + MAX_POLL_SECONDS else self._timeout_count + 1
        return length

    def _poll_descriptor(self, start_time: float) -> None:
        poll, deadline = self._poller.poll, start_time + MAX_POLL_SECONDS
        previous_time = start_time
        while not poll(0) and previous_time < deadline:
            self._use_idle_time()
            os.sched_yield()
            now = monotonic()
            if now - previous_time > MAX_PREEMPTED_SECONDS:
                self._has_idle_cpu = False
                self._next_check_time = now + self._backoff_seconds
                self._backoff_seconds = min(2 * self._backoff_seconds, MAX_BACKOFF_SECONDS)
                return
            previous_time = now

    def _check_load(self, now: float) -> None:
        if self._has_idle_cpu:
            self._backoff_seconds = max(self._backoff_seconds / 2, MIN_BACKOFF_SECONDS)
        self._next_check_time = now + LOAD_CHECK_SECONDS
        with open("/proc/loadavg", "rb", buffering=0) as file:
            runnable_count = int(file.read().split()[3].partition(b"/")[0])
        self._has_idle_cpu = runnable_count <= (os.cpu_count() or 1)
