"""Finds the lowest number of concurrent reads that gives a disk's throughput, by hill climbing."""

MAX_LIMIT = 16
MIN_WINDOW_SECONDS = 0.25
WINDOW_CALLS_PER_LIMIT = 4
LIMIT_EXPONENT = 0.3  # Twice the limit must give 23% more throughput.
HOLD_WINDOW_COUNT = 16  # After a trial that has lost.


class QueueDepth:
    """A hard disk gets 1, since interleaved reads make it seek. An SSD or an array gets more."""

    def __init__(self) -> None:
        self.limit = 1
        self._best_limit, self._best_score = 1, 0.0
        self._is_increasing = True
        self._hold_count = 0
        self._window_start: float | None = None
        self._call_count = self._access_count = 0

    def record_call(self, access_count: int, is_limited: bool, now: float) -> None:
        """Record the end of a call. A window counts only if the limit has held back reads throughout."""
        if is_limited and self._window_start is not None:
            self._call_count += 1
            self._access_count += access_count
            seconds = now - self._window_start
            if seconds < MIN_WINDOW_SECONDS or self._call_count < WINDOW_CALLS_PER_LIMIT * self.limit:
                return
            self._choose_limit(self._access_count / seconds / self.limit**LIMIT_EXPONENT)
        self._window_start, self._call_count, self._access_count = now if is_limited else None, 0, 0

    def _choose_limit(self, score: float) -> None:
        if self.limit == self._best_limit or score > self._best_score:
            self._best_limit, self._best_score = self.limit, score
            self._hold_count -= 1
        else:
            self._is_increasing, self._hold_count = not self._is_increasing, HOLD_WINDOW_COUNT
        self.limit = self._best_limit
        if self._hold_count <= 0:
            if self.limit in (1, MAX_LIMIT):
                self._is_increasing = self.limit == 1
            self.limit = self.limit * 2 if self._is_increasing else self.limit // 2
