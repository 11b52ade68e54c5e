"""Deletes the chunks of groups that a node no longer holds, each after all owners have verified it."""

import asyncio
from collections.abc import Collection
from functools import partial

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.model.digest import ChunkReference
from pinch.model.messages import InventoryRequest
from pinch.model.ownership import Placement
from pinch.model.placement import get_group_index
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient, group_by_owner, split_into_batches
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.repair_traffic import CopyTraffic

MAX_DELETION_BYTES = 1 << 40  # Deletions are limited by count alone.


async def hand_off_surplus_chunks(
    store: ChunkStore, fence: EpochFence, http: HttpClient, held_groups: Collection[int], traffic: CopyTraffic
) -> None:
    """held_groups must belong to the fence's current placement."""
    placement = fence.placement
    group_count = len(placement.groups)
    for first_byte in sorted(await asyncio.to_thread(store.list_first_bytes)):
        group_indexes = range(first_byte * group_count // 256, (first_byte + 1) * group_count // 256)
        if all(index in held_groups for index in group_indexes):
            continue
        chunks = await asyncio.to_thread(store.list_chunks, InventoryRequest(first_byte, 256))
        for dataset_id, references in chunks.items():
            surplus = (
                item for item in references if get_group_index(item.digest, group_count) not in held_groups
            )
            for batch in split_into_batches(surplus, MAX_DELETION_BYTES):
                await _copy_to_owners(store, placement, http, traffic, dataset_id, batch)
                await fence.run_deletion(placement.epoch, partial(store.delete_chunks, dataset_id, batch))


async def _copy_to_owners(
    store: ChunkStore,
    placement: Placement,
    http: HttpClient,
    traffic: CopyTraffic,
    dataset_id: str,
    references: list[ChunkReference],
) -> None:
    for index, owned in group_by_owner(placement, references).items():
        member = placement.members[index]
        if not member.is_live:
            raise UnavailableError(f"surplus chunks are kept until {member.name} returns")
        owner = ChunkClient(http, member.address)
        missing = await owner.confirm_chunks(dataset_id, owned, placement.epoch, verifies=True)
        for batch in split_into_batches(missing):
            await traffic.acquire_bytes(sum(reference.size for reference in batch))
            chunks = [await asyncio.to_thread(store.read_chunk, dataset_id, item.digest) for item in batch]
            if None in chunks:
                raise UnavailableError("a surplus chunk was deleted or quarantined after it was listed")
            await owner.write_chunks(
                dataset_id, {chunk.reference: chunk for chunk in chunks if chunk}, placement.epoch
            )
