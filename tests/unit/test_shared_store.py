import mmap

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pinch.common.errors import AdmissionError
from pinch.model.digest import BLOCK_BYTES, hash_block
from pinch.worker.agent.scratch import ScratchFile
from pinch.worker.shared_agent.layout import create_layout
from pinch.worker.shared_agent.store import SLOT_TABLE_BYTES, Block, BlockStore, Lane, create_block_name

SLOT_COUNT = 128


@pytest.fixture
def store(tmp_path):
    file = ScratchFile(tmp_path, SLOT_COUNT * BLOCK_BYTES, True)
    yield BlockStore(file, SLOT_COUNT, 2)
    file.close()


def create_block(number):
    view = memoryview(mmap.mmap(-1, BLOCK_BYTES))
    view[:8] = number.to_bytes(8)
    return Block(create_block_name("dataset", number.to_bytes(32), 0), hash_block(view), view)


def load_block(store, slot, name):
    view = memoryview(mmap.mmap(-1, BLOCK_BYTES))
    store.file.read_views([view], slot * BLOCK_BYTES)
    digest = hash_block(view)
    return digest if store.verify_block(slot, name, digest) else None


def count_hits(lane, numbers):
    """Read the blocks as a run does."""
    hit_count = 0
    for block in map(create_block, numbers):
        slot = lane.store.find_slot(block.name)
        if slot is None:
            lane.append_blocks([block])
        else:
            assert load_block(lane.store, slot, block.name) == block.digest
            lane.note_hit(slot)
            hit_count += 1
    return hit_count


def test_rerun_of_twice_the_capacity_hits_the_whole_cache(store):
    hit_counts = [count_hits(Lane(store, 0), range(2 * SLOT_COUNT)) for _ in range(3)]
    assert hit_counts == [0, SLOT_COUNT, SLOT_COUNT]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each run evicts the other's first blocks")
def test_rerun_after_two_concurrent_runs_of_twice_the_capacity_hits_the_cache(store):
    lanes = Lane(store, 0), Lane(store, 1)
    for number in range(0, 2 * SLOT_COUNT + SLOT_COUNT // 4, 8):
        for lane in lanes[:: 1 if number % 16 else -1]:
            count_hits(lane, range(number, number + 8))
    assert count_hits(Lane(store, 0), range(2 * SLOT_COUNT + SLOT_COUNT // 4)) >= SLOT_COUNT // 2


def test_full_disk_is_a_smaller_cache(store, monkeypatch):
    write_views, stored_count = store.file.write_views, SLOT_COUNT // 4
    monkeypatch.setattr(
        store.file,
        "write_views",
        lambda views, offset: offset < stored_count * BLOCK_BYTES and write_views(views, offset),
    )
    count_hits(Lane(store, 0), range(SLOT_COUNT))
    hit_counts = [count_hits(Lane(store, 0), range(1000, 1000 + stored_count)) for _ in range(2)]
    assert hit_counts == [0, stored_count]


def test_new_run_evicts_the_oldest_run(store):
    for start in (0, 1000, 2000):
        count_hits(Lane(store, 0), range(start, start + SLOT_COUNT // 2))
    for start in (1000, 2000):
        assert count_hits(Lane(store, 0), range(start, start + SLOT_COUNT // 2)) == SLOT_COUNT // 2


def test_long_run_caches_its_later_working_set(store):
    lane = Lane(store, 0)
    count_hits(lane, range(SLOT_COUNT))
    hit_counts = [count_hits(lane, range(1000, 1000 + SLOT_COUNT // 2)) for _ in range(10)]
    assert hit_counts[-1] == SLOT_COUNT // 2


def test_many_small_runs_waste_no_slots(store):
    for number in range(SLOT_COUNT):
        count_hits(Lane(store, number % 2), [number])
    assert store.count_blocks() == SLOT_COUNT


def test_block_that_another_process_overwrote_is_rejected(store):
    first, second = create_block(1), create_block(2)
    Lane(store, 0).append_blocks([first])
    slot = store.find_slot(first.name)
    store.write_blocks(slot, [second])
    assert load_block(store, slot, first.name) is None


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
