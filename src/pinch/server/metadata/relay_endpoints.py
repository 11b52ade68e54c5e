"""Forwards a storage node's repair requests to a peer that it cannot reach (storage/peer_router.py)."""

import asyncio
from collections.abc import Callable

from aiohttp import web

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.common.transport.server import DATASET_ID, NAME, get_integer_parameter, read_message, require_role
from pinch.model.messages import InventoryRequest, References
from pinch.server.storage.endpoints import MAX_REFERENCES_BYTES
from pinch.server.storage.epoch import EpochFence

MAX_ACTIVE_RELAY_COUNT = 8  # Bounds a replica's memory and traffic in a partition between racks.


class RelayEndpoints:
    def __init__(self, fence: EpochFence, http: HttpClient, is_responsive: Callable[[str], bool]) -> None:
        """is_responsive tells whether the named node has answered its last probe."""
        self._fence = fence
        self._http = http
        self._is_responsive = is_responsive
        self._semaphore = asyncio.Semaphore(MAX_ACTIVE_RELAY_COUNT)

    def get_routes(self) -> list[web.RouteDef]:
        return require_role(
            "node",
            web.post(f"/v1/relay/{NAME}/inventory", self._list_chunks),
            web.post(f"/v1/relay/{NAME}/chunks/{DATASET_ID}/fetch", self._fetch_chunks),
        )

    async def _list_chunks(self, request: web.Request) -> web.Response:
        selection = await read_message(request, InventoryRequest, MAX_REFERENCES_BYTES)
        return await self._forward_request(request, "/v1/inventory", selection)

    async def _fetch_chunks(self, request: web.Request) -> web.Response:
        references = await read_message(request, References, MAX_REFERENCES_BYTES)
        path = f"/v1/chunks/{request.match_info['dataset_id']}/fetch"
        return await self._forward_request(request, path, references)

    async def _forward_request(self, request: web.Request, path: str, message: object) -> web.Response:
        name, query = request.match_info["name"], {"epoch": get_integer_parameter(request, "epoch", 0)}
        async with self._semaphore:
            placement = self._fence.placement
            if name not in placement.member_indexes or not self._is_responsive(name):
                raise UnavailableError(f"{name} is no storage node that answers this replica")
            address = placement.members[placement.member_indexes[name]].address
            body = await self._http.send_request(address, "POST", path, message, query=query)
        return web.Response(body=body, content_type="application/msgpack")
