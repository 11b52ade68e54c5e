"""Limits how often something that keeps failing is tried."""

from dataclasses import dataclass


@dataclass(slots=True)
class Backoff:
    """Admits `eager_count` attempts, and then one in an interval that grows to `max_interval`."""

    eager_count: int
    max_interval: int
    _request_count: int = 0
    _next_count: int = 0

    def admit_attempt(self) -> bool:
        self._request_count += 1
        if self._request_count < self._next_count:
            return False
        interval = (self._request_count - self.eager_count) // 2
        self._next_count = self._request_count + min(interval, self.max_interval)
        return True

    def record_success(self) -> None:
        self._request_count = self._next_count = 0
