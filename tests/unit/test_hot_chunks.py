import random
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from pinch.common.errors import UsageError
from pinch.model.chunk_request import ACCEPTS_CACHES, ACCEPTS_PEERS, Offer, RangeRequest
from pinch.model.chunk_serving import parse_request_line
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.server.storage import hot_chunks
from pinch.server.storage.hot_chunks import HOT_RUN_COUNT, IDLE_SECONDS, HotChunks
from pinch.worker.fetch.sharing import Sharing

NODES = [StorageNode(f"storage-{index}", f"host-{index}:1") for index in range(1000)]
CLUSTER_MAP = ClusterMap(1, NODES, OWNER_PAIR.pack(0, 1))


def create_request(first=0, count=16, sharing=ACCEPTS_PEERS, hold=10_000, chunk_index=0):
    return RangeRequest("d" * 32, f"{chunk_index:064x}", first, count, 1, False, sharing, hold)


def create_offer(index, workers_per_host=4):
    host = f"192.0.{2 + index // workers_per_host // 256}.{index // workers_per_host % 256}"
    return Offer(host, 1000 + index, bytes(32), index.to_bytes(32))


def create_hot_router():
    router = HotChunks(lambda: CLUSTER_MAP)
    for index in range(HOT_RUN_COUNT - 1):
        assert router.route_request(create_request(), f"early-{index}", None, 100) is None
    return router


def get_sources(router, index, request, now):
    redirect = router.route_request(request, f"run-{index}", create_offer(index), now)
    return [int(holder.address.rpartition(":")[2]) - 1000 for holder in redirect.holders] if redirect else []


@settings(derandomize=True, max_examples=100)
@given(
    st.lists(
        st.tuples(st.integers(0, 30), st.integers(0, 3), st.integers(3, 16), st.floats(0, 0.3)),
        max_size=120,
        unique_by=lambda event: event[:2],
    )
)
def test_readers_go_to_earlier_holders_of_the_same_blocks_with_bounded_fan_out(events):
    router, now, held, assigned = create_hot_router(), 100, {}, Counter()
    for index, quarter, count, delay in events:
        now += delay
        blocks = range(16 * quarter, 16 * quarter + count)
        sources = get_sources(router, index, create_request(blocks.start, count, hold=1000), now)
        assert index not in sources
        assert all(now - held[source, block] <= 1 for source in sources for block in blocks)
        assigned.update((source, block) for source in sources[:1] for block in blocks)
        held |= {(index, block): now for block in blocks}
    assert max(assigned.values(), default=0) <= 2


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_a_burst_forms_a_shallow_tree_with_few_roots(is_shuffled):
    router, depths = create_hot_router(), {}
    for index in random.Random(0).sample(range(1500), 1500) if is_shuffled else range(1500):
        sources = get_sources(router, index, create_request(), 100)
        depths[index] = depths[sources[0]] + 1 if sources else 0
    assert list(depths.values()).count(0) <= 15
    assert max(depths.values()) <= 30


def test_a_holder_on_the_same_host_is_preferred():
    router = create_hot_router()
    for index in (3, 8, 7):
        get_sources(router, index, create_request(), 100)
    assert get_sources(router, 4, create_request(), 101)[0] == 7


def test_only_many_runs_at_once_make_a_chunk_hot():
    router = HotChunks(lambda: CLUSTER_MAP)
    assert not any(router.route_request(create_request(), "run", None, 100) for _ in range(1000))
    times = (100 + index * (IDLE_SECONDS + 1) for index in range(100))
    assert not any(router.route_request(create_request(), f"run-{now}", None, now) for now in times)
    assert "PRIVATE KEY" in create_hot_router().route_request(create_request(), "run", None, 100).key_pem


def test_caches_spread_a_herd_over_the_nodes():
    router, copies = HotChunks(lambda: CLUSTER_MAP), Counter()
    for index in range(1500):
        request = create_request(count=64, sharing=ACCEPTS_CACHES)
        redirect = router.route_request(request, f"run-{index}", None, 100)
        copies[redirect.holders[0].address if redirect else "replica"] += 1
    assert 80 <= len(copies) <= 94
    assert max(copies.values()) <= 48


def test_demand_reads_of_a_few_runs_are_never_redirected():
    router, request = HotChunks(lambda: CLUSTER_MAP), create_request()
    assert not any(router.route_request(request, f"run-{index % 12}", None, 100) for index in range(1000))
    request = request._replace(is_prefetch=True)
    assert any(router.route_request(request, f"run-{index % 12}", None, 100) for index in range(1000))


def test_no_replica_and_no_dead_node_is_a_cache():
    cluster_map = ClusterMap(1, NODES[:4], OWNER_PAIR.pack(0, 1), {}, {2})
    assert cluster_map.list_caches([0, 1, 2, 3, 3], bytes(32)) == [NODES[3]]


def test_memory_is_bounded(monkeypatch):
    monkeypatch.setattr(hot_chunks, "MAX_CHUNK_COUNT", 50)
    router = create_hot_router()
    get_sources(router, 0, create_request(), 100)
    for chunk_index in range(1, 60):
        get_sources(router, 1, create_request(chunk_index=chunk_index), 100)
    assert router.route_request(create_request(), "run", None, 100) is None


@pytest.mark.parametrize("sharing", [0, 3])
def test_request_line_round_trip(sharing):
    request = create_request(sharing=sharing, hold=sharing * 100)
    line = f"GET {request.format_target()} HTTP/1.1\r\n"
    assert parse_request_line(bytearray(line.encode())) == (request, len(line))


@pytest.mark.parametrize(
    ("name", "value"), [("PINCH_SHARING", "yes"), ("PINCH_PEER_PORTS", "9-1"), ("PINCH_PEER_PORTS", "70000")]
)
def test_invalid_setting_is_named(monkeypatch, name, value):
    monkeypatch.setenv(name, value)
    with pytest.raises(UsageError, match=f"{name} is '{value}'"):
        Sharing(100)
