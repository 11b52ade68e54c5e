"""How much of the worker's memory the analysis leaves to Pinch (journal/memory-pressure.md).

The input is samples of the *usable* memory: the headroom plus what the memory tier has allocated. The tier
gets the recent minimum, less a reserve that covers the allocations of the analysis until the agent reacts.

On a small worker, an analysis can allocate all that is left between two samples. There `MemoryShare` also
bounds the tier and the prediction processes together, which needs no reaction.
"""

import math
from collections import deque

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import DISK_SLOT_MARGIN_BYTES, SLOT_OVERHEAD_BYTES, Budget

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
MIN_TIER_BYTES = 7 << 20  # `MemoryShare` leaves the tier this much.
SMALL_WORKER_BYTES, TINY_WORKER_BYTES = 1 << 30, 512 << 20
PROCESS_MARGIN_BYTES = 6 << 20  # What the tier leaves for the launcher, the agent and the mount server.
MAX_AVOIDABLE_FETCH_BYTES = 4 << 20  # Beyond this `Cache.avoidable_fetch_count`, prediction is suspended.


class MemoryShare:
    """The memory of the tier and the prediction processes together (journal/bug-K14-memory-kills.md).

    Below SMALL_WORKER_BYTES it is a quarter of the limit. Below TINY_WORKER_BYTES it is what the tier would
    have allocated alone, so prediction never takes memory from the analysis.
    """

    def __init__(self, budget: Budget, limit_bytes: int) -> None:
        self.read_bytes = 0  # The distinct bytes that the run has read.
        self.prediction_bytes = 0  # Of the running prediction processes.
        self.has_margin = True  # False once PROCESS_MARGIN_BYTES alone has caused refetches.
        self.is_bounded = limit_bytes < SMALL_WORKER_BYTES
        self._is_tiny = limit_bytes < TINY_WORKER_BYTES
        table_bytes = (budget.memory_slot_count + budget.disk_slot_count) * SLOT_OVERHEAD_BYTES
        self._total_bytes = limit_bytes // 4 - budget.metadata_bytes - table_bytes
        if self._is_tiny:
            margin_bytes = budget.disk_slot_count * DISK_SLOT_MARGIN_BYTES
            self._total_bytes = budget.memory_slot_count * BLOCK_BYTES + margin_bytes
        self._suspension_read_bytes = 0 if self._is_tiny else -math.inf

    @property
    def max_tier_bytes(self) -> float:
        return max(self._get_max_tier_bytes(self.prediction_bytes), MIN_TIER_BYTES)

    @property
    def is_exceeded(self) -> bool:
        """Whether the prediction processes have grown so much that they must end."""
        return self.prediction_bytes > 0 and self._get_max_tier_bytes(self.prediction_bytes) < MIN_TIER_BYTES

    def has_room(self, process_bytes: int) -> bool:
        """Whether another prediction process may start."""
        new_bytes = self.read_bytes - self._suspension_read_bytes - PROCESS_MARGIN_BYTES - process_bytes
        tier_bytes = self._get_max_tier_bytes(self.prediction_bytes + process_bytes)
        return min(new_bytes, tier_bytes) >= ESSENTIAL_TIER_BYTES

    def suspend_prediction(self) -> None:
        """Start no process until the run has read more new data than that process would displace."""
        self._suspension_read_bytes = self.read_bytes

    def _get_max_tier_bytes(self, prediction_bytes: int) -> float:
        if not self.is_bounded:
            return math.inf
        total_bytes = self._total_bytes
        if self._is_tiny and prediction_bytes:
            total_bytes = min(total_bytes, self.read_bytes)
        margin_bytes = PROCESS_MARGIN_BYTES if self.has_margin or prediction_bytes else 0
        return total_bytes - margin_bytes - prediction_bytes


def move_margin_to_disk(budget: Budget, limit_bytes: int) -> Budget:
    """Below TINY_WORKER_BYTES, give an existing disk tier the slots that PROCESS_MARGIN_BYTES displaces."""
    if limit_bytes >= TINY_WORKER_BYTES or not budget.disk_slot_count:
        return budget
    tier_slot_count = int(MemoryShare(budget, limit_bytes).max_tier_bytes) // BLOCK_BYTES
    moved_count = max(budget.memory_slot_count - tier_slot_count, 0)
    return budget._replace(
        memory_slot_count=budget.memory_slot_count - moved_count,
        disk_slot_count=budget.disk_slot_count + moved_count,
    )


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
