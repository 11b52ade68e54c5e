"""What a task's launcher tells the process that represents its attempt."""

from typing import NamedTuple

import msgspec

from pinch.model.studies import Outcome
from pinch.worker.outputs.record import RunSummary


class TaskIdentity(NamedTuple):
    study_name: str
    task_name: str
    attempt_id: str
    timeout_seconds: float  # For recording the attempt's end while the cluster is unavailable.

    @property
    def study_path(self) -> str:
        return f"/v1/studies/{self.study_name}"

    @property
    def attempt_path(self) -> str:
        return f"{self.study_path}/attempts/{self.attempt_id}"


class RunStart(msgspec.Struct, tag=True):
    """The run is admitted, and its analysis starts once the attempt has begun."""


class RunEnd(msgspec.Struct, tag=True):
    outcome: Outcome
    run: RunSummary | None  # None if the run was refused.
    results_directory: str | None  # As in the report.
    has_complete_log: bool
