"""The request with which a metadata replica times a node's disk and link."""

import asyncio

from aiohttp import web

from pinch.common.transport.server import get_claims
from pinch.server.storage.chunk_store import ChunkStore

SPEED_PROBE_PATH = "/v1/speed-probe"
PROBE_BYTES = 1 << 20


def create_speed_probe_route(store: ChunkStore) -> web.RouteDef:
    async def send_probe(request: web.Request) -> web.Response:
        """The body is zeros, since a node token grants no chunk."""
        get_claims(request).require_role("node")
        await asyncio.to_thread(store.probe_random_chunk, PROBE_BYTES)
        return web.Response(body=bytes(PROBE_BYTES))

    return web.get(SPEED_PROBE_PATH, send_probe)
