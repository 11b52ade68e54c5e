"""Computes the next placement. The result depends only on the arguments."""

import heapq
import itertools
import math
import random
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from pinch.model.capacity import compute_weights
from pinch.model.migration import MAX_DEFERRED_SOURCE_COUNT
from pinch.model.ownership import (
    MAX_GROUP_COUNT,
    MIN_COPY_COUNT,
    MIN_GROUP_COUNT,
    Group,
    Member,
    Placement,
)
from pinch.model.topology import compute_partitions, count_failure_domains

MIN_GROUPS_PER_NODE = 8
# A node's groups bound how many others repair it, but each run downloads the map (journal/repair-speed.md).
PREFERRED_GROUPS_PER_NODE = 16
MAX_PREFERRED_GROUP_COUNT = 4096
MAX_TIED_CANDIDATE_COUNT = 8


class _Layout(NamedTuple):
    """By member index."""

    partitions: list[int]
    weights: list[float]
    generator: random.Random
    copy_count: int

    def is_compatible(self, index: int, partners: Iterable[int]) -> bool:
        return all(self.partitions[partner] != self.partitions[index] for partner in partners)


class _LoadTable:
    """Counts each node's groups, and selects the candidate that one more would fill the least."""

    def __init__(self, layout: _Layout, candidates: list[int], assignments: Sequence[Iterable[int]]) -> None:
        self.loads = Counter(index for assignment in assignments for index in assignment)
        self._pairs = {pair for assignment in assignments for pair in itertools.permutations(assignment, 2)}
        self._layout = layout
        self._node_heaps: dict[int, list[tuple[float, float, int]]] = {}  # By partition.
        for item in sorted(map(self._create_item, candidates)):
            self._node_heaps.setdefault(layout.partitions[item[2]], []).append(item)
        self._partition_heap = sorted(heap[0] for heap in self._node_heaps.values())

    def get_level(self, index: int) -> float:
        return self.loads[index] / self._layout.weights[index]

    def assign_node(self, partners: Collection[int], max_level: float = math.inf) -> int | None:
        """Add a group to a node outside the partners' partitions, whose level then stays below max_level.

        Of equally full nodes, it prefers one that shares no group with the partners, to add a repair source.
        """
        visited_heaps = []
        selected, candidate_count = None, 0
        while self._partition_heap and self._partition_heap[0][0] < max_level:
            level, _, index = heapq.heappop(self._partition_heap)
            visited_heaps.append(self._node_heaps[self._layout.partitions[index]])
            if self._layout.is_compatible(index, partners):
                selected, max_level = index, math.nextafter(level, math.inf)
                candidate_count += 1
                is_new_partner = all((index, partner) not in self._pairs for partner in partners)
                if is_new_partner or candidate_count == MAX_TIED_CANDIDATE_COUNT:
                    break
        if selected is not None:
            self.loads[selected] += 1
            self._pairs.update(itertools.permutations((selected, *partners), 2))
            heapq.heapreplace(
                self._node_heaps[self._layout.partitions[selected]], self._create_item(selected)
            )
        for heap in visited_heaps:
            heapq.heappush(self._partition_heap, heap[0])
        return selected

    def _create_item(self, index: int) -> tuple[float, float, int]:
        # Random ties give each node many different partners, so that its repair runs in parallel.
        return (self.loads[index] + 1) / self._layout.weights[index], self._layout.generator.random(), index


