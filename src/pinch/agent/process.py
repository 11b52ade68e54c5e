"""The agent's process. `python -m pinch.agent.process` has the connection to its owner as standard input."""

import asyncio
import gc
import os
import resource
import socket
import traceback
from typing import Any, NoReturn

import uvloop

from pinch.agent.agent import Agent
from pinch.agent.record import print_notice
from pinch.agent.signals import ignore_job_signals
from pinch.errors import PinchError
from pinch.ipc.launch import Launch, receive_launch
from pinch.ipc.messages import Failure, encode_packet


def run_private_agent(owner_descriptor: int) -> NoReturn:
    ignore_job_signals()
    owner = socket.socket(fileno=owner_descriptor)
    if (received := receive_launch(owner)) is None:
        os._exit(0)
    run_agent(owner, *received)


def run_agent(owner: socket.socket, launch: Launch, descriptors: list[int]) -> NoReturn:
    listener_descriptor, error_descriptor, *pidfds = descriptors
    owner_descriptor = pidfds[0] if pidfds else owner.fileno()
    os.dup2(error_descriptor, 2)
    os.close(error_descriptor)
    for descriptor in (listener_descriptor, owner.fileno(), *pidfds):
        os.set_inheritable(descriptor, False)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(exit_on_exception)
    loop.run_until_complete(serve(launch, socket.socket(fileno=listener_descriptor), owner_descriptor))
    os._exit(0)


async def serve(launch: Launch, listener: socket.socket, owner_descriptor: int) -> None:
    loop = asyncio.get_running_loop()
    owner_exit = asyncio.Event()
    loop.add_reader(owner_descriptor, owner_exit.set)
    gc.freeze()
    gc.set_threshold(20_000)
    gc.enable()
    try:
        agent = Agent(launch.settings, listener)
    except PinchError as error:
        loop.add_reader(listener.fileno(), refuse_reader, listener, Failure.from_error(error))
        await owner_exit.wait()
        return
    await owner_exit.wait()
    loop.remove_reader(owner_descriptor)
    await agent.close(exit_status=1)


def refuse_reader(listener: socket.socket, failure: Failure) -> None:
    with listener.accept()[0] as connection:
        connection.send(encode_packet((0, failure)), socket.MSG_NOSIGNAL)


def exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """After an unexpected exception the state is unknown, and a reader could wait forever."""
    error = context.get("exception")
    if error is None or (isinstance(error, OSError) and "transport" in context):
        return
    details = str(error) if isinstance(error, PinchError) else "".join(traceback.format_exception(error))
    print_notice(f"the agent failed: {details}")
    os._exit(os.EX_SOFTWARE)


if __name__ == "__main__":
    run_private_agent(0)
