"""Finds a successful run's output, and what `pinch save` records about the run."""

import os
import shlex
from collections.abc import Collection, Iterator
from pathlib import Path
from urllib.parse import unquote_to_bytes

import msgspec

from pinch.common.errors import NotFoundError, UsageError
from pinch.model.protocol import MAX_COMMAND_CHARACTERS, Provenance
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.source import SourceFile, create_source_error
from pinch.worker.mount.output import OutputDirectory
from pinch.worker.reports.history import RecordedRun, find_run, get_history_directory, iterate_runs

MAX_CLOCK_SKEW_SECONDS = 2  # Between a worker and its file server.


class RunOutput(LocalSource):
    def __init__(self, run: RecordedRun, directory: Path, patterns: Collection[str], prefix: bytes) -> None:
        super().__init__(directory, patterns, includes_git=False, allows_hard_links=False, prefix=prefix)
        self._run = run

    def scan_files(self) -> Iterator[SourceFile]:
        ended_at = self._run.started_at + self._run.wall_seconds
        for file in super().scan_files():
            # `cp -p`, `mv` and `chmod` change only the ctime, and the run may have set any mtime.
            if (
                not file.is_directory
                and min(file.mtime_ns, file.ctime_ns) / 1e9 > ended_at + MAX_CLOCK_SKEW_SECONDS
            ):
                problem = (
                    f"it was written after run {self._run.run_id} ended: exclude it, or use `pinch publish`"
                )
                raise create_source_error(self.root, file.path, problem)
            yield file


def find_successful_run(selector: str) -> RecordedRun:
    """`selector` is an output directory, a report file, or the start of a run ID."""
    run = _find_last_writer(selector) if os.path.isdir(selector) else find_run(selector)
    if run is None:
        raise NotFoundError(
            f"no run in the history {get_history_directory()} has the output directory {selector}: "
            "name the run's ID or its --report file"
        )
    if run.status != "succeeded" or run.exit_status or run.failure:
        raise UsageError(
            f"cannot save the output of run {run.run_id}: it has failed with status {run.exit_status}"
        )
    return run


def get_output_directory(run: RecordedRun) -> str:
    if run.output_directory is None:
        raise UsageError(
            f"run {run.run_id} wrote nothing under {{data}}: pass --from with its results' directory"
        )
    last_run = _find_last_writer(run.output_directory)
    if last_run and last_run.started_at > run.started_at:
        raise UsageError(
            f"the later run {last_run.run_id} has also used {run.output_directory}: save that run"
        )
    return run.output_directory


def add_removals(derivation: Derivation, output_directory: str, dataset_name: str) -> Derivation:
    """Add the paths that runs have deleted or rewritten, if they belong to a version of dataset_name."""
    try:
        state = OutputDirectory(output_directory, None, False).load_state()
    except (OSError, msgspec.DecodeError) as error:
        raise UsageError(
            f"cannot read the state of the output directory {output_directory}: {error}"
        ) from None
    if state is None:
        return derivation
    name, _, number = state.version.partition("@")
    paths = frozenset(unquote_to_bytes(change.path) for change in state.changes if change.source is None)
    return (
        derivation._replace(removed_paths=paths, origin=number)
        if paths and name == dataset_name
        else derivation
    )


def create_provenance(run: RecordedRun) -> Provenance:
    command = shlex.join(run.command)
    if len(command) > MAX_COMMAND_CHARACTERS:
        command = command[: MAX_COMMAND_CHARACTERS - 1] + "…"
    return Provenance({run.version or "": run.manifest_digest or ""} | run.input_versions, command)


def _find_last_writer(output_directory: str) -> RecordedRun | None:
    path = os.path.realpath(output_directory)
    return next((run for run in iterate_runs() if run.output_directory == path), None)
