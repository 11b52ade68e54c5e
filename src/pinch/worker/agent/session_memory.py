"""Bounds what the agent remembers of a run's datasets: their reads, file entries and root pages.

The largest session belongs to the agent's own memory, as in a run of one dataset. The memory tier pays for
the others.
"""

from collections.abc import Sequence

from pinch.common.errors import AdmissionError
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.policy.scheduler.budget import Budget
from pinch.worker.agent.session import Session

CHECK_SECONDS = 0.05
TIER_SHARE = 1 / 4
MIN_RELEASE_BYTES = 64 << 10  # Each release uploads a trace segment, so it must not follow every few reads.


def limit_session_memory(sessions: Sequence[Session], budget: Budget, has_refetches: bool = False) -> int:
    """Release the largest caches until the rest fits TIER_SHARE. Return the bytes that the tier must pay.

    With `has_refetches`, a working set needs that share too.
    """
    max_bytes = 0 if has_refetches else TIER_SHARE * budget.memory_slot_count * BLOCK_BYTES
    sizes = {session: session.count_cached_bytes() for session in sessions}
    last_read = max(sessions, key=lambda session: session.last_read_time)
    for session in sorted(sessions, key=sizes.__getitem__, reverse=True):
        if sizes[session] < MIN_RELEASE_BYTES or sum(sizes.values()) - max(sizes.values()) <= max_bytes:
            break
        if session is not last_read:
            session.release_caches()
            sizes[session] = session.count_cached_bytes()
    totals = [size + session.count_retained_bytes() for session, size in sizes.items()]
    return sum(totals) - max(totals)


def check_session_memory(sessions: Sequence[Session], max_bytes: int) -> None:
    """Raise AdmissionError if the memory that `sessions` cannot release exceeds the tier's `max_bytes`."""
    sizes = [session.count_retained_bytes() for session in sessions]
    if (size := sum(sizes) - max(sizes)) > max_bytes:
        raise AdmissionError(
            f"the state of {len(sessions)} datasets takes {format_size(size)}, but the cache can spare "
            f"{format_size(max_bytes)}: raise --cache-budget, or split the run into several"
        )
