"""Decides which silent storage nodes are dead. It does no I/O and reads no clock."""

import math
from collections.abc import Collection, Iterable, Mapping

MIN_FAILED_PROBE_COUNT = 3  # A replica that was itself paused sees one failure, however long it took.
START_GRACE_FACTOR = 3
# Many silent nodes suggest overload or a network fault, which repair traffic would make worse.
MAX_INDEPENDENT_FAILURE_COUNT = 8
CORRELATED_FAILURE_FACTOR = 6


class FailureDetector:
    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._failures: dict[str, tuple[float, int]] = {}  # Name -> (first failed probe's time, count).
        self._correlated_until = -math.inf

    def clear_failures(self) -> None:
        self._failures = {}

    def record_round(
        self,
        silent_names: Iterable[str],
        answer_times: Mapping[str, float],
        probed_at: float,
        now: float,
        machine_names: Collection[str] = (),
    ) -> set[str]:
        """Record the nodes that missed a round of probes, and return those whose timeout has passed.

        machine_names are the nodes of one silent machine, which count as one failure.
        """
        failures = {}
        for name in silent_names:
            failed_at, count = self._failures.get(name, (probed_at, 0))
            if answer_times.get(name, -math.inf) < failed_at:  # A late answer resets the timeout.
                failures[name] = (failed_at, count + 1)
        self._failures = failures
        if len(failures.keys() - machine_names) + bool(machine_names) > MAX_INDEPENDENT_FAILURE_COUNT:
            self._correlated_until = now + self._timeout_seconds  # For the last of them to recover.
        factor = CORRELATED_FAILURE_FACTOR if now < self._correlated_until else 1
        return {
            name
            for name, (failed_at, count) in failures.items()
            if count >= MIN_FAILED_PROBE_COUNT
            and now - failed_at
            >= self._timeout_seconds * max(factor, 1 if name in answer_times else START_GRACE_FACTOR)
        }
