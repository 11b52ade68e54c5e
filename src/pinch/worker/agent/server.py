"""The agent's Unix socket, and the readers connected to it."""

import asyncio
import contextlib
import errno
import mmap
import os
import resource
import socket
from collections import deque
from collections.abc import Callable

import msgspec

from pinch.common.errors import UnavailableError
from pinch.common.system.linux import create_memory_file
from pinch.common.system.resources import get_process_limit
from pinch.policy.scheduler.budget import Budget
from pinch.worker.ipc.access_log import LOG_BYTES, AccessLog, Record
from pinch.worker.ipc.credentials import get_peer_credentials, is_same_user
from pinch.worker.ipc.messages import (
    MAX_MESSAGE_BYTES,
    PROTOCOL_VERSION,
    RELEASE_MISMATCH_MESSAGE,
    Failure,
    Greeting,
    Reply,
    ReportFailure,
    Request,
    decode_request,
    encode_packet,
)

MAX_MESSAGES_PER_EVENT = 64
RESERVED_DESCRIPTOR_COUNT = 256  # For files, nodes and peers. At most half of the limit.
PERSISTENT_READER_SHARE = 3 / 4
RETRY_SECONDS = 0.01
MAX_ACCEPT_FAILURE_COUNT = 3000


class Reader:
    def __init__(self, connection: socket.socket, log_index: int | None) -> None:
        self.connection = connection
        self.pid = get_peer_credentials(connection)[0]
        self.log_index = log_index
        self.is_closed = False
        self._unsent: deque[bytes] = deque()

    def send(self, request_id: int, reply: Reply) -> None:
        if not self.is_closed:
            self._unsent.append(encode_packet((request_id, reply)))
            if len(self._unsent) == 1:
                self._flush(is_waiting=False)

    def _flush(self, is_waiting: bool) -> None:
        loop = asyncio.get_running_loop()
        while self._unsent:
            try:
                self.connection.send(self._unsent[0], socket.MSG_NOSIGNAL)
            except BlockingIOError:
                loop.add_writer(self.connection.fileno(), self._flush, True)
                return
            except ConnectionError:
                pass
            self._unsent.popleft()
        if is_waiting:
            loop.remove_writer(self.connection.fileno())


class ReaderServer:
    def __init__(
        self,
        listener: socket.socket,
        budget: Budget,
        arena_descriptors: list[int],
        disk_descriptors: list[int],
        on_request: Callable[[Reader, int, Request], None],
        on_disconnect: Callable[[Reader], None],
    ) -> None:
        self.readers: set[Reader] = set()
        self._listener = listener
        self._budget = budget
        self._on_request = on_request
        self._on_disconnect = on_disconnect
        self._loop = asyncio.get_running_loop()
        log_descriptor = create_memory_file("pinch-access-logs")
        log_count = budget.log_bytes // LOG_BYTES
        os.ftruncate(log_descriptor, log_count * LOG_BYTES)
        self._log_memory = memoryview(mmap.mmap(log_descriptor, 0))
        self._descriptors = [*arena_descriptors, log_descriptor, *disk_descriptors]
        self._free_log_indexes = list(reversed(range(log_count)))
        self._logs: dict[int, AccessLog] = {}
        self._accept_failure_count = 0
        limit = get_process_limit(resource.RLIMIT_NOFILE)
        self._max_reader_count = limit - min(RESERVED_DESCRIPTOR_COUNT, limit // 2)
        listener.setblocking(False)
        self._resume_accepting()

    def consume_records(self) -> list[Record]:
        """Return the hits logged since the last call, oldest first."""
        records = []
        for log in self._logs.values():
            records += log.consume()
        records.sort()
        return records

    def _resume_accepting(self) -> None:
        self._loop.add_reader(self._listener.fileno(), self._accept_reader)

    def _pause_accepting(self) -> None:
        """New readers wait in the listener's backlog until transient ones have disconnected."""
        self._loop.remove_reader(self._listener.fileno())
        self._loop.call_later(RETRY_SECONDS, self._resume_accepting)

    def _accept_reader(self) -> None:
        if len(self.readers) >= self._max_reader_count:
            return self._pause_accepting()
        try:
            connection, _ = self._listener.accept()
        except (BlockingIOError, ConnectionError):
            return
        except OSError:  # No descriptor or no memory is free.
            self._accept_failure_count += 1
            if self._accept_failure_count > MAX_ACCEPT_FAILURE_COUNT:
                raise
            return self._pause_accepting()
        self._accept_failure_count = 0
        if not is_same_user(connection):
            connection.close()
            return
        connection.setblocking(False)
        # A new descriptor has the lowest free number, so that many are in use.
        is_transient = (
            connection.fileno() >= self._max_reader_count
            or len(self.readers) >= PERSISTENT_READER_SHARE * self._max_reader_count
        )
        log_index = self._free_log_indexes.pop() if self._free_log_indexes and not is_transient else None
        if log_index is not None:
            self._logs[log_index] = AccessLog(self._log_memory, log_index)
        budget = self._budget
        greeting = Greeting(
            budget.memory_slot_count,
            budget.max_request_blocks,
            log_index,
            PROTOCOL_VERSION,
            os.environb.get(b"PINCH_CONFIG", b""),
            is_transient,
            budget.disk_slot_count,
        )
        reader = Reader(connection, log_index)
        self.readers.add(reader)
        self._loop.add_reader(connection.fileno(), self.receive_requests, reader)
        self._send_greeting(reader, greeting)

    def _send_greeting(self, reader: Reader, greeting: Greeting) -> None:
        try:
            if not reader.is_closed:
                socket.send_fds(reader.connection, [encode_packet((0, greeting))], self._descriptors)
        except ConnectionError:
            pass
        except OSError as error:  # `ulimit -n` also bounds the descriptors that a user has in transit.
            if error.errno != errno.ETOOMANYREFS:
                raise
            self._loop.call_later(RETRY_SECONDS, self._send_greeting, reader, greeting)

    def receive_requests(self, reader: Reader) -> None:
        for _ in range(MAX_MESSAGES_PER_EVENT):
            try:
                packet = reader.connection.recv(MAX_MESSAGE_BYTES)
            except BlockingIOError:
                return
            except ConnectionError:
                packet = b""
            if not packet:
                self._close_reader(reader)
                return
            try:
                request_id, request = decode_request(packet)
            except msgspec.DecodeError as error:  # The run fails, and the reader learns why.
                failure = Failure.from_error(UnavailableError(f"{RELEASE_MISMATCH_MESSAGE} ({error})"))
                request_id, request = 0, ReportFailure(failure)
                with contextlib.suppress(msgspec.DecodeError):
                    reader.send(msgspec.msgpack.decode(packet, type=tuple[int, msgspec.Raw])[0], failure)
            self._on_request(reader, request_id, request)

    def _close_reader(self, reader: Reader) -> None:
        reader.is_closed = True
        self._on_disconnect(reader)
        self.readers.remove(reader)
        self._loop.remove_reader(reader.connection.fileno())
        self._loop.remove_writer(reader.connection.fileno())
        reader.connection.close()
        if reader.log_index is not None:
            del self._logs[reader.log_index]
            self._free_log_indexes.append(reader.log_index)
