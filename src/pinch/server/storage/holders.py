"""Which workers have or are fetching the blocks of one hot chunk, and who should serve the next reader.

A reader is sent only to workers that asked for the same blocks before it, so the transfers form a tree.
Nearness in address order is the same for every chunk: a worker keeps getting the same few sources, over
warm connections, on its own machine or subnet if there are any.
"""

import bisect
import ipaddress
import itertools
from dataclasses import dataclass
from functools import lru_cache

from pinch.model.chunk_request import MAX_HOLDER_COUNT, Offer

MAX_SCANNED_COUNT = 24  # On each side of the reader's address.
CANDIDATE_COUNT = 3  # On each side.
MAX_WORKER_COUNT = 1024
HOP_SECONDS = 0.03  # A guess at how long after its source a worker has the blocks.
PORT_BITS = 16
# The cost of a source is its distance in workers, plus these.
DISTANT_RANK = 6
OTHER_HOST_COST = 6
PENDING_HOP_COST = 2


@lru_cache(maxsize=4096)
def get_address_key(offer: Offer) -> int:
    return int(ipaddress.ip_address(offer.host)) << PORT_BITS | offer.port


@dataclass(slots=True)
class Worker:
    """The masks have a bit for each block. A worker is assigned each block at most twice."""

    offer: Offer
    expiry_time: float = 0
    ready_time: float = 0
    held_mask: int = 0
    assigned_mask: int = 0
    exhausted_mask: int = 0


class HolderTable:
    def __init__(self) -> None:
        self._workers: dict[int, Worker] = {}  # Oldest first.
        self._keys: list[int] = []  # Sorted.

    def __len__(self) -> int:
        return len(self._keys)

    def assign_sources(self, offer: Offer, block_mask: int, now: float) -> list[Worker]:
        """Return the sources for a reader, best first. The others are for when the first one fails."""
        sources = self._find_sources(get_address_key(offer), block_mask, now)
        if sources:
            sources[0].exhausted_mask |= sources[0].assigned_mask & block_mask
            sources[0].assigned_mask |= block_mask
        return sources

    def add_holder(
        self, offer: Offer, block_mask: int, source: Worker | None, hold_seconds: float, now: float
    ) -> None:
        key = get_address_key(offer)
        worker = self._workers.get(key)
        if worker is None:
            if len(self._keys) == MAX_WORKER_COUNT:
                self._remove_worker(next(iter(self._workers)))
            bisect.insort(self._keys, key)
        if worker is None or worker.offer != offer or worker.expiry_time < now:
            worker = self._workers[key] = Worker(offer, now + hold_seconds)
        worker.held_mask |= block_mask
        worker.ready_time = max(now, source.ready_time if source else 0) + HOP_SECONDS

    def _find_sources(self, key: int, block_mask: int, now: float) -> list[Worker]:
        index = bisect.bisect(self._keys, key)
        costs: dict[int, float] = {}
        # The oldest holders keep the tree shallow when workers start in address order.
        for first_rank, keys in (
            (0, self._keys[max(index - MAX_SCANNED_COUNT, 0) : index][::-1]),
            (0, self._keys[index : index + MAX_SCANNED_COUNT]),
            (DISTANT_RANK, list(itertools.islice(self._workers, MAX_SCANNED_COUNT))),
        ):
            rank = first_rank
            for other_key in keys:
                if other_key == key or other_key in costs or not (worker := self._workers.get(other_key)):
                    continue
                if worker.expiry_time < now or worker.exhausted_mask == worker.held_mask:
                    self._remove_worker(other_key)
                elif not block_mask & (worker.exhausted_mask | ~worker.held_mask):
                    costs[other_key] = (
                        rank
                        + OTHER_HOST_COST * (other_key >> PORT_BITS != key >> PORT_BITS)
                        + PENDING_HOP_COST * max(worker.ready_time - now, 0) / HOP_SECONDS
                    )
                    if (rank := rank + 1) == first_rank + CANDIDATE_COUNT:
                        break
        return [
            self._workers[other_key] for other_key in sorted(costs, key=costs.__getitem__)[:MAX_HOLDER_COUNT]
        ]

    def _remove_worker(self, key: int) -> None:
        del self._workers[key], self._keys[bisect.bisect_left(self._keys, key)]
