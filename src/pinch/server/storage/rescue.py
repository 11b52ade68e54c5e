"""Copies the chunks that an audit has found lost from a failed disk, which may still be readable."""

import asyncio
import contextlib
import os
from itertools import groupby
from operator import itemgetter

from aiohttp import web

from pinch.common.errors import UnavailableError
from pinch.common.transport.client import HttpClient
from pinch.common.transport.server import DATASET_ID, create_response, read_message, require_role
from pinch.model.digest import DIGEST_PREFIX_BYTES
from pinch.model.messages import MAX_REFERENCE_COUNT, Chunk
from pinch.server.storage.chunk_store import DIGEST_PATTERN, ChunkStore
from pinch.server.storage.client import ChunkClient
from pinch.server.storage.epoch import EpochFence


class RescueEndpoints:
    def __init__(self, store: ChunkStore, fence: EpochFence, http: HttpClient) -> None:
        self._store = store
        self._fence = fence
        self._http = http
        self._lock = asyncio.Lock()  # A hung disk blocks only one thread.

    def get_routes(self) -> list[web.RouteDef]:
        return require_role("admin", web.post(f"/v1/audit/rescues/{DATASET_ID}", self._rescue_chunks))

    async def _rescue_chunks(self, request: web.Request) -> web.Response:
        """Write the valid chunks that have these sorted digest prefixes to their live owners."""
        dataset_id = request.match_info["dataset_id"]
        prefixes = await read_message(request, list[bytes], 2 * DIGEST_PREFIX_BYTES * MAX_REFERENCE_COUNT)
        if self._lock.locked():
            raise UnavailableError("another rescue is in progress")
        async with self._lock:
            placement = await self._fence.refresh_placement()
            for digest in await asyncio.to_thread(self._find_digests, dataset_id, prefixes):
                if chunk := await asyncio.to_thread(self._read_chunk, dataset_id, digest):
                    for index in placement.get_group(digest).owners:
                        if (member := placement.members[index]).is_live:
                            owner = ChunkClient(self._http, member.address)
                            await owner.write_chunks(dataset_id, {chunk.reference: chunk}, placement.epoch)
        return create_response()

    def _find_digests(self, dataset_id: str, prefixes: list[bytes]) -> list[bytes]:
        digests = []
        for first_byte, group in groupby(prefixes, itemgetter(slice(1))):
            selected = set(group)
            with contextlib.suppress(OSError):
                names = os.listdir(f"{self._store.root}/{dataset_id}/{first_byte.hex()}")
                stored = map(bytes.fromhex, filter(DIGEST_PATTERN.fullmatch, names))
                digests += [digest for digest in stored if digest[:DIGEST_PREFIX_BYTES] in selected]
        return digests

    def _read_chunk(self, dataset_id: str, digest: bytes) -> Chunk | None:
        with contextlib.suppress(OSError):
            return self._store.load_chunk(self._store.get_path(dataset_id, digest.hex()), digest)
        return None
