import functools
import math
import random

import pytest

from pinch.common.transport.sources import Source
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.policy.routing.router import Route, Router
from pinch.policy.routing.speeds import HALF_LIFE_SECONDS
from pinch.policy.routing.tier import (
    FORWARDED_START_BLOCKS,
    MAX_CONNECTION_COUNT,
    PARTITION_COUNT,
    PROXIES_PER_PARTITION,
    CacheTier,
    list_proxied_addresses,
)

NODES = [StorageNode(f"node-{index}", f"host-{index}:1") for index in range(1000)]
CLUSTER_MAP = ClusterMap(1, NODES, b"".join(OWNER_PAIR.pack(index, 999 - index) for index in range(1000)))
DIGESTS = [random.Random(seed).randbytes(32) for seed in range(300)]


def create_router(round_trip_seconds):
    tier = CacheTier(b"machine")
    tier.round_trip_seconds = round_trip_seconds
    tier.list_warm_addresses(CLUSTER_MAP)
    return Router(tier, functools.cache(lambda address: Source(address, b"")), 0)


def test_connections_stay_bounded_while_every_cache_is_slow():
    router, addresses = create_router(0.002), set()
    for index, digest in enumerate(DIGESTS):
        route = router.choose_route(CLUSTER_MAP, digest, 0, is_small=bool(index % 2))
        if route.replica_name is None:
            route.source.record_failure(0)
        elif route.source.address not in addresses:
            router.tier.record_direct_connection()
        addresses.add(route.source.address)
    assert PARTITION_COUNT < len(addresses) <= MAX_CONNECTION_COUNT


def test_new_map_replaces_only_the_dead_cache_and_machines_have_their_own():
    tier = CacheTier(b"machine")
    dead_address, *others = tier.list_storage_caches(CLUSTER_MAP)
    dead_index = [node.address for node in NODES].index(dead_address)
    addresses = tier.list_storage_caches(ClusterMap(2, NODES, b"", dead_indexes={dead_index}))
    assert set(others) < set(addresses)
    assert dead_address not in addresses
    assert CacheTier(b"other").list_storage_caches(CLUSTER_MAP)[1:] != others


def test_cache_node_is_bypassed_only_after_it_has_delayed_a_reader():
    router = create_router(0.02)
    router.tier.site_addresses = ["cache:1"]
    cache, replica = router._get_source("cache:1"), router._get_source(NODES[0].address)

    def list_cached_classes(now):
        return [
            name
            for name in ("prefetch", "demand")
            if router.choose_route(CLUSTER_MAP, DIGESTS[0], now, is_prefetch=name == "prefetch").source
            is cache
        ]

    cache.queued_blocks = 192
    router.record_site_response(cache, 0.025, True, 100, 100)
    router.record_site_response(cache, 0.2, False, 100, 100)
    assert list_cached_classes(100) == ["prefetch", "demand"]
    for _ in range(5):  # One burst halves the limit once.
        router.record_site_response(cache, 0.2, True, 30, 100)
    assert list_cached_classes(100) == ["demand"]
    for _ in range(20):
        router.record_site_response(cache, 0.2, False, 30, 101)
    assert list_cached_classes(101) == ["prefetch", "demand"]
    cache.queued_blocks = 0
    router.record_site_response(cache, 0.2, True, 90, 110)
    assert (list_cached_classes(110), list_cached_classes(120)) == ([], ["prefetch", "demand"])
    for _ in range(20):  # The worker's own link is the bottleneck.
        router.record_site_response(replica, 0.2, False, 0, 120)
    router.record_site_response(cache, 0.2, True, 90, 120)
    assert list_cached_classes(120) == ["prefetch", "demand"]


def test_machines_share_proxies_that_connect_to_every_node_that_they_are_asked_for():
    tiers = [CacheTier(b"machine %d" % index) for index in range(200)]
    proxied = {node.address: set(list_proxied_addresses(CLUSTER_MAP, node.name)) for node in NODES}
    used_addresses = {address for tier in tiers for address in tier.list_storage_caches(CLUSTER_MAP)}
    assert used_addresses == {address for address, others in proxied.items() if others}
    assert len(used_addresses) == PARTITION_COUNT * PROXIES_PER_PARTITION
    for node in NODES:
        proxy = tiers[0].choose_storage_caches(CLUSTER_MAP, node)[0]
        assert node.address in proxied[proxy] | {proxy}


