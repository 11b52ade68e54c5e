"""The /dev/fuse request loop.

One thread at a time leads: it reads and answers requests, so hits involve no thread switch. When the
leader has to wait for the agent, it passes the lead to another thread first.
"""

import contextlib
import errno
import gc
import mmap
import os
import resource
import signal
import threading
import traceback
from collections.abc import Callable

from pinch.agent.record import print_notice
from pinch.client.reader import AgentClient, VersionReader
from pinch.errors import PinchError
from pinch.mount import kernel
from pinch.mount.kernel import Opcode, OperationError
from pinch.mount.mountpoint import libc
from pinch.mount.operations import MAX_WRITE_BYTES, Operations
from pinch.mount.output import OutputDirectory
from pinch.mount.overlay import Overlay
from pinch.mount.persistence import close_overlay, restore_overlay, save_changes
from pinch.mount.polling import RequestReader
from pinch.mount.writes import WriteOperations

M_ARENA_MAX = -8
MAX_THREAD_COUNT = 128
REQUEST_BUFFER_BYTES = MAX_WRITE_BYTES + mmap.PAGESIZE
IN_HEADER_BYTES, unpack_in_header = kernel.IN_HEADER.size, kernel.IN_HEADER.unpack_from
OUT_HEADER_BYTES, pack_out_header = kernel.OUT_HEADER.size, kernel.OUT_HEADER.pack


class ThreadState(threading.local):
    is_leader = False
    request: memoryview | None = None  # The buffer that holds the thread's current request.


