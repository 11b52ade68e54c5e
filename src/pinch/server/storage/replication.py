"""Copies chunks that other nodes list and this one lacks."""

import asyncio
from collections import defaultdict
from collections.abc import Mapping

from pinch.common.errors import UnavailableError
from pinch.common.transport.tasks import RateLimiter
from pinch.model.digest import CHUNK_BYTES, ChunkReference
from pinch.model.messages import Inventory
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient, split_into_batches


def select_single_copies(
    inventories: Mapping[ChunkClient, Inventory], machine_ids: Mapping[ChunkClient, str], own_machine_id: str
) -> dict[ChunkClient, Inventory]:
    """Keep in each inventory the chunks that only one peer has, or only the peers on one other machine."""
    locations: defaultdict[tuple[str, ChunkReference], set[object]] = defaultdict(set)
    for peer, inventory in inventories.items():
        location = peer if machine_ids[peer] in ("", own_machine_id) else machine_ids[peer]
        for dataset_id, references in inventory.chunks.items():
            for reference in references:
                locations[dataset_id, reference].add(location)
    return {
        peer: Inventory(
            {
                dataset_id: [item for item in references if len(locations[dataset_id, item]) == 1]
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
