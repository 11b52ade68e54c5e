"""Chooses among a chunk's caches and replicas."""

import random
from collections.abc import Callable, Container, Sequence
from typing import Generic, NamedTuple, Protocol, TypeVar

from pinch.model.chunk_request import MAX_PEER_REQUEST_BLOCKS
from pinch.model.placement import ClusterMap
from pinch.policy.routing.speeds import NodeSpeeds
from pinch.policy.routing.tier import CacheTier

COLD_CONNECTION_BLOCKS = 32  # What a new connection costs a node.
# A new connection or a forwarding proxy counts as this many queued blocks, so one replica sends a chunk.
DETOUR_BLOCKS = 64


class SourceState(Protocol):
    @property
    def address(self) -> str: ...

    @property
    def queued_blocks(self) -> int: ...

    @property
    def is_warm(self) -> bool: ...

    def is_avoided(self, now: float) -> bool: ...


S = TypeVar("S", bound=SourceState)


class Route(NamedTuple, Generic[S]):
    source: S
    replica_name: str | None = None  # None for a cache or a peer.
    replica_index: int | None = None  # For a cache of the tier: which of the chunk's read nodes it asks.
    is_cached: bool = False  # Otherwise a cache only forwards, so that the replica can redirect to peers.
    ticket: str = ""  # For a peer.
    queued_blocks: int = 0  # On the source, when the router chose it.


class Router(Generic[S]):
    def __init__(self, tier: CacheTier, get_source: Callable[[str], S], seed: int | None = None) -> None:
        self.tier = tier
        self.speeds = NodeSpeeds()
        self._get_source = get_source
        self._random = random.Random(seed)

    def record_response(self, source: S, queued_blocks: int, elapsed_seconds: float, now: float) -> None:
        round_trip_seconds = self.tier.round_trip_seconds
        self.speeds.record_response(source.address, queued_blocks, elapsed_seconds, round_trip_seconds, now)

    def choose_route(
        self,
        cluster_map: ClusterMap,
        digest: bytes,
        now: float,
        *,
        is_small: bool = False,
        is_prefetch: bool = False,
        excluded: Container[S] = (),
        may_use_caches: bool = True,
        preferred_count: int = 2,
        extra_addresses: Sequence[str] = (),
    ) -> Route[S] | None:
        """Prefer the site's cache node, then the fastest way to the first preferred_count replicas."""

        def find_cache(addresses: list[str], accepts_avoided: bool = False) -> S | None:
            sources = [
                item for item in map(self._get_source, addresses) if may_use_caches and item not in excluded
            ]
            fallback = sources[0] if sources and accepts_avoided else None
            return next((item for item in sources if not item.is_avoided(now)), fallback)

        addresses = self.tier.choose_site_caches(digest)
        is_bypassed = is_prefetch and any(
            self.tier.is_congested(address, self._get_source(address).queued_blocks, now)
            for address in addresses[:1]
        )
        if not is_bypassed and (cache := find_cache(addresses)) is not None:
            return Route(cache, None, self._random.randrange(2), True, queued_blocks=cache.queued_blocks)
        nodes = cluster_map.get_read_nodes(digest)
        names = {node.address: node.name for node in nodes} | {item: item for item in extra_addresses}
        best, best_cost, is_first_slow = None, (True, len(names), 0.0), False
        for index, (address, name) in enumerate(names.items()):
            if (source := self._get_source(address)) in excluded:
                continue
            route, is_avoided = Route(source, name), source.is_avoided(now)
            if index < len(nodes) and not self.tier.prefers_replica(source.is_warm, is_small):
                addresses = self.tier.choose_storage_caches(cluster_map, nodes[index])
                # A herd that left its slow caches would overload the replicas with handshakes.
                needs_cache = not (source.is_warm or self.tier.may_connect_directly)
                if address not in addresses[:1] and (
                    cache := find_cache([item for item in addresses if item not in names], needs_cache)
                ):
                    route, source = Route(cache, None, index, is_small), cache
            detour_count = (not source.is_warm) + (route.replica_name is None and not route.is_cached)
            load = source.queued_blocks + DETOUR_BLOCKS * detour_count + self._random.random()
            slowdown = self.speeds.get_slowdown(source.address, now)
            load = slowdown * (
                load + self.speeds.round_trip_blocks + (0 if is_small else MAX_PEER_REQUEST_BLOCKS)
            )
            # All readers of a small range ask the same partition, whose cache then has it, unless it is slow.
            is_first_slow |= not index and slowdown > 1
            is_preferred = index < min(
                1 if route.is_cached and not is_first_slow else preferred_count, len(nodes)
            )
            cost = (is_avoided, 0 if is_preferred else index, load)
            if cost < best_cost:
                best, best_cost = route._replace(queued_blocks=source.queued_blocks), cost
        return best
