"""Measures the time during which reads wait, and divides it among the causes of the waits."""

import time
from collections import Counter, defaultdict
from dataclasses import dataclass

from pinch.model.stalls import StallCause, StallReport, create_stall_report, get_bucket_microseconds
from pinch.policy.scheduler.masks import split_keys
from pinch.policy.scheduler.scheduler import Scheduler


@dataclass(slots=True, eq=False)
class Stall:
    cause: StallCause  # It may change until the stall ends.
    start_time: float
    start_share_seconds: float


def classify_miss(scheduler: Scheduler, keys: range) -> StallCause:
    """Call before the scheduler gets the read, which would make every miss look late."""
    if (key := scheduler.cache.find_absent_key(keys)) is not None:
        return "unrequested" if scheduler.find_plans(dict(split_keys(range(key, key + 1)))) else "unpredicted"
    return "disk" if scheduler.cache.needs_load(keys) else "late"


class StallMeter:
    def __init__(self) -> None:
        self._stalls: set[Stall] = set()
        self._update_time = time.monotonic()
        self._total_seconds = 0.0
        # The integral of 1 / len(self._stalls). A stall's share of the total is its increase.
        self._share_seconds = 0.0
        self._seconds_by_cause: defaultdict[str, float] = defaultdict(float)
        self._histograms: defaultdict[str, Counter[int]] = defaultdict(Counter)

    def start_stall(self, start_time: float, cause: StallCause) -> Stall:
        """A busy agent learns of a stall late, so `start_time` is the reader's."""
        self._advance_totals(min(max(start_time, self._update_time), time.monotonic()))
        stall = Stall(cause, start_time, self._share_seconds)
        self._stalls.add(stall)
        return stall

    def end_stall(self, stall: Stall) -> None:
        self._advance_totals(now := time.monotonic())
        self._stalls.remove(stall)
        self._seconds_by_cause[stall.cause] += self._share_seconds - stall.start_share_seconds
        self._histograms[stall.cause][get_bucket_microseconds(now - stall.start_time)] += 1

    def get_total_seconds(self, now: float) -> float:
        """Return the time during which at least one read waited."""
        return self._total_seconds + (max(now - self._update_time, 0) if self._stalls else 0)

    def create_reports(self) -> dict[str, StallReport]:
        """Return the stalls that have ended, by cause."""
        return {
            cause: create_stall_report(seconds, self._histograms[cause])
            for cause, seconds in self._seconds_by_cause.items()
        }

    def _advance_totals(self, now: float) -> None:
        if self._stalls:
            self._total_seconds += now - self._update_time
            self._share_seconds += (now - self._update_time) / len(self._stalls)
        self._update_time = now
