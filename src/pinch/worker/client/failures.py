"""Makes sure that user code cannot swallow a failure (journal/unreported-failures.md).

An error is raised only after it is recorded where it will set an exit status: on the launcher's run, or in
the record of the script's main process. Otherwise the caller does not return to user code: it waits or exits.
"""

import os
import posix
import sys
import threading
import time
from typing import NoReturn

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.exit_guard import forbid_successful_exit
from pinch.common.system.notices import print_notice
from pinch.common.system.os_errors import is_from_signal_handler, suppress_system_errors
from pinch.common.system.procfs import read_process_status
from pinch.worker.client import own_record
from pinch.worker.client.native_threads import is_native_thread, register_reader_thread
from pinch.worker.client.process_tree import SCRIPT_ADDRESS_PREFIX, find_main_pid, may_serve_clients
from pinch.worker.client.reader import AgentClient, ThreadState
from pinch.worker.client.script_record import (
    Failed,
    ScriptRecord,
    find_marked_failure,
    find_open_failures,
    find_record,
)
from pinch.worker.ipc.channel import AgentLostError, Channel
from pinch.worker.ipc.enclosing_run import RUNS_VARIABLE
from pinch.worker.ipc.late_failures import announce_failure
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, Done, Failure, ReportFailure

# Set beside PINCH_AGENT, so that the failure of a subprocess also fails the script whose agent it uses.
MAIN_PID_VARIABLE = "PINCH_MAIN_PID"
POLL_SECONDS = 0.5

_recorded_keys: set[str] = set()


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

    def check_run_at_close(self) -> None:
        if own_record.exiting_thread_id is None:  # Finalizers close files after the run has ended.
            self.check_run()

    def create_thread_state(self) -> ThreadState:
        register_reader_thread()
        try:
            return super().create_thread_state()
        except OSError as cause:
            if is_from_signal_handler(cause):
                raise
            # zarr 2 would turn an OSError into fill values.
            error = UnavailableError(f"this thread cannot connect to the agent: {cause}")
            if hasattr(self, "arena"):
                fail_run(error)
            raise error from cause
        except UnavailableError as error:  # Since the first thread connected, the namespace has changed.
            if hasattr(self, "arena"):
                fail_run(error)
            raise


def is_under_launcher() -> bool:
    """A job that a run has submitted keeps PINCH_VERSION, but starts an agent as a script does."""
    address = os.environ.get(AGENT_ADDRESS_VARIABLE, SCRIPT_ADDRESS_PREFIX)
    return "PINCH_VERSION" in os.environ and not address.startswith(SCRIPT_ADDRESS_PREFIX)


def is_under_script() -> bool:
    """A command that starts without PINCH_AGENT is no part of the script's run."""
    return {AGENT_ADDRESS_VARIABLE, MAIN_PID_VARIABLE} <= os.environ.keys() and not is_under_launcher()


def find_reporting_records(main_pid: int) -> list[ScriptRecord]:
    pids = {main_pid}
    if own_record.is_multiprocessing_worker():
        pids.discard(os.getpid())  # An orphaned worker runs no exit handler.
    if is_under_script():
        pids.add(int(os.environ[MAIN_PID_VARIABLE]))
    return [record for record in map(find_record, pids) if record and record.sets_exit_status]


def record_failure(error: PinchError, subject: str = "") -> bool:
    """Return whether an exit status will report `error`. `withdraw_failure` takes the same `subject`."""
    if own_record.exiting_thread_id is None:
        return store_failure(error, subject)
    if own_record.exiting_thread_id != threading.get_ident():
        if is_native_thread():  # Its library joins it at exit, and nothing uses its result any more.
            return True
        threading.Event().wait()  # The interpreter is about to stop this daemon thread.
    try:
        store_failure(error, subject)
    finally:  # The interpreter may have cleared any module.
        exit_process(error, "its exit handlers have run")


def store_failure(error: PinchError, subject: str) -> bool:
    key = create_failure_key(subject)
    if key in _recorded_keys:
        return True
    failure = Failure.from_error(error)
    # After their end, this process has its own agent, but may write to their mounts.
    for address in os.environ.get(RUNS_VARIABLE, "").split():
        announce_failure(address, key if subject else "")
    main_pid = find_main_pid()
    entry = Failed(key, error.exit_status, failure.text)
    records = [record for record in find_reporting_records(main_pid) if record.append_entry(entry)]
    reporting_pids = [record.pid for record in records]
    for record in records:
        record.mark_failure(error.exit_status)
    if not (is_under_launcher() and report_to_launcher(error, failure)):
        if not reporting_pids:
            return False
        if not subject:
            protect_exit_status(error, main_pid, reporting_pids)
            for record in records:
                if record.pid != os.getpid():
                    record.signal_failure()
        print_notice(f"error in process {os.getpid()}: {error}")
    _recorded_keys.add(key)
    return True


