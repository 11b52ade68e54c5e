"""Tells mount servers which ranges to push to the page cache, and leaves room for them in the budget."""

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.memory_monitor import MemoryMonitor
from pinch.worker.agent.server import Reader
from pinch.worker.ipc.messages import NO_STREAM, Forecast

MAX_RANGE_COUNT = 256
TIER_DIVISOR = 6  # A mount gets this part of the memory tier, or half of that if it has no mappings.
MIN_PUSHED_BYTES = 512 << 10
MAX_PUSHED_BYTES = 16 << 20
MAX_MOUNT_COUNT = 2
MIN_DISK_SHARE, MAX_DISK_SHARE = 1 / 32, 1 / 3  # What mounts with mappings get of the disk tier.


class Forecasts:
    def __init__(
        self, scheduler: Scheduler, memory: MemoryMonitor, slot_count: int, disk_slot_count: int = 0
    ) -> None:
        self._scheduler = scheduler
        self._memory = memory
        self._slot_count = slot_count
        self._mount_bytes = min(slot_count // TIER_DIVISOR * BLOCK_BYTES, MAX_PUSHED_BYTES)
        self._reserved_bytes: dict[Reader, int] = {}
        self._granted_bytes: dict[Reader, int] = {}  # The reservations whose slots have been freed.
        self._disk_bytes = disk_slot_count * BLOCK_BYTES
        self._taken_disk_bytes: dict[Reader, int] = {}

    def create_forecast(self, reader: Reader, stream: int, requested_bytes: int = 0) -> Forecast:
        reserved_bytes, scheduler = self._reserved_bytes, self._scheduler
        disk_bytes = self._take_disk_bytes(reader, requested_bytes) if requested_bytes else 0
        if self._mount_bytes < MIN_PUSHED_BYTES:
            return Forecast([], disk_bytes)
        has_ranges = stream != NO_STREAM and scheduler.is_prefetch_enabled
        ranges = scheduler.list_next_ranges(stream, MAX_RANGE_COUNT) if has_ranges else []
        has_mappings = ranges or requested_bytes
        needed_bytes = self._mount_bytes if has_mappings else self._mount_bytes // 2 * (stream == NO_STREAM)
        if needed_bytes > reserved_bytes.get(reader, 0) and len({*reserved_bytes, reader}) <= MAX_MOUNT_COUNT:
            reserved_bytes[reader] = needed_bytes
            self._memory.set_pushed_bytes(sum(reserved_bytes.values()))
        free_count = self._slot_count - scheduler.cache.slot_count - scheduler.cache.excess_count
        if free_count * BLOCK_BYTES >= sum(reserved_bytes.values()):
            self._granted_bytes.update(reserved_bytes)
        return Forecast(ranges, self._granted_bytes.get(reader, 0) + disk_bytes)

    def _take_disk_bytes(self, reader: Reader, requested_bytes: int) -> int:
        """Return what the disk tier has given to `reader`, after giving what the memory tier cannot."""
        taken_bytes = self._taken_disk_bytes.get(reader, 0)
        needed_bytes = (
            max(requested_bytes - self._mount_bytes, self._disk_bytes * MIN_DISK_SHARE) - taken_bytes
        )
        spare_bytes = self._disk_bytes * MAX_DISK_SHARE - sum(self._taken_disk_bytes.values())
        if (slot_count := -int(-min(needed_bytes, spare_bytes) // BLOCK_BYTES)) > 0:
            taken_bytes += self._scheduler.cache.remove_unwritten_disk_slots(slot_count) * BLOCK_BYTES
            self._taken_disk_bytes[reader] = taken_bytes
        return taken_bytes
