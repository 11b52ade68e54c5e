"""Reports during a run that refetches, which --max-fetch does not count, have multiplied its traffic."""

from pinch.common.system.notices import print_notice
from pinch.model.names import format_size
from pinch.worker.agent.session import Services, Session

PREFETCH_OVERSHOOT_BYTES = 30 << 20


class TrafficNotice:
    def __init__(self, services: Services, sessions: list[Session]) -> None:
        self._services = services
        self._sessions = sessions
        self._announced_bytes = 0

    def check_traffic(self) -> None:
        """Print a notice beyond the bound on a run's distinct bytes, and again at each doubling."""
        fetched_bytes = self._services.record.bytes_fetched
        if fetched_bytes <= 2 * self._announced_bytes:
            return
        distinct_bytes = sum(session.limit.fetched_blocks.total_bytes for session in self._sessions)
        max_bytes = sum(min(2 * session.limit.max_bytes, session.version.size) for session in self._sessions)
        if fetched_bytes > max(max_bytes, distinct_bytes) + PREFETCH_OVERSHOOT_BYTES:
            self._announced_bytes = fetched_bytes
            print_notice(
                f"{format_size(fetched_bytes)} have been transferred for {format_size(distinct_bytes)} of "
                "distinct data, because evicted blocks are needed again, which --max-fetch does not count. "
                f"To avoid that, raise --cache-budget ({format_size(self._services.budget.total_bytes)}) or "
                "the worker's memory"
            )
