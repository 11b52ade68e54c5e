"""Records in etcd: checksummed values, and retries that apply a transaction at most once.

etcd drops a proposal that was forwarded to a failed leader, and reports that only after 6 seconds. So a
transaction is sent again after a short timeout, which is safe because it also compares and writes a
*receipt*: a key that one commit at a time owns, holding that commit's token and outcome. A duplicate
fails the comparison and reads the outcome from the receipt.

etcd's own linearizable reads can be stale after a process pause (3.4.20 to 3.4.41, and early 3.5 and 3.6).
So a read waits for a *barrier*, a log entry that changes nothing, and then reads the local copy.
A peer confirms each outcome (see `confirmation`) and each page that is read (see `read_confirmation`).
"""

import asyncio
import contextlib
import itertools
import logging
import os
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec

from pinch.common.errors import UnavailableError
from pinch.common.transport.timeouts import scale_timeout
from pinch.server.metadata.batching import Batcher
from pinch.server.metadata.store.gateway import (
    LONG_TIMEOUT_SECONDS,
    EtcdGateway,
    Header,
    MessageTooLargeError,
)
from pinch.server.metadata.store.interface import (
    ABSENT,
    CompactedRevisionError,
    Cursor,
    Record,
    Transaction,
    get_key_range,
)

FORMAT_VERSION = 1
OPERATION_TIMEOUT_SECONDS = 5.0
FIRST_ATTEMPT_TIMEOUT_SECONDS = 1.0
MAX_CONCURRENT_COMMITS = 64
MAX_BATCH_KEY_COUNT = 512

_INTERNAL_PREFIX = b"\xff"  # Outside every range that get_key_range returns.
_RECEIPT_PREFIX = _INTERNAL_PREFIX + b"receipts/"
_BARRIER_REQUEST = {"key": _INTERNAL_PREFIX}  # Deletes a key that never exists.
_VALUE_HEADER_BYTES = 5
_PAGE_SIZE = 8192  # For each page, etcd walks the index of all remaining keys.
_FIRST_PAGE_SIZE = 512
_PAGE_BYTES = 2 << 20
# A full scan reads these ranges in turn, to shorten those walks: earlier releases left all tasks' records.
_SCAN_BOUNDARIES = [b"\0", *(b"tasks/%x" % digit for digit in range(1, 16)), b"\0"]

T = TypeVar("T")

logger = logging.getLogger(__name__)


class CorruptRecordError(UnavailableError):
    """This member's copy of a record fails its checksum. etcd's database has none of its own."""


