"""The cluster map: which storage nodes hold a chunk."""

import msgspec


class StorageNode(msgspec.Struct, frozen=True, array_like=True):
    name: str
    address: str  # host:port
    failure_domain: str


class ClusterMap(msgspec.Struct):
    epoch: int
    nodes: list[StorageNode]
    groups: list[list[int]]  # For each placement group, indexes into `nodes`.

    def get_group_index(self, digest: bytes) -> int:
        return int.from_bytes(digest[:4]) * len(self.groups) >> 32

    def get_read_nodes(self, digest: bytes) -> list[StorageNode]:
        """Return every node that may hold the chunk. The first two are the preferred sources."""
        return [self.nodes[index] for index in self.groups[self.get_group_index(digest)]]
