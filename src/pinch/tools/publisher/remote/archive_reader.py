"""Reads an archive's stored file such that all passes over it have the same bytes."""

import hashlib
from collections.abc import Callable

from blake3 import blake3

from pinch.model.digest import count_chunks
from pinch.tools.publisher.chunked_reader import ChunkedReader

MAX_READAHEAD_CHUNK_COUNT = 8


class ArchiveReader(ChunkedReader):
    """Raises ValueError if a chunk differs from its first read."""

    def __init__(self, size: int, read_chunks: Callable[[range], list[bytes]], computes_sha256: bool) -> None:
        super().__init__(size)
        self._read_chunks = read_chunks
        self._digests: dict[int, bytes] = {}
        self._chunks: dict[int, bytes] = {}  # The last read's, by index.
        self._sha256 = hashlib.sha256()
        self._hashed_count = 0 if computes_sha256 else count_chunks(size)

    def get_chunk(self, index: int) -> bytes:
        if index not in self._chunks:
            count = min(2 * len(self._chunks), MAX_READAHEAD_CHUNK_COUNT) if index - 1 in self._chunks else 1
            indexes = range(index, min(index + count, count_chunks(self.size)))
            self.clear_cache()
            chunks = dict(zip(indexes, self._read_chunks(indexes), strict=True))
            for chunk_index, data in chunks.items():
                digest = blake3(data).digest()
                if self._digests.setdefault(chunk_index, digest) != digest:
                    raise ValueError("the archive changed during the publish")
                if chunk_index == self._hashed_count:
                    self._sha256.update(data)
                    self._hashed_count += 1
            self._chunks = chunks
        return self._chunks[index]

    def clear_cache(self) -> None:
        self._chunks = {}

    def compute_sha256(self) -> str:
        """Read the chunks that no pass has read in order."""
        self.clear_cache()
        while self._hashed_count < count_chunks(self.size):
            self.get_chunk(self._hashed_count)
        return self._sha256.hexdigest()
