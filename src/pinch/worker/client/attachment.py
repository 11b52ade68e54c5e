"""This process's connection to its agent, and the versions that it has opened."""

import copyreg
import os
import sys
import threading

from pinch.common.errors import AdmissionError, FormatError, PinchError, UnavailableError, UsageError
from pinch.common.system.notices import print_notice
from pinch.common.system.os_errors import is_from_signal_handler
from pinch.worker.client import failures, own_record
from pinch.worker.client.process_tree import find_main_pid
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.ipc.channel import AgentLostError
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE

OPEN_RETRY_SECONDS = 3

AgentOptions = dict[str, int | float | str | None]


class Attachment:
    def __init__(self) -> None:
        self.client: AgentClient | None = None
        self.readers: dict[str, VersionReader] = {}
        self.forget_parent()

    def forget_parent(self) -> None:
        self.lock = threading.RLock()
        self.refused_options: dict[str, AgentOptions] = {}  # By reference.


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
                _attachment.refused_options.setdefault(reference, options)
            if failures.record_failure(error, reference if is_refusal else ""):
                raise
            # A notebook's user can repeat the call with other options.
            if is_refusal and own_record.is_kernel and failures.is_service_process():
                print_notice(str(error))
                raise
            if main_pid is None:
                failures.print_waiting_notice(error, main_pid := find_main_pid())
            failures.pause_or_exit(error, main_pid, OPEN_RETRY_SECONDS)
        else:
            # Other options mean that the script has handled the refusal.
            if _attachment.refused_options.pop(reference, options) != options:
                failures.withdraw_failure(reference)
            return reader


def open_reader(reference: str, options: AgentOptions) -> VersionReader:
    if _attachment.client is None:
        callers_error = sys.exception()
        try:
            _attachment.client = connect_to_agent(reference, options)
        except (OSError, PinchError) as error:
            # The code that starts an agent converts each OSError, also that of a signal handler.
            cause = error if isinstance(error, OSError) else error.__context__
            if isinstance(cause, OSError) and cause is not callers_error and is_from_signal_handler(cause):
                raise cause from None
            if isinstance(error, PinchError):
                raise
            # Libraries take an OSError for an absent file.
            raise UnavailableError(f"cannot start or reach the agent: {error}") from error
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


copyreg.pickle(
    VersionReader, lambda reader: (restore_reader, (reader.version.label, reader.version.manifest_digest))
)


def connect_to_agent(reference: str, options: AgentOptions) -> AgentClient:
    if address := os.environ.get(AGENT_ADDRESS_VARIABLE):
        try:
            return failures.HandleClient(address)
        except AgentLostError:
            # Outside a launcher, this process may have outlived the one that owned the agent.
            if failures.is_under_launcher():
                raise
    # Under `pinch run`, this import would add a third to the time of the first `pinch.open`.
    from pinch.worker.client.script_run import attach_to_script_run

    return attach_to_script_run(reference, options)
