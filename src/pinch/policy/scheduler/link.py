"""Estimates of the link, from the transfers that it has completed."""

import math
from collections import deque

from pinch.model.digest import BLOCK_BYTES

INITIAL_BLOCKS_PER_SECOND = 500e6 / BLOCK_BYTES
MIN_IN_FLIGHT_BLOCKS = 128
# More in flight than both of these overflows the link's queue (journal/transport.md).
QUEUEABLE_BLOCKS = 480
QUEUEABLE_ROUND_TRIPS = 2
# Consecutive chunks often share a node, so filling the link takes several round trips' worth of requests.
IN_FLIGHT_ROUND_TRIPS = 3.5
MIN_IN_FLIGHT_SECONDS = 0.04  # On a short link, a scan must still reach enough nodes at once.
SAMPLE_SECONDS = 0.1
# With less in flight, the delivery rate shows the reader's pace and not the link's.
SATURATING_BLOCKS = 96
LATENCY_WINDOW_COUNT = 32
PRIOR_SECONDS = 0.02
DECAY_SECONDS = 0.5
SPARE_BLOCKS_PER_DISCOUNT = 16
MAX_WASTE_DISCOUNT = 8
IDLE_LOAD, BUSY_LOAD = 0.4, 0.8  # Between these loads of the nodes, `spare_blocks` falls to 0.


class LinkEstimate:
    def __init__(self) -> None:
        self.latency_seconds = 0.02  # Mean time from a request to its last block, including queues.
        self.round_trip_seconds = 0.02  # The lower quartile of the recent latencies without a queue.
        self.blocks_per_second = INITIAL_BLOCKS_PER_SECOND
        # The kernel's lowest measurement, which load does not inflate. It is 0 until a version is open.
        self.min_round_trip_seconds = 0.0
        self.is_cluster_quiet = False  # The run is not among many that have just started.
        self.node_load = 0.0  # From 0 to 1, as the nodes have reported it in their last responses.
        self._latencies: deque[float] = deque(maxlen=LATENCY_WINDOW_COUNT)
        self._rates = deque([INITIAL_BLOCKS_PER_SECOND], maxlen=8)
        # Decaying sums over the times with a queue, however short. They start with the initial guess.
        self._queued_seconds = PRIOR_SECONDS
        self._queued_blocks = PRIOR_SECONDS * INITIAL_BLOCKS_PER_SECOND
        self._last_transfer_time = 0.0
        self._sample_start: float | None = None
        self._sample_blocks = 0
        self._measured_rate = 0.0

    @property
    def round_trip_blocks(self) -> float:
        """The blocks that the link delivers in one round trip: what avoiding one miss is worth."""
        return self.round_trip_seconds * self.blocks_per_second

    @property
    def delivered_round_trip_blocks(self) -> float:
        """Like `round_trip_blocks`, at the mean rate that bursts have reached instead of the highest."""
        return self.round_trip_seconds * self._queued_blocks / self._queued_seconds

    @property
    def min_round_trip_blocks(self) -> float:
        return self.min_round_trip_seconds * INITIAL_BLOCKS_PER_SECOND

    @property
    def spare_blocks(self) -> float:
        """The blocks that may be wasted to avoid one miss."""
        idle_share = min(max((BUSY_LOAD - self.node_load) / (BUSY_LOAD - IDLE_LOAD), 0), 1)
        return self.min_round_trip_blocks * idle_share if self.is_cluster_quiet else 0

    @property
    def waste_discount(self) -> float:
        """By how many times a wasted block of a known sequence is cheaper than on a busy cluster."""
        return min(max(self.spare_blocks / SPARE_BLOCKS_PER_DISCOUNT, 1), MAX_WASTE_DISCOUNT)

    @property
    def max_in_flight_blocks(self) -> int:
        """Enough to fill the link, and little enough that a demand does not queue for long."""
        seconds = max(IN_FLIGHT_ROUND_TRIPS * self.round_trip_seconds, MIN_IN_FLIGHT_SECONDS)
        max_seconds = max(QUEUEABLE_ROUND_TRIPS * self.round_trip_seconds, MIN_IN_FLIGHT_SECONDS)
        # Until a rate has been measured, the initial one is only a guess.
        max_blocks = max(max_seconds * self._measured_rate, QUEUEABLE_BLOCKS)
        return int(min(max(seconds * self.blocks_per_second, MIN_IN_FLIGHT_BLOCKS), max_blocks))

    def record_transfer(self, block_count: int, start_time: float, now: float, in_flight_count: int) -> None:
        latency = min(now - start_time, 1)
        self.latency_seconds += (latency - self.latency_seconds) / 16
        # Behind a queue of other transfers, a latency is only an upper bound on the round trip.
        is_queued = in_flight_count >= SATURATING_BLOCKS
        if not is_queued or latency < self.round_trip_seconds or not self._latencies:
            self._latencies.append(latency)
            self.round_trip_seconds = sorted(self._latencies)[len(self._latencies) // 4]
        if not is_queued:
            self._sample_start = None
        elif self._sample_start is None:
            self._sample_start, self._sample_blocks = now, 0
        else:
            self._sample_blocks += block_count
            seconds = now - self._last_transfer_time
            decay = math.exp(-seconds / DECAY_SECONDS)
            self._queued_seconds = self._queued_seconds * decay + seconds
            self._queued_blocks = self._queued_blocks * decay + block_count
            if now - self._sample_start >= SAMPLE_SECONDS:
                self._rates.append(self._sample_blocks / (now - self._sample_start))
                self.blocks_per_second = max(self._rates)
                self._measured_rate += (self._rates[-1] - self._measured_rate) / 4
                self._sample_start, self._sample_blocks = now, 0
        self._last_transfer_time = now
