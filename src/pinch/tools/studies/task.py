"""The launcher's side of `pinch run --study`. It imports nothing heavy, and has no thread."""

import contextlib
import os
import select
import socket
import time

import msgspec

from pinch.common.errors import PinchError, UnavailableError, UsageError
from pinch.common.system.child import Child
from pinch.common.system.signals import find_pending_interruption
from pinch.model.names import parse_reference
from pinch.model.protocol import MAX_COMMAND_CHARACTERS
from pinch.model.studies import MAX_FAILURE_CHARACTERS, Outcome, validate_task_name
from pinch.tools.studies.messages import RunEnd, RunStart, TaskIdentity
from pinch.worker.ipc.enclosing_run import EnclosingRun
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, Failure, Report, encode_packet
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.outputs.record import RunSummary

ABSENT_LOG_PATH = b"/dev/null/absent"  # Each reader then reports unlogged reads.
SIGNAL_POLL_SECONDS = 0.05


class TaskLauncher:
    """Call `start_process`, `begin_attempt` unless the run is refused, and then `end_attempt`."""

    def __init__(self, study_name: str | None, task_name: str | None, started_at: float) -> None:
        if study_name is None or task_name is None:
            raise UsageError("--study and --task need each other")
        if parse_reference(study_name)[0] != study_name:
            raise UsageError(f"invalid --study {study_name!r}: expected a name without @VERSION")
        self._names = study_name, validate_task_name(task_name)
        self._started_at = started_at
        self._process: Child | None = None
        self._has_complete_log = True

    def start_process(self, settings: AgentSettings) -> AgentSettings:
        """Fork the attempt's process, before the launcher enters a namespace. Return the agent's settings."""
        identity = TaskIdentity(*self._names, os.urandom(16).hex(), settings.stall_timeout)
        directory = os.path.realpath(os.environ.get("TMPDIR") or "/tmp")
        log_path, descriptors = os.fsencode(f"{directory}/pinch-paths-{identity.attempt_id}"), []
        try:
            descriptors.append(os.open(log_path, os.O_RDONLY | os.O_CREAT | os.O_EXCL, 0o600))
        except OSError:
            log_path = ABSENT_LOG_PATH
        # A nested run may read through the enclosing run's mounts.
        self._has_complete_log = settings.enclosing_run == EnclosingRun()

        def serve_attempt(launcher_descriptor: int) -> None:
            from pinch.tools.studies.attempt import AttemptProcess

            process = AttemptProcess(settings.config, identity, launcher_descriptor, log_path, *descriptors)
            process.serve_launcher()

        self._process = Child(serve_attempt, *descriptors)
        for descriptor in descriptors:
            os.close(descriptor)
        return msgspec.structs.replace(settings, path_log=log_path)

    def begin_attempt(self) -> None:
        """Call this once the run is admitted and its directories are locked. Raises PinchError."""
        self._send_message(RunStart())
        if failure := self._receive_reply():
            self._process = None
            raise failure.create_error()

    def end_attempt(self, report: Report, run: RunSummary | None) -> None:
        """Record the run's results or its failure. Unless the results are recorded, 0 becomes 69 or 74.

        `run` is None if the run was refused. The terminating signals must be blocked otherwise.
        """
        if self._process is None:
            return
        if not report.exit_status and (interruption := find_pending_interruption()):
            report.mark_write_failure(interruption)
        outcome = Outcome(
            report.exit_status,
            max(time.time() - self._started_at, 0),
            report.stall_seconds,
            report.bytes_fetched,
            (report.failure or "")[:MAX_FAILURE_CHARACTERS],
        )
        if run:
            command = "\0".join(run.command)[: MAX_COMMAND_CHARACTERS + 1].split("\0")
            run = msgspec.structs.replace(run, command=command)
        has_complete_log = self._has_complete_log and not report.has_unlogged_reads
        has_complete_log &= not (run and run.has_earlier_runs)
        self._send_message(RunEnd(outcome, run, report.results_directory, has_complete_log))
        if not report.exit_status:
            self._wait_for_upload()
        if (failure := self._receive_reply()) and not report.exit_status:
            if isinstance(failure.create_error(), UnavailableError):
                report.mark_unavailable(failure.text)
            else:
                report.mark_write_failure(failure.text)

    def _wait_for_upload(self) -> None:
        """After a terminating signal, the attempt's process races its upload with a record of the failure."""
        assert self._process is not None
        poller = select.poll()
        poller.register(self._process.connection, select.POLLIN)
        while not poller.poll(SIGNAL_POLL_SECONDS * 1000):
            if find_pending_interruption():
                self._process.connection.shutdown(socket.SHUT_WR)
                return

    def _send_message(self, message: RunStart | RunEnd) -> None:
        assert self._process is not None
        self._process.send(encode_packet(message))

    def _receive_reply(self) -> Failure | None:
        assert self._process is not None
        with contextlib.suppress(ConnectionError):
            if packet := self._process.connection.recv(MAX_MESSAGE_BYTES):
                failure: Failure | None = msgspec.msgpack.decode(packet, type=Failure | None)
                return failure
        return Failure.from_error(PinchError("the process that records the task's attempt has died"))
