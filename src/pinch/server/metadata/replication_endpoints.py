"""Tells a publisher whether the chunks that it inherits from a version are on 2 nodes."""

import math
import time

from aiohttp import web
from msgspec.structs import replace

from pinch.common.transport.server import NAME, create_response, get_claims, get_integer_parameter
from pinch.model.messages import (
    MAX_DAMAGED_PATH_COUNT,
    MAX_REQUESTED_PATH_COUNT,
    ChunkDamage,
    ReplicationStatus,
)
from pinch.server.metadata.audit_client import list_live_holders
from pinch.server.metadata.auditor import Auditor
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.degradation import DegradationTracker
from pinch.server.metadata.health import find_under_replicated_groups
from pinch.server.metadata.monitor import Monitor
from pinch.server.storage.epoch import EpochFence

AUDIT_TIMEOUT_SECONDS = 0.5  # Below a client's hedge delay, so that one replica audits. The client polls.


class ReplicationEndpoints:
    def __init__(self, catalog: Catalog, fence: EpochFence, monitor: Monitor, auditor: Auditor) -> None:
        self._catalog = catalog
        self._fence = fence
        self._monitor = monitor
        self._auditor = auditor
        self._degradation = DegradationTracker()  # Unlike the monitor's, it ignores a missed probe.

    def get_routes(self) -> list[web.RouteDef]:
        return [web.get(f"/v1/datasets/{NAME}/versions/{{number}}/replication", self._get_replication)]

    async def _get_replication(self, request: web.Request) -> web.Response:
        get_claims(request).require_dataset_name("publish", name := request.match_info["name"])
        hashed_since = (
            parse_age(request, "max_hash_age_ms") if "max_hash_age_ms" in request.query else -math.inf
        )
        since = parse_age(request, "max_audit_age_ms")
        dataset = await self._catalog.load_dataset(name)
        version = dataset.find_version(request.match_info["number"]).version
        placement = await self._fence.refresh_placement()
        heartbeats = await self._monitor.probe_nodes(placement)
        groups = find_under_replicated_groups(placement, heartbeats)
        status = ReplicationStatus(placement.epoch, len(groups), ChunkDamage(), ChunkDamage(), False)
        if any(placement.members[index].name not in heartbeats for index in list_live_holders(placement)):
            return create_response(status)  # No audit is complete until the node answers or is declared dead.
        self._degradation.record_probes(heartbeats)
        since = max(since, self._degradation.degraded_at)
        audit = await self._auditor.update_dataset(dataset, since, AUDIT_TIMEOUT_SECONDS, hashed_since)
        if audit.started_at < since:
            return create_response(replace(status, under_replicated_group_count=0, is_audit_running=True))
        status = replace(
            status,
            under_replicated_group_count=len(groups & audit.damaged_groups) if audit.is_complete else 0,
            is_audit_current=audit.is_complete,
        )
        if damage := audit.damage.get(version.label):
            (await self._catalog.load_dataset(name)).find_version(str(version.number))  # Unless collected.
            max_path_count = get_integer_parameter(request, "max_path_count", MAX_DAMAGED_PATH_COUNT)
            max_path_count = min(max(max_path_count, MAX_DAMAGED_PATH_COUNT), MAX_REQUESTED_PATH_COUNT)
            if damage.search:
                damage = await damage.search.describe_version(version, max_path_count)
            status = replace(
                status,
                lost=damage.summary.lost,
                single_copy=damage.summary.single_copy,
                error=damage.summary.error,
                encoded_paths=damage.encoded_paths,
                max_path_count=max_path_count,
            )
        return create_response(status)


def parse_age(request: web.Request, parameter: str) -> float:
    """Return a monotonic time. A client that polls states an age, so that the clocks need not agree."""
    return time.monotonic() - get_integer_parameter(request, parameter, 0) / 1000
