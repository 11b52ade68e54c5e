"""The summary and the history record of a script, which has no launcher to write them."""

import os

from pinch.common.system.notices import print_notice
from pinch.worker.ipc.launch import Script
from pinch.worker.ipc.messages import Report


class ScriptReporter:
    def __init__(self, script: Script) -> None:
        self._script = script
        self._report: Report | None = None

    def write_report(self, report: Report, exit_status: int | None) -> None:
        """Do so once, and again for a later failure. `exit_status` is None if it is unknown."""
        if self._report is not None and self._report.failure == report.failure:
            return
        if report.version is None and report.failure is None:
            return
        from pinch.worker.reports.history import record_run

        self._report = report
        if exit_status is not None:
            report.exit_status = exit_status
        elif report.failure is None:
            report.status = "unknown"
        script = self._script
        command = os.fsdecode(script.command).split("\0")
        record_run(report, command, script.started_at, directory=os.fsdecode(script.history_directory))
        print_notice(report.format_summary().removeprefix("pinch: "))
