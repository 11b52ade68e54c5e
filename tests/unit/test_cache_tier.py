"""Which storage nodes a worker uses as caches."""

import os
from types import SimpleNamespace

import pytest

from pinch.common.errors import UsageError
from pinch.model.placement import ClusterMap
from pinch.policy.routing.tier import MAX_CONNECTION_COUNT, PARTITION_COUNT
from pinch.worker.fetch.tier_settings import create_tier
from tests.unit.test_routing import CLUSTER_MAP, DIGESTS, NODES, create_router


def test_only_a_large_cluster_has_storage_caches(monkeypatch):
    def count_caches(node_count):
        return len(create_tier().list_storage_caches(ClusterMap(1, NODES[:node_count], b"")))

    assert (count_caches(MAX_CONNECTION_COUNT), count_caches(MAX_CONNECTION_COUNT + 1)) == (
        0,
        PARTITION_COUNT,
    )
    monkeypatch.setenv("PINCH_PROXY_COUNT", "0")
    assert count_caches(len(NODES)) == 0


def test_runs_of_one_machine_share_caches_and_machines_share_partitions(monkeypatch):
    def map_caches_to_partitions():
        tier, partitions = create_tier(), {}
        for node in NODES:
            partitions.setdefault(tier.choose_storage_caches(CLUSTER_MAP, node)[0], []).append(node.address)
        return partitions

    partitions = map_caches_to_partitions()
    assert map_caches_to_partitions() == partitions
    assert all(address in partition for address, partition in partitions.items())
    assert set(map(len, partitions.values())) == {62, 63}
    monkeypatch.setattr(os, "uname", lambda: SimpleNamespace(nodename="another-machine"))
    other_partitions = map_caches_to_partitions()
    assert other_partitions.keys() != partitions.keys()
    assert list(other_partitions.values()) == list(partitions.values())


def test_failed_caches_are_avoided_until_their_backoff_ends():
    router = create_router(0.02)

    def choose_route(now):
        return router.choose_route(CLUSTER_MAP, DIGESTS[0], now, is_small=True)

    caches = []
    for _ in range(2):
        route = choose_route(100)
        assert route.replica_name is None and route.source not in caches
        caches.append(route.source)
        route.source.record_failure(100)
    assert choose_route(100).replica_name is not None
    assert choose_route(101).source is caches[0]


@pytest.mark.parametrize("text", ["-1", "100", "many", "1.5"])
def test_invalid_proxy_count_is_named(monkeypatch, text):
    monkeypatch.setenv("PINCH_PROXY_COUNT", text)
    with pytest.raises(UsageError, match="PINCH_PROXY_COUNT"):
        create_tier()
