"""Chooses among a chunk's caches and replicas."""

import math
import random
from collections.abc import Callable, Container, Sequence
from typing import Generic, Protocol, TypeVar

import msgspec

from pinch.model.chunk_request import MAX_LOAD_PERCENT, MAX_PEER_REQUEST_BLOCKS
from pinch.model.placement import ClusterMap, StorageNode
from pinch.policy.routing.cache_bypass import CacheBypass
from pinch.policy.routing.speeds import MIN_SLOWDOWN, NodeSpeeds
from pinch.policy.routing.tier import CacheTier

COLD_CONNECTION_BLOCKS = 32  # What a new connection costs a node.
# A new connection or a forwarding proxy counts as this many queued blocks, so one replica sends a chunk.
DETOUR_BLOCKS = 64
LOAD_SAMPLE_WEIGHT = 1 / 16
MAX_EARLY_HEDGE_LOAD = 0.7  # Above it, the other replica has no capacity to spare.
MIN_EARLY_HEDGE_SECONDS = 0.01


class SourceState(Protocol):
    @property
    def address(self) -> str: ...

    @property
    def queued_blocks(self) -> int: ...

    @property
    def is_warm(self) -> bool: ...

    def is_avoided(self, now: float) -> bool: ...


S = TypeVar("S", bound=SourceState)


class Route(msgspec.Struct, Generic[S], frozen=True):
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
        self.cache_bypass = CacheBypass()
        self._get_source = get_source
        self._random = random.Random(seed)
        self._load = 0.0
        self._load_sample_count = 0

    def get_load(self) -> float:
        """Return the mean load, from 0 to 1, of the nodes that sent this run's latest responses."""
        return self._load

    def record_load(self, load_percent: int) -> None:
        self._load_sample_count += 1
        weight = max(1 / self._load_sample_count, LOAD_SAMPLE_WEIGHT)
        self._load += weight * (min(max(load_percent / MAX_LOAD_PERCENT, 0), 1) - self._load)

    def record_response(self, source: S, queued_blocks: int, elapsed_seconds: float, now: float) -> None:
        round_trip_seconds = self.tier.round_trip_seconds
        self.speeds.record_response(source.address, queued_blocks, elapsed_seconds, round_trip_seconds, now)

    def record_site_response(
        self, source: S, elapsed_seconds: float, is_awaited: bool, load_percent: int, now: float
    ) -> None:
        """Record a response for a run whose site has cache nodes, from one of them or from elsewhere."""
        if source.address not in self.tier.site_addresses:
            self.cache_bypass.record_direct_response(elapsed_seconds)
        elif is_awaited and self.cache_bypass.is_slow(elapsed_seconds, self.tier.round_trip_seconds):
            self.cache_bypass.record_slow_response(source.address, elapsed_seconds, load_percent, now)
        else:
            self.cache_bypass.record_timely_response(source.address)

    def get_early_hedge_delay(self, route: Route[S], block_count: int) -> float:
        """A request to a suspect replica is hedged once a normal one would have answered. Else infinity."""
        is_suspect = route.replica_name is not None and self.speeds.is_suspect(route.source.address)
        if not is_suspect or self._load > MAX_EARLY_HEDGE_LOAD or self.speeds.is_cluster_slow:
            return math.inf
        return max(
            self.speeds.get_expected_seconds(route.queued_blocks + block_count), MIN_EARLY_HEDGE_SECONDS
        )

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
        has_site = may_use_caches and self.tier.site_addresses
        if has_site and (cache := self._choose_site_cache(digest, now, is_prefetch, excluded)):
            return Route(cache, None, self._random.randrange(2), True, "", cache.queued_blocks)
        nodes = cluster_map.get_read_nodes(digest)
        replica_count = len(nodes)
        for address in extra_addresses:
            if all(address != node.address for node in nodes):
                nodes.append(StorageNode(address, address))
        best, best_cost, is_first_slow = None, (True, len(nodes), 0.0), False
        for index, node in enumerate(nodes):
            if (replica := self._get_source(node.address)) in excluded:
                continue
            source, is_warm = replica, replica.is_warm
            if may_use_caches and index < replica_count and not self.tier.prefers_replica(is_warm, is_small):
                source = self._choose_proxy(cluster_map, node, nodes, now, excluded) or replica
                is_warm = source.is_warm
            is_proxy = source is not replica
            slowdown = self.speeds.get_slowdown(source.address, now)
            detour_blocks = DETOUR_BLOCKS * ((not is_warm) + (is_proxy and not is_small))
            own_blocks = self.speeds.round_trip_blocks + (0 if is_small else MAX_PEER_REQUEST_BLOCKS)
            load = slowdown * (source.queued_blocks + detour_blocks + own_blocks) + self._random.random()
            # All readers of a small range ask the same partition, whose proxy then has it, unless it is slow.
            is_first_slow |= not index and slowdown >= MIN_SLOWDOWN
            count = 1 if is_proxy and is_small and not is_first_slow else preferred_count
            cost = (replica.is_avoided(now), 0 if index < count and index < replica_count else index, load)
            if cost < best_cost:
                best, best_cost = (source, is_proxy, index), cost
        if best is None:
            return None
        source, is_proxy, index = best
        if is_proxy:
            return Route(source, None, index, is_small, "", source.queued_blocks)
        return Route(source, nodes[index].name, None, False, "", source.queued_blocks)

    def _choose_site_cache(
        self, digest: bytes, now: float, is_prefetch: bool, excluded: Container[S]
    ) -> S | None:
        caches = list(map(self._get_source, self.tier.choose_site_caches(digest)))
        if self.cache_bypass.is_bypassed(caches[0].address, caches[0].queued_blocks, is_prefetch, now):
            return None
        return next((cache for cache in caches if not (cache in excluded or cache.is_avoided(now))), None)

    def _choose_proxy(
        self,
        cluster_map: ClusterMap,
        node: StorageNode,
        nodes: list[StorageNode],
        now: float,
        excluded: Container[S],
    ) -> S | None:
        """Return None if the replica `node`, which is one of `nodes`, is to be asked directly."""
        addresses = self.tier.choose_storage_caches(cluster_map, node)
        if node.address in addresses[:1]:
            return None
        other_addresses = (item for item in addresses if all(item != other.address for other in nodes))
        proxies = [proxy for proxy in map(self._get_source, other_addresses) if proxy not in excluded]
        # A herd that left its slow proxies would overload the replicas with handshakes.
        fallback = proxies[0] if proxies and not self.tier.may_connect_directly else None
        return next((proxy for proxy in proxies if not proxy.is_avoided(now)), fallback)
