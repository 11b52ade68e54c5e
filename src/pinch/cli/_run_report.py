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
        return self._replace_content(b" ")  # JSON may start with it, so it is harmless in a pipe.

    def write_report(self, report: Report) -> str | None:
        if self.analysis_ended_at:
            report.exit_seconds = time.time() - self.analysis_ended_at
            report.cpu_seconds["launcher"] = time.process_time()
        self._last_run = describe_run(report, *self._run)
        if self._descriptor is None:
            return None
        return self._replace_content(msgspec.json.format(msgspec.json.encode(self._last_run)) + b"\n")

    def add_to_history(self) -> None:
        """Add what `write_report` has got last."""
        add_run(self._last_run)

    def _replace_content(self, content: bytes) -> str | None:
        if (descriptor := self._descriptor) is None:
            return None
        if self._written_bytes:
            with contextlib.suppress(OSError):  # It is no regular file.
                os.ftruncate(descriptor, os.lseek(descriptor, -self._written_bytes, os.SEEK_CUR))
        try:
            with open(descriptor, "wb", closefd=False) as output:
                output.write(content)
        except OSError as error:
            self._descriptor = None
            print_notice(failure := f"cannot write the report {self._name}: {error.strerror}")
            return failure.encode(errors="backslashreplace").decode()
        self._written_bytes = len(content)
        return None
