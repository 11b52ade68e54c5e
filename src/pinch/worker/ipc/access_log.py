"""Rings in shared memory through which readers report hits without a system call."""

import struct
import time

RECORD = struct.Struct("<dqqII")  # time, file ID, offset, length, stream
LOG_BYTES = 16 << 10
HEADER_BYTES = 128  # The two counters are on different cache lines.
CAPACITY = (LOG_BYTES - HEADER_BYTES) // RECORD.size
WRITTEN, CONSUMED = 0, 8
INFERRED_FLAG = 1 << 31  # In a stream, which is a thread ID. See Access.is_inferred.
WINDOW_FLAG = 1 << 30  # Likewise. The read is readahead, of which the process may touch only the start.
WAIT_STEP_SECONDS, MAX_WAIT_STEP_COUNT = 0.0001, 30

Record = tuple[float, int, int, int, int]


class AccessLog:
    """One reader thread appends, and the agent consumes. Records affect prediction only, never data."""

    def __init__(self, memory: memoryview, log_index: int) -> None:
        ring = memory[log_index * LOG_BYTES : (log_index + 1) * LOG_BYTES]
        self._counters = ring[:HEADER_BYTES].cast("q")
        self._records = ring[HEADER_BYTES:]

    def append(self, read_time: float, file_id: int, offset: int, length: int, stream: int) -> bool:
        """Return False if the ring is full."""
        count = self._counters[WRITTEN]
        if count - self._counters[CONSUMED] >= CAPACITY:
            return False
        RECORD.pack_into(
            self._records, count % CAPACITY * RECORD.size, read_time, file_id, offset, length, stream
        )
        self._counters[WRITTEN] = count + 1
        return True

    def wait_for_space(self) -> None:
        """Give the agent a few milliseconds to consume a full ring."""
        for _ in range(MAX_WAIT_STEP_COUNT):
            if self._counters[WRITTEN] - self._counters[CONSUMED] < CAPACITY:
                return
            time.sleep(WAIT_STEP_SECONDS)

    def consume(self) -> list[Record]:
        start, stop = self._counters[CONSUMED], self._counters[WRITTEN]
        if start == stop:
            return []
        records = [
            RECORD.unpack_from(self._records, index % CAPACITY * RECORD.size) for index in range(start, stop)
        ]
        self._counters[CONSUMED] = stop
        return records
