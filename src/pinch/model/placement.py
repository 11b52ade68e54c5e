"""The cluster map: what a worker needs to find a chunk. `ownership.Placement` is its source."""

import struct

import msgspec

OWNER_PAIR = struct.Struct("<HH")
OWNER_FORMATS = {2: OWNER_PAIR, 3: struct.Struct("<HHH")}  # By the count of copies.


class StorageNode(msgspec.Struct, frozen=True, array_like=True):
    name: str
    address: str  # host:port


class ClusterMap(msgspec.Struct):
    epoch: int
    nodes: list[StorageNode]
    owners: bytes  # For each placement group, copy_count indexes into `nodes`, which may repeat.
    overrides: dict[int, list[int]] = {}  # The read order of groups that are migrating or have a dead owner.
    dead_indexes: set[int] = set()
    copy_count: int = 2

    def get_read_nodes(self, digest: bytes) -> list[StorageNode]:
        """Return every node that may hold the chunk, dead nodes last. The first two are preferred."""
        owner_format = OWNER_FORMATS[self.copy_count]
        group_index = get_group_index(digest, len(self.owners) // owner_format.size)
        indexes = self.overrides.get(group_index) or dict.fromkeys(
            owner_format.unpack_from(self.owners, group_index * owner_format.size)
        )
        return [self.nodes[index] for index in indexes]

    def list_caches(self, indexes: list[int], digest: bytes) -> list[StorageNode]:
        """Return the nodes at `indexes`, except those that are dead or replicas of the chunk."""
        replicas = self.get_read_nodes(digest)
        nodes = (self.nodes[index] for index in dict.fromkeys(indexes) if index not in self.dead_indexes)
        return [node for node in nodes if node not in replicas]


def get_group_index(digest: bytes, group_count: int) -> int:
    """Groups are equal ranges of digests, so doubling group_count splits each group in two."""
    return int.from_bytes(digest[:4]) * group_count >> 32
