"""Detects the chunks that many runs read at once, and redirects their readers (journal/hot-chunks.md)."""

import random
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache

from pinch.common.transport.addresses import format_address
from pinch.common.transport.certificates import create_peer_certificate
from pinch.model.chunk_request import (
    ACCEPTS_CACHES,
    ACCEPTS_PEERS,
    MAX_HOLDER_COUNT,
    Holder,
    Offer,
    RangeRequest,
    Redirect,
)
from pinch.model.digest import BLOCKS_PER_CHUNK
from pinch.model.placement import ClusterMap
from pinch.model.token_bucket import TokenBucket
from pinch.server.storage.holders import HolderTable

IDLE_SECONDS = 5  # A chunk that nobody has requested for this long is forgotten.
MAX_CHUNK_COUNT = 8192
MAX_TOTAL_HOLDER_COUNT = 100_000
# A chunk is popular from this many runs on, and a node sends its prefetch only at the rate below.
# A demand read is not redirected yet: that would add a round trip and a new connection to a stall.
POPULAR_RUN_COUNT = 3
POPULAR_BURST_BLOCKS = 512
POPULAR_BLOCKS_PER_SECOND = 256
# From this many runs on, it redirects even below that rate, unless serving costs little more.
HOT_RUN_COUNT = 24
COPIES_PER_CACHE = 16


@dataclass(slots=True)
class Demand:
    last_time: float = 0
    runs: set[int] = field(default_factory=set)  # At most HOT_RUN_COUNT hashes of capabilities.
    holders: HolderTable | None = None
    cacheable_blocks: int = 0


@lru_cache(maxsize=256)
def create_invitation(authorization: str) -> Redirect:
    """Workers cannot afford the library that makes certificates, so each run gets its own from a node."""
    credentials = create_peer_certificate()
    return Redirect([], credentials.certificate_pem, credentials.key_pem)


class HotChunks:
    def __init__(self, get_cluster_map: Callable[[], ClusterMap]) -> None:
        self._get_cluster_map = get_cluster_map
        self._demands: OrderedDict[tuple[str, str], Demand] = OrderedDict()
        self._holder_count = 0
        self._popular_blocks = TokenBucket(POPULAR_BURST_BLOCKS, POPULAR_BLOCKS_PER_SECOND)

    def route_request(
        self, request: RangeRequest, authorization: str, offer: Offer | None, now: float
    ) -> Redirect | None:
        """Return None if this node should send the blocks."""
        demand = self._get_demand(request, now)
        if len(demand.runs) < HOT_RUN_COUNT:
            demand.runs.add(hash(authorization))
        is_hot = (len(demand.runs) == HOT_RUN_COUNT and not request.is_small) or (
            len(demand.runs) >= POPULAR_RUN_COUNT
            and request.is_prefetch
            and not request.is_small
            and not self._popular_blocks.take_tokens(request.block_count, now)
        )
        if request.sharing & ACCEPTS_PEERS:
            if offer is not None:
                return self._redirect_to_peers(demand, request, offer, is_hot, now)
            return create_invitation(authorization) if is_hot else None
        # A cache copies the whole chunk, which only large requests repay.
        if is_hot and request.sharing & ACCEPTS_CACHES and not request.is_small:
            return self._redirect_to_cache(demand, request)
        return None

    def _get_demand(self, request: RangeRequest, now: float) -> Demand:
        demands = self._demands
        while demands and (
            next(iter(demands.values())).last_time < now - IDLE_SECONDS
            or len(demands) > MAX_CHUNK_COUNT
            or self._holder_count > MAX_TOTAL_HOLDER_COUNT
        ):
            self._holder_count -= len(demands.popitem(last=False)[1].holders or ())
        key = request.dataset_id, request.digest_hex
        demand = demands[key] = demands.get(key) or Demand()
        demands.move_to_end(key)
        demand.last_time = now
        return demand

    def _redirect_to_peers(
        self, demand: Demand, request: RangeRequest, offer: Offer, is_hot: bool, now: float
    ) -> Redirect | None:
        if demand.holders is None:
            demand.holders = HolderTable()
        self._holder_count -= len(demand.holders)
        sources = demand.holders.assign_sources(offer, request.block_mask, now) if is_hot else []
        hold_seconds = request.hold_milliseconds / 1000
        demand.holders.add_holder(
            offer, request.block_mask, sources[0] if sources else None, hold_seconds, now
        )
        self._holder_count += len(demand.holders)
        holders = [
            Holder(
                format_address(source.host, source.port),
                source.fingerprint,
                source.create_ticket(request, int(time.time())),
            )
            for source in (worker.offer for worker in sources)
        ]
        return Redirect(holders) if holders else None

    def _redirect_to_cache(self, demand: Demand, request: RangeRequest) -> Redirect | None:
        """This node sends the first copies, and then each cache in turn sends as many."""
        cache_index = demand.cacheable_blocks // (COPIES_PER_CACHE * BLOCKS_PER_CHUNK)
        demand.cacheable_blocks += request.block_count
        if not (cache_index and (cluster_map := self._get_cluster_map()).nodes):
            return None
        # Both replicas choose the same caches. If this turn's fails, the next turns' start early.
        indexes = [
            random.Random(f"{request.digest_hex}/{turn}").randrange(len(cluster_map.nodes))
            for turn in range(cache_index, cache_index + MAX_HOLDER_COUNT)
        ]
        nodes = cluster_map.list_caches(indexes, bytes.fromhex(request.digest_hex))
        return Redirect([Holder(node.address) for node in nodes]) if nodes else None
