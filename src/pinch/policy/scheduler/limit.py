"""The --max-fetch limit on the distinct bytes that a run reads and fetches."""

import re
from collections.abc import Iterator

from pinch.common.errors import UsageError
from pinch.model.access import BLOCK_INDEX_MASK
from pinch.model.digest import BLOCK_BYTES, ChunkReference
from pinch.model.names import parse_size

MASK_SHIFT = 10
BIT_INDEX_MASK = (1 << MASK_SHIFT) - 1
# A limit is sized for data, and the manifest of a small version can be larger than its data.
EXEMPT_PAGE_BYTES = BLOCK_BYTES
UNLIMITED_BYTES = 1 << 56
SET_ENTRY_BYTES = 90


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
        return bool(self._masks.get(key >> MASK_SHIFT, 0) >> (key & BIT_INDEX_MASK) & 1)

    def count_new_bytes(self, keys: range, file_size: int) -> int:
        return sum(size for _, _, size in self._find_new_blocks(keys, file_size))

    def add_blocks(self, keys: range, file_size: int) -> None:
        for index, mask, size in self._find_new_blocks(keys, file_size):
            self._masks[index] = mask
            self.size += size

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

    def _find_new_blocks(self, keys: range, file_size: int) -> Iterator[tuple[int, int, int]]:
        """Yield each mask that `keys` would change: its index, its new value and the bytes that it gains."""
        start = keys.start
        while start < keys.stop:
            index, stop = start >> MASK_SHIFT, min((start | BIT_INDEX_MASK) + 1, keys.stop)
            mask = self._masks.get(index, 0)
            if new_bits := (1 << stop - start) - 1 << (start & BIT_INDEX_MASK) & ~mask:
                # Only the last block of a file is short.
                last_key = (index << MASK_SHIFT) + new_bits.bit_length() - 1
                last_bytes = min(BLOCK_BYTES, file_size - (last_key & BLOCK_INDEX_MASK) * BLOCK_BYTES)
                yield index, mask | new_bits, (new_bits.bit_count() - 1) * BLOCK_BYTES + last_bytes
            start = stop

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
