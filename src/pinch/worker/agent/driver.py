"""Executes the scheduler's instructions on the network and the two tiers, and reports the results."""

import functools
import os
from collections.abc import Callable
from typing import TYPE_CHECKING

from pinch.model.access import BLOCK_INDEX_BITS, BLOCK_INDEX_MASK, ORDINAL_BITS, ORDINAL_MASK
from pinch.model.chunk_request import MAX_PEER_REQUEST_BLOCKS
from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, Buffer, ChunkReference
from pinch.model.manifest import File, PageMissingError
from pinch.policy.scheduler.instructions import Fetch, Instruction, Load, Reply
from pinch.worker.agent.disk import DiskTier
from pinch.worker.agent.guarded_arena import GuardedArena
from pinch.worker.agent.session import Services, Session
from pinch.worker.fetch.response import Destination, get_digests
from pinch.worker.fetch.transfer import Transfer
from pinch.worker.ipc.messages import MissingChunk

if TYPE_CHECKING:
    from pinch.worker.shared_agent.cache import SharedCache

# Caches and peers serve no larger request, and one would save under 3% (journal/byte-path.md).
MAX_TRANSFER_BLOCKS = MAX_PEER_REQUEST_BLOCKS
MIN_SPLIT_BLOCKS = 3  # A smaller demand gains less from a second replica than the request costs.


def locate_block(session: Session, key: int) -> tuple[File, int, ChunkReference]:
    """Return a block's file, chunk index and chunk."""
    file = session.get_file(key >> BLOCK_INDEX_BITS & ORDINAL_MASK)
    chunk_index = (key & BLOCK_INDEX_MASK) // BLOCKS_PER_CHUNK
    return file, chunk_index, session.manifest.get_chunk(file, chunk_index)


def describe_block(session: Session, key: int, errors: dict[str, str]) -> MissingChunk:
    return describe_location(session, locate_block(session, key), errors)


def describe_location(
    session: Session, location: tuple[File, int, ChunkReference], errors: dict[str, str]
) -> MissingChunk:
    file, chunk_index, chunk = location
    path = os.fsdecode(file.path).encode(errors="backslashreplace").decode()
    return MissingChunk(session.version.label, path, chunk_index, chunk.digest.hex(), dict(errors))


