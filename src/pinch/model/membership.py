"""An administrator's changes to the set of storage nodes. Each returns None if it is already applied."""

from msgspec.structs import replace

from pinch.common.errors import NotFoundError, UsageError
from pinch.model.balancing import remove_member, update_placement
from pinch.model.ownership import (
    MAX_COPY_COUNT,
    MAX_NODE_COUNT,
    MIN_COPY_COUNT,
    UNREPORTED_CAPACITY,
    Member,
    Placement,
)
from pinch.model.topology import count_failure_domains, count_machines, count_partitions


def add_nodes(placement: Placement, new_members: list[Member]) -> Placement | None:
    members = {member.name: member for member in placement.members}
    for member in new_members:
        capacity = member.capacity_mebibytes or UNREPORTED_CAPACITY
        existing = members.setdefault(member.name, replace(member, capacity_mebibytes=capacity))
        if (existing.address, existing.failure_domain) != (member.address, member.failure_domain):
            raise UsageError(f"the node {member.name} already exists, at {existing.address}")
    if len({member.address for member in members.values()}) != len(members):
        raise UsageError("another storage node has the same address")
    if len(members) > MAX_NODE_COUNT:
        raise UsageError(f"a cluster may have at most {MAX_NODE_COUNT} storage nodes")
    return (
        update_placement(placement, list(members.values())) if len(members) > len(placement.members) else None
    )


def set_copy_count(placement: Placement, copy_count: int) -> Placement | None:
    if not MIN_COPY_COUNT <= copy_count <= MAX_COPY_COUNT:
        raise UsageError(f"a cluster keeps {MIN_COPY_COUNT} or {MAX_COPY_COUNT} copies, not {copy_count}")
    if copy_count == placement.copy_count:
        return None
    if (partition_count := count_partitions(placement.members)) < copy_count > placement.copy_count:
        raise UsageError(
            f"{copy_count} copies need storage nodes in {copy_count} failure domains that share no machine, "
            f"but the cluster has {partition_count}: add a node first"
        )
    return update_placement(placement, placement.members, copy_count=copy_count)


def set_draining(placement: Placement, name: str, is_draining: bool, force: bool = False) -> Placement | None:
    if name not in placement.member_indexes:
        raise NotFoundError(f"the storage node {name!r} does not exist")
    members = [
        replace(member, is_draining=is_draining) if member.name == name else member
        for member in placement.members
    ]
    if placement.groups and count_failure_domains(members) < MIN_COPY_COUNT:
        raise UsageError(
            f"without {name}, fewer than {MIN_COPY_COUNT} failure domains remain: add a node first"
        )
    if not force and count_machines(members) < MIN_COPY_COUNT <= count_machines(placement.members):
        raise UsageError(
            f"without {name}, all storage nodes are on one machine: add and start a node on another first, "
            f"or run `pinch node remove {name} --force`"
        )
    if not force and _count_started_domains(members) < MIN_COPY_COUNT <= _count_started_domains(
        placement.members
    ):
        raise UsageError(
            f"without {name}, all storage nodes that have started are in one failure domain: start a node of "
            f"another first, or run `pinch node remove {name} --force`"
        )
    if not force and count_partitions(members) < placement.copy_count <= count_partitions(placement.members):
        raise UsageError(
            f"without {name}, too few independent failure domains remain for {placement.copy_count} copies: "
            "add a node first, or lower the count with `pinch cluster set copies`"
        )
    return update_placement(placement, members) if members != placement.members else None


def _count_started_domains(members: list[Member]) -> int:
    return count_failure_domains(member for member in members if member.machine_id or member.is_live)


def remove_node(placement: Placement, name: str, force: bool) -> Placement | None:
    if (index := placement.member_indexes.get(name)) is None:
        return None
    if not force and any(index in group.holders for group in placement.groups):
        raise UsageError(
            f"{name} may hold chunks that have no other {placement.copy_count} replicas: drain it first, "
            "or pass --force if its disk is lost for good"
        )
    return remove_member(set_draining(placement, name, True, force) or placement, index)
