"""One thread's blocking connection to the agent."""

import itertools
import os
import select
import socket
from collections.abc import Callable
from typing import TypeVar

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.common.system.os_errors import is_from_signal_handler
from pinch.common.system.procfs import iterate_ancestor_pids, read_process_file, read_process_link
from pinch.worker.ipc.credentials import is_same_user
from pinch.worker.ipc.messages import (
    AGENT_ADDRESS_VARIABLE,
    MAX_MESSAGE_BYTES,
    PROTOCOL_VERSION,
    RELEASE_MISMATCH_MESSAGE,
    Done,
    Failure,
    Finish,
    Finished,
    Greeting,
    Reply,
    Report,
    ReportFailure,
    Request,
    decode_reply,
    encode_packet,
)

WAIT_INTERVAL_MILLISECONDS = 200
DESCRIPTOR_COUNT = 3  # In a greeting: the arena's table, its slots and the access logs.
MAX_DESCRIPTOR_COUNT = 5  # The disk tier's table and file may follow.

ExpectedReply = TypeVar("ExpectedReply", bound=Reply)


class AgentLostError(UnavailableError):
    def __init__(self, message: str = "the agent has exited, so no more data can be read") -> None:
        super().__init__(message)


class Channel:
    def __init__(
        self,
        address: str,
        on_wait: Callable[[], None] | None = None,
        on_error: Callable[[PinchError], None] = lambda error: None,
        checks_protocol: bool = True,
    ) -> None:
        """`on_wait` is called before each wait for a reply and periodically during it. It may raise.

        `on_error` is called with each PinchError that the constructor or a method is about to raise.
        """
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._socket.settimeout(None)
        self._on_wait = on_wait
        self._on_error = on_error
        self._request_ids = itertools.count(1)
        self._replies: dict[int, Reply | None] = {}
        try:
            self._socket.connect("\0" + address)
            packet = b""
            if is_same_user(self._socket):  # Any user can bind the address once the agent has exited.
                packet, self.descriptors, _, _ = socket.recv_fds(
                    self._socket, MAX_MESSAGE_BYTES, MAX_DESCRIPTOR_COUNT
                )
        except ConnectionError as cause:
            if is_from_signal_handler(cause):
                raise
            packet = b""
        try:
            if not packet and is_in_other_namespace(address):
                raise UnavailableError(
                    f"process {os.getpid()} cannot reach its agent, which is in another network namespace: "
                    f"read under $PINCH_DATA, or unset {AGENT_ADDRESS_VARIABLE} to start a separate run"
                )
            self.greeting = check_reply(decode_packet(packet)[1], Greeting)
            if checks_protocol and (agent_version := self.greeting.protocol_version) != PROTOCOL_VERSION:
                self.close_descriptors()
                raise UnavailableError(
                    f"{RELEASE_MISMATCH_MESSAGE} (protocols {PROTOCOL_VERSION} and {agent_version})"
                )
        except PinchError as error:
            on_error(error)
            raise

    def __del__(self) -> None:
        if hasattr(self, "_socket"):  # Its creation fails if no descriptor is free.
            self._socket.close()

    def close_descriptors(self) -> None:
        """Close the shared memory descriptors that came with the greeting."""
        while self.descriptors:
            os.close(self.descriptors.pop())

    def create_request_id(self) -> int:
        return next(self._request_ids)

    def send(self, message: Request, request_id: int = 0) -> None:
        try:
            self._socket.send(encode_packet((request_id, message)), socket.MSG_NOSIGNAL)
        except ConnectionError as cause:
            if is_from_signal_handler(cause):
                raise
            error = AgentLostError()
            self._on_error(error)
            raise error from None

    def call(self, message: Request, reply_type: type[ExpectedReply], request_id: int = 0) -> ExpectedReply:
        # A signal handler can interrupt a call or nest another, so replies are matched by their ID.
        request_id = request_id or self.create_request_id()
        self._replies[request_id] = None
        try:
            self.send(message, request_id)
            while (reply := self._replies[request_id]) is None:
                self._receive_reply()
            return check_reply(reply, reply_type)
        except PinchError as error:
            self._on_error(error)
            raise
        finally:
            del self._replies[request_id]

    def _receive_reply(self) -> None:
        if self._on_wait is not None:
            self._on_wait()
        poller = select.poll()
        poller.register(self._socket, select.POLLIN)
        packet = self.poll_reply() if poller.poll(WAIT_INTERVAL_MILLISECONDS) else None
        if packet and packet[0] in self._replies:
            self._replies[packet[0]] = packet[1]

    def poll_reply(self) -> tuple[int, Reply] | None:
        """Return the next reply and its request ID, if one has arrived."""
        try:
            return decode_packet(self._socket.recv(MAX_MESSAGE_BYTES, socket.MSG_DONTWAIT))
        except (BlockingIOError, ConnectionError) as cause:
            if is_from_signal_handler(cause):
                raise
            if isinstance(cause, BlockingIOError):
                return None
            raise AgentLostError from None


def is_in_other_namespace(address: str) -> bool:
    """Whether an ancestor sees the abstract socket `address`, and this process does not."""
    pid, entry = os.getpid(), f" @{address}\n".encode()
    namespace = read_process_link(pid, "ns/net")
    return any(
        read_process_link(ancestor, "ns/net") != namespace
        and entry in read_process_file(ancestor, "net/unix")
        and entry not in read_process_file(pid, "net/unix")
        for ancestor in iterate_ancestor_pids(pid)
    )


def decode_packet(packet: bytes) -> tuple[int, Reply]:
    if not packet:
        raise AgentLostError
    try:
        return decode_reply(packet)
    except msgspec.DecodeError as error:
        raise UnavailableError(f"{RELEASE_MISMATCH_MESSAGE} ({error})") from None


def check_reply(reply: Reply, reply_type: type[ExpectedReply]) -> ExpectedReply:
    if isinstance(reply, Failure):
        raise reply.create_error()
    assert isinstance(reply, reply_type)
    return reply


def report_failure(address: str, error: PinchError) -> bool:
    """Fail the run of that agent. Return False if it has ended, or is out of reach."""
    try:
        channel = Channel(address)
        channel.close_descriptors()
        channel.call(ReportFailure(Failure.from_error(error)), Done)
    except PinchError:
        return False
    return True


def finish_agent(address: str, exit_status: int) -> Report:
    """End the run and return its final record. A run whose agent gives none has failed."""
    try:
        channel = Channel(address)
        channel.close_descriptors()
        return channel.call(Finish(exit_status), Finished).report
    except AgentLostError:
        report = Report()
        report.mark_unavailable("the agent exited without a final record, so reads may have failed")
        return report
