"""Detects that a run is suspended while its agent, which is in another session or job, is not."""

import time

from pinch.common.system.procfs import read_thread_state

CHECK_SECONDS = 0.25


class SuspensionMeter:
    def __init__(self, owner_pid: int) -> None:
        self._owner_pid = owner_pid
        self._check_time = time.monotonic()

    def take_suspended_seconds(self) -> float:
        """Return the time since the last check if the owner is stopped, and otherwise 0."""
        if (seconds := time.monotonic() - self._check_time) < CHECK_SECONDS:
            return 0
        self._check_time += seconds
        # A longer gap is this process's own suspension, which the timeouts discount themselves.
        return min(seconds, 2 * CHECK_SECONDS) if read_thread_state(self._owner_pid) == b"T" else 0
