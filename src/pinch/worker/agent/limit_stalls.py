"""The requests that --max-fetch blocks: one notice when they stall, and the run's failure at the timeout."""

import math
import time
from collections.abc import Callable, Hashable

from pinch.common.system.notices import print_notice
from pinch.model.names import format_size
from pinch.worker.agent.session import Services, Session
from pinch.worker.ipc.messages import MissingChunk

MAX_RETRY_GAP_SECONDS = 0.5  # Blocked requests are retried far more often, unless the job is suspended.


class LimitStalls:
    def __init__(self, services: Services, raise_command: str) -> None:
        self.must_wait: Callable[[], bool] = lambda: False  # It is asked at each timeout.
        self._services = services
        self._raise_command = raise_command
        self._deadlines: dict[Hashable, float] = {}
        self._last_attempt_time = 0.0

    def __contains__(self, request: Hashable) -> bool:
        return request in self._deadlines

    def block_request(self, request: Hashable, session: Session, chunk: MissingChunk) -> None:
        """Call this for each attempt of a request that the limit refuses."""
        limit = f"the --max-fetch limit of {format_size(session.limit.max_bytes)}"
        now = time.monotonic()
        if (suspended_seconds := now - self._last_attempt_time - MAX_RETRY_GAP_SECONDS) > 0:
            self.extend_deadlines(suspended_seconds)
        self._last_attempt_time = now
        if request not in self._deadlines:
            timeout = self._services.settings.stall_timeout
            if not self._deadlines:
                period = f" within {timeout:g} s" if math.isfinite(timeout) else ""
                print_notice(
                    f"reads of {session.version.label} have reached {limit} and are stalled. "
                    f"To raise it, run{period}: {self._raise_command}"
                )
            self._deadlines[request] = now + timeout
        elif -math.inf < self._deadlines[request] < now and self.must_wait():
            self._deadlines[request] = math.inf
        elif now > self._deadlines[request]:
            self._services.record.fail_chunk(chunk, f"was not fetched, because the run reached {limit}")

    def extend_deadlines(self, suspended_seconds: float) -> None:
        for request, deadline in self._deadlines.items():
            self._deadlines[request] = deadline + suspended_seconds

    def release_request(self, request: Hashable) -> None:
        self._deadlines.pop(request, None)

    def expire_requests(self) -> None:
        self._deadlines = dict.fromkeys(self._deadlines, -math.inf)
