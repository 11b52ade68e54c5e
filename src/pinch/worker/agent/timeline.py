"""Records a run's timeline. Each series drops every second item when it is full, so memory is bounded."""

import time

from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import File
from pinch.model.timeline import AccessSample, Counters, LookaheadState, Outcome, SampledAccess, Timeline
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.worker.agent.record import RunRecord
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES

MAX_COUNTERS_COUNT = 256
MAX_ACCESS_COUNT = 768  # For each outcome.
MAX_PATH_BYTES = 200
MAX_ENCODED_BYTES = MAX_MESSAGE_BYTES // 2
INITIAL_INTERVAL_SECONDS = 0.005


class TimelineRecorder:
    def __init__(self, record: RunRecord, scheduler: Scheduler, budget: Budget) -> None:
        self._record = record
        self._scheduler = scheduler
        self._budget = budget
        self._start_time = time.monotonic()
        self._interval_seconds = INITIAL_INTERVAL_SECONDS
        self._next_time = 0.0
        self._counters: list[Counters] = []
        self._access_counts: dict[Outcome, int] = {"hit": 0, "late": 0, "miss": 0}
        self._samples = {outcome: AccessSample() for outcome in self._access_counts}

    def add_access(self, now: float, file: File, offset: int, keys: range, has_waited: bool) -> None:
        """Call before the scheduler gets the read's demand, which would make every miss look late."""
        outcome: Outcome = "hit"
        if has_waited:
            outcome = "late" if self._scheduler.cache.find_absent_key(keys) is None else "miss"
        sample, index = self._samples[outcome], self._access_counts[outcome]
        self._access_counts[outcome] = index + 1
        if index % sample.stride == 0:
            milliseconds = int((now - self._start_time) * 1000)
            path = file.path[-MAX_PATH_BYTES:]
            sample.accesses.append(SampledAccess(milliseconds, path, offset, file.entry.size))
            if len(sample.accesses) > MAX_ACCESS_COUNT:
                sample.halve_accesses()

    def poll_counters(self) -> None:
        now = time.monotonic()
        if now >= self._next_time:
            self._add_counters(now)
            if len(self._counters) > MAX_COUNTERS_COUNT:
                del self._counters[1::2]
                self._interval_seconds = (now - self._start_time) / len(self._counters)
            self._next_time = now + self._interval_seconds

    def encode_timeline(
        self, max_fetch_bytes: int, is_prefetch_enabled: bool, lookahead_state: LookaheadState = "unused"
    ) -> bytes:
        """Return at most MAX_ENCODED_BYTES, so that the report fits in one message."""
        self._add_counters(time.monotonic())
        link = self._scheduler.link
        timeline = Timeline(
            self._counters,
            self._samples,
            link.round_trip_seconds,
            link.blocks_per_second * BLOCK_BYTES,
            max_fetch_bytes,
            is_prefetch_enabled,
            lookahead_state,
        )
        while len(data := timeline.encode()) > MAX_ENCODED_BYTES:
            for sample in self._samples.values():
                sample.halve_accesses()
        return data

    def _add_counters(self, now: float) -> None:
        record, cache = self._record, self._scheduler.cache
        self._counters.append(
            Counters(
                now - self._start_time,
                record.read_count,
                record.miss_count,
                self._access_counts["late"],
                record.bytes_fetched,
                record.stall_meter.get_total_seconds(now),
                self._budget.get_used_bytes(cache.memory_block_count),
                cache.disk_block_count * BLOCK_BYTES,
            )
        )
