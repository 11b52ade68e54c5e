"""A model of the network: a round trip, a queue at each storage node, and the worker's shared link."""

import functools
import random
from typing import NamedTuple

from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK

STORAGE_NODE_COUNT = 16
NODE_BYTES_PER_SECOND = 120e6
TIME_SLOT_SECONDS = 0.001


class LinkProfile(NamedTuple):
    round_trip_seconds: float
    bytes_per_second: float


PROFILES = {
    "lan": LinkProfile(0.001, 900e6),
    "wan": LinkProfile(0.02, 590e6),
    "narrow": LinkProfile(0.02, 150e6),
}


@functools.lru_cache(4096)
def choose_replicas(chunk_id: int) -> list[int]:
    return random.Random(chunk_id).sample(range(STORAGE_NODE_COUNT), 2)


class Link:
    """Connections are always warm, and nothing is lost."""

    def __init__(self, profile: LinkProfile) -> None:
        self._profile = profile
        self._node_free_times = [0.0] * STORAGE_NODE_COUNT
        self._used_bytes: dict[int, float] = {}  # For each time slot of the worker's link.

    def send_block(self, key: int, now: float) -> float:
        """Request a block from its less busy replica, and return the time at which it arrives."""
        node = min(choose_replicas(key // BLOCKS_PER_CHUNK), key=self._node_free_times.__getitem__)
        sent = self._node_free_times[node] = (
            max(self._node_free_times[node], now) + BLOCK_BYTES / NODE_BYTES_PER_SECOND
        )
        slot = int(sent / TIME_SLOT_SECONDS)
        capacity = self._profile.bytes_per_second * TIME_SLOT_SECONDS
        remaining: float = BLOCK_BYTES
        while (free := capacity - self._used_bytes.get(slot, 0)) < remaining:
            self._used_bytes[slot] = capacity
            remaining -= free
            slot += 1
        self._used_bytes[slot] = capacity - free + remaining
        return max(sent, slot * TIME_SLOT_SECONDS) + self._profile.round_trip_seconds
