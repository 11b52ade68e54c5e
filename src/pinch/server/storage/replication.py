"""Copies chunks that other nodes list and this one lacks."""

import asyncio
import functools
import random
from collections import defaultdict
from collections.abc import Mapping

from pinch.common.errors import UnavailableError
from pinch.common.transport.tasks import run_for_each
from pinch.model.digest import CHUNK_BYTES, ChunkReference
from pinch.model.messages import Inventory
from pinch.model.ownership import MIN_COPY_COUNT, Member
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.client import ChunkClient, split_into_batches
from pinch.server.storage.repair_traffic import CopyTraffic

BATCH_CONCURRENCY = 2  # One batch is on the network while another is written.


def select_exposed_chunks(
    inventories: Mapping[ChunkClient, Inventory],
    members: Mapping[ChunkClient, Member],
    own_member: Member,
    copy_count: int = MIN_COPY_COUNT,
) -> dict[ChunkClient, Inventory]:
    """Keep the chunks that are on fewer than copy_count peers, or on only one other machine or domain."""
    holders: defaultdict[tuple[str, ChunkReference], tuple[ChunkClient, ...]] = defaultdict(tuple)
    for peer, inventory in inventories.items():
        for dataset_id, references in inventory.chunks.items():
            for reference in references:
                holders[dataset_id, reference] += (peer,)

    @functools.cache
    def is_exposed(peers: tuple[ChunkClient, ...]) -> bool:
        machine_ids = {members[peer].machine_id for peer in peers}
        domains = {members[peer].failure_domain for peer in peers}
        return (
            len(set(peers)) < copy_count
            or (len(machine_ids) == 1 and machine_ids.isdisjoint(["", own_member.machine_id]))
            or (len(domains) == 1 and own_member.failure_domain not in domains)
        )

    return {
        peer: Inventory(
            {
                dataset_id: [item for item in references if is_exposed(holders[dataset_id, item])]
                for dataset_id, references in inventory.chunks.items()
            }
        )
        for peer, inventory in inventories.items()
    }


async def pull_missing_chunks(
    store: ChunkStore,
    inventories: Mapping[ChunkClient, Inventory],
    traffic: CopyTraffic | None = None,
) -> None:
    """On return, the store durably holds every chunk in `inventories`."""
    has_vanished_chunk = False

    async def pull_batch(peer: ChunkClient, work: tuple[str, list[ChunkReference]]) -> None:
        nonlocal has_vanished_chunk
        dataset_id, batch = work
        size = sum(reference.size for reference in batch)
        if traffic:
            await traffic.acquire_bytes(size)
        chunks = await peer.fetch_chunks(dataset_id, batch, is_background=traffic is not None)
        await asyncio.to_thread(store.write_chunks, dataset_id, chunks)
        has_vanished_chunk |= {chunk.reference for chunk in chunks} != set(batch)
        if traffic:
            traffic.record_copy(size)

    for peer in random.sample(list(inventories), len(inventories)):  # Spreads the groups over the sources.
        batches = []
        for dataset_id, references in inventories[peer].chunks.items():
            missing = await asyncio.to_thread(store.confirm_chunks, dataset_id, references)
            batches += [(dataset_id, batch) for batch in split_into_batches(missing, CHUNK_BYTES)]
        if traffic:
            traffic.missing_bytes += sum(reference.size for _, batch in batches for reference in batch)
        await run_for_each(functools.partial(pull_batch, peer), batches, BATCH_CONCURRENCY)
    if has_vanished_chunk:
        raise UnavailableError("a peer deleted or quarantined a chunk after listing it")
