"""The /dev/fuse request loop."""

import contextlib
import errno
import functools
import gc
import itertools
import math
import mmap
import os
import resource
import signal
import threading
import time
from collections import deque
from collections.abc import Callable

from pinch.common.errors import PinchError
from pinch.common.system.notices import print_notice
from pinch.common.system.threads import M_ARENA_MAX
from pinch.model.manifest import PageMissingError
from pinch.worker.client.reader import AgentClient, may_wait_for_pages
from pinch.worker.ipc.launch import AgentHandle
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount import kernel
from pinch.worker.mount.attributes import dependent_changes
from pinch.worker.mount.fallback_links import MAX_LINK_COUNT
from pinch.worker.mount.foreign_readers import ForeignReaders, get_process_identity
from pinch.worker.mount.interrupts import explain_interrupt, explain_wait
from pinch.worker.mount.kernel import Opcode, Operation, OperationError
from pinch.worker.mount.late_writers import wait_for_writers
from pinch.worker.mount.late_writes import LOCK_WAIT_TIMEOUT_SECONDS, LateWrites
from pinch.worker.mount.mountpoint import IDLE_BLOCK_BYTES, libc
from pinch.worker.mount.nodes import ROOT_NODE_ID
from pinch.worker.mount.operations import MAX_WRITE_BYTES, Operations
from pinch.worker.mount.other_runs import NO_LAUNCHER_PID, OtherRuns, RequestSource
from pinch.worker.mount.output import OutputDirectory
from pinch.worker.mount.overlay import Overlay
from pinch.worker.mount.persistence import close_overlay, restore_overlay
from pinch.worker.mount.polling import RequestReader
from pinch.worker.mount.processes import ProcessSet, get_pending_signals, has_fatal_signal, read_start_time
from pinch.worker.mount.read_counts import CountingReader, page_source
from pinch.worker.mount.readahead import Readahead
from pinch.worker.mount.recovery import WAIT_INTERVAL_SECONDS, AgentRecovery
from pinch.worker.mount.resumption import adapt_operations, record_init, recover_lost_requests
from pinch.worker.mount.served_path import ServedPath
from pinch.worker.mount.shared_connection import ConnectionState
from pinch.worker.mount.threads import LeaderPool
from pinch.worker.mount.writes import WriteOperations

LONG_WAIT_SECONDS = 5
RUN_END_TIMEOUT_SECONDS = 10
REQUEST_BUFFER_BYTES = MAX_WRITE_BYTES + mmap.PAGESIZE
RESIDENT_REQUEST_BYTES = 8 << 10  # Only a WRITE request is longer.
IN_HEADER_BYTES, unpack_in_header = kernel.IN_HEADER.size, kernel.IN_HEADER.unpack_from
OUT_HEADER_BYTES, pack_out_header = kernel.OUT_HEADER.size, kernel.OUT_HEADER.pack
# A process that sends one of these is a reader. File managers and shells send the others all the time.
READER_OPCODES = frozenset({Opcode.OPEN, Opcode.CREATE, Opcode.OPENDIR, Opcode.READ})


class OverlayBusyError(Exception):
    """A waiting request must release the overlay's lock for `close`, and then start again."""


# A writeback may wait for these requests: they hold page locks, or suspend the file's writeback.
DATA_OPCODES = {Opcode.WRITE, Opcode.SETATTR, Opcode.FALLOCATE, Opcode.FSYNC, Opcode.FSYNCDIR}


