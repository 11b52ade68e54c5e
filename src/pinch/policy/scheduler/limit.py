"""The --max-fetch limit on the distinct bytes that a run reads and fetches."""

import re
from collections.abc import Iterator

from pinch.common.errors import UsageError
from pinch.model.access import BLOCK_INDEX_BITS, BLOCK_INDEX_MASK, ORDINAL_BITS
from pinch.model.digest import BLOCK_BYTES, ChunkReference
from pinch.model.names import parse_size
from pinch.policy.scheduler.masks import ALL_BLOCKS, CHUNK_SHIFT

MASK_SHIFT = 10
BIT_INDEX_MASK = (1 << MASK_SHIFT) - 1
HEAD_SHIFT = 4
HEAD_BLOCKS, FILES_PER_MASK_SHIFT = 1 << HEAD_SHIFT, MASK_SHIFT - HEAD_SHIFT
MAX_UNCONFIRMED_DIVISOR = 4  # Of the limit.
MAX_WINDOW_COUNT = 1024
# A limit is sized for data, and the manifest of a small version can be larger than its data.
EXEMPT_PAGE_BYTES = BLOCK_BYTES
UNLIMITED_BYTES = 1 << 56
SET_ENTRY_BYTES = 150
VERSION_SHIFT = BLOCK_INDEX_BITS + ORDINAL_BITS


def locate_key(key: int) -> tuple[int, int, int]:
    """Return the key's mask index and bit, and the first later key that is not in the adjacent bits.

    Adjacent files share one mask, with a negative index, for their first blocks. Most files have no more.
    """
    if key & BLOCK_INDEX_MASK >= HEAD_BLOCKS:
        return key >> MASK_SHIFT, key & BIT_INDEX_MASK, (key | BIT_INDEX_MASK) + 1
    file_id = key >> BLOCK_INDEX_BITS
    bit_index = (file_id << HEAD_SHIFT | key & HEAD_BLOCKS - 1) & BIT_INDEX_MASK
    return ~(file_id >> FILES_PER_MASK_SHIFT), bit_index, (key | HEAD_BLOCKS - 1) + 1


