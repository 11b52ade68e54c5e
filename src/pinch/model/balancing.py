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
MAX_DEFERRED_SOURCE_COUNT = 4  # Limits the placement's size, and the nodes that a reader may have to ask.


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
    reconciled, lose their sources, except full homes.
    """
    epoch = placement.epoch + 1
    groups = [
        _settle_group(group, members) if index in settled_groups else group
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
            _reassign_group(group, members, new_homes, new_owners, epoch)
            for group, new_homes, new_owners in zip(groups, homes, owners, strict=True)
        ],
    )


def _is_full_home(index: int, members: list[Member], homes: Collection[int]) -> bool:
    return index in homes and members[index].is_full and members[index].is_live


def _settle_group(group: Group, members: list[Member]) -> Group:
    """A full home that deleted its copies would have space, get the group back, and fill again."""
    sources = tuple(index for index in group.sources if _is_full_home(index, members, group.homes))
    return replace(group, sources=sources, is_deferred=bool(sources))


def _can_defer_migration(
    previous: Group, members: list[Member], homes: list[int], owners: list[int], sources: tuple[int, ...]
) -> bool:
    """Return whether the owners have changed only to avoid full disks (journal/full-disks.md)."""
    if not (
        any(members[index].is_full for index in sources)
        and len(sources) <= MAX_DEFERRED_SOURCE_COUNT
        and all(members[index].is_live and not members[index].is_draining for index in (*owners, *sources))
    ):
        return False
    if all(_is_full_home(index, members, homes) for index in sources):  # A migration would release no node.
        return True
    is_migrating = bool(previous.sources) and not previous.is_deferred
    has_home_returned = any(index in homes and index not in previous.owners for index in owners)
    return set(homes) == set(previous.homes) and not is_migrating and not has_home_returned


def _reassign_group(
    group: Group, members: list[Member], homes: list[int], owners: list[int], epoch: int
) -> Group:
    sources = tuple(index for index in group.holders if index not in owners)
    move_epoch = group.move_epoch if group.sources else epoch
    return Group(
        tuple(homes),
        {index: group.owners.get(index, epoch) for index in owners},
        sources,
        move_epoch if sources else 0,
        _can_defer_migration(group, members, homes, owners, sources),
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
                group.is_deferred,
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
    """Replace each dead or full home with a substitute. A node that returns gets its own groups back."""
    candidates = [index for index, member in enumerate(members) if member.is_live and not member.is_draining]
    live_partitions = {partitions[index] for index in candidates}
    # When most nodes are dead, the cause is usually the network, and the rest cannot hold all the data.
    # A node that was added and has never run has taken no capacity away.
    holders = {index for group in groups for index in group.holders}
    can_substitute = len(live_partitions) >= REPLICA_COUNT and 2 * len(candidates) >= sum(
        not member.is_draining and bool(member.is_live or member.machine_id or index in holders)
        for index, member in enumerate(members)
    )
    owners: list[list[int]] = [[] for _ in groups]
    empty_table = _LoadTable(partitions, [], [], seed)

    def add_owners(assignment: list[int], preferences: Iterable[int]) -> None:
        for index in preferences:
            if len(assignment) < REPLICA_COUNT and empty_table.is_compatible(index, assignment):
                assignment.append(index)

    def add_substitutes(indexes: list[int]) -> None:
        # Counting only substitutions spreads the repair traffic evenly.
        substitutes = (set(assignment) - set(pair) for assignment, pair in zip(owners, homes, strict=True))
        table = _LoadTable(partitions, indexes, substitutes, seed)
        for assignment in owners:
            while len(assignment) < REPLICA_COUNT and (selected := table.assign_node(assignment)) is not None:
                assignment.append(selected)

    # Full nodes come last. Of those, a current owner precedes a home, which would have to copy chunks.
    for is_full in (False, True):
        indexes = [index for index in candidates if members[index].is_full == is_full]
        eligible = set(indexes)
        for assignment, group, pair in zip(owners, groups, homes, strict=True):
            preferences = (*group.holders, *pair) if is_full else (*pair, *group.holders)
            add_owners(assignment, (index for index in preferences if index in eligible))
        if can_substitute:
            add_substitutes(indexes)
    for assignment, pair in zip(owners, homes, strict=True):
        add_owners(assignment, pair)
    return owners
