"""The --max-fetch limit on the distinct bytes that a run reads and fetches."""

import re
from collections.abc import Iterable

from pinch.common.errors import UsageError
from pinch.model.access import BLOCK_INDEX_MASK
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import parse_size

MAX_PERCENTAGE = 10_000  # A larger one allows no more, and could overflow a counter.
MASK_SHIFT = 10
BIT_INDEX_MASK = (1 << MASK_SHIFT) - 1


class BlockSet:
    """A sparse bitmap of block keys, with the total size of its blocks."""

    def __init__(self) -> None:
        self.size = 0
        self._masks: dict[int, int] = {}

    def __contains__(self, key: int) -> bool:
        return bool(self._masks.get(key >> MASK_SHIFT, 0) >> (key & BIT_INDEX_MASK) & 1)

    def count_new_bytes(self, keys: range, file_size: int) -> int:
        return sum(
            min(BLOCK_BYTES, file_size - (key & BLOCK_INDEX_MASK) * BLOCK_BYTES)
            for key in keys
            if key not in self
        )

    def add_blocks(self, keys: Iterable[int], file_size: int) -> None:
        for key in keys:
            mask = self._masks.get(key >> MASK_SHIFT, 0)
            bit = 1 << (key & BIT_INDEX_MASK)
            if not mask & bit:
                self._masks[key >> MASK_SHIFT] = mask | bit
                self.size += min(BLOCK_BYTES, file_size - (key & BLOCK_INDEX_MASK) * BLOCK_BYTES)


def resolve_max_fetch(text: str | None, version_bytes: int, budget_bytes: int) -> int:
    """Return the bytes that `text`, a size or a percentage of the version, allows."""
    if text is None:
        return max(version_bytes // 2, budget_bytes)
    if not text.rstrip().endswith("%"):
        return parse_size(text)
    if not re.fullmatch(r"\s*(\d+\.?\d*|\.\d+)\s*%\s*", text, re.ASCII):
        raise UsageError(f"invalid percentage {text!r}: expected a number and %, such as 50%")
    return int(version_bytes * min(float(text.rstrip()[:-1]), MAX_PERCENTAGE) / 100)
