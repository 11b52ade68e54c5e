"""`pinch runs`."""

import itertools

import click
import msgspec

from pinch.cli._output import print_json, print_table
from pinch.common.errors import UsageError
from pinch.common.system.notices import print_notice
from pinch.model.names import format_size
from pinch.model.protocol import RENEWAL_INTERVAL_SECONDS, ActiveRun
from pinch.model.timeline import decode_timeline
from pinch.worker.reports.advice import create_advice
from pinch.worker.reports.formatting import (
    format_command,
    format_duration,
    format_share,
    format_time,
    print_fields,
)
from pinch.worker.reports.history import RecordedRun, find_run, iterate_runs
from pinch.worker.reports.time_account import format_cpu_times, list_account_rows

MAX_COMMAND_WIDTH = 60


@click.command()
@click.argument("selector", metavar="[RUN]", required=False)
@click.option(
    "-n", "--count", metavar="N", type=click.IntRange(1), default=20, show_default=True, help="Runs to list."
)
@click.option(
    "--active", is_flag=True, help="List the whole cluster's running jobs, on the datasets that you may read."
)
@click.option("--json", "as_json", is_flag=True, help="Print reports as JSON, without their timelines.")
def command(selector: str | None, count: int, active: bool, as_json: bool) -> None:
    """List your last runs, or show one with the digest to cite.

    RUN is the start of an ID from the list, or a file from `pinch run --report`.
    """
    if active:
        if selector is not None:
            raise UsageError("--active lists the cluster's runs, and takes no RUN")
        print_active_runs(as_json)
        return
    if selector is not None:
        run = find_run(selector)
        if as_json:
            print_json(remove_timeline(run))
        else:
            print_run(run)
        return
    runs = list(itertools.islice(iterate_runs(), count))
    if as_json:
        print_json([remove_timeline(run) for run in runs])
    else:
        headings = ("RUN", "STARTED", "VERSION", "STATUS", "TIME", "STALLED", "FETCHED", "COMMAND")
        print_table(headings, map(create_row, runs))


def print_active_runs(as_json: bool) -> None:
    from pinch.common.transport.client import decode_message
    from pinch.tools.cluster.administration import call_cluster

    body = call_cluster(lambda metadata: metadata.send_request("GET", "/v1/runs"))
    registered = sorted(decode_message(body, list[ActiveRun]), key=lambda run: run.started_at)
    runs = [run for run in registered if run.silent_seconds <= 2 * RENEWAL_INTERVAL_SECONDS]
    if as_json:
        print_json(runs)
    else:
        rows = ((run.run_id, format_time(run.started_at), run.version, run.user or "-") for run in runs)
        print_table(("REGISTRATION", "STARTED", "VERSION", "USER"), rows)
    if silent_count := len(registered) - len(runs):
        print_notice(f"{silent_count} more are registered but silent: they are suspended, or were killed")


def remove_timeline(run: RecordedRun) -> dict[str, object]:
    return {name: value for name, value in msgspec.structs.asdict(run).items() if name != "timeline"}


def create_row(run: RecordedRun) -> list[str]:
    text = format_command(run.command)
    return [
        run.run_id,
        format_time(run.started_at),
        run.version or "-",
        run.status,
        format_duration(run.wall_seconds),
        format_duration(run.stall_seconds),
        format_size(run.bytes_fetched),
        text if len(text) <= MAX_COMMAND_WIDTH else text[: MAX_COMMAND_WIDTH - 3] + "...",
    ]


def print_run(run: RecordedRun) -> None:
    fields = [
        ("Run", run.run_id and f"{run.run_id}, started {format_time(run.started_at)}"),
        ("Command", format_command(run.command)),
        ("Cite as", run.version and f"{run.version}, manifest digest {run.manifest_digest}"),
        ("Status", run.status + f", exit status {run.exit_status}" * (run.status != "unknown")),
        ("Failure", run.failure),
        ("Output", run.output_directory),
    ]
    if run.cache_budget_bytes:
        hit_share = format_share(run.read_count - run.miss_count, run.read_count)
        fields += [
            ("Time", f"{format_duration(run.wall_seconds)}, stalled {format_duration(run.stall_seconds)}"),
            *(
                (f"  {name}", f"{format_duration(seconds)}. {description}")
                for name, seconds, description in list_account_rows(run)
            ),
            ("Pinch's CPU", format_cpu_times(run)),
            ("Read", f"{format_size(run.bytes_read)} in {run.read_count:,} reads, {hit_share} hits"),
            (
                "Fetched",
                f"{format_share(run.distinct_bytes_fetched, run.version_bytes)} of "
                f"{format_size(run.version_bytes)}; {format_size(run.bytes_fetched)} transferred, "
                f"{format_size(run.unused_prefetch_bytes)} of it unused",
            ),
            (
                "Cache",
                f"at most {format_size(run.peak_cache_bytes)} of {format_size(run.cache_budget_bytes)}",
            ),
        ]
    advice = create_advice(run, decode_timeline(run.timeline))
    print_fields([*fields, *(("To change", f"{action}. {reason}") for action, reason in advice)])