class FuseServer:
    def __init__(
        self,
        descriptor: int,
        agent_address: str,
        reference: str,
        output: OutputDirectory,
        on_write_failure: Callable[[str], None],
        allows_direct_io: bool,
        is_interruptible: bool,
    ) -> None:
        # With one heap for all threads, the replies' buffers are reused and memory does not grow with them.
        libc.mallopt(M_ARENA_MAX, 1)
        gc.enable()
        # Each open file of the overlay takes a descriptor here, whichever process has opened it.
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        self._descriptor = descriptor
        self._is_interruptible = is_interruptible
        self._requests = RequestReader(descriptor)
        self._state = ThreadState()
        self._lead = threading.Lock()
        self._idle_threads = threading.Semaphore(0)
        self._thread_count = 0
        self._is_closing = False
        self.is_unmounted = False
        # The requests that are waiting for the agent, and whether a signal has interrupted each.
        self._waiting_requests: dict[int, bool] = {}
        reader = VersionReader(AgentClient(agent_address, self._handle_wait), reference)
        self._overlay = Overlay(reader.manifest, reader.version, output)
        self._writes = WriteOperations(self._overlay, self._pass_lead, on_write_failure)
        self._operations = Operations(reader, self._writes, allows_direct_io).table
        self._operations[Opcode.INTERRUPT] = self._interrupt_request
        with self._writes.lock_overlay():
            restore_overlay(self._overlay)

    def save_changes(self) -> None:
        if self._overlay.has_unsaved_changes:
            with contextlib.suppress(OperationError), self._writes.lock_overlay():
                save_changes(self._overlay)

    def close(self) -> None:
        """Save what has been written. Later writes get no reply, and fail when this process exits."""
        self._is_closing = True
        for node in list(self._overlay.nodes.values()):
            if node.open_count:  # Invalidation makes the kernel write back a mapping's dirty pages.
                with contextlib.suppress(OSError):
                    arguments = kernel.INVALIDATE_INODE_OUT.pack(node.node_id, 0, 0)
                    length = OUT_HEADER_BYTES + len(arguments)
                    header = pack_out_header(length, kernel.NOTIFY_INVALIDATE_INODE, 0)
                    os.write(self._descriptor, header + arguments)
        with contextlib.suppress(OperationError), self._writes.lock_overlay(is_last=True):
            if summary := close_overlay(self._overlay):
                print_notice(summary)

    def start_thread(self) -> None:
        self._thread_count += 1
        threading.Thread(target=self._run_thread, daemon=True).start()

    def _run_thread(self) -> None:
        try:
            self._serve_requests()
        except BaseException:
            # The reader would otherwise wait forever. The launcher fails the run on this exit status.
            traceback.print_exc()
            os._exit(os.EX_SOFTWARE)

    def _serve_requests(self) -> None:
        state, read_request = self._state, self._requests.read_request
        buffer = state.request = memoryview(mmap.mmap(-1, REQUEST_BUFFER_BYTES, mmap.MAP_PRIVATE))
        buffers = [buffer]
        while True:
            self._lead.acquire()
            state.is_leader = True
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
                    self._answer_request(buffer, length)
            self._idle_threads.release()

    def _answer_request(self, buffer: memoryview, length: int) -> None:
        opcode, unique, node_id, thread_id = unpack_in_header(buffer)
        reply: bytes | memoryview = b""
        error_number = errno.ENOSYS
        if operation := self._operations.get(opcode):
            try:
                reply, error_number = operation(node_id, buffer[IN_HEADER_BYTES:length], thread_id), 0
            except OperationError as error:
                error_number = error.error_number
            except PinchError:  # The agent has recorded it on the run, or is itself lost.
                error_number = errno.EIO
        if opcode not in kernel.UNANSWERED_OPCODES:
            header = pack_out_header(OUT_HEADER_BYTES + len(reply), -error_number, unique)
            try:
                os.writev(self._descriptor, (header, reply))
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENODEV):  # Withdrawn, or unmounted.
                    raise
        self._waiting_requests.pop(unique, None)

    def _interrupt_request(self, node_id: int, arguments: memoryview, thread_id: int) -> bytes:
        if (unique := kernel.UNIQUE.unpack_from(arguments)[0]) in self._waiting_requests:
            self._waiting_requests[unique] = True
        return b""

    def _pass_lead(self) -> None:
        if self._state.is_leader:
            self._state.is_leader = False
            if not self._idle_threads.acquire(blocking=False) and self._thread_count < MAX_THREAD_COUNT:
                self.start_thread()
            self._lead.release()

    def _handle_wait(self) -> None:
        """End the request on a fatal signal, which the kernel cannot deliver until the reply, or on Ctrl-C.

        Other signals never end a request: libraries turn an interrupted read into a truncated result.
        """
        if (request := self._state.request) is None:
            return
        opcode, unique, _, thread_id = unpack_in_header(request)
        is_interrupted = self._waiting_requests.setdefault(unique, False)
        if self._state.is_leader:
            self._pass_lead()
            return
        if self._is_closing:
            raise OperationError(errno.ENOTCONN)
        pending = get_pending_signals(thread_id)
        if pending & 1 << signal.SIGKILL - 1:
            raise OperationError(errno.EINTR)
        if self._is_interruptible and is_interrupted and pending & 1 << signal.SIGINT - 1:
            # A read without a lock owner fills the page cache, and its failure would be a SIGBUS.
            arguments = request[IN_HEADER_BYTES:]
            if (
                opcode != Opcode.READ
                or kernel.READ_FLAGS.unpack_from(arguments)[0] & kernel.FUSE_READ_LOCKOWNER
            ):
                print_notice(f"SIGINT has interrupted a stalled read of thread {thread_id}")
                raise OperationError(errno.EINTR)


def get_pending_signals(thread_id: int) -> int:
    """Return a mask with bit N - 1 set for each signal N that is pending for the thread or its process."""
    try:
        with open(f"/proc/{thread_id}/status", "rb") as file:
            fields = file.read().partition(b"\nSigPnd:")[2].split()
    except OSError:
        return 0
    return (int(fields[0], 16) | int(fields[2], 16)) & ~int(fields[4], 16)  # SigPnd, ShdPnd, SigBlk.
