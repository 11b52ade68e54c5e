"""The time by which tokens are issued and expire. One machine's wrong clock must not decide it."""

import statistics
import time
from collections.abc import Sequence


class ClusterClock:
    """Follows this machine's clock until it is set, and then ignores that clock's steps."""

    def __init__(self) -> None:
        self._monotonic_offset: float | None = None
        self.is_confirmed = False  # Whether the time descends from a median of at least three machines.

    def get_time(self) -> float:
        """Return a Unix time."""
        return time.time() if self._monotonic_offset is None else time.monotonic() + self._monotonic_offset

    def set_time(self, unix_time: float) -> None:
        self._monotonic_offset = unix_time - time.monotonic()

    def set_median(self, peer_times: Sequence[float]) -> None:
        """Set the median of this machine's time and peer_times. The previous result breaks a tie."""
        times = [time.time(), *peer_times]
        self.is_confirmed |= len(times) >= 3
        self.set_time(statistics.median(times if len(times) % 2 else [*times, self.get_time()]))
