"""The chunk endpoints. Storage nodes serve them for all chunks, and metadata replicas for manifest pages."""

import asyncio
from collections.abc import Callable
from functools import partial

from aiohttp import web

from pinch.common.errors import UsageError
from pinch.common.transport.server import (
    DATASET_ID,
    create_response,
    get_claims,
    get_integer_parameter,
    read_message,
)
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import CHUNK_BYTES
from pinch.model.messages import (
    MAX_BATCH_BYTES,
    MAX_BATCH_CHUNK_COUNT,
    MAX_REFERENCE_COUNT,
    MAX_VERIFICATION_BYTES,
    Chunk,
    Chunks,
    ConfirmationResult,
    Inventory,
    InventoryRequest,
    References,
)
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.epoch import EpochFence
from pinch.server.storage.reader import ChunkReader
from pinch.server.storage.repair_traffic import RepairThrottle
from pinch.server.storage.verification import ChunkVerifier

MAX_REFERENCES_BYTES = 64 * MAX_REFERENCE_COUNT
MAX_UPLOAD_BYTES = MAX_BATCH_BYTES + 64 * MAX_BATCH_CHUNK_COUNT


class ChunkEndpoints:
    def __init__(
        self,
        store: ChunkStore,
        reader: ChunkReader,
        fence: EpochFence,
        describe_group: Callable[[InventoryRequest], Inventory] = lambda request: Inventory({}),
    ) -> None:
        self._store = store
        self._reader = reader
        self._fence = fence
        self._describe_group = describe_group
        self._repair_throttle = RepairThrottle(lambda: reader.statistics.request_count)

    def get_routes(self) -> list[web.RouteDef]:
        return [
            web.get(f"/v1/chunks/{DATASET_ID}/{{digest:[0-9a-f]{{64}}}}", self._get_range, allow_head=False),
            web.post(f"/v1/chunks/{DATASET_ID}/fetch", self._fetch_chunks),
            web.post(f"/v1/chunks/{DATASET_ID}/delete", self._delete_chunks),
            web.post("/v1/inventory", self._list_chunks),
            *ChunkVerifier(self._store).get_routes(),
        ]

    def get_upload_routes(self) -> list[web.RouteDef]:
        return [
            web.post(f"/v1/chunks/{DATASET_ID}/confirm", self._confirm_chunks),
            web.post(f"/v1/chunks/{DATASET_ID}/write", self._write_chunks),
        ]

    async def _get_range(self, request: web.Request) -> web.Response:
        get_claims(request).require_dataset_id("read", request.match_info["dataset_id"])
        range_request = RangeRequest(
            request.match_info["dataset_id"],
            request.match_info["digest"],
            get_integer_parameter(request, "first"),
            get_integer_parameter(request, "count"),
            get_integer_parameter(request, "epoch"),
            bool(get_integer_parameter(request, "prefetch", 0)),
        )
        user = self._reader.admit_request(request.headers["Authorization"], range_request)
        self._reader.admit_response(range_request)

        def read_body() -> bytearray:
            block_range = self._reader.open_range(self._reader.blocking_io, range_request)
            return block_range.read_data(self._reader.blocking_io, block_range.block_table, CHUNK_BYTES)

        self._reader.active_response_count += 1
        try:
            try:
                response = web.Response(body=await self._reader.run_in_thread(range_request, read_body, user))
            except OSError as error:
                raise self._reader.convert_error(range_request, error) from None
            await response.prepare(request)
            await response.write_eof()
            return response
        finally:
            self._reader.active_response_count -= 1

    async def _confirm_chunks(self, request: web.Request) -> web.Response:
        dataset_id = request.match_info["dataset_id"]
        get_claims(request).require_dataset_id("publish", dataset_id)
        references = await read_message(request, References, MAX_REFERENCES_BYTES)
        await self._fence.require_epoch(get_integer_parameter(request, "epoch"))
        verifies = bool(get_integer_parameter(request, "verify", 0))
        if verifies and sum(reference.size for reference in references) > MAX_VERIFICATION_BYTES:
            raise UsageError(f"a verification may name at most {MAX_VERIFICATION_BYTES} bytes")

        def confirm_chunks() -> ConfirmationResult:
            incarnation = self._store.read_incarnation(dataset_id)
            return ConfirmationResult(
                self._store.confirm_chunks(dataset_id, references, verifies), incarnation
            )

        return create_response(await asyncio.to_thread(confirm_chunks))

    async def _write_chunks(self, request: web.Request) -> web.Response:
        dataset_id = request.match_info["dataset_id"]
        get_claims(request).require_dataset_id("publish", dataset_id)
        chunks = await read_message(request, Chunks, MAX_UPLOAD_BYTES)
        await self._fence.require_epoch(get_integer_parameter(request, "epoch"))
        await asyncio.to_thread(self._store.write_chunks, dataset_id, chunks)
        return create_response()

    async def _fetch_chunks(self, request: web.Request) -> web.Response:
        """Return the requested chunks that exist and match their digests."""
        get_claims(request).require_role("node")
        references = await read_message(request, References, MAX_REFERENCES_BYTES)
        if len(references) > MAX_BATCH_CHUNK_COUNT:
            raise UsageError(f"a fetch may request at most {MAX_BATCH_CHUNK_COUNT} chunks")
        if get_integer_parameter(request, "background", 0):
            await self._repair_throttle.acquire_bytes(sum(reference.size for reference in references))

        def read_chunks() -> list[Chunk]:
            chunks = []
            size = 0
            for reference in references:
                if chunk := self._store.read_chunk(request.match_info["dataset_id"], reference.digest):
                    size += chunk.reference.size
                    if size > MAX_BATCH_BYTES:
                        raise UsageError(f"a fetch may request at most {MAX_BATCH_BYTES} bytes")
                    chunks.append(chunk)
            return chunks

        return create_response(await asyncio.to_thread(read_chunks))

    async def _delete_chunks(self, request: web.Request) -> web.Response:
        get_claims(request).require_role("admin")
        references = await read_message(request, References, MAX_REFERENCES_BYTES)
        delete = partial(self._store.delete_chunks, request.match_info["dataset_id"], references)
        await self._fence.run_deletion(get_integer_parameter(request, "epoch"), delete)
        return create_response()

    async def _list_chunks(self, request: web.Request) -> web.Response:
        get_claims(request).require_role("node")
        selection = await read_message(request, InventoryRequest, MAX_REFERENCES_BYTES)
        if epoch := get_integer_parameter(request, "epoch", 0):
            await self._fence.require_epoch(epoch)
        before = self._describe_group(selection)
        chunks = await asyncio.to_thread(self._store.list_chunks, selection)
        after = self._describe_group(selection)
        if epoch:
            self._fence.check_epoch(epoch)
        return create_response(
            Inventory(
                chunks,
                before.is_reconciled and after.is_reconciled,
                before.is_intact and after.is_intact,
                self._store.list_quarantined_digests(selection.dataset_id) if selection.dataset_id else [],
                before.incarnation,
            )
        )
