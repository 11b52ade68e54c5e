"""A transfer of adjacent blocks of one chunk, and the verification of each response to it.

This is the only path from the network to a reader: a block is delivered once the block table matches the
manifest's chunk digest and the block matches the table.
"""

import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec

from pinch.common.transport.connection import Head, ResponseError
from pinch.common.transport.sources import Source
from pinch.model.chunk_request import (
    ACCEPTS_CACHES,
    ACCEPTS_PEERS,
    REDIRECT_STATUS,
    Holder,
    RangeRequest,
    Redirect,
)
from pinch.model.digest import (
    BLOCK_BYTES,
    DIGEST_BYTES,
    Buffer,
    ChunkReference,
    count_blocks,
    hash_block,
    hash_block_table,
)
from pinch.model.placement import ClusterMap

MAX_ERROR_BYTES = 4096
MAX_REDIRECT_COUNT = 2  # An invitation to serve, then the holders.
# Retrying the same node does not change these answers.
FINAL_STATUSES = (400, 401, 403, 404)


class Origin(Protocol):
    """Where a dataset's chunks are, and the authority to read them."""

    dataset_id: str
    cluster_map: ClusterMap

    @property
    def capability(self) -> str: ...

    def refresh_map(self) -> None: ...


class Receiver(Protocol):
    def receive_block(self, block_index: int, block: Buffer, digest: bytes) -> None: ...

    def is_awaited(self, block_index: int) -> bool: ...

    def abandon_block(self, block_index: int) -> None:
        """A block that nothing waits for could not be fetched."""

    def report_stall(self, errors: dict[str, str], is_final: bool) -> None:
        """An awaited block is late. If `is_final`, the transfer has ended without it."""


@dataclass(slots=True, eq=False)
class Transfer:
    origin: Origin
    chunk: ChunkReference
    missing_indexes: set[int]
    receiver: Receiver
    is_demand: bool
    extra_addresses: list[str] = field(default_factory=list)  # Tried after the storage nodes.
    get_block_view: Callable[[int], memoryview] | None = None  # A block's slot, if peers may read it.
    start_time: float = field(default_factory=time.monotonic)
    last_send_time: float = 0
    awaited_since: float | None = None
    active_sources: set[Source] = field(default_factory=set)
    tried_sources: set[Source] = field(default_factory=set)  # In this round.
    holders: list[Holder] = field(default_factory=list)
    redirect_count: int = 0
    errors: dict[str, str] = field(default_factory=dict)  # By replica.
    round_count: int = 0
    has_transient_error: bool = False  # In this round.
    block_table: bytes = b""  # Verified.

    @property
    def is_awaited(self) -> bool:
        return any(map(self.receiver.is_awaited, self.missing_indexes))

    @property
    def may_redirect(self) -> bool:
        return (
            self.get_block_view is not None and not self.holders and self.redirect_count < MAX_REDIRECT_COUNT
        )

    def create_request(self) -> RangeRequest:
        first_index = min(self.missing_indexes)
        return RangeRequest(
            self.origin.dataset_id,
            self.chunk.digest.hex(),
            first_index,
            max(self.missing_indexes) - first_index + 1,
            self.origin.cluster_map.epoch,
            not self.is_demand,
        )


class Route(NamedTuple):
    source: Source
    replica_name: str | None  # None for a proxy, or a holder that a replica has redirected to.
    token: str
    # If `source` is a proxy: the replica that it is to ask, and its index among the chunk's read nodes.
    forwarded: tuple[Source, int] | None = None


class Attempt:
    """One request for a transfer's missing blocks. `on_end` gets it, with any `error` or `redirect`."""

    def __init__(
        self, transfer: Transfer, route: Route, request: RangeRequest, on_end: Callable[["Attempt"], None]
    ) -> None:
        self.transfer = transfer
        self.route = route
        self.request = request
        self.start_time = transfer.last_send_time
        self.status = 0
        self.error: str | None = None
        self.redirect: Redirect | None = None
        self.is_transient = False
        self.delivered_bytes = 0
        self._on_end = on_end
        self._index = request.first_block
        self._table = b""

    def start(self, head: Head) -> int:
        size, request, length = self.transfer.chunk.size, self.request, head.length
        table_bytes = count_blocks(size) * DIGEST_BYTES
        data_bytes = min(request.block_count * BLOCK_BYTES, size - request.first_block * BLOCK_BYTES)
        self.status = status = head.status
        if status == 200 and length == table_bytes + data_bytes:
            return table_bytes
        if length > table_bytes + data_bytes + MAX_ERROR_BYTES:
            raise ResponseError(f"response has {length} bytes, more than the requested range")
        self.error = (
            f"response has {length} bytes, not {table_bytes + data_bytes}"
            if status == 200
            else f"status {status}"
        )
        self.is_transient = status != 200 and status not in FINAL_STATUSES
        return BLOCK_BYTES

    def receive(self, part: memoryview) -> int:
        transfer, index = self.transfer, self._index
        if self.error is not None:
            if self.status != 200 and len(part) < BLOCK_BYTES:
                self._receive_message(part)
        elif not self._table:
            self._table = bytes(part)
            if hash_block_table(transfer.chunk.size, part) == transfer.chunk.digest:
                transfer.block_table = self._table
            else:
                self.error = "block table does not match the chunk digest"
        else:
            self._index += 1
            if index in transfer.missing_indexes:
                digest = hash_block(part)
                if digest == self._table[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]:
                    transfer.missing_indexes.remove(index)
                    transfer.receiver.receive_block(index, part, digest)
                    self.delivered_bytes += len(part)
                else:
                    self.error = f"block {index} does not match its digest"
        return BLOCK_BYTES

    def _receive_message(self, body: memoryview) -> None:
        if self.status == REDIRECT_STATUS and self.request.sharing & (ACCEPTS_PEERS | ACCEPTS_CACHES):
            with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError):
                self.redirect, self.error = msgspec.msgpack.decode(body, type=Redirect), None
        else:
            self.error = f"{self.error}: {bytes(body[:200]).decode(errors='replace')}"

    def finish(self) -> None:
        self._on_end(self)

    def fail(self, reason: str) -> None:
        if self.error is None:
            self.error, self.is_transient = reason, True
        self._on_end(self)
