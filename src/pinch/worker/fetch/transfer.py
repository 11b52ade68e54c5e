"""A transfer of adjacent blocks of one chunk, and the requests that attempt it."""

import math
import time
from collections.abc import Callable
from typing import TYPE_CHECKING, Protocol

import msgspec
from msgspec import field

from pinch.common.transport.sources import Source
from pinch.model.chunk_request import Holder, RangeRequest
from pinch.model.digest import Buffer, ChunkReference
from pinch.model.placement import ClusterMap
from pinch.policy.routing.router import Route
from pinch.worker.fetch.response import Destination

if TYPE_CHECKING:
    from pinch.worker.fetch.remote import RemoteDestination

MAX_REDIRECT_COUNT = 2  # An invitation to serve, then the holders.
MAX_DATA_GAP_SECONDS = 1


class Origin(Protocol):
    """Where a dataset's chunks are, and the authority to read them."""

    dataset_id: str
    cluster_map: ClusterMap

    @property
    def capability(self) -> str: ...

    def refresh_map(self) -> None: ...


class Receiver(Protocol):
    """Gets adjacent blocks, which it names by their indexes in the chunk."""

    def get_views(self, indexes: range) -> list[memoryview]:
        """Return the blocks' memory. Until `complete_blocks`, it may hold unverified bytes."""

    def complete_blocks(self, indexes: range, block_table: bytes) -> None:
        """The blocks are verified, and are not written again."""

    def is_awaited(self, indexes: range) -> bool:
        """Return whether a reader waits for any of the blocks."""

    def abandon_blocks(self, indexes: range) -> None:
        """Blocks that nothing waits for could not be fetched."""

    def report_stall(self, errors: dict[str, str], is_final: bool) -> None:
        """An awaited block is late. If `is_final`, the transfer has ended without it."""


class Transfer(msgspec.Struct, eq=False):
    origin: Origin
    chunk: ChunkReference
    missing_indexes: range  # Blocks are verified in order, so only its start changes.
    receiver: Receiver
    is_demand: bool
    extra_addresses: list[str] = field(default_factory=list)  # Tried after the storage nodes.
    # If the blocks go to the memory tier, a fetch process may write them and peers may read them.
    slots: list[int] | None = None
    read_spilled_block: Callable[[int], Buffer | None] = lambda index: None  # For peers.
    # One process writes the blocks, so overlapping requests share one destination.
    destination: "Destination | RemoteDestination | None" = None
    request_count: int = 0  # Without an outcome yet.
    start_time: float = field(default_factory=time.monotonic)
    last_send_time: float = 0
    early_hedge_delay: float = math.inf  # In seconds from last_send_time.
    awaited_since: float | None = None  # Progress and suspensions move it forward.
    interrupt_time: float = math.inf  # From then on, it fails as soon as it is stalled.
    active_sources: set[Source] = field(default_factory=set)
    tried_sources: set[Source] = field(default_factory=set)  # In this round.
    failed_sources: set[Source] = field(default_factory=set)  # In any round.
    holders: list[Holder] = field(default_factory=list)
    redirect_count: int = 0
    may_use_caches: bool = True  # Until a cache has found no replica, or a round has failed.
    errors: dict[str, str] = field(default_factory=dict)  # By replica.
    round_count: int = 0
    has_transient_error: bool = False  # In this round.
    block_table: bytes = b""  # Verified.

    @property
    def is_awaited(self) -> bool:
        return bool(self.missing_indexes) and self.receiver.is_awaited(self.missing_indexes)

    @property
    def is_first_attempt(self) -> bool:
        """Whether it waits for the first source that it asked, and no reader has waited for it."""
        has_history = self.round_count or self.redirect_count or self.awaited_since is not None
        return not has_history and len(self.tried_sources) == len(self.active_sources) == 1

    @property
    def may_redirect(self) -> bool:
        return self.slots is not None and not self.holders and self.redirect_count < MAX_REDIRECT_COUNT

    def record_progress(self, data_times: dict[Source, float], now: float, elapsed_seconds: float) -> None:
        """Data that arrives from an active source is this transfer's, or is queued ahead of it.

        A source that has failed the transfer only pauses its timeout, which would otherwise never expire
        while that source serves other chunks.
        """
        if self.awaited_since is None:
            return
        is_paused = False
        for source in self.active_sources & data_times.keys():
            if source not in self.failed_sources:
                self.awaited_since = max(self.awaited_since, data_times[source])
            else:
                is_paused |= now - data_times[source] < MAX_DATA_GAP_SECONDS
        self.awaited_since = min(self.awaited_since + is_paused * elapsed_seconds, now)

    def create_request(self, route: Route[Source], sharing: int, hold_milliseconds: int) -> RangeRequest:
        return RangeRequest(
            self.origin.dataset_id,
            self.chunk.digest.hex(),
            self.missing_indexes.start,
            len(self.missing_indexes),
            self.origin.cluster_map.epoch,
            not self.is_demand,
            sharing,
            hold_milliseconds,
            route.replica_index,
            self.chunk.size if route.is_cached else 0,
        )


class Attempt(msgspec.Struct, frozen=True):
    """One request for a transfer's missing blocks."""

    transfer: Transfer
    route: Route[Source]
    block_count: int
    start_time: float
