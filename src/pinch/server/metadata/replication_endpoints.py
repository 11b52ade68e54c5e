"""Tells a publisher whether the chunks that it inherits are on 2 nodes, and checks that at its commit."""

import math
import time

from aiohttp import web
from msgspec.structs import replace

from pinch.common.errors import UnavailableError
from pinch.common.transport.server import NAME, create_response, get_claims, get_integer_parameter
from pinch.common.transport.status import ConflictError
from pinch.model.messages import (
    MAX_DAMAGED_PATH_COUNT,
    MAX_REQUESTED_PATH_COUNT,
    ChunkDamage,
    Incarnations,
    ReplicationStatus,
)
from pinch.model.names import parse_reference
from pinch.server.metadata.auditor import Auditor
from pinch.server.metadata.catalog import Catalog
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

    def get_routes(self) -> list[web.RouteDef]:
        return [web.get(f"/v1/datasets/{NAME}/versions/{{number}}/replication", self._get_replication)]

    async def check_copies(self, dataset_id: str, incarnations: Incarnations, confirmed_at: float) -> None:
        """Raise ConflictError if a copy may have been lost since the monotonic time confirmed_at.

        It raises UnavailableError for a silent node, which another replica may reach.
        """
        holders = self._fence.placement.live_holders
        if not incarnations.keys() <= holders.keys():
            holders = (await self._fence.refresh_placement()).live_holders
        members = [holders[name] for name in incarnations if name in holders]
        current = await self._monitor.fetch_incarnations(dataset_id, members)
        silent_names = incarnations.keys() - current.keys()
        changed_names = {name for name, value in current.items() if value != incarnations[name]}
        if names := changed_names | (silent_names - self._fence.placement.live_holders.keys()):
            raise ConflictError(f"{min(names)} may have lost a copy since this upload confirmed its chunks")
        if self._auditor.get_damage_time(dataset_id) > confirmed_at:
            raise ConflictError("an audit has found new damage since this upload confirmed its chunks")
        if silent_names:
            raise UnavailableError(f"{min(silent_names)} has confirmed chunks, but no longer answers")

    async def _get_replication(self, request: web.Request) -> web.Response:
        get_claims(request).require_dataset_name("publish", name := request.match_info["name"])
        hashed_since = (
            parse_age(request, "max_hash_age_ms") if "max_hash_age_ms" in request.query else -math.inf
        )
        since = parse_age(request, "max_audit_age_ms")
        dataset = await self._catalog.load_dataset(name)
        version = dataset.find_version(request.match_info["number"]).version
        placement = await self._fence.refresh_placement()
        status = ReplicationStatus(placement.epoch, 0, ChunkDamage(), ChunkDamage(), False)
        # No audit is complete until such a node answers or is declared dead.
        if not all(map(self._monitor.is_answering, placement.live_holders)):
            groups = find_under_replicated_groups(placement, self._monitor.heartbeats)
            return create_response(replace(status, under_replicated_group_count=len(groups)))
        audit = await self._auditor.update_dataset(dataset, since, AUDIT_TIMEOUT_SECONDS, hashed_since)
        if audit.started_at < since:
            return create_response(replace(status, is_audit_running=True))
        placement = self._fence.placement
        status = replace(
            status,
            epoch=placement.epoch,
            is_audit_current=audit.is_complete,
            incarnations=dict(audit.incarnations),
            has_later_damage=any(int(parse_reference(label)[1]) > version.number for label in audit.damage),
        )
        if audit.is_complete and audit.damaged_groups:
            # A loss is final only if the nodes that the audit has listed have reconciled since their start.
            await self._monitor.probe_nodes(placement)
            holders = placement.live_holders
            incarnations = await self._monitor.fetch_incarnations(
                version.dataset_id, holders.values(), follows_probes=True
            )
            if incarnations != audit.incarnations or incarnations.keys() != holders.keys():
                return create_response(replace(status, is_audit_current=False))
            heartbeats = {
                name: item for name, item in self._monitor.latest_heartbeats.items() if name in holders
            }
            groups = find_under_replicated_groups(placement, heartbeats) & audit.damaged_groups
            groups.update(  # A dead holder was not listed, and may have the chunk.
                index
                for index in audit.damaged_groups
                if not all(placement.members[holder].is_live for holder in placement.groups[index].holders)
            )
            status = replace(status, under_replicated_group_count=len(groups))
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
