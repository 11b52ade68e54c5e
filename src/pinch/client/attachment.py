"""Finds this process's agent: the launcher's or the parent's, or else a new one that this process owns."""

import atexit
import contextlib
import errno
import functools
import os
import socket
import subprocess
import sys
import threading
import time

import msgspec

from pinch.agent.identity import create_trace_query
from pinch.client.process_tree import call_after_workers, get_parent_pid, get_tree_address, read_command
from pinch.client.reader import AgentClient, VersionReader
from pinch.config import load_client_config
from pinch.errors import UsageError
from pinch.ipc.channel import AgentLostError, finish_agent
from pinch.ipc.launch import AgentHandle, Launch
from pinch.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.ipc.settings import AgentSettings
from pinch.reports.history import record_run
from pinch.shared_agent.protocol import launch_shared_run


class Attachment:
    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.client: AgentClient | None = None
        self.readers: dict[str, VersionReader] = {}

    def reset_lock(self) -> None:
        self.lock = threading.RLock()


_attachment = Attachment()
os.register_at_fork(after_in_child=_attachment.reset_lock)


def get_reader(
    reference: str,
    budget_bytes: int | None = None,
    max_fetch: str | None = None,
    stall_timeout: float | None = None,
) -> VersionReader:
    """The options apply if this call starts the agent. An agent that is already running keeps its own."""
    with _attachment.lock:
        if _attachment.client is None:
            options = {"budget_bytes": budget_bytes, "max_fetch": max_fetch, "stall_timeout": stall_timeout}
            _attachment.client = connect_to_agent() or start_agent(reference, options)
        if reference not in _attachment.readers:
            _attachment.readers[reference] = VersionReader(_attachment.client, reference)
        _attachment.client.check_run()
        return _attachment.readers[reference]


def restore_reader(label: str, manifest_digest: str) -> VersionReader:
    """Reopen the version of a pickled handle, possibly on another machine."""
    reader = get_reader(label)
    if reader.version.manifest_digest != manifest_digest:
        raise UsageError(
            f"{label} has the manifest digest {reader.version.manifest_digest} in this cluster, "
            f"but the handle was opened on {manifest_digest}"
        )
    return reader


def connect_to_agent() -> AgentClient | None:
    if address := os.environ.get(AGENT_ADDRESS_VARIABLE):
        try:
            return AgentClient(address)
        except AgentLostError:
            # Outside a launcher, this process may have outlived the one that owned the agent.
            if "PINCH_VERSION" in os.environ:
                raise
    if address := get_tree_address():
        with contextlib.suppress(AgentLostError):
            return join_run(address, None)
    return None


def start_agent(reference: str, options: dict[str, int | float | str | None]) -> AgentClient:
    """An agent that a multiprocessing worker starts lives as long as the worker's parent."""
    parent_pid = get_parent_pid()
    command = sys.orig_argv if parent_pid is None else read_command(parent_pid)
    if hasattr(sys, "ps1"):  # Interactive sessions have the same command line, but are not identical runs.
        command = [*command, os.urandom(8).hex()]
    settings = msgspec.structs.replace(
        AgentSettings(load_client_config(), create_trace_query(command)),
        **{name: value for name, value in options.items() if value is not None},
    )
    launch, address, agent = Launch(settings, reference), get_tree_address(), None
    pidfds = [] if parent_pid is None else [os.pidfd_open(parent_pid)]
    try:
        if shared := launch_shared_run(launch, address, pidfds):
            agent, address = shared
        else:
            agent = spawn_private_agent()
            address = agent.launch(launch, address, pidfds)
        return join_run(address, agent)
    except BaseException as error:
        if agent is not None:
            agent.stop()
        if address and isinstance(error, OSError) and error.errno == errno.EADDRINUSE:
            return join_run(address, None)  # Another process of the tree was first.
        raise
    finally:
        for descriptor in pidfds:
            os.close(descriptor)


def spawn_private_agent() -> AgentHandle:
    connection, agent_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with agent_end:
        for end in (connection, agent_end):
            end.settimeout(None)  # The analysis may have set a default.
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "pinch.agent.process"],
            stdin=agent_end.fileno(),
            stdout=subprocess.DEVNULL,
            start_new_session=True,
        )
    return AgentHandle(connection, process.wait)


def join_run(address: str, agent: AgentHandle | None) -> AgentClient:
    client = AgentClient(address)
    # Child processes share the agent, and so its budget, its versions and its failure record.
    os.environ[AGENT_ADDRESS_VARIABLE] = address
    if get_parent_pid() is None:
        finish = functools.partial(finish_run, address, agent, time.time())
        atexit.register(call_after_workers, finish, os.getpid())
    return client


def finish_run(address: str, agent: AgentHandle | None, started_at: float) -> None:
    """End the process with status 69 if a read failed, whatever the analysis did with the exception."""
    exit_status = int(hasattr(sys, "last_value"))
    report = finish_agent(address, exit_status)
    if agent is not None:
        agent.stop()
    if report.version is not None or report.failure is not None:
        print(report.format_summary(), file=sys.stderr)
        record_run(report, sys.orig_argv, started_at)
    if report.failure is not None:
        sys.stdout.flush()
        sys.stderr.flush()
        os._exit(report.exit_status)
