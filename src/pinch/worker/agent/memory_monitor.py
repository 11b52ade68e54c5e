"""Shrinks the memory tier and ends optional processes before the analysis runs out of memory.

No OOM kill is acceptable: cgroup v2 may kill the whole group, and batch systems fail the job for any.
"""

import asyncio
import time
from collections.abc import Callable

from pinch.common.system.memory_headroom import HeadroomGauge
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.memory_pressure import MemoryPressure, get_max_total_bytes
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.ipc.arena import ArenaWriter

RELEASE_BATCH_SLOTS = 2048  # A larger batch has more adjacent slots, but its first memory is free later.
MIN_GROWTH_SLOTS = 16
EXHAUSTED_SAMPLE_SECONDS = 0.05  # With nothing left to free, a sample can only show more headroom.


class MemoryMonitor:
    def __init__(
        self, budget: Budget, scheduler: Scheduler, arena: ArenaWriter, on_resize: Callable[[], None]
    ) -> None:
        self._gauge = HeadroomGauge()
        self.pressure = MemoryPressure(
            arena.slot_count * BLOCK_BYTES, get_max_total_bytes(budget, self._gauge.limit_bytes)
        )
        self.shortage_callbacks: list[Callable[[], None]] = []  # Each ends optional processes.
        self._scheduler = scheduler
        self._arena = arena
        self._on_resize = on_resize
        self._loop = asyncio.get_running_loop()
        self._sample_memory()

    def _release_slots(self) -> None:
        while slots := self._scheduler.retire_slots(RELEASE_BATCH_SLOTS):
            self._arena.release_slots(slots)

    def _sample_memory(self) -> None:
        pressure, cache = self.pressure, self._scheduler.cache
        headroom_bytes = self._gauge.read_headroom()
        pressure.add_sample(time.monotonic(), headroom_bytes + self._arena.get_allocated_bytes())
        if pressure.spare_bytes < 0:
            for callback in self.shortage_callbacks:
                callback()
        min_count, max_count = self._scheduler.min_slot_count, self._arena.slot_count
        slot_count = min(max(pressure.allowed_tier_bytes // BLOCK_BYTES, min_count), max_count)
        if slot_count < cache.slot_count or cache.slot_count < slot_count >= min(
            cache.slot_count + MIN_GROWTH_SLOTS, max_count
        ):
            self._scheduler.resize_memory(slot_count)
            self._on_resize()
        self._release_slots()
        is_exhausted = slot_count == min_count and not cache.excess_count and pressure.spare_bytes < 0
        delay = EXHAUSTED_SAMPLE_SECONDS if is_exhausted else pressure.get_sample_delay(headroom_bytes)
        self._loop.call_later(delay, self._sample_memory)
