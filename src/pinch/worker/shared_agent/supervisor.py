"""The long-lived process. It holds the budget and the disk cache, and forks an agent for each run.

It has no threads and no state for a run that has ended, and never waits for a client.
"""

import contextlib
import functools
import importlib
import os
import select
import selectors
import signal
import socket
import time
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec

from pinch.common.errors import AdmissionError, PinchError, UsageError
from pinch.common.system.child import Child
from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_status
from pinch.common.system.signals import ignore_job_signals
from pinch.model.digest import BLOCK_BYTES
from pinch.worker.agent.lifetime import run_agent
from pinch.worker.agent.scratch import (
    HUNG_DISK_MESSAGE,
    HUNG_DISK_REMEDY,
    create_scratch_file,
    get_cache_directory,
    get_default_budget_bytes,
    get_default_memory_bytes,
    get_max_memory_bytes,
    is_scratch_disk_hung,
)
from pinch.worker.ipc.credentials import get_peer_credentials, is_same_user
from pinch.worker.ipc.launch import MAX_DESCRIPTOR_COUNT, Launch, create_listener
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES, PROTOCOL_VERSION, Done, Failure, encode_packet
from pinch.worker.shared_agent.address import get_address
from pinch.worker.shared_agent.cache import Lease
from pinch.worker.shared_agent.job_process import find_job_pid
from pinch.worker.shared_agent.layout import create_layout
from pinch.worker.shared_agent.protocol import (
    GetStatus,
    Reply,
    Request,
    RunStatus,
    Status,
    StatusReply,
    Stop,
)
from pinch.worker.shared_agent.store import RunCacheView, SharedBlockStore

JOB_POLL_SECONDS = 0.5
EXIT_POLL_SECONDS, MAX_EXIT_POLL_COUNT = 0.002, 2500
ACCEPT_RETRY_SECONDS = 0.1
ENDING_RUN_TIMEOUT_SECONDS = 10
VERSION_ERROR = "the shared agent is another release of Pinch: stop it, and start it from this installation"


class ServedRun(NamedTuple):
    agent: Child
    owner: socket.socket  # Closed once the run's index is free, which is what the owner waits for.
    status: RunStatus


