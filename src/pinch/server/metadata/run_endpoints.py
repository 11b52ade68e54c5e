"""What workers call: admission, renewal and the end of a run."""

import asyncio
import contextlib
import time

from aiohttp import web

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import decode_message
from pinch.common.transport.server import DATASET_ID, RUN_ID, create_response, get_claims, read_message
from pinch.common.transport.timeouts import scale_timeout
from pinch.common.transport.tokens import Claims, TokenSigner
from pinch.model.names import parse_reference
from pinch.model.protocol import Admission, AdmissionRequest, Renewal
from pinch.server.metadata.admission_queue import AdmissionQueue, AdmissionRate
from pinch.server.metadata.cache_endpoints import CacheEndpoints
from pinch.server.metadata.catalog import VersionRecord
from pinch.server.metadata.deduplication import get_request_guard
from pinch.server.metadata.manifests import ManifestStore
from pinch.server.metadata.run_registry import RunRegistry
from pinch.server.metadata.trace_store import TraceStore
from pinch.server.storage.epoch import EpochFence

TRACE_SEARCH_TIMEOUT_SECONDS = 2


class RunEndpoints:
    def __init__(
        self,
        registry: RunRegistry,
        fence: EpochFence,
        manifests: ManifestStore,
        traces: TraceStore,
        signer: TokenSigner,
        caches: CacheEndpoints,
        rate: AdmissionRate,
    ) -> None:
        self._registry = registry
        self._fence = fence
        self._manifests = manifests
        self._traces = traces
        self._signer = signer
        self._queue = AdmissionQueue()
        self._rate = rate
        self._caches = caches

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/runs", self._admit_run),
            web.get("/v1/runs", self._list_runs),
            web.post(f"/v1/runs/{DATASET_ID}/{RUN_ID}/renew", self._renew_run),
            web.delete(f"/v1/runs/{DATASET_ID}/{RUN_ID}", self._end_run),
        ]

    async def _admit_run(self, request: web.Request) -> web.Response:
        claims = get_claims(request)
        claims.require_role("read")
        admission = await read_message(request, AdmissionRequest)
        parse_reference(admission.dataset_name[:300])
        claims.require_dataset_name("read", admission.dataset_name)

        async def replay_result(result: bytes) -> web.Response:
            number = decode_message(result, int)
            record = await self._registry.find_admitted_version(admission.dataset_name, number)
            return create_response(await self._create_admission(admission, claims, record))

        async with self._queue.hold_slot(admission.run_id):
            guard = get_request_guard(replay_result)
            record = await self._registry.admit_run(
                admission, claims.subject, guard, self._load_root_page, claims
            )
            return create_response(await self._create_admission(admission, claims, record))

    async def _load_root_page(self, record: VersionRecord) -> bytes:
        await self._fence.reach_epoch(record.epoch)
        return await self._manifests.get_root_page(record.version.dataset_id, record.version.root.chunk)

    async def _create_admission(
        self, admission: AdmissionRequest, claims: Claims, record: VersionRecord
    ) -> Admission:
        dataset_id = record.version.dataset_id
        root_page = await self._load_root_page(record)
        traces = []
        if admission.trace_query is not None:
            with contextlib.suppress(UnavailableError, OSError):  # Traces only affect speed.
                async with asyncio.timeout(scale_timeout(TRACE_SEARCH_TIMEOUT_SECONDS)):
                    traces = await self._traces.search_traces(dataset_id, admission.trace_query)
        capability = self._signer.create_capability("read", dataset_id, admission.run_id, holder=claims)
        cluster_map = self._fence.placement.cluster_map
        caches, now = self._caches.group_live_addresses(), time.monotonic()
        load = self._rate.record_admission(now), self._rate.is_in_burst(now)
        return Admission(record.version, capability, cluster_map, root_page, traces, caches, *load)

    async def _list_runs(self, request: web.Request) -> web.Response:
        (claims := get_claims(request)).require_role("read")
        return create_response(await self._registry.list_runs(claims.grants_dataset_name))

    async def _renew_run(self, request: web.Request) -> web.Response:
        dataset_id, run_id = _authorize_run(request)
        await self._registry.renew_run(dataset_id, run_id)
        capability = self._signer.create_capability("read", dataset_id, run_id, holder=get_claims(request))
        return create_response(Renewal(capability))

    async def _end_run(self, request: web.Request) -> web.Response:
        await self._registry.end_run(*_authorize_run(request), get_request_guard())
        return create_response()


def _authorize_run(request: web.Request) -> tuple[str, str]:
    dataset_id, run_id = request.match_info["dataset_id"], request.match_info["run_id"]
    get_claims(request).require_run(dataset_id, run_id)
    return dataset_id, run_id
