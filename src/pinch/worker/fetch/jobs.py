"""The messages between the agent and a fetch process. Each job gets one result. None carries a data byte."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any

import msgspec

from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import ChunkReference
from pinch.worker.fetch.padding import PaddingAuthority
from pinch.worker.fetch.response import Outcome

LENGTH_BYTES = 4
RECEIVE_BYTES = 64 << 10


class Message(msgspec.Struct, tag=True, array_like=True, gc=False):
    pass


class Setup(Message):
    """The first job. The process has inherited the descriptor."""

    ca_certificate: str
    memory_descriptor: int
    slot_count: int


class RangeJob(Message):
    destination_id: int
    chunk: ChunkReference
    slots: list[int]  # From the first block of the destination's first job.
    address: str
    fingerprint: bytes
    request: RangeRequest
    token: str
    headers: str


class Cancel(Message):
    """After the result, no slot of the destination is written."""

    destination_id: int


class Connect(Message):
    """The result follows the handshakes and any padding, or their failure."""

    address: str
    fingerprint: bytes
    padding_authority: PaddingAuthority | None = None


class Disconnect(Message):
    address: str
    fingerprint: bytes
    reason: str


class Poll(Message):
    ended_destination_ids: list[int]


class Done(Message):
    padding_bytes: int = 0


class Status(Message):
    cpu_seconds: float
    # For each connection that owes a response: address, fingerprint, silent seconds and last_data_time.
    silences: list[tuple[str, bytes, float, float]]


Job = Setup | RangeJob | Cancel | Connect | Disconnect | Poll
Result = Done | Outcome | Status


class MessageStream:
    """Numbered messages on a stream socket. Those of one event loop iteration share a system call."""

    def __init__(
        self,
        connection: socket.socket,
        message_type: Any,
        on_message: Callable[[int, Any], None],
        on_close: Callable[[], None],
    ) -> None:
        self._connection = connection
        self._decode = msgspec.msgpack.Decoder(tuple[int, message_type]).decode
        self._encode = msgspec.msgpack.Encoder().encode
        self._on_message = on_message
        self._on_close = on_close
        self._loop = asyncio.get_running_loop()
        self._unsent = bytearray()
        self._received = b""
        self._is_waiting = False
        self._is_closed = False
        connection.setblocking(False)
        self._loop.add_reader(connection.fileno(), self._receive_messages)

    def send(self, job_id: int, message: Job | Result, is_urgent: bool = False) -> None:
        if not (self._unsent or is_urgent):
            self._loop.call_soon(self._flush)
        data = self._encode((job_id, message))
        self._unsent += len(data).to_bytes(LENGTH_BYTES) + data
        if is_urgent:
            self._flush()

    def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._loop.remove_reader(self._connection.fileno())
            self._loop.remove_writer(self._connection.fileno())
            self._connection.close()
            self._on_close()

    def _flush(self) -> None:
        if self._is_closed or not self._unsent:
            return
        try:
            del self._unsent[: self._connection.send(self._unsent, socket.MSG_NOSIGNAL)]
        except BlockingIOError:
            pass
        except OSError:
            self._loop.call_soon(self.close)
            return
        if self._is_waiting != bool(self._unsent):
            self._is_waiting = not self._is_waiting
            if self._is_waiting:
                self._loop.add_writer(self._connection.fileno(), self._flush)
            else:
                self._loop.remove_writer(self._connection.fileno())

    def _receive_messages(self) -> None:
        try:
            data = self._connection.recv(RECEIVE_BYTES)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self.close()
            return
        data, end = self._received + data, 0
        while True:
            start = end + LENGTH_BYTES
            stop = start + int.from_bytes(data[end:start])
            if stop > len(data):
                break
            self._on_message(*self._decode(data[start:stop]))
            end = stop
        self._received = data[end:]
