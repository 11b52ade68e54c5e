"""Verifies stored chunks on a reader's request. The store quarantines those that fail, which starts repair.

The node reads its own files, so a false report deletes nothing.
"""

import asyncio
import time
from functools import partial

from aiohttp import web

from pinch.common.errors import UnavailableError, UsageError
from pinch.common.transport.server import DATASET_ID, create_response, get_claims, read_message
from pinch.model.digest import ChunkReference
from pinch.model.messages import MAX_BATCH_CHUNK_COUNT, MAX_VERIFICATION_BYTES, VerificationResult
from pinch.server.storage.chunk_store import ChunkStore

MAX_QUEUED_REQUEST_COUNT = 32
MAX_DUTY_CYCLE = 0.5  # Of one thread. Unlike a rate in bytes, it suits both slow and fast disks.


class ChunkVerifier:
    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._lock = asyncio.Lock()
        self._queued_request_count = 0
        self._available_at = 0.0

    def get_routes(self) -> list[web.RouteDef]:
        return [web.post(f"/v1/chunks/{DATASET_ID}/verify", self._verify_chunks)]

    async def _verify_chunks(self, request: web.Request) -> web.Response:
        dataset_id = request.match_info["dataset_id"]
        get_claims(request).require_dataset_id("read", dataset_id)
        references = await read_message(request, list[ChunkReference])
        if len(references) > MAX_BATCH_CHUNK_COUNT:
            raise UsageError(f"a verification may name at most {MAX_BATCH_CHUNK_COUNT} chunks")
        if self._queued_request_count >= MAX_QUEUED_REQUEST_COUNT:
            raise UnavailableError(f"the node is busy: {MAX_QUEUED_REQUEST_COUNT} verifications are waiting")
        self._queued_request_count += 1
        try:
            async with self._lock:
                await asyncio.sleep(self._available_at - time.monotonic())
                started_at = time.monotonic()
                try:
                    return create_response(await asyncio.to_thread(self._read_chunks, dataset_id, references))
                finally:
                    self._available_at = started_at + (time.monotonic() - started_at) / MAX_DUTY_CYCLE
        finally:
            self._queued_request_count -= 1

    def _read_chunks(self, dataset_id: str, references: list[ChunkReference]) -> VerificationResult:
        failed = []
        size = 0  # Of the files, since the sizes in the request may be wrong.
        for reference in references:
            # Readers get the page cache's copy now and the disk's later, and either may be corrupt alone.
            read_chunk = partial(self._store.read_chunk, dataset_id, reference.digest)
            if chunk := read_chunk(is_direct=False) and read_chunk(is_direct=True):
                size += chunk.reference.size
                if size > MAX_VERIFICATION_BYTES:
                    raise UsageError(f"a verification may name at most {MAX_VERIFICATION_BYTES} bytes")
            else:
                failed.append(reference)
                self._store.on_missing(reference.digest)
        quarantined = set(self._store.list_quarantined_digests(dataset_id)) if failed else set()
        return VerificationResult(
            damaged=[reference for reference in failed if reference.digest in quarantined],
            missing=[reference for reference in failed if reference.digest not in quarantined],
        )
