"""Derives the cluster's status from the placement, fresh heartbeats and an audit."""

from collections import Counter, defaultdict

from pinch.model.messages import (
    AuditReport,
    ClusterStatus,
    Heartbeat,
    NodeState,
    NodeStatus,
    ReplicaStatus,
    sum_repairs,
)
from pinch.model.ownership import Member, Placement
from pinch.model.topology import count_machines
from pinch.server.metadata.monitor import count_reconciled_owners


def create_cluster_status(
    placement: Placement,
    heartbeats: dict[str, Heartbeat],
    disk_failures: dict[str, str],
    replicas: list[ReplicaStatus],
    audit: AuditReport | None,
    is_audit_running: bool = False,
) -> ClusterStatus:
    under_replicated_count = len(find_under_replicated_groups(placement, heartbeats))
    migrating_count = len(placement.migrating_groups)
    owned_counts = Counter(index for group in placement.groups for index in group.owners)
    holders = {index for group in placement.groups for index in group.holders}
    deferred_groups: defaultdict[int, set[int]] = defaultdict(set)  # By owner.
    for group_index, group in enumerate(placement.groups):
        for index in group.owners if group.is_deferred else ():
            deferred_groups[index].add(group_index)
    nodes = [
        _create_node_status(
            member,
            heartbeats.get(member.name),
            disk_failures.get(member.name, ""),
            owned_counts[index],
            deferred_groups[index],
            index in holders,
        )
        for index, member in enumerate(placement.members)
    ]
    is_healthy = (
        bool(placement.groups)
        and under_replicated_count == migrating_count == 0
        and all(node.state in ("live", "drained") for node in nodes)
        and not is_audit_running
        and audit is not None
        and not audit.damaged_versions
        and not audit.missing_third_copy_count
        and all(replica.has_quorum for replica in replicas)
    )
    return ClusterStatus(
        is_healthy,
        placement.epoch,
        len(placement.groups),
        under_replicated_count,
        migrating_count,
        replicas,
        nodes,
        [
            *_list_layout_warnings(placement, replicas),
            *(
                f"new chunks bypass {member.name}, which a publisher has found slow or unreachable"
                for member in placement.members
                if member.is_avoided
            ),
        ],
        audit,
        is_audit_running=is_audit_running,
        copy_count=placement.copy_count,
        repair=sum_repairs([heartbeat.repair for heartbeat in heartbeats.values()]),
    )


def find_under_replicated_groups(placement: Placement, heartbeats: dict[str, Heartbeat]) -> set[int]:
    return {
        index for index in range(len(placement.groups)) if not _is_replicated(placement, index, heartbeats)
    }


def _list_layout_warnings(placement: Placement, replicas: list[ReplicaStatus]) -> list[str]:
    members = [member for member in placement.members if member.machine_id and not member.is_draining]
    if count_machines(members) == 1:
        return ["the storage nodes are on one machine, which holds all replicas of every chunk"]
    first_members: dict[str, Member] = {}
    warnings = {}
    if placement.groups and (home_count := len(placement.groups[0].homes)) < placement.copy_count:
        warnings["copies"] = (
            f"the storage nodes can hold only {home_count} of {placement.copy_count} copies: "
            "add a node on another machine and in another failure domain"
        )
    replica_machine_ids = [replica.machine_id for replica in replicas if replica.machine_id]
    if len(set(replica_machine_ids)) < len(replica_machine_ids):
        warnings[""] = "metadata replicas share a machine, whose loss would end the quorum"
    for member in members:
        first = first_members.setdefault(member.machine_id, member)
        if first.failure_domain != member.failure_domain:
            warnings[member.machine_id] = (
                f"{first.name} and {member.name} share a machine, and therefore no chunk, although their "
                f"failure domains are {first.failure_domain} and {member.failure_domain}"
            )
    return list(warnings.values())


def _is_replicated(placement: Placement, group_index: int, heartbeats: dict[str, Heartbeat]) -> bool:
    """A migrating group is fully replicated as long as no holder has lost what it acknowledged."""
    if count_reconciled_owners(placement, group_index, heartbeats) == placement.copy_count:
        return True
    group = placement.groups[group_index]
    # Without sources, no former owner has what an unreconciled one lacks.
    if not group.sources or len(group.owners) < placement.copy_count:
        return False
    holders = (heartbeats.get(placement.members[index].name) for index in group.holders)
    return all(heartbeat and group_index not in heartbeat.damaged_groups for heartbeat in holders)


def _create_node_status(
    member: Member,
    heartbeat: Heartbeat | None,
    disk_failure: str,
    group_count: int,
    deferred_groups: set[int],
    is_holder: bool,
) -> NodeStatus:
    """An owner has nothing to copy in one of its deferred_groups, unless it is damaged there."""
    reconciled_count = (
        len(deferred_groups.difference(heartbeat.damaged_groups).union(heartbeat.reconciled_groups))
        if heartbeat
        else 0
    )
    state: NodeState
    if member.is_draining and not is_holder:
        state = "drained"
    elif heartbeat is None:
        state = "unreachable" if member.is_live else "dead"
    elif member.is_draining:
        state = "draining"
    elif member.is_full or heartbeat.disk_space == "full":
        state = "full"
    elif heartbeat.machine_id not in ("", member.machine_id):  # The placement is about to change.
        state = "reconciling"
    else:
        state = "live" if member.is_live and reconciled_count == group_count else "reconciling"
    return NodeStatus(
        member.name,
        member.address,
        member.failure_domain,
        state,
        group_count,
        reconciled_count,
        heartbeat.free_bytes if heartbeat else None,
        heartbeat.quarantined_chunk_count if heartbeat else 0,
        heartbeat.error if heartbeat else disk_failure,
        member.machine_id,
        heartbeat.device_number if heartbeat else None,
        heartbeat.task_failures if heartbeat else [],
    )
