"""The headroom of both cgroup versions, and the memory that the policy derives from it."""

from unittest.mock import Mock

import pytest

from pinch.common.system import memory_headroom
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.instructions import Fetch, Spill
from pinch.policy.scheduler.memory_pressure import MIN_SAMPLE_SECONDS, MemoryPressure, reserve_process_memory
from pinch.policy.scheduler.plan import Prediction
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.simulator.workload import create_manifest
from pinch.worker.agent import memory_monitor
from tests.support.scheduler import complete_instructions, read_blocks

MIB = 1 << 20
V1_FILES = {
    "memory.usage_in_bytes": f"{90 * MIB}\n",
    "memory.kmem.usage_in_bytes": f"{5 * MIB}\n",
    "memory.stat": f"cache {50 * MIB}\nactive_file {MIB}\ntotal_shmem {30 * MIB}\n"
    f"total_inactive_file {12 * MIB}\ntotal_active_file {8 * MIB}\n",
}
V2_FILES = {
    "memory.current": f"{90 * MIB}\n",
    "memory.stat": f"anon {30 * MIB}\nfile {50 * MIB}\nsock {4 * MIB}\nshmem {30 * MIB}\n"
    f"inactive_file {12 * MIB}\nactive_file {8 * MIB}\nslab_reclaimable {5 * MIB}\nslab_unreclaimable {MIB}\n"
    "workingset_activate_file 1000\n",
}


@pytest.mark.parametrize(
    ("limit_name", "files"),
    [("memory.limit_in_bytes", V1_FILES), ("memory.max", V2_FILES), ("memory.high", V2_FILES)],
)
def test_headroom_is_that_of_the_tightest_cgroup(monkeypatch, tmp_path, limit_name, files):
    limits = {(tmp_path, limit_name, 100 * MIB), (tmp_path / "child", limit_name, 120 * MIB)}
    for directory, _, limit_bytes in limits:
        directory.mkdir(exist_ok=True)
        for name, text in (files | {limit_name: f"{limit_bytes}\n"}).items():
            (directory / name).write_text(text)
    monkeypatch.setattr(memory_headroom, "list_memory_limits", lambda: limits)
    gauge = memory_headroom.HeadroomGauge()
    assert gauge.read_headroom() == 35 * MIB
    (tmp_path / limit_name).write_text("max\n")
    assert gauge.read_headroom() == 55 * MIB
    gauge.close()


def test_tier_shrinks_before_optional_processes_end():
    pressure, outcomes = MemoryPressure(64 * MIB), []
    for time, usable_mib in enumerate([200, 60, 32, 20]):
        for delay_seconds in range(0, 100, 10):
            pressure.add_sample(100 * time + delay_seconds, usable_mib * MIB)
        outcomes.append((round(pressure.allowed_tier_bytes / MIB), pressure.spare_bytes >= 0))
    assert outcomes == [(184, True), (44, True), (16, True), (10, False)]


def test_allocation_in_progress_is_extrapolated_and_its_peak_is_remembered():
    pressure = MemoryPressure(64 * MIB)
    for index in range(11):
        pressure.add_sample(index * 0.002, (120 - 4 * index) * MIB)
    assert pressure.allowed_tier_bytes < 32 * MIB
    pressure.add_sample(1, 120 * MIB)
    assert pressure.allowed_tier_bytes < 70 * MIB
    pressure.add_sample(100, 120 * MIB)
    assert pressure.allowed_tier_bytes > 100 * MIB


def test_samples_are_frequent_only_near_the_limit():
    pressure = MemoryPressure(64 * MIB)
    assert pressure.get_sample_delay(20 * MIB) == MIN_SAMPLE_SECONDS
    assert pressure.get_sample_delay(8 << 30) > 0.5


