"""How much of the worker's memory the analysis leaves to Pinch (journal/memory-pressure.md).

The input is samples of the *usable* memory: the headroom plus what the memory tier has allocated. The tier
gets the recent minimum, less a reserve that covers the allocations of the analysis until the agent reacts.

On a small worker, an analysis can allocate all that is left between two samples. There the tier is smaller
from the start by what the prediction process takes, which needs no reaction.
"""

import math
from collections import deque

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import SLOT_MARGIN_BYTES, SLOT_OVERHEAD_BYTES, Budget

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
SMALL_WORKER_BYTES, TINY_WORKER_BYTES = 1 << 30, 512 << 20
PREDICTION_PROCESS_BYTES = 24 << 20  # After its imports.
PROCESS_MARGIN_BYTES = 6 << 20  # What the tier leaves for the launcher, the agent and the mount server.


def reserve_process_memory(budget: Budget, limit_bytes: int) -> Budget:
    """Move the memory slots that Pinch's processes displace to the disk tier.

    Below SMALL_WORKER_BYTES, the tier and the processes share a quarter of `limit_bytes`. Below
    TINY_WORKER_BYTES they share the tier's size. A tier that is too small for a prediction process pays
    only the margin, and only if there is a disk tier already.
    """
    if limit_bytes >= SMALL_WORKER_BYTES:
        return budget
    tier_bytes = budget.memory_slot_count * BLOCK_BYTES
    table_bytes = (budget.memory_slot_count + budget.disk_slot_count) * SLOT_OVERHEAD_BYTES
    share_bytes = limit_bytes // 4 - budget.metadata_bytes - table_bytes
    if limit_bytes < TINY_WORKER_BYTES:
        share_bytes = tier_bytes + budget.disk_slot_count * SLOT_MARGIN_BYTES
    for prediction_bytes in [PREDICTION_PROCESS_BYTES] + [0] * (budget.disk_slot_count > 0):
        remaining_bytes = share_bytes - PROCESS_MARGIN_BYTES - prediction_bytes
        if remaining_bytes >= ESSENTIAL_TIER_BYTES:
            moved_count = max(tier_bytes - remaining_bytes, 0) // BLOCK_BYTES
            return budget._replace(
                memory_slot_count=budget.memory_slot_count - moved_count,
                disk_slot_count=budget.disk_slot_count + moved_count,
                prediction_bytes=prediction_bytes,
            )
    return budget


class MemoryPressure:
    def __init__(self, tier_bytes: int) -> None:
        self._essential_bytes = min(ESSENTIAL_TIER_BYTES, tier_bytes)
        self._reserve_bytes = max(MIN_RESERVE_BYTES, RESERVE_SHARE * tier_bytes)
        self._samples: deque[tuple[float, int]] = deque()  # Time and usable bytes.
        self._min_usable = self._min_forecast = math.inf

    @property
    def allowed_tier_bytes(self) -> int:
        """Usable memory below twice the reserve is shared equally with it."""
        usable = min(self._min_usable, self._min_forecast)
        return int(max(usable - self._reserve_bytes, usable / 2, 0))

    @property
    def spare_bytes(self) -> int:
        """What further optional processes may take. If it is negative, the running ones must end."""
        return int(min(self._min_usable, self._min_forecast) - self._reserve_bytes - self._essential_bytes)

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
