"""Finds this process's agent: the launcher's or the script's, or else a new one that the script owns."""

import contextlib
import errno
import math
import os
import socket
import subprocess
import sys
import threading
import time

import msgspec

from pinch.agent.identity import create_trace_query
from pinch.agent.record import print_notice
from pinch.client import failures
from pinch.client.process_tree import find_main_pid, get_tree_address, read_command
from pinch.client.reader import AgentClient, ThreadState, VersionReader
from pinch.client.script_record import AgentStarted, Failed, find_record
from pinch.config import load_client_config
from pinch.errors import AdmissionError, FormatError, PinchError, UnavailableError, UsageError
from pinch.ipc.channel import AgentLostError, finish_agent
from pinch.ipc.launch import AgentHandle, Launch, is_same_user
from pinch.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.ipc.settings import AgentSettings
from pinch.reports.history import record_run
from pinch.shared_agent.protocol import launch_shared_run

OPEN_RETRY_SECONDS = 3

AgentOptions = dict[str, int | float | str | None]


class HandleClient(AgentClient):
    """Records each failure of the run before it is raised."""

    def handle_error(self, error: PinchError) -> None:
        # `get_reader` deals with the errors of connecting and of opening a version.
        if hasattr(self, "arena") and (isinstance(error, AgentLostError) or self.arena.failure_flag[0]):
            failures.fail_run(error)

    def get_thread_state(self) -> ThreadState:
        try:
            return super().get_thread_state()
        except (OSError, IndexError) as cause:  # IndexError: the greeting's descriptors did not fit.
            # zarr 2 would turn an OSError into fill values.
            error = UnavailableError(f"this thread cannot connect to the agent: {cause}")
            if hasattr(self, "arena"):
                failures.fail_run(error)
            raise error from cause


class Attachment:
    def __init__(self) -> None:
        self.client: AgentClient | None = None
        self.readers: dict[str, VersionReader] = {}
        self.forget_parent()

    def forget_parent(self) -> None:
        self.lock = threading.RLock()
        self.refused_options: AgentOptions | None = None
        self.owned_agent: tuple[AgentStarted, AgentHandle] | None = None


_attachment = Attachment()
os.register_at_fork(after_in_child=_attachment.forget_parent)


def get_reader(
    reference: str,
    budget_bytes: int | None = None,
    max_fetch: str | None = None,
    stall_timeout: float | None = None,
) -> VersionReader:
    """The options apply if this call starts the agent. An agent that is already running keeps its own."""
    with _attachment.lock:
        if reference not in _attachment.readers:
            options = {"budget_bytes": budget_bytes, "max_fetch": max_fetch, "stall_timeout": stall_timeout}
            _attachment.readers[reference] = open_reader_with_retries(reference, options)
        reader = _attachment.readers[reference]
    reader.client.check_run()
    return reader


def open_reader_with_retries(reference: str, options: AgentOptions) -> VersionReader:
    """Raise a failure that an exit status will report. Retry after any other."""
    main_pid = None
    while True:
        try:
            reader = open_reader(reference, options)
        except (UnavailableError, FormatError, AdmissionError) as error:
            is_refusal = isinstance(error, AdmissionError)
            if is_refusal:
                _attachment.refused_options = _attachment.refused_options or options
            if failures.record_failure(error, "refusal" if is_refusal else ""):
                raise
            if is_refusal and failures.is_notebook():  # Its user can repeat the call with other options.
                print_notice(str(error))
                raise
            if main_pid is None:
                failures.print_waiting_notice(error, main_pid := find_main_pid())
            failures.pause_or_exit(error, main_pid, OPEN_RETRY_SECONDS)
        else:
            if _attachment.refused_options not in (None, options):  # The script has handled the refusal.
                _attachment.refused_options = None
                failures.withdraw_failure("refusal")
            return reader


def open_reader(reference: str, options: AgentOptions) -> VersionReader:
    if _attachment.client is None:
        try:
            _attachment.client = connect_to_agent() or start_agent(reference, options)
        except OSError as error:  # Libraries take an OSError for an absent file.
            raise UnavailableError(f"cannot start the agent: {error}") from error
    return VersionReader(_attachment.client, reference)


def restore_reader(label: str, manifest_digest: str) -> VersionReader:
    """Reopen the version of a pickled handle, possibly on another machine."""
    reader = get_reader(label)
    if reader.version.manifest_digest != manifest_digest:
        raise UsageError(
            f"{label} has the manifest digest {reader.version.manifest_digest} in this cluster, "
            f"but the handle was opened on {manifest_digest}"
        )
    return reader


