"""Exports the store's records, and imports them into a catalog that has no placement yet."""

import logging
import time

from aiohttp import web

from pinch.common.errors import NotFoundError, UsageError
from pinch.common.transport.server import (
    create_response,
    get_claims,
    get_integer_parameter,
    read_message,
    require_role,
)
from pinch.common.transport.status import ConflictError
from pinch.server.metadata.backup import BackupPage
from pinch.server.metadata.catalog import PLACEMENT_KEY, Catalog
from pinch.server.metadata.deduplication import REQUEST_PREFIX, get_request_guard
from pinch.server.metadata.restores import COLLECTION_HOLD_KEY, RESTORE_ID_KEY, UNCONFIRMED_PLACEMENT_KEY
from pinch.server.metadata.store.interface import (
    ABSENT,
    MAX_TRANSACTION_BYTES,
    CompactedRevisionError,
    Cursor,
    KeyValueStore,
    Transaction,
)

logger = logging.getLogger(__name__)


class BackupEndpoints:
    def __init__(self, store: KeyValueStore, catalog: Catalog, cluster_id: str) -> None:
        self._catalog = catalog
        self._store = store
        self._cluster_id = cluster_id

    def get_routes(self) -> list[web.RouteDef]:
        return require_role(
            "admin",
            web.get("/v1/records", self._export_records),
            web.post("/v1/records", self._import_records),
            web.delete("/v1/collection-hold", self._release_collection_hold),
        )

    async def _export_records(self, request: web.Request) -> web.Response:
        created_at = int(time.time())  # The records include every write that was acknowledged by then.
        revision, limit = (get_integer_parameter(request, name, 0) for name in ("revision", "limit"))
        try:
            cursor = Cursor(bytes.fromhex(request.query.get("first_key", "")).decode(), revision, limit)
            stored, next_cursor = await self._store.read_snapshot_page(cursor)
        except ValueError as error:
            raise UsageError(f"first_key is not UTF-8 text in hexadecimal: {error}") from None
        except CompactedRevisionError:
            raise NotFoundError(f"the store has compacted revision {revision}") from None
        if any(record.key == PLACEMENT_KEY for record in stored):
            await self._catalog.check_rollback()  # Outdated records would get the current date.
        records = {record.key: record.value for record in stored if not record.key.startswith(REQUEST_PREFIX)}
        # The first write after a recovery from one disk renames the placement.
        revision = next(
            (record.revision - 1 for record in stored if record.key == UNCONFIRMED_PLACEMENT_KEY),
            max((record.revision for record in stored), default=0),
        )
        return create_response(
            BackupPage(self._cluster_id, created_at, records, revision=revision, next_cursor=next_cursor)
        )

    async def _import_records(self, request: web.Request) -> web.Response:
        """A value of nil deletes its key. With `restore_id`, RESTORE_ID_KEY must have that value."""
        records = await read_message(request, dict[str, bytes | None], 2 * MAX_TRANSACTION_BYTES)
        puts = {key: value for key, value in records.items() if value is not None}
        guard = get_request_guard()
        expected_revisions = {PLACEMENT_KEY: ABSENT, **await self._check_restore_id(request)}
        if not await guard.commit(Transaction(expected_revisions, puts, records.keys() - puts.keys())):
            await self._check_restore_id(request)
            placement = await self._store.get(PLACEMENT_KEY)
            if not (placement and placement.value == puts.get(PLACEMENT_KEY)):  # Otherwise it is a retry.
                raise ConflictError("the catalog got a placement during the restore")
            await guard.commit(Transaction())
        return create_response()

    async def _check_restore_id(self, request: web.Request) -> dict[str, int]:
        """Return the revisions to expect, or raise ConflictError if another restore has begun."""
        if (restore_id := request.query.get("restore_id")) is None:
            return {}
        record = await self._store.get(RESTORE_ID_KEY)
        if record is None or record.value != restore_id.encode():
            raise ConflictError("another `pinch metadata restore` has begun meanwhile, and replaces this one")
        return {RESTORE_ID_KEY: record.revision}

    async def _release_collection_hold(self, request: web.Request) -> web.Response:
        await get_request_guard().commit(Transaction(deletes=[COLLECTION_HOLD_KEY]))
        logger.info("allowed garbage collection", extra={"requester": get_claims(request).subject})
        return create_response()
