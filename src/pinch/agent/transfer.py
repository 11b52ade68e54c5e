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


def create_chunk_target(
    origin: Origin, digest_hex: str, first_index: int, block_count: int, is_demand: bool
) -> str:
    return (
        f"/v1/chunks/{origin.dataset_id}/{digest_hex}?first={first_index}&count={block_count}"
        f"&epoch={origin.cluster_map.epoch}{'' if is_demand else '&prefetch=1'}"
    )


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

    def start(self, status: int, length: int) -> int:
        size = self.transfer.chunk.size
        table_bytes = count_blocks(size) * DIGEST_BYTES
        data_bytes = min(self.block_count * BLOCK_BYTES, size - self.first_index * BLOCK_BYTES)
        self.status = status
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
                self.error += f": {bytes(part[:200]).decode(errors='replace')}"
        elif not self._table:
            self._table = bytes(part)
            if hash_block_table(transfer.chunk.size, part) != transfer.chunk.digest:
                self.error = "block table does not match the chunk digest"
        else:
            self._index += 1
            if index in transfer.missing_indexes:
                digest = hash_block(part)
                if digest == self._table[index * DIGEST_BYTES : (index + 1) * DIGEST_BYTES]:
                    transfer.missing_indexes.remove(index)
                    transfer.receiver.receive_block(index, part, digest)
                else:
                    self.error = f"block {index} does not match its digest"
        return BLOCK_BYTES

    def finish(self) -> None:
        self._on_end(self)

    def fail(self, reason: str) -> None:
        if self.error is None:
            self.error, self.is_transient = reason, True
        self._on_end(self)
