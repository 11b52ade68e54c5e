"""Simulates a sampled trace, and scales the result to the whole run (journal/plan.md)."""

import msgspec

from pinch.errors import AdmissionError
from pinch.model.access import Access
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import Manifest
from pinch.model.protocol import TraceQuery
from pinch.model.trace import Segment
from pinch.planning.download import Download
from pinch.scheduler.budget import Budget
from pinch.scheduler.limit import check_earlier_runs
from pinch.simulator.link import LinkProfile
from pinch.simulator.simulation import Result, Simulation
from pinch.simulator.workload import Read, create_manifest


class Cost(msgspec.Struct):
    bytes_fetched: int
    stall_seconds: float


class Estimate(msgspec.Struct):
    version: str
    version_bytes: int
    is_same_command: bool  # The trace is of the same code, arguments and version.
    is_trace_complete: bool
    read_count: int
    distinct_bytes_read: int
    compute_seconds: float  # Until the last read.
    cache_budget_bytes: int
    max_fetch_bytes: int
    round_trip_seconds: float
    bytes_per_second: float
    refusal: str | None
    with_trace: Cost  # If the run repeats the traced reads.
    without_trace: Cost | None  # If it makes as many other reads. None for the same command.


def create_estimate(
    download: Download, query: TraceQuery, budget: Budget, max_fetch_bytes: int, link: LinkProfile
) -> Estimate:
    version, traces, sample = download.admission.version, download.admission.traces, download.sample
    trace = traces[0]
    reads, manifest = sample.create_reads(), create_manifest(sample.file_sizes)
    earlier_run = Result(
        trace=create_trace(manifest, reads), distinct_blocks=trace.distinct_bytes // BLOCK_BYTES
    )
    replayed = Simulation(manifest, budget, link, [earlier_run], is_same_command=True).run(reads)
    if sample.is_whole:
        fetch_ratio = replayed.fetched_blocks / max(replayed.distinct_blocks, 1)
    else:
        fetch_ratio = sample.estimate_fetch_ratio(budget.memory_slot_count + budget.disk_slot_count)
    # The simulator counts blocks, and the last block of a file is short.
    bytes_per_block = trace.distinct_bytes * fetch_ratio / max(replayed.fetched_blocks, 1)
    stall_scale = 1 if sample.is_whole else max(bytes_per_block / BLOCK_BYTES, 1)

    def scale_result(result: Result) -> Cost:
        return Cost(round(result.fetched_blocks * bytes_per_block), result.stall_seconds * stall_scale)

    refusal = None
    try:
        check_earlier_runs(traces, query, version.number, max_fetch_bytes)
    except AdmissionError as error:
        refusal = str(error)
    is_same_command = (trace.query.command_key, trace.version_number) == (query.command_key, version.number)
    return Estimate(
        version=version.label,
        version_bytes=version.size,
        is_same_command=is_same_command,
        is_trace_complete=trace.is_complete and sample.segment_count == trace.segment_count,
        read_count=sample.read_count,
        distinct_bytes_read=trace.distinct_bytes,
        compute_seconds=sample.compute_seconds,
        cache_budget_bytes=budget.total_bytes,
        max_fetch_bytes=max_fetch_bytes,
        round_trip_seconds=link.round_trip_seconds,
        bytes_per_second=link.bytes_per_second,
        refusal=refusal,
        with_trace=scale_result(replayed),
        without_trace=None
        if is_same_command
        else scale_result(Simulation(manifest, budget, link).run(reads)),
    )


def create_trace(manifest: Manifest, reads: list[Read]) -> list[Segment]:
    segments: list[Segment] = []
    for read in reads:
        if file := manifest.find_file(read.path):
            if not segments or segments[-1].is_full:
                segments.append(Segment())
            segments[-1].append(Access(read.stream, file, read.offset, read.length, 0), read.gap_seconds)
    return segments
