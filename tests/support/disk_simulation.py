"""Storage nodes with finite disks, around the real placement, migration plan and thresholds of free space."""

import itertools
import random
from collections import Counter

from msgspec.structs import replace

from pinch.model.balancing import update_placement
from pinch.model.membership import add_nodes, set_copy_count, set_draining
from pinch.model.migration import MigrationPlan, needs_survey
from pinch.model.ownership import MIN_COPY_COUNT, Member, Placement
from pinch.model.topology import compute_partitions
from pinch.server.storage.reconciler import GROUP_CONCURRENCY
from pinch.server.storage.space import classify_free_space

MAX_STEP_COUNT = 3000


class DiskSimulation:
    """A chunk stands for an equal share of a group. In each step, nodes copy at their own random rates."""

    def __init__(self, seed, disk_sizes, copy_count, chunks_per_group):
        self.generator = random.Random(seed)
        self.sizes, self.rates, self.used_counts = {}, {}, Counter()  # By member index.
        self.placement = Placement()
        self.add_nodes(disk_sizes)
        self.placement = set_copy_count(self.placement, copy_count) or self.placement
        self.chunk_bytes = sum(disk_sizes) // (copy_count * len(self.placement.groups) * chunks_per_group)
        self.chunks = {}  # The members that have a chunk, by its position among 2**32 digests.
        self._positions = itertools.count(0, 2654435761)  # Evenly spread.

    def add_nodes(self, disk_sizes):
        members = []
        for size in disk_sizes:
            index = len(self.sizes)
            self.sizes[index], self.rates[index] = size, self.generator.randint(4, 40)
            name, address = f"storage-{index}", f"10.0.0.{index}:1"
            members.append(Member(name, address, name, True, machine_id=name, capacity_mebibytes=size >> 20))
        self.placement = add_nodes(self.placement, members)

    def set_draining(self, index, is_draining):
        self.placement = set_draining(self.placement, f"storage-{index}", is_draining)

    def lose_disk(self, index):
        for holder_set in self.chunks.values():
            holder_set.discard(index)
        self.used_counts[index] = 0
        self.set_live(index, False)

    def set_live(self, index, is_live):
        members = list(self.placement.members)
        members[index] = replace(members[index], is_live=is_live)
        self.placement = update_placement(self.placement, members)

    def get_free_bytes(self, index):
        return self.sizes[index] - self.used_counts[index] * self.chunk_bytes

    def get_used_fraction(self):
        return self.used_counts.total() * self.chunk_bytes / sum(self.sizes.values())

    def publish_chunks(self, fraction):
        """Write until that fraction of all disks is used. Return False if a full owner refuses a chunk."""
        while self.get_used_fraction() < fraction:
            position = next(self._positions) % (1 << 32)
            owners = self._get_group(position).owners
            if any(self.placement.members[index].is_full for index in owners):
                return False
            if any(self._classify_space(index) == "full" or not self._has_space(index) for index in owners):
                self._update_placement({})
                continue
            self.chunks[position] = set(owners)
            self.used_counts.update(owners.keys())
        return True

    def run_step(self):
        """Return whether anything has changed."""
        placement, before = self.placement, self.used_counts.copy()
        partitions = compute_partitions(placement.members)
        chunks_by_group = [[] for _ in placement.groups]
        for position, holder_set in self.chunks.items():
            chunks_by_group[position * len(placement.groups) >> 32].append(holder_set)
        queues = {index: [] for index in self.sizes}
        settled_groups, has_changed = {}, False
        for group_index, (group, chunks) in enumerate(zip(placement.groups, chunks_by_group, strict=True)):
            plan = MigrationPlan(group, placement.members, partitions, placement.copy_count)
            holders = {index for index in group.holders if placement.members[index].is_live}
            for holder_set in chunks:
                has_changed |= self._hand_off_chunk(plan, group, holder_set)
            if group.is_deferred:
                continue
            is_surveyed = needs_survey(group, placement.members)
            copies = {index: [] for index in group.owners if index in holders}
            for holder_set in filter(holders.intersection, chunks):
                present = holder_set & holders
                for index in plan.select_recipients(present) if is_surveyed else copies.keys() - present:
                    copies[index].append(holder_set)
            for index, items in copies.items():
                queues[index] += [items] * bool(items)
            if is_surveyed:
                holder_sets = {frozenset(item & holders) for item in chunks}
                if (kept_sources := plan.select_kept_sources(holder_sets)) is not None:
                    settled_groups[group_index] = kept_sources
            elif group.sources and len(copies) == placement.copy_count and not any(copies.values()):
                settled_groups[group_index] = ()
        for index, queue in queues.items():
            for holder_set in itertools.islice(self._interleave_groups(queue), self.rates[index]):
                has_changed |= self._write_chunk(index, holder_set)
        self._update_placement(settled_groups)
        return has_changed or self.placement is not placement or self.used_counts != before

    def run_until_idle(self):
        for _ in range(MAX_STEP_COUNT):
            if not self.run_step():
                return
        raise AssertionError("the nodes never stop copying")

    def count_copies(self):
        """Return the number of chunks by their number of copies on live holders."""
        live = {index for index, member in enumerate(self.placement.members) if member.is_live}
        return Counter(
            len(holder_set & live.intersection(self._get_group(position).holders))
            for position, holder_set in self.chunks.items()
        )

    def _interleave_groups(self, queue):
        for start in range(0, len(queue), GROUP_CONCURRENCY):
            rows = itertools.zip_longest(*queue[start : start + GROUP_CONCURRENCY])
            yield from filter(None, itertools.chain.from_iterable(rows))

    def _hand_off_chunk(self, plan, group, holder_set):
        has_changed = False
        for index in holder_set.difference(group.holders):
            for owner in sorted(group.owners, key=lambda owner: self.placement.members[owner].is_full):
                if not plan.has_enough_copies(holder_set.intersection(group.holders)):
                    self._write_chunk(owner, holder_set)
            if plan.has_enough_copies(holder_set.intersection(group.holders)):
                holder_set.remove(index)
                self.used_counts[index] -= 1
                assert len(holder_set) >= MIN_COPY_COUNT
                has_changed = True
        return has_changed

    def _write_chunk(self, index, holder_set):
        if index in holder_set or not self._has_space(index) or not self.placement.members[index].is_live:
            return False
        holder_set.add(index)
        self.used_counts[index] += 1
        return True

    def _has_space(self, index):
        return self.get_free_bytes(index) >= self.chunk_bytes

    def _classify_space(self, index):
        """A disk without space for a simulated chunk has refused a write."""
        return classify_free_space(self.get_free_bytes(index) * self._has_space(index), self.sizes[index])

    def _get_group(self, position):
        return self.placement.get_group(position.to_bytes(4))

    def _update_placement(self, settled_groups):
        members = [
            replace(member, is_full=space == "full" or (space == "low" and member.is_full))
            for index, member in enumerate(self.placement.members)
            for space in [self._classify_space(index)]
        ]
        if settled_groups or members != self.placement.members:
            copy_counts = self.count_copies()
            self.placement = update_placement(self.placement, members, settled_groups)
            new_counts = self.count_copies()
            for count in range(self.placement.copy_count):  # No chunk has lost a copy that counts.
                assert sum(new_counts[item] - copy_counts[item] for item in range(count + 1)) <= 0
