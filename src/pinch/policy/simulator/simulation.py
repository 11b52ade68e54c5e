"""A discrete-event driver for the production scheduler and predictors."""

import heapq
import itertools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import partial

from pinch.model.access import Access, get_block_keys
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import Manifest
from pinch.model.protocol import TraceQuery, TraceSummary
from pinch.model.trace import Segment
from pinch.policy.predictors.ensemble import PREDICTOR_NAMES, Ensemble
from pinch.policy.predictors.traces import TraceLibrary
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.instructions import Fetch, Load, Spill
from pinch.policy.scheduler.scheduler import Scheduler
from pinch.policy.scheduler.waste import SourceStatistics
from pinch.policy.simulator.link import Link, LinkProfile
from pinch.policy.simulator.workload import Read, split_reads

DISK_LATENCY_SECONDS = 0.001
BARRIER_POLL_SECONDS = 0.001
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
        self.disk_bytes_per_second = math.inf
        self._disk_free_time = 0.0
        self._manifest = manifest
        self._budget = budget
        self._link = Link(profile)
        self._round_trip_seconds = profile.round_trip_seconds
        self._now = 0.0
        self._events: list[tuple[float, int, Callable[[], object]]] = []
        self._event_ids = itertools.count()
        self._waiting_readers: dict[int, Iterator[float | range]] = {}  # By request ID.
        self._reader_count = 0
        self._stall_start_time = 0.0
        self._distinct_keys: set[int] = set()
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
        self.ensemble = Ensemble(manifest, self._library, self.scheduler, 0, predictor_names)
        if summaries:
            self.ensemble.start_trace(summaries[0], is_same_command)

    def run(self, reads: list[Read]) -> Result:
        """Make `reads` one after another, whatever their streams, so that no two misses overlap."""
        return self.run_readers([reads])

    def run_readers(self, readers: Sequence[Iterable[Read | None]]) -> Result:
        """Run `readers` concurrently. A reader yields None while it waits for another."""
        result, cache = self._result, self.scheduler.cache
        self._reader_count = len(readers)
        self._execute_instructions()
        for reads in readers:
            self._resume_reader(self._iterate_waits(reads))
        while self._reader_count:
            self._now, _, callback = heapq.heappop(self._events)
            callback()
            if not self._events or self._events[0][0] > self._now:
                self._execute_instructions()
        result.compute_seconds = self._now - result.stall_seconds
        result.unused_blocks = self.scheduler.unused_prefetch_bytes // BLOCK_BYTES + cache.in_flight_count
        result.distinct_blocks = len(self._distinct_keys)
        if len(self._library.open_segment):
            result.trace.append(self._library.open_segment)
        return result

    def _iterate_waits(self, reads: Iterable[Read | None]) -> Iterator[float | range]:
        """Make the reads, and yield each delay in seconds and the keys of each miss."""
        cache, max_bytes = self.scheduler.cache, (self._budget.max_request_blocks - 1) * BLOCK_BYTES
        for whole_read in reads:
            if whole_read is None:
                yield BARRIER_POLL_SECONDS
                continue
            for read in split_reads([whole_read], max_bytes):
                yield read.gap_seconds
                file = self._manifest.find_file(read.path)
                if file is not None and file.is_inline:
                    self.ensemble.index.observe_inline_file(file)
                if file is None or file.is_inline or read.offset >= file.entry.size:
                    continue
                length = min(read.length, file.entry.size - read.offset)
                keys = get_block_keys(file.ordinal, read.offset, length)
                self._distinct_keys.update(keys)
                is_hit = len(cache.get_resident_slots(keys)) == len(keys)
                time = self._stall_start_time if self._waiting_readers else self._now
                access = Access(read.stream, file, read.offset, length, time - self._result.stall_seconds)
                self.ensemble.observe(access, self.scheduler.record_read(read.stream, keys))
                self._result.read_count += 1
                if not is_hit:
                    yield keys
                self._execute_instructions()

    def _resume_reader(self, reader: Iterator[float | range]) -> None:
        wait = next(reader, None)
        if wait is None:
            self._reader_count -= 1
        elif isinstance(wait, range):
            if not self._waiting_readers:
                self._stall_start_time = self._now
            self._result.miss_count += 1
            self._waiting_readers[self._result.miss_count] = reader
            self.scheduler.request_blocks(self._result.miss_count, wait)
            self._execute_instructions()
        else:
            self._schedule(self._now + wait, partial(self._resume_reader, reader))

    def _end_miss(self, request_id: int) -> None:
        self.scheduler.release_request(request_id)
        reader = self._waiting_readers.pop(request_id)
        if not self._waiting_readers:
            self._result.stall_seconds += self._now - self._stall_start_time
        self._resume_reader(reader)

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
                for key in instruction.keys:
                    arrival = self._link.send_block(key, self._now)
                    self._schedule(
                        arrival, partial(scheduler.complete_blocks, range(key, key + 1), BLOCK_BYTES)
                    )
                self._schedule(
                    arrival, partial(scheduler.record_transfer, len(instruction.slots), self._now, arrival)
                )
            elif isinstance(instruction, Load | Spill):
                block_count = len(instruction.slots)
                self._disk_free_time = max(self._disk_free_time, self._now)
                self._disk_free_time += block_count * BLOCK_BYTES / self.disk_bytes_per_second
                end_time = self._disk_free_time + DISK_LATENCY_SECONDS
                complete = (
                    scheduler.complete_load if isinstance(instruction, Load) else scheduler.complete_spill
                )
                self._schedule(
                    end_time, partial(scheduler.record_disk_job, block_count, end_time - self._now)
                )
                self._schedule(end_time, partial(complete, instruction.keys, True))
            else:
                self._schedule(self._now, partial(self._end_miss, instruction.request_id))
