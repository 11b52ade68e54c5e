"""Which node copies and which may delete a chunk, in a group that has a full holder (journal/full-disks.md).

Space is short there, so only a home with space copies the whole group. A chunk is described by its
`holder_set`: the indexes of the members that have it.
"""

from collections.abc import Collection, Iterable

from pinch.model.ownership import MIN_COPY_COUNT, Group, Member

MAX_DEFERRED_SOURCE_COUNT = 4  # Limits the placement's size, and the nodes that a reader may have to ask.


def needs_survey(group: Group, members: list[Member]) -> bool:
    """Return whether the group's migration counts each chunk's copies, instead of completing every owner."""
    holders = (members[index] for index in group.holders)
    return bool(group.sources) and any(member.is_full and member.is_live for member in holders)


class MigrationPlan:
    def __init__(self, group: Group, members: list[Member], partitions: list[int], copy_count: int) -> None:
        self._group, self._members, self._partitions = group, members, partitions
        self._copy_count = copy_count
        self._dead = {index for index in group.holders if not members[index].is_live}
        self._draining = {index for index in group.sources if members[index].is_draining}
        # The latest substitutes come first, and have the fewest chunks.
        self._substitutes = [index for index in group.sources if index not in group.homes]
        self._leaving = self._dead | self._draining
        if not any(members[index].is_full for index in group.owners):
            excess_count = len(set(group.sources) - self._leaving) - MAX_DEFERRED_SOURCE_COUNT
            staying = [index for index in self._substitutes if index not in self._leaving]
            self._leaving |= set(staying[: max(excess_count, 0)])
        self._owners = sorted(
            group.owners.keys() - self._dead,
            key=lambda index: (members[index].is_full, index not in group.homes, group.owners[index], index),
        )

    def select_recipients(self, holder_set: Collection[int]) -> list[int]:
        """Return the owners that must copy the chunk. A full one makes only its second copy."""
        partitions = {self._partitions[index] for index in holder_set if index not in self._leaving}
        recipients = []
        for index in self._owners:
            is_full = self._members[index].is_full
            required_count = MIN_COPY_COUNT if is_full else self._copy_count
            adds_copy = len(partitions) < required_count and self._partitions[index] not in partitions
            if index not in holder_set and (adds_copy or (index in self._group.homes and not is_full)):
                recipients.append(index)
                partitions.add(self._partitions[index])
        return recipients

    def select_kept_sources(self, holder_sets: Collection[frozenset[int]]) -> tuple[int, ...] | None:
        """Return the sources without which a chunk would lose a copy, and the homes among the sources.

        holder_sets describes all of the group's chunks. Return None while the migration has not ended.
        """
        if self._dead.intersection(self._group.owners) or any(map(self.select_recipients, holder_sets)):
            return None
        required_counts = {  # A dead holder may have any chunk.
            item: max(min(self._count_copies(item | self._dead), self._copy_count), MIN_COPY_COUNT)
            for item in holder_sets
        }

        def is_sufficient(holders: set[int]) -> bool:
            return all(self._count_copies(item & holders) >= count for item, count in required_counts.items())

        if not is_sufficient(kept := set(self._group.holders) - self._dead - self._draining):
            return None
        for index in sorted(
            self._substitutes, key=lambda item: (item not in self._leaving, not self._members[item].is_full)
        ):
            if is_sufficient(kept - {index}):
                kept.discard(index)
        return tuple(index for index in self._group.sources if index in kept)

    def has_enough_copies(self, holder_set: Collection[int]) -> bool:
        """Return whether a node that is no holder may delete its copy."""
        staying = (index for index in holder_set if index not in self._dead | self._draining)
        return set(self._group.owners).issubset(holder_set) or self._count_copies(staying) >= self._copy_count

    def _count_copies(self, indexes: Iterable[int]) -> int:
        return len({self._partitions[index] for index in indexes})
