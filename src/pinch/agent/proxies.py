"""The storage nodes through which a distant worker reads a large cluster (journal/proxies.md).

A new connection takes about seven round trips to deliver a read, and among hundreds of nodes nearly every
chunk would need one. The worker instead keeps a few connections warm, and their nodes forward its requests.
"""

import os
import random

from pinch.errors import UsageError
from pinch.model.placement import ClusterMap, StorageNode
from pinch.transport.sources import Source, SourcePool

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


class ProxyGroup:
    def __init__(self, sources: SourcePool) -> None:
        self.round_trip_seconds = 0.0  # To the cluster.
        self._sources = sources
        self._count = read_proxy_count()
        self._nodes: list[StorageNode] = []
        self._epoch = -1

    def list_nodes(self, cluster_map: ClusterMap) -> list[StorageNode]:
        """Return the proxies. They change only when one dies or leaves the cluster."""
        if self.round_trip_seconds < MIN_ROUND_TRIP_SECONDS:
            return []
        if cluster_map.epoch > self._epoch:
            self._epoch, nodes = cluster_map.epoch, cluster_map.nodes
            live_nodes = [node for index, node in enumerate(nodes) if index not in cluster_map.dead_indexes]
            random.shuffle(live_nodes)
            live_nodes.sort(key=set(self._nodes).__contains__, reverse=True)
            self._nodes = live_nodes[: self._count] if len(nodes) > MAX_EAGER_CONNECTION_COUNT else []
        return self._nodes

    def choose_proxy(self, cluster_map: ClusterMap, replica: StorageNode, now: float) -> Source | None:
        """A replica keeps its proxy, which then reuses one connection to it."""
        nodes = self.list_nodes(cluster_map)
        if not nodes or replica in nodes:
            return None
        for index in (hash(replica.name), hash(replica.address)):
            proxy = self._sources.get_source(nodes[index % len(nodes)].address)
            if not proxy.is_avoided(now):
                return proxy
        return None

    def record_response(self, proxy: Source, elapsed_seconds: float, now: float) -> None:
        limit = max(MAX_RESPONSE_ROUND_TRIPS * self.round_trip_seconds, MIN_RESPONSE_LIMIT_SECONDS)
        if elapsed_seconds > limit:
            proxy.record_failure(now)
        else:
            proxy.failure_count = 0
