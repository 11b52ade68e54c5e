"""A run's side of the common disk cache: transfers try it before the network, and fetched blocks enter it."""

import asyncio
import functools
from collections import deque
from typing import NamedTuple

from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.budget import Budget
from pinch.worker.agent.disk_copier import DiskCopier
from pinch.worker.agent.driver import BlockReceiver
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.agent.session import Services
from pinch.worker.fetch.response import get_digests
from pinch.worker.ipc.arena import ArenaWriter
from pinch.worker.ipc.slot_memory import group_slots
from pinch.worker.shared_agent.store import RunCacheView, create_block_name

MAX_WRITE_BLOCKS = 64
WRITE_DELAY_SECONDS = 0.005  # Blocks that arrive within it share a write.


class Lease(NamedTuple):
    """What the supervisor gives a run's agent."""

    budget: Budget
    view: RunCacheView
    supervisor_descriptor: int  # Readable once the supervisor has exited or is stopping.
    file: ScratchFile | None  # None while the disk hangs.

    def create_cache(self, arena: ArenaWriter, services: Services) -> "SharedCache | None":
        return None if self.file is None else SharedCache(self.view, self.file, arena, services)


class Hit(NamedTuple):
    name: bytes
    disk_slot: int


class SharedCache:
    def __init__(self, view: RunCacheView, file: ScratchFile, arena: ArenaWriter, services: Services) -> None:
        self._view = view
        self._arena = arena
        self._services = services
        self._loop = asyncio.get_running_loop()
        self._copier = DiskCopier(file, arena.memory)
        file.watch_free_space(view.store.record_truncation)
        # Memory slots are not pinned for it, so a slow disk costs later hits and never delays this run.
        self._unwritten: deque[tuple[bytes, bytes, int, int]] = deque(
            maxlen=services.budget.memory_slot_count
        )
        self._writer: asyncio.Task[None] | None = None

    def start_fetch(self, receiver: BlockReceiver) -> None:
        """Load the cached blocks, and start transfers for the others."""
        hits = {}
        for index in receiver.indexes:
            name = create_block_name(receiver.dataset_id, receiver.chunk.digest, index)
            if (disk_slot := self._view.store.find_slot(name)) is not None:
                self._view.note_hit(disk_slot)
                hits[index] = Hit(name, disk_slot)
        for indexes in group_slots([index for index in receiver.indexes if index not in hits]):
            receiver.start_transfers(indexes)
        for indexes in group_slots(list(hits)):
            self._copier.read_slots(
                receiver.get_slots(indexes),
                [hits[index].disk_slot for index in indexes],
                min(indexes.stop * BLOCK_BYTES, receiver.chunk.size) - indexes.start * BLOCK_BYTES,
                receiver.is_awaited(indexes),
                functools.partial(self._end_load, receiver, indexes, hits),
            )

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

    def _end_load(
        self, receiver: BlockReceiver, indexes: range, hits: dict[int, Hit], digests: list[bytes]
    ) -> None:
        verified_digests = {
            index: digest
            for index, digest in zip(indexes, digests, strict=True)
            if self._view.store.verify_block(hits[index].disk_slot, hits[index].name, digest)
        }
        for part in group_slots(list(verified_digests)):
            part_digests = b"".join(map(verified_digests.__getitem__, part))
            self._services.record.bytes_reused += receiver.publish_blocks(
                part, part_digests, is_fetched=False
            )
        for part in group_slots([index for index in indexes if index not in verified_digests]):
            receiver.start_transfers(part)

    async def _write_blocks(self) -> None:
        unwritten, view = self._unwritten, self._view
        while unwritten:
            if len(unwritten) < MAX_WRITE_BLOCKS:
                await asyncio.sleep(WRITE_DELAY_SECONDS)
            batch = [unwritten.popleft() for _ in range(min(len(unwritten), MAX_WRITE_BLOCKS))]
            # In the order of keys, adjacent blocks of a file become adjacent on disk.
            blocks = [
                (slot, name, digest)
                for name, digest, key, slot in sorted(batch, key=lambda item: item[2])
                if self._arena.get_key(slot) == key and view.store.find_slot(name) is None
            ]
            if not (disk_slots := view.allocate_slots(len(blocks))):
                continue
            result: asyncio.Future[set[int]] = self._loop.create_future()
            slots = [slot for slot, _, _ in blocks[: len(disk_slots)]]
            self._copier.write_slots(slots, disk_slots, result.set_result)
            written_slots = await asyncio.shield(result)
            for disk_slot, (_, name, digest) in zip(disk_slots, blocks, strict=False):
                if disk_slot in written_slots:
                    view.store.add_block(disk_slot, name, digest)
            if len(written_slots) < len(disk_slots):
                view.record_failed_write()
        self._writer = None
