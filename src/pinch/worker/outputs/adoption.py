"""Records a directory's present content as a successful run's, because the user states that it is right."""

from msgspec.structs import replace

from pinch.common.errors import UsageError
from pinch.worker.outputs.record import (
    OUTPUT_RECORD_NAME,
    RESULTS_RECORD_NAME,
    RunSummary,
    load_record,
    write_record,
)
from pinch.worker.outputs.state import OutputState, load_state
from pinch.worker.reports.history import iterate_runs


def summarize_writer(state: OutputState) -> RunSummary:
    """Describe the last writer of an output directory that has no record of it. An unknown status is 0."""
    run = next(iterate_runs(state.writer_run_id), None) if state.writer_run_id else None
    inputs = {state.version: state.manifest_digest} | state.input_versions
    status, command = (run.exit_status, run.command) if run else (0, [])
    return RunSummary(state.writer_run_id, status, state.version, state.manifest_digest, inputs, command)


def record_adoption(directory: str) -> None:
    """`directory` is a results directory, or a locked output directory without unfinished writes."""
    state = load_state(directory)
    record_name = OUTPUT_RECORD_NAME if state else RESULTS_RECORD_NAME
    record = load_record(directory, record_name)
    if state and not (record and record.run.run_id == state.writer_run_id):
        run = summarize_writer(state)
    elif record:
        run = record.run
        if state:  # The user may have stated further ones.
            run = replace(run, input_versions=run.input_versions | state.input_versions)
    else:
        raise UsageError(
            f"cannot adopt {directory}: no run has ended there, so its inputs are unknown. "
            "`pinch publish` needs no run"
        )
    try:
        write_record(directory, record_name, replace(run, exit_status=0, is_adopted=True))
    except OSError as error:
        raise UsageError(f"cannot record the results in {directory}: {error}") from None