class BlockReceiver:
    """Stores the verified blocks of one Fetch in their reserved slots."""

    def __init__(self, driver: "Driver", session: Session, fetch: Fetch) -> None:
        self.location = locate_block(session, fetch.first_key)
        self.chunk = self.location[2]
        self.dataset_id = session.dataset_id
        self._driver = driver
        self._session = session
        self._is_demand = fetch.is_demand
        self._slots = fetch.slots
        self.indexes = range(start := fetch.first_key % BLOCKS_PER_CHUNK, start + len(fetch.slots))
        self._chunk_key = fetch.first_key - start

    def get_keys(self, indexes: range) -> range:
        return range(self._chunk_key + indexes.start, self._chunk_key + indexes.stop)

    def get_slots(self, indexes: range) -> list[int]:
        return self._slots[indexes.start - self.indexes.start : indexes.stop - self.indexes.start]

    def start_transfers(self, indexes: range) -> None:
        transfer_count = -(-len(indexes) // MAX_TRANSFER_BLOCKS)
        if self._is_demand and len(indexes) >= MIN_SPLIT_BLOCKS:
            transfer_count += transfer_count % 2  # Each replica sends half.
        block_count = -(-len(indexes) // transfer_count)
        transfers = [
            self._create_transfer(indexes[start : start + block_count])
            for start in range(0, len(indexes), block_count)
        ]
        for transfer in transfers:
            self._driver.services.fetcher.start_transfer(transfer)
        for transfer in transfers:  # During the round trip. A fetch process prepares its own mapping.
            if transfer.slots and isinstance(transfer.destination, Destination):
                self._driver.arena.memory.prepare_slots(transfer.slots)

    def _create_transfer(self, indexes: range) -> Transfer:
        slots = self.get_slots(indexes)
        return Transfer(
            self._session, self.chunk, indexes, self, self._is_demand, [], slots, self._read_spilled_block
        )

    def _read_spilled_block(self, index: int) -> Buffer | None:
        return self._driver.arena.read_spilled_block(self._chunk_key + index)

    def get_views(self, indexes: range) -> list[memoryview]:
        return self._driver.arena.memory.get_views(self.get_slots(indexes))

    def complete_blocks(self, indexes: range, block_table: bytes) -> None:
        digests = get_digests(block_table, indexes)
        self._driver.services.record.bytes_fetched += self.publish_blocks(indexes, digests, is_fetched=True)
        if (shared_cache := self._driver.shared_cache) is not None:
            shared_cache.add_blocks(self, indexes, block_table)

    def publish_blocks(self, indexes: range, digests: bytes, is_fetched: bool) -> int:
        """Show verified blocks to readers, and return their size in bytes."""
        keys, services = self.get_keys(indexes), self._driver.services
        byte_count = min(indexes.stop * BLOCK_BYTES, self.chunk.size) - indexes.start * BLOCK_BYTES
        self._driver.arena.publish_extent(keys.start, self.get_slots(indexes), digests, byte_count)
        if services.scheduler.complete_blocks(keys, byte_count if is_fetched else 0):
            services.schedule_step()
        return byte_count

    def is_awaited(self, indexes: range) -> bool:
        return self._driver.services.scheduler.is_awaited(self.get_keys(indexes))

    def abandon_blocks(self, indexes: range) -> None:
        self._driver.services.scheduler.fail_blocks(self.get_keys(indexes))
        self._driver.services.schedule_step()

    def report_stall(self, errors: dict[str, str], is_final: bool) -> None:
        self._driver.services.record.report_stall(
            describe_location(self._session, self.location, errors), is_final
        )


class Driver:
    def __init__(
        self,
        services: Services,
        sessions: list[Session],
        arena: GuardedArena,
        disk: DiskTier | None,
        shared_cache: "SharedCache | None",
    ) -> None:
        self.services = services
        self.arena = arena
        self.shared_cache = shared_cache
        self._sessions = sessions
        self._disk = disk
        services.scheduler.on_error = services.record.prediction_guard.report_error

    def step(self, on_reply: Callable[[int], None]) -> None:
        scheduler = self.services.scheduler
        self.arena.update_guard(scheduler.limits)
        scheduler.is_prefetch_enabled = self.services.record.failure is None
        self._execute_instructions(scheduler.take_instructions(), on_reply)

    def start_demands(self, on_reply: Callable[[int], None]) -> None:
        self._execute_instructions(self.services.scheduler.take_demand_instructions(), on_reply)

    def _execute_instructions(self, instructions: list[Instruction], on_reply: Callable[[int], None]) -> None:
        for instruction in instructions:
            if isinstance(instruction, Reply):
                on_reply(instruction.request_id)
            elif isinstance(instruction, Fetch):
                self.arena.invalidate_slots(instruction.slots)
                self._start_fetch(instruction)
            else:
                assert self._disk is not None
                if isinstance(instruction, Load):
                    self._disk.start_load(instruction)
                else:
                    self._disk.start_spill(instruction)

    def _start_fetch(self, fetch: Fetch) -> None:
        session = self._sessions[fetch.first_key >> BLOCK_INDEX_BITS >> ORDINAL_BITS]
        keys = fetch.keys
        try:
            receiver = BlockReceiver(self, session, fetch)
        except PageMissingError as error:
            session.pages.call_after_load(
                error.chunk,
                functools.partial(self._start_fetch, fetch),
                lambda: self.services.scheduler.is_awaited(keys),
            )
            return
        session.limit.fetched_blocks.add_blocks(keys, receiver.location[0].entry.size)
        if session.limit.is_exceeded:
            self.arena.update_guard(self.services.scheduler.limits)
        if fetch.is_demand and session.warmer is not None:
            session.warmer.note_miss()
        if self.shared_cache is None:
            receiver.start_transfers(receiver.indexes)
        else:
            self.shared_cache.start_fetch(receiver)
