"""The records and messages of studies. journal/studies.md has the safety argument."""

from typing import Annotated, Literal

import msgspec

from pinch.common.errors import UsageError
from pinch.model.manifest import PageReference
from pinch.model.placement import ClusterMap
from pinch.model.protocol import Count

MAX_TASK_NAME_BYTES = 255
MAX_FAILURE_CHARACTERS = 200
MAX_DISCARD_COUNT = 1000  # In one request.
RESULT_LABEL_SUFFIX = " (uncommitted)"  # It follows STUDY/TASK in an audit's report.

TaskState = Literal["running", "succeeded", "failed", "lost"]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1 << 34)]


class StudyState(msgspec.Struct, frozen=True, omit_defaults=True):
    """A part of the dataset's record. A result is pending while its batch is above committed_batch."""

    open_batch: int = 1  # New results get it.
    committed_batch: int = 0
    committed_number: int = 0  # Of the version that the last commit has created.
    change_count: int = 0  # Each commit, discard and restore changes it.
    is_packed: bool = False  # The tasks that had ended at the last commit are in packs.

    @property
    def needs_packing(self) -> bool:
        return self.committed_batch > 0 and not self.is_packed


class Seal(msgspec.Struct, frozen=True):
    """Permits committing the results up to `batch`, which gains no more, while change_count is current."""

    batch: Count
    change_count: Count


class Outcome(msgspec.Struct, frozen=True, array_like=True):
    exit_status: Count
    wall_seconds: Seconds = 0
    stall_seconds: Seconds = 0
    fetched_bytes: Count = 0
    failure: Annotated[str, msgspec.Meta(max_length=MAX_FAILURE_CHARACTERS)] = ""


class TaskResult(msgspec.Struct, frozen=True, array_like=True):
    """Its manifest has the task's directory at its path in the version, and its provenance."""

    root: PageReference
    size: int
    file_count: int
    attempt_id: str
    batch: int


class TaskRecord(msgspec.Struct, frozen=True, array_like=True):
    """The newest attempt, and the latest result, which may be an earlier attempt's."""

    format_version: Literal[1]
    attempt_number: int
    attempt_id: str
    user: str
    machine: str
    started_at: float  # Unix time of the cluster.
    renewed_at: float
    outcome: Outcome | None  # None until the attempt has ended.
    result: TaskResult | None

    def get_pending_result(self, study: StudyState) -> TaskResult | None:
        return self.result if self.result and self.result.batch > study.committed_batch else None


class Task(msgspec.Struct, frozen=True, array_like=True):
    name: str
    state: TaskState
    record: TaskRecord
    pending_result: TaskResult | None


class Study(msgspec.Struct, frozen=True):
    name: str
    dataset_id: str
    state: StudyState
    tasks: list[Task]  # Sorted by name.
    capability: str  # For reading the results' manifests.
    cluster_map: ClusterMap


class AttemptRequest(msgspec.Struct, frozen=True):
    task_name: str
    machine: Annotated[str, msgspec.Meta(max_length=64)]
    refusal: Outcome | None = None  # The run could not start, so it supersedes no unfinished attempt.


class Attempt(msgspec.Struct, frozen=True):
    number: Count  # As for versions, those after a restore exceed all earlier ones.
    user: str
    renewal_interval_seconds: float
    started_at: Seconds = 0  # As in its TaskRecord.


class AttemptRestoration(msgspec.Struct, frozen=True):
    """Registers an attempt again, whose record a restore has lost."""

    request: AttemptRequest
    attempt: Attempt


def validate_task_name(name: str) -> str:
    if (
        not name.isprintable()
        or len(name.encode()) > MAX_TASK_NAME_BYTES
        or any(part in ("", ".", "..") or part != part.strip() for part in name.split("/"))
    ):
        raise UsageError(
            f"invalid task {name!r}: expected a relative path of up to {MAX_TASK_NAME_BYTES} bytes of "
            "printable text, whose names are not empty, '.' or '..', and neither start nor end with a space"
        )
    return name


def list_ancestor_names(task_name: str) -> list[str]:
    return [task_name[:index] for index, character in enumerate(task_name) if character == "/"]
