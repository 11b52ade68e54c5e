"""The process that begins a task's attempt, renews it, and records its end. It outlives a killed launcher."""

import asyncio
import contextlib
import importlib
import os
import random
import select
import signal
import socket
import threading
from collections.abc import Callable
from typing import NoReturn

import msgspec

from pinch.common.config import ClientConfig
from pinch.common.errors import NotFoundError, PinchError, UnavailableError
from pinch.common.system.notices import print_notice
from pinch.common.system.resources import get_memory_limit
from pinch.common.transport.tasks import capture_error
from pinch.common.transport.tls import create_client_context
from pinch.model.messages import AttemptEnd
from pinch.model.studies import MAX_FAILURE_CHARACTERS, Attempt, AttemptRequest, AttemptRestoration, Outcome
from pinch.tools.studies.messages import RunEnd, RunStart, TaskIdentity
from pinch.worker.agent.metadata_client import MetadataClient
from pinch.worker.ipc.memory_access import mark_as_infrastructure
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, Failure, encode_packet

BEGIN_TIMEOUT_SECONDS = 60  # Unless the stall timeout is longer.
EARLY_TIMEOUT_SECONDS = 2
MAX_REGISTRATION_AGE_SECONDS = 86400  # A registration's capability expires.
REQUEST_TIMEOUT_SECONDS = 10  # For a renewal or a failure report. Without them, the task becomes lost.
# The uploader's imports then overlap the analysis, but hold their memory meanwhile (journal/studies.md).
MIN_EARLY_IMPORT_MEMORY_BYTES = 1 << 30
KILLED_OUTCOME = Outcome(128 + signal.SIGKILL, failure="its `pinch run` was killed")
INTERRUPTION_FAILURE = "a signal has interrupted the task before its results were recorded"


