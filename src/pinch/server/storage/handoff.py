"""Deletes the chunks of groups that a node no longer holds, each after enough holders have verified it."""

import asyncio
from collections import defaultdict
from collections.abc import Collection
from functools import partial

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.common.transport.status import StaleEpochError
from pinch.model.digest import ChunkReference
from pinch.model.messages import InventoryRequest
from pinch.model.migration import MigrationPlan
from pinch.model.ownership import Group
from pinch.model.placement import get_group_index
from pinch.model.topology import compute_partitions
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient, split_into_batches
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.repair_traffic import CopyTraffic

MAX_DELETION_BYTES = 1 << 30  # A batch is verified and deleted in one epoch.


class Handoff:
    """One pass, in the fence's current placement."""

    def __init__(self, store: ChunkStore, fence: EpochFence, http: HttpClient, traffic: CopyTraffic) -> None:
        self._store, self._fence, self._http, self._traffic = store, fence, http, traffic
        self._placement = fence.placement
        self._partitions = compute_partitions(fence.placement.members)
        self._errors: dict[int, PinchError] = {  # By member index. The pass skips these nodes.
            index: UnavailableError(f"surplus chunks are kept until {member.name} returns")
            for index, member in enumerate(fence.placement.members)
            if not member.is_live
        }
        self._blocking_error: PinchError | None = None

    async def delete_surplus_chunks(self, held_groups: Collection[int]) -> None:
        """A chunk that must stay does not end the pass, which raises its reason at the end."""
        group_count = len(self._placement.groups)
        for first_byte in sorted(await asyncio.to_thread(self._store.list_first_bytes)):
            group_indexes = range(first_byte * group_count // 256, (first_byte + 1) * group_count // 256)
            if all(index in held_groups for index in group_indexes):
                continue
            chunks = await asyncio.to_thread(self._store.list_chunks, InventoryRequest(first_byte, 256))
            surplus: defaultdict[tuple[int, str], list[ChunkReference]] = defaultdict(list)
            for dataset_id, references in chunks.items():
                for reference in references:
                    if (index := get_group_index(reference.digest, group_count)) not in held_groups:
                        surplus[index, dataset_id].append(reference)
            for (index, dataset_id), references in surplus.items():
                for batch in split_into_batches(references, MAX_DELETION_BYTES):
                    await self._hand_off_batch(self._placement.groups[index], dataset_id, batch)
        if self._blocking_error:
            raise self._blocking_error

    async def _hand_off_batch(self, group: Group, dataset_id: str, batch: list[ChunkReference]) -> None:
        members, epoch = self._placement.members, self._placement.epoch
        plan = MigrationPlan(group, members, self._partitions, self._placement.copy_count)
        holder_sets: dict[ChunkReference, set[int]] = {reference: set() for reference in batch}
        owners = sorted(group.owners, key=lambda index: members[index].is_full)
        # Only what no further holder has is sent to an owner.
        for index, is_write in [
            *((item, False) for item in group.holders),
            *((item, True) for item in owners),
        ]:
            references = [
                reference
                for reference, holder_set in holder_sets.items()
                if index not in holder_set and not plan.has_enough_copies(holder_set)
            ]
            if not references or (index in self._errors and (is_write or not self._is_only_full(index))):
                continue
            node = ChunkClient(self._http, members[index].address)
            try:
                if is_write:
                    await self._send_chunks(node, dataset_id, references)
                missing = [] if is_write else await node.confirm_chunks(dataset_id, references, epoch, True)
            except StaleEpochError:
                raise
            except PinchError as error:
                self._errors[index] = error
                continue
            for reference in set(references).difference(missing):
                holder_sets[reference].add(index)
        deletable = [reference for reference in batch if plan.has_enough_copies(holder_sets[reference])]
        if len(deletable) < len(batch):
            self._blocking_error = next(self._errors[index] for index in owners if index in self._errors)
        await self._fence.run_deletion(epoch, partial(self._store.delete_chunks, dataset_id, deletable))

    def _is_only_full(self, index: int) -> bool:
        """A full node that has refused a write can still verify its copies."""
        return self._placement.members[index].is_full and self._placement.members[index].is_live

    async def _send_chunks(
        self, node: ChunkClient, dataset_id: str, references: list[ChunkReference]
    ) -> None:
        for batch in split_into_batches(references):
            await self._traffic.acquire_bytes(sum(reference.size for reference in batch))
            chunks = [
                await asyncio.to_thread(self._store.read_chunk, dataset_id, item.digest) for item in batch
            ]
            if None in chunks:
                raise UnavailableError("a surplus chunk was deleted or quarantined after it was listed")
            await node.write_chunks(
                dataset_id, {chunk.reference: chunk for chunk in chunks if chunk}, self._placement.epoch
            )
