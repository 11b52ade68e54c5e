"""When a run reads from the storage nodes although its site has a cache node (journal/cache-tier.md).

Only a response that a reader has waited for counts as slow. Timely prefetch therefore warms the cache.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from pinch.policy.routing.tier import NEAR_ROUND_TRIP_SECONDS

# A response is slow beyond both of these.
SLOW_ROUND_TRIPS = 2
SLOW_DIRECT_RESPONSE_TIMES = 1.5
DIRECT_SAMPLE_WEIGHT = 1 / 8
# Prefetch beyond a cache node's queue limit goes to the storage nodes. A slow response halves the limit.
MIN_QUEUED_BLOCKS = 16
INITIAL_QUEUED_BLOCKS = 256
MAX_QUEUED_BLOCKS = 1024
QUEUED_BLOCKS_PER_TIMELY_RESPONSE = 4
# From this load on, a slow response sends all requests to the storage nodes for a while.
MIN_BYPASS_LOAD_PERCENT = 70
BYPASS_RESPONSE_TIMES = 8
MAX_BYPASS_SECONDS = 5


@dataclass(slots=True)
class CacheState:
    max_queued_blocks: int = INITIAL_QUEUED_BLOCKS
    decrease_time: float = -math.inf
    bypass_deadline: float = -math.inf


class CacheBypass:
    def __init__(self) -> None:
        self._direct_seconds = 0.0
        self._states: defaultdict[str, CacheState] = defaultdict(CacheState)  # By address.

    def record_direct_response(self, elapsed_seconds: float) -> None:
        self._direct_seconds += DIRECT_SAMPLE_WEIGHT * (elapsed_seconds - self._direct_seconds)

    def is_slow(self, elapsed_seconds: float, round_trip_seconds: float) -> bool:
        return elapsed_seconds > max(
            SLOW_ROUND_TRIPS * max(round_trip_seconds, NEAR_ROUND_TRIP_SECONDS),
            SLOW_DIRECT_RESPONSE_TIMES * self._direct_seconds,
        )

    def record_timely_response(self, address: str) -> None:
        state = self._states[address]
        state.max_queued_blocks = min(
            state.max_queued_blocks + QUEUED_BLOCKS_PER_TIMELY_RESPONSE, MAX_QUEUED_BLOCKS
        )

    def record_slow_response(
        self, address: str, elapsed_seconds: float, load_percent: int, now: float
    ) -> None:
        state = self._states[address]
        if now - elapsed_seconds > state.decrease_time:  # Earlier requests were sent under the old limit.
            state.max_queued_blocks = max(state.max_queued_blocks // 2, MIN_QUEUED_BLOCKS)
            state.decrease_time = now
        if load_percent >= MIN_BYPASS_LOAD_PERCENT:
            state.bypass_deadline = now + min(BYPASS_RESPONSE_TIMES * elapsed_seconds, MAX_BYPASS_SECONDS)

    def is_bypassed(self, address: str, queued_blocks: int, is_prefetch: bool, now: float) -> bool:
        state = self._states[address]
        return now < state.bypass_deadline or (is_prefetch and queued_blocks >= state.max_queued_blocks)
