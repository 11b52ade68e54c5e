"""Finds the nodes that delay a publish. It does no I/O and reads no clock (journal/placement.md)."""

from collections import defaultdict
from collections.abc import Collection

SLACK_SECONDS = 0.5
MAX_DELAY_FRACTION = 0.25  # Of the publish's time. Bypassing a node means sending its earlier chunks again.


class StragglerDetector:
    def __init__(self, started_at: float, min_delay_seconds: float, max_delay_seconds: float) -> None:
        """Delays count once they add up to min_delay_seconds. A single one of max_delay_seconds suffices."""
        self.started_at = started_at
        self._min_delay_seconds = min_delay_seconds
        self._max_delay_seconds = max_delay_seconds
        self._delay_seconds: defaultdict[str, float] = defaultdict(float)  # By node name.
        self._counted_until: defaultdict[str, float] = defaultdict(float)  # Operations overlap.

    def find_stragglers(
        self, operation_started_at: float, durations: Collection[float], pending_names: set[str], now: float
    ) -> list[str]:
        """One operation has taken `durations` on some nodes, and has yet to succeed on pending_names."""
        if not durations or len(durations) < len(pending_names):
            return []
        due_at = operation_started_at + 2 * max(durations) + SLACK_SECONDS
        if now <= due_at:
            return []
        for name in pending_names:
            self._delay_seconds[name] += now - max(due_at, self._counted_until[name])
            self._counted_until[name] = now
        limit_seconds = max(self._min_delay_seconds, MAX_DELAY_FRACTION * (now - self.started_at))
        return [
            name
            for name in sorted(pending_names)
            if self._delay_seconds[name] > limit_seconds or now - due_at > self._max_delay_seconds
        ]
