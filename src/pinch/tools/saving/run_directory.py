"""Finds the directory that the argument RUN names, and checks that a successful run has recorded it."""

import contextlib
import fcntl
import glob
import os
import shlex
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import unquote_to_bytes

import msgspec
from msgspec.structs import replace

from pinch.common.errors import UsageError
from pinch.model.protocol import MAX_COMMAND_CHARACTERS
from pinch.tools.publisher.provenance import WriterRun
from pinch.worker.outputs.adoption import summarize_writer
from pinch.worker.outputs.locks import check_results_mark
from pinch.worker.outputs.record import (
    OUTPUT_RECORD_NAME,
    RESULTS_RECORD_NAME,
    RecordedFile,
    RunSummary,
    describe_files,
    load_record,
)
from pinch.worker.outputs.results import decode_report_path, lock_descriptor
from pinch.worker.outputs.snapshot import FAILED_NAME, STATE_DIRECTORY_NAME, has_unfinished_writes
from pinch.worker.outputs.state import OutputState, check_complete, format_adopt_command, load_state
from pinch.worker.reports.history import RecordedRun, find_run


class RunDirectory(NamedTuple):
    path: str
    run: RunSummary
    files: dict[bytes, RecordedFile]  # By relative path.
    state: OutputState | None  # None for a results directory.

    @property
    def record_name(self) -> str:
        return OUTPUT_RECORD_NAME if self.state else RESULTS_RECORD_NAME


@contextlib.contextmanager
def open_run_directory(
    selector: str, prefers_results: bool, accepts_unrecorded: bool
) -> Iterator[RunDirectory]:
    """Keep runs and mounts out of the directory. `selector` is that, a report, or the start of a run ID.

    `prefers_results` chooses between the two directories of a run that has both.
    `accepts_unrecorded` takes an output directory of an earlier release as it is now.
    """
    report = None if os.path.isdir(selector) else find_run(selector)
    path = os.path.realpath(_select_directory(report, prefers_results) if report else selector)
    with contextlib.ExitStack() as stack:
        try:
            # Network file systems share only the locks of files with other machines.
            for lock_path in filter(os.path.exists, [path, f"{path}/{STATE_DIRECTORY_NAME}/lock"]):
                stack.callback(os.close, descriptor := os.open(lock_path, os.O_RDONLY))
                lock_descriptor(descriptor, fcntl.LOCK_SH)
                check_results_mark(descriptor)
            directory = _load_directory(path, report, accepts_unrecorded)
        except BlockingIOError:
            raise UsageError(f"cannot save {path}: it is in use by a run or mount") from None
        except (OSError, msgspec.DecodeError) as error:
            raise UsageError(f"cannot save {path}: {error}") from None
        yield directory


def _select_directory(report: RecordedRun, prefers_results: bool) -> str:
    paths = [report.output_directory, report.results_directory][:: -1 if prefers_results else 1]
    path = next(map(decode_report_path, filter(None, paths)), None)
    if path and os.path.isdir(path):
        return path
    if path and os.path.basename(state_directory := os.path.dirname(path)) == STATE_DIRECTORY_NAME:
        with contextlib.suppress(OSError, msgspec.DecodeError):  # An adoption moves failed writes back.
            state = load_state(origin := os.path.dirname(state_directory))
            if state and state.writer_run_id == report.run_id:
                return origin
    if report.exit_status:
        raise UsageError(f"cannot save run {report.run_id}: it has failed with status {report.exit_status}")
    if path:
        raise UsageError(f"the directory {path} of run {report.run_id} is gone: pass its new path as RUN")
    raise UsageError(
        f"run {report.run_id} wrote nothing under {{data}} or {{results}}. To save files that it writes "
        "elsewhere, name their directory with `pinch run --results-directory`"
    )


def _load_directory(path: str, report: RecordedRun | None, accepts_unrecorded: bool) -> RunDirectory:
    adoption = f"`{format_adopt_command(path)}` accepts it as it is"
    if has_unfinished_writes(path):
        raise UsageError(
            f"cannot save {path}: it has the writes of a run that has failed or was killed. {adoption}"
        )
    state = load_state(path)
    record = load_record(path, OUTPUT_RECORD_NAME if state else RESULTS_RECORD_NAME)
    if record and (state is None or state.writer_run_id == record.run.run_id):
        run, files = record.run, iter(record.files)
    elif state is None and (
        names := glob.glob(f"{FAILED_NAME}-*", root_dir=f"{path}/{STATE_DIRECTORY_NAME}")
    ):
        command = format_adopt_command(f"{path}/{STATE_DIRECTORY_NAME}/{max(names)}")
        raise UsageError(
            f"cannot save {path}: its run has failed or was killed, and its writes were moved aside. "
            f"Run the analysis again. If they are right, `{command}` accepts them"
        )
    elif state is None:
        raise UsageError(
            f"cannot save {path}: no run has ended with it as its results directory or output directory. "
            "`pinch publish` needs no run"
        )
    elif state.records_results:
        raise UsageError(f"cannot save {path}: its last writer is `pinch mount` or a killed run. {adoption}")
    elif accepts_unrecorded:
        check_complete(path, state)
        run, files = summarize_writer(state), describe_files(path, OUTPUT_RECORD_NAME)
        run.exit_status = run.exit_status or (report.exit_status if report else 0)
    else:
        raise UsageError(
            f"cannot save {path}: an earlier release has written it, and has not recorded its files. "
            f"{adoption}, and so does --replace"
        )
    if report and run.run_id not in ("", report.run_id):
        raise UsageError(
            f"cannot save run {report.run_id}: the later run {run.run_id} has written to {path}. "
            "Save that run, by its ID or that directory"
        )
    if run.exit_status:
        raise UsageError(
            f"cannot save {path}: run {run.run_id} has failed with status {run.exit_status}. "
            f"Run the analysis again. If the content is right, {adoption}"
        )
    if state:
        files = (replace(file, mode=state.get_mode(file.path, file.mode)) for file in files)
    return RunDirectory(path, run, {unquote_to_bytes(file.path): file for file in files}, state)


def describe_writer(directory: RunDirectory, user: str) -> WriterRun:
    run, state = directory.run, directory.state
    command = shlex.join(run.command)
    if len(command) > MAX_COMMAND_CHARACTERS:
        command = command[: MAX_COMMAND_CHARACTERS - 1] + "…"
    inputs = run.input_versions | (state.input_versions if state else {})
    has_earlier_runs = run.has_earlier_runs or (
        state is not None and (state.previous_writer_id is not None or not state.writer_run_id)
    )
    return WriterRun(run.run_id, inputs, command, user, run.ended_at, has_earlier_runs, run.is_adopted)
