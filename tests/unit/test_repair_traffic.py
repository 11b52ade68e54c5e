"""The pace, the order and the comparison of repairs."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from pinch.model.balancing import update_placement
from pinch.model.digest import create_chunk_reference
from pinch.model.membership import set_copy_count
from pinch.model.messages import Chunk, InventoryRequest, RepairStatus, sum_repairs
from pinch.model.placement import get_group_index
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.reconciler import count_earlier_holders
from pinch.server.storage.repair_traffic import YIELDING_BYTES_PER_SECOND, CopyTraffic, RepairThrottle
from tests.unit.test_balancing import create_placement

DATASET_ID = "0" * 32


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(now=1000.0, request_rate=0, request_count=0)

    async def sleep(seconds):
        clock.now += seconds
        clock.request_count += clock.request_rate * seconds

    for module in ("pinch.server.storage.repair_traffic", "pinch.common.transport.tasks"):
        monkeypatch.setattr(f"{module}.time", SimpleNamespace(monotonic=lambda: clock.now))
        monkeypatch.setattr(f"{module}.asyncio", SimpleNamespace(sleep=sleep))
    return clock


def measure_seconds(clock, throttle, batch_count):
    started_at = clock.now
    for _ in range(batch_count):
        asyncio.run(throttle.acquire_bytes(YIELDING_BYTES_PER_SECOND))
    return clock.now - started_at


def test_repair_is_limited_only_while_the_node_has_readers(clock):
    throttle = RepairThrottle(lambda: clock.request_count)
    assert measure_seconds(clock, throttle, 20) == 0
    clock.request_count = clock.request_rate = 50
    assert measure_seconds(clock, throttle, 20) == 19
    clock.request_rate = 1
    assert measure_seconds(clock, throttle, 20) <= 2


def test_stated_rate_applies_without_readers(clock):
    assert measure_seconds(clock, RepairThrottle(lambda: 0, YIELDING_BYTES_PER_SECOND / 2), 6) == 10


def test_rebalancing_pauses_while_repair_copies(clock):
    throttle = RepairThrottle(lambda: 0)
    repair = CopyTraffic(throttle)
    rebalancing = CopyTraffic(throttle, repair)
    assert measure_seconds(clock, rebalancing, 1) == 0
    repair.record_copy(1)
    assert measure_seconds(clock, rebalancing, 1) == 1


def test_status_extrapolates_to_the_groups_that_are_not_listed(clock):
    traffic = CopyTraffic(RepairThrottle(lambda: 0))
    traffic.start_pass(8)
    assert traffic.create_status() is None
    traffic.started_group_count, traffic.missing_bytes = 2, 1000
    assert traffic.create_status() == RepairStatus(4000, 0, None)
    clock.now += 5
    traffic.record_copy(500)
    assert traffic.create_status() == RepairStatus(3500, 100, 35)
    assert sum_repairs([traffic.create_status(), None, RepairStatus(10, 1, 10)]) == RepairStatus(
        3510, 101, 35
    )


def test_groups_with_one_survivor_are_more_exposed():
    before = set_copy_count(create_placement(8), 3)
    members = [replace(member, is_live=index > 1) for index, member in enumerate(before.members)]
    after = update_placement(before, members)
    for index, (old, new) in enumerate(zip(before.groups, after.groups, strict=True)):
        for substitute in new.owners.keys() - old.owners.keys():
            assert count_earlier_holders(after, index, substitute) == len(old.owners.keys() - {0, 1})


@pytest.mark.parametrize("group_count", [256, 1024])
@pytest.mark.parametrize("compares_sizes", [False, True])
def test_only_groups_with_other_digests_are_listed(tmp_path, group_count, compares_sizes):
    chunks = [
        Chunk(create_chunk_reference(data), memoryview(data))
        for data in map(str.encode, map(str, range(600)))
    ]
    stores = []
    for name, count in (("peer", 600), ("own", 599)):
        (tmp_path / name).mkdir()
        stores.append(ChunkStore(tmp_path / name))
        stores[-1].write_chunks(DATASET_ID, chunks[:count])
    peer, own = stores
    os.unlink(path := own.get_path(DATASET_ID, chunks[0].reference.digest.hex()))
    os.mkdir(path)
    os.truncate(own.get_path(DATASET_ID, chunks[1].reference.digest.hex()), 1)
    listed = set()
    for index in range(group_count):
        request = InventoryRequest(index, group_count, compares_sizes=compares_sizes)
        request = replace(request, known_digests=own.compute_group_digests(request))
        listed.update(peer.list_chunks(request).get(DATASET_ID, ()))
    groups = {chunk.reference: get_group_index(chunk.reference.digest, group_count) for chunk in chunks}
    expected_groups = {groups[chunks[index].reference] for index in (0, -1, int(compares_sizes))}
    assert listed == {reference for reference, index in groups.items() if index in expected_groups}
