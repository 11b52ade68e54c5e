"""Verified copies of other nodes' hot chunks, in memory. They never count as replicas."""

import asyncio
import contextlib
import random
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from pinch.common.config import ClientConfig
from pinch.common.errors import NotFoundError, UnavailableError
from pinch.common.transport.connection import BufferedResponse, Connection, ResponseError
from pinch.common.transport.sources import SourcePool
from pinch.common.transport.tls import create_client_context
from pinch.model.chunk_request import IS_REDIRECTED, IS_WHOLE_CHUNK, TOO_EARLY_STATUS, RangeRequest
from pinch.model.digest import (
    BLOCK_BYTES,
    BLOCKS_PER_CHUNK,
    CHUNK_BYTES,
    DIGEST_BYTES,
    ChunkReference,
    count_blocks,
    hash_block_table,
    hash_blocks,
)
from pinch.model.placement import ClusterMap
from pinch.model.relays import find_parent
from pinch.model.token_bucket import TokenBucket
from pinch.server.storage.chunk_store import HEADER, get_data_size, get_file_size

MAX_CACHED_BLOCKS = 1024
MAX_FILLING_BLOCKS = 512
LIFETIME_SECONDS = 30
FILL_TIMEOUT_SECONDS = 5
FAILURE_LIFETIME_SECONDS = 2
# Runs that share no blocks would otherwise send all of their reads through the root of the relay tree.
TREE_BURST_FILLS = 128
TREE_FILLS_PER_SECOND = 2


class CachedChunk(NamedTuple):
    block_table: bytes
    data: memoryview


def _widen_request(request: RangeRequest) -> RangeRequest:
    return RangeRequest(request.dataset_id, request.digest_hex, 0, BLOCKS_PER_CHUNK, 0, False, IS_WHOLE_CHUNK)


def _split_response(request: RangeRequest, body: bytes) -> CachedChunk:
    if request.is_small:  # Its blocks are full, unless the last one ends the chunk and so the table.
        stop_block = request.first_block + request.block_count
        table_bytes = max(len(body) - request.block_count * BLOCK_BYTES, stop_block * DIGEST_BYTES)
    else:
        table_bytes = len(body) - get_data_size(HEADER.size + len(body))
    return CachedChunk(body[:table_bytes], memoryview(body)[table_bytes:])


