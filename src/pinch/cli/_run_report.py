"""The file of `pinch run --report`, and the run's entry in the history."""

import contextlib
import fcntl
import os
import time
from collections.abc import Sequence
from typing import BinaryIO

import msgspec

from pinch.common.system.notices import print_notice
from pinch.worker.ipc.messages import Report
from pinch.worker.reports.history import add_run, describe_run


class RunReporter:
    """Its methods return a description of their failure. After one, the file gets nothing more."""

    def __init__(self, file: BinaryIO | None, command: Sequence[str], started_at: float, run_id: str) -> None:
        self.analysis_ended_at = 0.0  # Unix time, or 0 if it has not started.
        self._name = file and file.name
        # The launcher may close its standard output before the run ends.
        self._descriptor = fcntl.fcntl(file.fileno(), fcntl.F_DUPFD_CLOEXEC, 3) if file else None
        self._run = command, started_at, run_id
        self._written_bytes = 0

    def check_writable(self) -> str | None:
        self._written_bytes += 1
        return self._write_content(b" ")  # JSON may start with it.

    def write_report(self, report: Report) -> str | None:
        if self.analysis_ended_at:
            report.exit_seconds = time.time() - self.analysis_ended_at
            report.cpu_seconds["launcher"] = time.process_time()
        self._last_run = describe_run(report, *self._run)
        if self._descriptor is None:
            return None
        if self._written_bytes > 1:
            self._withdraw_report(self._descriptor)
        content = msgspec.json.format(msgspec.json.encode(self._last_run)) + b"\n"
        self._written_bytes += len(content)
        return self._write_content(content)

    def add_to_history(self) -> None:
        """Add what `write_report` has got last."""
        add_run(self._last_run)

    def _write_content(self, content: bytes) -> str | None:
        if (descriptor := self._descriptor) is None:
            return None
        try:
            with open(descriptor, "wb", closefd=False) as output:
                output.write(content)
        except OSError as error:
            self._descriptor = None
            print_notice(failure := f"cannot write the report {self._name}: {error.strerror}")
            return failure.encode(errors="backslashreplace").decode()
        return None

    def _withdraw_report(self, descriptor: int) -> None:
        """Empty a file that has nothing but this run's earlier report. Any other gets a second one."""
        with contextlib.suppress(OSError):  # It is no regular file.
            is_appended = fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_APPEND
            if not is_appended and os.fstat(descriptor).st_size == self._written_bytes:
                os.ftruncate(descriptor, os.lseek(descriptor, 0, os.SEEK_SET))