def protect_exit_status(error: PinchError, main_pid: int, reporting_pids: list[int]) -> None:
    """Exit unless the records of `reporting_pids` are certain to make the result of this process fail."""
    is_main = main_pid == os.getpid()
    if is_main and hasattr(sys, "ps1"):  # The user sees the error, and goes on to start other programs.
        return
    has_other_reporter = own_record.is_multiprocessing_worker() or reporting_pids != [main_pid]
    if not has_other_reporter and may_serve_clients(main_pid):
        exit_process(error, "it may be a task system's worker, whose client sees no exit status")
    # Native code can bypass the exit handler.
    if is_main and main_pid in reporting_pids and not forbid_successful_exit():
        exit_process(error, "the kernel cannot keep it from exiting with status 0 later")


def protect_abrupt_exit() -> None:
    """Call this before `os._exit` or `exec`, which bypass the exit handler. A failed run ends here."""
    if find_main_pid() != os.getpid() or hasattr(sys, "ps1"):
        return
    record = find_record(os.getpid())
    open_failures = find_open_failures(record.read_entries()) if record else {}
    if failure := next(iter(open_failures.values()), None) or find_marked_failure():
        print_notice(f"the run failed: {failure.message}")
        posix._exit(failure.exit_status)


def exit_process(error: PinchError, reason: str) -> NoReturn:
    print_notice(f"{error}. Process {os.getpid()} exits instead of raising this error, because {reason}")
    flush_and_exit(error.exit_status)


def flush_and_exit(exit_status: int) -> NoReturn:
    try:
        for stream in (sys.stdout, sys.stderr):
            stream.flush()
    finally:  # A stream may be closed or None.
        posix._exit(exit_status)


def withdraw_failure(subject: str) -> None:
    _recorded_keys.discard(key := create_failure_key(subject))
    for address in os.environ.get(RUNS_VARIABLE, "").split():
        announce_failure(address, key, is_withdrawn=True)
    for record in find_reporting_records(find_main_pid()):
        record.withdraw_failure(key)


def create_failure_key(subject: str) -> str:
    return f"{os.getpid()} {subject}"


def report_to_launcher(error: PinchError, failure: Failure) -> bool:
    """Return whether the launcher will fail the run: its agent has recorded `failure`, or has exited."""
    announce_failure(os.environ[AGENT_ADDRESS_VARIABLE])
    with suppress_system_errors:
        try:
            channel = Channel(os.environ[AGENT_ADDRESS_VARIABLE])
            channel.close_descriptors()
            channel.call(ReportFailure(failure), Done)
        except AgentLostError:
            print_notice(f"error in process {os.getpid()}: {error}")
        except PinchError:
            return False
        return True
    return False


def report_to_enclosing_run(error: PinchError) -> None:
    """Fail the run or script that has started this `pinch` command, and may ignore its exit status."""
    failure = Failure.from_error(error)
    if is_under_launcher():
        report_to_launcher(error, failure)
    elif is_under_script():
        record = find_record(int(os.environ[MAIN_PID_VARIABLE]))
        if record and record.sets_exit_status:
            record.append_entry(Failed(create_failure_key(""), error.exit_status, failure.text))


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
    return own_record.name == own_record.SERVICE_RECORD_NAME and find_main_pid() == os.getpid()


def print_waiting_notice(error: PinchError, main_pid: int) -> None:
    print_notice(
        f"{error}. Process {os.getpid()} waits, because the exit status of process {main_pid} cannot report "
        "this error. Press Ctrl-C to stop. The error is raised under `pinch run`, and in a script whose main "
        "process imports pinch"
    )


def pause_or_exit(error: PinchError, main_pid: int, seconds: float) -> None:
    """End a worker whose main process has exited: nothing is waiting for its result."""
    if not is_service_process() and (main_pid == os.getpid() or not read_process_status(main_pid).is_running):
        posix._exit(error.exit_status)
    time.sleep(seconds)
