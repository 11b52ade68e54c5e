"""What a script's exit handler must know: the agents that its processes started, and their failures.

The record is a memory file of the main process (exit_hook.py), so it outlasts the workers and the agent.
"""

import contextlib
import fcntl
import os
from typing import NamedTuple

import msgspec

from pinch.worker import exit_hook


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
    sets_exit_status: bool

    def append_entry(self, entry: RecordEntry) -> bool:
        """Return False if the record can no longer be written."""
        line = b"\n%b\n" % msgspec.json.encode(entry)
        try:
            if self.pid == os.getpid():  # This needs no free descriptor.
                fcntl.fcntl(self.descriptor, fcntl.F_SETFL, os.O_APPEND)
                os.write(self.descriptor, line)
            else:
                with open(f"/proc/{self.pid}/fd/{self.descriptor}", "ab", buffering=0) as file:
                    file.write(line)
        except OSError:
            return False
        return True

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
    links = {
        f"/memfd:{name} (deleted)": name for name in (exit_hook.RECORD_NAME, exit_hook.SERVICE_RECORD_NAME)
    }
    is_own = pid == os.getpid()
    directory = f"/proc/{'self' if is_own else pid}/fd"
    with contextlib.suppress(OSError):
        for descriptor in [exit_hook.record_descriptor] if is_own else map(int, os.listdir(directory)):
            with contextlib.suppress(FileNotFoundError):
                if name := links.get(os.readlink(f"{directory}/{descriptor}")):
                    return ScriptRecord(pid, descriptor, name == exit_hook.RECORD_NAME)
    return None
