"""Makes sure that user code cannot swallow a failure (journal/unreported-failures.md).

An error is raised only after it is recorded where it will set an exit status: on the launcher's run, or in
the record of the script's main process. If neither exists, the caller does not return to user code.
"""

import contextlib
import os
import time

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.notices import print_notice
from pinch.worker import exit_hook
from pinch.worker.client.process_tree import find_main_pid, get_multiprocessing_parent_pid, is_running
from pinch.worker.client.reader import AgentClient, ThreadState
from pinch.worker.client.script_record import Failed, FailureWithdrawn, ScriptRecord, find_record
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, Done, Failure, ReportFailure

# Set beside PINCH_AGENT, so that the failure of a subprocess also fails the script whose agent it uses.
MAIN_PID_VARIABLE = "PINCH_MAIN_PID"
POLL_SECONDS = 0.5

_recorded_keys: set[str] = set()
_is_script_finished = False


class FatalReadError(BaseException):
    """Ends a notebook's cell or a dask task. No exit status follows, so `except Exception` must miss it."""

    def __reduce__(self) -> tuple[type[PinchError], tuple[object, ...]]:
        # The client of dask.distributed hangs on a task's error unless that is an Exception.
        return PinchError, self.args


class HandleClient(AgentClient):
    """Records each failure of the run before it is raised."""

    def handle_error(self, error: PinchError) -> None:
        # `get_reader` deals with the errors of connecting and of opening a version.
        if hasattr(self, "arena") and (isinstance(error, AgentLostError) or self.arena.failure_flag[0]):
            fail_run(error)

    def get_thread_state(self) -> ThreadState:
        try:
            return super().get_thread_state()
        except (OSError, IndexError) as cause:  # IndexError: the greeting's descriptors did not fit.
            # zarr 2 would turn an OSError into fill values.
            error = UnavailableError(f"this thread cannot connect to the agent: {cause}")
            if hasattr(self, "arena"):
                fail_run(error)
            raise error from cause


def is_under_launcher() -> bool:
    return "PINCH_VERSION" in os.environ and AGENT_ADDRESS_VARIABLE in os.environ


def find_reporting_records() -> list[ScriptRecord]:
    pids = {find_main_pid()}
    if get_multiprocessing_parent_pid() is not None:
        pids.discard(os.getpid())  # An orphaned worker runs no exit handler.
    if MAIN_PID_VARIABLE in os.environ and not is_under_launcher():
        pids.add(int(os.environ[MAIN_PID_VARIABLE]))
    return [record for record in map(find_record, pids) if record and record.sets_exit_status]


def record_failure(error: PinchError, subject: str = "") -> bool:
    """Return whether an exit status will report `error`. `withdraw_failure` takes the same `subject`."""
    key = create_failure_key(subject)
    # After the exit handler, only finalizers and daemon threads still use handles.
    if key in _recorded_keys or _is_script_finished:
        return True
    failure = Failure.from_error(error)
    entry = Failed(key, error.exit_status, failure.text)
    record_count = sum(record.append_entry(entry) for record in find_reporting_records())
    if not record_count and not is_under_launcher():
        return False
    _recorded_keys.add(key)
    if not (is_under_launcher() and send_failure(failure)):
        print_notice(f"error in process {os.getpid()}: {error}")  # os._exit can bypass the exit handler.
    return True


def withdraw_failure(subject: str) -> None:
    _recorded_keys.discard(key := create_failure_key(subject))
    for record in find_reporting_records():
        record.append_entry(FailureWithdrawn(key))


def create_failure_key(subject: str) -> str:
    return f"{os.getpid()} {subject}"


def send_failure(failure: Failure) -> bool:
    """Return whether the launcher's agent has recorded `failure`."""
    with contextlib.suppress(PinchError, OSError):
        channel = Channel(os.environ[AGENT_ADDRESS_VARIABLE])
        channel.close_descriptors()
        channel.call(ReportFailure(failure), Done)
        return True
    return False


def fail_run(error: PinchError) -> None:
    """Call this before raising an error that no retry can cure. It returns only if the error is recorded."""
    if record_failure(error):
        return
    if is_service_process():
        raise FatalReadError(str(error)) from None
    main_pid = find_main_pid()
    print_waiting_notice(error, main_pid)
    # The main process may still import pinch.
    while not record_failure(error):
        pause_or_exit(error, main_pid, POLL_SECONDS)


def is_service_process() -> bool:
    return exit_hook.is_service and find_main_pid() == os.getpid()


def print_waiting_notice(error: PinchError, main_pid: int) -> None:
    print_notice(
        f"{error}. Process {os.getpid()} waits, because the exit status of process {main_pid} cannot report "
        "this error. Press Ctrl-C to stop. The error is raised under `pinch run`, and in a script whose main "
        "process imports pinch"
    )


def pause_or_exit(error: PinchError, main_pid: int, seconds: float) -> None:
    """End a worker whose main process has exited: nothing is waiting for its result."""
    if not is_service_process() and (main_pid == os.getpid() or not is_running(main_pid)):
        os._exit(error.exit_status)
    time.sleep(seconds)


def stop_recording() -> None:
    global _is_script_finished
    _is_script_finished = True
