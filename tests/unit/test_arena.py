import itertools
import os
import random

import pytest

from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, DIGEST_BYTES, hash_block
from pinch.worker.ipc import arena
from pinch.worker.ipc.arena import ArenaReader, ArenaWriter, create_seal
from pinch.worker.ipc.slot_memory import group_slots
from tests.support.arenas import publish_block, publish_extent

SLOT_COUNT = 4
COLLIDING_KEY_STEP = (2 * SLOT_COUNT + 1) * BLOCKS_PER_CHUNK


def store_block(writer, slot, key):
    block = os.urandom(BLOCK_BYTES)
    writer.invalidate_slots([slot])
    publish_block(writer, slot, key, block)
    return block


@pytest.fixture
def has_total_store_order():
    return True


@pytest.fixture
def writer(monkeypatch, has_total_store_order):
    monkeypatch.setattr(arena, "HAS_TOTAL_STORE_ORDER", has_total_store_order)
    return ArenaWriter(SLOT_COUNT)


@pytest.fixture
def reader(writer):
    return ArenaReader(*writer.descriptors, SLOT_COUNT)


@pytest.mark.parametrize("has_total_store_order", [True, False])
def test_range_spans_blocks(writer, reader):
    assert reader.copy_range(0, 0, 1, b"".join) is None
    data = store_block(writer, 3, 0) + store_block(writer, 1, 1)
    assert reader.copy_range(0, 100, BLOCK_BYTES, b"".join) == data[100 : 100 + BLOCK_BYTES]
    assert reader.copy_range(0, 100, 2 * BLOCK_BYTES, b"".join) is None


def test_colliding_keys_survive_removal_from_their_chain(writer, reader):
    blocks = [store_block(writer, slot, slot * COLLIDING_KEY_STEP) for slot in range(SLOT_COUNT)]
    writer.invalidate_slots([2])
    blocks[2] = None
    offsets = [slot * COLLIDING_KEY_STEP * BLOCK_BYTES for slot in range(SLOT_COUNT)]
    assert [reader.copy_range(0, offset, BLOCK_BYTES, b"".join) for offset in offsets] == blocks


def test_slot_reused_during_a_copy_is_a_miss_even_if_the_key_returns(writer, reader):
    store_block(writer, 0, 0)

    def copy_during_eviction(pieces):
        store_block(writer, 0, 5)
        data = b"".join(pieces)
        store_block(writer, 0, 0)
        return data

    assert reader.copy_range(0, 0, 10, copy_during_eviction) is None


@pytest.mark.parametrize("has_total_store_order", [False])
def test_torn_block_is_a_miss_without_total_store_order(writer, reader):
    store_block(writer, 0, 0)
    writer.memory.get_slot_view(0)[9] ^= 1
    assert reader.copy_range(0, 0, 10, b"".join) is None


def test_every_block_of_a_full_chain_is_found():
    slot_count = 200
    writer = ArenaWriter(slot_count)
    keys = [slot * (2 * slot_count + 1) * BLOCKS_PER_CHUNK for slot in range(slot_count)]
    blocks = [store_block(writer, slot, key) for slot, key in enumerate(keys)]
    reader = ArenaReader(*writer.descriptors, slot_count)
    assert [reader.copy_range(0, key * BLOCK_BYTES, BLOCK_BYTES, b"".join) for key in keys] == blocks


@pytest.mark.parametrize("has_total_store_order", [False])
@pytest.mark.parametrize("old_byte_count", range(0, DIGEST_BYTES + 1, 8))
def test_torn_seal_is_a_miss_without_total_store_order(writer, reader, monkeypatch, old_byte_count):
    """The reader sees the old key and generation, the next block's bytes, and a part of its seal."""
    old_seal = create_seal(0, hash_block(store_block(writer, 0, 0)))
    next_block = store_block(writer, 0, 1)
    torn_seal = old_seal[:old_byte_count] + create_seal(1, hash_block(next_block))[old_byte_count:]
    writer.invalidate_slots([0])
    with monkeypatch.context() as patch:
        patch.setattr(arena, "create_seal", lambda key, digest: torn_seal)
        publish_block(writer, 0, 0, next_block)
    assert reader.copy_range(0, 0, 10, b"".join) is None


