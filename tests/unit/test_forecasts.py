from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.disk_slots import DiskSlots
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.forecasts import Forecasts
from pinch.worker.agent.memory_monitor import MemoryMonitor
from pinch.worker.ipc.arena import ArenaWriter
from pinch.worker.ipc.messages import NO_STREAM


async def test_memory_tier_and_pushed_pages_together_are_within_the_budget():
    budget = divide_budget(64 << 20, 64 << 20)
    scheduler, tier_bytes = Scheduler(budget), budget.memory_slot_count * BLOCK_BYTES
    memory = MemoryMonitor(budget, scheduler, ArenaWriter(budget.memory_slot_count), lambda: None)
    forecasts, mounts = Forecasts(scheduler, memory, budget.memory_slot_count), [object() for _ in range(5)]
    assert forecasts.create_forecast(mounts[0], 1).max_pushed_bytes == 0
    assert scheduler.cache.slot_count == budget.memory_slot_count
    scheduler.list_next_ranges = lambda stream, max_count: [(1, 0, 4096)]
    sizes = [forecasts.create_forecast(mount, 1).max_pushed_bytes for mount in mounts]
    assert sizes[0] > 0
    assert sum(sizes) + scheduler.cache.slot_count * BLOCK_BYTES <= tier_bytes


async def test_disk_tier_gives_only_unwritten_slots_to_mappings():
    budget = divide_budget(256 << 20, 64 << 20)
    scheduler = Scheduler(budget)
    memory = MemoryMonitor(budget, scheduler, ArenaWriter(budget.memory_slot_count), lambda: None)
    forecasts = Forecasts(scheduler, memory, budget.memory_slot_count, budget.disk_slot_count)
    slot_count, mount = scheduler.cache.slot_count + budget.disk_slot_count, object()
    for requested_bytes in (8 << 20, 32 << 20, 1 << 30):
        granted_bytes = forecasts.create_forecast(mount, NO_STREAM, requested_bytes).max_pushed_bytes
        assert min(requested_bytes, 64 << 20) <= granted_bytes < 80 << 20
        assert granted_bytes + scheduler.cache.capacity * BLOCK_BYTES <= slot_count * BLOCK_BYTES
    slots = DiskSlots(100)
    slots.record_write(written_slots := slots.allocate(90))
    slots.release(written_slots[50:])
    assert (slots.remove_unwritten_slots(20), slots.capacity) == (10, 90)
