"""Reads FUSE requests, with busy polling.

Waking a sleeping CPU takes longer than answering a hit. While requests follow each other closely and the
worker has a CPU to spare, the server polls instead of sleeping (journal/mount.md, journal/mount-reads.md).
"""

import contextlib
import os
import select
from collections.abc import Callable
from time import monotonic

from pinch.common.system.resources import count_usable_cpus

MAX_POLL_SECONDS = 0.003
MAX_TIMEOUT_COUNT = 3
LOAD_CHECK_SECONDS = 0.1
# One for polling, and the rest for the bursts of the agent and of the prediction process.
MIN_IDLE_CPU_COUNT = 1.5
MIN_CPU_COUNT = 3
# A poll that was off its CPU for this long competed with another task, or was throttled by a quota.
MAX_PREEMPTED_SECONDS = 0.0005
MAX_BACKOFF_SECONDS = 2.0


def read_idle_seconds(cpus: set[int]) -> float:
    """Return the total idle time of `cpus`, or 0 if /proc/stat is unavailable."""
    tick_count = 0
    with contextlib.suppress(OSError), open("/proc/stat", "rb") as file:
        file.readline()
        while (line := file.readline()).startswith(b"cpu"):
            name, _, _, _, idle, io_wait, _ = line.split(maxsplit=6)
            if int(name[3:]) in cpus:
                tick_count += int(idle) + int(io_wait)
    return tick_count / os.sysconf("SC_CLK_TCK")


class RequestReader:
    def __init__(self, descriptor: int, use_idle_time: Callable[[], None]) -> None:
        """`use_idle_time` is called between polls, and must return within microseconds."""
        self._use_idle_time = use_idle_time
        self._descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLIN)
        self._cpus = os.sched_getaffinity(0)
        self._is_allowed = count_usable_cpus() >= MIN_CPU_COUNT
        self._has_idle_cpu = False
        self._check_time = self._next_check_time = monotonic()
        self._idle_seconds = read_idle_seconds(self._cpus)
        self._polled_seconds = 0.0  # Since the last check.
        self._backoff_seconds = LOAD_CHECK_SECONDS
        self._timeout_count = 0

    def has_request(self) -> bool:
        return bool(self._poller.poll(0))

    def try_read_request(self, buffers: list[memoryview]) -> int:
        """Return 0 instead of waiting. `has_request` is no guarantee, since a request can be withdrawn."""
        os.set_blocking(self._descriptor, False)
        try:
            return os.readv(self._descriptor, buffers)
        except OSError:  # `read_request` meets a lasting error again.
            return 0
        finally:
            os.set_blocking(self._descriptor, True)

    def read_request(self, buffers: list[memoryview]) -> int:
        """Wait for a request and return its length."""
        start_time = monotonic()
        if start_time >= self._next_check_time and self._is_allowed:
            self._check_load(start_time)
        if not self._has_idle_cpu:
            return os.readv(self._descriptor, buffers)
        if self._timeout_count < MAX_TIMEOUT_COUNT:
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
                break
            previous_time = now
        self._polled_seconds += previous_time - start_time

    def _check_load(self, now: float) -> None:
        if self._has_idle_cpu:
            self._backoff_seconds = max(self._backoff_seconds / 2, LOAD_CHECK_SECONDS)
        idle_seconds = read_idle_seconds(self._cpus)
        spare_seconds = idle_seconds - self._idle_seconds + self._polled_seconds
        self._has_idle_cpu = spare_seconds > MIN_IDLE_CPU_COUNT * (now - self._check_time)
        self._idle_seconds, self._polled_seconds = idle_seconds, 0.0
        self._check_time, self._next_check_time = now, now + LOAD_CHECK_SECONDS