class RemoteCache:
    def __init__(
        self, node_name: str, config: ClientConfig, get_cluster_map: Callable[[], ClusterMap]
    ) -> None:
        self._node_name = node_name
        self._token = config.token
        self._tls_context = create_client_context(config.ca_certificate)
        self._get_cluster_map = get_cluster_map
        self._parents = SourcePool(self._tls_context)
        self._tree_fills = TokenBucket(TREE_BURST_FILLS, TREE_FILLS_PER_SECOND)
        self._fills: OrderedDict[RangeRequest, asyncio.Task[CachedChunk | None]] = OrderedDict()

    def request_fill(
        self, request: RangeRequest, is_from_child: bool = False
    ) -> "asyncio.Task[CachedChunk | None]":
        """Return the one fill that all readers of these blocks share.

        A small request is cached by itself, as its whole response. Any other caches the whole chunk.
        """
        key = RangeRequest(*request[:4], 0, False) if request.is_small else _widen_request(request)
        if key not in self._fills:
            self._start_fill(key, is_from_child)
        self._fills.move_to_end(key)
        return self._fills[key]

    def get_blocks(self, request: RangeRequest) -> tuple[CachedChunk, RangeRequest] | None:
        """Return cached data and the range of it to send, or None until the fill has ended."""
        if not (fill := self.request_fill(request)).done():
            return None
        if (chunk := fill.result()) is None:
            raise NotFoundError(f"no replica sent chunk {request.digest_hex} to this cache")
        return chunk, _widen_request(request) if request.is_small else request

    def _start_fill(self, key: RangeRequest, is_from_child: bool) -> None:
        # A fill also holds a connection, so it counts as more than a small range.
        filling_blocks = sum(
            max(other.block_count, 4) for other, fill in self._fills.items() if not fill.done()
        )
        if filling_blocks >= MAX_FILLING_BLOCKS:
            raise UnavailableError(f"the node is busy: it is fetching {filling_blocks} blocks to cache")
        uses_tree = key.is_small and self._tree_fills.take_tokens(1, time.monotonic())
        if is_from_child and not uses_tree:
            raise UnavailableError("the node is busy: it misses too often to fill other caches")
        self._fills[key] = asyncio.create_task(self._fill_cache(key, uses_tree))
        cached_blocks = sum(max(other.block_count, 1) for other in self._fills)
        while cached_blocks > MAX_CACHED_BLOCKS:
            oldest, fill = self._fills.popitem(last=False)
            cached_blocks -= max(oldest.block_count, 1)
            fill.cancel()

    async def _fill_cache(self, key: RangeRequest, uses_tree: bool) -> CachedChunk | None:
        cluster_map = self._get_cluster_map()
        request = key._replace(epoch=cluster_map.epoch)
        chunk = await self._fetch_from_parent(cluster_map, request) if uses_tree else None
        chunk = chunk or await self._fetch_from_replicas(cluster_map, request)
        lifetime_seconds = LIFETIME_SECONDS if chunk else FAILURE_LIFETIME_SECONDS
        asyncio.get_running_loop().call_later(lifetime_seconds, self._expire_fill, key)
        return chunk

    async def _fetch_from_replicas(
        self, cluster_map: ClusterMap, request: RangeRequest
    ) -> CachedChunk | None:
        nodes = cluster_map.get_read_nodes(bytes.fromhex(request.digest_hex))[:2] if cluster_map.nodes else []
        for node in random.sample(nodes, len(nodes)):
            connection = Connection(node.address, self._tls_context)
            try:
                with contextlib.suppress(ResponseError, TimeoutError):
                    if chunk := await self._fetch_blocks(connection, request):
                        return chunk
            finally:
                connection.close("closed")
        return None

    async def _fetch_from_parent(self, cluster_map: ClusterMap, request: RangeRequest) -> CachedChunk | None:
        if not (holder := find_parent(cluster_map, self._node_name, bytes.fromhex(request.digest_hex))):
            return None
        if (parent := self._parents.get_source(holder.address)).is_avoided(time.monotonic()):
            return None
        connection = self._parents.get_connection(parent)
        try:
            chunk = await self._fetch_blocks(connection, request._replace(sharing=IS_REDIRECTED))
        except (ResponseError, TimeoutError):
            parent.record_failure(time.monotonic())
            if time.monotonic() - connection.last_activity > FILL_TIMEOUT_SECONDS / 2:
                connection.close("timed out")
            return None
        parent.failure_count = 0
        return chunk

    async def _fetch_blocks(self, connection: Connection, request: RangeRequest) -> CachedChunk | None:
        """Return None if the node's copy is damaged, having asked it to verify that copy."""

        async def send_request(method: str, target: str, message: bytes | None = None) -> bytes:
            status = TOO_EARLY_STATUS
            async with asyncio.timeout(FILL_TIMEOUT_SECONDS):
                while status == TOO_EARLY_STATUS and not connection.is_closed:  # A parent has already waited.
                    response = BufferedResponse(get_file_size(CHUNK_BYTES))
                    connection.send(method, target, self._token, message, response)
                    status, body = await response.future
            if status != 200:
                raise ResponseError(f"status {status}")
            return body

        body = await send_request("GET", request.format_target())
        table, data = chunk = _split_response(request, body)
        digest, block_count = bytes.fromhex(request.digest_hex), len(table) // DIGEST_BYTES
        size = request.first_block * BLOCK_BYTES + len(data)
        # The digest covers the chunk's size, which only its last block reveals. Most are full.
        if count_blocks(size) < block_count:
            size = block_count * BLOCK_BYTES
            if hash_block_table(size, table) != digest:
                last = request._replace(first_block=block_count - 1, block_count=1)
                size += len(await send_request("GET", last.format_target())) - len(table) - BLOCK_BYTES
        if hash_block_table(size, table) == digest and table.startswith(
            hash_blocks(data), request.first_block * DIGEST_BYTES
        ):
            return CachedChunk(b"", memoryview(body)) if request.is_small else chunk
        message = msgspec.msgpack.encode([ChunkReference(digest, size)])
        await send_request("POST", f"/v1/chunks/{request.dataset_id}/verify", message)
        return None

    def _expire_fill(self, key: RangeRequest) -> None:
        if key in self._fills and self._fills[key].done():
            del self._fills[key]
