"""`pinch run`, once its arguments are parsed."""

import contextlib
import math
import os
import signal
import time
from typing import BinaryIO, NoReturn

from pinch.cli import fail_enclosing_run, is_shell
from pinch.cli._run_report import RunReporter
from pinch.common.config import convert_client_file
from pinch.common.errors import PinchError, UnavailableError, UsageError
from pinch.common.system.procfs import read_process_link
from pinch.model.names import parse_size
from pinch.policy.scheduler.limit import resolve_max_fetch
from pinch.worker.agent.earlier_runs import describe_inputs
from pinch.worker.agent.identity import create_trace_query
from pinch.worker.ipc.enclosing_run import find_enclosing_run
from pinch.worker.ipc.memory_access import create_memory_scope
from pinch.worker.ipc.messages import Failure, Report
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.reports.history import create_run_id
from pinch.worker.run.plan import RunOptions, create_plan
from pinch.worker.run.run import launch_run
from pinch.worker.run.spare_agent import read_client_file_once


def run_command(
    reference: str,
    analysis: tuple[str, ...],
    other_references: tuple[str, ...],
    study: str | None,
    task_name: str | None,
    cache_budget: str | None,
    max_fetch: str | None,
    stall_timeout: float,
    no_prefetch: bool,
    no_mount: bool,
    mount_path: str | None,
    allow_setuid: bool,
    output_directory: str | None,
    results_directory: str | None,
    background_timeout: float | None,
    kill_background: bool,
    placeholder: str | None,
    report_file: BinaryIO | None,
) -> NoReturn:
    """Exit the process, or raise PinchError. The parameters are those of OPTIONS."""
    started_at, run_id = time.time() - time.process_time(), create_run_id()  # Before the imports.
    parent_program = read_process_link(os.getppid(), "exe")  # A user namespace will hide it.
    task, reporter = None, RunReporter(report_file, analysis, started_at, run_id)
    try:
        options = RunOptions(
            reference,
            analysis,
            other_references,
            is_mounted=not no_mount,
            mount_path=mount_path,
            output_directory=output_directory,
            results_directory=results_directory,
            placeholder=placeholder,
            background_timeout_seconds=background_timeout,
            kills_background=kill_background,
            allows_setuid=allow_setuid,
        )
        plan = create_plan(options)
        if study is not None or task_name is not None:
            from pinch.tools.studies.task import TaskLauncher

            task = TaskLauncher(study, task_name, started_at)
        resolve_max_fetch(max_fetch, 0, 0)
        if math.isnan(stall_timeout):
            raise UsageError("--stall-timeout must be a positive number of seconds, not nan")
        budget_bytes = None if cache_budget is None else parse_size(cache_budget)
        config, query = convert_client_file(read_client_file_once()), create_trace_query(list(analysis))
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
        report_path = (
            f"/proc/self/fd/{report_file.fileno()}" if report_file else None
        )  # `name` can be an int.
        report, is_ended_by_terminal = launch_run(
            plan, settings, run_id, started_at, report_path, reporter, task
        )
    except PinchError as error:
        report = Report(exit_status=error.exit_status, failure=Failure.from_error(error).text)
        if task:
            task.end_attempt(report, None)
        reporter.write_report(report)
        reporter.add_to_history()
        raise
    with contextlib.suppress(OSError):  # Standard error is closed or full.
        os.write(2, f"{report.format_summary()}\n".encode(errors="backslashreplace"))
    if report.status == "unavailable":
        fail_enclosing_run(UnavailableError(f"a nested run has failed: {report.failure}"))
    reporter.add_to_history()
    if (is_ended_by_terminal or report.exit_status == 128 + signal.SIGINT) and is_shell(parent_program):
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGINT])
        signal.raise_signal(signal.SIGINT)
    # Finalizing the interpreter would add to every run's time.
    os._exit(report.exit_status)
