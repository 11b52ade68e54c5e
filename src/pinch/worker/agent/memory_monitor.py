"""Shrinks the memory tier and ends optional processes before the analysis runs out of memory.

No OOM kill is acceptable: cgroup v2 may kill the whole group, and batch systems fail the job for any.
"""

import asyncio
import time
from collections.abc import Callable

from pinch.common.system.memory_headroom import HeadroomGauge
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.memory_pressure import (
    SMALL_WORKER_BYTES,
    MemoryPressure,
)
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.ipc.arena import ArenaWriter

RELEASE_BATCH_SLOTS = 2048  # A larger batch has more adjacent slots, but its first memory is free later.
MIN_GROWTH_SLOTS = 16
EXHAUSTED_SAMPLE_SECONDS = 0.05  # With nothing left to free, a sample can only show more headroom.
MAX_PREDICTION_PROCESS_COUNT = 4  # Each dataset has its own.
MAX_AVOIDABLE_FETCH_BYTES = 4 << 20  # Beyond this `Cache.avoidable_fetch_count`, the tier is too small.
MIN_RELEASE_BYTES = 1 << 20
IDLE_SECONDS = 0.05  # After this long without a read, the windows move to a buffered disk tier.


class MemoryMonitor:
    def __init__(
        self, budget: Budget, scheduler: Scheduler, arena: ArenaWriter, on_resize: Callable[[], None]
    ) -> None:
        self._gauge = HeadroomGauge()
        self.pressure = MemoryPressure(arena.slot_count * BLOCK_BYTES)
        self.max_process_count = MAX_PREDICTION_PROCESS_COUNT
        if self._gauge.limit_bytes < SMALL_WORKER_BYTES:
            self.max_process_count = int(budget.prediction_bytes > 0)
        self._block_clock, self._read_time = 0, 0.0  # Of the last sample that found a read.
        self.shortage_callbacks: list[Callable[[], None]] = []  # Each ends optional processes.
        self.session_bytes = 0  # What the tier leaves for the state of further datasets.
        self._pushed_bytes = 0  # What it leaves for the pages that mounts push to the page cache.
        self.has_refetches = False  # Whether the tier has been too small since `session_bytes` was set.
        self._scheduler = scheduler
        self._arena = arena
        self._on_resize = on_resize
        self._loop = asyncio.get_running_loop()
        self._sample_memory()

    def set_session_bytes(self, session_bytes: int) -> None:
        self.session_bytes = session_bytes
        if self.has_refetches:  # They would continue until the next sample.
            self.has_refetches = False
            self._resize_tier()

    def set_pushed_bytes(self, pushed_bytes: int) -> None:
        self._pushed_bytes = pushed_bytes
        self._resize_tier()
        self._release_slots()

    def check_refetches(self) -> None:
        """Once the smaller tier doubles the traffic, the state of further datasets must give way."""
        cache = self._scheduler.cache
        if cache.avoidable_fetch_count * BLOCK_BYTES > MAX_AVOIDABLE_FETCH_BYTES:
            self.has_refetches = True
            cache.reset_avoidable_fetches()

    def _resize_tier(self) -> None:
        cache, min_count, max_count = (
            self._scheduler.cache,
            self._scheduler.min_slot_count,
            self._arena.slot_count,
        )
        budget_bytes = max_count * BLOCK_BYTES - self.session_bytes - self._pushed_bytes
        tier_bytes = int(min(self.pressure.allowed_tier_bytes, budget_bytes))
        slot_count = min(max(tier_bytes // BLOCK_BYTES, min_count), max_count)
        if slot_count < cache.slot_count or cache.slot_count < slot_count >= min(
            cache.slot_count + MIN_GROWTH_SLOTS, max_count
        ):
            self._scheduler.resize_memory(slot_count)
            self._on_resize()

    def _release_slots(self) -> None:
        while slots := self._scheduler.retire_slots(RELEASE_BATCH_SLOTS):
            self._arena.release_slots(slots)

    def _release_idle_memory(self, now: float, allocated_bytes: int) -> None:
        """Free the slots whose blocks are in the page cache, which the kernel can reclaim without delay."""
        scheduler, cache = self._scheduler, self._scheduler.cache
        if scheduler.block_clock != self._block_clock or scheduler.request_count:
            self._block_clock, self._read_time = scheduler.block_clock, now
        if cache.in_flight_count or cache.spilling_count:
            return
        if now - self._read_time > IDLE_SECONDS and cache.memory_block_count:
            cache.spill_all_blocks()
            if cache.spilling_count:
                self._on_resize()
        if allocated_bytes - cache.memory_block_count * BLOCK_BYTES >= MIN_RELEASE_BYTES:
            self._arena.release_slots(cache.memory.free)

    def _sample_memory(self) -> None:
        pressure, cache = self.pressure, self._scheduler.cache
        headroom_bytes = self._gauge.read_headroom()
        allocated_bytes = self._arena.memory.get_allocated_bytes()
        pressure.add_sample(now := time.monotonic(), headroom_bytes + allocated_bytes)
        if pressure.spare_bytes < 0:
            for callback in self.shortage_callbacks:
                callback()
        min_count = self._scheduler.min_slot_count
        self._resize_tier()
        self._release_slots()
        if cache.is_disk_buffered:
            self._release_idle_memory(now, allocated_bytes)
        is_exhausted = cache.slot_count == min_count and not cache.excess_count and pressure.spare_bytes < 0
        delay = EXHAUSTED_SAMPLE_SECONDS if is_exhausted else pressure.get_sample_delay(headroom_bytes)
        self._loop.call_later(delay, self._sample_memory)
