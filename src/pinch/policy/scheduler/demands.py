"""The requests of readers that have missed, from their admission to the cache until their release."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from pinch.policy.scheduler.cache import Cache
from pinch.policy.scheduler.instructions import Reply
from pinch.policy.scheduler.masks import Blocks, split_keys


@dataclass(slots=True)
class Request:
    parts: list[Blocks]
    missing_count: int = 0
    is_started: bool = False


class DemandQueue:
    def __init__(self, cache: Cache, min_reserve_count: int, unpin_windows: Callable[[], None]) -> None:
        self.requests: dict[int, Request] = {}
        self.queued_ids: deque[int] = deque()  # Of the requests that wait for slots.
        self.replies: list[Reply] = []
        self.reserve_count = (
            min_reserve_count  # The slots that windows leave. It grows to the largest request.
        )
        self._cache = cache
        self._unpin_windows = unpin_windows
        self._missing_masks: dict[int, dict[int, int]] = {}  # By chunk ID and request ID.

    def add_request(self, request_id: int, keys: range) -> None:
        """Queue a demand for at most `budget.max_request_blocks` blocks. A Reply follows."""
        self.requests[request_id] = Request(split_keys(keys))
        self.reserve_count = max(self.reserve_count, len(keys))
        self.queued_ids.append(request_id)

    def release_request(self, request_id: int) -> None:
        """Unpin the blocks of a request, answered or not."""
        request = self.requests.pop(request_id)
        if not request.is_started:
            self.queued_ids.remove(request_id)
            return
        for chunk_id, mask in request.parts:
            self._cache.unpin_blocks(chunk_id, mask)
            if request.missing_count and request_id in self._missing_masks.get(chunk_id, ()):
                self._remove_waiter(chunk_id, request_id)

    def get_awaited_mask(self, chunk_id: int) -> int:
        awaited = 0
        if masks := self._missing_masks.get(chunk_id):
            for mask in masks.values():
                awaited |= mask
        return awaited

    def record_arrival(self, chunk_id: int, mask: int) -> None:
        masks = self._missing_masks.get(chunk_id)
        for request_id, missing in list(masks.items()) if masks else ():
            if arrived := missing & mask:
                request = self.requests[request_id]
                request.missing_count -= arrived.bit_count()
                self._missing_masks[chunk_id][request_id] = missing ^ arrived
                if missing == arrived:
                    self._remove_waiter(chunk_id, request_id)
                if not request.missing_count:
                    self.replies.append(Reply(request_id))

    def start_requests(self) -> None:
        """Start the queued requests in order, as far as slots are available."""
        cache = self._cache
        while self.queued_ids:
            request = self.requests[self.queued_ids[0]]
            if cache.must_wait_for_spills and self._count_new_slots(request) > cache.memory.free_count:
                return
            if self._count_required_slots(request) > cache.available_count:
                if len(self.requests) > len(self.queued_ids) or cache.in_flight_count or cache.spilling_count:
                    return
                self._unpin_windows()  # Nothing in progress will free a slot.
            self._start_request(self.queued_ids.popleft(), request)

    def _count_new_slots(self, request: Request) -> int:
        get_chunk = self._cache.get_chunk
        return sum((mask & ~get_chunk(chunk_id).memory.mask).bit_count() for chunk_id, mask in request.parts)

    def _count_required_slots(self, request: Request) -> int:
        """Return how far `available_count` can fall when the request's blocks are pinned and in memory."""
        chunks = ((self._cache.get_chunk(chunk_id), mask) for chunk_id, mask in request.parts)
        return sum((mask & ~(chunk.memory.mask & chunk.pinned)).bit_count() for chunk, mask in chunks)

    def _start_request(self, request_id: int, request: Request) -> None:
        cache, request.is_started = self._cache, True
        # All parts are pinned first, so that none is evicted for another.
        for chunk, mask in [(cache.pin_blocks(chunk_id, mask), mask) for chunk_id, mask in request.parts]:
            if on_disk := mask & chunk.disk.mask & ~chunk.memory.mask:
                cache.start_load(chunk, on_disk, is_demand=True)
            if absent := mask & ~chunk.memory.mask:
                cache.start_fetch(chunk, absent, None)
            if missing := mask & chunk.in_flight:
                request.missing_count += missing.bit_count()
                self._missing_masks.setdefault(chunk.id, {})[request_id] = missing
        if not request.missing_count:
            self.replies.append(Reply(request_id))

    def _remove_waiter(self, chunk_id: int, request_id: int) -> None:
        masks = self._missing_masks[chunk_id]
        del masks[request_id]
        if not masks:
            del self._missing_masks[chunk_id]
