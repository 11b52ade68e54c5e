"""Tells an auditor which chunk files exist (journal/audit.md)."""

import asyncio
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from aiohttp import web
from blake3 import blake3

from pinch.common.transport.server import (
    DATASET_ID,
    create_response,
    get_integer_parameter,
    read_message,
    require_role,
)
from pinch.model.digest import DIGEST_PREFIX_BYTES
from pinch.model.messages import Inspection
from pinch.model.ownership import MAX_GROUP_COUNT
from pinch.server.storage.chunk_store import DIGEST_PATTERN, ChunkStore
from pinch.server.storage.inspection import TIMESTAMP_RESOLUTION_SECONDS, Inspector

FINGERPRINT_BYTES = 16


class AuditEndpoints:
    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._inspector = Inspector(store)
        self._lock = asyncio.Lock()  # The audits of all replicas together occupy one disk thread.
        self._incarnation_executor = ThreadPoolExecutor(1, "incarnation")  # It never queues behind writes.

    def get_routes(self) -> list[web.RouteDef]:
        return require_role(
            "node",
            web.get("/v1/audit/fingerprints", self._get_fingerprints),
            web.get(f"/v1/audit/digests/{DATASET_ID}", self._list_digest_prefixes),
            web.post(f"/v1/audit/hashes/{DATASET_ID}", self._hash_files),
            web.get(f"/v1/audit/incarnations/{DATASET_ID}", self._get_incarnation),
            web.get("/v1/audit/size", self._get_stored_bytes),
            web.post("/v1/audit/repairs", self._request_repairs),
        )

    async def _get_incarnation(self, request: web.Request) -> web.Response:
        dataset_id = request.match_info["dataset_id"]
        future = self._incarnation_executor.submit(self._store.read_incarnation, dataset_id)
        return create_response(await asyncio.wrap_future(future))

    async def _get_fingerprints(self, request: web.Request) -> web.Response:
        """Return for each dataset ID a value that changes whenever a chunk file is added or removed.

        An `inspection` first removes the damaged files that it finds.
        """
        inspection = get_integer_parameter(request, "inspection", Inspection.NONE.value)
        dataset_ids = await asyncio.to_thread(self._store.list_dataset_ids)
        dataset_ids = [item for item in dataset_ids if request.query.get("dataset", item) == item]
        for dataset_id in dataset_ids if inspection else ():
            await self._inspector.inspect_dataset(dataset_id)
        return await self._respond_from_thread(
            lambda: {
                item: _compute_fingerprint(
                    Path(self._store.root, item), self._inspector.unusable_digests.get(item, [])
                )
                for item in dataset_ids
            }
        )

    async def _hash_files(self, request: web.Request) -> web.Response:
        """Hash all of the dataset's files, unless a pass that began within the body's seconds has done so.

        Return the start of the pass, in seconds after this request's arrival.
        """
        max_age_seconds = await read_message(request, float)
        now = time.monotonic()
        started_at = await self._inspector.hash_dataset(
            request.match_info["dataset_id"], now - max_age_seconds
        )
        return create_response(started_at - now)

    async def _list_digest_prefixes(self, request: web.Request) -> web.Response:
        """Return the concatenated prefixes of the digests whose first byte is in range(start, stop)."""
        directory = f"{self._store.root}/{request.match_info['dataset_id']}"
        start, stop = get_integer_parameter(request, "start"), get_integer_parameter(request, "stop")
        return await self._respond_from_thread(
            lambda: b"".join(_list_prefixes(directory, byte) for byte in range(start, min(stop, 256)))
        )

    async def _get_stored_bytes(self, request: web.Request) -> web.Response:
        return await self._respond_from_thread(
            lambda: sum(
                status.st_blocks * 512
                for dataset_id in self._store.list_dataset_ids()
                for _, status in self._store.iterate_file_statuses(dataset_id)
                if status
            )
        )

    async def _request_repairs(self, request: web.Request) -> web.Response:
        """Reconcile the groups of these digest prefixes."""
        for prefix in await read_message(request, list[bytes], 2 * DIGEST_PREFIX_BYTES * MAX_GROUP_COUNT):
            self._store.on_missing(prefix[:DIGEST_PREFIX_BYTES])
        return create_response()

    async def _respond_from_thread(self, function: Callable[[], object]) -> web.Response:
        def read_directories() -> object:
            result = function()
            self._store.disk.check_directories()
            return result

        async with self._lock:
            return create_response(await asyncio.to_thread(read_directories))


def _compute_fingerprint(directory: Path, unusable_digests: list[bytes]) -> bytes:
    """unusable_digests are included because a symlink can lose its target without a change of `directory`."""
    now = time.time()
    try:
        with os.scandir(directory) as entries:
            statuses = [entry.stat() for entry in entries]
    except (FileNotFoundError, NotADirectoryError):
        return os.urandom(FINGERPRINT_BYTES)
    if any(abs(now - status.st_ctime) < TIMESTAMP_RESOLUTION_SECONDS for status in statuses):
        return os.urandom(FINGERPRINT_BYTES)
    versions = sorted((status.st_ino, status.st_ctime_ns) for status in statuses)
    return blake3(repr((versions, unusable_digests)).encode()).digest(FINGERPRINT_BYTES)


def _list_prefixes(dataset_directory: str, first_byte: int) -> bytes:
    directory_name = f"{first_byte:02x}"
    try:
        with os.scandir(f"{dataset_directory}/{directory_name}") as entries:
            # Only a symlink costs a system call. os.path.isfile is false if it cannot be resolved.
            names = [
                entry.name
                for entry in entries
                if entry.is_file(follow_symlinks=False) or os.path.isfile(entry)
            ]
    except (FileNotFoundError, NotADirectoryError):
        return b""
    names = [name for name in filter(DIGEST_PATTERN.fullmatch, names) if name.startswith(directory_name)]
    return bytes.fromhex("".join([name[: 2 * DIGEST_PREFIX_BYTES] for name in names]))
