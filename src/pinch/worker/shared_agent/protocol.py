"""The shared agent's socket. A client sends one request and gets one reply.

After a Launch, the connection belongs to the run, as that of a private agent does.
"""

import os
import socket
import time
from collections.abc import Sequence
from typing import TypeVar

import msgspec

from pinch.common.errors import UnavailableError
from pinch.common.system.procfs import read_process_file
from pinch.worker.ipc.channel import AgentLostError
from pinch.worker.ipc.launch import AgentHandle, Launch
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, Done, Failure, Message, encode_packet
from pinch.worker.shared_agent.address import connect_to_shared_agent

REPLY_TIMEOUT_SECONDS = 30


class GetStatus(msgspec.Struct, tag=True):
    pass


class Stop(msgspec.Struct, tag=True):
    is_forced: bool


class RunStatus(msgspec.Struct):
    address: str  # What `pinch limit` takes.
    reference: str | None
    owner_pid: int
    agent_pid: int


class Status(msgspec.Struct):
    pid: int
    cache_budget_bytes: int
    cache_directory: str
    disk_bytes: int
    cached_bytes: int
    run_memory_bytes: int
    max_run_count: int
    runs: list[RunStatus]


class StatusReply(Message):
    status: Status


Request = Launch | GetStatus | Stop
Reply = Done | Failure | StatusReply
ExpectedReply = TypeVar("ExpectedReply", bound=Reply)


def get_pinch_variables() -> dict[bytes, bytes]:
    return {name: value for name, value in os.environb.items() if name.startswith(b"PINCH_")}


def launch_shared_run(
    message: Launch, address: str | None = None, pidfds: Sequence[int] = ()
) -> tuple[AgentHandle, str] | None:
    """Return the run's agent and address, or None if the run is to have a private agent."""
    if message.settings.budget_bytes is not None or (connection := connect_to_shared_agent()) is None:
        return None
    agent = AgentHandle(connection)
    try:
        address = agent.launch(
            msgspec.structs.replace(message, variables=get_pinch_variables()), address, pidfds
        )
        receive_reply(connection, Done)
    except AgentLostError:  # The shared agent was exiting, and has not started the run.
        connection.close()
        wait_until_unbound(address)
        return None
    except BaseException:
        connection.close()
        raise
    return agent, address


def wait_until_unbound(address: str | None) -> None:
    """The kernel releases a listener that was in flight shortly after it has reset the connection."""
    for _ in range(100 if address else 0):
        if f" @{address}\n".encode() not in read_process_file(os.getpid(), "net/unix"):
            return
        time.sleep(0.01)


def call_shared_agent(
    connection: socket.socket, request: Request, reply_type: type[ExpectedReply]
) -> ExpectedReply:
    connection.send(encode_packet(request))
    return receive_reply(connection, reply_type)


def receive_reply(connection: socket.socket, reply_type: type[ExpectedReply]) -> ExpectedReply:
    connection.settimeout(REPLY_TIMEOUT_SECONDS)
    try:
        packet = connection.recv(MAX_MESSAGE_BYTES)
    except ConnectionResetError:
        packet = b""
    except OSError as error:
        raise UnavailableError(f"the shared agent did not answer: {error}") from None
    connection.settimeout(None)
    if not packet:
        raise AgentLostError("the shared agent exited before it answered")
    reply = msgspec.msgpack.decode(packet, type=Reply)
    if isinstance(reply, Failure):
        raise reply.create_error()
    assert isinstance(reply, reply_type)
    return reply
