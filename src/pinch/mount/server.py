"""The /dev/fuse request loop.

One thread at a time leads: it reads and answers requests, so hits involve no thread switch. When the
leader has to wait for the agent, it passes the lead to another thread first.
"""

import errno
import os
import signal
import threading
import traceback
from pathlib import Path

from pinch.client.reader import AgentClient, VersionReader
from pinch.errors import PinchError
from pinch.mount import kernel
from pinch.mount.mountpoint import libc
from pinch.mount.operations import Operations
from pinch.mount.polling import RequestPoller

M_ARENA_MAX = -8
MAX_THREAD_COUNT = 128
REQUEST_BUFFER_BYTES = 16 << 10


class RequesterKilledError(Exception):
    pass


class ThreadState(threading.local):
    is_leader = False
    requester_id = 0


class FuseServer:
    def __init__(self, descriptor: int, agent_address: str, reference: str, allows_direct_io: bool) -> None:
        # With one heap for all threads, the replies' buffers are reused and memory does not grow with them.
        libc.mallopt(M_ARENA_MAX, 1)
        self._descriptor = descriptor
        self._poller = RequestPoller(descriptor)
        self._state = ThreadState()
        self._lead = threading.Lock()
        self._idle_threads = threading.Semaphore(0)
        self._thread_count = 0
        self._client = AgentClient(agent_address, self._handle_wait)
        self._operations = Operations(VersionReader(self._client, reference), allows_direct_io).table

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
        state = self._state
        buffer = memoryview(bytearray(REQUEST_BUFFER_BYTES))
        while True:
            self._lead.acquire()
            state.is_leader = True
            while state.is_leader:
                self._poller.wait_for_request()
                try:
                    length = os.readv(self._descriptor, [buffer])
                except OSError as error:
                    if error.errno in (errno.ENODEV, errno.ECONNABORTED):  # Unmounted.
                        return
                    if error.errno != errno.ENOENT:  # The request was withdrawn.
                        raise
                else:
                    self._answer_request(buffer[:length])
            self._idle_threads.release()

    def _answer_request(self, request: memoryview) -> None:
        _, opcode, unique, node_id, _, _, thread_id = kernel.IN_HEADER.unpack_from(request)
        operation = self._operations.get(opcode)
        if operation is None and opcode in kernel.UNANSWERED_OPCODES:
            return
        self._state.requester_id = thread_id
        reply, error_number = b"", 0
        try:
            if operation is None:
                error_number = errno.ENOSYS
            else:
                reply = operation(node_id, request[kernel.IN_HEADER.size :], thread_id)
        except RequesterKilledError:
            error_number = errno.EINTR
        except PinchError:  # The agent has recorded it on the run, or is itself lost.
            error_number = errno.EIO
        header = kernel.OUT_HEADER.pack(kernel.OUT_HEADER.size + len(reply), -error_number, unique)
        try:
            os.writev(self._descriptor, (header, reply))
        except OSError as error:
            if error.errno not in (errno.ENOENT, errno.ENODEV):  # Withdrawn, or unmounted.
                raise

    def _handle_wait(self) -> None:
        state = self._state
        if state.is_leader:
            state.is_leader = False
            if not self._idle_threads.acquire(blocking=False) and self._thread_count < MAX_THREAD_COUNT:
                self.start_thread()
            self._lead.release()
        elif state.requester_id and is_being_killed(state.requester_id):
            raise RequesterKilledError


def is_being_killed(thread_id: int) -> bool:
    """Whether a fatal signal is pending, which the kernel cannot deliver until the request is answered.

    Other signals never end a request: libraries turn an interrupted read into a truncated result.
    """
    try:
        status = Path(f"/proc/{thread_id}/status").read_bytes()
    except OSError:
        return False
    pending = int(status.partition(b"\nSigPnd:")[2].split()[0], 16)
    return bool(pending >> (signal.SIGKILL - 1) & 1)
