"""An agent's event loop, from its Launch to its owner's exit."""

import asyncio
import contextlib
import gc
import os
import resource
import signal
import socket
import threading
import traceback
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn

import uvloop

from pinch.common.errors import PinchError
from pinch.common.system.executor import FallbackExecutor
from pinch.common.system.notices import print_notice
from pinch.common.system.process_exit import wait_for_exit
from pinch.common.system.watchdog import start_loop_watchdog
from pinch.worker.agent.admission import AdmissionClient
from pinch.worker.agent.announcement import find_certain_admission, send_announcement
from pinch.worker.agent.early_connection import EarlyConnection
from pinch.worker.agent.scratch import create_cache_with_timeout
from pinch.worker.agent.staged_imports import READ_PATH_MODULES, import_modules
from pinch.worker.ipc.launch import Launch
from pinch.worker.ipc.memory_access import mark_as_infrastructure
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, Failure, encode_packet

if TYPE_CHECKING:
    from pinch.worker.shared_agent.cache import Lease


class ExitEvents(NamedTuple):
    owner: asyncio.Event
    supervisor: asyncio.Event  # Of a shared agent.


def run_agent(
    owner: socket.socket,
    launch: Launch,
    descriptors: list[int],
    lease: "Lease | None" = None,
    early_connection: EarlyConnection | None = None,
) -> NoReturn:
    """Serve one run. `lease` is its part of a shared agent."""
    mark_as_infrastructure()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)  # If it is ignored, a child's ID is freed without a wait.
    listener_descriptor, error_descriptor, *pidfds = descriptors
    if launch.memory_descriptor is not None:
        launch.memory_descriptor = pidfds.pop()
        os.set_inheritable(launch.memory_descriptor, False)
    os.dup2(error_descriptor, 2)
    os.close(error_descriptor)
    for descriptor in (listener_descriptor, owner.fileno(), *pidfds):
        os.set_inheritable(descriptor, False)
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    loop = uvloop.new_event_loop()
    start_loop_watchdog(loop)
    loop.set_exception_handler(exit_on_exception)
    loop.set_default_executor(FallbackExecutor())
    marker_path = launch.script.marker_path if launch.script else None
    if marker_path:
        with contextlib.suppress(OSError):
            os.close(os.open(marker_path, os.O_CREAT | os.O_EXCL, 0o600))
    exits = watch_owner(loop, owner, pidfds, lease, marker_path)
    loop.run_until_complete(
        serve(owner, launch, socket.socket(fileno=listener_descriptor), exits, lease, early_connection)
    )
    # A thread that is blocked on a hung disk delays the exit, and others wait for these descriptors' end.
    for descriptor in (2, *([owner.fileno(), lease.supervisor_descriptor] if lease else [])):
        os.close(descriptor)
    os._exit(0)


def watch_owner(
    loop: asyncio.AbstractEventLoop,
    owner: socket.socket,
    pidfds: list[int],
    lease: "Lease | None",
    marker_path: bytes | None,
) -> ExitEvents:
    exits = ExitEvents(asyncio.Event(), asyncio.Event())

    def handle_owner_exit() -> None:
        if marker_path:
            with contextlib.suppress(OSError):
                os.remove(marker_path)
        exits.owner.set()

    def handle_event(descriptor: int) -> None:
        loop.remove_reader(descriptor)
        if descriptor == owner.fileno():
            packet = b""
            with contextlib.suppress(ConnectionError):
                packet = owner.recv(MAX_MESSAGE_BYTES)
            if packet or not pidfds:
                handle_owner_exit()
        else:
            print_notice("the shared agent has exited, so this run can read no more data")
            exits.supervisor.set()

    def watch_process(descriptor: int) -> None:
        wait_for_exit(descriptor)
        loop.call_soon_threadsafe(handle_owner_exit)

    for descriptor in pidfds:
        threading.Thread(target=watch_process, args=[descriptor], daemon=True).start()
    for descriptor in (owner.fileno(), *([lease.supervisor_descriptor] if lease else [])):
        loop.add_reader(descriptor, handle_event, descriptor)
    return exits


async def serve(
    owner: socket.socket,
    launch: Launch,
    listener: socket.socket,
    exits: ExitEvents,
    lease: "Lease | None",
    early_connection: EarlyConnection | None,
) -> None:
    agent = None

    async def wait_for_run() -> None:
        await exits.owner.wait()
        if agent is not None:
            await agent.wait_for_programs()

    async def announce_admission() -> None:
        admission = None
        try:
            admission = await find_certain_admission(launch.settings, budget, admissions)
        finally:  # After an unexpected exception, the launcher's OpenVersion raises it again.
            send_announcement(owner, admission.version if admission else None)
        if admission:
            admissions.open_node_connections(admission)

    announcer = None
    async with contextlib.AsyncExitStack() as stack:
        try:
            admissions = AdmissionClient(launch.settings, launch.reference, early_connection)
            stack.push_async_callback(admissions.withdraw_unclaimed)
            if lease:
                budget, scratch_file = lease.budget, None
            else:
                budget, scratch_file = await create_cache_with_timeout(launch.settings.budget_bytes)
                if launch.needs_announcement:
                    announcer = asyncio.create_task(announce_admission())
                    stack.callback(announcer.cancel)
                await import_modules(READ_PATH_MODULES)
            from pinch.worker.agent.agent import Agent

            gc.freeze()
            gc.set_threshold(20_000)
            gc.enable()
            agent = Agent(
                launch.settings,
                budget,
                scratch_file,
                listener,
                admissions,
                lease,
                launch.memory_descriptor,
                launch.script,
            )
            stack.push_async_callback(agent.close, exit_status=1)
            stack.callback(agent.report_script, exit_status=None)
        except PinchError as error:
            loop = asyncio.get_running_loop()
            loop.add_reader(listener.fileno(), refuse_reader, listener, Failure.from_error(error))
        if launch.needs_announcement and not announcer:
            send_announcement(owner, None)
        tasks = [asyncio.create_task(wait_for_run()), asyncio.create_task(exits.supervisor.wait())]
        await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)


def refuse_reader(listener: socket.socket, failure: Failure) -> None:
    with contextlib.suppress(ConnectionError), listener.accept()[0] as connection:
        connection.send(encode_packet((0, failure)), socket.MSG_NOSIGNAL)


def exit_on_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """After an unexpected exception the state is unknown, and a reader could wait forever."""
    error = context.get("exception")
    if error is None or (isinstance(error, OSError) and "transport" in context):
        return
    details = str(error) if isinstance(error, PinchError) else "".join(traceback.format_exception(error))
    print_notice(f"the agent failed: {details}")
    os._exit(os.EX_SOFTWARE)
