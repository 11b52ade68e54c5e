"""A member of the cache tier: serves other nodes' blocks, and coalesces their fills (journal/cache-tier.md).

A fill carries the worker's own capability and offer, so the replica authorizes and redirects it as usual.
"""

import asyncio
import contextlib
import ssl
import time
from collections.abc import Callable
from typing import NamedTuple

from pinch.common.errors import UsageError
from pinch.common.transport.connection import BufferedResponse, DiscardedResponse, ResponseError
from pinch.common.transport.corruption import CorruptionReporter
from pinch.common.transport.sources import Source, SourcePool
from pinch.model.chunk_request import (
    BAD_GATEWAY_STATUS,
    IS_REDIRECTED,
    MAX_PEER_REQUEST_BLOCKS,
    REDIRECT_STATUS,
    RangeRequest,
)
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, DIGEST_BYTES, Buffer, ChunkReference, count_blocks
from pinch.model.placement import ClusterMap
from pinch.model.protocol import PADDING_DIGEST_HEX
from pinch.policy.routing.tier import list_proxied_addresses
from pinch.server.storage.block_store import KEY, Block, BlockStore, is_valid_block
from pinch.server.storage.request_queue import QueuedRequest, Response

# A worker's later requests wait behind a fill, so it soon leaves a silent replica if another remains.
FAILOVER_SILENCE_SECONDS = 0.3
MAX_SILENCE_SECONDS = 3
MAX_RESPONSE_BYTES = (MAX_PEER_REQUEST_BLOCKS + 1) * BLOCK_BYTES  # With the block table.
MAX_UNWRITTEN_BLOCKS = 2048  # Further fills are served without being stored.


class Fill(NamedTuple):
    future: "asyncio.Future[dict[bytes, Block]]"
    is_prefetch: bool