class FuseServer:
    def __init__(
        self,
        descriptor: int,
        directory: str,
        agent_address: str,
        reference: str,
        output: OutputDirectory,
        on_write_failure: Callable[[str], None],
        allows_direct_io: bool,
        settings: AgentSettings,
        standalone_agent: AgentHandle | None,
        launcher_pid: int,
        served_path: ServedPath | None,
        connection_state: ConnectionState | None,
    ) -> None:
        """`standalone_agent` is the agent of `pinch mount`. `served_path` is set on a default path.

        `connection_state` is set on a version's path. A successor has no run, and passes NO_LAUNCHER_PID.
        """
        # With one heap for all threads, the replies' buffers are reused and memory does not grow with them.
        libc.mallopt(M_ARENA_MAX, 1)
        gc.enable()
        # Each open file of the overlay takes a descriptor here, whichever process has opened it.
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self._descriptor = descriptor
        self._is_standalone = standalone_agent is not None
        # True while no exit status could report a failed request, which Zarr takes for an absent file.
        self.retries_failures = self._is_standalone
        self.readers = ProcessSet()
        # Whether a process that the analysis has left is running. It may not have read yet.
        self.has_descendants: Callable[[], bool] = lambda: True
        self._version_root_names: list[bytes] | None = None
        self._has_ended = False
        self._failure_deadline = math.inf
        self._agent_address = agent_address
        # The time of the first, and the agent address of its run, by process ID.
        self._failed_faults: dict[int, tuple[float, str]] = {}
        threads = self.threads = LeaderPool(self._serve_requests)
        self._state = threads.state
        self._directory, self._served_path = directory, served_path
        has_run = launcher_pid != NO_LAUNCHER_PID
        addresses = (agent_address, settings.enclosing_run.agent_address) if has_run else ("", "")
        self.other_runs = OtherRuns(directory, launcher_pid, *addresses, threads.pass_lead)
        self._is_closing = False
        self.is_unmounted = False
        client = AgentClient(agent_address, self._handle_wait)
        reader = self.reader = CountingReader(client, reference)
        self.recovery = AgentRecovery(reader, settings, standalone_agent)
        self._overlay = Overlay(reader.manifest, reader.version, output, threads.pass_lead)
        self._writes = WriteOperations(self._overlay, threads.pass_lead, on_write_failure)
        readahead = Readahead(directory, threads)
        operations = Operations(reader, self._writes, threads, readahead, allows_direct_io)
        self._operations = operations.table
        self.late_writes = LateWrites(self._writes, addresses[0], self.close)
        self.foreign_readers: ForeignReaders | None = None
        if served_path:
            self.foreign_readers = ForeignReaders(
                descriptor,
                operations,
                self._writes,
                self.other_runs,
                served_path,
                threads,
                self._handle_wait,
                self._record_failed_fault,
            )
        if not self._is_standalone:
            # A WRITE needs an open file, and may come from the kernel.
            for opcode in {Opcode.OPEN, *self._writes.table} - {Opcode.WRITE, Opcode.FSYNC, Opcode.FSYNCDIR}:
                self._operations[opcode] = functools.partial(
                    self._check_writer, opcode, self._operations[opcode]
                )
            self._operations[Opcode.WRITE] = functools.partial(
                self._write_file, self._operations[Opcode.WRITE]
            )
        self._writeback_end, self._writeback_deadline = threading.Event(), 0.0
        self._writeback_end.set()
        self._queued_changes: deque[bytes] = deque()
        self._queue_lock = threading.Lock()  # Held by the thread that answers `_queued_changes`.
        self._delayed_opcodes = {Opcode.OPEN, *self._writes.table} - DATA_OPCODES
        for opcode in self._delayed_opcodes:
            self._operations[opcode] = functools.partial(
                self._wait_for_writeback, opcode, self._operations[opcode]
            )
        self._requests = RequestReader(descriptor, operations.prepare_reply)
        self._get_active_statistics = self._operations[Opcode.STATFS]
        self._operations[Opcode.STATFS] = self._get_statistics
        if connection_state:
            self._overlay.source_change_listeners.append(connection_state.record_change)
            dependent_changes.map_flags(connection_state.descriptor)
            self._operations[Opcode.INIT] = functools.partial(
                record_init, connection_state, self._operations[Opcode.INIT]
            )
        with self._writes.lock_overlay():
            restore_overlay(self._overlay)

    def resume_connection(self, state: ConnectionState) -> None:
        """Prepare a successor for its first request. No thread may be serving yet."""
        assert self._served_path is not None
        self._overlay.lost_change_paths = state.changed_paths
        if state.init_arguments:
            self._operations[Opcode.INIT](ROOT_NODE_ID, memoryview(state.init_arguments), 0)
        adapt_operations(self._operations, self.threads.thread_ids)
        self.retries_failures = True
        self.close()
        self.list_root_names()  # While it has an agent.
        self.recovery.registration.leave_run()
        self.recovery.release_agent()
        recover_lost_requests(
            self._descriptor, self._directory, self._answer_request, self._served_path.fail_dependents
        )

    @property
    def overlay(self) -> Overlay:
        return self._overlay

    def is_run_active(self) -> bool:
        return not self._has_ended and self.other_runs.has_launcher()

    def save_changes(self) -> None:
        overlay = self._overlay
        if (
            overlay.has_unsaved_changes
            or overlay.unsynced_patches
            or (self._is_standalone and overlay.has_unsaved_times)
        ):
            with contextlib.suppress(OperationError), self._writes.lock_overlay():
                overlay.save_changes(includes_times=True)

    def list_runs_with_lost_reader(self) -> set[str]:
        """Return the agent address of each run that has outlived a process that got SIGBUS, once.

        A pool waits forever for that process's task.
        """
        addresses = set()
        for pid, (fault_time, address) in list(self._failed_faults.items()):
            if time.monotonic() > fault_time + RUN_END_TIMEOUT_SECONDS and read_start_time(pid) is None:
                del self._failed_faults[pid]
                addresses.add(address)
        return addresses

    def _record_failed_fault(self, thread_id: int, agent_address: str) -> None:
        self._failed_faults.setdefault(get_process_identity(thread_id)[0], (time.monotonic(), agent_address))

    def list_root_names(self) -> list[bytes] | None:
        """Return the top-level names, or None if they are too many or that would take a request."""
        if self._version_root_names is None:
            token = may_wait_for_pages.set(False)
            with contextlib.suppress(PageMissingError):
                self._load_root_names()
            may_wait_for_pages.reset(token)
        root = self._overlay.nodes.get(ROOT_NODE_ID)
        if self._version_root_names is None or len(self._version_root_names) > MAX_LINK_COUNT:
            return None
        return self._version_root_names + (root.added_names if root else [])

    def _load_root_names(self) -> None:
        manifest = self.reader.manifest
        ordinals = manifest.get_child_ordinals(b"")
        if len(ordinals) > MAX_LINK_COUNT:
            self._version_root_names = [b""] * (MAX_LINK_COUNT + 1)
        else:
            self._version_root_names = [file.path for file in manifest.iterate_files(ordinals)]

    def wait_for_writers(self, orphan_pids: list[int], launcher_pid: int) -> tuple[bool, list[int]]:
        return wait_for_writers(self._writes, orphan_pids, launcher_pid)

    def invalidate_open_files(self) -> None:
        """Make the kernel write back a mapping's dirty pages, and request the overlay's open files again."""
        for node in list(self._overlay.nodes.values()):
            if node.open_count:
                self._invalidate_pages(node.node_id)

    def write_back_file(self, node_id: int) -> None:
        if node_id in self._writes.writer_counts:
            self._invalidate_pages(node_id)

    def _invalidate_pages(self, node_id: int) -> None:
        with contextlib.suppress(OSError):
            arguments = kernel.INVALIDATE_INODE_OUT.pack(node_id, 0, 0)
            os.write(self._descriptor, kernel.pack_notification(kernel.NOTIFY_INVALIDATE_INODE, arguments))

    def close(self, has_active_writers: bool = False) -> None:
        """Save what has been written. Later writes fail with EROFS, unless `late_writes` resumes them.

        `has_active_writers` counts as a failed write.
        """
        self._is_closing = True
        self._writeback_deadline = time.monotonic() + LOCK_WAIT_TIMEOUT_SECONDS
        self._writeback_end.clear()
        self.invalidate_open_files()
        with contextlib.suppress(OperationError), self._writes.lock_overlay():
            self._writes.is_closed = True
            self._writeback_end.set()
            if has_active_writers:
                self._writes.report_active_writers()
            # Otherwise it is rolled back.
            is_kept = self._overlay.output.is_standalone or self.other_runs.has_launcher()
            if summary := close_overlay(self._overlay, is_kept, self.retries_failures):
                print_notice(summary)
            self._overlay.output.end_writes()
        if not self.late_writes.has_consumers:
            self._overlay.output.unlock()
        self._has_ended = True
        if self.foreign_readers:
            self.foreign_readers.has_ended = True
        self._is_closing = not self.retries_failures
        if (
            self.retries_failures
            and not self._overlay.output.is_standalone
            and self.other_runs.has_launcher()
        ):
            self.reader.update_limit()  # The launcher is about to end the run's agent.

    def _serve_requests(self) -> None:
        state, read_request = self._state, self._requests.read_request
        buffer = state.request = memoryview(mmap.mmap(-1, REQUEST_BUFFER_BYTES, mmap.MAP_PRIVATE))
        # If this process is killed as a request arrives, an absent page would fail the request with EIO.
        buffer[:RESIDENT_REQUEST_BYTES] = bytes(RESIDENT_REQUEST_BYTES)
        buffers = [buffer]
        for term in itertools.count():
            self.threads.wait_for_lead(is_new_thread=not term)
            while state.is_leader:
                try:
                    length = read_request(buffers)
                except OSError as error:
                    if error.errno in (errno.ENODEV, errno.ECONNABORTED):
                        self.is_unmounted = True
                        return
                    if error.errno != errno.ENOENT:  # The request was withdrawn.
                        raise
                else:
                    if not self._writeback_end.is_set() and self._is_delayed_change(
                        unpack_in_header(buffer)[0], buffer[IN_HEADER_BYTES:length]
                    ):
                        self._queue_change(bytes(buffer[:length]))
                        state.request = buffer
                    else:
                        self._answer_request(buffer, length)

    def _is_delayed_change(self, opcode: int, arguments: memoryview) -> bool:
        """Whether the request must wait while `close` writes back dirty pages."""
        if opcode == Opcode.OPEN:
            return bool(kernel.OPEN_IN.unpack_from(arguments)[0] & os.O_ACCMODE)
        return opcode in self._delayed_opcodes

    def _queue_change(self, request: bytes) -> None:
        """One thread answers all requests that wait for the writeback, which needs the other threads."""
        self._queued_changes.append(request)
        while self._queued_changes and self._queue_lock.acquire(blocking=False):
            if self._queued_changes:
                buffer = self._state.request = memoryview(self._queued_changes.popleft())
                self._answer_request(buffer, len(buffer))
            self._queue_lock.release()

    def _answer_request(self, buffer: memoryview, length: int) -> None:
        opcode, unique, node_id, thread_id = unpack_in_header(buffer)
        reply: bytes | memoryview = b""
        error_number = errno.ENOSYS
        if operation := self._operations.get(opcode):
            client = self.reader.client
            try:
                if (
                    thread_id not in self.readers.thread_ids
                    and opcode in READER_OPCODES
                    and thread_id not in self.threads.thread_ids
                ):
                    if opcode != Opcode.READ:
                        self._check_new_reader(thread_id)
                    self._add_reader(thread_id)
                reply, error_number = operation(node_id, buffer[IN_HEADER_BYTES:length], thread_id), 0
            except OperationError as error:
                error_number = error.error_number
            except (PinchError, OverlayBusyError) as error:
                reply, error_number = self._retry_request(buffer[:length], client, error)
            if (
                error_number == errno.ENOTCONN
                and (source := self.other_runs.find_source(thread_id)).directory
            ):
                self.other_runs.fail_run(source)
        if opcode not in kernel.UNANSWERED_OPCODES:
            header = pack_out_header(OUT_HEADER_BYTES + len(reply), -error_number, unique)
            try:
                os.writev(self._descriptor, (header, reply))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENODEV):  # Withdrawn, or unmounted.
                    raise

    def _add_reader(self, thread_id: int) -> None:
        """While the mount is being removed, only a concurrent run is served, whose failure would be seen."""
        try:
            self.readers.add_thread(thread_id)
        except OperationError:
            if not self.other_runs.find_source(thread_id).directory:
                raise

    def _check_new_reader(self, thread_id: int) -> None:
        needs_links = self.retries_failures
        if not self._is_standalone:
            source = self.other_runs.find_source(thread_id)
            needs_links |= source.is_outside or bool(source.directory)
            if source.agent_address and not (source.directory and self.foreign_readers):
                self.other_runs.fail_run(source)
        if needs_links and self._version_root_names is None:
            with contextlib.suppress(PinchError, OverlayBusyError):  # The next new reader tries again.
                self._load_root_names()

    def _wait_for_writeback(
        self, opcode: int, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> bytes | memoryview:
        """Keep a change out of the output that `close` is saving, since it may mark a page as complete.

        The writeback misses a page that is written behind it. It needs a free thread, hence the timeout.
        """
        if not self._writeback_end.is_set() and self._is_delayed_change(opcode, arguments):
            self.threads.pass_lead()
            if not self._writeback_end.wait(self._writeback_deadline - time.monotonic()):
                raise OperationError(errno.EROFS)
        return operation(node_id, arguments, thread_id)

    def _check_writer(
        self, opcode: int, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> bytes | memoryview:
        if opcode == Opcode.OPEN and not kernel.OPEN_IN.unpack_from(arguments)[0] & os.O_ACCMODE:
            return operation(node_id, arguments, thread_id)
        if self.other_runs.fail_run_of_thread(thread_id):
            raise OperationError(errno.EACCES)
        if not self._has_ended:
            if self.foreign_readers and self.other_runs.find_source(thread_id).is_outside:
                self.foreign_readers.has_shared_changes = True
            try:
                return operation(node_id, arguments, thread_id)
            except OperationError as error:
                if error.error_number != errno.EROFS or not self._writes.is_closed:
                    raise
        self.threads.pass_lead()
        self.late_writes.resume_writes(thread_id)
        return operation(node_id, arguments, thread_id)

    def _write_file(
        self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> bytes | memoryview:
        """A file that was open for writing at the run's end continues the run's output."""
        try:
            return operation(node_id, arguments, thread_id)
        except OperationError as error:
            if error.error_number != errno.EROFS or not self._writes.is_closed:
                raise
        self.threads.pass_lead()
        self.late_writes.resume_open_file(thread_id)
        return operation(node_id, arguments, thread_id)

    def _retry_request(
        self, request: memoryview, client: AgentClient, error: Exception
    ) -> tuple[bytes | memoryview, int]:
        """Return the reply and the errno for a request that has failed with `error` on `client`."""
        opcode, _, node_id, thread_id = unpack_in_header(request)
        if not self.other_runs.has_launcher():
            self.retries_failures = True
        if not self._is_standalone and thread_id not in self.threads.thread_ids:
            source = self.other_runs.find_source(thread_id)
            is_foreign = bool(source.directory) or (source.is_outside and not self.retries_failures)
            if (
                is_foreign
                and opcode != Opcode.READ
                and (result := self._answer_without_agent(request, source))
            ):
                return result
            if is_foreign and not self.retries_failures:
                self._wait_for_run_end(thread_id)
            if not self.retries_failures:
                self.other_runs.fail_run_of_thread(thread_id)  # It may have opened no file.
        while self.retries_failures:
            self.threads.pass_lead()
            try:
                if isinstance(error, PinchError):
                    self.recovery.wait_for_agent(client, error)
                else:
                    time.sleep(WAIT_INTERVAL_SECONDS)
                client = self.reader.client
                return self._operations[opcode](node_id, request[IN_HEADER_BYTES:], thread_id), 0
            except OperationError as final_error:
                return b"", final_error.error_number
            except (PinchError, OverlayBusyError) as next_error:
                error = next_error
        if opcode == Opcode.READ and self.other_runs.is_descendant(thread_id):
            flags = kernel.READ_IN.unpack_from(request, IN_HEADER_BYTES)[3]
            if not flags & kernel.FUSE_READ_LOCKOWNER and thread_id not in self.threads.thread_ids:
                self._record_failed_fault(thread_id, self._agent_address)
        return b"", errno.EIO  # The agent has recorded the failure on the run, or is itself lost.

    def _answer_without_agent(
        self, request: memoryview, source: RequestSource
    ) -> tuple[bytes | memoryview, int] | None:
        """Return the reply and the errno, or None if no running agent has the manifest pages.

        A concurrent run's request uses that run's agent.
        """
        opcode, _, node_id, thread_id = unpack_in_header(request)
        self._state.ignores_failure = True
        try:
            if source.directory and self.foreign_readers:
                page_source.set(self.foreign_readers.get_reader(source.agent_address))
            if opcode in READER_OPCODES:
                self._add_reader(thread_id)
            return self._operations[opcode](node_id, request[IN_HEADER_BYTES:], thread_id), 0
        except OperationError as error:
            return b"", error.error_number
        except (PinchError, OverlayBusyError, OSError):
            return None
        finally:
            page_source.set(None)
            self._state.ignores_failure = False

    def _wait_for_run_end(self, thread_id: int) -> None:
        """Delay a failed request from outside the run, which a new agent serves after the run's end.

        The analysis may be waiting for that process, so all such requests share one timeout.
        """
        self.threads.pass_lead()
        self._failure_deadline = min(self._failure_deadline, time.monotonic() + RUN_END_TIMEOUT_SECONDS)
        with contextlib.suppress(OperationError):  # The mount is being removed.
            self.readers.add_thread(thread_id)
            while time.monotonic() < self._failure_deadline and not (
                self.retries_failures or self._is_closing or has_fatal_signal(thread_id)
            ):
                time.sleep(WAIT_INTERVAL_SECONDS)

    def _get_statistics(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes | memoryview:
        if self._writes.is_closed and not (self.has_descendants() or self.readers.list_running()):
            return kernel.STATFS_OUT.pack(0, 0, 0, 0, 0, IDLE_BLOCK_BYTES, kernel.MAX_NAME_BYTES, 0)
        return self._get_active_statistics(node_id, arguments, thread_id)

    def _handle_wait(self) -> None:
        """End the request on a fatal signal, which the kernel cannot deliver until the reply.

        Other signals never end a request: libraries turn an interrupted read into a truncated result.
        """
        state = self._state
        if state.request is None:
            return
        if state.is_leader:
            self.threads.pass_lead()
            return
        _, unique, _, thread_id = unpack_in_header(state.request)
        if has_fatal_signal(thread_id):
            raise OperationError(errno.EINTR)
        if self._is_closing:
            raise OverlayBusyError if self.retries_failures else OperationError(errno.ENOTCONN)
        if (
            self.retries_failures
            and get_pending_signals(thread_id)[0] & 1 << signal.SIGINT - 1
            and state.interrupted_unique != unique
        ):
            state.interrupted_unique = unique
            explain_interrupt(thread_id)
        if self.retries_failures:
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
