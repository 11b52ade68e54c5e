"""The attempts of a study's tasks, its status, and the steps before its commit."""

from collections.abc import Awaitable, Callable
from typing import Annotated

import msgspec
from aiohttp import web

from pinch.common.transport.server import NAME, create_response, get_claims, read_message
from pinch.common.transport.tokens import TokenSigner
from pinch.model.messages import AttemptEnd, CommitRequest, PublishRegistration
from pinch.model.studies import (
    MAX_DISCARD_COUNT,
    MAX_TASK_NAME_BYTES,
    AttemptRequest,
    AttemptRestoration,
    Study,
)
from pinch.server.metadata.admission_queue import AdmissionQueue, RetrySchedule
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.dataset_endpoints import MAX_COMMIT_BYTES, authorize_dataset
from pinch.server.metadata.deduplication import RequestGuard, get_request_guard
from pinch.server.metadata.studies import StudyRegistry

# Recording a result copies its manifest to each replica, which no group commit shares.
MAX_ACTIVE_RESULT_COUNT = 16
RESULT_RETRIES_PER_SECOND = 25
MAX_RESULT_RETRY_SECONDS = 45

TaskNames = Annotated[list[str], msgspec.Meta(max_length=MAX_DISCARD_COUNT)]


class StudyEndpoints:
    def __init__(
        self,
        registry: StudyRegistry,
        catalog: Catalog,
        signer: TokenSigner,
        create_replicator: Callable[[CommitRequest, RequestGuard], Callable[[str], Awaitable[None]]],
    ) -> None:
        self._registry = registry
        self._catalog = catalog
        self._signer = signer
        self._create_replicator = create_replicator
        # Separate, so that neither new tasks nor a slow storage node can make a running task lost.
        self._start_queue, self._update_queue = AdmissionQueue(), AdmissionQueue()
        self._result_queue = AdmissionQueue(
            MAX_ACTIVE_RESULT_COUNT, RetrySchedule(RESULT_RETRIES_PER_SECOND, MAX_RESULT_RETRY_SECONDS)
        )

    def get_routes(self) -> list[web.RouteDef]:
        attempt_path = f"/v1/studies/{NAME}/attempts/{{attempt_id:[0-9a-f]{{32}}}}"
        return [
            web.get(f"/v1/studies/{NAME}", self._get_study),
            web.put(attempt_path, self._begin_attempt),
            web.post(f"{attempt_path}/renewal", self._renew_attempt),
            web.post(f"{attempt_path}/restoration", self._restore_attempt),
            web.post(f"{attempt_path}/end", self._end_attempt),
            web.post(f"/v1/studies/{NAME}/uploads", self._prepare_upload),
            web.post(f"/v1/studies/{NAME}/seals", self._seal_batch),
            web.post(f"/v1/studies/{NAME}/discards", self._discard_tasks),
        ]

    async def _get_study(self, request: web.Request) -> web.Response:
        dataset, tasks = await self._registry.list_tasks(authorize_dataset(request, "read"))
        dataset_id = dataset.record.dataset_id
        capability = self._signer.create_capability("read", dataset_id, holder=get_claims(request))
        cluster_map = (await self._catalog.read_placement()).cluster_map
        return create_response(
            Study(dataset.name, dataset_id, dataset.record.study, tasks, capability, cluster_map)
        )

    async def _begin_attempt(self, request: web.Request) -> web.Response:
        name, user = authorize_dataset(request, "publish"), get_claims(request).subject
        message = await read_message(request, AttemptRequest)
        attempt_id, guard = request.match_info["attempt_id"], get_request_guard()
        async with self._start_queue.hold_slot(attempt_id):
            return create_response(await self._registry.begin_attempt(name, attempt_id, message, user, guard))

    async def _restore_attempt(self, request: web.Request) -> web.Response:
        name, user = authorize_dataset(request, "publish"), get_claims(request).subject
        message = await read_message(request, AttemptRestoration)
        attempt_id, guard = request.match_info["attempt_id"], get_request_guard()
        async with self._update_queue.hold_slot(attempt_id):
            attempt = await self._registry.begin_attempt(
                name, attempt_id, message.request, user, guard, message.attempt
            )
        return create_response(attempt)

    async def _renew_attempt(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        task_name = await read_message(request, str)
        async with self._update_queue.hold_slot(attempt_id := request.match_info["attempt_id"]):
            await self._registry.renew_attempt(name, task_name, attempt_id)
        return create_response()

    async def _prepare_upload(self, request: web.Request) -> web.Response:
        dataset, placement = await self._registry.prepare_upload(authorize_dataset(request, "publish"))
        record = dataset.record
        capability = self._signer.create_capability("publish", record.dataset_id, holder=get_claims(request))
        return create_response(
            PublishRegistration(record.dataset_id, capability, placement, record.collection_epoch, 0)
        )

    async def _end_attempt(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        end, guard = await read_message(request, AttemptEnd, MAX_COMMIT_BYTES), get_request_guard()
        replicate_manifest = self._create_replicator(end.commit, guard) if end.commit else None
        queue = self._result_queue if end.commit else self._update_queue
        async with queue.hold_slot(attempt_id := request.match_info["attempt_id"]):
            await self._registry.end_attempt(name, attempt_id, end, replicate_manifest, guard)
        return create_response()

    async def _seal_batch(self, request: web.Request) -> web.Response:
        return create_response(await self._registry.seal_batch(authorize_dataset(request, "publish")))

    async def _discard_tasks(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        max_bytes = 2 * MAX_DISCARD_COUNT * MAX_TASK_NAME_BYTES
        task_names: list[str] = await read_message(request, TaskNames, max_bytes)
        await self._registry.discard_tasks(name, task_names, get_request_guard())
        return create_response()
