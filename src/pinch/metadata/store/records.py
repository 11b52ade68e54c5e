"""Records in etcd: checksummed values, and retries that apply a transaction at most once.

etcd drops a proposal that was forwarded to a failed leader, and reports that only after 6 seconds. So a
transaction is sent again after a short timeout, which is safe because it also compares and writes a
*receipt*: a key that one commit at a time owns, holding that commit's token and outcome. A duplicate
fails the comparison and reads the outcome from the receipt.
"""

import asyncio
import os
import time
import zlib
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec

from pinch.errors import UnavailableError
from pinch.metadata.store.gateway import EtcdGateway, Header
from pinch.metadata.store.interface import ABSENT, Record

FORMAT_VERSION = 1
OPERATION_TIMEOUT_SECONDS = 5.0
FIRST_ATTEMPT_TIMEOUT_SECONDS = 1.0
MAX_CONCURRENT_COMMITS = 64

_INTERNAL_PREFIX = b"\xff"  # Outside every range that get_key_range returns.
_VALUE_HEADER_BYTES = 5
_VERIFICATION_PAGE_SIZE = 256

T = TypeVar("T")


class CorruptRecordError(UnavailableError):
    """This member's copy of a record fails its checksum. etcd's database has none of its own."""


class _KeyValue(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class _RangeResponse(msgspec.Struct):
    kvs: list[_KeyValue] = []
    more: bool = False


class _NestedResponse(msgspec.Struct):
    succeeded: bool = False


class _OperationResponse(msgspec.Struct):
    response_range: _RangeResponse = msgspec.field(default_factory=_RangeResponse)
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
    def __init__(self, gateway: EtcdGateway, member_name: str, get_incarnation: Callable[[], str]) -> None:
        """get_incarnation identifies the serving etcd process, or raises UnavailableError if none serves."""
        self._get_incarnation = get_incarnation
        self._gateway = gateway
        self._free_receipts: asyncio.LifoQueue[_Receipt] = asyncio.LifoQueue()
        for index in range(MAX_CONCURRENT_COMMITS):
            key = _INTERNAL_PREFIX + f"receipts/{member_name}/{index}".encode()
            self._free_receipts.put_nowait(_Receipt(key))

    async def read_range(self, start: bytes, end: bytes) -> list[Record]:
        """Read the keys in [start, end) linearizably."""
        deadline = time.monotonic() + OPERATION_TIMEOUT_SECONDS
        request = {"key": start or b"\0", "range_end": end}
        response = await self._call_with_retries("kv/range", request, _RangeResponse, deadline)
        values = [_decode_value(item) for item in response.kvs]
        return [
            Record(item.key.decode(), value, item.mod_revision)
            for item, value in zip(response.kvs, values, strict=True)
        ]

    async def apply_transaction(
        self, expected_revisions: Mapping[str, int], puts: Mapping[str, bytes], deletes: Collection[str]
    ) -> bool:
        deadline = time.monotonic() + OPERATION_TIMEOUT_SECONDS
        comparisons = [_create_comparison(key.encode(), value) for key, value in expected_revisions.items()]
        operations = [_create_put(key.encode(), value) for key, value in puts.items()]
        operations += [{"request_delete_range": {"key": key.encode()}} for key in deletes]
        try:
            async with asyncio.timeout(OPERATION_TIMEOUT_SECONDS):
                receipt = await self._free_receipts.get()
        except TimeoutError as error:
            raise UnavailableError(f"{MAX_CONCURRENT_COMMITS} commits are waiting for etcd") from error
        try:
            return await self._apply_once(receipt, comparisons, operations, deadline)
        finally:
            self._free_receipts.put_nowait(receipt)

    async def commit_barrier(self) -> int:
        """Commit a write, and return a log index that is at least its own."""
        await self._gateway.call("kv/put", _create_put(_INTERNAL_PREFIX, b"")["request_put"], dict)
        return (await self._gateway.get_status()).applied_index

    async def verify_records(self) -> None:
        """Raise CorruptRecordError if any of this member's records fails its checksum. Needs no quorum."""
        request = {"key": b"\0", "range_end": b"\0", "serializable": True, "limit": _VERIFICATION_PAGE_SIZE}
        while True:
            response = await self._gateway.call("kv/range", request, _RangeResponse, timeout_seconds=30)
            for item in response.kvs:
                _decode_value(item)
            if not response.more:
                return
            request["key"] = response.kvs[-1].key + b"\0"

    async def _apply_once(
        self,
        receipt: _Receipt,
        comparisons: list[dict[str, Any]],
        operations: list[dict[str, Any]],
        deadline: float,
    ) -> bool:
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
            response = await self._call_with_retries("kv/txn", request, _TransactionResponse, deadline)
            if response.succeeded:
                receipt.revision = response.header.revision
                return response.responses[0].response_txn.succeeded
            stored = response.responses[0].response_range.kvs
            receipt.revision = stored[0].mod_revision if stored else ABSENT
            if stored and (outcome := _decode_value(stored[0])).startswith(token):
                return outcome == outcomes[True]
            # An earlier process or a commit that timed out wrote the receipt. No attempt of this one applied.

    async def _call_with_retries(
        self, method: str, request: dict[str, Any], response_type: type[T], deadline: float
    ) -> T:
        attempt_seconds = FIRST_ATTEMPT_TIMEOUT_SECONDS
        while True:
            incarnation = self._get_incarnation()
            timeout_seconds = max(0.05, min(attempt_seconds, deadline - time.monotonic()))
            try:
                response = await self._gateway.call(method, request, response_type, timeout_seconds)
            except UnavailableError as error:
                if time.monotonic() >= deadline:
                    raise UnavailableError(
                        f"no quorum of metadata replicas answered in {OPERATION_TIMEOUT_SECONDS:g} s: {error}"
                    ) from error
                if isinstance(error.__cause__, TimeoutError):
                    attempt_seconds *= 1.5  # A slow disk must not fail every attempt.
                else:
                    await asyncio.sleep(0.05)
            else:
                # A later process may be a cluster's only voter, whose commits are on one disk.
                if self._get_incarnation() == incarnation:
                    return response


def _create_comparison(key: bytes, revision: int) -> dict[str, Any]:
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": str(revision)}


def _create_put(key: bytes, value: bytes) -> dict[str, Any]:
    return {"request_put": {"key": key, "value": _create_value_header(key, value) + value}}


def _create_value_header(key: bytes, value: bytes) -> bytes:
    return bytes([FORMAT_VERSION]) + zlib.crc32(value, zlib.crc32(key)).to_bytes(4, "little")


def _decode_value(item: _KeyValue) -> bytes:
    header, value = item.value[:_VALUE_HEADER_BYTES], item.value[_VALUE_HEADER_BYTES:]
    if header != (expected := _create_value_header(item.key, value)):
        raise CorruptRecordError(f"record {item.key!r} has header {header.hex()}, expected {expected.hex()}")
    return value
