"""Publishing, listing, tagging and deleting versions, and the start of garbage collection."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import partial

from aiohttp import web
from msgspec.structs import replace

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.client import HttpClient, decode_message
from pinch.common.transport.server import (
    DATASET_ID,
    NAME,
    create_response,
    get_claims,
    get_integer_parameter,
    is_token_valid,
    read_message,
)
from pinch.common.transport.tasks import capture_error, wait_for_event
from pinch.common.transport.tokens import TokenSigner
from pinch.model.messages import (
    LEASE_POLL_SECONDS,
    CommitRequest,
    Incarnations,
    PublishRegistration,
    Role,
    TagRequest,
    hash_versions,
)
from pinch.model.names import parse_reference, validate_tag
from pinch.model.ownership import Placement
from pinch.server.metadata.catalog import Catalog, DatasetRecord, DatasetSnapshot, PublishGrant
from pinch.server.metadata.commit_queue import CommitQueue
from pinch.server.metadata.deduplication import RequestGuard, get_request_guard
from pinch.server.metadata.manifests import ManifestStore

MANIFEST_COPY_TIMEOUT_SECONDS = 3600
MANIFEST_RETRY_SECONDS = 2
MAX_COMMIT_BYTES = 1 << 20  # A commit may name an incarnation of every node.


class DatasetEndpoints:
    def __init__(
        self,
        catalog: Catalog,
        manifests: ManifestStore,
        signer: TokenSigner,
        http: HttpClient,
        addresses: list[str],
        check_copies: Callable[[str, Incarnations, float], Awaitable[None]],
    ) -> None:
        """`addresses` are those of all replicas, this one included.

        check_copies is ReplicationEndpoints.check_copies.
        """
        self._catalog = catalog
        self._manifests = manifests
        self._signer = signer
        self._http = http
        self._addresses = addresses
        self._check_copies = check_copies
        self._queues: defaultdict[str, CommitQueue] = defaultdict(CommitQueue)  # By dataset name.

    def get_routes(self) -> list[web.RouteDef]:
        publish_path = f"/v1/datasets/{NAME}/publishes/{{publish_id:[0-9a-f]{{32}}}}"
        return [
            web.get("/v1/datasets", self._list_datasets),
            web.get(f"/v1/datasets/{NAME}/versions", self._list_versions),
            web.get(f"/v1/datasets/{NAME}/versions/{{version}}", self._get_version),
            web.post(f"/v1/datasets/{NAME}/versions", self._commit_version),
            web.delete(f"/v1/datasets/{NAME}/versions/{{number:[0-9]{{1,18}}}}", self._delete_version),
            web.get("/v1/tags", self._list_tags),
            web.put(f"/v1/datasets/{NAME}/tags/{{tag}}", self._set_tag),
            web.delete(f"/v1/datasets/{NAME}/tags/{{tag}}", self._delete_tag),
            web.put(publish_path, self._register_publish),
            web.post(f"{publish_path}/completion", self._complete_publish),
            web.get(f"{publish_path}/lease", self._acquire_lease),
            web.delete(publish_path, self._end_publish),
            web.post(f"/v1/datasets/{NAME}/collections", self._begin_collection),
            web.post(f"/v1/replica/manifests/{DATASET_ID}", self._store_manifest),
        ]

    async def _list_datasets(self, request: web.Request) -> web.Response:
        return create_response(
            {
                dataset.name: [record.version for record in dataset.versions.values()]
                for dataset in await self._list_granted_datasets(request)
            }
        )

    async def _list_tags(self, request: web.Request) -> web.Response:
        return create_response(
            {dataset.name: dataset.record.tags for dataset in await self._list_granted_datasets(request)}
        )

    async def _list_granted_datasets(self, request: web.Request) -> list[DatasetSnapshot]:
        claims = get_claims(request)
        claims.require_role("read")
        if not await self._catalog.has_placement() and not await self._catalog.list_datasets():
            return []  # As in a new cluster, which `pinch doctor` examines.
        await self._catalog.require_placement()
        return [item for item in await self._catalog.list_datasets() if claims.grants_dataset_name(item.name)]

    async def _set_tag(self, request: web.Request) -> web.Response:
        name, tag = authorize_dataset(request, "publish"), validate_tag(request.match_info["tag"])
        message = await read_message(request, TagRequest)
        return create_response(await self._catalog.set_tag(name, tag, message, get_request_guard()))

    async def _delete_tag(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        await self._catalog.delete_tag(name, request.match_info["tag"], get_request_guard())
        return create_response()

    async def _list_versions(self, request: web.Request) -> web.Response:
        """A client that has the first `count` versions, with that `digest`, gets null in their place."""
        dataset = await self._catalog.load_dataset(authorize_dataset(request, "read"))
        dataset.find_version("")
        versions = [record.version for record in dataset.versions.values()]
        count = get_integer_parameter(request, "count", 0)
        if count and hash_versions(versions[:count]) == request.query.get("digest"):
            return create_response([None, *versions[count:]])
        return create_response(versions)

    async def _get_version(self, request: web.Request) -> web.Response:
        dataset = await self._catalog.load_dataset(authorize_dataset(request, "read"))
        version = parse_reference(f"{dataset.name}@{request.match_info['version'][:300]}")[1]
        return create_response(dataset.find_version(version).version)

    async def _acquire_lease(self, request: web.Request) -> web.Response:
        is_granted = await self._queues[authorize_dataset(request, "publish")].acquire_lease(
            request.match_info["publish_id"],
            get_integer_parameter(request, "lease_ms") / 1000,
            LEASE_POLL_SECONDS,
            lambda: request.transport is not None and not request.transport.is_closing(),
        )
        return create_response(is_granted)

    async def _register_publish(self, request: web.Request) -> web.Response:
        name, publish_id = authorize_dataset(request, "publish"), request.match_info["publish_id"]
        claims = get_claims(request)

        def create_registration(
            grant: PublishGrant, placement: Placement, record: DatasetRecord
        ) -> web.Response:
            capability = self._signer.create_capability("publish", grant.dataset_id, holder=claims)
            return create_response(
                PublishRegistration(
                    grant.dataset_id,
                    capability,
                    placement,
                    grant.collection_epoch,
                    grant.first_number,
                    [key for key, item in record.publishes.items() if item.subject == claims.subject],
                )
            )

        async def replay_result(result: bytes) -> web.Response:
            record = (await self._catalog.load_dataset(name)).record
            return create_registration(
                decode_message(result, PublishGrant), await self._catalog.read_placement(), record
            )

        dataset, placement = await self._catalog.register_publish(
            name, publish_id, claims.subject, get_request_guard(replay_result), request.query.get("base")
        )
        return create_registration(PublishGrant.from_record(dataset, publish_id), placement, dataset)

    async def _complete_publish(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        self._queues[name].release_lease(request.match_info["publish_id"])
        incarnations, guard = await read_message(request, Incarnations, MAX_COMMIT_BYTES), get_request_guard()
        dataset_id = (await self._catalog.load_dataset(name)).record.dataset_id
        await self._check_copies(dataset_id, incarnations, guard.started_at)
        await self._catalog.complete_publish(name, request.match_info["publish_id"], guard)
        return create_response()

    async def _end_publish(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        self._queues[name].release_lease(request.match_info["publish_id"])
        await self._catalog.end_publish(name, request.match_info["publish_id"], get_request_guard())
        return create_response()

    async def _commit_version(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "publish")
        commit = await read_message(request, CommitRequest, MAX_COMMIT_BYTES)
        commit = replace(commit, author=get_claims(request).subject)
        guard = get_request_guard()
        result = await self._catalog.commit_version(
            name, commit, self.create_replicator(commit, guard), guard
        )
        self._queues[name].release_lease(commit.publish_id)
        return create_response(result)

    def create_replicator(
        self, commit: CommitRequest, guard: RequestGuard
    ) -> Callable[[str], Awaitable[None]]:
        """The function that it returns receives the dataset ID, and directly precedes the transaction."""
        confirmed_at = guard.started_at - commit.confirmation_age_seconds

        async def replicate_manifest(dataset_id: str) -> None:
            await self.replicate_manifest(replace(commit, incarnations={}), guard, dataset_id)
            await self._check_copies(dataset_id, commit.incarnations, confirmed_at)

        return replicate_manifest

    async def replicate_manifest(self, commit: CommitRequest, guard: RequestGuard, dataset_id: str) -> None:
        """Return once a majority of the replicas each hold the whole manifest. The rest keep copying.

        The caller holds the dataset's lock. A replica that has failed is therefore asked again while another
        is silent, and the wait ends once the client has left.
        """
        majority = len(self._addresses) // 2 + 1
        results: dict[str, bytes | PinchError] = {}  # The latest of each replica.
        has_result = asyncio.Event()

        async def copy_to_replica(address: str) -> None:
            while True:
                results[address] = result = await capture_error(
                    self._http.send_request(
                        address,
                        "POST",
                        f"/v1/replica/manifests/{dataset_id}",
                        commit,
                        timeout_seconds=MANIFEST_COPY_TIMEOUT_SECONDS,
                    )
                )
                has_result.set()
                if isinstance(result, bytes):
                    return
                await asyncio.sleep(MANIFEST_RETRY_SECONDS)

        tasks = [asyncio.create_task(copy_to_replica(address)) for address in self._addresses]
        try:
            while True:
                await wait_for_event(has_result, MANIFEST_RETRY_SECONDS)
                has_result.clear()
                errors = [result for result in results.values() if isinstance(result, PinchError)]
                if len(results) - len(errors) >= majority:
                    return
                if len(errors) > len(tasks) - majority:
                    raise next((item for item in errors if not isinstance(item, UnavailableError)), errors[0])
                guard.check_client()
        finally:
            for task in tasks:
                task.cancel()

    async def _store_manifest(self, request: web.Request) -> web.Response:
        get_claims(request).require_role("admin")
        commit = await read_message(request, CommitRequest)
        await self._manifests.store_manifest(request.match_info["dataset_id"], commit)
        return create_response()

    async def _delete_version(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "admin")
        force = bool(get_integer_parameter(request, "force", 0))
        number = int(request.match_info["number"])
        await self._catalog.delete_version(
            name, number, force, get_request_guard(), partial(is_token_valid, request)
        )
        return create_response()

    async def _begin_collection(self, request: web.Request) -> web.Response:
        name = authorize_dataset(request, "admin")
        force = bool(get_integer_parameter(request, "force", 0))

        async def replay_result(result: bytes) -> web.Response:
            return create_response(await self._catalog.resume_collection(name, decode_message(result, int)))

        guard = get_request_guard(replay_result)
        return create_response(await self._catalog.begin_collection(name, force, guard))


def authorize_dataset(request: web.Request, role: Role) -> str:
    name = request.match_info["name"]
    get_claims(request).require_dataset_name(role, name)
    return name
