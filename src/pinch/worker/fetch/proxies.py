"""The storage nodes through which a distant worker reads a large cluster (journal/proxies.md).

A new connection takes about seven round trips to deliver a read, and among hundreds of nodes nearly every
chunk would need one. The worker instead keeps a few connections warm, and their nodes forward its requests.
"""

import os
from collections import defaultdict

from blake3 import blake3

from pinch.common.errors import UsageError
from pinch.common.system.machine import read_machine_id
from pinch.common.transport.sources import Source, SourcePool
from pinch.model.placement import ClusterMap, StorageNode

MAX_EAGER_CONNECTION_COUNT = 48
DEFAULT_PROXY_COUNT = 16
MIN_ROUND_TRIP_SECONDS = 0.008  # A proxy's own new connection to a replica can take as long.
# Forwarding doubles what the nodes send, so it must stop once their queues cost more than it saves.
MAX_RESPONSE_ROUND_TRIPS = 16
MIN_RESPONSE_LIMIT_SECONDS = 0.3


def read_proxy_count() -> int:
    text = os.environ.get("PINCH_PROXY_COUNT") or str(DEFAULT_PROXY_COUNT)
    if not (text.isdecimal() and len(text) < 3 and int(text) <= MAX_EAGER_CONNECTION_COUNT):
        raise UsageError(f"PINCH_PROXY_COUNT is {text!r}: expected 0 to {MAX_EAGER_CONNECTION_COUNT}")
    return int(text)


def choose_for_machine(nodes: list[StorageNode]) -> StorageNode:
    """A machine's next run gets the same node, whose connections to its partition are then open."""
    # Containers share a boot ID, and machines of one image may share a name.
    machine = read_machine_id() + os.uname().nodename
    return max(nodes, key=lambda node: blake3(os.fsencode(machine + node.name)).digest())


class ProxyGroup:
    """All workers divide the nodes into the same partitions, and have one proxy in each."""

    def __init__(self, sources: SourcePool) -> None:
        self.round_trip_seconds = 0.0  # To the cluster.
        self._sources = sources
        self._count = read_proxy_count()
        self._nodes: list[StorageNode] = []
        self._partition_indexes: dict[StorageNode, int] = {}
        self._epoch = -1

    def list_nodes(self, cluster_map: ClusterMap) -> list[StorageNode]:
        if self.round_trip_seconds >= MIN_ROUND_TRIP_SECONDS and cluster_map.epoch > self._epoch:
            self._epoch, nodes = cluster_map.epoch, cluster_map.nodes
            partitions: defaultdict[int, list[StorageNode]] = defaultdict(list)
            is_needed = self._count and len(nodes) > MAX_EAGER_CONNECTION_COUNT
            for index, node in enumerate(nodes if is_needed else ()):
                if index not in cluster_map.dead_indexes:
                    partitions[index % self._count].append(node)
            self._nodes = list(map(choose_for_machine, partitions.values()))
            self._partition_indexes = {
                node: index for index, partition in enumerate(partitions.values()) for node in partition
            }
        return self._nodes

    def choose_proxy(self, cluster_map: ClusterMap, replica: StorageNode, now: float) -> Source | None:
        """Return the proxy of the replica's partition or, while that is avoided, of the one before."""
        nodes = self.list_nodes(cluster_map)
        index = self._partition_indexes.get(replica)
        if index is None or replica == nodes[index]:
            return None
        proxies = (self._sources.get_source(node.address) for node in (nodes[index], nodes[index - 1]))
        return next((proxy for proxy in proxies if not proxy.is_avoided(now)), None)

    def record_response(self, proxy: Source, elapsed_seconds: float, now: float) -> None:
        limit = max(MAX_RESPONSE_ROUND_TRIPS * self.round_trip_seconds, MIN_RESPONSE_LIMIT_SECONDS)
        if elapsed_seconds > limit:
            proxy.record_failure(now)
        else:
            proxy.failure_count = 0