class BlockSet:
    """A sparse bitmap of block keys, and a set of manifest pages."""

    def __init__(self) -> None:
        self.size = 0  # The bytes that count towards the limit.
        self._page_bytes = 0
        self._page_ids: set[int] = set()
        self._masks: dict[int, int] = {}

    @property
    def total_bytes(self) -> int:
        return self.size + min(self._page_bytes, EXEMPT_PAGE_BYTES)

    @property
    def memory_bytes(self) -> int:
        return SET_ENTRY_BYTES * (len(self._masks) + len(self._page_ids))

    def __contains__(self, key: int) -> bool:
        index, bit_index, _ = locate_key(key)
        return bool(self._masks.get(index, 0) >> bit_index & 1)

    def get_chunk_mask(self, chunk_id: int) -> int:
        key = chunk_id << CHUNK_SHIFT
        mask = self._masks.get(key >> MASK_SHIFT, 0) >> (key & BIT_INDEX_MASK) & ALL_BLOCKS
        if key & BLOCK_INDEX_MASK:
            return mask
        index, bit_index, _ = locate_key(key)
        return mask | self._masks.get(index, 0) >> bit_index & (1 << HEAD_BLOCKS) - 1

    def count_new_bytes(self, keys: range, file_size: int) -> int:
        return self._visit_blocks(keys, file_size, is_added=False)

    def add_blocks(self, keys: range, file_size: int) -> None:
        mask = (1 << len(keys)) - 1 << (keys.start & BIT_INDEX_MASK)  # It never matches a file's head.
        if self._masks.get(keys.start >> MASK_SHIFT, 0) & mask != mask:
            self.size += self._visit_blocks(keys, file_size, is_added=True)

    def encode_masks(self) -> Iterator[tuple[int, bytes]]:
        """Other threads may add blocks meanwhile."""
        for index, mask in self._masks.copy().items():
            yield index, mask.to_bytes(-(-mask.bit_length() // 8))

    def list_page_ids(self) -> list[int]:
        return list(self._page_ids)

    def merge_counted(self, masks: list[tuple[int, bytes]], page_ids: list[int]) -> None:
        """Add another set's blocks and pages, whose bytes `size` already includes."""
        self._page_ids.update(page_ids)
        for index, data in masks:
            self._masks[index] = self._masks.get(index, 0) | int.from_bytes(data)

    def _visit_blocks(self, keys: range, file_size: int, is_added: bool) -> int:
        """Return the bytes of the blocks that were not in the set."""
        start, new_bytes = keys.start, 0
        while start < keys.stop:
            index, bit_index, end = locate_key(start)
            stop, mask = end if end < keys.stop else keys.stop, self._masks.get(index, 0)
            if new_bits := (1 << stop - start) - 1 << bit_index & ~mask:
                # Only the last block of a file is short.
                end_index = (start & BLOCK_INDEX_MASK) - bit_index + new_bits.bit_length()
                new_bytes += new_bits.bit_count() * BLOCK_BYTES - max(end_index * BLOCK_BYTES - file_size, 0)
                if is_added:
                    self._masks[index] = mask | new_bits
            start = stop
        return new_bytes

    def has_page(self, page: ChunkReference) -> bool:
        return get_page_id(page) in self._page_ids

    def count_new_page_bytes(self, page: ChunkReference) -> int:
        """Return how much `add_page` would increase `size`."""
        if get_page_id(page) in self._page_ids:
            return 0
        return min(max(self._page_bytes + page.size - EXEMPT_PAGE_BYTES, 0), page.size)

    def add_page(self, page: ChunkReference) -> None:
        if get_page_id(page) not in self._page_ids:
            self.size += self.count_new_page_bytes(page)
            self._page_bytes += page.size
            self._page_ids.add(get_page_id(page))


class FetchLimit:
    """The limit for one version. Reads stall beyond it, and prefetch of further blocks stops at it.

    Hits in the page cache are invisible, so `read_blocks` has whole windows of readahead. The blocks there
    that may be untouched are *unconfirmed*, and do not make a read stall (journal/untouched-readahead.md).
    """

    def __init__(self, max_bytes: int, earlier_bytes: int = 0) -> None:
        """`earlier_bytes` have been read through the agents that this one replaces."""
        self.max_bytes = max_bytes
        self.read_blocks = BlockSet()
        self.fetched_blocks = BlockSet()
        self.read_blocks.size = self.fetched_blocks.size = earlier_bytes
        self.blocked_bytes = 0  # The distinct bytes that the run would have read but for the limit.
        self._unconfirmed_bytes = 0
        self._windows: dict[int, int] = {}  # The unconfirmed bytes of recent windows, by their last key.

    @property
    def distinct_bytes(self) -> int:
        return max(self.read_blocks.size - self._unconfirmed_bytes, self.blocked_bytes)

    @property
    def allows_readahead(self) -> bool:
        """Unconfirmed blocks may have been read, so their bound is that of a run's excess over the limit."""
        return self._unconfirmed_bytes * MAX_UNCONFIRMED_DIVISOR < self.max_bytes

    def add_window(self, keys: range, file_size: int, is_pushed: bool) -> None:
        """Count the readahead for a miss in its first block, or a predicted range with padded ends."""
        old_size = self.read_blocks.size
        self.read_blocks.add_blocks(keys, file_size)
        # A reader that continues a window has read it. The two may share a block.
        self._unconfirmed_bytes -= self._windows.pop(keys.start - 1, 0) + self._windows.pop(keys.start, 0)
        max_count = min(len(keys) - 1, 2) if is_pushed else len(keys) - 1
        if byte_count := min(self.read_blocks.size - old_size, max_count * BLOCK_BYTES):
            self._unconfirmed_bytes += byte_count
            if len(self._windows) >= MAX_WINDOW_COUNT:
                self._windows = dict(list(self._windows.items())[MAX_WINDOW_COUNT // 2 :])
            self._windows[keys[-1]] = self._windows.get(keys[-1], 0) + byte_count

    @property
    def is_exceeded(self) -> bool:
        """Whether so much was fetched that the first read of each block must be a demand."""
        return self.fetched_blocks.size > self.max_bytes

    def admit_read(self, new_bytes: int, is_required: bool = True) -> bool:
        """Return whether a read may add `new_bytes` to the distinct bytes. If not, a required one stalls."""
        total_bytes = self.read_blocks.size + new_bytes
        if is_required and self.fetched_blocks.size < 2 * self.max_bytes:  # That bounds the fetches too.
            total_bytes -= self._unconfirmed_bytes
        if new_bytes and total_bytes > self.max_bytes:
            if is_required:
                self.blocked_bytes = total_bytes
            return False
        return True

    def merge_counted(self, masks: list[tuple[int, bytes]], page_ids: list[int]) -> None:
        self.read_blocks.merge_counted(masks, page_ids)
        self.fetched_blocks.merge_counted(masks, page_ids)


class FetchLimits(list[FetchLimit]):
    """The limits of the opened versions, in their order. Without any, nothing is limited."""

    def get_prefetchable_mask(self, chunk_id: int) -> int:
        """Fetching a block again adds no distinct bytes, so the limit does not apply to it."""
        if not self:
            return ALL_BLOCKS
        limit = self[chunk_id >> VERSION_SHIFT - CHUNK_SHIFT]
        is_below = limit.fetched_blocks.size < limit.max_bytes
        return ALL_BLOCKS if is_below else limit.fetched_blocks.get_chunk_mask(chunk_id)

    def may_widen(self) -> bool:
        """Unread bytes count towards the limit on the prefetch of new blocks, so they get only half of it."""
        return all(
            2 * (limit.fetched_blocks.size - limit.read_blocks.size) < limit.max_bytes for limit in self
        )

    def is_withheld(self, key: int) -> bool:
        limit = self[key >> VERSION_SHIFT]
        return limit.is_exceeded and key not in limit.read_blocks


def get_page_id(page: ChunkReference) -> int:
    return int.from_bytes(page.digest[:7])


def resolve_max_fetch(text: str | None, version_bytes: int, budget_bytes: int) -> int:
    """Return the bytes that `text`, a size or a percentage of the version, allows.

    `version_bytes` omits the manifest, so 100%, and the default for a version within the budget, is no limit.
    """
    if text is None:
        return UNLIMITED_BYTES if version_bytes <= budget_bytes else max(version_bytes // 2, budget_bytes)
    if not text.rstrip().endswith("%"):
        return parse_size(text)
    if not re.fullmatch(r"\s*(\d+\.?\d*|\.\d+)\s*%\s*", text, re.ASCII):
        raise UsageError(f"invalid percentage {text!r}: expected a number and %, such as 50%")
    percentage = float(text.rstrip()[:-1])
    return UNLIMITED_BYTES if percentage >= 100 else int(version_bytes * percentage / 100)
