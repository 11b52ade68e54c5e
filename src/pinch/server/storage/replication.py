"""Copies chunks that other nodes list and this one lacks."""

import asyncio
import functools
from collections import defaultdict
from collections.abc import Mapping

from pinch.common.errors import UnavailableError
from pinch.common.transport.tasks import RateLimiter
from pinch.model.digest import CHUNK_BYTES, ChunkReference
from pinch.model.messages import Inventory
from pinch.model.ownership import Member
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient, split_into_batches


def select_single_copies(
    inventories: Mapping[ChunkClient, Inventory], members: Mapping[ChunkClient, Member], own_member: Member
) -> dict[ChunkClient, Inventory]:
    """Keep in each inventory the chunks that only one peer, other machine or other failure domain has."""
    holders: defaultdict[tuple[str, ChunkReference], tuple[ChunkClient, ...]] = defaultdict(tuple)
    for peer, inventory in inventories.items():
        for dataset_id, references in inventory.chunks.items():
            for reference in references:
                holders[dataset_id, reference] += (peer,)

    @functools.cache
    def is_single(peers: tuple[ChunkClient, ...]) -> bool:
        machine_ids = {members[peer].machine_id for peer in peers}
        domains = {members[peer].failure_domain for peer in peers}
        return (
            len(set(peers)) == 1
            or (len(machine_ids) == 1 and machine_ids.isdisjoint(["", own_member.machine_id]))
            or (len(domains) == 1 and own_member.failure_domain not in domains)
        )

    return {
        peer: Inventory(
            {
                dataset_id: [item for item in references if is_single(holders[dataset_id, item])]
                for dataset_id, references in inventory.chunks.items()
            }
        )
        for peer, inventory in inventories.items()
    }


async def pull_missing_chunks(
    store: ChunkStore,
    inventories: Mapping[ChunkClient, Inventory],
    limiter: RateLimiter | None = None,
) -> None:
    """On return, the store durably holds every chunk in `inventories`."""
    has_vanished_chunk = False
    for peer, inventory in inventories.items():
        for dataset_id, references in inventory.chunks.items():
            missing = await asyncio.to_thread(store.confirm_chunks, dataset_id, references)
            for batch in split_into_batches(missing, CHUNK_BYTES):
                if limiter is not None:
                    await limiter.acquire_bytes(sum(reference.size for reference in batch))
                chunks = await peer.fetch_chunks(dataset_id, batch)
                await asyncio.to_thread(store.write_chunks, dataset_id, chunks)
                has_vanished_chunk |= {chunk.reference for chunk in chunks} != set(batch)
    if has_vanished_chunk:
        raise UnavailableError("a peer deleted or quarantined a chunk after listing it")
