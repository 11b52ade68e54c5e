"""Computes the next placement. The result depends only on the arguments."""

import heapq
import random
from collections import Counter
from collections.abc import Collection, Iterable

from msgspec.structs import replace

from pinch.model.ownership import (
    MAX_GROUP_COUNT,
    MIN_GROUP_COUNT,
    REPLICA_COUNT,
    Group,
    Member,
    Placement,
)
from pinch.model.topology import compute_partitions, count_failure_domains

MIN_GROUPS_PER_NODE = 8


class _LoadTable:
    """Counts each node's groups, and selects the least loaded candidate."""

    def __init__(
        self, partitions: list[int], candidates: list[int], assignments: Iterable[Iterable[int]], seed: int
    ) -> None:
        self.loads = Counter(index for assignment in assignments for index in assignment)
        self._partitions = partitions
        # Random ties give each node many different partners, so that its repair runs in parallel.
        self._random = random.Random(seed)
        self._node_heaps: dict[int, list[tuple[int, float, int]]] = {}  # By partition.
        for item in sorted((self.loads[index], self._random.random(), index) for index in candidates):
            self._node_heaps.setdefault(partitions[item[2]], []).append(item)
        self._partition_heap = sorted(heap[0] for heap in self._node_heaps.values())

    def is_compatible(self, index: int, partners: Iterable[int]) -> bool:
        return all(self._partitions[partner] != self._partitions[index] for partner in partners)

    def assign_node(self, partners: Collection[int], load_limit: float = float("inf")) -> int | None:
        """Add a group to the least loaded node below load_limit outside the partners' partitions."""
        skipped = []
        selected = None
        while self._partition_heap and self._partition_heap[0][0] < load_limit and selected is None:
            _, _, index = heapq.heappop(self._partition_heap)
            heap = self._node_heaps[self._partitions[index]]
            if self.is_compatible(index, partners):
                selected = index
                self.loads[index] += 1
                heapq.heapreplace(heap, (self.loads[index], self._random.random(), index))
            skipped.append(heap[0])
        for item in skipped:
            heapq.heappush(self._partition_heap, item)
        return selected


def update_placement(
    placement: Placement, members: list[Member], settled_groups: Collection[int] = ()
) -> Placement:
    """Return the next epoch's placement.

    `members` extends placement.members, with any states changed. The settled_groups, whose owners have both
    reconciled, lose their sources.
    """
    epoch = placement.epoch + 1
    groups = [
        replace(group, sources=()) if index in settled_groups else group
        for index, group in enumerate(placement.groups)
    ]
    if count_failure_domains(members) < REPLICA_COUNT:
        return Placement(epoch, members, groups)
    groups = groups or [Group((), {})] * MIN_GROUP_COUNT
    while len(groups) < min(MIN_GROUPS_PER_NODE * len(members), MAX_GROUP_COUNT):
        groups = [group for group in groups for _ in range(2)]
    partitions = compute_partitions(members)
    homes = _assign_homes(members, partitions, groups, epoch)
    owners = _assign_owners(members, partitions, groups, homes, epoch)
    return Placement(
        epoch,
        members,
        [
            _reassign_group(group, new_homes, new_owners, epoch)
            for group, new_homes, new_owners in zip(groups, homes, owners, strict=True)
        ],
    )


def _reassign_group(group: Group, homes: list[int], owners: list[int], epoch: int) -> Group:
    sources = tuple(index for index in group.holders if index not in owners)
    move_epoch = group.move_epoch if group.sources else epoch
    return Group(
        tuple(homes),
        {index: group.owners.get(index, epoch) for index in owners},
        sources,
        move_epoch if sources else 0,
    )


def remove_member(placement: Placement, removed_index: int) -> Placement:
    """Return the next epoch's placement without this member, which must be neither a home nor an owner."""

    def renumber(indexes: Iterable[int]) -> tuple[int, ...]:
        return tuple(index - (index > removed_index) for index in indexes if index != removed_index)

    return Placement(
        placement.epoch + 1,
        [member for index, member in enumerate(placement.members) if index != removed_index],
        [
            Group(
                renumber(group.homes),
                dict(zip(renumber(group.owners), group.owners.values(), strict=True)),
                sources := renumber(group.sources),
                group.move_epoch if sources else 0,
            )
            for group in placement.groups
        ],
    )


def _assign_homes(
    members: list[Member], partitions: list[int], groups: list[Group], seed: int
) -> list[list[int]]:
    """Spread groups evenly over the members that are not draining, moving as few as possible."""
    candidates = [index for index, member in enumerate(members) if not member.is_draining]
    # Of two homes that have turned out to be in one partition, one stays.
    homes = [
        list({partitions[index]: index for index in group.homes if not members[index].is_draining}.values())
        for group in groups
    ]
    table = _LoadTable(partitions, candidates, homes, seed)
    for assignment in homes:
        while len(assignment) < REPLICA_COUNT and (index := table.assign_node(assignment)) is not None:
            assignment.append(index)
    slots = [(assignment, slot) for assignment in homes for slot in range(REPLICA_COUNT)]
    random.Random(seed).shuffle(slots)
    floor_load = len(slots) // len(candidates)
    # Each pass moves groups from nodes above the first load to nodes below the second.
    for donor_load, load_limit in (
        (floor_load + 1, floor_load),
        (floor_load, floor_load),
        (floor_load + 1, floor_load + 1),
    ):
        for assignment, slot in slots:
            donor = assignment[slot]
            if table.loads[donor] > donor_load:
                index = table.assign_node([assignment[1 - slot]], load_limit)
                if index is not None:
                    table.loads[donor] -= 1
                    assignment[slot] = index
    return homes


def _assign_owners(
    members: list[Member], partitions: list[int], groups: list[Group], homes: list[list[int]], seed: int
) -> list[list[int]]:
    """Replace each dead home with a substitute. A node that returns gets its own groups back."""
    candidates = [index for index, member in enumerate(members) if member.is_live and not member.is_draining]
    live_partitions = {partitions[index] for index in candidates}
    # When most nodes are dead, the cause is usually the network, and the rest cannot hold all the data.
    # A node that was added and has never run has taken no capacity away.
    holders = {index for group in groups for index in group.holders}
    can_substitute = len(live_partitions) >= REPLICA_COUNT and 2 * len(candidates) >= sum(
        not member.is_draining and bool(member.is_live or member.machine_id or index in holders)
        for index, member in enumerate(members)
    )
    table = _LoadTable(partitions, [], [], seed)
    owners = []
    for group, group_homes in zip(groups, homes, strict=True):
        assignment: list[int] = []
        preferences = [
            index
            for index in (*group_homes, *group.holders)
            if members[index].is_live and not members[index].is_draining
        ]
        for index in preferences if can_substitute else (*preferences, *group_homes):
            if len(assignment) < REPLICA_COUNT and table.is_compatible(index, assignment):
                assignment.append(index)
        owners.append(assignment)
    # Counting only substitutions spreads the repair traffic evenly.
    substitutes = (set(assignment) - set(pair) for assignment, pair in zip(owners, homes, strict=True))
    table = _LoadTable(partitions, candidates, substitutes, seed)
    for assignment in owners:
        while len(assignment) < REPLICA_COUNT and (selected := table.assign_node(assignment)) is not None:
            assignment.append(selected)
    return owners
