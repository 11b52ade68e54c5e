"""Connects a far run to the replicas of its forwarded chunks, in the background (journal/direct-reads.md)."""

import asyncio
from collections.abc import Callable

from pinch.common.transport.sources import Source, SourcePool
from pinch.policy.routing.tier import CacheTier
from pinch.worker.fetch.padding import PaddingAuthority, prepare_connection
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.fetch.transfer import Transfer


class DirectConnector:
    def __init__(self, sources: SourcePool, tier: CacheTier, processes: ProcessPool | None) -> None:
        self.on_padding: Callable[[int], None] = lambda byte_count: None
        self._sources = sources
        self._tier = tier
        self._processes = processes
        self._tasks: set[asyncio.Task[None]] = set()
        self._prepared_addresses: set[str] = set()

    def record_forwarding(self, transfer: Transfer, replica_index: int, now: float) -> None:
        """Each node is tried once, and none beyond the number of connections that would stay open."""
        origin = transfer.origin
        for node in origin.cluster_map.get_read_nodes(transfer.chunk.digest)[replica_index:][:1]:
            source = self._sources.get_source(node.address)
            if (
                not (source.is_warm or source.is_avoided(now) or node.address in self._prepared_addresses)
                and len(self._prepared_addresses) < self._sources.max_idle_node_count
                and self._tier.admit_background_connection()
            ):
                self._prepared_addresses.add(node.address)
                authority = PaddingAuthority(origin.dataset_id, origin.cluster_map.epoch, origin.capability)
                self._tasks.add(task := asyncio.create_task(self._prepare_source(source, authority)))
                task.add_done_callback(self._tasks.remove)

    async def _prepare_source(self, source: Source, authority: PaddingAuthority) -> None:
        source.is_preparing = True
        try:
            byte_count = await self._processes.prepare_source(source, authority) if self._processes else None
            if byte_count is None:
                byte_count = await prepare_connection(self._sources.get_connection(source), authority)
            self.on_padding(byte_count)
        finally:
            source.is_preparing = False
