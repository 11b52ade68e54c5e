"""Finds the script's main process, so that it and its workers are one run, whichever opens a dataset first.

A worker is a forked process or one that `multiprocessing` has started. Its exit status reports nothing. One
that started before the first `pinch.open` inherits no PINCH_AGENT, so the tree derives the agent's address.
"""

import os
import resource
import socket
import sys

from blake3 import blake3

from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import (
    has_same_image,
    read_descriptor_links,
    read_process_file,
    read_process_link,
    read_process_status,
)
from pinch.worker.client import own_record
from pinch.worker.client.script_record import find_record
from pinch.worker.ipc.credentials import get_peer_credentials

MAX_SCANNED_DESCRIPTOR_COUNT = 65_536
SCRIPT_ADDRESS_PREFIX = "pinch-script-"
RLIMIT_LOCKS = 10  # Linux has not enforced it since 2.4.25.


def find_main_pid() -> int:
    """Return the nearest process that is no worker, or the last ancestor that is still running.

    If the search stops too early, its result has no script's record, and the reader waits instead of raising.
    """
    pid = os.getpid()
    if own_record.is_multiprocessing_worker():
        parent = sys.modules["multiprocessing.process"].parent_process()
        if parent is not None and read_process_status(parent.pid).is_running:
            pid = parent.pid
    while parent_pid := find_creator_pid(pid):
        pid = parent_pid
    return pid


def find_creator_pid(pid: int) -> int | None:
    """Return the parent of `pid` if `pid` is its worker."""
    status = read_process_status(pid)
    # An orphan's parent is another program.
    if not (executable := read_process_link(pid, "exe")) or (
        executable != read_process_link(status.parent_pid, "exe")
    ):
        return None
    if status.is_fork:
        return status.parent_pid if has_same_image(pid, status.parent_pid) else None
    record = find_record(pid)
    if record is not None and record.name != own_record.WORKER_RECORD_NAME:
        return None
    # A spawned worker and a fork server keep a pipe to their parent. A subprocess has the standard streams.
    return status.parent_pid if list_private_pipes(pid) & list_private_pipes(status.parent_pid) else None


def list_private_pipes(pid: int) -> set[str]:
    links = read_descriptor_links(pid)
    return {link for descriptor, link in links.items() if descriptor > 2 and link.startswith("pipe:")}


def may_serve_clients(pid: int) -> bool:
    """Whether the process has a socket through which a result could reach another program.

    This needs no free descriptor.
    """
    descriptor_count = min(resource.getrlimit(resource.RLIMIT_NOFILE)[0], MAX_SCANNED_DESCRIPTOR_COUNT)
    for descriptor in range(3, descriptor_count):
        with suppress_system_errors:
            protocol = os.getxattr(f"/proc/{pid}/fd/{descriptor}", "system.sockprotoname")
            if protocol.startswith(b"TCP"):
                return True
            if protocol.startswith(b"UNIX") and pid == os.getpid() and has_foreign_peer(descriptor):
                return True
    return False


def has_foreign_peer(descriptor: int) -> bool:
    """Socket pairs, the connections to children and the agent's SOCK_SEQPACKET sockets stay in the run."""
    connection = socket.socket(fileno=descriptor)
    try:
        if connection.type != socket.SOCK_STREAM:
            return False
        peer_pid = get_peer_credentials(connection)[0]
        has_address = bool(connection.getsockname())
    finally:
        connection.detach()
    if peer_pid == os.getpid():
        return has_address  # A listener has its own credentials.
    return read_process_status(peer_pid).parent_pid != os.getpid()


def get_tree_address(main_pid: int) -> str:
    """Other users cannot predict the address, since they cannot read the auxiliary vector."""
    start_ticks = read_process_status(main_pid).start_ticks
    secret = b"%d %d %b" % (main_pid, start_ticks, read_process_file(main_pid, "auxv") or os.urandom(16))
    return f"{SCRIPT_ADDRESS_PREFIX}{blake3(secret).hexdigest(16)}"


def mark_agent_start(main_pid: int) -> None:
    """Record that the tree has had an agent, in the unused soft RLIMIT_LOCKS of its main process.

    That outlives the agent and the workers, ends with the script, and needs no code in the main process.
    """
    with suppress_system_errors:
        hard_limit = resource.prlimit(main_pid, RLIMIT_LOCKS)[1]
        resource.prlimit(main_pid, RLIMIT_LOCKS, (create_start_marker(main_pid, hard_limit), hard_limit))


def has_had_agent(main_pid: int) -> bool:
    with suppress_system_errors:
        soft_limit, hard_limit = resource.prlimit(main_pid, RLIMIT_LOCKS)
        return soft_limit == create_start_marker(main_pid, hard_limit)
    return False


def create_start_marker(main_pid: int, hard_limit: int) -> int:
    """A child process inherits the limit, but as a main process it has another marker."""
    marker = int(get_tree_address(main_pid)[-15:], 16)
    return marker % hard_limit if hard_limit > 0 else marker


def read_command(pid: int) -> list[str]:
    return os.fsdecode(read_process_file(pid, "cmdline")).removesuffix("\0").split("\0")
