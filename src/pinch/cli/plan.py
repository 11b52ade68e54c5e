"""`pinch plan`."""

import contextlib
import itertools
from typing import TYPE_CHECKING

import click

from pinch.cli._analysis import AnalysisCommand, analysis_argument
from pinch.cli._output import print_json, print_resolution
from pinch.common.config import load_client_config
from pinch.common.errors import FormatError, UsageError
from pinch.common.system.notices import print_notice
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size, parse_size
from pinch.model.timeline import decode_timeline
from pinch.policy.scheduler.budget import divide_budget
from pinch.policy.scheduler.limit import resolve_max_fetch
from pinch.policy.scheduler.link import INITIAL_BLOCKS_PER_SECOND
from pinch.worker.agent.earlier_runs import describe_inputs
from pinch.worker.agent.identity import create_trace_query
from pinch.worker.agent.scratch import (
    HUNG_DISK_MESSAGE,
    HUNG_DISK_REMEDY,
    create_budget_without_disk,
    get_max_memory_bytes,
    is_scratch_disk_hung,
    resolve_budget,
)
from pinch.worker.ipc.enclosing_run import pin_reference
from pinch.worker.reports.formatting import format_duration, format_share, print_fields
from pinch.worker.reports.history import iterate_runs

if TYPE_CHECKING:
    from pinch.tools.planning.estimate import RunEstimate

MIN_BYTES_PER_SECOND = 1_000_000
RECENT_RUN_COUNT = 20


@click.command(cls=AnalysisCommand)
@click.argument("reference", metavar="NAME[@VERSION]")
@analysis_argument
@click.option("--cache-budget", metavar="SIZE", help="As for `pinch run`.")
@click.option("--max-fetch", metavar="SIZE|PERCENT", help="As for `pinch run`.")
@click.option(
    "--round-trip",
    metavar="MILLISECONDS",
    type=click.IntRange(0, 1000),
    help="The worker's round trip to the cluster. [default: measured from here]",
)
@click.option(
    "--bandwidth",
    metavar="SIZE",
    help="What the worker receives in a second. [default: as in your last run here that filled its link, "
    "or 500MB]",
)
@click.option("--json", "as_json", is_flag=True, help="Print a JSON object.")
def command(
    reference: str,
    analysis: tuple[str, ...],
    cache_budget: str | None,
    max_fetch: str | None,
    round_trip: int | None,
    bandwidth: str | None,
    as_json: bool,
) -> None:
    """Estimate a run's bytes and stall time, without running it.

    Pass the arguments of `pinch run`. It simulates the trace of the most similar earlier run, by any user,
    starting from an empty cache.
    """
    from pinch.policy.simulator.link import LinkProfile
    from pinch.tools.cluster.administration import call_cluster
    from pinch.tools.planning.download import download_trace
    from pinch.tools.planning.estimate import create_estimate

    if cache_budget is not None:  # The budget may be another machine's, so the local disk is ignored.
        budget = divide_budget(parse_size(cache_budget), get_max_memory_bytes())
    elif is_scratch_disk_hung():
        print_notice(f"{HUNG_DISK_MESSAGE}, so the estimate has no disk tier. {HUNG_DISK_REMEDY}")
        budget = create_budget_without_disk(None)
    else:
        budget = resolve_budget(None)
    resolve_max_fetch(max_fetch, 0, 0)
    bytes_per_second = parse_size(bandwidth.removesuffix("/s")) if bandwidth else find_measured_bandwidth()
    if bandwidth and bytes_per_second < MIN_BYTES_PER_SECOND:
        raise UsageError(f"invalid --bandwidth {bandwidth!r}: expected at least 1MB")
    query = create_trace_query(list(analysis))
    config = load_client_config()
    reference = pin_reference(reference, config)
    download = call_cluster(lambda metadata: download_trace(metadata, reference, query), config)
    print_resolution(reference, download.admission.version.label)
    link = LinkProfile(
        download.round_trip_seconds if round_trip is None else round_trip / 1000, bytes_per_second
    )
    max_fetch_bytes = resolve_max_fetch(max_fetch, download.admission.version.size, budget.total_bytes)
    inputs = describe_inputs(list(analysis), config)
    estimate = create_estimate(download, query, inputs, budget, max_fetch_bytes, link)
    if as_json:
        print_json(estimate)
    else:
        print_estimate(estimate)


def find_measured_bandwidth() -> float:
    """A run keeps the scheduler's initial estimate until it has filled its link."""
    initial_rate = INITIAL_BLOCKS_PER_SECOND * BLOCK_BYTES
    for run in itertools.islice(iterate_runs(), RECENT_RUN_COUNT):
        with contextlib.suppress(FormatError):
            if (timeline := decode_timeline(run.timeline)) and timeline.bytes_per_second != initial_rate:
                return timeline.estimate_bandwidth()
    return initial_rate


def print_estimate(estimate: "RunEstimate") -> None:
    costs = [cost for cost in (estimate.with_trace, estimate.without_trace) if cost]
    sizes = dict.fromkeys(map(format_size, sorted(cost.bytes_fetched for cost in costs)))
    stalls = dict.fromkeys(map(format_duration, sorted(cost.stall_seconds for cost in costs)))
    basis = "an earlier run of this command"
    if not estimate.is_same_command:
        basis = (
            "a run of this program with other code, arguments or version, which may have read more or less"
        )
    if not estimate.is_trace_complete:
        basis += "; its trace is incomplete, so the figures are lower bounds"
    read_bytes = estimate.distinct_bytes_read
    limit = f"reads would stall at --max-fetch {format_size(estimate.max_fetch_bytes)}"
    print_fields(
        [
            ("Based on", basis),
            (
                "Reads",
                f"{format_size(read_bytes)}, {format_share(read_bytes, estimate.version_bytes)} of "
                f"{estimate.version}, over {format_duration(estimate.compute_seconds)} of compute time",
            ),
            ("Transfer", " to ".join(sizes)),
            ("Stall", " to ".join(stalls)),
            (
                "Assuming",
                f"a budget of {format_size(estimate.cache_budget_bytes)}, a round trip of "
                f"{estimate.round_trip_seconds * 1000:.1f} ms and {format_size(estimate.bytes_per_second)}/s",
            ),
            ("Refused", estimate.refusal),
            ("Limit", limit if read_bytes > estimate.max_fetch_bytes and not estimate.refusal else None),
        ]
    )