class SharedAgent:
    def __init__(self, budget_bytes: int | None, max_run_count: int | None) -> None:
        try:
            self._listener = create_listener(get_address())
        except OSError:
            raise UsageError("a shared agent is already running: see `pinch agent status`") from None
        has_disk = not is_scratch_disk_hung()
        if budget_bytes is None:
            memory_bytes = get_default_memory_bytes(is_shared=True)
            limits = get_default_budget_bytes(memory_bytes) if has_disk else memory_bytes, memory_bytes
        else:
            limits = budget_bytes, get_max_memory_bytes(is_shared=True)
        self._layout = layout = create_layout(*limits, max_run_count)
        self._scratch_file = None
        if has_disk:
            self._directory = get_cache_directory().absolute()
            self._scratch_file = create_scratch_file(
                layout.disk_slot_count * BLOCK_BYTES, budget_bytes is not None
            )
        else:
            print_notice(f"{HUNG_DISK_MESSAGE}, so the agent has no disk cache. {HUNG_DISK_REMEDY}")
            self._directory = Path(os.devnull)
        self._store = SharedBlockStore(layout.disk_slot_count, layout.max_run_count)
        self._runs: dict[int, ServedRun] = {}  # By run index.
        self._hung_pids: set[int] = set()  # Agents that have ended, but have a thread blocked on the disk.
        self._selector = selectors.PollSelector()
        self._selector.register(self._listener, selectors.EVENT_READ, self._accept_client)
        self._stop_requester: socket.socket | None = None
        self._is_terminating = False
        self._leader_pid = find_job_pid() or 0
        self._leader = read_process_status(self._leader_pid)
        self._is_in_job = bool(self._leader_pid)
        for name in ("worker.agent.agent", "worker.agent.inference", "policy.predictors.ensemble"):
            importlib.import_module(f"pinch.{name}")  # Once for all runs.

    def serve_clients(self) -> None:
        """Return after a Stop, or once there is no run after SIGTERM, SIGHUP or the end of a batch job."""
        self._handle_signals()
        while self._stop_requester is None and (self._runs or not self._is_terminating):
            for key, _ in self._selector.select(JOB_POLL_SECONDS if self._is_in_job else None):
                if self._selector.get_map().get(key.fd) is key:  # An earlier callback may have ended its run.
                    key.data()
            self._check_session_leader()
        self._listener.close()  # Later runs have private agents. Freeing the cache takes long.
        for run in self._runs.values():
            run.agent.connection.shutdown(socket.SHUT_WR)
        for run_index in list(self._runs):
            self._end_run(run_index)
        if self._scratch_file:
            self._scratch_file.close()
        if self._stop_requester is not None:
            send_reply(self._stop_requester, Done())

    def get_status(self) -> Status:
        return Status(
            os.getpid(),
            self._layout.total_bytes,
            os.fsencode(self._directory).decode(errors="backslashreplace"),
            self._store.slot_count * BLOCK_BYTES if self._scratch_file else 0,
            self._store.count_blocks() * BLOCK_BYTES,
            self._layout.run_bytes,
            self._layout.max_run_count,
            [run.status for run in self._runs.values()],
        )

    def _check_session_leader(self) -> None:
        """Without cgroups, a batch system does not end a detached process, whose scratch space would leak."""
        if self._is_in_job:
            status = read_process_status(self._leader_pid)
            self._is_terminating |= not status.is_running or status.start_ticks != self._leader.start_ticks

    def _handle_signals(self) -> None:
        is_interruptible = signal.getsignal(signal.SIGINT) != signal.SIG_IGN
        ignore_job_signals()
        read_end, write_end = os.pipe()
        for signal_number in (signal.SIGTERM, signal.SIGHUP, *[signal.SIGINT] * is_interruptible):
            signal.signal(signal_number, lambda *_: os.write(write_end, b"\0"))
        self._selector.register(read_end, selectors.EVENT_READ, functools.partial(self._terminate, read_end))

    def _terminate(self, signal_descriptor: int) -> None:
        os.read(signal_descriptor, 1)
        self._is_terminating = True

    def _accept_client(self) -> None:
        try:
            connection, _ = self._listener.accept()
        except OSError:  # Such as EMFILE. The client waits in the backlog, and the runs go on.
            time.sleep(ACCEPT_RETRY_SECONDS)
            return
        if is_same_user(connection):
            callback = functools.partial(self._answer_client, connection)
            self._selector.register(connection, selectors.EVENT_READ, callback)
        else:
            connection.close()

    def _answer_client(self, connection: socket.socket) -> None:
        self._selector.unregister(connection)
        with contextlib.ExitStack() as stack:
            try:
                packet, descriptors, _, _ = socket.recv_fds(
                    connection, MAX_MESSAGE_BYTES, MAX_DESCRIPTOR_COUNT
                )
                for descriptor in descriptors:
                    stack.callback(os.close, descriptor)
                match msgspec.msgpack.decode(packet, type=Request):
                    case Launch() as launch:
                        self._start_run(connection, launch, descriptors)
                        return
                    case Stop(is_forced):
                        if self._runs and not is_forced:
                            raise UsageError(
                                f"the shared agent has {len(self._runs)} active runs: "
                                "wait for them, or pass --force to fail them"
                            )
                        self._stop_requester = connection
                        return
                    case GetStatus():
                        send_reply(connection, StatusReply(self.get_status()))
            except PinchError as error:
                send_reply(connection, Failure.from_error(error))
            except msgspec.DecodeError:
                send_reply(connection, Failure.from_error(UsageError(VERSION_ERROR)))
            except OSError as error:
                refusal = AdmissionError(f"the shared agent cannot start a run: {error}")
                send_reply(connection, Failure.from_error(refusal))
        connection.close()

    def _start_run(self, owner: socket.socket, launch: Launch, descriptors: list[int]) -> None:
        if launch.protocol_version != PROTOCOL_VERSION:
            raise UsageError(VERSION_ERROR)
        run_count = self._layout.max_run_count
        if len(self._runs) == run_count:
            self._wait_for_ending_run()
        run_index = min(set(range(run_count)) - self._runs.keys(), default=None)
        if run_index is None:
            raise AdmissionError(
                f"the shared agent already has its {run_count} runs: wait for one to end, restart it with a "
                "higher --max-runs, or pass --cache-budget for a separate cache"
            )

        self._reap_agents()

        def main(supervisor_descriptor: int) -> None:
            send_reply(owner, Done())  # Before the Announcement.
            os.environb.update(launch.variables)
            view = RunCacheView(self._store, run_index)
            file = None if self._hung_pids else self._scratch_file
            lease = Lease(self._layout.create_run_budget(), view, supervisor_descriptor, file)
            run_agent(owner, launch, descriptors, lease)

        with socket.fromfd(descriptors[0], socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            address = listener.getsockname()[1:].decode()
        file_descriptors = [self._scratch_file.descriptor] if self._scratch_file else []
        agent = Child(main, owner.fileno(), *file_descriptors, *descriptors)
        status = RunStatus(address, launch.reference, get_peer_credentials(owner)[0], agent.pid)
        self._runs[run_index] = ServedRun(agent, owner, status)
        callback = functools.partial(self._end_run, run_index)
        self._selector.register(agent.connection, selectors.EVENT_READ, callback)

    def _wait_for_ending_run(self) -> None:
        """A script exits before its agent does, and the next script may start at once."""
        run_indexes = {
            run.agent.connection.fileno(): run_index
            for run_index, run in self._runs.items()
            if wait_for_events([run.owner.fileno()], select.POLLHUP, 0)
        }
        if run_indexes:
            for descriptor in wait_for_events(run_indexes, select.POLLIN, ENDING_RUN_TIMEOUT_SECONDS):
                self._end_run(run_indexes[descriptor])

    def _end_run(self, run_index: int) -> None:
        run = self._runs.pop(run_index)
        self._selector.unregister(run.agent.connection)
        with run.agent.connection as connection, contextlib.suppress(ConnectionError):
            connection.recv(1)  # Blocks until the agent has stopped using the store.
        self._store.generations[run_index] = 0
        self._hung_pids.add(run.agent.pid)
        for _ in range(MAX_EXIT_POLL_COUNT):
            self._reap_agents()
            if run.agent.pid not in self._hung_pids:
                break
            time.sleep(EXIT_POLL_SECONDS)
        run.owner.close()

    def _reap_agents(self) -> None:
        self._hung_pids = {pid for pid in self._hung_pids if not os.waitpid(pid, os.WNOHANG)[0]}


def wait_for_events(descriptors: Iterable[int], events: int, timeout_seconds: float) -> list[int]:
    poller = select.poll()
    for descriptor in descriptors:
        poller.register(descriptor, events)
    return [descriptor for descriptor, _ in poller.poll(timeout_seconds * 1000)]


def send_reply(connection: socket.socket, reply: Reply) -> None:
    with contextlib.suppress(OSError):
        connection.send(encode_packet(reply), socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT)