def test_adjacent_slots_are_one_piece_even_across_chunks():
    writer = ArenaWriter(8)
    reader = ArenaReader(*writer.descriptors, 8)
    data = os.urandom(6 * BLOCK_BYTES - 5)
    publish_extent(writer, [3, 4], BLOCKS_PER_CHUNK - 2, data[: 2 * BLOCK_BYTES])
    publish_extent(writer, [5, 6, 0, 1], BLOCKS_PER_CHUNK, data[2 * BLOCK_BYTES :])
    offset = (BLOCKS_PER_CHUNK - 2) * BLOCK_BYTES
    pieces = reader.copy_range(0, offset + 7, len(data) - 7, lambda pieces: list(map(bytes, pieces)))
    assert pieces == [data[7 : 4 * BLOCK_BYTES], data[4 * BLOCK_BYTES :]]
    assert writer.get_byte_count([5, 6, 0, 1]) == len(data) - 2 * BLOCK_BYTES


@pytest.mark.parametrize("reused_slot", range(SLOT_COUNT))
def test_only_a_copied_slot_invalidates_a_copy(writer, reader, reused_slot):
    data = os.urandom(SLOT_COUNT * BLOCK_BYTES)
    publish_extent(writer, range(SLOT_COUNT), 0, data)

    def copy_during_eviction(pieces):
        store_block(writer, reused_slot, reused_slot)
        return b"".join(pieces)

    expected = None if reused_slot < 3 else data[: 3 * BLOCK_BYTES]
    assert reader.copy_range(0, 0, 3 * BLOCK_BYTES, copy_during_eviction) == expected


@pytest.mark.parametrize("is_verified_on_read", [False, True])
def test_random_extents_match_a_model(is_verified_on_read):
    generator, slot_count = random.Random(1), 24
    writer = ArenaWriter(slot_count, is_verified_on_read=is_verified_on_read)
    reader = ArenaReader(*writer.descriptors, slot_count)
    slots_by_key = {}

    def draw_keys():
        start = generator.randrange(3) * (2 * slot_count + 1) * BLOCKS_PER_CHUNK + generator.randrange(58, 70)
        return range(start, start + generator.randint(1, 6))

    def create_content(keys):
        return b"".join(key.to_bytes(8) * (BLOCK_BYTES // 8) for key in keys)

    for _ in range(1000):
        keys = draw_keys()
        keys = keys[: BLOCKS_PER_CHUNK - keys.start % BLOCKS_PER_CHUNK]
        shift = generator.randrange(3)
        slots = [(key + shift) % slot_count for key in keys]
        if generator.random() < 0.3:
            slots = generator.sample(range(slot_count), len(keys))
        writer.invalidate_slots(slots)
        slots_by_key = {key: slot for key, slot in slots_by_key.items() if slot not in slots}
        if generator.random() < 0.8:
            publish_extent(writer, slots, keys.start, create_content(keys))
            slots_by_key.update(zip(keys, slots, strict=True))
        stored_keys = {writer.get_key(slot): slot for slot in range(slot_count)}
        stored_keys.pop(None, None)
        assert stored_keys == slots_by_key
        for keys in (draw_keys() for _ in range(4)):
            expected = create_content(keys) if slots_by_key.keys() >= set(keys) else None
            assert (
                reader.copy_range(0, keys.start * BLOCK_BYTES, len(keys) * BLOCK_BYTES, b"".join) == expected
            )
            cached_count = len(list(itertools.takewhile(slots_by_key.__contains__, keys)))
            cached_bytes = reader.count_cached_bytes(
                0, keys.start * BLOCK_BYTES + 1, len(keys) * BLOCK_BYTES - 1
            )
            assert cached_bytes == max(cached_count * BLOCK_BYTES - 1, 0)


@pytest.mark.parametrize(
    ("slots", "expected"),
    [
        ([], []),
        ([4], [[4]]),
        ([4, 5, 6], [[4, 5, 6]]),
        ([0, 2, 1, 3], [[0], [2], [1], [3]]),
        ([5, 6, 1], [[5, 6], [1]]),
    ],
)
def test_slots_are_grouped_in_order(slots, expected):
    assert list(map(list, group_slots(slots))) == expected
