"""The server of a run's mount. A failed read gives EIO, and the run's exit status reports it."""

import errno
import os
import select
import socket
import time

from pinch.common.errors import PinchError
from pinch.common.system.notices import print_notice
from pinch.worker.client.reader import AgentClient, VersionReader
from pinch.worker.ipc.standing_workers import end_run_of_workers
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.deadlocks import DeadlockDetector
from pinch.worker.mount.fuse.kernel import Opcode, OperationError
from pinch.worker.mount.other_runs import fail_run_of_thread
from pinch.worker.mount.processes import read_start_time
from pinch.worker.mount.server import SAVE_INTERVAL_SECONDS, FuseServer, Reply, ServerParameters

RUN_END_TIMEOUT_SECONDS = 10
RELEASE_TIMEOUT_SECONDS = 10
RELEASE_POLL_SECONDS = 0.002
OPENING_OPCODES = frozenset({Opcode.OPEN, Opcode.CREATE, Opcode.OPENDIR})


class RunServer(FuseServer):
    def __init__(self, parameters: ServerParameters, launcher_pid: int, is_visible: bool) -> None:
        """`is_visible` is true outside a private namespace, where other runs can reach the mount."""
        super().__init__(parameters)
        self._launcher_pid = launcher_pid
        self._fault_times: dict[int, float] = {}  # Of the first failed page fault, by thread ID.
        if is_visible:
            self._watched_opcodes = OPENING_OPCODES

    def serve(self, owner: socket.socket) -> int:
        """Serve until the launcher sends Detach or dies, and return the exit status."""
        deadlocks, poller = DeadlockDetector(self.threads), select.poll()
        poller.register(owner, select.POLLIN)
        while not self.is_disconnected and not poller.poll(SAVE_INTERVAL_SECONDS * 1000):
            self.save_changes()
            self._known_thread_ids.clear()  # Thread IDs are reused.
            deadlocks.check_threads()
            if self._has_lost_reader():
                print_notice("the run is ended, since a failed page fault has killed one of its processes")
                return os.EX_UNAVAILABLE  # The launcher ends the run.
        # The kernel reports the last `close` of a file after that call has returned.
        deadline = time.monotonic() + RELEASE_TIMEOUT_SECONDS
        while self.list_writable_paths() and self._has_launcher() and not self.is_disconnected:
            if time.monotonic() >= deadline:
                break
            time.sleep(RELEASE_POLL_SECONDS)
        was_mounted = self.is_mounted()
        self._readahead.stop_opening()
        # A killed run's retry waits for the directory, and an adoption syncs it.
        self.close_output(syncs_output=self._has_launcher(), retains_files=False, finished_paths=set())
        if not was_mounted:  # The analysis may have found no files.
            return os.EX_UNAVAILABLE
        owner.close()  # It can finish the run while the unmount frees the mapped pages.
        self.point.remove()
        return 0

    def _has_launcher(self) -> bool:
        return os.getppid() == self._launcher_pid

    def _has_lost_reader(self) -> bool:
        """Whether the run has outlived a process that got SIGBUS. A pool waits forever for its task."""
        return any(
            time.monotonic() > fault_time + RUN_END_TIMEOUT_SECONDS and read_start_time(thread_id) is None
            for thread_id, fault_time in list(self._fault_times.items())
        )

    def _open_version(self, client: AgentClient, label: str) -> VersionReader:
        return VersionReader(client, label)

    def _add_thread(self, thread_id: int, opcode: int, arguments: memoryview) -> None:
        self._fail_other_run(thread_id)
        self._known_thread_ids.add(thread_id)

    def _fail_other_run(self, thread_id: int) -> None:
        self.threads.pass_lead()
        fail_run_of_thread(thread_id, self._launcher_pid, self.point.directory)

    def _handle_failure(self, request: memoryview, client: AgentClient, error: PinchError) -> Reply:
        opcode, _, _, thread_id = kernel.IN_HEADER.unpack_from(request)
        if opcode == Opcode.READ:
            flags = kernel.READ_IN.unpack_from(request, kernel.IN_HEADER.size)[3]
            if not flags & kernel.FUSE_READ_LOCKOWNER and thread_id not in self.threads.thread_ids:
                self._fault_times.setdefault(thread_id, time.monotonic())
        self._fail_other_run(thread_id)
        end_run_of_workers(self._launcher_pid)
        return b"", errno.EIO  # The agent has recorded the failure on the run, or is itself lost.

    def _continue_wait(self, unique: int, thread_id: int) -> None:
        if self._is_closing:
            raise OperationError(errno.ENOTCONN)
