import functools
import random

from pinch.common.transport.sources import Source
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.policy.routing.router import Router
from pinch.policy.routing.tier import MAX_CONNECTION_COUNT, PARTITION_COUNT, CacheTier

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


def test_only_prefetch_bypasses_a_slow_cache_node():
    router = create_router(0.02)
    router.tier.site_addresses = ["cache:1"]

    def uses_cache(now, is_prefetch):
        return (
            router.choose_route(CLUSTER_MAP, DIGESTS[0], now, is_prefetch=is_prefetch).source.address
            == "cache:1"
        )

    router.tier.record_response("cache:1", 0.025, 100)
    assert uses_cache(100, True)
    router.tier.record_response("cache:1", 0.2, 100)
    assert (uses_cache(100, True), uses_cache(100, False), uses_cache(110, True)) == (False, True, True)
