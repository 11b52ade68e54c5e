"""Which threads read concurrently, and for how many of the others' reads one of them pauses."""

from collections import deque

MAX_STREAM_COUNT = 256
WINDOW_ACCESS_COUNT = 64
GAP_DECAY = 1 - 1 / 1024  # For each access.


class Streams:
    def __init__(self) -> None:
        self.access_index = 0
        self.concurrent_count = 1
        self.order: list[int] = []  # Most recent first.
        self.last_access_indexes: dict[int, int] = {}  # Of those in `order`.
        self.max_gap = 0.0  # The most accesses that recently came between two of one stream.
        self._distances: deque[int] = deque([0], WINDOW_ACCESS_COUNT)
        self._recent: deque[int] = deque(maxlen=WINDOW_ACCESS_COUNT)

    def record_access(self, stream: int) -> None:
        """Count the streams of the last reads, or those that have read between two reads of one stream."""
        self.access_index += 1
        order, distance = self.order, None
        self.max_gap *= GAP_DECAY
        if (last_index := self.last_access_indexes.get(stream)) is not None:
            distance = order.index(stream)
            if self.access_index - last_index > self.max_gap:
                self.max_gap = self.access_index - last_index
        self.last_access_indexes[stream] = self.access_index
        if distance != 0:
            order.insert(0, stream if distance is None else order.pop(distance))
            if len(order) > MAX_STREAM_COUNT:
                del self.last_access_indexes[order.pop()]
        if len(order) > 1:
            self._distances.append(distance or 0)
            self._recent.append(stream)
            # The count can rise only at the read of a stream beyond it. A decrease may be noticed late.
            if distance is None or distance >= self.concurrent_count or self.access_index % 16 == 0:
                self.concurrent_count = max(max(self._distances) + 1, len(set(self._recent)))
