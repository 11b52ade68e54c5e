"""A worker's caches: its site's cache nodes, or some storage nodes (journal/cache-tier.md).

A new connection takes about seven round trips to deliver a read, and among hundreds of nodes nearly every
chunk would need one. All workers therefore divide the storage nodes into the same partitions, and a worker
uses one proxy of each as its cache for the chunks of that partition. A proxy stays connected to its partition
(journal/study-start.md).
"""

from blake3 import blake3

from pinch.model.placement import ClusterMap, StorageNode

MAX_CONNECTION_COUNT = 32  # A worker connects to every node of a cluster up to this size.
PARTITION_COUNT = 16
PROXIES_PER_PARTITION = 16  # Fewer would be hot spots. Each costs a connection and a fill on every node.
CACHES_PER_CHUNK = 2  # The second is for when the first fails.
NEAR_ROUND_TRIP_SECONDS = 0.008  # Above this, a new connection costs more than a cache's extra hop.
# Connections to replicas that only save time. The rest of MAX_CONNECTION_COUNT is left for failover.
MAX_CONNECTION_CREDIT = 8
# Forwarding this many blocks costs the CPU time of a handshake, so delivering them earns one.
BLOCKS_PER_DIRECT_CONNECTION = 32
# A far run opens its connections in the background, once it has shown that it is long enough to reuse them.
FORWARDED_START_BLOCKS = 2048


class CacheTier:
    def __init__(self, machine_key: bytes, partition_count: int = PARTITION_COUNT) -> None:
        """Runs with one machine_key get the same caches, whose connections and blocks they then share."""
        self.site_addresses: list[str] = []
        self.round_trip_seconds = 0.0  # To the cluster.
        self._machine_key = machine_key
        self._partition_count = partition_count
        self._connection_credit: float = MAX_CONNECTION_CREDIT
        self._delivered_blocks = 0
        self._addresses: list[str] = []
        self._partition_indexes: dict[StorageNode, int] = {}
        self._epoch = -1

    def list_storage_caches(self, cluster_map: ClusterMap) -> list[str]:
        if cluster_map.epoch > self._epoch:
            self._epoch, partitions = cluster_map.epoch, list_partitions(cluster_map, self._partition_count)
            self._addresses = [
                rank_addresses(list_proxies(partition), self._machine_key)[0] for partition in partitions
            ]
            self._partition_indexes = {
                node: index for index, partition in enumerate(partitions) for node in partition
            }
        return self._addresses

    def list_warm_addresses(self, cluster_map: ClusterMap) -> list[str]:
        """Return the nodes to connect to before the first read."""
        if len(cluster_map.nodes) <= MAX_CONNECTION_COUNT:
            storage_addresses = [node.address for node in cluster_map.nodes]
        else:
            storage_addresses = self.list_storage_caches(cluster_map)
        return [*self.site_addresses, *storage_addresses][:MAX_CONNECTION_COUNT]

    def is_cache(self, address: str) -> bool:
        return address in self.site_addresses or address in self._addresses

    def choose_site_caches(self, digest: bytes) -> list[str]:
        return rank_addresses(self.site_addresses, digest)[:CACHES_PER_CHUNK]

    def choose_storage_caches(self, cluster_map: ClusterMap, replica: StorageNode) -> list[str]:
        addresses = self.list_storage_caches(cluster_map)
        if (index := self._partition_indexes.get(replica)) is None:
            return []
        return [addresses[index - offset] for offset in range(min(CACHES_PER_CHUNK, len(addresses)))]

    @property
    def may_connect_directly(self) -> bool:
        return self._connection_credit >= 1 or not self._addresses

    def prefers_replica(self, is_warm: bool, is_small: bool) -> bool:
        """Whether a request should bypass the proxies, through which its blocks would be sent twice."""
        is_near = self.round_trip_seconds < NEAR_ROUND_TRIP_SECONDS
        return is_warm or (is_near and not is_small and self.may_connect_directly)

    def admit_background_connection(self) -> bool:
        """Half of the credit is left for hedges."""
        is_long_run = self._delivered_blocks >= FORWARDED_START_BLOCKS
        if is_admitted := is_long_run and self._connection_credit > MAX_CONNECTION_CREDIT / 2:
            self.record_direct_connection()
        return is_admitted

    def record_delivery(self, block_count: int) -> None:
        """Count blocks that a replica has sent, directly or forwarded. Those of peers earn no connection."""
        self._delivered_blocks += block_count
        credit = self._connection_credit + block_count / BLOCKS_PER_DIRECT_CONNECTION
        self._connection_credit = min(credit, MAX_CONNECTION_CREDIT)

    def record_direct_connection(self) -> None:
        self._connection_credit = max(self._connection_credit - 1, 0)


def list_partitions(cluster_map: ClusterMap, partition_count: int) -> list[list[StorageNode]]:
    """Divide the live nodes. A cluster of up to MAX_CONNECTION_COUNT nodes has no partitions."""
    partitions: dict[int, list[StorageNode]] = {}
    if partition_count and len(cluster_map.nodes) > MAX_CONNECTION_COUNT:
        for index, node in enumerate(cluster_map.nodes):
            if index not in cluster_map.dead_indexes:
                partitions.setdefault(index % partition_count, []).append(node)
    return list(partitions.values())


def list_proxies(partition: list[StorageNode]) -> list[str]:
    return rank_addresses([node.address for node in partition], b"")[:PROXIES_PER_PARTITION]


def list_proxied_addresses(cluster_map: ClusterMap, node_name: str) -> list[str]:
    """Return the other nodes of the partition of node_name, or none if that node is no proxy."""
    for partition in list_partitions(cluster_map, PARTITION_COUNT):
        for node in partition:
            if node.name == node_name and node.address in list_proxies(partition):
                return [other.address for other in partition if other is not node]
    return []


def rank_addresses(addresses: list[str], key: bytes) -> list[str]:
    """Rendezvous hashing: a node that joins or leaves moves only its own share of the keys."""
    return sorted(addresses, key=lambda address: blake3(key + address.encode()).digest())
