"""Estimates the load that a node reports in its read responses (journal/demand-priority.md)."""

import math
import time
from collections.abc import Callable

from pinch.model.chunk_request import MAX_LOAD_PERCENT

TIME_CONSTANT_SECONDS = 0.5
STEP_PERCENT = 10  # Both sides cache response heads, so the header has few distinct values.


class LoadMeter:
    """The load is the event loop's CPU utilization, or the utilization that its queue length implies.

    A saturated disk or link leaves connections waiting. With a mean of N others, an M/M/1 queue has the
    utilization N / (N + 1). A run's own connection does not count, so one run cannot raise that term.
    """

    def __init__(
        self,
        get_time: Callable[[], float] = time.monotonic,
        get_cpu_seconds: Callable[[], float] = time.thread_time,
    ) -> None:
        self.load_percent = 0
        self._get_time = get_time
        self._get_cpu_seconds = get_cpu_seconds
        self._sample_time, self._cpu_seconds = get_time(), get_cpu_seconds()
        self._cpu_utilization = self._waiting_count = 0.0

    def record_request(self, waiting_count: int) -> None:
        """waiting_count is the number of other connections that wait for a response."""
        now, cpu_seconds = self._get_time(), self._get_cpu_seconds()
        if (elapsed_seconds := now - self._sample_time) <= 0:
            return
        weight = -math.expm1(-elapsed_seconds / TIME_CONSTANT_SECONDS)
        cpu_utilization = (cpu_seconds - self._cpu_seconds) / elapsed_seconds
        self._cpu_utilization += weight * (cpu_utilization - self._cpu_utilization)
        self._waiting_count += weight * (waiting_count - self._waiting_count)
        self._sample_time, self._cpu_seconds = now, cpu_seconds
        load = min(max(self._cpu_utilization, self._waiting_count / (self._waiting_count + 1)), 1)
        self.load_percent = round(load * MAX_LOAD_PERCENT / STEP_PERCENT) * STEP_PERCENT
