import os
import ssl
from types import SimpleNamespace

import pytest

from pinch.common.errors import UsageError
from pinch.common.transport.sources import SourcePool
from pinch.model.placement import ClusterMap, StorageNode
from pinch.worker.fetch.proxies import DEFAULT_PROXY_COUNT, ProxyGroup

NODES = [StorageNode(f"node-{index}", f"10.0.0.{index}:7000") for index in range(200)]
CLUSTER_MAP = ClusterMap(1, NODES, b"")


def create_group(round_trip_seconds=0.02):
    group = ProxyGroup(SourcePool(ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)))
    group.round_trip_seconds = round_trip_seconds
    return group


def test_only_a_distant_worker_of_a_large_cluster_has_proxies():
    assert len(create_group().list_nodes(CLUSTER_MAP)) == DEFAULT_PROXY_COUNT
    assert not create_group(0.002).list_nodes(CLUSTER_MAP)
    assert not create_group().list_nodes(ClusterMap(1, NODES[:48], b""))


def test_runs_of_one_machine_share_proxies_and_machines_share_partitions(monkeypatch):
    def map_replicas_to_proxies():
        group = create_group()
        return {node: group.choose_proxy(CLUSTER_MAP, node, 0) or node for node in NODES}

    def list_partitions(proxies):
        addresses = {proxy.address for proxy in proxies.values()}
        return sorted([node.name for node in NODES if proxies[node].address == item] for item in addresses)

    nodes, partitions = create_group().list_nodes(CLUSTER_MAP), list_partitions(map_replicas_to_proxies())
    assert create_group().list_nodes(CLUSTER_MAP) == nodes
    assert set(map(len, partitions)) == {12, 13}
    monkeypatch.setattr(os, "uname", lambda: SimpleNamespace(nodename="another-machine"))
    assert create_group().list_nodes(CLUSTER_MAP) != nodes
    assert list_partitions(map_replicas_to_proxies()) == partitions


def test_new_map_replaces_only_the_dead_proxy():
    group = create_group()
    dead_node, *others = group.list_nodes(CLUSTER_MAP)
    nodes = group.list_nodes(ClusterMap(2, NODES, b"", dead_indexes={NODES.index(dead_node)}))
    assert len(nodes) == DEFAULT_PROXY_COUNT
    assert set(others) < set(nodes)
    assert dead_node not in nodes


def test_slow_proxies_are_avoided_until_their_backoff_ends():
    group = create_group()
    replica = next(node for node in NODES if node not in group.list_nodes(CLUSTER_MAP))
    first_proxy = group.choose_proxy(CLUSTER_MAP, replica, 100)
    group.record_response(first_proxy, 0.1, 100)
    assert group.choose_proxy(CLUSTER_MAP, replica, 100) is first_proxy
    for _ in range(2):
        if proxy := group.choose_proxy(CLUSTER_MAP, replica, 100):
            group.record_response(proxy, 1, 100)
    assert group.choose_proxy(CLUSTER_MAP, replica, 100) is None
    assert group.choose_proxy(CLUSTER_MAP, replica, 101) is first_proxy


@pytest.mark.parametrize("text", ["-1", "49", "many", "1.5"])
def test_invalid_proxy_count_is_named(monkeypatch, text):
    monkeypatch.setenv("PINCH_PROXY_COUNT", text)
    with pytest.raises(UsageError, match="PINCH_PROXY_COUNT"):
        create_group()
