"""Distributes the placement to storage nodes and the cluster map to workers, as changes only."""

import asyncio
import contextlib
import time

import msgspec
from aiohttp import web
from blake3 import blake3

from pinch.common.transport.server import create_response, get_integer_parameter
from pinch.model.ownership import Placement
from pinch.model.placement_delta import create_delta
from pinch.server.storage.epoch import EpochFence

MAX_BASE_COUNT = 8
FRESH_MAP_SECONDS = 0.25
REFRESH_WAIT_SECONDS = 0.1
MAX_MAP_AGE_SECONDS = 5


class PlacementEndpoints:
    def __init__(self, fence: EpochFence) -> None:
        self._fence = fence
        self._bases: dict[str, Placement] = {}  # The placements last served, by digest, oldest first.
        self._digest = ""  # Of the latest.
        self._encoded_deltas: dict[str | None, msgspec.Raw] = {}  # To the latest, by base.

    def get_routes(self) -> list[web.RouteDef]:
        return [web.get("/v1/map", self._get_cluster_map), web.get("/v1/placement/delta", self._get_delta)]

    async def _get_cluster_map(self, request: web.Request) -> web.Response:
        """With `epoch`, return nil unless a later one is known. The worker asks again while it has errors."""
        known_epoch = get_integer_parameter(request, "epoch", 0)
        age_seconds = time.monotonic() - self._fence.refreshed_at
        if age_seconds > MAX_MAP_AGE_SECONDS or not known_epoch:
            await self._fence.refresh_placement()
        elif age_seconds > FRESH_MAP_SECONDS:
            with contextlib.suppress(TimeoutError):  # An election must not block the worker's connection.
                async with asyncio.timeout(REFRESH_WAIT_SECONDS):
                    await self._fence.refresh_placement()
        placement = self._fence.placement
        return create_response(None if 0 < known_epoch >= placement.epoch else placement.cluster_map)

    async def _get_delta(self, request: web.Request) -> web.Response:
        """Read linearizably. For an unknown `base`, the delta has every member and group."""
        await self._fence.refresh_placement()
        placement = self._fence.placement
        if self._bases.get(self._digest) is not placement:
            self._digest = blake3(msgspec.msgpack.encode(placement)).hexdigest(16)
            self._bases = dict([*self._bases.items(), (self._digest, placement)][-MAX_BASE_COUNT:])
            self._encoded_deltas.clear()
        base = base if (base := request.query.get("base")) in self._bases else None
        if base not in self._encoded_deltas:
            delta = create_delta(self._bases[base] if base else Placement(), placement, self._digest)
            self._encoded_deltas[base] = msgspec.Raw(msgspec.msgpack.encode(delta))
        return create_response(self._encoded_deltas[base])
