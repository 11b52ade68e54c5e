"""Simulates a sampled trace, and scales the result to the whole run (journal/plan.md)."""

import msgspec

from pinch.common.errors import AdmissionError
from pinch.model.access import Access
from pinch.model.digest import BLOCK_BYTES
from pinch.model.manifest import Manifest
from pinch.model.protocol import TraceQuery
from pinch.model.trace import Segment
from pinch.policy.scheduler.budget import Budget
from pinch.policy.scheduler.link import QUEUEABLE_BLOCKS
from pinch.policy.simulator.baselines import count_belady_misses, get_read_keys
from pinch.policy.simulator.link import LinkProfile
from pinch.policy.simulator.simulation import Result, Simulation
from pinch.policy.simulator.workload import Read, create_manifest
from pinch.tools.planning.download import DownloadedTrace
from pinch.tools.planning.sample import TraceSample
from pinch.worker.agent.earlier_runs import check_earlier_runs
from pinch.worker.ipc.settings import RunInputs

MAX_UNPRESSURED_RATIO = 1.05


class Cost(msgspec.Struct):
    bytes_fetched: int
    stall_seconds: float


class RunEstimate(msgspec.Struct):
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
    download: DownloadedTrace,
    query: TraceQuery,
    inputs: RunInputs | None,
    budget: Budget,
    max_fetch_bytes: int,
    link: LinkProfile,
) -> RunEstimate:
    version, traces, sample = download.admission.version, download.admission.traces, download.sample
    trace = traces[0]
    is_same_command = (trace.query.command_key, trace.version_number) == (query.command_key, version.number)
    costs = simulate_sample(sample, trace.distinct_bytes, budget, link, is_same_command)
    refusal = None
    try:
        check_earlier_runs(traces, query, inputs, version.number, max_fetch_bytes)
    except AdmissionError as error:
        refusal = str(error)
    return RunEstimate(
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
        with_trace=costs[0],
        without_trace=costs[1],
    )


def simulate_sample(
    sample: TraceSample, distinct_bytes: int, budget: Budget, link: LinkProfile, is_same_command: bool
) -> tuple[Cost, Cost | None]:
    """Return the cost with the trace and, unless the run will repeat it, without."""
    reads, manifest = sample.create_reads(), create_manifest(sample.file_sizes)
    slot_count = budget.memory_slot_count + budget.disk_slot_count
    fetches, scale = sample.estimate_fetches(slot_count), 1.0
    if not sample.is_whole:
        # Windows lose the reuse between them, so give them the whole trace's compute time for each fetch.
        keys = [key for keys in get_read_keys(manifest, reads) for key in keys]
        scale = max(fetches.block_count / max(count_belady_misses(keys, slot_count), 1), 1)
        gap_factor = sample.compute_seconds / scale / max(sum(read.gap_seconds for read in reads), 1e-6)
        reads = [read._replace(gap_seconds=read.gap_seconds * gap_factor) for read in reads]
    earlier_run = Result(trace=create_trace(manifest, reads), distinct_blocks=distinct_bytes // BLOCK_BYTES)
    replayed = Simulation(manifest, budget, link, [earlier_run], is_same_command=True).run(reads)
    ratio = replayed.fetched_blocks / max(replayed.distinct_blocks, 1) if sample.is_whole else fetches.ratio
    # The simulator counts blocks, and the last block of a file is short.
    bytes_per_block = distinct_bytes * ratio / max(replayed.fetched_blocks, 1)

    link_stall = 0.0
    if not sample.is_whole:
        # Windows even out bursts. A cache full of blocks that will be read again allows a short lead only.
        lead_blocks = budget.memory_slot_count
        if ratio > MAX_UNPRESSURED_RATIO:
            lead_blocks = min(lead_blocks, QUEUEABLE_BLOCKS)
        block_bytes = max(distinct_bytes * ratio / max(fetches.block_count, 1), 1)
        link_stall = fetches.get_link_stall(link.bytes_per_second / block_bytes, lead_blocks)

    def create_cost(result: Result) -> Cost:
        stall_seconds = max(result.stall_seconds * scale, link_stall)
        return Cost(round(result.fetched_blocks * bytes_per_block), stall_seconds)

    if is_same_command:
        return create_cost(replayed), None
    return create_cost(replayed), create_cost(Simulation(manifest, budget, link).run(reads))


def create_trace(manifest: Manifest, reads: list[Read]) -> list[Segment]:
    segments: list[Segment] = []
    for read in reads:
        if file := manifest.find_file(read.path):
            if not segments or segments[-1].is_full:
                segments.append(Segment())
            segments[-1].append(Access(read.stream, file, read.offset, read.length, 0), read.gap_seconds)
    return segments
