import os

import pytest

from pinch.model.digest import BLOCK_BYTES, DIGEST_BYTES
from pinch.worker.ipc import arena
from pinch.worker.ipc.arena import ArenaReader, ArenaWriter
from tests.support.arenas import publish_block

SLOT_COUNT = 4
BUCKET_COUNT = 2 * SLOT_COUNT + 1


def store_block(writer, slot, key):
    block = os.urandom(BLOCK_BYTES)
    writer.invalidate_slot(slot)
    publish_block(writer, slot, key, block)
    return block


@pytest.fixture
def writer():
    return ArenaWriter(SLOT_COUNT)


@pytest.fixture
def reader(writer):
    return ArenaReader(writer.descriptor, SLOT_COUNT)


@pytest.mark.parametrize("has_total_store_order", [True, False])
def test_range_spans_blocks(writer, reader, monkeypatch, has_total_store_order):
    monkeypatch.setattr(arena, "HAS_TOTAL_STORE_ORDER", has_total_store_order)
    assert reader.copy_range(0, 0, 1, b"".join) is None
    data = store_block(writer, 3, 0) + store_block(writer, 1, 1)
    assert reader.copy_range(0, 100, BLOCK_BYTES, b"".join) == data[100 : 100 + BLOCK_BYTES]
    assert reader.copy_range(0, 100, 2 * BLOCK_BYTES, b"".join) is None


def test_colliding_keys_survive_removal_from_their_chain(writer, reader):
    blocks = [store_block(writer, slot, slot * BUCKET_COUNT) for slot in range(SLOT_COUNT)]
    writer.invalidate_slot(2)
    blocks[2] = None
    offsets = [slot * BUCKET_COUNT * BLOCK_BYTES for slot in range(SLOT_COUNT)]
    assert [reader.copy_range(0, offset, BLOCK_BYTES, b"".join) for offset in offsets] == blocks


def test_slot_reused_during_a_copy_is_a_miss_even_if_the_key_returns(writer, reader):
    store_block(writer, 0, 0)

    def copy_during_eviction(pieces):
        store_block(writer, 0, 5)
        data = b"".join(pieces)
        store_block(writer, 0, 0)
        return data

    assert reader.copy_range(0, 0, 10, copy_during_eviction) is None


def test_torn_block_is_a_miss_without_total_store_order(writer, reader, monkeypatch):
    monkeypatch.setattr(arena, "HAS_TOTAL_STORE_ORDER", False)
    store_block(writer, 0, 0)
    writer.get_slot_view(0)[9] ^= 1
    assert reader.copy_range(0, 0, 10, b"".join) is None


def test_every_block_of_a_full_chain_is_found():
    slot_count = 200
    writer = ArenaWriter(slot_count)
    keys = [slot * (2 * slot_count + 1) for slot in range(slot_count)]
    blocks = [store_block(writer, slot, key) for slot, key in enumerate(keys)]
    reader = ArenaReader(writer.descriptor, slot_count)
    assert [reader.copy_range(0, key * BLOCK_BYTES, BLOCK_BYTES, b"".join) for key in keys] == blocks


@pytest.mark.parametrize("old_byte_count", range(0, DIGEST_BYTES + 1, 8))
def test_torn_seal_is_a_miss_without_total_store_order(writer, reader, monkeypatch, old_byte_count):
    """The reader sees the old key and generation, the next block's bytes, and a part of its seal."""
    monkeypatch.setattr(arena, "HAS_TOTAL_STORE_ORDER", False)
    store_block(writer, 0, 0)
    old_seal, _ = writer.get_slot_seal(0)
    next_block = store_block(writer, 0, 1)
    next_seal, _ = writer.get_slot_seal(0)
    writer.invalidate_slot(0)
    writer.publish_slot(0, 0, old_seal[:old_byte_count] + next_seal[old_byte_count:], len(next_block))
    assert reader.copy_range(0, 0, 10, b"".join) is None
