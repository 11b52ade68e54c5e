"""Copies of other nodes' hot chunks, in memory. They never count as replicas, and readers verify them."""

import asyncio
import contextlib
import random
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

from pinch.config import ClientConfig
from pinch.errors import NotFoundError, UnavailableError
from pinch.model.chunk_request import IS_WHOLE_CHUNK, RangeRequest
from pinch.model.digest import CHUNK_BYTES
from pinch.model.placement import ClusterMap
from pinch.storage.chunk_store import HEADER, get_data_size, get_file_size
from pinch.transport.connection import BufferedResponse, Connection, ResponseError
from pinch.transport.tls import create_client_context

MAX_CHUNK_COUNT = 16
MAX_FILL_COUNT = 8
LIFETIME_SECONDS = 30
FILL_TIMEOUT_SECONDS = 5
FAILURE_LIFETIME_SECONDS = 2


class CachedChunk(NamedTuple):
    block_table: bytes
    data: memoryview


class RemoteCache:
    def __init__(self, config: ClientConfig, get_cluster_map: Callable[[], ClusterMap]) -> None:
        self._token = config.token
        self._tls_context = create_client_context(config.ca_certificate)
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
            self._fills[key] = asyncio.create_task(self._fill_cache(*key))
        self._fills.move_to_end(key)
        if not self._fills[key].done():
            return None
        if (chunk := self._fills[key].result()) is None:
            raise NotFoundError(f"no replica sent chunk {request.digest_hex} to this cache")
        return chunk

    async def _fill_cache(self, dataset_id: str, digest_hex: str) -> CachedChunk | None:
        cluster_map = self._get_cluster_map()
        request = RangeRequest(dataset_id, digest_hex, 0, 0, cluster_map.epoch, False, IS_WHOLE_CHUNK)
        nodes = cluster_map.get_read_nodes(bytes.fromhex(digest_hex))[:2] if cluster_map.nodes else []
        chunk = None
        for node in random.sample(nodes, len(nodes)):
            with contextlib.suppress(ResponseError, TimeoutError):
                chunk = chunk or await self._fetch_chunk(node.address, request)
        lifetime_seconds = LIFETIME_SECONDS if chunk else FAILURE_LIFETIME_SECONDS
        asyncio.get_running_loop().call_later(lifetime_seconds, self._expire_chunk, (dataset_id, digest_hex))
        return chunk

    async def _fetch_chunk(self, address: str, request: RangeRequest) -> CachedChunk | None:
        connection = Connection(address, self._tls_context)
        response = BufferedResponse(get_file_size(CHUNK_BYTES))
        connection.send("GET", request.format_target(), self._token, None, response)
        try:
            status, body = await asyncio.wait_for(response.future, FILL_TIMEOUT_SECONDS)
        finally:
            connection.close("closed")
        size = get_data_size(HEADER.size + len(body))
        return CachedChunk(body[:-size], memoryview(body)[-size:]) if status == 200 else None

    def _expire_chunk(self, key: tuple[str, str]) -> None:
        if key in self._fills and self._fills[key].done():
            del self._fills[key]
