"""The placement, cluster status and storage node membership."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from pinch.common.errors import NotFoundError
from pinch.common.transport.client import HttpClient
from pinch.common.transport.server import (
    NAME,
    create_response,
    get_claims,
    get_integer_parameter,
    read_message,
    require_role,
)
from pinch.common.transport.tasks import gather_all, list_task_failures
from pinch.model.membership import add_nodes, remove_node, set_copy_count, set_draining
from pinch.model.messages import (
    ReplicaStatus,
)
from pinch.model.ownership import Member, Placement
from pinch.server.metadata.auditor import Auditor
from pinch.server.metadata.cache_endpoints import CacheEndpoints
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.client import probe_replica
from pinch.server.metadata.deduplication import get_request_guard
from pinch.server.metadata.health import create_cluster_status
from pinch.server.metadata.monitor import Monitor
from pinch.server.metadata.replication_endpoints import parse_age
from pinch.server.metadata.restores import check_placement_confirmed
from pinch.server.metadata.store.interface import KeyValueStore
from pinch.server.node.settings import NodeSettings
from pinch.server.storage.epoch import EpochFence

AUDIT_TIMEOUT_SECONDS = 8
MAX_AVOIDANCE_SECONDS = 600

logger = logging.getLogger(__name__)


class ClusterEndpoints:
    def __init__(
        self,
        settings: NodeSettings,
        store: KeyValueStore,
        catalog: Catalog,
        fence: EpochFence,
        monitor: Monitor,
        auditor: Auditor,
        http: HttpClient,
        caches: CacheEndpoints,
    ) -> None:
        self._caches = caches
        self._settings = settings
        self._store = store
        self._catalog = catalog
        self._fence = fence
        self._monitor = monitor
        self._auditor = auditor
        self._http = http

    def get_routes(self) -> list[web.RouteDef]:
        admin_routes = [
            web.get("/v1/status", self._get_status),
            web.put("/v1/copies", self._set_copy_count),
            web.post("/v1/nodes", self._add_nodes),
            web.put(f"/v1/nodes/{NAME}/draining", self._set_draining),
            web.delete(f"/v1/nodes/{NAME}", self._remove_node),
            web.get("/v1/replica/state", self._get_replica_state),
            web.get("/v1/replica/nodes", self._list_responsive_nodes),
            *self._store.get_routes(),
        ]
        return [
            web.get("/v1/placement", self._get_placement),
            web.get("/v1/replicas", self._list_replicas),
            web.put(f"/v1/nodes/{NAME}/avoidance", self._avoid_node),
            *require_role("admin", *admin_routes),
        ]

    async def _get_placement(self, request: web.Request) -> web.Response:
        return create_response(await self._fence.refresh_placement())

    async def _list_replicas(self, request: web.Request) -> web.Response:
        return create_response([replica.address for replica in self._settings.replicas])

    async def _get_status(self, request: web.Request) -> web.Response:
        since = parse_age(request, "max_audit_age_ms")
        placement = await self._fence.refresh_placement()
        if not placement.members:
            await check_placement_confirmed(self._store)
        heartbeats, replicas, has_audit_ended = await asyncio.gather(
            self._monitor.probe_nodes(placement),
            gather_all(
                probe_replica(self._http, replica.name, replica.address)
                for replica in self._settings.replicas
            ),
            self._auditor.update_report(since, AUDIT_TIMEOUT_SECONDS),
        )
        await self._monitor.check_rollback(placement, heartbeats)
        status = create_cluster_status(
            placement,
            heartbeats,
            self._monitor.disk_failures,
            replicas,
            self._auditor.report,
            not has_audit_ended,
        )
        return create_response(
            replace(
                status,
                cache_nodes=self._caches.list_nodes(),
                slow_nodes=self._monitor.slow_node_detector.list_slow_nodes(),
            )
        )

    async def _avoid_node(self, request: web.Request) -> web.Response:
        """Have new chunks bypass the node for the body's seconds. A false report costs only traffic."""
        (claims := get_claims(request)).require_role("publish")
        name, seconds = request.match_info["name"], await read_message(request, int)
        placement = self._fence.placement
        if name not in placement.member_indexes:
            raise NotFoundError(f"the storage node {name!r} does not exist")
        address = placement.members[placement.member_indexes[name]].address
        # The first request is a probe. A paused node would apply the report when it resumes.
        for body in (0, min(seconds, MAX_AVOIDANCE_SECONDS)):
            await self._http.send_request(address, "PUT", "/v1/avoidance", body, timeout_seconds=5)
        logger.warning("%s is slow or unreachable for a publisher", name, extra={"requester": claims.subject})
        return create_response()

    async def _set_copy_count(self, request: web.Request) -> web.Response:
        copy_count = await read_message(request, int)
        return await self._change_placement(request, partial(set_copy_count, copy_count=copy_count))

    async def _add_nodes(self, request: web.Request) -> web.Response:
        members = await read_message(request, list[Member], 1 << 20)
        return await self._change_placement(request, partial(add_nodes, new_members=members))

    async def _set_draining(self, request: web.Request) -> web.Response:
        name, is_draining = request.match_info["name"], await read_message(request, bool)
        return await self._change_placement(
            request, partial(set_draining, name=name, is_draining=is_draining)
        )

    async def _remove_node(self, request: web.Request) -> web.Response:
        name, force = request.match_info["name"], bool(get_integer_parameter(request, "force", 0))
        return await self._change_placement(request, partial(remove_node, name=name, force=force))

    async def _change_placement(
        self, request: web.Request, change: Callable[[Placement], Placement | None]
    ) -> web.Response:
        guard = get_request_guard()
        await check_placement_confirmed(self._store)
        placement = await self._catalog.change_placement(change, guard)
        details = {"epoch": placement.epoch, "requester": get_claims(request).subject}
        target = request.rel_url.without_query_params("request_id", "started_at", "deadline")
        logger.info("applied %s %s", request.method, target, extra=details)
        await self._fence.refresh_placement()
        return create_response()

    async def _get_replica_state(self, request: web.Request) -> web.Response:
        state = self._store.get_state()
        return create_response(
            ReplicaStatus(
                self._settings.name,
                self._settings.address,
                state.phase,
                state.is_leader,
                state.detail,
                state.is_failing,
                self._settings.resolve_machine_id(),
                list_task_failures(),
            )
        )

    async def _list_responsive_nodes(self, request: web.Request) -> web.Response:
        return create_response(self._monitor.list_responsive_names())
