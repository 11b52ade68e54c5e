"""A rate limit that reads no clock."""


class TokenBucket:
    def __init__(self, capacity: float, tokens_per_second: float) -> None:
        self._capacity = self._tokens = capacity
        self._tokens_per_second = tokens_per_second
        self._time = 0.0

    def add_tokens(self, count: float) -> None:
        self._tokens += count

    def take_tokens(self, count: float, now: float) -> bool:
        """Take all of `count` or nothing."""
        self._tokens = min(self._tokens + (now - self._time) * self._tokens_per_second, self._capacity)
        self._time = now
        if self._tokens < count:
            return False
        self._tokens -= count
        return True