def create_monitor(monkeypatch, limit_mib, budget_mib):
    gauge = Mock(limit_bytes=limit_mib * MIB, read_headroom=lambda: (limit_mib - 50) * MIB)
    monkeypatch.setattr(memory_monitor, "HeadroomGauge", lambda: gauge)
    budget = reserve_process_memory(divide_budget(budget_mib * MIB, limit_mib * MIB // 4), limit_mib * MIB)
    scheduler, arena = (
        Scheduler(budget),
        Mock(slot_count=budget.memory_slot_count, memory=Mock(get_allocated_bytes=int)),
    )
    return memory_monitor.MemoryMonitor(budget, scheduler, arena, Mock()), scheduler


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the memory tier cannot pay for the process")
@pytest.mark.parametrize(("limit_mib", "budget_mib"), [(256, 16), (192, 36)])
async def test_prediction_process_has_room_beside_a_small_tier_below_512_mib(
    monkeypatch, limit_mib, budget_mib
):
    monitor, scheduler = create_monitor(monkeypatch, limit_mib, budget_mib)
    scheduler.block_clock = 1024 * MIB // BLOCK_BYTES
    assert monitor.max_process_count


async def test_prediction_process_starts_at_launch_below_512_mib(monkeypatch):
    assert create_monitor(monkeypatch, 256, 128)[0].max_process_count == 1


@pytest.mark.parametrize(
    ("limit_mib", "budget_mib", "moved_mib", "has_process"),
    [
        (128, 40, 6, False),
        (256, 128, 29.5, True),
        (256, 64, 30, True),
        (256, 1024, 22.5, True),
        (512, 160, 28.8, True),
        (900, 32, 0, True),
        (256, 32, 0, False),
        (24, 8, 0, False),
    ],
)
def test_disk_tier_gets_the_slots_that_the_processes_displace(limit_mib, budget_mib, moved_mib, has_process):
    budget = divide_budget(budget_mib * MIB, limit_mib * MIB // 4)
    fitted = reserve_process_memory(budget, limit_mib * MIB)
    moved_count = fitted.disk_slot_count - budget.disk_slot_count
    assert moved_count == budget.memory_slot_count - fitted.memory_slot_count
    assert moved_count * BLOCK_BYTES / MIB == pytest.approx(moved_mib, abs=0.1)
    assert bool(fitted.prediction_bytes) == has_process


def execute_instructions(scheduler, is_written=True):
    while instructions := scheduler.take_instructions():
        for instruction in instructions:
            if isinstance(instruction, Fetch):
                scheduler.complete_blocks(instruction.keys, len(instruction.keys) * BLOCK_BYTES)
            elif isinstance(instruction, Spill) and is_written is not None:
                scheduler.complete_spill(instruction.keys, is_written)


def scan_blocks(scheduler, block_count, is_written=True):
    for keys in (range(key, key + 4) for key in range(0, block_count, 4)):
        scheduler.record_read(0, keys)
        scheduler.request_blocks(keys.start, keys)
        execute_instructions(scheduler, is_written)
        scheduler.release_request(keys.start)
    execute_instructions(scheduler, is_written)


def create_buffered_scheduler():
    scheduler = Scheduler(divide_budget(128 * MIB, 32 * MIB))
    scheduler.cache.is_disk_buffered = True
    return scheduler


def test_read_blocks_move_to_a_buffered_disk_tier_and_idle_ones_follow():
    scheduler = create_buffered_scheduler()
    cache = scheduler.cache
    scan_blocks(scheduler, 320)
    assert 32 <= cache.memory_block_count < 64
    for _ in range(2):
        cache.spill_all_blocks()
        execute_instructions(scheduler)
    assert (cache.memory_block_count, cache.disk_block_count) == (0, 320)
    assert cache.available_count == cache.slot_count


def test_memory_tier_keeps_the_blocks_if_a_buffered_disk_tier_fails():
    scheduler = create_buffered_scheduler()
    scan_blocks(scheduler, 320, is_written=False)
    scheduler.cache.spill_all_blocks()
    assert scheduler.cache.memory_block_count >= 300


def test_demands_proceed_while_a_buffered_disk_tier_hangs():
    scheduler = create_buffered_scheduler()
    scan_blocks(scheduler, 2 * scheduler.cache.slot_count // 4 * 4, is_written=None)
    scheduler.cache.spill_all_blocks()
    assert scheduler.cache.available_count > scheduler.cache.slot_count // 4


def test_both_tiers_hold_a_working_set_beyond_a_buffered_disk_tier():
    scheduler = create_buffered_scheduler()
    cache = scheduler.cache
    scan_blocks(scheduler, block_count := (cache.capacity - cache.free_target - 32) // 4 * 4)
    assert cache.memory_block_count + cache.disk_block_count == block_count


def test_refetches_count_as_avoidable_before_they_are_read():
    """Otherwise a scan's window evicts the whole working set before the tier takes its margin back."""
    scheduler = Scheduler(divide_budget(32 * MIB, 32 * MIB))
    cache = scheduler.cache
    scheduler.resize_memory(300)
    scheduler.retire_slots(1000)
    for key in range(364):
        read_blocks(scheduler, range(key, key + 1))
    file = create_manifest({b"file": 64 * BLOCK_BYTES}).find_file(b"file")._replace(ordinal=0)
    scheduler.start_plan(Prediction("scan", 0, iter([(file, 0, file.entry.size)]), initial_blocks=64), 0)
    complete_instructions(scheduler)
    assert scheduler.statistics["scan"].prefetched_blocks == cache.avoidable_fetch_count == 64
    scheduler.record_read(0, range(64))
    assert cache.avoidable_fetch_count == 64
