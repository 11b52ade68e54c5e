"""`pinch run`."""

import contextlib
import math
import os
import signal
import time
from typing import BinaryIO

import click
import msgspec

from pinch.cli import fail_enclosing_run, is_parent_shell
from pinch.cli._analysis import AnalysisCommand, analysis_argument
from pinch.common.errors import PinchError, UnavailableError, UsageError
from pinch.common.system.notices import print_notice
from pinch.model.names import parse_size
from pinch.policy.scheduler.limit import resolve_max_fetch
from pinch.worker.agent.earlier_runs import describe_inputs
from pinch.worker.agent.identity import create_trace_query
from pinch.worker.ipc.enclosing_run import find_enclosing_run
from pinch.worker.ipc.memory_access import create_memory_scope
from pinch.worker.ipc.messages import Failure, Report
from pinch.worker.ipc.settings import DEFAULT_STALL_TIMEOUT_SECONDS, AgentSettings
from pinch.worker.reports.history import create_run_id, record_run
from pinch.worker.run.datasets import check_references
from pinch.worker.run.placeholder import DATA_PLACEHOLDER, has_placeholder, split_command
from pinch.worker.run.run import launch_run
from pinch.worker.run.spare_agent import load_config_once


@click.command(cls=AnalysisCommand)
@click.argument("reference", metavar="NAME[@VERSION]")
@analysis_argument
@click.option(
    "--with",
    "other_references",
    metavar="NAME[@VERSION]",
    multiple=True,
    help="Also mount this dataset, read-only, at {data:NAME}, under the same budget. Repeatable.",
)
@click.option(
    "--cache-budget",
    metavar="SIZE",
    help="Limit on memory and scratch disk for the cache. "
    "[default: the shared agent's, or else a quarter of the memory limit and half of the free scratch space]",
)
@click.option(
    "--max-fetch",
    metavar="SIZE|PERCENT",
    help="Limit on the distinct data that the analysis reads. [default: 50%, and at least the budget]",
)
@click.option(
    "--stall-timeout",
    metavar="SECONDS",
    type=click.FloatRange(0, min_open=True),
    default=DEFAULT_STALL_TIMEOUT_SECONDS,
    show_default=True,
    help="How long a read may wait without progress before the run fails.",
)
@click.option("--no-prefetch", is_flag=True, help="Fetch on demand only.")
@click.option("--no-mount", is_flag=True, help="Do not mount; the analysis reads through pinch.open.")
@click.option(
    "--mount-path",
    metavar="DIRECTORY",
    help="Mount on this empty or absent directory, for tools that store absolute paths.",
)
@click.option(
    "--output-directory",
    metavar="DIRECTORY",
    help="Keep what is written under {data} here. [default: a new ./pinch-output-*, if anything is written]",
)
@click.option(
    "--placeholder",
    metavar="TEXT",
    help="Replace every TEXT in COMMAND by the mounted version, and leave {data} as it is. "
    "An empty TEXT replaces nothing.",
)
@click.option("--report", "report_file", type=click.File("wb", lazy=False), help="Write a JSON report here.")
def command(
    reference: str,
    analysis: tuple[str, ...],
    other_references: tuple[str, ...],
    cache_budget: str | None,
    max_fetch: str | None,
    stall_timeout: float,
    no_prefetch: bool,
    no_mount: bool,
    mount_path: str | None,
    output_directory: str | None,
    placeholder: str | None,
    report_file: BinaryIO | None,
) -> None:
    """Run COMMAND against one version of a dataset.

    Options after the start of COMMAND are its own. {data} as a path in an argument, and $PINCH_DATA, are the
    mounted version. The exit status is COMMAND's own, 69 if data was unavailable, or 75 if the run was
    refused.
    """
    started_at, run_id = time.time(), create_run_id()
    try:
        check_references([reference, *other_references])
        resolve_max_fetch(max_fetch, 0, 0)
        if math.isnan(stall_timeout):
            raise UsageError("--stall-timeout must be a positive number of seconds, not nan")
        words = split_command(list(analysis), placeholder)
        if no_mount and has_placeholder(words):
            raise UsageError(f"{placeholder or DATA_PLACEHOLDER} needs the mount: remove --no-mount")
        if no_mount and (mount_path or output_directory):
            raise UsageError("--mount-path and --output-directory need the mount: remove --no-mount")
        if no_mount and other_references:
            raise UsageError("--with needs the mount: remove --no-mount")
        budget_bytes = None if cache_budget is None else parse_size(cache_budget)
        config, query = load_config_once(), create_trace_query(list(analysis))
        settings = AgentSettings(
            config,
            query,
            budget_bytes,
            max_fetch,
            stall_timeout,
            not no_prefetch,
            inputs=describe_inputs(list(analysis), config),
            enclosing_run=find_enclosing_run(),
            memory_scope=create_memory_scope("launcher", os.getpid()),
        )
        report, is_ended_by_terminal = launch_run(
            settings,
            reference,
            words,
            not no_mount,
            mount_path,
            output_directory,
            other_references,
            run_id,
            f"/proc/self/fd/{report_file.fileno()}" if report_file else None,  # Its name can be an int.
        )
    except PinchError as error:
        report = Report(exit_status=error.exit_status, failure=Failure.from_error(error).text)
        write_report(record_run(report, analysis, started_at, run_id), report_file)
        raise
    with contextlib.suppress(OSError):  # Standard error is closed or full.
        click.echo(report.format_summary(), err=True)
    if report.status == "unavailable":
        fail_enclosing_run(UnavailableError(f"a nested run has failed: {report.failure}"))
    is_written = write_report(record_run(report, analysis, started_at, run_id), report_file)
    if (is_ended_by_terminal or report.exit_status == 128 + signal.SIGINT) and is_parent_shell():
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGINT])
        signal.raise_signal(signal.SIGINT)
    # Finalizing the interpreter would add to every run's time.
    os._exit(report.exit_status or (0 if is_written else os.EX_IOERR))


def write_report(report: Report, file: BinaryIO | None) -> bool:
    """Return False after an error, which is printed."""
    if file is not None:
        try:
            with open(file.fileno(), "wb", closefd=False) as output:  # `file` would flush again at exit.
                output.write(msgspec.json.format(msgspec.json.encode(report)) + b"\n")
        except OSError as error:
            print_notice(f"cannot write the report {file.name}: {error.strerror}")
            return False
    return True