def update_placement(
    placement: Placement,
    members: list[Member],
    settled_groups: Mapping[int, Collection[int]] | None = None,
    copy_count: int = 0,
) -> Placement:
    """Return the next epoch's placement.

    `members` extends placement.members, with any states changed. Each of settled_groups loses its sources,
    except the given ones and bypassed homes. A copy_count of 0 keeps the placement's.
    """
    copy_count = copy_count or placement.copy_count
    epoch = placement.epoch + 1
    groups = [
        _settle_group(group, members, settled_groups[index])
        if settled_groups and index in settled_groups
        else group
        for index, group in enumerate(placement.groups)
    ]
    if count_failure_domains(members) < MIN_COPY_COUNT:
        return Placement(epoch, members, groups, copy_count=copy_count)
    groups = groups or [Group((), {})] * MIN_GROUP_COUNT
    may_split = len(members) > len(placement.members) or not placement.groups
    while may_split and len(groups) < _get_min_group_count(len(members)):
        groups = [group for group in groups for _ in range(2)]
    weights = compute_weights(placement, members)
    layout = _Layout(compute_partitions(members), weights, random.Random(epoch), copy_count)
    candidates = [index for index, member in enumerate(members) if not member.is_draining]
    homes = _assign_homes(layout, candidates, groups)
    # A death or a full disk moves no home, not even one that an earlier release has left unbalanced.
    if _describe_shares(members) != _describe_shares(placement.members) or copy_count < placement.copy_count:
        _restore_homes(layout, members, groups, homes)
        while _move_homes(layout, candidates, homes):
            pass
    owners = _assign_owners(members, layout, groups, homes, copy_count < placement.copy_count)
    return Placement(
        epoch,
        members,
        [
            _reassign_group(group, members, new_homes, new_owners, epoch)
            for group, new_homes, new_owners in zip(groups, homes, owners, strict=True)
        ],
        copy_count=copy_count,
    )


def _get_min_group_count(node_count: int) -> int:
    preferred_count = min(PREFERRED_GROUPS_PER_NODE * node_count, MAX_PREFERRED_GROUP_COUNT)
    return min(max(MIN_GROUPS_PER_NODE * node_count, preferred_count), MAX_GROUP_COUNT)


def _is_bypassed_home(index: int, members: list[Member], homes: Collection[int]) -> bool:
    return index in homes and members[index].is_bypassed and members[index].is_live


def _settle_group(group: Group, members: list[Member], kept_sources: Collection[int]) -> Group:
    """A full home that deleted its copies would have space, get the group back, and fill again."""
    sources = tuple(
        index
        for index in group.sources
        if index in kept_sources or _is_bypassed_home(index, members, group.homes)
    )
    return replace(group, sources=sources, is_deferred=bool(sources))


def _can_defer_migration(
    previous: Group, members: list[Member], homes: list[int], owners: list[int], sources: tuple[int, ...]
) -> bool:
    """Return whether the owners have changed only to bypass nodes (journal/full-disks.md)."""
    holders = [members[index] for index in (*owners, *sources)]
    is_migrating = bool(previous.sources) and not previous.is_deferred
    has_home_returned = any(index in homes and index not in previous.owners for index in owners)
    return (
        bool(sources)
        and any(member.is_bypassed for member in holders)
        and all(member.is_live and not member.is_draining for member in holders)
        and len(sources) <= max(MAX_DEFERRED_SOURCE_COUNT, len(previous.sources))
        and set(homes) == set(previous.homes)
        and not is_migrating
        and not has_home_returned
    )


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
        copy_count=placement.copy_count,
    )


def _describe_shares(members: list[Member]) -> list[tuple[int, bool, int]]:
    """Return what the balance of the homes depends on."""
    return [
        (partition, member.is_draining, member.capacity_mebibytes)
        for partition, member in zip(compute_partitions(members), members, strict=True)
    ]


def _assign_homes(layout: _Layout, candidates: list[int], groups: list[Group]) -> list[list[int]]:
    """Keep each group's homes, and replace those that are no candidates."""
    eligible = set(candidates)
    # Of two homes that have turned out to be in one partition, one stays.
    homes = [
        list({layout.partitions[index]: index for index in group.homes if index in eligible}.values())
        for group in groups
    ]
    for assignment in homes:
        del assignment[layout.copy_count :]  # A lowered count drops the home that the raise has added.
    table = _LoadTable(layout, candidates, homes)
    for assignment in homes:
        while len(assignment) < layout.copy_count and (index := table.assign_node(assignment)) is not None:
            assignment.append(index)
    return homes


