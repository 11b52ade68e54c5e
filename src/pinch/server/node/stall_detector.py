"""Tells a hung disk from a busy one. It does no I/O and reads no clock (journal/disk-faults.md).

An operation waits on both. On a busy disk, other operations that have waited complete in the meantime.
"""

import math
from dataclasses import dataclass
from typing import Literal

Access = Literal["read", "write"]

MIN_QUEUED_SECONDS = 0.1  # A faster operation was served from a cache or by an idle disk.
# The longest waits, in timeouts: while only other processes show progress, and however busy the disk is.
BUSY_DEVICE_TIMEOUT_FACTOR = 3
MAX_TIMEOUT_FACTOR = 8


@dataclass(eq=False, slots=True)
class Operation:
    access: Access
    path: str
    started_at: float


class StallDetector:
    """Time passes only in `advance_time`, so a paused process finds no stall. Any thread may start and end
    operations.
    """

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._now = 0.0
        self._operations: set[Operation] = set()
        self._progress_times: dict[Access, float] = {"read": 0, "write": 0}
        self._device_progress_time = -math.inf

    def advance_time(self, seconds: float) -> None:
        self._now += seconds

    def start_operation(self, access: Access, path: str) -> Operation:
        self._operations.add(operation := Operation(access, path, self._now))
        return operation

    def end_operation(self, operation: Operation, duration_seconds: float) -> None:
        self._operations.remove(operation)
        if duration_seconds >= MIN_QUEUED_SECONDS:
            self._progress_times[operation.access] = self._now

    def record_device_writes(self) -> None:
        """A sync also waits for the data of other files and processes."""
        self._device_progress_time = self._now

    def list_operations(self, min_age_seconds: float) -> list[Operation]:
        return [item for item in self._operations.copy() if self._now - item.started_at >= min_age_seconds]

    def find_hung_operation(self) -> Operation | None:
        timeout_seconds = self._timeout_seconds
        is_device_busy = self._now - self._device_progress_time < timeout_seconds
        for operation in self.list_operations(timeout_seconds):
            factor = BUSY_DEVICE_TIMEOUT_FACTOR if is_device_busy and operation.access == "write" else 1
            if (
                self._now - max(operation.started_at, self._progress_times[operation.access])
                >= factor * timeout_seconds
                or self._now - operation.started_at >= MAX_TIMEOUT_FACTOR * timeout_seconds
            ):
                return operation
        return None
