"""Whose memory lookahead may read, and how a run's owner passes that access on (journal/memory-access.md).

Under Yama's ptrace_scope 1, only a process itself and its ancestors can open /proc/PID/mem, and the agent is
neither. The kernel checks only the open, so the owner opens the file and sends the descriptor. It does that
through descriptors that came with its Launch, which have no address that another process could connect to.
"""

import contextlib
import functools
import mmap
import os
import socket
from collections.abc import Iterator
from typing import Literal

import msgspec

from pinch.common.config import is_switch_on
from pinch.common.system.linux import create_memory_file
from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import (
    iterate_ancestor_pids,
    read_initial_environment,
    read_process_file,
    read_process_status,
    read_status_numbers,
)

LOOKAHEAD_VARIABLE = "PINCH_LOOKAHEAD"
MARKER_NAME = "pinch-infrastructure"
PTRACE_SCOPE_PATH = "/proc/sys/kernel/yama/ptrace_scope"
MAX_REQUEST_BYTES = 16
REPLY_TIMEOUT_SECONDS = 2

# A launcher's run is its descendants, and a script's run includes the script. A mount's run is its readers.
OwnerKind = Literal["launcher", "script", "mount"]


class MemoryScope(msgspec.Struct, frozen=True):
    kind: OwnerKind
    root_pid: int
    root_start_ticks: int

    def contains_process(self, pid: int) -> bool:
        """Whether `pid` is in the root's process tree. The root's ID may have been reused."""
        is_root = pid == self.root_pid and self.kind == "script"
        return (is_root or self.root_pid in iterate_ancestor_pids(pid)) and (
            read_process_status(self.root_pid).start_ticks == self.root_start_ticks
        )


def is_lookahead_enabled() -> bool:
    return is_switch_on(LOOKAHEAD_VARIABLE)


def create_memory_scope(kind: OwnerKind, root_pid: int) -> MemoryScope | None:
    """Return None if lookahead is off."""
    if not is_lookahead_enabled():
        return None
    return MemoryScope(kind, root_pid, read_process_status(root_pid).start_ticks)


def read_ptrace_scope() -> int:
    """Return 0, which restricts nothing, on a kernel without Yama."""
    with suppress_system_errors, open(PTRACE_SCOPE_PATH, "rb") as file:
        return int(file.read())
    return 0


@functools.cache
def mark_as_infrastructure() -> mmap.mmap | None:
    """Exclude this process and its forks from every run's search, with a mapping that exec removes."""
    with contextlib.suppress(OSError), open(create_memory_file(MARKER_NAME), "wb") as file:
        file.truncate(1)
        return mmap.mmap(file.fileno(), 1, prot=mmap.PROT_READ)
    return None


def is_infrastructure(pid: int) -> bool:
    """Whether the process is a launcher, an agent or a mount server."""
    return f"/memfd:{MARKER_NAME} ".encode() in read_process_file(pid, "maps")


def has_started_with_lookahead(pid: int) -> bool:
    """Only an intact environment proves that the process has not opted out."""
    prefix, entries = f"{LOOKAHEAD_VARIABLE}=".encode(), read_initial_environment(pid)
    values = {entry.removeprefix(prefix) for entry in entries if entry.startswith(prefix)}
    return bool(entries) and values <= {b"", b"on"}


def is_searchable(pid: int) -> bool:
    return (
        set(read_status_numbers(pid, b"Uid")) == {os.geteuid()}
        and not is_infrastructure(pid)
        and has_started_with_lookahead(pid)
    )


@contextlib.contextmanager
def pin_process(pid: int) -> Iterator[int]:
    """Yield a descriptor of /proc/PID. If a file in it opens, `pid` has meant one process until then."""
    descriptor = os.open(f"/proc/{pid}", os.O_RDONLY | os.O_DIRECTORY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@contextlib.contextmanager
def offer_own_memory(scope: MemoryScope | None) -> Iterator[int | None]:
    """Yield a script's descriptor for its Launch, unless Yama would deny it to a launcher too."""
    descriptor = None
    if scope is not None and read_ptrace_scope() <= 1:
        with suppress_system_errors:
            descriptor = os.open("/proc/self/mem", os.O_RDONLY)
    try:
        yield descriptor
    finally:
        if descriptor is not None:
            os.close(descriptor)


class MemoryBroker:
    """The launcher's end. A request is a process ID with a socket, and the reply is a descriptor on it."""

    def __init__(self, scope: MemoryScope) -> None:
        self._scope = scope
        self._connection, self.agent_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)

    def start_thread(self) -> None:
        """Call after the process's last fork, with its signals blocked."""
        import threading

        try:
            threading.Thread(target=self._serve_requests, daemon=True).start()
        except RuntimeError:  # The limit on processes has been reached.
            self._connection.close()

    def _serve_requests(self) -> None:
        with self._connection, contextlib.suppress(OSError):
            while (request := socket.recv_fds(self._connection, MAX_REQUEST_BYTES, 1))[0]:
                for descriptor in request[1]:
                    with contextlib.suppress(OSError, ValueError), socket.socket(fileno=descriptor) as reply:
                        self._send_descriptor(int(request[0]), reply)

    def _send_descriptor(self, pid: int, reply: socket.socket) -> None:
        with pin_process(pid) as directory:
            if self._scope.contains_process(pid) and is_searchable(pid):
                descriptor = os.open("mem", os.O_RDONLY, dir_fd=directory)
                try:
                    socket.send_fds(reply, [b"\0"], [descriptor])
                finally:
                    os.close(descriptor)


def request_memory(broker: socket.socket, pid: int) -> int | None:
    """Return a descriptor of /proc/PID/mem, or None if the launcher refuses, is stopped or has exited."""
    own_end, other_end = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    with own_end, contextlib.suppress(OSError):
        with other_end:
            socket.send_fds(broker, [b"%d" % pid], [other_end.fileno()])
        own_end.settimeout(REPLY_TIMEOUT_SECONDS)
        return next(iter(socket.recv_fds(own_end, 1, 1)[1]), None)
    return None
