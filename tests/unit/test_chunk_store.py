"""Chunk files, their write order, and the epoch fence around deletions."""

import asyncio
import contextlib
import errno
import os
import shutil
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from pinch.common.errors import UnavailableError, UsageError
from pinch.common.system import synchronizer
from pinch.common.transport.status import DiskFailedError, StaleEpochError
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.membership import add_nodes
from pinch.model.messages import Chunk, Inventory, InventoryRequest
from pinch.model.ownership import Member, Placement
from pinch.model.placement import get_group_index
from pinch.server.node.settings import Tuning
from pinch.server.storage.chunk_store import ChunkStore, get_data_size, get_file_size
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.reconciler import Reconciler, is_union_complete
from tests.support.trees import create_random_bytes, write_tree

DATASET_ID = "ab" * 16


def create_chunk(size, seed=0):
    data = create_random_bytes(size, seed)
    return Chunk(create_chunk_reference(data), memoryview(data))


@pytest.fixture
def store(tmp_path):
    return ChunkStore(tmp_path)


@pytest.fixture
def synced_paths(monkeypatch):
    paths = []
    monkeypatch.setattr(synchronizer, "sync_path", lambda path: paths.append(Path(path)))
    return paths


def get_chunk_path(store, chunk):
    return Path(store.get_path(DATASET_ID, chunk.reference.digest.hex()))


def test_file_size_determines_data_size():
    sizes = {count * BLOCK_BYTES + offset for count in range(65) for offset in (-33, -1, 0, 1, 33)}
    assert all(get_data_size(get_file_size(size)) == size for size in sizes if 0 < size <= CHUNK_BYTES)


def test_content_is_synced_before_its_name_and_every_new_directory_after(store, synced_paths, monkeypatch):
    rename = os.rename
    monkeypatch.setattr(os, "rename", lambda *paths: (synced_paths.append(paths), rename(*paths)))
    chunk = create_chunk(100)
    store.write_chunks(DATASET_ID, [chunk])
    temporary_path, renamed, *directories = synced_paths
    assert renamed == (str(temporary_path), str(get_chunk_path(store, chunk)))
    assert set(directories) == set(get_chunk_path(store, chunk).parents[:3])


def test_confirmation_syncs_a_name_that_a_crashed_process_left(store, synced_paths):
    chunk, absent = create_chunk(100), create_chunk(200)
    store.write_chunks(DATASET_ID, [chunk])
    synced_paths.clear()
    missing = ChunkStore(store.data_directory).confirm_chunks(DATASET_ID, [chunk.reference, absent.reference])
    assert missing == [absent.reference]
    assert set(synced_paths) == set(get_chunk_path(store, chunk).parents[:3])


def test_batch_with_a_wrong_digest_stores_nothing(store):
    wrong = Chunk(create_chunk(100, 1).reference, create_chunk(100, 2).data)
    with pytest.raises(UsageError, match="does not match its digest"):
        store.write_chunks(DATASET_ID, [create_chunk(100), wrong])
    assert [path for path in store.data_directory.rglob("*") if path.is_file()] == []


def test_start_deletes_only_partial_chunk_files(tmp_path):
    write_tree(tmp_path, {"incoming/0001": b"recording", "incoming/7.pinch-partial": b"torn"})
    ChunkStore(tmp_path)
    assert os.listdir(tmp_path / "incoming") == ["0001"]


def test_retried_write_recreates_a_directory_that_was_deleted(store):
    chunk = create_chunk(100)
    store.write_chunks(DATASET_ID, [chunk])
    shutil.rmtree(Path(store.root, DATASET_ID))
    with contextlib.suppress(FileNotFoundError):
        store.write_chunks(DATASET_ID, [chunk])
    store.write_chunks(DATASET_ID, [chunk])
    assert store.read_chunk(DATASET_ID, chunk.reference.digest) == chunk