class AttemptProcess:
    _attempt: Attempt  # Once it has begun.
    _final_refusal: NotFoundError | None = None

    def __init__(
        self,
        config: ClientConfig,
        task: TaskIdentity,
        launcher_descriptor: int,
        log_path: bytes,
        log_descriptor: int | None = None,
    ) -> None:
        self._config = config
        self._task = task
        self._launcher = socket.socket(fileno=launcher_descriptor)
        self._log_path, self._log_descriptor = log_path, log_descriptor
        self._registration: bytes | None = None  # Encoded, since a large cluster's placement is large.
        self._tls_context = create_client_context(config.ca_certificate)
        self._outcome = Outcome(0)  # The run's, once it has ended.
        self._machine = socket.gethostname()[:64].encode(errors="replace").decode()

    def serve_launcher(self) -> None:
        mark_as_infrastructure()
        try:
            self._attempt = attempt = asyncio.run(self._begin_attempt())
        except PinchError as error:
            self._exit_process(error)
        threading.Thread(target=self._watch_launcher, args=[attempt], daemon=True).start()
        if get_memory_limit() >= MIN_EARLY_IMPORT_MEMORY_BYTES:
            importlib.import_module("pinch.tools.studies.upload")
        if not isinstance(end := self._receive_message(), RunEnd):
            self._exit_after_kill()
        self._outcome = end.outcome
        if end.outcome.exit_status:
            self._record_failure(end.outcome)
            self._exit_process(None)
        self._exit_process(self._record_results(attempt, end))

    def _record_results(self, attempt: Attempt, end: RunEnd) -> PinchError | None:
        from pinch.tools.studies.upload import upload_results

        try:
            log_descriptor = self._log_descriptor if end.has_complete_log else None
            registration = (
                self._registration if end.outcome.wall_seconds < MAX_REGISTRATION_AGE_SECONDS else None
            )
            registrations = iter([registration])  # One from before a restore may be of a lost study.
            self._call_across_restore(
                lambda: upload_results(
                    self._config, self._task, attempt, end, log_descriptor, next(registrations, None)
                )
            )
        except (PinchError, OSError) as error:
            is_unavailable = isinstance(error, UnavailableError)
            text = f"cannot record the task's results: {error}".encode(errors="backslashreplace").decode()
            status = os.EX_UNAVAILABLE if is_unavailable else os.EX_IOERR
            failure = text[:MAX_FAILURE_CHARACTERS]
            self._record_failure(msgspec.structs.replace(end.outcome, exit_status=status, failure=failure))
            return UnavailableError(text) if is_unavailable else PinchError(text)
        task = self._task
        print_notice(f"recorded attempt {attempt.number} of the task {task.task_name} in {task.study_name}")
        return None

    def _watch_launcher(self, attempt: Attempt) -> None:
        poller = select.poll()
        poller.register(self._launcher, select.POLLRDHUP)
        while not (events := poller.poll(1000 * attempt.renewal_interval_seconds * random.uniform(0.8, 1))):
            with contextlib.suppress(PinchError):  # A superseded analysis is not interrupted.
                self._call_across_restore(lambda: self._send_request("/renewal", self._task.task_name))
        if not events[0][1] & select.POLLHUP:  # The launcher has got a signal, and awaits the outcome.
            outcome = msgspec.structs.replace(
                self._outcome, exit_status=os.EX_IOERR, failure=INTERRUPTION_FAILURE
            )
            if self._record_failure(outcome):
                self._exit_process(PinchError(INTERRUPTION_FAILURE))
            poller.modify(self._launcher, select.POLLHUP)
            poller.poll()
        self._exit_after_kill()

    async def _begin_attempt(self) -> Attempt:
        """Connect during the run's admission, and prepare the upload during its analysis."""
        task, token = self._task, self._config.token
        with self._open_client() as client:
            connecting = asyncio.create_task(
                capture_error(client.request("GET", "/v1/clock", token, None, REQUEST_TIMEOUT_SECONDS))
            )
            message = await asyncio.to_thread(self._receive_message)
            if message is None:
                self._exit_process(None)
            refusal = message.outcome if isinstance(message, RunEnd) else None
            request = AttemptRequest(task.task_name, self._machine, refusal)
            timeout_seconds = (
                REQUEST_TIMEOUT_SECONDS if refusal else max(BEGIN_TIMEOUT_SECONDS, task.timeout_seconds)
            )
            attempt = await client.call("PUT", task.attempt_path, token, request, Attempt, timeout_seconds)
            if refusal:
                self._exit_process(None)
            self._send_reply(None)
            connecting.cancel()
            with contextlib.suppress(PinchError):
                path = f"{task.study_path}/uploads"
                self._registration = await client.request("POST", path, token, None, EARLY_TIMEOUT_SECONDS)
        return attempt

    def _open_client(self) -> contextlib.closing[MetadataClient]:
        addresses = self._config.metadata_addresses
        return contextlib.closing(MetadataClient(addresses, self._tls_context, self._task.timeout_seconds))

    def _record_failure(self, outcome: Outcome) -> bool:
        """Return False if the attempt has ended already, or is superseded."""
        try:
            self._call_across_restore(
                lambda: self._send_request("/end", AttemptEnd(self._task.task_name, outcome))
            )
        except NotFoundError:
            return False
        except PinchError as error:
            print_notice(f"cannot record the task's failure, so it will be shown as lost: {error}")
        return True

    def _call_across_restore(self, function: Callable[[], object]) -> None:
        """If the attempt is unknown because a restore has lost it, register it and repeat the call."""
        if self._final_refusal:
            raise self._final_refusal
        try:
            function()
        except NotFoundError as error:
            request = AttemptRequest(self._task.task_name, self._machine)
            try:
                self._send_request("/restoration", AttemptRestoration(request, self._attempt))
            except PinchError as refusal:
                if isinstance(refusal, NotFoundError):  # A later restore may forget what has superseded it.
                    self._final_refusal = error
                raise error from None
            function()

    def _send_request(self, path_suffix: str, message: object) -> bytes:
        async def send_request() -> bytes:
            target, token = self._task.attempt_path + path_suffix, self._config.token
            with self._open_client() as client:
                return await client.request("POST", target, token, message, REQUEST_TIMEOUT_SECONDS)

        return asyncio.run(send_request())

    def _receive_message(self) -> RunStart | RunEnd | None:
        """Return None once the launcher has exited."""
        with contextlib.suppress(ConnectionError):
            if packet := self._launcher.recv(MAX_MESSAGE_BYTES):
                message: RunStart | RunEnd = msgspec.msgpack.decode(packet, type=RunStart | RunEnd)
                return message
        return None

    def _send_reply(self, error: PinchError | None) -> None:
        with contextlib.suppress(ConnectionError):
            self._launcher.send(encode_packet(error and Failure.from_error(error)), socket.MSG_NOSIGNAL)

    def _exit_after_kill(self) -> NoReturn:
        self._record_failure(KILLED_OUTCOME)
        self._exit_process(None)

    def _exit_process(self, error: PinchError | None) -> NoReturn:
        with contextlib.suppress(OSError):
            os.unlink(self._log_path)
        self._send_reply(error)
        os._exit(0)
