"""A transfer of adjacent blocks of one chunk, and the verification of each response to it.

This is the only path from the network to a reader: a block is delivered once the block table matches the
manifest's chunk digest and the block matches the table.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Protocol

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
from pinch.transport.connection import ResponseError

MAX_ERROR_BYTES = 4096
# Retrying the same node does not change these answers.
FINAL_STATUSES = (400, 401, 403, 404)


class Origin(Protocol):
    """Where a dataset's chunks are, and the authority to read them."""

    dataset_id: str
    capability: str
    cluster_map: ClusterMap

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
    start_time: float = field(default_factory=time.monotonic)
    last_send_time: float = 0
    awaited_since: float | None = None
    active_addresses: set[str] = field(default_factory=set)
    tried_addresses: set[str] = field(default_factory=set)  # In this round.
    errors: dict[str, str] = field(default_factory=dict)
    round_count: int = 0
    has_transient_error: bool = False  # In this round.

    @property
    def is_awaited(self) -> bool:
        return any(map(self.receiver.is_awaited, self.missing_indexes))


class Attempt:
    """One request for a transfer's missing blocks. `on_end` gets it with `error` set, or None on success."""

    def __init__(
        self, transfer: Transfer, name: str, address: str, on_end: Callable[["Attempt"], None]
    ) -> None:
        self.transfer = transfer
        self.name = name
        self.address = address
        self.first_index = min(transfer.missing_indexes)
        self.block_count = max(transfer.missing_indexes) - self.first_index + 1
        self.status = 0
        self.error: str | None = None
        self.is_transient = False
        self._on_end = on_end
        self._index = self.first_index
        self._table = b""
        self._expected_bytes = count_blocks(transfer.chunk.size) * DIGEST_BYTES
        self._parts: list[Buffer] = []
        self._part_bytes = 0
        self._discarded_bytes = 0

    def start(self, status: int) -> None:
        self.status = status
        if status != 200:
            self.error = f"status {status}"
            self.is_transient = status not in FINAL_STATUSES

    def receive(self, data: bytes) -> None:
        view = memoryview(data)
        while view and self.error is None and self._expected_bytes:
            required_bytes = self._expected_bytes - self._part_bytes
            if len(view) < required_bytes:
                self._parts.append(view)
                self._part_bytes += len(view)
                return
            unit: Buffer = view[:required_bytes]
            view = view[required_bytes:]
            if self._parts:
                unit = b"".join([*self._parts, unit])
                self._parts.clear()
                self._part_bytes = 0
            self._verify_unit(unit)
        if view:
            if self.status != 200 and not self._discarded_bytes:
                self.error = f"{self.error}: {bytes(view[:200]).decode(errors='replace')}"
            self._discarded_bytes += len(view)
            if self._discarded_bytes > self.block_count * BLOCK_BYTES + MAX_ERROR_BYTES:
                raise ResponseError("response is longer than the requested range")

    def finish(self) -> None:
        if self.error is None and self._expected_bytes:
            self.error = f"response ends in block {self._index}"
        self._on_end(self)

    def fail(self, reason: str) -> None:
        if self.error is None:
            self.error, self.is_transient = reason, True
        self._on_end(self)

    def _verify_unit(self, unit: Buffer) -> None:
        transfer = self.transfer
        if not self._table:
            if hash_block_table(transfer.chunk.size, unit) != transfer.chunk.digest:
                self.error = "block table does not match the chunk digest"
                return
            self._table = bytes(unit)
        else:
            index = self._index
            if index in transfer.missing_indexes:
                digest = hash_block(unit)
                if digest != self._table[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]:
                    self.error = f"block {index} does not match its digest"
                    return
                transfer.missing_indexes.remove(index)
                transfer.receiver.receive_block(index, unit, digest)
            self._index += 1
        if self._index < self.first_index + self.block_count:
            self._expected_bytes = min(BLOCK_BYTES, transfer.chunk.size - self._index * BLOCK_BYTES)
        else:
            self._expected_bytes = 0
