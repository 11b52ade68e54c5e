"""Copies of other nodes' hot chunks, in memory. They never count towards durability."""

import asyncio
import contextlib
import random
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

from pinch.errors import NotFoundError, PinchError, UnavailableError
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import CHUNK_BYTES, ChunkReference, hash_blocks
from pinch.model.messages import Chunk
from pinch.model.placement import ClusterMap
from pinch.storage.client import ChunkClient
from pinch.transport.client import HttpClient

MAX_CHUNK_COUNT = 32
MAX_FILL_COUNT = 8
LIFETIME_SECONDS = 30
FILL_TIMEOUT_SECONDS = 5
FAILURE_LIFETIME_SECONDS = 2


class CachedChunk(NamedTuple):
    block_table: bytes
    data: memoryview


class RemoteCache:
    def __init__(self, http: HttpClient, get_cluster_map: Callable[[], ClusterMap]) -> None:
        self._http = http
        self._get_cluster_map = get_cluster_map
        self._fills: OrderedDict[tuple[str, str], asyncio.Task[CachedChunk | None]] = OrderedDict()

    def get_chunk(self, request: RangeRequest) -> CachedChunk | None:
        """Return None while the chunk is being fetched, which all its readers share."""
        key = request.dataset_id, request.digest_hex
        if key not in self._fills:
            if sum(not fill.done() for fill in self._fills.values()) >= MAX_FILL_COUNT:
                raise UnavailableError(f"the node is busy: it is fetching {MAX_FILL_COUNT} chunks to cache")
            if len(self._fills) == MAX_CHUNK_COUNT:
                self._fills.popitem(last=False)[1].cancel()
            self._fills[key] = asyncio.create_task(self._fetch_chunk(*key))
        self._fills.move_to_end(key)
        if not self._fills[key].done():
            return None
        if (chunk := self._fills[key].result()) is None:
            raise NotFoundError(f"no replica sent chunk {request.digest_hex} to this cache")
        return chunk

    async def _fetch_chunk(self, dataset_id: str, digest_hex: str) -> CachedChunk | None:
        """The replica verifies what it sends, and so does every reader."""
        reference = ChunkReference(bytes.fromhex(digest_hex), CHUNK_BYTES)
        cluster_map = self._get_cluster_map()
        nodes = cluster_map.get_read_nodes(reference.digest)[:2] if cluster_map.nodes else []
        chunks: list[Chunk] = []
        for node in random.sample(nodes, len(nodes)):
            with contextlib.suppress(PinchError):
                client = ChunkClient(self._http, node.address)
                if chunks := await client.fetch_chunks(dataset_id, [reference], FILL_TIMEOUT_SECONDS):
                    break
        lifetime_seconds = LIFETIME_SECONDS if chunks else FAILURE_LIFETIME_SECONDS
        asyncio.get_running_loop().call_later(lifetime_seconds, self._expire_chunk, (dataset_id, digest_hex))
        return CachedChunk(hash_blocks(chunks[0].data), chunks[0].data) if chunks else None

    def _expire_chunk(self, key: tuple[str, str]) -> None:
        if key in self._fills and self._fills[key].done():
            del self._fills[key]
