"""A run's side of the common disk cache: transfers try it before the network, and fetched blocks enter it."""

import asyncio
from collections import deque
from typing import NamedTuple

from pinch.common.system.executor import FallbackExecutor
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import Budget
from pinch.worker.agent.driver import BlockReceiver
from pinch.worker.agent.session import Services
from pinch.worker.fetch.disk_copier import LoadJob
from pinch.worker.fetch.pool import ProcessPool
from pinch.worker.fetch.response import get_digests
from pinch.worker.ipc.arena import ArenaWriter
from pinch.worker.ipc.slot_memory import group_slots
from pinch.worker.shared_agent.store import Block, Lane, create_block_name

MAX_WRITE_BLOCKS = 64
WRITE_DELAY_SECONDS = 0.005  # Blocks that arrive within it share a write.


class Lease(NamedTuple):
    """What the supervisor gives a run's agent."""

    budget: Budget
    lane: Lane
    supervisor_descriptor: int  # Readable once the supervisor has exited or is stopping.
    is_disk_hung: bool

    def create_cache(
        self, arena: ArenaWriter, services: Services, processes: ProcessPool
    ) -> "SharedCache | None":
        return None if self.is_disk_hung else SharedCache(self.lane, arena, services, processes)


class Hit(NamedTuple):
    block_index: int
    name: bytes
    slot: int
    length: int


class SharedCache:
    def __init__(self, lane: Lane, arena: ArenaWriter, services: Services, processes: ProcessPool) -> None:
        self._lane = lane
        self._arena = arena
        self._services = services
        self._loop = asyncio.get_running_loop()
        self._processes = processes
        self._threads = FallbackExecutor(1)
        # Memory slots are not pinned for it, so a slow disk costs later hits and never delays this run.
        self._unwritten: deque[tuple[bytes, bytes, int, int]] = deque(
            maxlen=services.budget.memory_slot_count
        )
        self._writer: asyncio.Task[None] | None = None

    def start_fetch(self, receiver: BlockReceiver) -> None:
        """Load the cached blocks, and start transfers for the others."""
        chunk, hits = receiver.chunk, []
        for index in receiver.indexes:
            name = create_block_name(receiver.dataset_id, chunk.digest, index)
            if (slot := self._lane.store.find_slot(name)) is not None:
                self._lane.note_hit(slot)
                hits.append(Hit(index, name, slot, min(BLOCK_BYTES, chunk.size - index * BLOCK_BYTES)))
        if hits:
            self._services.start_task(self._load_blocks(receiver, hits))
        else:
            receiver.start_transfers(receiver.indexes)

    def add_blocks(self, receiver: BlockReceiver, indexes: range, block_table: bytes) -> None:
        for index, key, slot in zip(
            indexes, receiver.get_keys(indexes), receiver.get_slots(indexes), strict=True
        ):
            name = create_block_name(receiver.dataset_id, receiver.chunk.digest, index)
            self._unwritten.append((name, get_digests(block_table, range(index, index + 1)), key, slot))
        if self._writer is None:
            self._writer = self._services.start_task(self._write_blocks())

    async def flush_writes(self) -> None:
        if self._writer is not None:
            await self._writer

    async def _load_blocks(self, receiver: BlockReceiver, hits: list[Hit]) -> None:
        slots, first_index = receiver.get_slots(receiver.indexes), receiver.indexes.start
        memory_slots = [slots[hit.block_index - first_index] for hit in hits]
        job = LoadJob([hit.slot for hit in hits], memory_slots, [hit.length for hit in hits])
        digests = {
            hit.block_index: digest
            for hit, digest in zip(hits, (await self._processes.run_disk_job(job)).digests, strict=True)
            if self._lane.store.verify_block(hit.slot, hit.name, digest)
        }
        for indexes in group_slots(list(digests)):
            run_digests = b"".join(map(digests.__getitem__, indexes))
            self._services.record.bytes_reused += receiver.publish_blocks(
                indexes, run_digests, is_fetched=False
            )
        for indexes in group_slots([index for index in receiver.indexes if index not in digests]):
            receiver.start_transfers(indexes)

    async def _write_blocks(self) -> None:
        arena, unwritten = self._arena, self._unwritten
        while unwritten:
            if len(unwritten) < MAX_WRITE_BLOCKS:
                await asyncio.sleep(WRITE_DELAY_SECONDS)
            batch = [unwritten.popleft() for _ in range(min(len(unwritten), MAX_WRITE_BLOCKS))]
            # In the order of keys, adjacent blocks of a file become adjacent on disk.
            blocks = [
                Block(name, digest, arena.memory.get_slot_view(slot))
                for name, digest, key, slot in sorted(batch, key=lambda item: item[2])
                if arena.get_key(slot) == key and self._lane.store.find_slot(name) is None
            ]
            await self._loop.run_in_executor(self._threads, self._lane.append_blocks, blocks)
        self._writer = None
