"""Finds the nodes that answer much more slowly than the others (journal/slow-nodes.md)."""

import math
from typing import NamedTuple

NOMINAL_BLOCKS_PER_SECOND = 2000  # A node's 1 Gbit/s. It converts a round trip into blocks.
MIN_ROUND_TRIP_BLOCKS = 4
MIN_SLOWDOWN = 3  # Queues and scheduling explain less than this, so the node counts as normal.
HALF_LIFE_SECONDS = 10  # Of a slowdown without new responses. The node is then tried again.
CLUSTER_SAMPLE_WEIGHT = 1 / 32


class Estimate(NamedTuple):
    slowdown: float
    time: float


NORMAL = Estimate(1, -math.inf)


class NodeSpeeds:
    """A response's time is divided by the blocks queued on its connection, plus those of a round trip.

    That measures a node's latency and its rate in one number. All means are geometric.
    """

    def __init__(self) -> None:
        self.round_trip_blocks: float = MIN_ROUND_TRIP_BLOCKS
        self._seconds_per_block = 0.0  # Over all nodes.
        self._estimates: dict[str, Estimate] = {}

    def record_response(
        self, address: str, queued_blocks: int, elapsed_seconds: float, round_trip_seconds: float, now: float
    ) -> None:
        """queued_blocks includes the request's own blocks."""
        self.round_trip_blocks = max(round_trip_seconds * NOMINAL_BLOCKS_PER_SECOND, MIN_ROUND_TRIP_BLOCKS)
        sample = max(elapsed_seconds, 1e-6) / (queued_blocks + self.round_trip_blocks)
        self._seconds_per_block = self._seconds_per_block or sample
        ratio = sample / self._seconds_per_block
        self._seconds_per_block *= ratio**CLUSTER_SAMPLE_WEIGHT
        self._estimates[address] = Estimate(math.sqrt(self._decay_slowdown(address, now) * ratio), now)

    def get_slowdown(self, address: str, now: float) -> float:
        """Return 1 for a normal node."""
        if self._estimates.get(address, NORMAL).slowdown < MIN_SLOWDOWN:
            return 1
        slowdown = self._decay_slowdown(address, now)
        return slowdown if slowdown >= MIN_SLOWDOWN else 1

    def _decay_slowdown(self, address: str, now: float) -> float:
        slowdown, time = self._estimates.get(address, NORMAL)
        return max(slowdown * math.exp2((time - now) / HALF_LIFE_SECONDS), 1)
