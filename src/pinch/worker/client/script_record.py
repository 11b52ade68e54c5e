"""What a script's exit handler must know: the agents that its processes started, and their failures.

The record is a memory file of the main process (own_record.py), so it outlasts the workers and the agent.
"""

import contextlib
import fcntl
import io
import os
import resource
from typing import NamedTuple

import msgspec

from pinch.common.system.linux import create_memory_file
from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import (
    has_same_image,
    read_descriptor_links,
    read_process_file,
    read_process_link,
)
from pinch.worker.client import own_record


class AgentStarted(msgspec.Struct, tag=True):
    address: str
    time: float


class Failed(msgspec.Struct, tag=True):
    key: str
    exit_status: int
    message: str


class FailureWithdrawn(msgspec.Struct, tag=True):
    key: str


class PinReceived(msgspec.Struct, tag=True):
    address: str  # Of the run that has unpickled the handle.
    label: str
    manifest_digest: str


RecordEntry = AgentStarted | Failed | FailureWithdrawn | PinReceived


class ScriptRecord(NamedTuple):
    pid: int
    descriptor: int
    name: str

    @property
    def sets_exit_status(self) -> bool:
        return self.name == own_record.SCRIPT_RECORD_NAME

    def append_entry(self, entry: RecordEntry) -> bool:
        """Return False if the record can no longer be written."""
        line = b"\n%b\n" % msgspec.json.encode(entry)
        with suppress_system_errors:
            if self.pid == os.getpid():  # This needs no free descriptor.
                fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
                os.write(self.descriptor, line)
            else:
                with io.FileIO(f"/proc/{self.pid}/fd/{self.descriptor}", "a") as file:
                    file.write(line)
            return True
        return False

    def mark_failure(self, exit_status: int) -> None:
        """Store a failure where closing the descriptor does not remove it. Status 0 removes the marker."""
        with suppress_system_errors:
            limits = own_record.create_failure_limits(self.pid, exit_status)
            resource.prlimit(self.pid, resource.RLIMIT_RSS, limits)

    def withdraw_failure(self, key: str) -> None:
        """A process marks a failure after it has appended it, so this order loses no concurrent one."""
        self.append_entry(FailureWithdrawn(key))
        self.mark_failure(0)
        for failure in find_open_failures(self.read_entries()).values():
            self.mark_failure(failure.exit_status)

    def signal_failure(self) -> None:
        """The script handles the signal before it can use this process's result (exit_hook.py)."""
        handled_signals = read_process_file(self.pid, "status").partition(b"\nSigCgt:")[2].split()[:1]
        if any(int(mask, 16) >> (own_record.FAILURE_SIGNAL - 1) & 1 for mask in handled_signals):
            with suppress_system_errors:
                os.kill(self.pid, own_record.FAILURE_SIGNAL)

    def take_entries(self) -> list[RecordEntry]:
        """Empty and close this process's own record. A daemon that has inherited it then starts afresh."""
        entries = self.read_entries()
        os.ftruncate(self.descriptor, 0)
        os.close(self.descriptor)
        return entries

    def read_entries(self) -> list[RecordEntry]:
        if self.pid == os.getpid():  # This needs no free descriptor.
            data = os.pread(self.descriptor, os.fstat(self.descriptor).st_size, 0)
        else:
            data = read_process_file(self.pid, f"fd/{self.descriptor}")
        entries = []
        for line in data.splitlines():
            # If standard error was closed at the start, the record has its descriptor number.
            with contextlib.suppress(msgspec.DecodeError):
                entries.append(msgspec.json.decode(line, type=RecordEntry))
        return entries


def find_open_failures(entries: list[RecordEntry]) -> dict[str, Failed]:
    """Return the failures that have not been withdrawn, by key."""
    open_failures: dict[str, Failed] = {}
    for entry in entries:
        if isinstance(entry, Failed):
            open_failures[entry.key] = entry
        elif isinstance(entry, FailureWithdrawn):
            open_failures.pop(entry.key, None)
    return open_failures


def find_marked_failure() -> Failed | None:
    """Return a failure of this script even if the script has closed its record."""
    message = "an open or a read has failed, and the script has since closed its failure record"
    return Failed("", exit_status, message) if (exit_status := own_record.get_marked_status()) else None


def find_record(pid: int) -> ScriptRecord | None:
    """Return None if the process has not imported pinch, or has run its exit handler."""
    if pid == os.getpid():  # This needs no free descriptor.
        links = {own_record.descriptor: read_process_link(pid, f"fd/{own_record.descriptor}")}
        if is_record_link(links[own_record.descriptor]) and is_record_of_other_process():
            inherited_descriptor = own_record.descriptor
            own_record.descriptor, own_record.creator_pid = create_memory_file(own_record.name), pid
            os.close(inherited_descriptor)
            return find_record(pid)
    else:
        links = read_descriptor_links(pid)
    for descriptor, link in links.items():
        if is_record_link(link):
            return ScriptRecord(pid, descriptor, link.removeprefix("/memfd:").removesuffix(" (deleted)"))
    return None


def is_record_link(link: str) -> bool:
    return link.startswith(f"/memfd:{own_record.SCRIPT_RECORD_NAME}")


def is_record_of_other_process() -> bool:
    """An orphaned fork of a script that is still running must not take that script's entries."""
    pid, creator_pid = os.getpid(), own_record.creator_pid
    return pid != creator_pid and has_same_image(pid, creator_pid)
