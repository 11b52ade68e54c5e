"""Confirms the outcome of each transaction on a second member.

Each etcd member evaluates a transaction's comparisons on its own database, in which no checksum covers a
record's revision. One damaged database can therefore apply a write that the other two refuse, or the reverse.
The receipts show which branches a member took, so an outcome counts only once a peer has equal receipts.
"""

import asyncio
import hashlib
import logging
from collections.abc import Callable
from typing import Any

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.transport.timeouts import scale_timeout
from pinch.server.metadata.store.gateway import LONG_TIMEOUT_SECONDS, EtcdGateway
from pinch.server.metadata.store.peers import ConfirmOutcome, PeerClient
from pinch.server.metadata.store.records import OPERATION_TIMEOUT_SECONDS, CorruptRecordError, RecordClient
from pinch.server.metadata.store.settings import MemberSettings

MAX_PEER_REQUEST_COUNT = 16  # In flight to one peer, which may be silent.
RETRY_SECONDS = 0.05
MISSING_REVISION = b""  # The digest of a member that has applied the log, but has a lower revision.

logger = logging.getLogger(__name__)


class _ReceiptRecord(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""


class _Receipts(msgspec.Struct):
    kvs: list[_ReceiptRecord] = []


class OutcomeConfirmer:
    def __init__(
        self,
        settings: MemberSettings,
        peers: PeerClient,
        gateway: EtcdGateway,
        report_corruption: Callable[[str, CorruptRecordError], None],
    ) -> None:
        """report_corruption gets the incarnation in which both peers have contradicted this member."""
        self.dispute_count = 0  # Contradictions that await the third member's verdict.
        self._settings = settings
        self._peers = peers
        self._gateway = gateway
        self._report_corruption = report_corruption
        self._semaphores = {name: asyncio.Semaphore(MAX_PEER_REQUEST_COUNT) for name in settings.peer_names}
        self._tasks: set[asyncio.Task[Any]] = set()

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    async def confirm_outcome(self, incarnation: str, receipt_key: bytes, revision: int) -> None:
        """Return once a peer has this member's outcome. Both are asked, so that a damaged one notices."""
        digest = await self._hash_receipts(receipt_key, revision)
        await self._compare_with_peers(incarnation, ConfirmOutcome(receipt_key, revision, digest), digest)

    async def handle_request(self, incarnation: str, request: ConfirmOutcome) -> bytes:
        """Return this member's digest. If the sender's differs, serve nothing until the third has decided."""
        digest = await self._hash_receipts(request.receipt_key, request.revision)
        if request.digest not in (None, digest):
            self.dispute_count += 1
            query = ConfirmOutcome(request.receipt_key, request.revision)
            task = asyncio.create_task(self._settle_dispute(incarnation, query, digest))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)
        return digest

    async def _settle_dispute(self, incarnation: str, query: ConfirmOutcome, digest: bytes) -> None:
        """Without the third member's answer, the sender has not acknowledged the transaction either."""
        try:
            async with asyncio.timeout(scale_timeout(OPERATION_TIMEOUT_SECONDS)):
                await self._compare_with_peers(incarnation, query, digest)
        except (PinchError, TimeoutError) as error:
            logger.warning("a peer has another outcome at revision %d: %r", query.revision, error)
        finally:
            self.dispute_count -= 1

    async def _compare_with_peers(self, incarnation: str, request: ConfirmOutcome, digest: bytes) -> None:
        tasks = [asyncio.create_task(self._fetch_digest(name, request)) for name in self._settings.peer_names]
        other_digests: list[bytes] = []
        try:
            for result in asyncio.as_completed(tasks):
                other_digest = await result
                if other_digest == digest:
                    return
                other_digests.append(other_digest)
        finally:
            for task in tasks:
                task.cancel()
        message = f"no peer has this replica's outcome of the transaction at revision {request.revision}"
        if len(set(other_digests)) == 1:
            self._report_corruption(incarnation, CorruptRecordError(message))
        raise UnavailableError(message)

    async def _fetch_digest(self, name: str, request: ConfirmOutcome) -> bytes:
        """Retry until the peer answers. A request that was sent outlives a cancellation."""

        async def send_request() -> bytes | PinchError:
            try:
                return await self._peers.send_request(name, request, bytes)
            except PinchError as error:
                return error
            finally:
                self._semaphores[name].release()

        while True:
            await self._semaphores[name].acquire()
            self._tasks.add(task := asyncio.create_task(send_request()))
            task.add_done_callback(self._tasks.discard)
            if isinstance(result := await asyncio.shield(task), bytes):
                return result
            await asyncio.sleep(RETRY_SECONDS)

    async def _hash_receipts(self, receipt_key: bytes, revision: int) -> bytes:
        """Hash what the transaction at `revision` has written to receipt_key and below it."""
        request = {
            "key": receipt_key,
            "range_end": receipt_key + b"0",  # "0" follows "/".
            "revision": str(revision),
            "min_mod_revision": str(revision),
            "serializable": True,
        }
        for is_current in (False, True):
            if is_current:
                await RecordClient(self._gateway, self._settings.name, str).commit_barrier()
            try:
                response = await self._gateway.call("kv/range", request, _Receipts, LONG_TIMEOUT_SECONDS)
            except UnavailableError as error:
                if "future revision" not in str(error):
                    raise
            else:
                return hashlib.sha256(msgspec.msgpack.encode(response)).digest()
        return MISSING_REVISION
