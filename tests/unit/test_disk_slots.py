import pytest

from pinch.policy.scheduler.disk_slots import PROBE_INTERVAL_BLOCKS, DiskSlots

SLOT_COUNT = 1000


def spill_blocks(slots, block_count, can_write):
    """Return the slots that were written."""
    written_slots = []
    for _ in range(block_count):
        slots.record_eviction(1)
        if slots:
            if can_write(slot := slots.allocate(1)[0]):
                slots.record_write([slot])
                written_slots.append(slot)
            else:
                slots.retire([slot])
    return written_slots


def test_capacity_follows_a_disk_that_fills_and_is_freed():
    slots = DiskSlots(SLOT_COUNT)
    written_slots = spill_blocks(slots, 10 * PROBE_INTERVAL_BLOCKS, lambda slot: slot < 100)
    assert slots.capacity == 100
    written_slots += spill_blocks(slots, PROBE_INTERVAL_BLOCKS + SLOT_COUNT, lambda slot: True)
    assert slots.capacity == SLOT_COUNT
    assert sorted(written_slots) == list(range(SLOT_COUNT))


def test_bad_sector_costs_one_slot():
    slots = DiskSlots(SLOT_COUNT)
    spill_blocks(slots, 3 * SLOT_COUNT, lambda slot: slot != 5)
    assert slots.capacity == SLOT_COUNT - 1


@pytest.mark.parametrize(
    "is_verified, expected_capacity", [(lambda slot: slot % 2, SLOT_COUNT), (lambda slot: False, 16)]
)
def test_only_a_series_of_failed_loads_shrinks_the_tier(is_verified, expected_capacity):
    slots = DiskSlots(SLOT_COUNT)
    for slot in spill_blocks(slots, SLOT_COUNT // 2, lambda slot: True):
        slots.record_load([slot], was_verified := is_verified(slot))
        if was_verified:
            slots.release([slot])
    assert slots.capacity == expected_capacity


def test_extent_gets_adjacent_slots_while_there_are_any():
    slots = DiskSlots(12)
    slots.record_write(slots.allocate(8))
    slots.release([0, 2, 3, 4, 6])
    assert [slots.allocate(count) for count in (3, 2, 4)] == [[2, 3, 4], [8, 9], [0, 6, 10, 11]]
    assert not slots


def test_truncated_tier_grows_again_and_allocates_no_slot_twice():
    slots = DiskSlots(SLOT_COUNT)
    slots.record_write(slots.allocate(500))
    slots.release(list(range(50, 498)))
    slots.truncate(100)
    slots.release([498])
    assert slots.capacity == 101
    written_slots = spill_blocks(slots, PROBE_INTERVAL_BLOCKS + SLOT_COUNT, lambda slot: True)
    assert sorted(written_slots) == [slot for slot in range(50, SLOT_COUNT) if slot != 499]
