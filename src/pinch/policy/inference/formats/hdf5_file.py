"""The file object through which h5py reads a file of the version."""

import functools
import io
import os
from collections import deque
from collections.abc import Callable
from typing import Any

from pinch.policy.inference.source import BLOCK_BYTES, Extent, Source, UnreadableError

CHUNK_TREE_SIGNATURE = b"TREE\1"
TREE_HEADER_BYTES = 24
MAX_CHILD_COUNT = 64
RECENT_EXTENT_COUNT = 32
CACHED_BLOCK_COUNT = 8
# h5py reports a failed read or a malformed structure as any of these.
PARSE_ERRORS = (OSError, KeyError, RuntimeError, ValueError, TypeError)


class SourceFileObject(io.RawIOBase):
    """While `is_restricted`, a read fails unless its first block is a read or a requested one."""

    def __init__(self, source: Source, path: str, size: int) -> None:
        self.read_blocks: dict[int, None] = {}  # By the analysis.
        self.requested_blocks: set[int] = set()  # Those that a prefetch has named.
        self.refused_block: int | None = None
        self.is_restricted = False
        self._tree_rank = 0  # The rank of the dataset whose chunk B-tree is being walked.
        self.recent_extents: deque[Extent] = deque(maxlen=RECENT_EXTENT_COUNT)
        self._source = source
        self._path = path
        self._size = size
        self._position = 0
        self._read_block = functools.lru_cache(CACHED_BLOCK_COUNT)(
            lambda block: source.read(path, block * BLOCK_BYTES, BLOCK_BYTES)
        )
        self._siblings: dict[Extent, list[Extent]] = {}  # For each unfetched child of an inner node.
        self._nodes: dict[Extent, bytes] = {}  # Children that have been fetched, but not read.

    @property
    def last_offset(self) -> int:
        return self.recent_extents[-1][1] if self.recent_extents else 0

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def readinto(self, buffer: Any) -> int:
        block = self._position // BLOCK_BYTES
        if self.is_restricted and block not in self.read_blocks and block not in self.requested_blocks:
            self.refused_block = block
            raise UnreadableError(f"the analysis has not read offset {self._position} of {self._path}")
        extent = self._path, self._position, len(buffer)
        if not self.is_restricted and (siblings := self._siblings.get(extent)):
            # The library would read the children of an inner node with one round trip each.
            self._siblings = {key: other for key, other in self._siblings.items() if other is not siblings}
            self._nodes |= zip(siblings, self._source.read_many(siblings), strict=True)
        data = self._nodes.pop(extent, None) or self._read_range(self._position, len(buffer))
        if self._tree_rank and data.startswith(CHUNK_TREE_SIGNATURE) and data[5]:
            # The library caches this node, so a later walk may start at its children.
            children = self.get_children(data, 8 * (self._tree_rank + 3))
            self._siblings |= dict.fromkeys(children, children)
        memoryview(buffer).cast("B")[: len(data)] = data
        self.recent_extents.append((self._path, self._position, len(data)))
        self._position += len(data)
        return len(data)

    def iterate_chunks(self, dataset: Any, callback: Callable[[Any], Any]) -> Any:
        """Call `callback` for each chunk of `dataset`, and return its first result that is not None."""
        self._tree_rank = len(dataset.shape)
        try:
            return dataset.id.chunk_iter(callback)
        finally:
            self._tree_rank, self._nodes = 0, {}

    def _read_range(self, offset: int, length: int) -> bytes:
        """A value in the analysis's memory chose the requested blocks, and a byte offset would tell it."""
        if not self.requested_blocks:
            return self._source.read(self._path, offset, length)
        blocks = range(offset // BLOCK_BYTES, -(-(offset + length) // BLOCK_BYTES))
        return b"".join(map(self._read_block, blocks))[offset % BLOCK_BYTES :][:length]

    def get_children(self, node: bytes, entry_bytes: int) -> list[Extent]:
        ends = range(TREE_HEADER_BYTES + entry_bytes, len(node) + 1, entry_bytes)
        child_count = min(int.from_bytes(node[6:8], "little"), MAX_CHILD_COUNT)
        addresses = [int.from_bytes(node[end - 8 : end], "little") for end in ends[:child_count]]
        return [(self._path, address, len(node)) for address in addresses if address < self._size]
