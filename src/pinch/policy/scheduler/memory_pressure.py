"""How much of the worker's memory the analysis leaves to Pinch (journal/memory-pressure.md).

The input is samples of the *usable* memory: the headroom plus what the memory tier has allocated. The tier
gets the recent minimum, less a reserve that covers the allocations of the analysis until the agent reacts.

On a small worker, an analysis can allocate all that is left between two samples. There the tier and the
prediction processes share a quarter of the limit, which needs no reaction, until that causes refetches.
"""

import math
from collections import deque

from pinch.policy.scheduler.budget import SLOT_OVERHEAD_BYTES, Budget

MIN_RESERVE_BYTES = 16 << 20
RESERVE_SHARE = 1 / 4  # Of the full tier, since a larger tier takes longer to free.
MAX_ALLOCATION_BYTES_PER_SECOND = 8e9  # One thread that touches huge pages.
MIN_SAMPLE_SECONDS, MAX_SAMPLE_SECONDS = 0.002, 1
# A decline of the usable memory during this time is expected to continue for as long again.
TREND_SECONDS = 0.02
# The time constants with which the minimum of the samples and that of the forecasts are forgotten.
USABLE_RECOVERY_SECONDS, FORECAST_RECOVERY_SECONDS = 10, 0.5
# Below this size, the prediction and fetch processes end before the memory tier shrinks further.
ESSENTIAL_TIER_BYTES = 12 << 20
SMALL_WORKER_BYTES = 1 << 30
PROCESS_MARGIN_BYTES = 4 << 20  # What a small worker's tier leaves for the agent and the mount server.
MAX_REFETCHED_BYTES = 12 << 20  # Beyond this, only the samples bound the tier.


def get_max_total_bytes(budget: Budget, limit_bytes: int) -> float:
    """Return what the memory tier and the prediction processes may take together under `limit_bytes`."""
    if limit_bytes >= SMALL_WORKER_BYTES:
        return math.inf
    table_bytes = (budget.memory_slot_count + budget.disk_slot_count) * SLOT_OVERHEAD_BYTES
    return limit_bytes // 4 - budget.metadata_bytes - table_bytes - PROCESS_MARGIN_BYTES


class MemoryPressure:
    def __init__(self, tier_bytes: int, max_total_bytes: float = math.inf) -> None:
        self.prediction_bytes = 0  # Reserved by the running prediction processes.
        self._max_total_bytes = max_total_bytes
        self._essential_bytes = min(ESSENTIAL_TIER_BYTES, tier_bytes)
        self._reserve_bytes = max(MIN_RESERVE_BYTES, RESERVE_SHARE * tier_bytes)
        self._samples: deque[tuple[float, int]] = deque()  # Time and usable bytes.
        self._min_usable = self._min_forecast = math.inf

    @property
    def allowed_tier_bytes(self) -> int:
        """Usable memory below twice the reserve is shared equally with it."""
        usable = min(self._min_usable, self._min_forecast)
        max_tier_bytes = max(self._max_total_bytes - self.prediction_bytes, ESSENTIAL_TIER_BYTES)
        return int(min(max(usable - self._reserve_bytes, usable / 2, 0), max_tier_bytes))

    @property
    def spare_bytes(self) -> int:
        """What further optional processes may take. If it is negative, the running ones must end."""
        return int(min(self._min_usable, self._min_forecast) - self._reserve_bytes - self._essential_bytes)

    def record_refetches(self, refetched_bytes: int) -> None:
        """A working set that fits the budget must stay cached. `refetched_bytes` is the run's total."""
        if refetched_bytes > MAX_REFETCHED_BYTES:
            self._max_total_bytes = math.inf

    def add_sample(self, time: float, usable_bytes: int) -> None:
        samples = self._samples
        seconds = time - samples[-1][0] if samples else 0
        samples.append((time, usable_bytes))
        while len(samples) > 2 and samples[1][0] <= time - TREND_SECONDS:
            samples.popleft()
        first_time, first_usable = samples[0]
        decline = max(first_usable - usable_bytes, 0) * TREND_SECONDS / max(time - first_time, TREND_SECONDS)
        self._min_usable = decay_minimum(self._min_usable, usable_bytes, seconds / USABLE_RECOVERY_SECONDS)
        self._min_forecast = decay_minimum(
            self._min_forecast, usable_bytes - decline, seconds / FORECAST_RECOVERY_SECONDS
        )

    def get_sample_delay(self, headroom_bytes: int) -> float:
        """Return the seconds in which the fastest allocation would reach the reserve."""
        seconds = (headroom_bytes - self._reserve_bytes) / MAX_ALLOCATION_BYTES_PER_SECOND
        return min(max(seconds, MIN_SAMPLE_SECONDS), MAX_SAMPLE_SECONDS)


def decay_minimum(minimum: float, value: float, time_constant_count: float) -> float:
    return value - max(value - minimum, 0) * math.exp(-time_constant_count)
