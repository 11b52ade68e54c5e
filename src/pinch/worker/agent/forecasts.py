"""Tells mount servers which ranges to push to the page cache, and leaves room for them in the budget."""

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.memory_monitor import MemoryMonitor
from pinch.worker.agent.server import Reader
from pinch.worker.ipc.messages import Forecast

MAX_RANGE_COUNT = 256
TIER_DIVISOR = 6  # A mount gets this part of the memory tier.
MIN_PUSHED_BYTES = 512 << 10
MAX_PUSHED_BYTES = 16 << 20
MAX_MOUNT_COUNT = 2


class Forecasts:
    def __init__(self, scheduler: Scheduler, memory: MemoryMonitor, slot_count: int) -> None:
        self._scheduler = scheduler
        self._memory = memory
        self._slot_count = slot_count
        self._mount_bytes = min(slot_count // TIER_DIVISOR * BLOCK_BYTES, MAX_PUSHED_BYTES)
        self._granted_bytes: dict[Reader, int] = {}

    def create_forecast(self, reader: Reader, stream: int) -> Forecast:
        granted_bytes, cache = self._granted_bytes, self._scheduler.cache
        if self._mount_bytes < MIN_PUSHED_BYTES or not self._scheduler.is_prefetch_enabled:
            return Forecast([], 0)
        ranges = self._scheduler.list_next_ranges(stream, MAX_RANGE_COUNT)
        if ranges and reader not in granted_bytes and len(granted_bytes) < MAX_MOUNT_COUNT:
            granted_bytes[reader] = 0
            self._memory.set_pushed_bytes(len(granted_bytes) * self._mount_bytes)
        free_bytes = (self._slot_count - cache.slot_count - cache.excess_count) * BLOCK_BYTES
        if reader in granted_bytes and free_bytes >= len(granted_bytes) * self._mount_bytes:
            granted_bytes[reader] = self._mount_bytes
        return Forecast(ranges, granted_bytes.get(reader, 0))