def _restore_homes(
    layout: _Layout, members: list[Member], groups: list[Group], homes: list[list[int]]
) -> None:
    """Give a node below its share the groups that it still holds, as after the cancellation of a drain."""
    loads = Counter(index for assignment in homes for index in assignment)
    for group, assignment in zip(groups, homes, strict=True):
        for holder in group.holders:
            if holder in assignment or members[holder].is_draining:
                continue
            for donor in assignment:
                is_new = donor not in group.holders or 0 < group.move_epoch <= group.owners.get(donor, 0)
                if (
                    is_new
                    and (loads[holder] + 1) / layout.weights[holder] < loads[donor] / layout.weights[donor]
                    and layout.is_compatible(holder, (index for index in assignment if index != donor))
                ):
                    assignment[assignment.index(donor)] = holder
                    loads.update({holder: 1, donor: -1})
                    break


def _move_homes(layout: _Layout, candidates: list[int], homes: list[list[int]]) -> bool:
    """Move groups from the fullest nodes to any that stays less full. Return whether one has moved."""
    table = _LoadTable(layout, candidates, homes)
    assignments: dict[int, list[list[int]]] = {}  # By node.
    for assignment in layout.generator.sample(homes, len(homes)):
        for index in assignment:
            assignments.setdefault(index, []).append(assignment)
    donors = sorted((-table.get_level(index), index) for index in assignments)
    has_moved = False
    while donors:
        _, donor = heapq.heappop(donors)
        while assignments[donor]:
            assignment = assignments[donor].pop()
            partners = [index for index in assignment if index != donor]
            if (recipient := table.assign_node(partners, table.get_level(donor))) is not None:
                assignment[assignment.index(donor)] = recipient
                table.loads[donor] -= 1
                heapq.heappush(donors, (-table.get_level(donor), donor))
                has_moved = True
                break
    return has_moved


def _assign_owners(
    members: list[Member], layout: _Layout, groups: list[Group], homes: list[list[int]], is_lowered: bool
) -> list[list[int]]:
    """Replace each dead or bypassed home with a substitute. A node that returns gets its own groups back."""
    candidates = [index for index, member in enumerate(members) if member.is_live and not member.is_draining]
    live_partitions = {layout.partitions[index] for index in candidates}
    # When most nodes are dead, the cause is usually the network, and the rest cannot hold all the data.
    # A node that was added and has never run has taken no capacity away.
    holders = {index for group in groups for index in group.holders}
    can_substitute = len(live_partitions) >= MIN_COPY_COUNT and 2 * len(candidates) >= sum(
        not member.is_draining and bool(member.is_live or member.machine_id or index in holders)
        for index, member in enumerate(members)
    )
    owners: list[list[int]] = [[] for _ in groups]

    def add_owners(assignment: list[int], preferences: Iterable[int], owner_count: int) -> None:
        for index in preferences:
            if len(assignment) < owner_count and layout.is_compatible(index, assignment):
                assignment.append(index)

    def add_substitutes(indexes: list[int], owner_count: int) -> None:
        # Counting only substitutions spreads the repair traffic evenly.
        substitutes = [
            set(assignment) - set(group_homes) for assignment, group_homes in zip(owners, homes, strict=True)
        ]
        table = _LoadTable(layout, indexes, substitutes)
        for assignment in owners:
            while len(assignment) < owner_count and (selected := table.assign_node(assignment)) is not None:
                assignment.append(selected)

    # Avoided and then full nodes come last. An avoided holder precedes a home, which would copy chunks. A
    # full one does not, nor does any after the count is lowered: only a source can release its copies.
    ranks = {index: 2 if members[index].is_full else int(members[index].is_avoided) for index in candidates}
    for rank in sorted(set(ranks.values())):
        indexes = [index for index in candidates if ranks[index] == rank]
        eligible = set(indexes)
        # A publish writes to every owner, so a third one must be able to accept it.
        owner_count = MIN_COPY_COUNT if rank else layout.copy_count
        for assignment, group, group_homes in zip(owners, groups, homes, strict=True):
            preferences = (
                (*group.holders, *group_homes)
                if rank == 1 and not is_lowered
                else (*group_homes, *group.holders)
            )
            add_owners(assignment, (index for index in preferences if index in eligible), owner_count)
        if can_substitute:
            add_substitutes(indexes, owner_count)
    for assignment, group, group_homes in zip(owners, groups, homes, strict=True):
        add_owners(
            assignment, sorted(group_homes, key=lambda index: index not in group.owners), MIN_COPY_COUNT
        )
    return owners
