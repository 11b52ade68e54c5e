"""The caching nodes through which a crowd sends its small requests (journal/hot-chunks.md).

A TLS handshake with each chunk's replica would cost more than the blocks do. A run therefore uses one group
of consecutive nodes, and the groups form a tree: each node fills its cache from the node with the same rank
in the parent group, over one connection, and only the root group connects to the replicas.
"""

from pinch.model.chunk_request import Holder
from pinch.model.placement import ClusterMap

GROUP_SIZE = 8
CHILD_GROUP_COUNT = 16
RELAY_COUNT = 2  # For one chunk. The second is for when the first fails, and is already connected.


def list_relays(cluster_map: ClusterMap, group_hash: int, digest: bytes) -> list[Holder]:
    first_index = group_hash % (len(cluster_map.nodes) // GROUP_SIZE) * GROUP_SIZE
    indexes = [first_index + (digest[-1] + offset) % GROUP_SIZE for offset in range(RELAY_COUNT)]
    return cluster_map.list_caches(indexes, digest)


def find_parent(cluster_map: ClusterMap, node_name: str, digest: bytes) -> Holder | None:
    """Return None if the node should fill from a replica."""
    index = next((index for index, node in enumerate(cluster_map.nodes) if node.name == node_name), 0)
    group_index, rank = divmod(index, GROUP_SIZE)
    if not group_index:
        return None
    parent_index = (group_index - 1) // CHILD_GROUP_COUNT * GROUP_SIZE + rank
    return next(iter(cluster_map.list_caches([parent_index], digest)), None)
