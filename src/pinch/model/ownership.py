"""The placement: the cluster's record of which storage nodes own, and may still hold, each group."""

from functools import cached_property
from typing import Annotated, Literal

import msgspec

from pinch.model.names import NAME_PATTERN
from pinch.model.placement import OWNER_FORMATS, ClusterMap, StorageNode, get_group_index

MIN_COPY_COUNT = 2  # A version is saved with these. A group never has fewer owners.
MAX_COPY_COUNT = 3
MIN_GROUP_COUNT = 256
MAX_GROUP_COUNT = 16384
MAX_NODE_COUNT = 2048
UNREPORTED_CAPACITY = -1

Name = Annotated[str, msgspec.Meta(pattern=rf"^{NAME_PATTERN}\Z")]
Address = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9.:_\[\]-]{1,255}:[0-9]{1,5}\Z")]


class Member(msgspec.Struct, frozen=True, array_like=True):
    """A storage node."""

    name: Name
    address: Address
    failure_domain: Name
    is_live: bool = False
    is_draining: bool = False
    machine_id: str = ""  # As the node has last reported it.
    is_full: bool = False  # It owns a group only if no node with space can.
    # Its share of the groups. 0 if the node is from before capacities were recorded (model/capacity.py).
    capacity_mebibytes: int = 0
    is_avoided: bool = False  # A publisher has found it slow or unreachable. It is bypassed like a full one.

    @property
    def host(self) -> str:
        return self.address.rpartition(":")[0].lower().rstrip(".")

    @property
    def is_bypassed(self) -> bool:
        return self.is_full or self.is_avoided


class Group(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A placement group. Nodes are indexes into `Placement.members`."""

    homes: tuple[int, ...]
    """The owners when no node is dead or full."""
    owners: dict[int, int]
    """Each node that receives the group's writes -> the epoch since which it has done so without a gap."""
    sources: tuple[int, ...] = ()
    """Former owners, which keep their chunks until `Placement.copy_count` owners have reconciled."""
    move_epoch: int = 0
    """The epoch since which it has had sources. 0 if it has none, or an earlier release wrote the group."""
    is_deferred: bool = False
    """A source is full. Stored chunks stay where they are, and owners copy only those that lack a copy."""

    @property
    def holders(self) -> tuple[int, ...]:
        return (*self.owners, *self.sources)


class Placement(msgspec.Struct, frozen=True, dict=True):
    epoch: int = 0
    members: list[Member] = []
    groups: list[Group] = []  # Empty until members span two failure domains.
    format_version: Literal[1] = 1
    # A group has fewer owners only while no further node is live, has space and is independent of the others.
    copy_count: int = MIN_COPY_COUNT

    @cached_property
    def member_indexes(self) -> dict[str, int]:
        return {member.name: index for index, member in enumerate(self.members)}

    @cached_property
    def live_holders(self) -> dict[str, Member]:
        """By name."""
        holders = (
            self.members[index] for index in {index for group in self.groups for index in group.holders}
        )
        return {member.name: member for member in holders if member.is_live}

    @cached_property
    def migrating_groups(self) -> set[int]:
        return {index for index, group in enumerate(self.groups) if group.sources and not group.is_deferred}

    @cached_property
    def cluster_map(self) -> ClusterMap:
        overrides = {}
        for group_index, group in enumerate(self.groups):
            if group.sources or not all(self.members[index].is_live for index in group.owners):
                oldest, *newer = sorted(group.owners, key=group.owners.__getitem__)
                overrides[group_index] = sorted(
                    (oldest, *group.sources, *newer), key=lambda index: not self.members[index].is_live
                )
        pack_owners = OWNER_FORMATS[self.copy_count].pack
        return ClusterMap(
            self.epoch,
            [StorageNode(member.name, member.address) for member in self.members],
            b"".join(
                pack_owners(*[*group.owners, *group.owners][: self.copy_count]) for group in self.groups
            ),
            overrides,
            {index for index, member in enumerate(self.members) if not member.is_live},
            self.copy_count,
        )

    def get_group(self, digest: bytes) -> Group:
        return self.groups[get_group_index(digest, len(self.groups))]
