"""Answers the requests of `pinch mount`. Like a hard NFS mount, it repeats a failed read."""

import math
import signal
import socket
import time
from collections.abc import Set

from pinch.common.errors import PinchError
from pinch.worker.client.reader import AgentClient
from pinch.worker.ipc.launch import AgentHandle
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.kernel import Opcode, OperationError
from pinch.worker.mount.processes import ProcessSet, get_pending_signals
from pinch.worker.mount.server import FuseServer, Reply, ServerParameters
from pinch.worker.mount.standalone.interrupts import explain_interrupt, explain_wait
from pinch.worker.mount.standalone.lifetime import MountLifetime
from pinch.worker.mount.standalone.read_counts import CountingReader
from pinch.worker.mount.standalone.recovery import WAIT_INTERVAL_SECONDS, AgentRecovery

LONG_WAIT_SECONDS = 5
# A process that sends one of these is a reader. File managers and shells send the others all the time.
READER_OPCODES = frozenset({Opcode.OPEN, Opcode.CREATE, Opcode.OPENDIR, Opcode.READ, Opcode.WRITE})


class OverlayBusyError(PinchError):
    """A waiting request must release the overlay's lock for `close_output`, and then start again."""


class StandaloneServer(FuseServer):
    readahead_idle_seconds = 0.1  # An open file makes `fusermount3 -u` fail.
    _reader: CountingReader

    def __init__(self, parameters: ServerParameters, settings: AgentSettings, agent: AgentHandle) -> None:
        super().__init__(parameters)
        self.readers = ProcessSet()
        self.recovery = AgentRecovery(self._reader, settings, agent)
        self._watched_opcodes, self._known_thread_ids = READER_OPCODES, self.readers.thread_ids

    def serve(self, owner: socket.socket) -> int:
        MountLifetime(self, owner, self._descriptor).serve()
        return 0

    def make_read_only(self, finished_paths: Set[str]) -> None:
        self.close_output(syncs_output=True, retains_files=True, finished_paths=finished_paths)
        self._is_closing = False

    def record_unmount(self) -> None:
        """Call this after the unmount, from which on the kernel knows who still needs the server."""
        self._watched_opcodes = frozenset()
        self._readahead.stop_opening()

    def _open_version(self, client: AgentClient, label: str) -> CountingReader:
        return CountingReader(client, label)

    def _add_thread(self, thread_id: int, opcode: int, arguments: memoryview) -> None:
        if opcode == Opcode.WRITE and kernel.WRITE_FLAGS.unpack_from(arguments)[0] & kernel.FUSE_WRITE_CACHE:
            return  # Any thread may write back a dirty page, even one of the kernel.
        try:
            self.readers.add_thread(thread_id)
        except OperationError:  # The unmount has begun, which takes no open file away.
            if opcode not in (Opcode.READ, Opcode.WRITE):
                raise

    def _handle_failure(self, request: memoryview, client: AgentClient, error: PinchError) -> Reply:
        opcode, _, node_id, thread_id = kernel.IN_HEADER.unpack_from(request)
        self.threads.pass_lead()
        while True:
            try:
                if isinstance(error, OverlayBusyError):
                    time.sleep(WAIT_INTERVAL_SECONDS)
                else:
                    self.recovery.wait_for_agent(client, error)
                client = self._reader.client
                return self._operations[opcode](node_id, request[kernel.IN_HEADER.size :], thread_id), 0
            except OperationError as final_error:
                return b"", final_error.error_number
            except PinchError as next_error:
                error = next_error

    def _continue_wait(self, unique: int, thread_id: int) -> None:
        if self._is_closing:
            raise OverlayBusyError
        state = self._state
        if get_pending_signals(thread_id)[0] & 1 << signal.SIGINT - 1 and state.interrupted_unique != unique:
            state.interrupted_unique = unique
            explain_interrupt(thread_id)
        self._explain_long_wait(unique, thread_id)

    def _explain_long_wait(self, unique: int, thread_id: int) -> None:
        """Tell the reader, once for each request, if it waits because its version was deleted."""
        state, registration = self._state, self.recovery.registration
        if state.waiting_unique != unique:
            state.waiting_unique, state.check_time = unique, time.monotonic() + LONG_WAIT_SECONDS
        elif time.monotonic() >= state.check_time:
            registration.request_check()
            if registration.deletion_notice:
                state.check_time = math.inf
                explain_wait(thread_id, registration.deletion_notice)