@pytest.mark.parametrize("damage", [0, 5, 8, 100, -1, "truncate", "empty", "extend"])
def test_damaged_file_is_quarantined_until_rewritten(store, damage):
    chunk = create_chunk(BLOCK_BYTES + 10)
    store.write_chunks(DATASET_ID, [chunk])
    assert store.read_chunk(DATASET_ID, chunk.reference.digest) == chunk
    content = bytearray(get_chunk_path(store, chunk).read_bytes())
    if isinstance(damage, int):
        content[damage] ^= 1
    else:
        content = {"truncate": content[:-1], "empty": b"", "extend": content + b"\0"}[damage]
    get_chunk_path(store, chunk).write_bytes(content)

    assert store.read_chunk(DATASET_ID, chunk.reference.digest) is None
    assert [path.read_bytes() for path in (store.data_directory / "quarantine").iterdir()] == [content]
    assert store.confirm_chunks(DATASET_ID, [chunk.reference]) == [chunk.reference]
    store.write_chunks(DATASET_ID, [chunk])
    assert list((store.data_directory / "quarantine").iterdir()) == []


@pytest.mark.parametrize("group_count", [1, 3, 256, 1024])
def test_inventories_partition_the_chunks(store, group_count):
    chunks = [create_chunk(50, seed) for seed in range(200)]
    store.write_chunks(DATASET_ID, chunks)
    for index in range(group_count):
        listed = store.list_chunks(InventoryRequest(index, group_count)).get(DATASET_ID, [])
        references = (chunk.reference for chunk in chunks)
        assert set(listed) == {
            item for item in references if get_group_index(item.digest, group_count) == index
        }


INTACT, DAMAGED, RECONCILED = Inventory({}, False, True), Inventory({}), Inventory({}, True, True)


@pytest.mark.parametrize(
    ("is_intact", "inventories", "silent_count", "expected"),
    [
        (False, [DAMAGED], 0, True),  # All nodes restarted.
        (False, [], 1, False),  # A restarted node whose partner is down.
        (True, [RECONCILED], 1, True),  # A substitute.
        (False, [RECONCILED], 2, True),
        (True, [DAMAGED], 1, False),  # The survivor may have been rolled back.
        (True, [INTACT, INTACT], 1, True),  # An owner died during a migration.
        (True, [INTACT], 2, False),  # Both former owners are down.
    ],
)
def test_group_is_reconciled_only_if_no_chunk_can_be_hidden(is_intact, inventories, silent_count, expected):
    assert is_union_complete(is_intact, inventories, silent_count) == expected


async def test_split_keeps_each_group_state(store):
    members = [Member(f"n{index}", f"host:{index + 1}", f"d{index}", True) for index in range(17)]
    placements = [add_nodes(Placement(), members[:16])]
    placements.append(add_nodes(placements[0], members))
    fence = EpochFence(lambda: asyncio.sleep(0, placements.pop(0)))
    reconciler = Reconciler(SimpleNamespace(name="n0", tuning=Tuning()), store, fence, None)
    await fence.refresh_placement()
    index, *damaged_indexes = reconciler.create_heartbeat().damaged_groups
    reconciler._reconciled_groups[index] = 1
    reconciler._damaged_groups.remove(index)

    placement = await fence.refresh_placement()
    heartbeat = reconciler.create_heartbeat()
    owned_children = {child for child in (2 * index, 2 * index + 1) if 0 in placement.groups[child].owners}
    assert heartbeat.group_count == 512
    assert heartbeat.reconciled_groups.keys() == owned_children != set()
    assert heartbeat.damaged_groups == [2 * parent + half for parent in damaged_indexes for half in (0, 1)]


async def test_epoch_waits_for_a_deletion_even_if_its_caller_is_cancelled():
    placements = [Placement(1)]

    async def read_placement():
        return placements[-1]

    fence = EpochFence(read_placement)
    has_started, may_finish = threading.Event(), threading.Event()
    deletion = asyncio.create_task(fence.run_deletion(1, lambda: (has_started.set(), may_finish.wait())))
    try:
        await asyncio.to_thread(has_started.wait)
        deletion.cancel()
        placements.append(Placement(2))
        advance = asyncio.create_task(fence.require_epoch(2))
        await asyncio.sleep(0.2)
        assert fence.placement.epoch == 1
    finally:
        may_finish.set()
    await advance
    with pytest.raises(StaleEpochError):
        await fence.run_deletion(1, pytest.fail)
    with pytest.raises(UnavailableError, match="epoch 3 does not exist"):
        await fence.run_deletion(3, pytest.fail)


