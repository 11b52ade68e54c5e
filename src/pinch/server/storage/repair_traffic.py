"""Paces and measures the copying between storage nodes (journal/repair-speed.md)."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable

from pinch.common.transport.tasks import RateLimiter
from pinch.model.messages import RepairStatus

YIELDING_BYTES_PER_SECOND = 24 << 20  # A fifth of 1 Gbit/s.
MIN_BUSY_REQUEST_COUNT = 10  # Read requests in one ACTIVITY_SECONDS.
ACTIVITY_SECONDS = 1
RATE_WINDOW_SECONDS = 10


class RepairThrottle:
    """Limits one direction of a node's copying, but only while the node serves readers."""

    def __init__(
        self, get_request_count: Callable[[], int], max_bytes_per_second: float | None = None
    ) -> None:
        """max_bytes_per_second applies without readers too."""
        self._get_request_count = get_request_count
        self._stated_limiter = RateLimiter(max_bytes_per_second or math.inf)
        self._yielding_limiter = RateLimiter(YIELDING_BYTES_PER_SECOND)
        self._sampled_at, self._sampled_count = time.monotonic(), 0
        self._was_busy = False

    async def acquire_bytes(self, size: int) -> None:
        await self._stated_limiter.acquire_bytes(size)
        if self._has_readers():
            await self._yielding_limiter.acquire_bytes(size)

    def _has_readers(self) -> bool:
        now, count = time.monotonic(), self._get_request_count()
        if (interval_count := (now - self._sampled_at) / ACTIVITY_SECONDS) >= 1:
            self._was_busy = count - self._sampled_count >= MIN_BUSY_REQUEST_COUNT * interval_count
            self._sampled_at, self._sampled_count = now, count
        return self._was_busy or count - self._sampled_count >= MIN_BUSY_REQUEST_COUNT


class CopyTraffic:
    """The copying of one of the reconciler's queues. It pauses while that of urgent_traffic is active."""

    def __init__(self, throttle: RepairThrottle, urgent_traffic: "CopyTraffic | None" = None) -> None:
        self._throttle = throttle
        self._urgent_traffic = urgent_traffic
        self._copies: deque[tuple[float, int]] = deque()  # Monotonic times and sizes.
        self._copied_at = -math.inf
        self.start_pass(0)

    def start_pass(self, group_count: int) -> None:
        self.started_group_count = self.missing_bytes = self._copied_bytes = 0
        self._group_count = group_count
        self._started_at = time.monotonic()

    async def acquire_bytes(self, size: int) -> None:
        while self._urgent_traffic and time.monotonic() < self._urgent_traffic._copied_at + ACTIVITY_SECONDS:
            await asyncio.sleep(ACTIVITY_SECONDS)
        await self._throttle.acquire_bytes(size)

    def record_copy(self, size: int) -> None:
        self._copied_bytes += size
        self._copied_at = time.monotonic()
        self._copies.append((self._copied_at, size))

    def create_status(self) -> RepairStatus | None:
        """Groups are equal ranges of digests, so those not yet listed lack as much as the others."""
        now = time.monotonic()
        since = max(now - RATE_WINDOW_SECONDS, self._started_at)
        while self._copies and self._copies[0][0] < since:
            self._copies.popleft()
        expected_bytes = self.missing_bytes * self._group_count // max(self.started_group_count, 1)
        if (remaining_bytes := expected_bytes - self._copied_bytes) <= 0:
            return None
        rate = int(sum(size for _, size in self._copies) / max(now - since, ACTIVITY_SECONDS))
        return RepairStatus(remaining_bytes, rate, math.ceil(remaining_bytes / rate) if rate else None)
