import asyncio
from collections import deque
from unittest.mock import Mock

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pinch.common.errors import AdmissionError
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.shared_agent.cache import SharedCache
from pinch.worker.shared_agent.layout import create_layout
from pinch.worker.shared_agent.store import (
    SLOT_TABLE_BYTES,
    RunCacheView,
    SharedBlockStore,
    create_block_name,
)

SLOT_COUNT = 128


class Store(SharedBlockStore):
    """With a file that holds the digest of each slot's bytes."""

    def __init__(self):
        super().__init__(SLOT_COUNT, 2)
        self.digests = {}
        self.writable_count = SLOT_COUNT

    def write_block(self, slot, block):
        self.digests[slot] = block[1]
        self.add_block(slot, *block)


@pytest.fixture
def store():
    return Store()


def create_block(number):
    """Return its name and its digest."""
    return create_block_name("dataset", number.to_bytes(32), 0), hash_block(number.to_bytes(8))


def count_hits(view, numbers):
    """Read the blocks as a run does."""
    hit_count, store = 0, view.store
    for name, digest in map(create_block, numbers):
        if (slot := store.find_slot(name)) is not None:
            assert store.verify_block(slot, name, store.digests[slot]) and store.digests[slot] == digest
            view.note_hit(slot)
            hit_count += 1
            continue
        for slot in view.allocate_slots(1):
            if slot < store.writable_count:
                store.write_block(slot, (name, digest))
            else:
                view.record_failed_write()
    return hit_count


def test_rerun_of_twice_the_capacity_hits_the_whole_cache(store):
    hit_counts = [count_hits(RunCacheView(store, 0), range(2 * SLOT_COUNT)) for _ in range(3)]
    assert hit_counts == [0, SLOT_COUNT, SLOT_COUNT]


def test_rerun_after_two_concurrent_runs_of_twice_the_capacity_hits_the_cache(store):
    views = RunCacheView(store, 0), RunCacheView(store, 1)
    for number in range(0, 2 * SLOT_COUNT + SLOT_COUNT // 4, 8):
        for view in views[:: 1 if number % 16 else -1]:
            count_hits(view, range(number, number + 8))
    assert count_hits(RunCacheView(store, 0), range(2 * SLOT_COUNT + SLOT_COUNT // 4)) >= SLOT_COUNT // 2


async def test_failed_write_stores_no_block_and_the_written_slots_are_reused(store):
    stored_count = SLOT_COUNT // 4

    def write_slots(slots, disk_slots, on_result):
        on_result({slot for slot in disk_slots if slot < stored_count})

    for numbers in range(SLOT_COUNT), range(1000, 1000 + stored_count):
        cache = Mock(_view=RunCacheView(store, 0), _loop=asyncio.get_running_loop())
        cache._arena.get_key, cache._copier.write_slots = int, write_slots
        for number in numbers:
            cache._unwritten = deque([(*create_block(number), number, number)])
            await SharedCache._write_blocks(cache)
        assert store.count_blocks() == stored_count
    assert all(store.find_slot(create_block(number)[0]) is not None for number in numbers)


def test_full_disk_is_a_smaller_cache(store):
    stored_count = store.writable_count = SLOT_COUNT // 4
    count_hits(RunCacheView(store, 0), range(SLOT_COUNT))
    hit_counts = [count_hits(RunCacheView(store, 0), range(1000, 1000 + stored_count)) for _ in range(2)]
    assert hit_counts == [0, stored_count]


def test_new_run_evicts_the_oldest_run(store):
    for start in (0, 1000, 2000):
        count_hits(RunCacheView(store, 0), range(start, start + SLOT_COUNT // 2))
    for start in (1000, 2000):
        assert count_hits(RunCacheView(store, 0), range(start, start + SLOT_COUNT // 2)) == SLOT_COUNT // 2


def test_long_run_caches_its_later_working_set(store):
    view = RunCacheView(store, 0)
    count_hits(view, range(SLOT_COUNT))
    hit_counts = [count_hits(view, range(1000, 1000 + SLOT_COUNT // 2)) for _ in range(10)]
    assert hit_counts[-1] == SLOT_COUNT // 2


def test_many_small_runs_waste_no_slots(store):
    for number in range(SLOT_COUNT):
        count_hits(RunCacheView(store, number % 2), [number])
    assert store.count_blocks() == SLOT_COUNT


def test_block_that_another_process_overwrote_is_rejected(store):
    count_hits(RunCacheView(store, 0), [1])
    slot = store.find_slot(name := create_block(1)[0])
    store.write_block(slot, create_block(2))
    assert not store.verify_block(slot, name, store.digests[slot])


def test_old_run_evicts_a_newer_one_once_that_has_ended(store):
    old_view = RunCacheView(store, 0)
    count_hits(RunCacheView(store, 1), range(SLOT_COUNT))
    numbers = range(1000, 1000 + SLOT_COUNT // 2)
    assert [count_hits(old_view, numbers) for _ in range(2)] == [0, 0]
    store.generations[1] = 0
    assert [count_hits(old_view, numbers) for _ in range(2)] == [0, len(numbers)]


def test_truncated_store_keeps_and_reuses_its_first_slots(store):
    count_hits(RunCacheView(store, 0), range(SLOT_COUNT))
    store.record_truncation(stored_count := SLOT_COUNT // 4)
    store.writable_count = stored_count
    assert store.count_blocks() == stored_count
    hit_counts = [count_hits(RunCacheView(store, 0), range(1000, 1000 + stored_count)) for _ in range(2)]
    assert hit_counts == [0, stored_count]


@settings(derandomize=True)
@given(st.integers(1, 1 << 42), st.integers(1, 1 << 36), st.none() | st.integers(1, 256))
def test_layout_fits_the_budget(total_bytes, max_memory_bytes, max_run_count):
    try:
        layout = create_layout(total_bytes, max_memory_bytes, max_run_count)
    except AdmissionError:
        return
    memory_bytes = layout.max_run_count * layout.run_bytes + layout.disk_slot_count * SLOT_TABLE_BYTES
    assert memory_bytes <= max_memory_bytes
    assert memory_bytes + layout.disk_slot_count * BLOCK_BYTES <= total_bytes
    budget = layout.create_run_budget()
    assert budget.get_used_bytes(budget.memory_slot_count) <= layout.run_bytes
