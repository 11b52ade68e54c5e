"""The disk tier of a private agent: executes the scheduler's spills and loads (journal/cache-design.md)."""

import asyncio
import functools
import itertools
from collections.abc import Callable

from pinch.model.digest import BLOCK_BYTES, DIGEST_BYTES
from pinch.policy.scheduler.instructions import Load, Spill
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.disk_copier import MAX_BATCH_BLOCKS, DiskCopier
from pinch.worker.agent.scratch_file import ScratchFile
from pinch.worker.ipc.arena import ArenaWriter, DiskReader, TableWriter
from pinch.worker.ipc.slot_memory import group_slots


class DiskTier:
    def __init__(
        self,
        file: ScratchFile,
        slot_count: int,
        arena: ArenaWriter,
        scheduler: Scheduler,
        schedule_step: Callable[[], None],
    ) -> None:
        self._table = TableWriter(slot_count, is_verified_on_read=file.is_buffered)
        # With these, readers copy and verify the blocks that are in the page cache themselves.
        self.reader_descriptors = [self._table.descriptor, file.descriptor] if file.is_buffered else []
        if file.is_buffered:
            arena.read_spilled_block = DiskReader(
                self._table.descriptor, file.descriptor, slot_count
            ).read_block
        scheduler.cache.is_disk_buffered = file.is_buffered
        self._file = file
        self._arena = arena
        self._scheduler = scheduler
        self._schedule_step = schedule_step
        self._copier = DiskCopier(file, arena.memory, scheduler.record_disk_job)
        self._loop = asyncio.get_running_loop()
        self._spills: list[Spill] = []
        self._spill_block_count = 0
        file.watch_free_space(lambda count: self._loop.call_soon_threadsafe(self._record_truncation, count))

    def start_spill(self, spill: Spill) -> None:
        if self._file.is_buffered:
            self._table.invalidate_slots(spill.disk_slots)
        if not self._spills:
            self._loop.call_soon(self._write_spills)
        self._spills.append(spill)
        self._spill_block_count += len(spill.slots)
        if self._spill_block_count >= MAX_BATCH_BLOCKS:
            self._write_spills()

    def start_load(self, load: Load) -> None:
        self._arena.invalidate_slots(load.slots)
        byte_count = self._table.get_byte_count(load.disk_slots)
        end_load = functools.partial(self._end_load, load, byte_count)
        if self._file.is_buffered:
            if digests := self._copier.read_cached_slots(load.slots, load.disk_slots, byte_count):
                self._loop.call_soon(end_load, digests)
                return
            self._bypass_page_cache()
        self._copier.read_slots(load.slots, load.disk_slots, byte_count, load.is_demand, end_load)

    def _bypass_page_cache(self) -> None:
        """Once the kernel evicts the file's pages, they also displace those that the analysis has mapped."""
        self._table.guard_flag[0] = 1
        self._scheduler.cache.is_disk_buffered = False
        self._copier.bypass_page_cache()

    def _write_spills(self) -> None:
        spills, self._spills = sorted(self._spills, key=lambda spill: spill.disk_slots[0]), []
        self._spill_block_count = 0
        if spills:
            slots = [slot for spill in spills for slot in spill.slots]
            disk_slots = [slot for spill in spills for slot in spill.disk_slots]
            self._copier.write_slots(slots, disk_slots, functools.partial(self._end_spills, spills))

    def _end_spills(self, spills: list[Spill], written_slots: set[int]) -> None:
        arena = self._arena
        for spill in spills:
            if is_written := written_slots.issuperset(spill.disk_slots):
                digests, byte_count = arena.get_digests(spill.slots), arena.get_byte_count(spill.slots)
                if self._file.is_buffered:
                    self._table.publish_extent(spill.first_key, spill.disk_slots, digests, byte_count)
                else:  # No reader uses the table.
                    self._table.store_digests(group_slots(spill.disk_slots), digests, byte_count)
            self._scheduler.complete_spill(spill.keys, is_written)
        self._schedule_step()

    def _end_load(self, load: Load, byte_count: int, digests: list[bytes]) -> None:
        """Publish the blocks whose `digests` are those that they had when they were written."""
        expected = self._table.get_digests(load.disk_slots)
        self._schedule_step()
        if b"".join(digests) == expected:
            self._arena.publish_extent(load.first_key, load.slots, expected, byte_count)
            self._scheduler.complete_load(load.keys, True)
            return
        start = 0
        for is_verified, group in itertools.groupby(
            digest == expected[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]
            for index, digest in enumerate(digests)
        ):
            part = slice(start, start + (count := len(list(group))))
            if is_verified:
                part_bytes = min(count * BLOCK_BYTES, byte_count - start * BLOCK_BYTES)
                self._arena.publish_extent(
                    load.first_key + start, load.slots[part], b"".join(digests[part]), part_bytes
                )
            self._scheduler.complete_load(load.keys[part], is_verified)
            start += count

    def _record_truncation(self, slot_count: int) -> None:
        self._scheduler.truncate_disk(slot_count)
        self._schedule_step()
