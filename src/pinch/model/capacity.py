"""The capacities by which storage nodes share the placement groups (journal/placement.md)."""

import statistics
from collections import Counter
from collections.abc import Mapping

from msgspec.structs import replace

from pinch.model.messages import Heartbeat
from pinch.model.ownership import UNREPORTED_CAPACITY, Member, Placement

FILLING_FRACTION = 0.7
MIN_CHANGE_FACTOR = 1.1  # The size of a pooled file system, such as ZFS, varies with its neighbours' use.
NEGLIGIBLE_WEIGHT = 1e-9


def update_capacities(members: list[Member], heartbeats: Mapping[str, Heartbeat]) -> list[Member]:
    """Record the reported capacities, if one is new or has changed.

    A cluster without any keeps its equal shares until a node is added, a capacity is stated or a disk fills.
    """
    if not any(member.capacity_mebibytes for member in members) and not any(
        item.capacity_bytes or item.free_bytes < (1 - FILLING_FRACTION) * item.disk_bytes
        for item in heartbeats.values()
    ):
        return members
    capacities = _measure_capacities(members, heartbeats)
    if all(
        1 / MIN_CHANGE_FACTOR < member.capacity_mebibytes / capacities[member.name] < MIN_CHANGE_FACTOR
        for member in members
        if member.name in capacities
    ):
        return members
    return [
        replace(member, capacity_mebibytes=capacities.get(member.name, member.capacity_mebibytes))
        for member in members
    ]


def _measure_capacities(members: list[Member], heartbeats: Mapping[str, Heartbeat]) -> dict[str, int]:
    """Divide each file system among its nodes. A silent node may share any of its machine's."""
    members = [member for member in members if not member.is_draining]
    silent_machine_ids = {member.machine_id for member in members if member.name not in heartbeats}
    reports = [(member, item) for member in members if (item := heartbeats.get(member.name))]
    node_counts = Counter((item.machine_id, item.device_number) for _, item in reports)
    # The first node of a new machine must not get the share of a disk on which others are about to start.
    unstarted_counts = Counter(
        member.host
        for member in members
        if member.capacity_mebibytes == UNREPORTED_CAPACITY and member.name not in heartbeats
    )
    capacities = {}
    for member, item in reports:
        if item.capacity_bytes or member.capacity_mebibytes <= 0 or item.machine_id not in silent_machine_ids:
            unstarted_count = 0 if item.capacity_bytes else unstarted_counts[member.host]
            node_count = node_counts[item.machine_id, item.device_number] + unstarted_count
            capacity = (item.capacity_bytes or item.disk_bytes // node_count) >> 20
            capacities[member.name] = max(capacity, member.capacity_mebibytes if unstarted_count else 1, 1)
    return capacities


def compute_weights(previous: Placement, members: list[Member]) -> list[float]:
    """A node of unknown capacity counts as average. But no group moves to one that has never started."""
    known = [member.capacity_mebibytes for member in members if member.capacity_mebibytes > 0]
    mean = statistics.fmean(known or [1])
    homes = {index for group in previous.groups for index in group.homes}

    def get_weight(index: int, capacity: int) -> float:
        if capacity == UNREPORTED_CAPACITY and homes and index not in homes:
            return NEGLIGIBLE_WEIGHT
        return capacity if capacity > 0 else mean

    return [get_weight(index, member.capacity_mebibytes) for index, member in enumerate(members)]