def connect_to_agent() -> AgentClient | None:
    if address := os.environ.get(AGENT_ADDRESS_VARIABLE):
        try:
            return HandleClient(address)
        except AgentLostError:
            # Outside a launcher, this process may have outlived the one that owned the agent.
            if failures.is_under_launcher():
                raise
    return join_tree_run(find_main_pid())


def join_tree_run(main_pid: int) -> AgentClient | None:
    """Return None unless another process of the script has started an agent."""
    address = get_tree_address(main_pid)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
        if probe.connect_ex("\0" + address) or not is_same_user(probe):
            return None
    return join_run(main_pid, address)


def start_agent(reference: str, options: AgentOptions) -> AgentClient:
    """The agent lives as long as the script's main process, whichever process of the script starts it."""
    main_pid, agent = find_main_pid(), None
    is_main = main_pid == os.getpid()
    command = sys.orig_argv if is_main else read_command(main_pid)
    if hasattr(sys, "ps1"):  # Interactive sessions have the same command line, but are not identical runs.
        command = [*command, os.urandom(8).hex()]
    record = find_record(main_pid)
    if record is None or not record.sets_exit_status:
        options = options | {"stall_timeout": math.inf}
    settings = msgspec.structs.replace(
        AgentSettings(load_client_config(), create_trace_query(command)),
        **{name: value for name, value in options.items() if value is not None},
    )
    launch, start = Launch(settings, reference), AgentStarted(get_tree_address(main_pid), time.time())
    pidfds = [] if is_main else [os.pidfd_open(main_pid)]
    try:
        if shared := launch_shared_run(launch, start.address, pidfds):
            agent = shared[0]
        else:
            agent = spawn_private_agent()
            agent.launch(launch, start.address, pidfds)
        client = join_run(main_pid, start.address)
    except BaseException as error:
        if agent is not None:
            agent.stop()
        is_taken = isinstance(error, OSError) and error.errno == errno.EADDRINUSE
        if is_taken and (joined_client := join_tree_run(main_pid)):
            return joined_client
        raise
    finally:
        for descriptor in pidfds:
            os.close(descriptor)
    if is_main:
        _attachment.owned_agent = start, agent
    if record is not None:
        record.append_entry(start)
    return client


def spawn_private_agent() -> AgentHandle:
    connection, agent_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with agent_end:
        for end in (connection, agent_end):
            end.settimeout(None)  # The analysis may have set a default.
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "pinch.agent.process"],
            stdin=agent_end.fileno(),
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
    return AgentHandle(connection, process.wait)


def join_run(main_pid: int, address: str) -> AgentClient:
    client = HandleClient(address)
    # Child processes share the agent, and so its budget, its versions and its failure record.
    os.environ[AGENT_ADDRESS_VARIABLE] = client.address
    os.environ[failures.MAIN_PID_VARIABLE] = str(main_pid)
    return client


def finish_script() -> None:
    """The exit handler. If anything failed, end the process with that status, whatever user code did."""
    if find_main_pid() != os.getpid():
        return
    failures.stop_recording()
    record = find_record(os.getpid())
    starts = [] if _attachment.owned_agent is None else [_attachment.owned_agent[0]]
    open_failures: dict[str, Failed] = {}
    for entry in record.take_entries() if record else []:
        if isinstance(entry, Failed):
            open_failures[entry.key] = entry
        elif not isinstance(entry, AgentStarted):
            open_failures.pop(entry.key, None)
        elif entry not in starts:
            starts.append(entry)
    if len(starts) > 1:  # The second agent may have resolved a name to a later version.
        open_failures[""] = Failed("", os.EX_UNAVAILABLE, "the script's first agent exited during the run")
    failure = next(iter(open_failures.values()), None)
    exit_status = failure.exit_status if failure else 0
    if starts:
        exit_status = finish_run(starts[0], failure)
    elif failure and not failures.is_under_launcher():
        print_notice(f"the run failed: {failure.message}")
    if exit_status:
        for stream in (sys.stdout, sys.stderr):
            with contextlib.suppress(Exception):  # It may be closed or None.
                stream.flush()
        os._exit(exit_status)


def finish_run(start: AgentStarted, failure: Failed | None) -> int:
    """Print and store the final record. Return the exit status of a failed run, or else 0."""
    report = finish_agent(start.address, failure.exit_status if failure else int(hasattr(sys, "last_value")))
    if _attachment.owned_agent is not None:
        _attachment.owned_agent[1].stop()
    if failure and report.failure is None:
        report.failure = failure.message
    if report.version is not None or report.failure is not None:
        print_notice(report.format_summary().removeprefix("pinch: "))
        record_run(report, sys.orig_argv, start.time)
    return 0 if report.failure is None else report.exit_status
