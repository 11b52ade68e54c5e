"""The order in which a node serves demand, prefetch and users."""

import asyncio
from functools import partial
from unittest.mock import Mock

from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.server.storage.block_store import BlockStore
from pinch.server.storage.priority import WriteScheduler
from pinch.server.storage.remote_cache import RemoteCache
from pinch.server.storage.request_queue import QueuedRequest
from tests.support.waiting import TIMEOUT_SECONDS


async def run_writes(connections, write_count):
    """Each connection is a (user, is_prefetch) that always has data. Return them in the order of writes."""
    scheduler, order = WriteScheduler(), []

    def write_data(connection):
        if len(order) < write_count:
            order.append(connection)
            scheduler.record_bytes(7000, connection[1])
            scheduler.add_write(*connection, partial(write_data, connection))

    for connection in connections:
        scheduler.add_write(*connection, partial(write_data, connection))
    while len(order) < write_count:
        await asyncio.sleep(0)
    return order


async def test_demand_is_first_and_prefetch_keeps_an_eighth_of_the_bytes():
    order = await run_writes([("a", True)] * 20 + [("a", False)], 800)
    assert order[0] == ("a", False)
    assert 99 <= order.count(("a", True)) <= 101


async def test_users_get_equal_shares_however_many_connections_they_have():
    for is_large_prefetch, is_small_prefetch in (False, False), (True, True), (False, True):
        order = await run_writes([("a", is_large_prefetch)] * 8 + [("b", is_small_prefetch)], 100)
        assert order.count(("b", is_small_prefetch)) == 50


async def test_demand_does_not_wait_for_the_fill_of_a_prefetch(tmp_path):
    content = bytes(BLOCK_BYTES)
    cluster_map = ClusterMap(1, [StorageNode("node", "127.0.0.1:1")], OWNER_PAIR.pack(0, 0))
    digest_hex, may_finish, fills = create_chunk_reference(content).digest.hex(), asyncio.Event(), []

    async def send_request(source, entry, request, is_last):
        fills.append(request.is_prefetch)
        if request.is_prefetch:
            await may_finish.wait()
        return 200, hash_blocks(content) + content

    def start_response(is_prefetch):
        request = RangeRequest("0" * 32, digest_hex, 0, 1, 1, is_prefetch, 0, 0, 0, BLOCK_BYTES)
        return cache.start_response(QueuedRequest(request, "", None))

    with (tmp_path / "blocks").open("w+b") as file:
        cache = RemoteCache(BlockStore(file.fileno(), 1 << 20), Mock(), lambda: cluster_map)
        cache._send_request = send_request
        prefetches = [start_response(True) for _ in range(2)]
        demands = asyncio.gather(*(start_response(False) for _ in range(2)))
        responses = await asyncio.wait_for(demands, TIMEOUT_SECONDS)
        may_finish.set()
        responses += await asyncio.gather(*prefetches)
        await asyncio.gather(*cache._writes)
    assert fills == [True, False]
    assert {(status, b"".join(parts)) for status, parts in responses} == {
        (200, hash_blocks(content) + content)
    }
