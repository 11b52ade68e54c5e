"""The buffered part of a predicted sequence of blocks: what is pending, what is pinned, what is retired."""

import bisect
import itertools
from array import array
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import cast

from pinch.model.access import BLOCK_INDEX_BITS, Extent
from pinch.model.digest import BLOCK_SHIFT
from pinch.model.manifest import File
from pinch.policy.scheduler.masks import (
    BLOCK_MASK,
    CHUNK_SHIFT,
    Blocks,
    get_first_index,
    get_keys,
    list_runs,
)

MAX_EMPTY_EXTENT_COUNT = 256
MAX_RETIRED_ENTRY_COUNT = 256
RANGES_PER_OBJECT = 6  # They take as much memory as one entry.
END = cast(Extent, ())

ByteRange = tuple[int, int, int]  # file ID, offset, length
RetiredBlocks = tuple[int, int, int]  # chunk ID, mask, mask of those that were pinned


@dataclass(slots=True, eq=False)
class Entry:
    """Adjacent blocks of one chunk, at adjacent positions. Block i has the position `origin + i`."""

    chunk_id: int
    origin: int
    first_index: int
    stop_index: int
    pending: int  # The blocks that are not retired.
    pinned: int = 0  # A subset of `pending`.


class EntrySequence:
    """Each block has a position. Those before `head` are retired, and prefetch continues at `frontier`."""

    def __init__(self, extents: Iterator[Extent | None], file_id_base: int, recent_count: int) -> None:
        self.head = self.frontier = self.end = 0
        self.is_exhausted = False
        self.pinned_count = 0
        self.retired_count = 0
        self.chunk_entries: dict[int, list[Entry]] = {}  # Those with a pending block, in order, by chunk ID.
        self._extents = extents
        self._file_id_base = file_id_base
        self._entries: list[Entry] = []
        self._head_index = self._frontier_index = 0  # In `_entries`.
        self._unbuffered_keys = range(0)
        self._ranges = array("q")  # The three fields of each extent that was read from `extents`.
        self._range_positions = array("q")  # The value of `end` before each.
        self._recent_count = recent_count
        self.reach = 0  # The farthest position that was pinned or read.

    @property
    def object_count(self) -> int:
        """The entries and lists of entries, which determine the sequence's memory."""
        return len(self._entries) + len(self.chunk_entries) + len(self._range_positions) // RANGES_PER_OBJECT

    @property
    def ahead_count(self) -> int:
        """The entries beyond the prefetch window."""
        return len(self._entries) - max(self._frontier_index, self._head_index)

    def extend(self, end: int, max_entry_count: int) -> list[Entry]:
        """Buffer the extents that start before position `end`, and return the entries that have grown."""
        if (count := bisect.bisect(self._range_positions, self.head) - MAX_RETIRED_ENTRY_COUNT) > 0:
            del self._range_positions[:count], self._ranges[: 3 * count]
        added: list[Entry] = []
        start, stop, empty_count = self._unbuffered_keys.start, self._unbuffered_keys.stop, 0
        while self.end < end and len(added) < max_entry_count:
            if start >= stop:
                # Extents may add no entry, so their number is bounded too.
                if empty_count > MAX_EMPTY_EXTENT_COUNT or (extent := next(self._extents, END)) is None:
                    break
                if extent is END:
                    self.is_exhausted = True
                    break
                start, stop = self._record_range(*extent)
                empty_count += 1
                continue
            part_stop = (start | BLOCK_MASK) + 1
            if part_stop > stop:
                part_stop = stop
            if self._append_blocks(start >> CHUNK_SHIFT, start & BLOCK_MASK, part_stop - start):
                added.append(self._entries[-1])
                empty_count = 0
            start = part_stop
        self._unbuffered_keys = range(start, stop)
        return added

    def names_blocks(self, chunk_id: int, mask: int) -> bool:
        for entry in self.chunk_entries.get(chunk_id, ()):  # noqa: SIM110 (`any` takes twice as long)
            if entry.pending & mask:
                return True
        return False

    def get_pending_mask(self, chunk_id: int) -> int:
        mask = 0
        for entry in self.chunk_entries[chunk_id]:
            mask |= entry.pending
        return mask

    def find_positions(self, chunk_id: int, mask: int, offset: int = 0) -> list[tuple[int, int]]:
        """Return the first entries of the blocks in `mask`, in order, as (`offset` + position, mask)."""
        positions = []
        for entry in self.chunk_entries.get(chunk_id, ()):
            if common := entry.pending & mask:
                positions.append((offset + entry.origin + (common & -common).bit_length() - 1, common))
                if not (mask := mask ^ common):
                    break
        return positions

    def find_uncached_position(self, start: int, stop: int, get_uncached_mask: Callable[[int], int]) -> int:
        """Return the position of the first pending, uncached block from `start` on, or else `stop`."""
        entries = self._entries
        index = bisect.bisect(entries, start, key=lambda entry: entry.origin + entry.first_index)
        for index in range(max(index - 1, self._head_index), len(entries)):  # noqa: B020
            entry = entries[index]
            if entry.origin + entry.first_index >= stop:
                break
            if mask := entry.pending & get_uncached_mask(entry.chunk_id) & -1 << max(start - entry.origin, 0):
                return min(entry.origin + get_first_index(mask), stop)
        return stop

    def get_next_keys(self, count: int) -> list[int]:
        """Return the keys of the first `count` pending blocks."""
        keys: list[int] = []
        for entry in itertools.islice(self._entries, self._head_index, None):
            for run in list_runs(entry.pending):
                keys += get_keys(entry.chunk_id, run)
            if len(keys) >= count:
                break
        return keys[:count]

    def list_ranges(self, position: int, max_count: int) -> list[ByteRange]:
        """Return the predicted extents from the one that added the block at `position`."""
        start = 3 * max(bisect.bisect(self._range_positions, position) - 1, 0)
        fields = iter(self._ranges[start : start + 3 * max_count])
        return list(zip(fields, fields, fields, strict=True))

    def peek_blocks(self) -> Blocks | None:
        """Return the next blocks to prefetch."""
        entries, index = self._entries, max(self._frontier_index, self._head_index)
        while index < len(entries):
            entry = entries[index]
            if mask := entry.pending ^ entry.pinned:
                self._frontier_index, self.frontier = index, entry.origin + get_first_index(mask)
                return entry.chunk_id, mask
            index += 1
        self._frontier_index, self.frontier = index, self.end
        return None

    def pin_blocks(self, mask: int) -> None:
        """`mask` has the first blocks of the result of `peek_blocks`."""
        entry = self._entries[self._frontier_index]
        entry.pinned |= mask
        self.pinned_count += mask.bit_count()
        self.frontier = entry.origin + mask.bit_length()
        self.reach = max(self.reach, self.frontier)

    def iterate_pinned_blocks(self) -> Iterator[Blocks]:
        window = self._entries[self._head_index : self._frontier_index + 1]
        return ((entry.chunk_id, entry.pinned) for entry in window if entry.pinned)

    def unpin_entries(self, kept_count: int = 0) -> list[Blocks]:
        """Rewind the frontier until at most `kept_count` blocks are pinned, and return the other blocks."""
        blocks, index = [], min(self._frontier_index + 1, len(self._entries))
        while self.pinned_count > kept_count:
            entry = self._entries[index := index - 1]
            if entry.pinned:
                blocks.append((entry.chunk_id, entry.pinned))
                self.pinned_count -= entry.pinned.bit_count()
                self.frontier, self._frontier_index = entry.origin + get_first_index(entry.pinned), index
                entry.pinned = 0
        if not self.pinned_count:
            self.frontier, self._frontier_index = self.head, self._head_index
        return blocks

    def retire_matches(self, masks: dict[int, int], slack: int) -> tuple[int, list[RetiredBlocks]]:
        """Retire the first entry of each block in `masks`. Return the first position too.

        An entry counts only within `slack` of the prefetch window. One farther ahead is a coincidence or
        a jump, and the predictor decides which.
        """
        first_position, retired = self.end, []
        for chunk_id, mask in masks.items():
            matches = []
            for entry in self.chunk_entries.get(chunk_id, ()):
                if common := entry.pending & mask:
                    position = entry.origin + (common & -common).bit_length() - 1
                    if position >= self.reach + slack:
                        break
                    if (last_position := entry.origin + common.bit_length() - 1) > self.reach:
                        self.reach = last_position
                    if position < first_position:
                        first_position = position
                    matches.append((entry, common))
                    if not (mask := mask ^ common):
                        break
            for entry, common in matches:
                retired.append(self._retire_blocks(entry, common))
        return first_position, retired

    def retire_before(self, position: int) -> list[RetiredBlocks]:
        """Retire the blocks before `position`, and advance `head` to the first pending block."""
        entries, index, retired = self._entries, self._head_index, []
        head = self.end
        while index < len(entries):
            entry = entries[index]
            if entry.pending and (count := position - entry.origin) > entry.first_index:
                passed = entry.pending if count > BLOCK_MASK else entry.pending & (1 << count) - 1
                retired += [self._retire_blocks(entry, passed)] if passed else []
            if entry.pending:
                head = entry.origin + get_first_index(entry.pending)
                break
            index += 1
        if index > MAX_RETIRED_ENTRY_COUNT:
            del entries[:index]
            self._frontier_index, index = max(self._frontier_index - index, 0), 0
        self.head, self._head_index = head, index
        return retired

    def _record_range(self, file: File, offset: int, length: int) -> tuple[int, int]:
        """Return the first key of the extent's part within the file, and the key after its last."""
        stop = offset + length
        if offset < 0 or stop > file.entry.size:
            offset, stop = max(offset, 0), min(stop, file.entry.size)
        if offset >= stop or file.is_inline:
            return 0, 0
        file_id = self._file_id_base + file.ordinal
        self._ranges.extend((file_id, offset, stop - offset))
        self._range_positions.append(self.end)
        base = file_id << BLOCK_INDEX_BITS
        return base + (offset >> BLOCK_SHIFT), base + (stop - 1 >> BLOCK_SHIFT) + 1

    def _append_blocks(self, chunk_id: int, first_index: int, count: int) -> bool:
        """Append the blocks that are not among the last entries, as reading those again is no new use."""
        mask = (1 << count) - 1 << first_index
        if (entries := self.chunk_entries.get(chunk_id)) is None:
            self.chunk_entries[chunk_id] = entries = []
        first_position = self.end - self._recent_count
        for entry in reversed(entries):
            if (index := first_position - entry.origin) >= entry.stop_index:
                break
            mask &= ~((1 << entry.stop_index) - (1 << max(index, entry.first_index)))
        for run in (mask,) if mask.bit_count() == count else list_runs(mask):
            stop_index = run.bit_length()
            first_index = stop_index - run.bit_count()
            origin = self.end - first_index
            self.end = origin + stop_index
            if entries and (last := entries[-1]).origin == origin and last is self._entries[-1]:
                last.pending, last.stop_index = last.pending | run, stop_index
                self._frontier_index = min(self._frontier_index, len(self._entries) - 1)
            else:
                entries.append(entry := Entry(chunk_id, origin, first_index, stop_index, run))
                self._entries.append(entry)
        return mask > 0

    def _retire_blocks(self, entry: Entry, mask: int) -> RetiredBlocks:
        pinned = entry.pinned & mask
        entry.pinned ^= pinned
        entry.pending ^= mask
        self.pinned_count -= pinned.bit_count()
        self.retired_count += mask.bit_count()
        if not entry.pending:
            entries = self.chunk_entries[entry.chunk_id]
            entries.remove(entry)
            if not entries:
                del self.chunk_entries[entry.chunk_id]
        return entry.chunk_id, mask, pinned
