"""Shrinks the memory tier and ends optional processes before the analysis runs out of memory.

No OOM kill is acceptable: cgroup v2 may kill the whole group, and batch systems fail the job for any.
"""

import asyncio
import mmap
import time
from collections.abc import Callable

from pinch.common.system.memory_headroom import HeadroomGauge
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.memory_pressure import (
    MAX_AVOIDABLE_FETCH_BYTES,
    MemoryPressure,
    MemoryShare,
    move_margin_to_disk,
)
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.ipc.arena import ArenaWriter

RELEASE_BATCH_SLOTS = 2048  # A larger batch has more adjacent slots, but its first memory is free later.
MIN_GROWTH_SLOTS = 16
EXHAUSTED_SAMPLE_SECONDS = 0.05  # With nothing left to free, a sample can only show more headroom.
PREDICTION_PROCESS_BYTES = 24 << 20  # After its imports.


def measure_prediction_bytes(process_id: int) -> int:
    try:
        with open(f"/proc/{process_id}/statm", "rb", buffering=0) as file:
            resident_count, shared_count = map(int, file.read(256).split()[1:3])
    except OSError:  # The agent has no descriptor left, or /proc hides the process.
        return PREDICTION_PROCESS_BYTES
    return max((resident_count - shared_count) * mmap.PAGESIZE, PREDICTION_PROCESS_BYTES)


def fit_budget_to_cgroup(budget: Budget) -> Budget:
    return move_margin_to_disk(budget, HeadroomGauge().limit_bytes)


class MemoryMonitor:
    def __init__(
        self, budget: Budget, scheduler: Scheduler, arena: ArenaWriter, on_resize: Callable[[], None]
    ) -> None:
        self._gauge = HeadroomGauge()
        self.pressure = MemoryPressure(arena.slot_count * BLOCK_BYTES)
        self.share = MemoryShare(budget, self._gauge.limit_bytes)
        self._prediction_processes: dict[int, Callable[[], None]] = {}  # By process ID, what kills each.
        self.shortage_callbacks: list[Callable[[], None]] = []  # Each ends optional processes.
        self.session_bytes = 0  # What the tier leaves for the state of further datasets.
        self.has_refetches = False  # Whether the tier has been too small since `session_bytes` was set.
        self._scheduler = scheduler
        self._arena = arena
        self._on_resize = on_resize
        self._loop = asyncio.get_running_loop()
        self._sample_memory()

    def reserve_prediction_memory(self) -> None:
        """Shrink the tier before a process starts. The reservation lasts until the next sample."""
        self.share.prediction_bytes += PREDICTION_PROCESS_BYTES
        self._resize_tier()
        self._release_slots()

    def add_prediction_process(self, process_id: int, kill_process: Callable[[], None]) -> None:
        self._prediction_processes[process_id] = kill_process

    def remove_prediction_process(self, process_id: int) -> None:
        self._prediction_processes.pop(process_id, None)

    def set_session_bytes(self, session_bytes: int) -> None:
        self.session_bytes = session_bytes
        if self.has_refetches:  # They would continue until the next sample.
            self.has_refetches = False
            self._resize_tier()

    def check_refetches(self) -> None:
        """Once the smaller tier doubles the traffic, end the prediction processes, or else use the margin.

        The state of further datasets gives way too, through `has_refetches`.
        """
        cache = self._scheduler.cache
        if cache.avoidable_fetch_count * BLOCK_BYTES <= MAX_AVOIDABLE_FETCH_BYTES:
            return
        self.has_refetches = True
        cache.reset_avoidable_fetches()
        if self.share.is_bounded:
            if not self._prediction_processes:
                self.share.has_margin = False
            self._suspend_prediction()
            self._resize_tier()

    def _suspend_prediction(self) -> None:
        self._scheduler.cache.reset_avoidable_fetches()
        self.share.suspend_prediction()
        self.share.prediction_bytes = 0
        while self._prediction_processes:
            self._prediction_processes.popitem()[1]()

    def _resize_tier(self) -> None:
        cache, min_count, max_count = (
            self._scheduler.cache,
            self._scheduler.min_slot_count,
            self._arena.slot_count,
        )
        budget_bytes = max_count * BLOCK_BYTES - self.session_bytes
        tier_bytes = int(min(self.pressure.allowed_tier_bytes, self.share.max_tier_bytes, budget_bytes))
        slot_count = min(max(tier_bytes // BLOCK_BYTES, min_count), max_count)
        if slot_count < cache.slot_count or cache.slot_count < slot_count >= min(
            cache.slot_count + MIN_GROWTH_SLOTS, max_count
        ):
            self._scheduler.resize_memory(slot_count)
            self._on_resize()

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
        min_count = self._scheduler.min_slot_count
        if self.share.is_bounded:
            self.share.prediction_bytes = sum(map(measure_prediction_bytes, self._prediction_processes))
            if self.share.is_exceeded:
                self._suspend_prediction()
        self._resize_tier()
        self._release_slots()
        is_exhausted = cache.slot_count == min_count and not cache.excess_count and pressure.spare_bytes < 0
        delay = EXHAUSTED_SAMPLE_SECONDS if is_exhausted else pressure.get_sample_delay(headroom_bytes)
        self._loop.call_later(delay, self._sample_memory)
