"""What a script's exit handler must know: the agents that its processes started, and their failures.

The record is a memory file of the main process (own_record.py), so it outlasts the workers and the agent.
"""

import contextlib
import fcntl
import io
import os
from typing import NamedTuple

import msgspec

from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import read_descriptor_links, read_process_link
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


RecordEntry = AgentStarted | Failed | FailureWithdrawn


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

    def take_entries(self) -> list[RecordEntry]:
        """Empty and close this process's own record. A daemon that has inherited it then starts afresh."""
        data = os.pread(self.descriptor, os.fstat(self.descriptor).st_size, 0)
        os.ftruncate(self.descriptor, 0)
        os.close(self.descriptor)
        entries = []
        for line in data.splitlines():
            # If standard error was closed at the start, the record has its descriptor number.
            with contextlib.suppress(msgspec.DecodeError):
                entries.append(msgspec.json.decode(line, type=RecordEntry))
        return entries


def find_record(pid: int) -> ScriptRecord | None:
    """Return None if the process has not imported pinch, or has run its exit handler."""
    if pid == os.getpid():  # This needs no free descriptor.
        links = {own_record.descriptor: read_process_link(pid, f"fd/{own_record.descriptor}")}
    else:
        links = read_descriptor_links(pid)
    for descriptor, link in links.items():
        if link.startswith(f"/memfd:{own_record.SCRIPT_RECORD_NAME}"):
            return ScriptRecord(pid, descriptor, link.removeprefix("/memfd:").removesuffix(" (deleted)"))
    return None
