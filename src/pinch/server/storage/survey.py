"""An owner's part in the migration of a group that has a full holder (journal/full-disks.md)."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping

from pinch.model.digest import ChunkReference
from pinch.model.messages import Inventory, Survey
from pinch.model.migration import MigrationPlan, needs_survey
from pinch.model.ownership import Placement
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient
from pinch.server.storage.repair_traffic import CopyTraffic
from pinch.server.storage.replication import pull_missing_chunks

# A survey lists every holder's files, and may wait for days for another owner's copying.
MIN_INTERVAL_SECONDS, MAX_INTERVAL_SECONDS = 1, 300
INTERVAL_FRACTION = 1 / 4  # Of the time since the group's first survey.


async def pull_planned_chunks(
    store: ChunkStore,
    plan: MigrationPlan,
    own_index: int,
    peers: Mapping[int, ChunkClient],
    inventories: Mapping[int, Inventory],
    traffic: CopyTraffic,
) -> set[frozenset[int]]:
    """Pull what `plan` assigns to this node, and return the chunks' holder sets. Keys are member indexes."""

    def select_chunks() -> tuple[dict[ChunkClient, Inventory], set[frozenset[int]]]:
        holder_sets: defaultdict[tuple[str, ChunkReference], frozenset[int]] = defaultdict(frozenset)
        for index, inventory in inventories.items():
            for dataset_id, references in inventory.chunks.items():
                for reference in references:
                    holder_sets[dataset_id, reference] |= {index}
        results = {
            item: item | {own_index}.intersection(plan.select_recipients(item))
            for item in set(holder_sets.values())
        }
        selected = {
            peer: Inventory(
                {
                    dataset_id: [
                        item for item in items if own_index in results[holder_sets[dataset_id, item]]
                    ]
                    for dataset_id, items in inventories[index].chunks.items()
                }
            )
            for index, peer in peers.items()
        }
        return selected, set(results.values())

    selected, holder_sets = await asyncio.to_thread(select_chunks)
    await pull_missing_chunks(store, selected, traffic)
    return holder_sets


def is_group_unchanged(old: Placement, new: Placement, group_index: int) -> bool:
    return (
        (len(old.groups), old.copy_count) == (len(new.groups), new.copy_count)
        and (group := old.groups[group_index]) == new.groups[group_index]
        and all(old.members[index] == new.members[index] for index in group.holders)
    )


class SurveySchedule:
    """Holds each group's latest survey, and repeats it until the group changes."""

    def __init__(self, schedule_group: Callable[[int], None]) -> None:
        self.surveys: dict[int, Survey] = {}  # By group index, like the others.
        self._schedule_group = schedule_group
        self._timers: dict[int, asyncio.TimerHandle] = {}
        self._started_at: dict[int, float] = {}

    def get_scheduled_groups(self) -> Collection[int]:
        return self._timers.keys()

    def record_survey(self, group_index: int, survey: Survey | None) -> None:
        """`survey` is None if the migration has not ended."""
        elapsed_seconds = time.monotonic() - self._started_at.setdefault(group_index, time.monotonic())
        self._discard_survey(group_index)
        if survey:
            self.surveys[group_index] = survey
        delay_seconds = min(
            max(INTERVAL_FRACTION * elapsed_seconds, MIN_INTERVAL_SECONDS), MAX_INTERVAL_SECONDS
        )
        loop = asyncio.get_running_loop()
        self._timers[group_index] = loop.call_later(delay_seconds, self._schedule_group, group_index)

    def apply_placement(
        self, previous: Placement, placement: Placement, owned_groups: Collection[int]
    ) -> set[int]:
        """Discard the surveys of changed groups. Return the groups that need a first one."""
        for index in [index for index in self._timers if not is_group_unchanged(previous, placement, index)]:
            self._discard_survey(index)
            del self._started_at[index]
        return {
            index
            for index in placement.migrating_groups.intersection(owned_groups).difference(self._timers)
            if needs_survey(placement.groups[index], placement.members)
        }

    def _discard_survey(self, group_index: int) -> None:
        self.surveys.pop(group_index, None)
        if timer := self._timers.pop(group_index, None):
            timer.cancel()
