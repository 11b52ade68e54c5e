"""Decides a run's outcome once, last, and makes all that states it agree (journal/run-outcome.md).

Until the last step, the output directory has its snapshot, and the results have no record of a success.
So a failure or a kill at any earlier step leaves nothing that passes for a result.
"""

from collections.abc import Sequence
from typing import Protocol

from pinch.worker.ipc.messages import Report
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.outputs.directory import OutputDirectory, is_rejected
from pinch.worker.outputs.record import RunSummary
from pinch.worker.outputs.results import ResultsDirectory


class StudyTask(Protocol):
    def start_process(self, settings: AgentSettings) -> AgentSettings: ...

    def begin_attempt(self) -> None: ...

    def end_attempt(self, report: Report, run: RunSummary) -> None: ...


class ReportFile(Protocol):
    analysis_ended_at: float

    def check_writable(self) -> str | None: ...

    def write_report(self, report: Report) -> str | None: ...


def commit_outcome(
    report: Report,
    outputs: Sequence[OutputDirectory],
    results: ResultsDirectory,
    task: StudyTask | None,
    report_file: ReportFile,
) -> None:
    """`report` has the verdict on the run's processes. Each step that fails replaces its status 0."""

    def add_failure(failure: str | None) -> None:
        if failure and not report.exit_status:
            report.mark_write_failure(failure)

    def record_failure() -> None:
        for output in outputs if is_rejected(report) else ():
            output.reject_writes(report)
        if report.exit_status:
            results.record_failure(report)

    results.prepare_records(report)
    if task:  # The cluster's transaction cannot be undone, so all that can fail is tried before it.
        add_failure(None if report.exit_status else report_file.check_writable())
        task.end_attempt(report, results.summarize_run(report))
    record_failure()
    reported_outcome = report.exit_status, report.failure
    failure = report_file.write_report(report)
    add_failure(None if task else failure)
    if not report.exit_status:
        results.commit_record(report)
    for output in () if is_rejected(report) else outputs:
        output.accept_writes(report)
    if (report.exit_status, report.failure) != reported_outcome:
        record_failure()
        report_file.write_report(report)
