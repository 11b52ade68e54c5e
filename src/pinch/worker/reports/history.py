"""The user's most recent runs on this machine, one JSON report each. No other user can read them."""

import contextlib
import os
import time
from collections.abc import Iterator, Sequence
from typing import Annotated

import msgspec

from pinch.common.errors import NotFoundError, UsageError
from pinch.worker.ipc.messages import Report

MAX_RUN_COUNT = 500
MAX_COMMAND_CHARACTERS = 8192
MAX_REPORT_BYTES = 4 << 20


class RecordedRun(Report):
    """The agent's report, and what only the run's owner knows."""

    run_id: Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]*\Z")] = ""
    command: list[str] = msgspec.field(default_factory=list)
    started_at: Annotated[float, msgspec.Meta(ge=0, le=1 << 34)] = 0  # Unix time.
    wall_seconds: float = 0


def get_history_directory() -> str:
    state_directory = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")
    return os.path.join(state_directory, "pinch", "runs")


def create_history_directory(directory: str = "") -> str:
    os.makedirs(directory := directory or get_history_directory(), 0o700, exist_ok=True)
    return directory


def create_run_id() -> str:
    return os.urandom(4).hex()


def describe_run(report: Report, command: Sequence[str], started_at: float, run_id: str) -> RecordedRun:
    text = "\0".join(command).encode(errors="backslashreplace").decode()
    return RecordedRun(
        **msgspec.structs.asdict(report),
        run_id=run_id or create_run_id(),
        command=(text[:MAX_COMMAND_CHARACTERS] + "…" * (len(text) > MAX_COMMAND_CHARACTERS)).split("\0"),
        started_at=started_at,
        wall_seconds=time.time() - started_at,
    )


def record_run(
    report: Report,
    command: Sequence[str],
    started_at: float,
    run_id: str = "",
    directory: str = "",
) -> RecordedRun:
    add_run(run := describe_run(report, command, started_at, run_id), directory)
    return run


def add_run(run: RecordedRun, directory: str = "") -> None:
    """Add a run to the history, unless its directory is read-only or full."""
    with contextlib.suppress(OSError):
        directory = create_history_directory(directory)
        for expired_path in list_run_files(directory)[MAX_RUN_COUNT - 1 :]:
            remove_run_file(expired_path)
        path = os.path.join(directory, f"{time.time_ns():020}-{run.run_id}.json")
        try:
            with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
                file.write(msgspec.json.encode(run))
        except OSError:
            remove_run_file(path)


def remove_run_file(path: str) -> None:
    with contextlib.suppress(FileNotFoundError):  # Another run may have removed it.
        os.remove(path)


def list_run_files(directory: str = "") -> list[str]:
    """Return the paths of the history's reports, the run that ended last first."""
    directory = directory or get_history_directory()
    try:
        names = os.listdir(directory)
    except OSError:
        return []
    return [f"{directory}/{name}" for name in sorted(names, reverse=True) if name.endswith(".json")]


def iterate_runs(id_prefix: str = "") -> Iterator[RecordedRun]:
    for path in list_run_files():
        if path.rpartition("-")[2].startswith(id_prefix):
            with contextlib.suppress(UsageError):  # The record is being written, or is damaged.
                yield load_run(path)


def load_run(path: str) -> RecordedRun:
    try:
        with open(path, "rb") as file:
            run = msgspec.json.decode(file.read(MAX_REPORT_BYTES), type=RecordedRun)
        if run.version is None and run.failure is None:
            raise ValueError("it has neither a version nor a failure")
    except (OSError, ValueError, RecursionError) as error:
        raise UsageError(f"cannot read {path} as a report of `pinch run --report`: {error}") from None
    return run


def find_run(selector: str | None) -> RecordedRun:
    """`selector` is a report file, the start of a run ID, or None for the last run."""
    if selector is not None and os.path.exists(selector):
        return load_run(selector)
    runs = iterate_runs(selector or "")
    run = next(runs, None)
    if run is None:
        expected = "no run" if selector is None else f"no report file and no run ID {selector!r}"
        raise NotFoundError(f"found {expected} in the history {get_history_directory()}")
    if selector is not None and (other := next(runs, None)):
        raise UsageError(f"{selector!r} starts several run IDs, such as {run.run_id} and {other.run_id}")
    return run
