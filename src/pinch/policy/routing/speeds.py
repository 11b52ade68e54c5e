"""Finds the nodes that answer much more slowly than the others (journal/slow-nodes.md)."""

import math

import msgspec

NOMINAL_BLOCKS_PER_SECOND = 2000  # A node's 1 Gbit/s. It converts a round trip into blocks.
MIN_ROUND_TRIP_BLOCKS = 4
MIN_SLOWDOWN = 3  # Queues and scheduling explain less than this, so the node counts as normal.
# A response that is late by this much makes its node a suspect, until its slowdown is below the next value.
SUSPECT_DELAY_SECONDS = 0.05
MIN_SUSPECT_SLOWDOWN = 1.5
HALF_LIFE_SECONDS = 10  # Of a slowdown without new responses. The node is then tried again.
CLUSTER_SAMPLE_WEIGHT = 1 / 32


class Estimate(msgspec.Struct, frozen=True, gc=False):
    slowdown: float
    time: float
    is_suspect: bool = False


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
        is_late = elapsed_seconds > self.get_expected_seconds(queued_blocks) + SUSPECT_DELAY_SECONDS
        self._seconds_per_block *= ratio**CLUSTER_SAMPLE_WEIGHT
        estimate = self._estimates.get(address, NORMAL)
        slowdown = math.sqrt(self._decay_slowdown(estimate, now) * ratio)
        is_suspect = (is_late or estimate.is_suspect) and slowdown >= MIN_SUSPECT_SLOWDOWN
        self._estimates[address] = Estimate(slowdown, now, is_suspect)

    def get_expected_seconds(self, queued_blocks: int) -> float:
        """Return a normal node's response time."""
        return self._seconds_per_block * (queued_blocks + self.round_trip_blocks)

    @property
    def is_cluster_slow(self) -> bool:
        return self._seconds_per_block * NOMINAL_BLOCKS_PER_SECOND > MIN_SLOWDOWN

    def is_suspect(self, address: str) -> bool:
        """This does not decay: only a response clears it."""
        return self._estimates.get(address, NORMAL).is_suspect

    def get_slowdown(self, address: str, now: float) -> float:
        """Return 1 for a normal node."""
        estimate = self._estimates.get(address, NORMAL)
        min_slowdown = MIN_SUSPECT_SLOWDOWN if estimate.is_suspect else MIN_SLOWDOWN
        if estimate.slowdown < min_slowdown:
            return 1
        slowdown = self._decay_slowdown(estimate, now)
        return slowdown if slowdown >= min_slowdown else 1

    def _decay_slowdown(self, estimate: Estimate, now: float) -> float:
        return max(estimate.slowdown * math.exp2((estimate.time - now) / HALF_LIFE_SECONDS), 1)
