"""Verifies the response to a range request, in whichever process owns the connection.

This is the only path from the network to a reader. Bytes are received into memory that no reader can see,
and a block is reported once the block table matches the manifest's chunk digest and the block matches the
table. A reported block is never written again.
"""

import contextlib
from collections.abc import Callable

import msgspec

from pinch.common.transport.connection import DISCARD_BUFFER, Connection, Head, ResponseError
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
    verified_stop: int = 0  # The destination's blocks before this index are verified, by any request.
    block_table: bytes = b""  # Verified, or empty.
    load_percent: int = 0  # Of the node that has answered.


class Destination:
    """The memory of adjacent blocks, which overlapping requests of one transfer fill in ascending order."""

    def __init__(
        self,
        chunk: ChunkReference,
        indexes: range,
        views: list[memoryview],
        on_progress: Callable[[int, bytes], None] = lambda verified_stop, block_table: None,
    ) -> None:
        """`views` cover the blocks in order. `on_progress` gets `verified_stop` and the block table."""
        self.chunk = chunk
        self.verified_stop = indexes.start
        self.stop = indexes.stop
        self.on_progress = on_progress
        self.block_table = b""
        # Only this response writes unverified bytes here. A hedge copies each block once it is verified.
        self.direct_writer: RangeResponse | None = None
        self._views = views
        self._start_offset = indexes.start * BLOCK_BYTES

    def get_view(self, offset: int) -> memoryview:
        """Return the memory from the chunk's byte at `offset` to the end of its view."""
        start = offset - self._start_offset
        for view in self._views:
            if 0 <= start < len(view):
                return view[start:]
            start -= len(view)
        raise IndexError(f"offset {offset} is outside the destination")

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
        self.stop = 0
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
        self.is_deferrable = request.is_prefetch
        self._outcome = Outcome()
        self._offset = request.first_block * BLOCK_BYTES  # In the chunk, of the next byte after the table.
        self._prefix = bytearray()  # The block table, or the body of an error.
        self._missing_prefix_bytes = 0
        self._hedge_buffer: memoryview | None = None

    def start(self, head: Head) -> None:
        size, request, length = self._destination.chunk.size, self._request, head.length
        table_bytes = count_blocks(size) * DIGEST_BYTES
        data_bytes = min(request.block_count * BLOCK_BYTES, size - request.first_block * BLOCK_BYTES)
        self._outcome.status = status = head.status
        self._outcome.load_percent = head.load_percent
        if length > table_bytes + data_bytes + MAX_ERROR_BYTES:
            raise ResponseError(f"response has {length} bytes, more than the requested range")
        if status != 200:
            self._outcome.error, self._outcome.is_transient = f"status {status}", status not in FINAL_STATUSES
            self._missing_prefix_bytes = length if length < BLOCK_BYTES else 0
        elif length != table_bytes + data_bytes:
            self._outcome.error = f"response has {length} bytes, not {table_bytes + data_bytes}"
        else:
            self._missing_prefix_bytes = table_bytes
        self._prefix = bytearray(self._missing_prefix_bytes)

    def get_buffer(self) -> memoryview:
        destination, offset = self._destination, self._offset
        if self._missing_prefix_bytes:
            return memoryview(self._prefix)[-self._missing_prefix_bytes :]
        if not self._is_block_needed(offset):
            return DISCARD_BUFFER[: BLOCK_BYTES - offset % BLOCK_BYTES]
        if self._hedge_buffer is None:
            return destination.get_view(offset)
        return self._hedge_buffer[offset % BLOCK_BYTES :]

    def receive(self, byte_count: int) -> None:
        if self._missing_prefix_bytes:
            self._missing_prefix_bytes -= byte_count
            if not self._missing_prefix_bytes:
                (self._receive_table if self._outcome.status == 200 else self._receive_message)()
            return
        self._offset += byte_count
        has_block = byte_count > self._offset % BLOCK_BYTES or self._offset == self._destination.chunk.size
        if has_block and self._is_block_needed(self._offset - byte_count):
            self._verify_blocks()

    def _is_block_needed(self, offset: int) -> bool:
        """A request starts at or before the first unverified block, so it is never ahead of that block."""
        destination = self._destination
        index = offset // BLOCK_BYTES
        return index == destination.verified_stop and index < destination.stop and self._outcome.error is None

    def _receive_table(self) -> None:
        destination = self._destination
        if hash_block_table(destination.chunk.size, self._prefix) != destination.chunk.digest:
            self._outcome.error = "block table does not match the chunk digest"
            return
        destination.block_table = bytes(self._prefix)
        if destination.direct_writer is None:
            destination.direct_writer = self
        else:
            self._hedge_buffer = memoryview(bytearray(BLOCK_BYTES))

    def _verify_blocks(self) -> None:
        """Hash the blocks that the last part has completed. They are all in one view."""
        destination = self._destination
        index, size, table = destination.verified_stop, destination.chunk.size, destination.block_table
        start = index * BLOCK_BYTES
        length = (self._offset if self._offset == size else self._offset & -BLOCK_BYTES) - start
        view = (self._hedge_buffer or destination.get_view(start))[:length]
        for offset in range(0, length, BLOCK_BYTES):
            if not table.startswith(hash_block(view[offset : offset + BLOCK_BYTES]), index * DIGEST_BYTES):
                self._outcome.error = f"block {index} does not match its digest"
                length = offset
                break
            index += 1
        if self._hedge_buffer is not None:
            destination.get_view(start)[:length] = view[:length]
        self._outcome.delivered_bytes += length
        destination.verified_stop = index
        if index < destination.stop:  # Otherwise the outcome follows at once.
            destination.on_progress(index, table)

    def _receive_message(self) -> None:
        outcome, body = self._outcome, self._prefix
        if outcome.status == REDIRECT_STATUS and self._request.sharing & (ACCEPTS_PEERS | ACCEPTS_CACHES):
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                outcome.redirect, outcome.error = msgspec.msgpack.decode(body, type=Redirect), None
                outcome.local_host = self._connection.local_host
        else:
            message = body[:200].decode(errors="replace")
            outcome.error = parse_mismatch(outcome.status, message) or f"{outcome.error}: {message}"

    def finish(self) -> None:
        destination, outcome = self._destination, self._outcome
        if destination.direct_writer is self:
            destination.direct_writer = None
        outcome.verified_stop, outcome.block_table = destination.verified_stop, destination.block_table
        self._on_outcome(outcome)

    def fail(self, reason: str) -> None:
        if self._outcome.error is None:
            self._outcome.error, self._outcome.is_transient = reason, True
        self.finish()


def get_digests(block_table: bytes, indexes: range) -> bytes:
    return block_table[indexes.start * DIGEST_BYTES : indexes.stop * DIGEST_BYTES]
