"""A discrete-event driver for the production scheduler and predictors.

Reads are replayed one after another in recorded order, so the overlap between parallel readers is lost.
"""

import heapq
import itertools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from functools import partial

from pinch.model.access import Access, get_block_keys
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import Manifest
from pinch.model.protocol import TraceQuery, TraceSummary
from pinch.model.trace import Segment
from pinch.policy.predictors.base import Context
from pinch.policy.predictors.ensemble import PREDICTOR_NAMES, Ensemble
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.instructions import Fetch, Load, Spill
from pinch.policy.scheduler.scheduler import Scheduler, SourceStatistics
from pinch.policy.simulator.link import Link, LinkProfile
from pinch.policy.simulator.workload import Read, split_reads

DISK_LATENCY_SECONDS = 0.001
RUN_ID = "f" * 32


@dataclass
class Result:
    compute_seconds: float = 0
    stall_seconds: float = 0
    read_count: int = 0
    miss_count: int = 0
    fetched_blocks: int = 0
    unused_blocks: int = 0
    distinct_blocks: int = 0
    trace: list[Segment] = field(default_factory=list)
    statistics: dict[str, SourceStatistics] = field(default_factory=dict)


class Simulation:
    def __init__(
        self,
        manifest: Manifest,
        budget: Budget,
        profile: LinkProfile,
        earlier_runs: Sequence[Result] = (),
        is_same_command: bool = False,
        predictor_names: Sequence[str] = PREDICTOR_NAMES,
    ) -> None:
        """`earlier_runs` are the runs whose traces the cluster offers, best match first."""
        self.scheduler = Scheduler(budget)
        self._manifest = manifest
        self._budget = budget
        self._link = Link(profile)
        self._round_trip_seconds = profile.round_trip_seconds
        self._now = 0.0
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._event_ids = itertools.count()
        self._is_waiting = False
        self._result = Result(statistics=self.scheduler.statistics)
        self._traces = {f"{index:032x}": run.trace for index, run in enumerate(earlier_runs)}
        summaries = [
            TraceSummary(
                run_id, TraceQuery(b"", b""), 1, len(run.trace), run.distinct_blocks * BLOCK_BYTES, True
            )
            for run_id, run in zip(self._traces, earlier_runs, strict=True)
        ]
        self._traces[RUN_ID] = self._result.trace
        self._library = TraceLibrary(
            RUN_ID, budget.trace_bytes, self._request_segment, self._result.trace.append
        )
        self._library.add_summaries(summaries)
        self.ensemble = Ensemble(Context(manifest, self._library, self.scheduler, 0), predictor_names)
        if summaries:
            self.ensemble.start_trace(summaries[0], is_same_command)

    def run(self, reads: list[Read]) -> Result:
        result, cache = self._result, self.scheduler.cache
        distinct_keys: set[int] = set()
        self._execute_instructions()
        for read in split_reads(reads, (self._budget.max_request_blocks - 1) * BLOCK_BYTES):
            result.compute_seconds += read.gap_seconds
            self._advance_until(self._now + read.gap_seconds)
            file = self._manifest.find_file(read.path)
            if file is not None and file.is_inline:
                self.ensemble.index.observe_inline_file(file)
            if file is None or file.is_inline or read.offset >= file.entry.size:
                continue
            length = min(read.length, file.entry.size - read.offset)
            keys = get_block_keys(file.ordinal, read.offset, length)
            distinct_keys.update(keys)
            is_hit = all(key in cache.slots and key not in cache.in_flight for key in keys)
            self.ensemble.observe(Access(read.stream, file, read.offset, length, result.compute_seconds))
            result.read_count += 1
            if not is_hit:
                self._wait_for_blocks(keys)
            self._execute_instructions()
        result.unused_blocks = self.scheduler.unused_prefetch_bytes // BLOCK_BYTES + len(cache.in_flight)
        result.distinct_blocks = len(distinct_keys)
        if len(self._library.open_segment):
            result.trace.append(self._library.open_segment)
        return result

    def _wait_for_blocks(self, keys: range) -> None:
        start_time = self._now
        self._is_waiting = True
        self.scheduler.request_blocks(0, keys)
        self._execute_instructions()
        while self._is_waiting:
            self._advance_until(self._events[0][0])
        self.scheduler.release_request(0)
        self._result.miss_count += 1
        self._result.stall_seconds += self._now - start_time

    def _advance_until(self, time: float) -> None:
        while self._events and self._events[0][0] <= time:
            self._now, _, callback = heapq.heappop(self._events)
            callback()
            if not self._events or self._events[0][0] > self._now:
                self._execute_instructions()
        self._now = time

    def _schedule(self, time: float, callback: Callable[[], object]) -> None:
        heapq.heappush(self._events, (time, next(self._event_ids), callback))

    def _request_segment(self, run_id: str, index: int) -> None:
        arrival = self._now + 2 * self._round_trip_seconds
        self._schedule(arrival, lambda: self._library.add_segment(run_id, index, self._traces[run_id][index]))

    def _execute_instructions(self) -> None:
        scheduler = self.scheduler
        for instruction in scheduler.take_instructions():
            if isinstance(instruction, Fetch):
                self._result.fetched_blocks += len(instruction.slots)
                for key in range(instruction.first_key, instruction.first_key + len(instruction.slots)):
                    arrival = self._link.send_block(key, self._now)
                    self._schedule(arrival, partial(scheduler.complete_block, key, BLOCK_BYTES))
                self._schedule(
                    arrival, partial(scheduler.record_transfer, len(instruction.slots), self._now, arrival)
                )
            elif isinstance(instruction, Load):
                self._schedule(
                    self._now + DISK_LATENCY_SECONDS, partial(scheduler.complete_load, instruction.key, True)
                )
            elif isinstance(instruction, Spill):
                self._schedule(
                    self._now + DISK_LATENCY_SECONDS, partial(scheduler.complete_spill, instruction.key, True)
                )
            else:
                self._is_waiting = False
