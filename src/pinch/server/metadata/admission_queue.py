"""Bounds the requests in progress, so that a burst waits instead of slowing the runs already admitted."""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import AsyncIterator

from aiohttp import web

MAX_ACTIVE_COUNT = 128  # Most of them wait for a group commit, and use no CPU.
MAX_WAITING_COUNT = 256
MAX_WAIT_SECONDS = 0.4  # Below a worker's hedge delay, so that it does not connect to the other replicas too.
MAX_RETRY_WAIT_SECONDS = 2.5  # A refused worker hedges later. Waiting longer puts it ahead of new runs.
MAX_REFUSED_COUNT = 16384
RETRIES_PER_SECOND = 200
MAX_RETRY_AFTER_SECONDS = 10
MAX_QUIET_COUNT, QUIET_SECONDS = 4, 4  # More admissions in that time may be the start of a study.
BURST_COUNT, BURST_SECONDS = 32, 3  # With that many, work that only affects speed yields to admissions.


class AdmissionRate:
    def __init__(self) -> None:
        self._times = deque([-math.inf] * BURST_COUNT, BURST_COUNT)

    def record_admission(self, now: float) -> bool:
        """Return whether this replica is quiet (journal/prefetch-regression.md)."""
        is_quiet = now - self._times[-MAX_QUIET_COUNT] > QUIET_SECONDS
        self._times.append(now)
        return is_quiet

    def is_in_burst(self, now: float) -> bool:
        return now - self._times[0] < BURST_SECONDS


class RetrySchedule:
    """Spaces the clients' next requests, so that they arrive at a fixed rate however many they are."""

    def __init__(self, requests_per_second: float, max_delay_seconds: float) -> None:
        self._interval_seconds = 1 / requests_per_second
        self._max_delay_seconds = max_delay_seconds
        self._last_time = 0.0

    def reserve_delay(self) -> float:
        now = time.monotonic()
        self._last_time = min(
            max(self._last_time, now) + self._interval_seconds, now + self._max_delay_seconds
        )
        return self._last_time - now


class AdmissionQueue:
    def __init__(self, slot_count: int = MAX_ACTIVE_COUNT, schedule: RetrySchedule | None = None) -> None:
        self._slot_count = slot_count
        self._slots = asyncio.Semaphore(slot_count)
        self._waiting_count = 0
        self._refused_run_ids: set[str] = set()
        self._schedule = schedule or RetrySchedule(RETRIES_PER_SECOND, MAX_RETRY_AFTER_SECONDS)

    @contextlib.asynccontextmanager
    async def hold_slot(self, run_id: str) -> AsyncIterator[None]:
        """Wait briefly for a slot, or raise a 429 response."""
        wait_seconds = MAX_RETRY_WAIT_SECONDS if run_id in self._refused_run_ids else MAX_WAIT_SECONDS
        self._refused_run_ids.discard(run_id)
        self._waiting_count += 1
        try:
            async with asyncio.timeout(wait_seconds if self._waiting_count <= MAX_WAITING_COUNT else 0):
                await self._slots.acquire()
        except TimeoutError:
            if len(self._refused_run_ids) == MAX_REFUSED_COUNT:
                self._refused_run_ids.clear()
            self._refused_run_ids.add(run_id)
            raise web.HTTPTooManyRequests(
                headers={"Retry-After": str(math.ceil(self._schedule.reserve_delay()))},
                text=f"{self._slot_count} requests are in progress and {self._waiting_count} are waiting",
            ) from None
        finally:
            self._waiting_count -= 1
        try:
            yield
        finally:
            self._slots.release()