def test_slow_reader_of_a_damaged_file_does_not_quarantine_its_replacement(store, monkeypatch):
    chunk = create_chunk(1000)
    store.write_chunks(DATASET_ID, [chunk])
    path = Path(store.get_path(DATASET_ID, chunk.reference.digest.hex()))
    path.write_bytes(path.read_bytes()[:-4] + b"junk")

    def replace_file_before_hashing(data):
        monkeypatch.undo()
        store.write_chunks(DATASET_ID, [chunk])
        return hash_blocks(data)

    monkeypatch.setattr("pinch.server.storage.chunk_store.hash_blocks", replace_file_before_hashing)
    assert store.read_chunk(DATASET_ID, chunk.reference.digest) == chunk
    assert store.read_chunk(DATASET_ID, chunk.reference.digest) == chunk
    assert not store.list_quarantined_digests()


def test_failed_open_does_not_quarantine_the_replacement(store, monkeypatch):
    chunk = create_chunk(1000)
    store.write_chunks(DATASET_ID, [chunk])

    def replace_file_and_fail(*arguments, **options):
        monkeypatch.undo()
        store.write_chunks(DATASET_ID, [chunk])
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr("builtins.open", replace_file_and_fail)
    monkeypatch.setattr("os.open", replace_file_and_fail)
    assert store.read_chunk(DATASET_ID, chunk.reference.digest) == chunk
    assert not store.list_quarantined_digests()


def test_reused_inode_does_not_quarantine_the_replacement(store, monkeypatch):
    chunk = create_chunk(1000)
    store.write_chunks(DATASET_ID, [chunk])
    path = get_chunk_path(store, chunk)
    content = path.read_bytes()
    path.write_bytes(content[:-4] + b"junk")

    def restore_content_before_hashing(data):
        monkeypatch.undo()
        path.write_bytes(content)
        return hash_blocks(data)

    monkeypatch.setattr("pinch.server.storage.chunk_store.hash_blocks", restore_content_before_hashing)
    assert store.read_chunk(DATASET_ID, chunk.reference.digest) == chunk
    assert not store.list_quarantined_digests()


def test_few_unreadable_files_are_quarantined_and_more_fail_the_disk(store, monkeypatch):
    chunks = [create_chunk(1000, seed) for seed in range(10)]
    store.write_chunks(DATASET_ID, chunks)

    def fail_to_read(*arguments):
        raise OSError(errno.EIO, "Input/output error")

    monkeypatch.setattr("pinch.server.storage.chunk_store._read_chunk_file", fail_to_read)
    assert [store.read_chunk(DATASET_ID, chunk.reference.digest) for chunk in chunks[:2]] == [None, None]
    assert not store.disk.failure
    for chunk in chunks[2:]:
        with pytest.raises(DiskFailedError, match="cannot read 3 files"):
            store.read_chunk(DATASET_ID, chunk.reference.digest)
    assert len(store.list_quarantined_digests()) == 2

    monkeypatch.undo()
    restarted = ChunkStore(store.data_directory)
    restarted.restore_quarantined_chunks()
    assert [restarted.read_chunk(DATASET_ID, chunk.reference.digest) for chunk in chunks] == chunks


@pytest.mark.parametrize("operation", ["read", "confirm", "list", "write", "delete"])
def test_replaced_directory_gives_no_result(store, operation):
    chunk = create_chunk(1000)
    store.write_chunks(DATASET_ID, [chunk])
    shutil.rmtree(store.root)
    os.mkdir(store.root)
    with pytest.raises(DiskFailedError, match="unmounted or replaced"):
        {
            "read": lambda: store.read_chunk(DATASET_ID, chunk.reference.digest),
            "confirm": lambda: store.confirm_chunks(DATASET_ID, [chunk.reference]),
            "list": lambda: store.list_chunks(InventoryRequest()),
            "write": lambda: store.write_chunks(DATASET_ID, [chunk]),
            "delete": lambda: store.delete_chunks(DATASET_ID, [chunk.reference]),
        }[operation]()
