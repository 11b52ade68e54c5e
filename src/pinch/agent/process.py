"""The agent's process. It lives until its owner closes a pipe or dies.

`python -m pinch.agent.process LISTENER_FD` reads its settings from standard input, which is that pipe.
"""

import asyncio
import gc
import os
import resource
import socket
import sys
import traceback
from typing import Any, NoReturn

import msgspec
import uvloop

from pinch.agent.agent import Agent
from pinch.agent.record import print_notice
from pinch.agent.settings import AgentSettings
from pinch.agent.signals import ignore_job_signals
from pinch.errors import PinchError
from pinch.ipc.messages import Failure, encode_packet


def run_agent(settings: AgentSettings, listener: socket.socket, owner_descriptor: int) -> NoReturn:
    ignore_job_signals()
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    gc.freeze()
    gc.set_threshold(20_000)
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(exit_on_exception)
    loop.run_until_complete(serve(settings, listener, owner_descriptor))
    os._exit(0)


async def serve(settings: AgentSettings, listener: socket.socket, owner_descriptor: int) -> None:
    loop = asyncio.get_running_loop()
    owner_exit = asyncio.Event()
    loop.add_reader(owner_descriptor, owner_exit.set)
    try:
        agent = Agent(settings, listener)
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
    run_agent(
        msgspec.json.decode(sys.stdin.buffer.readline(), type=AgentSettings),
        socket.socket(fileno=int(sys.argv[1])),
        sys.stdin.fileno(),
    )
