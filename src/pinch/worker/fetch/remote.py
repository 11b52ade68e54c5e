"""The agent's side of one fetch process."""

import asyncio
import itertools
import socket
import subprocess
from collections.abc import Callable
from typing import Any

from pinch.common.system.notices import print_notice
from pinch.common.system.python_command import create_python_command
from pinch.common.system.threads import try_start_thread
from pinch.common.transport.sources import Source
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import ChunkReference
from pinch.worker.fetch import jobs
from pinch.worker.fetch.response import Outcome

_identifiers = itertools.count(1)


class FetchProcess:
    def __init__(self, setup: jobs.Setup, on_exit: Callable[["FetchProcess"], None]) -> None:
        """Raise OSError if the process cannot be created."""
        self.process_id = next(_identifiers)
        self.is_ready = False  # It may get new jobs.
        self.source_count = 0
        self.cpu_seconds = 0.0
        self.silences: list[tuple[str, bytes, float, float]] = []
        self.unanswered_poll_count = 0
        self.ended_destination_ids: list[int] = []
        self._on_exit = on_exit
        self._callbacks: dict[int, Callable[[Any], None]] = {}
        self._loop = asyncio.get_running_loop()
        self.exit_future: asyncio.Future[None] = self._loop.create_future()
        connection, child_connection = socket.socketpair()
        with child_connection:
            self._process = subprocess.Popen(
                create_python_command("pinch.worker.fetch.process", "serve_agent", "-S"),
                stdin=child_connection.fileno(),
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                pass_fds=[setup.memory_descriptor],
                restore_signals=False,
            )
        self._stream = jobs.MessageStream(connection, jobs.Result, self._deliver_result, self._start_reaping)
        self.submit_job(setup, self._finish_setup)

    @property
    def job_count(self) -> int:
        return len(self._callbacks)

    def submit_job(self, job: jobs.Job, on_result: Callable[[Any], None], is_urgent: bool = False) -> None:
        """`on_result` gets the result, or None once the process has exited and can write no slot."""
        job_id = next(_identifiers)
        self._callbacks[job_id] = on_result
        self._stream.send(job_id, job, is_urgent)

    def create_destination(self, chunk: ChunkReference, slots: list[int]) -> "RemoteDestination":
        return RemoteDestination(self, chunk, slots)

    def poll_status(self) -> None:
        if self.job_count or self.ended_destination_ids:
            self.unanswered_poll_count += 1
            if self.unanswered_poll_count == 1 and self.is_ready:
                poll, self.ended_destination_ids = jobs.Poll(self.ended_destination_ids), []
                self.submit_job(poll, self._record_status)

    def close_connection(self, address: str, fingerprint: bytes, reason: str) -> None:
        self.submit_job(jobs.Disconnect(address, fingerprint, reason), lambda _: None)

    def kill(self) -> None:
        self._stream.close()

    def _finish_setup(self, result: jobs.Done | None) -> None:
        self.is_ready, self.unanswered_poll_count = result is not None, 0

    def _record_status(self, status: jobs.Status | None) -> None:
        if status is not None:
            self.cpu_seconds, self.silences = status.cpu_seconds, status.silences
            self.unanswered_poll_count = 0

    def _deliver_result(self, job_id: int, result: jobs.Result) -> None:
        self._callbacks.pop(job_id)(result)

    def _start_reaping(self) -> None:
        self.is_ready = False
        self._process.kill()
        if not try_start_thread(self._reap_process):
            self._reap_process()

    def _reap_process(self) -> None:
        _, error_output = self._process.communicate()  # It returns after the last thread's exit.
        if text := error_output.decode(errors="replace").strip():
            print_notice(text.removeprefix("pinch: "))
        self._loop.call_soon_threadsafe(self._fail_jobs)

    def _fail_jobs(self) -> None:
        self._on_exit(self)
        while self._callbacks:
            self._callbacks.pop(next(iter(self._callbacks)))(None)
        self.exit_future.set_result(None)


class RemoteDestination:
    """A `Destination` in a fetch process, which is the only writer of `slots` until `close` or `cancel`."""

    def __init__(self, process: FetchProcess, chunk: ChunkReference, slots: list[int]) -> None:
        self._process = process
        self._chunk = chunk
        self._slots = slots
        self._id = next(_identifiers)

    def send_request(
        self,
        source: Source,
        request: RangeRequest,
        token: str,
        headers: str,
        on_outcome: Callable[[Outcome | None], None],
    ) -> None:
        job = jobs.RangeJob(
            self._id, self._chunk, self._slots, source.address, source.fingerprint, request, token, headers
        )
        self._process.submit_job(job, on_outcome, not request.is_prefetch)

    def cancel(self, on_cancel: Callable[[], None]) -> None:
        self._process.submit_job(jobs.Cancel(self._id), lambda _: on_cancel())

    def close(self) -> None:
        self._process.ended_destination_ids.append(self._id)
