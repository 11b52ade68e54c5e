"""When a request is late enough to be sent to another source, and the budget of hedges and retries."""

from pinch.model.token_bucket import TokenBucket

MIN_SILENCE_SECONDS = 0.1  # Below the 0.2 s that TCP takes to retransmit a lost last packet.
# Caches and peers wait for their own sources. A herd that left them as soon would return to the replicas.
MIN_HOLDER_SILENCE_SECONDS = 0.4
MAX_LATENCY_SECONDS = 4
HEDGE_BACKOFF = 1.25
MAX_RETRY_BLOCKS = 256
RETRY_BLOCKS_PER_SECOND = 32
RETRY_BLOCKS_PER_FETCHED_BLOCK = 0.1


class HedgePolicy:
    def __init__(self) -> None:
        self.latency_seconds = 0.05
        self._budget = TokenBucket(MAX_RETRY_BLOCKS, RETRY_BLOCKS_PER_SECOND)

    def get_silence_limit(self, is_holder: bool = False) -> float:
        """Return the seconds after which a source that owes a response is avoided."""
        return max(MIN_HOLDER_SILENCE_SECONDS if is_holder else MIN_SILENCE_SECONDS, 3 * self.latency_seconds)

    def get_hedge_delay(self, is_holder: bool = False) -> float:
        """Return the seconds after which an awaited request is hedged, even if its source is sending."""
        return 2 * self.get_silence_limit(is_holder)

    def record_success(self, block_count: int, elapsed_seconds: float) -> None:
        """Hedged attempts count too: without them, the estimate would stay low under overload."""
        self._budget.add_tokens(RETRY_BLOCKS_PER_FETCHED_BLOCK * block_count)
        self.latency_seconds += (min(elapsed_seconds, MAX_LATENCY_SECONDS) - self.latency_seconds) / 16

    def admit_retry(self, block_count: int, now: float) -> bool:
        return self._budget.take_tokens(block_count, now)

    def admit_hedge(self, block_count: int, now: float) -> bool:
        """When everything is late, nothing completes to raise the estimate, so each hedge does."""
        if is_admitted := self.admit_retry(block_count, now):
            self.latency_seconds = min(self.latency_seconds * HEDGE_BACKOFF, MAX_LATENCY_SECONDS)
        return is_admitted