def test_far_run_reads_from_a_replica_once_its_connection_is_ready():
    router = create_router(0.02)
    digest = next(
        digest
        for digest in DIGESTS
        if not any(router.tier.is_cache(node.address) for node in CLUSTER_MAP.get_read_nodes(digest))
    )
    for address in router.tier.list_storage_caches(CLUSTER_MAP):
        router._get_source(address).process_id = 1
    replica = router._get_source(CLUSTER_MAP.get_read_nodes(digest)[1].address)
    assert not router.tier.admit_background_connection()
    router.tier.record_delivery(FORWARDED_START_BLOCKS)
    assert router.tier.admit_background_connection()
    assert router.choose_route(CLUSTER_MAP, digest, 0, is_prefetch=True).replica_name is None
    replica.process_id, replica.queued_blocks = 1, 48
    assert router.choose_route(CLUSTER_MAP, digest, 0).source is replica


def test_slow_node_is_avoided_until_its_estimate_has_decayed():
    cluster_map = ClusterMap(1, NODES[:2], OWNER_PAIR.pack(0, 1))
    router = Router(CacheTier(b"machine"), functools.cache(lambda address: Source(address, b"")), 0)
    slow, fast = sources = [router._get_source(node.address) for node in cluster_map.nodes]

    def choose_sources(now):
        return {router.choose_route(cluster_map, digest, now).source for digest in DIGESTS}

    for source in sources * 20:
        router.record_response(source, 16, 0.01, 0)
    router.record_response(slow, 16, 0.03, 0)
    router.record_response(slow, 160, 0.1, 0)  # Its queue explains this.
    assert choose_sources(0) == {slow, fast}
    router.record_response(slow, 16, 0.5, 0)
    fast.queued_blocks = 64
    assert choose_sources(0) == {fast}
    fast.queued_blocks = 0
    assert choose_sources(3 * HALF_LIFE_SECONDS) == {slow, fast}


def test_request_to_a_suspect_is_hedged_early_until_it_answers_in_time():
    cluster_map = ClusterMap(1, NODES[:2], OWNER_PAIR.pack(0, 1))
    router = create_router(0.02)
    slow, fast = sources = [router._get_source(node.address) for node in cluster_map.nodes]

    def get_delays():
        return [router.get_early_hedge_delay(Route(source, "name"), 16) for source in sources]

    for source in sources * 20:
        router.record_response(source, 16, 0.03, 0)
    router.record_response(slow, 16, 0.075, 0)
    assert get_delays() == [math.inf, math.inf]
    router.record_response(slow, 16, 0.105, 0)  # A tenth of the rate.
    assert get_delays() == [pytest.approx(0.03, rel=0.1), math.inf]
    assert {
        router.choose_route(cluster_map, digest, 0, may_use_caches=False).source for digest in DIGESTS
    } == {fast}
    router.record_load(90)
    assert get_delays() == [math.inf, math.inf]
    router.record_load(0)
    assert router.speeds.get_slowdown(slow.address, 100) == 1
    assert get_delays()[0] < math.inf
    router.record_response(slow, 16, 0.03, 100)
    assert get_delays() == [math.inf, math.inf]


def test_no_request_is_hedged_early_while_the_whole_cluster_is_slow():
    router = create_router(0.02)
    sources = [router._get_source(node.address) for node in NODES[:2]]
    for source in sources * 20:
        router.record_response(source, 16, 0.5, 0)
    router.record_response(sources[0], 16, 2, 0)
    assert router.speeds.is_suspect(sources[0].address)
    assert router.get_early_hedge_delay(Route(sources[0], "name"), 16) == math.inf


def test_no_node_is_slow_when_all_are():
    router = create_router(0.02)
    sources = [router._get_source(node.address) for node in NODES[:16]]
    for elapsed_seconds in 0.03, 0.6:
        for source in sources * 8:
            router.record_response(source, 16, elapsed_seconds, 0)
    assert {router.speeds.get_slowdown(source.address, 0) for source in sources} == {1}