class RemoteCache:
    def __init__(
        self, store: BlockStore, tls_context: ssl.SSLContext, get_cluster_map: Callable[[], ClusterMap]
    ) -> None:
        self.store = store
        self.hit_bytes = self.filled_bytes = 0
        self._sources = SourcePool(tls_context)
        self._corruption_reporter = CorruptionReporter(tls_context)
        self._get_cluster_map = get_cluster_map
        self._fills: dict[bytes, Fill] = {}  # Until the block is stored.
        self._writes: set[asyncio.Task[None]] = set()
        self._unwritten_blocks = 0

    async def connect_to_partition(self, node_name: str, token: str) -> None:
        """A fill would wait for the handshakes, and then for windows that are smaller than one block."""
        target = RangeRequest("0" * 32, PADDING_DIGEST_HEX, 0, 1, 0, True).format_target()
        for address in list_proxied_addresses(self._get_cluster_map(), node_name):
            if not (source := self._sources.get_source(address)).is_warm:
                connection, response = self._sources.get_connection(source), DiscardedResponse(BLOCK_BYTES)
                connection.send("GET", target, token, None, response)
                try:  # One at a time, so that reads are served meanwhile.
                    await asyncio.wait_for(response.future, MAX_SILENCE_SECONDS)
                except (TimeoutError, ResponseError):
                    connection.close("timed out")

    def is_in_memory(self, request: RangeRequest) -> bool:
        return self.store.is_in_memory and bool(self._list_stored_keys(request))

    def read_cached_response(self, request: RangeRequest) -> Response | None:
        """Return None if the response would have to wait for the disk or for a fill."""
        with contextlib.suppress(BlockingIOError):
            if (keys := self._list_stored_keys(request)) and len(
                blocks := self.store.read_cached_blocks(keys)
            ) == len(keys):
                return self._create_response(keys, blocks)
        return None

    def start_response(self, entry: QueuedRequest) -> "asyncio.Task[Response]":
        """A request that states no chunk size cannot be verified, and is only forwarded."""
        request = entry.request
        _check_request(request)
        return asyncio.create_task(
            self._read_blocks(entry) if request.chunk_size else self._fetch_range(entry, request, {})
        )

    def _list_stored_keys(self, request: RangeRequest) -> list[bytes]:
        """Return none unless the store has all blocks."""
        _check_request(request)
        keys = _list_keys(request) if request.chunk_size else []
        return keys if all(key in self.store for key in keys) else []

    def _create_response(
        self, keys: list[bytes], blocks: dict[bytes, Block], filled_bytes: int = 0
    ) -> Response:
        data = [blocks[key][1] for key in keys]
        self.hit_bytes += sum(map(len, data)) - filled_bytes
        return 200, [blocks[keys[0]][0], *data]

    async def _read_blocks(self, entry: QueuedRequest) -> Response:
        keys = _list_keys(entry.request)
        blocks: dict[bytes, Block] = {}
        filled_bytes = 0

        def can_await_fill(key: bytes) -> bool:
            """Demand repeats a prefetch fill, which may be at the end of the replica's queue."""
            fill = self._fills.get(key)
            return fill is not None and (fill.is_prefetch <= entry.request.is_prefetch or fill.future.done())

        while missing := [key for key in keys if key not in blocks]:
            if can_await_fill(missing[0]):
                if not (filled := await self._fills[missing[0]].future):
                    return BAD_GATEWAY_STATUS, [b"another request's fill of these blocks has failed"]
                blocks |= filled
            elif missing[0] in self.store:
                blocks |= await self.store.read_blocks(missing)
            else:
                start = stop = keys.index(missing[0])
                while stop < len(keys) and not (can_await_fill(keys[stop]) or keys[stop] in self.store):
                    stop += 1
                status, parts = await self._fill_blocks(entry, keys[start:stop], blocks)
                if status != 200:
                    return status, parts
                filled_bytes += sum(len(blocks[key][1]) for key in keys[start:stop] if key in missing)
        return self._create_response(keys, blocks, filled_bytes)

    async def _fill_blocks(
        self, entry: QueuedRequest, keys: list[bytes], blocks: dict[bytes, Block]
    ) -> Response:
        fill = Fill(asyncio.get_running_loop().create_future(), entry.request.is_prefetch)
        self._fills |= dict.fromkeys(keys, fill)
        request = entry.request._replace(first_block=KEY.unpack(keys[0])[3], block_count=len(keys), sharing=0)
        filled: dict[bytes, Block] = {}
        response = await self._fetch_range(entry, request, filled)
        fill.future.set_result(filled)
        blocks |= filled
        self._unwritten_blocks += len(keys)

        def end_fill(_: object = None) -> None:
            self._unwritten_blocks -= len(keys)
            for key in keys:
                if self._fills.get(key) is fill:
                    del self._fills[key]

        if filled and self._unwritten_blocks <= MAX_UNWRITTEN_BLOCKS:
            self._writes.add(write := asyncio.create_task(self.store.write_blocks(filled)))
            write.add_done_callback(self._writes.remove)
            write.add_done_callback(end_fill)
        else:
            end_fill()
        return response

    async def _fetch_range(
        self, entry: QueuedRequest, request: RangeRequest, blocks: dict[bytes, Block]
    ) -> Response:
        """Try each replica, the requested one first. With a chunk size, add verified blocks to `blocks`."""
        cluster_map, digest, now = (
            self._get_cluster_map(),
            bytes.fromhex(request.digest_hex),
            time.monotonic(),
        )
        nodes = cluster_map.get_read_nodes(digest) if cluster_map.owners else []
        sources = [self._sources.get_source(node.address) for node in nodes]
        errors: list[str] = []
        for index in sorted(
            range(len(nodes)),
            key=lambda index: (sources[index].is_avoided(now), index != request.replica_index),
        ):
            try:
                status, body = await self._send_request(
                    sources[index], entry, request, is_last=len(errors) == len(nodes) - 1
                )
                if status == 200 and request.chunk_size:
                    if not (verified := _verify_blocks(request, body)):
                        chunk = ChunkReference(digest, request.chunk_size)
                        self._corruption_reporter.report_chunk(
                            nodes[index].address, request.dataset_id, chunk, entry.token
                        )
                        raise ResponseError("the blocks do not match the chunk digest")
                    blocks |= verified
                if status == 200 or (status == REDIRECT_STATUS and not request.chunk_size):
                    self.filled_bytes += len(body)
                    return status, [body]
                raise ResponseError(f"status {status}")
            except ResponseError as error:
                errors.append(f"{nodes[index].name}: {error}")
        return BAD_GATEWAY_STATUS, [("; ".join(errors) or "the node has no cluster map").encode()]

    async def _send_request(
        self, source: Source, entry: QueuedRequest, request: RangeRequest, is_last: bool
    ) -> tuple[int, bytes]:
        request = request._replace(sharing=request.sharing & ~IS_REDIRECTED, replica_index=None, chunk_size=0)
        connection, response = self._sources.get_connection(source), BufferedResponse(MAX_RESPONSE_BYTES)
        headers = entry.offer.format_header() if entry.offer else ""
        connection.send("GET", request.format_target(), entry.token, None, response, headers)
        connection.flush()
        source.queued_blocks += request.block_count
        try:
            while not response.future.done():
                await asyncio.wait([response.future], timeout=FAILOVER_SILENCE_SECONDS / 3)
                silence_seconds = 0 if response.future.done() else time.monotonic() - connection.last_activity
                if silence_seconds > MAX_SILENCE_SECONDS:
                    connection.close("timed out")
                elif silence_seconds > FAILOVER_SILENCE_SECONDS and not is_last:
                    response.fail("timed out")
            if response.future.exception():
                source.record_failure(time.monotonic())
            else:
                source.failure_count = 0
            return response.future.result()
        finally:
            source.queued_blocks -= request.block_count


def _check_request(request: RangeRequest) -> None:
    size = request.chunk_size or CHUNK_BYTES
    max_count = min(MAX_PEER_REQUEST_BLOCKS, count_blocks(size) - request.first_block)
    if size > CHUNK_BYTES or not 1 <= request.block_count <= max_count or request.sharing > IS_REDIRECTED:
        raise UsageError(f"a cache serves 1 to {MAX_PEER_REQUEST_BLOCKS} blocks inside one chunk")


def _list_keys(request: RangeRequest) -> list[bytes]:
    chunk = bytes.fromhex(request.dataset_id), bytes.fromhex(request.digest_hex), request.chunk_size
    return [KEY.pack(*chunk, request.first_block + offset) for offset in range(request.block_count)]


def _verify_blocks(request: RangeRequest, body: Buffer) -> dict[bytes, Block]:
    """Return all blocks of a response, or none if one is invalid."""
    view, table_bytes = memoryview(body), count_blocks(request.chunk_size) * DIGEST_BYTES
    blocks: dict[bytes, Block] = {
        key: (view[:table_bytes], view[table_bytes + offset * BLOCK_BYTES :][:BLOCK_BYTES])
        for offset, key in enumerate(_list_keys(request))
    }
    return blocks if all(is_valid_block(key, *block) for key, block in blocks.items()) else {}
