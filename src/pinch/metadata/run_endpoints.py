"""What workers call: admission, renewal, the end of a run and the cluster map."""

import asyncio
import contextlib
import time

from aiohttp import web

from pinch.errors import UnavailableError
from pinch.metadata.catalog import Catalog
from pinch.metadata.manifests import ManifestStore
from pinch.metadata.trace_store import TraceStore
from pinch.model.names import parse_reference
from pinch.model.protocol import Admission, AdmissionRequest, Renewal
from pinch.storage.epoch import EpochFence
from pinch.transport.server import DATASET_ID, RUN_ID, create_response, get_claims, read_message
from pinch.transport.tokens import CAPABILITY_LIFETIME_SECONDS, TokenSigner

TRACE_SEARCH_TIMEOUT_SECONDS = 2


class RunEndpoints:
    def __init__(
        self,
        catalog: Catalog,
        fence: EpochFence,
        manifests: ManifestStore,
        traces: TraceStore,
        signer: TokenSigner,
    ) -> None:
        self._catalog = catalog
        self._fence = fence
        self._manifests = manifests
        self._traces = traces
        self._signer = signer
        self._first_seen: dict[tuple[str, int], float] = {}

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.post("/v1/runs", self._admit_run),
            web.post(f"/v1/runs/{DATASET_ID}/{RUN_ID}/renew", self._renew_run),
            web.delete(f"/v1/runs/{DATASET_ID}/{RUN_ID}", self._end_run),
            web.get("/v1/map", self._get_cluster_map),
        ]

    async def expire_runs(self) -> None:
        """Unregister runs that were not renewed within a capability's lifetime on this monotonic clock."""
        now = time.monotonic()
        runs = (await self._catalog.list_run_revisions()).items()
        self._first_seen = {run: self._first_seen.get(run, now) for run in runs}
        for (key, revision), seen_at in self._first_seen.items():
            if now - seen_at > CAPABILITY_LIFETIME_SECONDS:
                await self._catalog.expire_run(key, revision)

    async def _admit_run(self, request: web.Request) -> web.Response:
        claims = get_claims(request)
        claims.require_role("read")
        admission = await read_message(request, AdmissionRequest)
        parse_reference(admission.dataset_name[:300])
        claims.require_dataset_name("read", admission.dataset_name)
        record = await self._catalog.admit_run(admission, claims.subject)
        dataset_id = record.version.dataset_id
        await self._fence.reach_epoch(record.epoch)
        root_page = await self._manifests.get_root_page(dataset_id, record.version.root.chunk)
        traces = []
        if admission.trace_query is not None:
            with contextlib.suppress(UnavailableError, OSError):  # Traces only affect speed.
                async with asyncio.timeout(TRACE_SEARCH_TIMEOUT_SECONDS):
                    traces = await self._traces.search_traces(dataset_id, admission.trace_query)
        capability = self._signer.create_capability("read", dataset_id, admission.run_id)
        return create_response(
            Admission(record.version, capability, self._fence.placement.cluster_map, root_page, traces)
        )

    async def _renew_run(self, request: web.Request) -> web.Response:
        dataset_id, run_id = _authorize_run(request)
        await self._catalog.renew_run(dataset_id, run_id)
        return create_response(Renewal(self._signer.create_capability("read", dataset_id, run_id)))

    async def _end_run(self, request: web.Request) -> web.Response:
        await self._catalog.end_run(*_authorize_run(request))
        return create_response()

    async def _get_cluster_map(self, request: web.Request) -> web.Response:
        return create_response((await self._fence.refresh_placement()).cluster_map)


def _authorize_run(request: web.Request) -> tuple[str, str]:
    dataset_id, run_id = request.match_info["dataset_id"], request.match_info["run_id"]
    get_claims(request).require_run(dataset_id, run_id)
    return dataset_id, run_id