class _KeyValue(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class RecordPage(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    kvs: list[_KeyValue] = []
    more: bool = False


PageReader = Callable[[dict[str, Any]], Awaitable[RecordPage]]
PageConfirmer = Callable[
    [str, dict[str, Any], int, Callable[[], Awaitable[RecordPage]]], Awaitable[RecordPage]
]


class _BarrierResponse(msgspec.Struct):
    header: Header


class _NestedResponse(msgspec.Struct):
    succeeded: bool = False
    responses: list["_OperationResponse"] = []


class _OperationResponse(msgspec.Struct):
    response_range: RecordPage = msgspec.field(default_factory=RecordPage)
    response_txn: _NestedResponse = msgspec.field(default_factory=_NestedResponse)


class _TransactionResponse(msgspec.Struct):
    header: Header
    responses: list[_OperationResponse]
    succeeded: bool = False


@dataclass
class _Receipt:
    key: bytes
    revision: int = ABSENT


class RecordClient:
    def __init__(
        self,
        gateway: EtcdGateway,
        member_name: str,
        get_incarnation: Callable[[], str],
        confirm_outcome: Callable[[str, bytes, int], Awaitable[None]] | None = None,
        confirm_page: PageConfirmer | None = None,
    ) -> None:
        """get_incarnation identifies the serving etcd process, or raises UnavailableError if none serves.

        confirm_outcome gets the incarnation, the receipt's key and the revision of each transaction.
        confirm_page is ReadConfirmer.confirm_page.
        """
        self._confirm_outcome = confirm_outcome
        self._confirm_page = confirm_page
        self._get_incarnation = get_incarnation
        self._gateway = gateway
        self._key_reads = Batcher(self._read_keys, MAX_BATCH_KEY_COUNT, interval_seconds=0)
        self._barrier_lock = asyncio.Lock()
        self._last_started_barrier = self._last_applied_barrier = 0
        self._barrier_revision = 0  # This member's, when it applied the last barrier.
        self._free_receipts: asyncio.LifoQueue[_Receipt] = asyncio.LifoQueue()
        for index in range(MAX_CONCURRENT_COMMITS):
            key = _RECEIPT_PREFIX + f"{member_name}/{index}".encode()
            self._free_receipts.put_nowait(_Receipt(key))

    async def read_key(self, key: str) -> Record | None:
        """Read linearizably. Concurrent calls share one request, which costs far more than a key."""
        async with _limit_duration():
            return await self._key_reads.submit_item(key)

    async def read_range(self, start: bytes, end: bytes) -> list[Record]:
        """Read the keys in [start, end) linearizably."""
        if end == b"\0":  # The range holds only the empty key, but etcd would take it for "all keys".
            return []
        read_page = await self._create_page_reader()
        return [
            Record(key.decode(), value, revision)
            async for key, value, revision in _iterate_range(read_page, start or b"\0", end, is_snapshot=True)
        ]

    async def read_snapshot_page(self, cursor: Cursor) -> tuple[list[Record], Cursor | None]:
        """Implement KeyValueStore.read_snapshot_page."""
        start, end = get_key_range("", cursor.first_key)
        request = _create_range_request(start or b"\0", end)
        if cursor.revision:
            request |= {"revision": cursor.revision, "limit": min(max(cursor.limit, 1), _PAGE_SIZE)}
        page = await _read_next_page(await self._create_page_reader(cursor.revision), request)
        following = Cursor(request["key"].decode(), page.header.revision, request["limit"])
        return _decode_records(page), following if page.more else None

    async def _read_keys(self, keys: list[str]) -> list[Record | None]:
        first, *others = sorted({key.encode() for key in keys})
        request = _create_range_request(first, first + b"\0") | ({"other_keys": others} if others else {})
        try:
            page = await (await self._create_page_reader())(request)
        except MessageTooLargeError:
            if not others:
                raise
            middle = len(keys) // 2
            return await self._read_keys(keys[:middle]) + await self._read_keys(keys[middle:])
        records = {record.key: record for record in _decode_records(page)}
        return list(map(records.get, keys))

    async def _create_page_reader(self, revision: int = 0) -> PageReader:
        """Its pages have every write that precedes this call or, unless that is 0, `revision`."""
        async with _limit_duration():
            barrier_revision = await self._wait_for_barrier()

        async def read_page(request: dict[str, Any]) -> RecordPage:
            async def read_own_page() -> RecordPage:
                page = await request_page(self._call_with_retries, request)
                page.header.revision = request.get("revision", page.header.revision)  # etcd gives the latest.
                return page

            async with _limit_duration():
                if self._confirm_page is None:
                    return await read_own_page()
                incarnation, min_revision = self._get_incarnation(), revision or barrier_revision
                page = await self._confirm_page(incarnation, request, min_revision, read_own_page)
                if self._get_incarnation() != incarnation:
                    raise UnavailableError("etcd has restarted during the read")
                return page

        return read_page

    async def apply_transaction(
        self, expected_revisions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Collection[str]
    ) -> bool:
        request = _create_transaction(Transaction(expected_revisions, puts, deletes))
        return (await self._apply_operations(request["compare"], lambda key: request["success"])).succeeded

    async def apply_batch(self, transactions: Sequence[Transaction]) -> list[bool]:
        """etcd evaluates the comparisons of all nested transactions before it applies any."""

        def create_operations(receipt_key: bytes) -> list[dict[str, Any]]:
            """Each failure leaves a key below the receipt, so that a peer can confirm every outcome."""
            failures = (_create_put(b"%s/%d" % (receipt_key, index), b"") for index in itertools.count())
            return [
                {"request_txn": _create_transaction(item) | {"failure": [next(failures)]}}
                for item in transactions
            ]

        responses = (await self._apply_operations([], create_operations)).responses
        return [item.response_txn.succeeded for item in responses] or [False] * len(transactions)

    async def commit_barrier(self) -> int:
        """Commit a barrier, whether or not this member serves. Returns a log index at or after it."""
        await self._gateway.call("kv/deleterange", _BARRIER_REQUEST, dict)
        return (await self._gateway.get_status()).applied_index

    async def rename_record(self, key: str, new_key: str) -> None:
        """Rename key, if it exists. Only for a member that is the only voter, and does not serve yet."""
        response = await self._gateway.call("kv/range", {"key": key.encode()}, RecordPage)
        for item in response.kvs:
            put = _create_put(new_key.encode(), _decode_value(item))
            await self._gateway.call(
                "kv/txn", {"success": [put, {"request_delete_range": {"key": item.key}}]}, dict
            )

    async def has_transaction(self, revision: int, renamed_keys: Collection[str]) -> bool | None:
        """Return whether this member's copy has the write of `revision`, or None if that is compacted.

        Every write has a receipt, except rename_record's, whose new keys are renamed_keys. Needs no quorum.
        """
        options = dict.fromkeys(("revision", "min_mod_revision", "max_mod_revision"), str(revision))
        receipts = {"key": _RECEIPT_PREFIX, "range_end": _RECEIPT_PREFIX + b"\xff"}
        for keys in (receipts, *({"key": key.encode()} for key in renamed_keys)):
            request = {**keys, **options, "serializable": True, "keys_only": True}
            try:
                if (await self._gateway.call("kv/range", request, RecordPage, LONG_TIMEOUT_SECONDS)).kvs:
                    return True
            except UnavailableError as error:
                if "has been compacted" in str(error):
                    return None
                raise
        return False

    async def verify_records(self) -> None:
        """Raise CorruptRecordError if any of this member's records fails its checksum. Needs no quorum."""
        async for _ in self.iterate_records():
            pass

    async def iterate_records(self, revision: int = 0) -> AsyncIterator[tuple[bytes, bytes, int]]:
        """Yield each key of this member's copy with its verified value and its revision. Needs no quorum.

        With revision 0, each page is read at the latest revision.
        """

        async def read_page(request: dict[str, Any]) -> RecordPage:
            request = request | {"revision": str(revision)}
            return await self._gateway.call("kv/range", request, RecordPage, LONG_TIMEOUT_SECONDS)

        for start, end in itertools.pairwise(_SCAN_BOUNDARIES):
            async for item in _iterate_range(read_page, start, end, is_snapshot=False):
                yield item

    async def _wait_for_barrier(self) -> int:
        """Return this member's revision at a barrier sent after this call. Concurrent reads share one."""
        last_earlier_barrier = self._last_started_barrier
        async with self._barrier_lock:
            if self._last_applied_barrier <= last_earlier_barrier:
                self._last_started_barrier += 1
                response = await self._call_with_retries("kv/deleterange", _BARRIER_REQUEST, _BarrierResponse)
                self._barrier_revision = response.header.revision
                self._last_applied_barrier = self._last_started_barrier
            return self._barrier_revision

    async def _apply_operations(
        self, comparisons: list[dict[str, Any]], create_operations: Callable[[bytes], list[dict[str, Any]]]
    ) -> _NestedResponse:
        """create_operations gets the receipt's key."""
        async with _limit_duration():
            receipt = await self._free_receipts.get()
            try:
                result = await self._apply_once(receipt, comparisons, create_operations(receipt.key))
                if self._confirm_outcome:
                    await self._confirm_outcome(self._get_incarnation(), receipt.key, receipt.revision)
                return result
            finally:
                self._free_receipts.put_nowait(receipt)

    async def _apply_once(
        self, receipt: _Receipt, comparisons: list[dict[str, Any]], operations: list[dict[str, Any]]
    ) -> _NestedResponse:
        """A result that is read from the receipt lacks the responses of `operations`."""
        token = os.urandom(12)
        outcomes = {True: token + b"\1", False: token + b"\0"}
        transaction = {
            "compare": comparisons,
            "success": [*operations, _create_put(receipt.key, outcomes[True])],
            "failure": [_create_put(receipt.key, outcomes[False])],
        }
        while True:
            request = {
                "compare": [_create_comparison(receipt.key, receipt.revision)],
                "success": [{"request_txn": transaction}],
                "failure": [{"request_range": {"key": receipt.key}}],
            }
            response = await self._call_with_retries("kv/txn", request, _TransactionResponse)
            if response.succeeded:
                receipt.revision = response.header.revision
                result = response.responses[0].response_txn
                return _NestedResponse(result.succeeded, result.responses[:-1])  # The last is the receipt's.
            stored = response.responses[0].response_range.kvs
            receipt.revision = stored[0].mod_revision if stored else ABSENT
            if stored and (outcome := _decode_value(stored[0])).startswith(token):
                return _NestedResponse(outcome == outcomes[True])
            # An earlier process or a commit that timed out wrote the receipt. No attempt of this one applied.

    async def _call_with_retries(self, method: str, request: dict[str, Any], response_type: type[T]) -> T:
        attempt_seconds = FIRST_ATTEMPT_TIMEOUT_SECONDS
        while True:
            incarnation = self._get_incarnation()
            try:
                response = await self._gateway.call(method, request, response_type, attempt_seconds)
            except (MessageTooLargeError, CompactedRevisionError):
                raise
            except UnavailableError as error:
                logger.debug("retrying: %s", error)
                if isinstance(error.__cause__, TimeoutError):
                    attempt_seconds *= 1.5  # A slow disk must not fail every attempt.
                else:
                    await asyncio.sleep(0.05)
            else:
                # A later process may be a cluster's only voter, whose commits are on one disk.
                if self._get_incarnation() == incarnation:
                    return response


async def request_page(
    call: Callable[[str, dict[str, Any], type[Any]], Awaitable[Any]], request: dict[str, Any]
) -> RecordPage:
    """Send etcd's range `request`. The page also has the records of its `other_keys`, at one revision."""
    request = dict(request)
    if not (other_keys := request.pop("other_keys", None)):
        page: RecordPage = await call("kv/range", request, RecordPage)
        return page
    ranges = [request, *(request | {"key": key, "range_end": b""} for key in other_keys)]
    transaction = {"success": [{"request_range": item} for item in ranges]}  # It bypasses the log.
    response: _TransactionResponse = await call("kv/txn", transaction, _TransactionResponse)
    return RecordPage(response.header, [kv for item in response.responses for kv in item.response_range.kvs])


def _create_range_request(start: bytes, end: bytes) -> dict[str, Any]:
    return {"key": start, "range_end": end, "serializable": True, "limit": min(_FIRST_PAGE_SIZE, _PAGE_SIZE)}


def _decode_records(page: RecordPage) -> list[Record]:
    values = [_decode_value(item) for item in page.kvs]  # The checksum covers the key.
    return [
        Record(item.key.decode(), value, item.mod_revision)
        for item, value in zip(page.kvs, values, strict=True)
    ]


async def _read_next_page(read_page: PageReader, request: dict[str, Any]) -> RecordPage:
    """Advance `request` to the following page. etcd limits only the count, so that follows the last size."""
    while True:
        try:
            page = await read_page(request)
            break
        except MessageTooLargeError:
            request["limit"] //= 2
            if not request["limit"]:  # etcd would take 0 for "no limit".
                raise
    if page.more:
        size_bytes = sum(len(item.key) + len(item.value) for item in page.kvs)
        request["key"] = page.kvs[-1].key + b"\0"
        request["limit"] = min(len(page.kvs) * _PAGE_BYTES // size_bytes + 1, _PAGE_SIZE)
    return page


async def _iterate_range(
    read_page: PageReader, start: bytes, end: bytes, is_snapshot: bool
) -> AsyncIterator[tuple[bytes, bytes, int]]:
    """Yield each key with its verified value and its revision, from this member's copy.

    With is_snapshot, all pages are read at the first one's revision, which compaction may remove.
    """
    request = _create_range_request(start, end)
    while True:
        response = await _read_next_page(read_page, request)
        for item in response.kvs:
            yield item.key, _decode_value(item), item.mod_revision
        if not response.more:
            return
        if is_snapshot:
            request.setdefault("revision", response.header.revision)


@contextlib.asynccontextmanager
async def _limit_duration() -> AsyncIterator[None]:
    timeout_seconds = scale_timeout(OPERATION_TIMEOUT_SECONDS)
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except TimeoutError as error:
        raise UnavailableError(f"no quorum of metadata replicas answered in {timeout_seconds:g} s") from error


def _create_transaction(transaction: Transaction) -> dict[str, list[dict[str, Any]]]:
    expected_revisions, puts, deletes = transaction
    return {
        "compare": [_create_comparison(key.encode(), value) for key, value in expected_revisions.items()],
        "success": [
            *(_create_put(key.encode(), value) for key, value in puts.items()),
            *({"request_delete_range": {"key": key.encode()}} for key in deletes),
        ],
    }


def _create_comparison(key: bytes, revision: int) -> dict[str, Any]:
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": str(revision)}


def _create_put(key: bytes, value: bytes) -> dict[str, Any]:
    return {"request_put": {"key": key, "value": _create_value_header(key, value) + value}}


def _create_value_header(key: bytes, value: bytes) -> bytes:
    return bytes([FORMAT_VERSION]) + zlib.crc32(value, zlib.crc32(key)).to_bytes(4, "little")


def verify_page(page: RecordPage) -> None:
    """Raise CorruptRecordError if a record fails its checksum."""
    for item in page.kvs:
        _decode_value(item)


def _decode_value(item: _KeyValue) -> bytes:
    header, value = item.value[:_VALUE_HEADER_BYTES], item.value[_VALUE_HEADER_BYTES:]
    if header != (expected := _create_value_header(item.key, value)):
        raise CorruptRecordError(f"record {item.key!r} has header {header.hex()}, expected {expected.hex()}")
    return value
