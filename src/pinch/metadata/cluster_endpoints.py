"""The placement, cluster status, storage node membership and token creation."""

import asyncio
import time
from collections.abc import Callable
from functools import partial

from aiohttp import web

from pinch.cluster.administration import probe_replica
from pinch.cluster.settings import NodeSettings
from pinch.errors import UsageError
from pinch.metadata.catalog import Catalog
from pinch.metadata.health import create_cluster_status
from pinch.metadata.monitor import Monitor
from pinch.metadata.store.interface import KeyValueStore
from pinch.model.membership import add_nodes, remove_node, set_draining
from pinch.model.messages import ReplicaStatus, TokenRequest
from pinch.model.ownership import Member, Placement
from pinch.storage.epoch import EpochFence
from pinch.transport.client import HttpClient
from pinch.transport.server import NAME, create_response, get_claims, get_integer_parameter, read_message
from pinch.transport.tasks import gather_all
from pinch.transport.tokens import Claims, TokenSigner


class ClusterEndpoints:
    def __init__(
        self,
        settings: NodeSettings,
        store: KeyValueStore,
        catalog: Catalog,
        fence: EpochFence,
        monitor: Monitor,
        signer: TokenSigner,
        http: HttpClient,
    ) -> None:
        self._settings = settings
        self._store = store
        self._catalog = catalog
        self._fence = fence
        self._monitor = monitor
        self._signer = signer
        self._http = http

    def get_routes(self) -> list[web.RouteDef]:
        admin_routes = [
            web.get("/v1/status", self._get_status),
            web.post("/v1/nodes", self._add_nodes),
            web.put(f"/v1/nodes/{NAME}/draining", self._set_draining),
            web.delete(f"/v1/nodes/{NAME}", self._remove_node),
            web.post("/v1/tokens", self._create_token),
            web.get("/v1/replica/state", self._get_replica_state),
            web.get("/v1/replica/nodes", self._list_responsive_nodes),
            *self._store.get_routes(),
        ]
        return [web.get("/v1/placement", self._get_placement), *map(require_admin, admin_routes)]

    async def _get_placement(self, request: web.Request) -> web.Response:
        return create_response(await self._fence.refresh_placement())

    async def _get_status(self, request: web.Request) -> web.Response:
        placement = await self._fence.refresh_placement()
        heartbeats, replicas = await asyncio.gather(
            self._monitor.probe_nodes(placement),
            gather_all(
                probe_replica(self._http, replica.name, replica.address)
                for replica in self._settings.replicas
            ),
        )
        return create_response(create_cluster_status(placement, heartbeats, replicas))

    async def _add_nodes(self, request: web.Request) -> web.Response:
        members = await read_message(request, list[Member], 1 << 20)
        return await self._change_placement(partial(add_nodes, new_members=members))

    async def _set_draining(self, request: web.Request) -> web.Response:
        name, is_draining = request.match_info["name"], await read_message(request, bool)
        return await self._change_placement(partial(set_draining, name=name, is_draining=is_draining))

    async def _remove_node(self, request: web.Request) -> web.Response:
        name, force = request.match_info["name"], bool(get_integer_parameter(request, "force", 0))
        return await self._change_placement(partial(remove_node, name=name, force=force))

    async def _change_placement(self, change: Callable[[Placement], Placement | None]) -> web.Response:
        await self._catalog.change_placement(change)
        await self._fence.refresh_placement()
        return create_response()

    async def _create_token(self, request: web.Request) -> web.Response:
        message = await read_message(request, TokenRequest)
        if message.role in ("admin", "node") and message.dataset_names is not None:
            raise UsageError(f"a token with the role {message.role!r} cannot be limited to datasets")
        expires_at = message.lifetime_seconds and int(time.time()) + message.lifetime_seconds
        claims = Claims(message.role, message.dataset_names, subject=message.subject, expires_at=expires_at)
        return create_response(self._signer.sign_claims(claims))

    async def _get_replica_state(self, request: web.Request) -> web.Response:
        state = await self._store.get_state()
        return create_response(
            ReplicaStatus(
                self._settings.name, self._settings.address, state.phase, state.is_leader, state.detail
            )
        )

    async def _list_responsive_nodes(self, request: web.Request) -> web.Response:
        return create_response(self._monitor.list_responsive_names())


def require_admin(route: web.RouteDef) -> web.RouteDef:
    async def handle_request(request: web.Request) -> web.StreamResponse:
        get_claims(request).require_role("admin")
        return await route.handler(request)

    return web.route(route.method, route.path, handle_request)
