"""Reopens a run's output directory for a descendant that writes after the analysis has exited."""

import contextlib
import errno
import math
import threading
import time
from collections.abc import Callable

import msgspec

from pinch.common.system.notices import print_notice
from pinch.worker.ipc.late_failures import FailureListener
from pinch.worker.mount.descendants import is_run_member
from pinch.worker.mount.kernel import OperationError
from pinch.worker.mount.late_writers import LATE_IDLE_SECONDS
from pinch.worker.mount.output import LOCK_TIMEOUT_SECONDS
from pinch.worker.mount.persistence import reopen_overlay
from pinch.worker.mount.processes import describe_processes, has_fatal_signal, read_start_time
from pinch.worker.mount.writes import WriteOperations

POLL_SECONDS = 0.02
# The kernel locks the parent directory until a request such as CREATE is answered, and the run that has the
# output directory may depend on a lookup there. Only a timeout ends every such cycle.
LOCK_WAIT_TIMEOUT_SECONDS = 18


class LateWrites:
    """No read of a mount in the background fails, so such writes are valid as under `pinch mount`."""

    def __init__(self, writes: WriteOperations, agent_address: str, close_output: Callable[[], None]) -> None:
        self.is_resumed = False
        self._writes = writes
        self._agent_address = agent_address
        self._close_output = close_output
        self._is_accepted = False
        self._has_refused_data = False
        self._failure_listener: FailureListener | None = None
        self._is_decided = threading.Event()
        self._lock = threading.Lock()
        # Shared by all writes until one succeeds, so that a writer that retries cannot block lookups again.
        self._lock_deadline = math.inf
        self._consumer_start_times: dict[int, int | None] = {}

    @property
    def has_consumers(self) -> bool:
        return bool(self._consumer_start_times)

    def reserve_output(self, consumer_pids: list[int]) -> None:
        """Keep the output directory locked against saves and other runs until `consumer_pids` have exited."""
        self._consumer_start_times = {pid: read_start_time(pid) for pid in consumer_pids}
        print_notice(
            f"{self._writes.overlay.output.path} stays in use until these processes, which are computing on "
            f"a pipe from the analysis and may write there, exit: {describe_processes(consumer_pids)}"
        )

    def listen_for_failures(self) -> None:
        """Call this before the run's agent ends. The writable mount detaches first, and gets the address."""
        with contextlib.suppress(OSError):
            self._failure_listener = FailureListener(self._agent_address)

    def _has_failed_read(self) -> bool:
        """Whether a descendant's read through a handle has failed, so that its result may be wrong."""
        return bool(self._failure_listener and self._failure_listener.has_failure())

    def record_decision(self, is_accepted: bool) -> None:
        """`is_accepted` is whether the launcher has kept the run's writes. Only the first call counts."""
        if not self._is_decided.is_set():
            self._is_accepted = is_accepted
            self._is_decided.set()

    def resume_writes(self, thread_id: int) -> None:
        """Return once the overlay is writable for `thread_id`, or raise OperationError."""
        if not is_run_member(thread_id, self._agent_address):
            raise OperationError(errno.EROFS)
        self._wait_for_output(thread_id, math.inf)

    def resume_open_file(self, thread_id: int) -> None:
        """Like `resume_writes`, for a WRITE request. If it is refused, so is every later change.

        A writer through a mapping sees no error, and may go on to record its result as complete. It holds
        its address space's lock, which the launcher's decision may need, so that wait has a timeout too.
        """
        try:
            self._wait_for_output(thread_id, time.monotonic() + LOCK_WAIT_TIMEOUT_SECONDS)
        except OperationError:
            self._has_refused_data = True
            raise

    def _wait_for_output(self, thread_id: int, deadline: float) -> None:
        notice_time = time.monotonic() + LOCK_TIMEOUT_SECONDS
        path = self._writes.overlay.output.path
        while not (self._is_decided.is_set() and self._try_resume_writes()):
            if has_fatal_signal(thread_id):
                raise OperationError(errno.EINTR)
            if time.monotonic() >= min(deadline, self._lock_deadline) or self._has_refused_data:
                print_notice(f"a background process cannot write to {path}, which is still in use")
                raise OperationError(errno.EROFS)
            if self._is_decided.is_set() and time.monotonic() >= notice_time:
                notice_time = math.inf
                print_notice(f"a background process waits to write to {path}, which is in use")
            time.sleep(POLL_SECONDS)

    def _try_resume_writes(self) -> bool:
        """Return False if another process has locked the output directory, without writing there."""
        with self._lock, self._writes.lock_overlay() as overlay:
            if not self._is_accepted or self._has_refused_data:
                raise OperationError(errno.EROFS)
            if self._has_failed_read():
                print_notice(
                    f"a background process cannot write to {overlay.output.path}, since a read through a "
                    "handle has failed after the run's end. Make the analysis wait for that process"
                )
                raise OperationError(errno.EROFS)
            if not self.is_resumed:
                try:
                    reopen_overlay(overlay)
                except BlockingIOError:
                    deadline = time.monotonic() + LOCK_WAIT_TIMEOUT_SECONDS
                    self._lock_deadline = min(self._lock_deadline, deadline)
                    return False
                except (OSError, msgspec.DecodeError) as error:
                    print_notice(f"a background process cannot write to {overlay.output.path}: {error}")
                    raise OperationError(errno.EROFS) from None
                self.is_resumed, self._writes.is_closed = True, False
                self._lock_deadline = math.inf
            self._writes.change_time = time.monotonic()
        return True

    def _reject_failed_writes(self) -> None:
        """Files that were open at such a failure have been written since, or have a part of a result."""
        if self._has_failed_read():
            self._writes.overlay.output.record_write_failure()
            print_notice(
                "a background process's read through a handle has failed, so the next mount moves its "
                f"latest writes to {self._writes.overlay.output.path} aside"
            )

    def release_output(self, is_final: bool = False) -> None:
        """Save the writes and unlock the output directory, unless it is still needed and not `is_final`."""
        writes, start_times = self._writes, self._consumer_start_times

        def is_writing() -> bool:
            return bool(writes.writer_counts) or time.monotonic() < writes.change_time + LATE_IDLE_SECONDS

        is_computing = any(start and read_start_time(pid) == start for pid, start in start_times.items())
        if is_computing and not is_final and (self._is_accepted or not self._is_decided.is_set()):
            return
        with self._lock:
            self._consumer_start_times = {}
            self._is_accepted &= not is_final
            if self.is_resumed and (is_final or writes.close_if_idle(is_writing)):
                self._reject_failed_writes()
                self._close_output()
                self.is_resumed = False
            elif start_times and not self.is_resumed:
                writes.overlay.output.unlock()
