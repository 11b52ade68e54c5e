"""Verifies the response to a range request, in whichever process owns the connection.

This is the only path from the network to a reader: a block is written once the block table matches the
manifest's chunk digest and the block matches the table.
"""

import contextlib
from collections.abc import Callable

import msgspec

from pinch.common.transport.connection import Connection, Head, ResponseError
from pinch.common.transport.protocol_version import parse_mismatch
from pinch.model.chunk_request import (
    ACCEPTS_CACHES,
    ACCEPTS_PEERS,
    REDIRECT_STATUS,
    RangeRequest,
    Redirect,
)
from pinch.model.digest import (
    BLOCK_BYTES,
    DIGEST_BYTES,
    ChunkReference,
    count_blocks,
    hash_block,
    hash_block_table,
)

MAX_ERROR_BYTES = 4096
# Retrying the same node does not change these answers.
FINAL_STATUSES = (400, 401, 403, 404)


class Outcome(msgspec.Struct, tag=True, array_like=True, gc=False):
    """How one request ended."""

    status: int = 0
    error: str | None = None
    is_transient: bool = False
    redirect: Redirect | None = None
    local_host: str = ""
    delivered_bytes: int = 0  # By this request.
    written_indexes: list[int] = []  # By any request of the destination, since its previous outcome.
    block_table: bytes = b""  # Verified, or empty.


class Destination:
    """The blocks that overlapping requests of one transfer may write. Each is written once."""

    def __init__(
        self, chunk: ChunkReference, missing_indexes: set[int], write_block: Callable[[int, memoryview], None]
    ) -> None:
        self.chunk = chunk
        self.missing_indexes = missing_indexes
        self.write_block = write_block
        self.unreported_indexes: list[int] = []
        self.block_table = b""

    def send_request(
        self,
        connection: Connection,
        request: RangeRequest,
        token: str,
        headers: str,
        on_outcome: Callable[[Outcome], None],
    ) -> None:
        response = RangeResponse(self, connection, request, on_outcome)
        connection.send("GET", request.format_target(), token, None, response, headers)
        if not request.is_prefetch:
            connection.flush()

    def cancel(self, on_cancel: Callable[[], None]) -> None:
        """Call `on_cancel` once no further block can be written."""
        self.missing_indexes.clear()
        on_cancel()

    def close(self) -> None:
        """Every request has had its outcome."""


class RangeResponse:
    def __init__(
        self,
        destination: Destination,
        connection: Connection,
        request: RangeRequest,
        on_outcome: Callable[[Outcome], None],
    ) -> None:
        self._destination = destination
        self._connection = connection
        self._request = request
        self._on_outcome = on_outcome
        self._outcome = Outcome()
        self._index = request.first_block
        self._table = b""

    def start(self, head: Head) -> int:
        size, request, length = self._destination.chunk.size, self._request, head.length
        table_bytes = count_blocks(size) * DIGEST_BYTES
        data_bytes = min(request.block_count * BLOCK_BYTES, size - request.first_block * BLOCK_BYTES)
        self._outcome.status = status = head.status
        if status == 200 and length == table_bytes + data_bytes:
            return table_bytes
        if length > table_bytes + data_bytes + MAX_ERROR_BYTES:
            raise ResponseError(f"response has {length} bytes, more than the requested range")
        self._outcome.error = (
            f"response has {length} bytes, not {table_bytes + data_bytes}"
            if status == 200
            else f"status {status}"
        )
        self._outcome.is_transient = status != 200 and status not in FINAL_STATUSES
        return BLOCK_BYTES

    def receive(self, part: memoryview) -> int:
        destination, outcome, index = self._destination, self._outcome, self._index
        if outcome.error is not None:
            if outcome.status != 200 and len(part) < BLOCK_BYTES:
                self._receive_message(part)
        elif not self._table:
            self._table = bytes(part)
            if hash_block_table(destination.chunk.size, part) == destination.chunk.digest:
                destination.block_table = self._table
            else:
                outcome.error = "block table does not match the chunk digest"
        else:
            self._index += 1
            if index in destination.missing_indexes:
                if hash_block(part) == get_block_digest(self._table, index):
                    destination.missing_indexes.remove(index)
                    destination.write_block(index, part)
                    destination.unreported_indexes.append(index)
                    outcome.delivered_bytes += len(part)
                else:
                    outcome.error = f"block {index} does not match its digest"
        return BLOCK_BYTES

    def _receive_message(self, body: memoryview) -> None:
        outcome = self._outcome
        if outcome.status == REDIRECT_STATUS and self._request.sharing & (ACCEPTS_PEERS | ACCEPTS_CACHES):
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                outcome.redirect, outcome.error = msgspec.msgpack.decode(body, type=Redirect), None
                outcome.local_host = self._connection.local_host
        else:
            message = bytes(body[:200]).decode(errors="replace")
            outcome.error = parse_mismatch(outcome.status, message) or f"{outcome.error}: {message}"

    def finish(self) -> None:
        destination, outcome = self._destination, self._outcome
        outcome.written_indexes, destination.unreported_indexes = destination.unreported_indexes, []
        outcome.block_table = destination.block_table
        self._on_outcome(outcome)

    def fail(self, reason: str) -> None:
        if self._outcome.error is None:
            self._outcome.error, self._outcome.is_transient = reason, True
        self.finish()


def get_block_digest(block_table: bytes, block_index: int) -> bytes:
    return block_table[block_index * DIGEST_BYTES : (block_index + 1) * DIGEST_BYTES]
