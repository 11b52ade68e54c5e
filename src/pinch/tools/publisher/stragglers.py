"""Finds the nodes that delay a publish. It does no I/O and reads no clock (journal/placement.md)."""

from collections import Counter, defaultdict
from collections.abc import Mapping

from pinch.model.ownership import Placement
from pinch.model.topology import compute_partitions

SLACK_SECONDS = 0.5
MAX_DELAY_FRACTION = 0.25  # Of the publish's time. Bypassing a node means sending its earlier chunks again.


class StragglerDetector:
    """Nodes are names. Those of one partition, such as a machine, share their link and count as one."""

    def __init__(self, started_at: float, min_delay_seconds: float, max_delay_seconds: float) -> None:
        """Delays count once they add up to min_delay_seconds. A single one of max_delay_seconds suffices."""
        self.started_at = started_at
        self._min_delay_seconds = min_delay_seconds
        self._max_delay_seconds = max_delay_seconds
        self._delay_seconds: defaultdict[str, float] = defaultdict(float)
        self._counted_until: defaultdict[str, float] = defaultdict(float)  # Operations overlap.
        self._last_durations: dict[str, float] = {}
        self._placement = Placement()
        self._partitions: dict[str, int] = {}
        self._group_counts: Counter[str] = Counter()
        self._suspect_names: set[str] = set()  # They have been stragglers, or avoided.

    def record_duration(self, name: str, seconds: float) -> None:
        self._last_durations[name] = seconds

    def record_placement(self, placement: Placement) -> None:
        if placement is self._placement:
            return
        self._placement, self._partitions = placement, {}
        self._suspect_names.update(member.name for member in placement.members if member.is_avoided)

    def find_stragglers(
        self, operation_started_at: float, durations: Mapping[str, float], pending_names: set[str], now: float
    ) -> list[str]:
        """One operation has taken `durations` on some nodes, and has yet to succeed on pending_names.

        The result includes the earlier stragglers of their partitions, whose avoidance must not expire.
        """
        if not self._partitions:  # Most publishes end before this is needed.
            members = self._placement.members
            self._partitions = dict(
                zip(self._placement.member_indexes, compute_partitions(members), strict=True)
            )
            self._group_counts = Counter(
                members[index].name for group in self._placement.groups for index in group.owners
            )
        pending_names = pending_names & self._partitions.keys()
        pending_count, done_count = (
            len(self._find_partitions(set(item))) for item in (pending_names, durations)
        )
        if pending_count > max(done_count, 1):  # The publisher's own link may be at fault.
            return []
        limit_seconds = max(self._min_delay_seconds, MAX_DELAY_FRACTION * (now - self.started_at))
        suspect_partitions, names = self._find_partitions(self._suspect_names), set()
        for name in pending_names:
            due_at = operation_started_at + 2 * self._estimate_duration(name, durations) + SLACK_SECONDS
            if durations and now > due_at:
                self._delay_seconds[name] += now - max(due_at, self._counted_until[name])
                self._counted_until[name] = now
            max_seconds = self._max_delay_seconds
            if self._partitions[name] in suspect_partitions:
                max_seconds = min(max_seconds, self._min_delay_seconds)
            if now > due_at and (self._delay_seconds[name] > limit_seconds or now - due_at > max_seconds):
                names.add(name)
        self._suspect_names |= names
        partitions = self._find_partitions(names)
        return sorted(name for name in self._suspect_names if self._partitions.get(name) in partitions)

    def _find_partitions(self, names: set[str]) -> set[int]:
        return {self._partitions[name] for name in names if name in self._partitions}

    def _estimate_duration(self, name: str, durations: Mapping[str, float]) -> float:
        """A large disk gets more of each batch, and has a longer queue than a small one on an equal link."""
        counts = self._group_counts
        estimates = [
            seconds * max(counts[name] / (counts[key] or counts[name] or 1), 1)
            for key, seconds in durations.items()
        ]
        if durations and all(2 * counts[key] < counts[name] for key in durations):
            estimates += (
                seconds
                for key, seconds in self._last_durations.items()
                if 2 * counts[key] >= counts[name] and self._partitions.get(key) != self._partitions[name]
            )
        return max(estimates, default=0)
