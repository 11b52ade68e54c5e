"""Refuses a visible mount while processes of a killed run on that directory are alive.

They survive if the launcher and the supervisor are killed together, and would write to the next run's output.
"""

import contextlib
import os
import zlib

from pinch.common.errors import UsageError
from pinch.common.system.procfs import read_process_file
from pinch.worker.ipc.enclosing_run import RUNS_VARIABLE
from pinch.worker.ipc.mount_root import get_parent_directory
from pinch.worker.mount.processes import describe_processes, iterate_pids
from pinch.worker.mount.version_paths import create_parent_directory


def get_record_path(directory: str) -> str:
    """The file has the agent address of the run on `directory`, until its launcher has seen its end."""
    return f"{get_parent_directory()}/.run-{zlib.crc32(os.fsencode(directory)):08x}"


def record_run(directory: str, agent_address: str) -> None:
    """Call this after mounting, which excludes an active run. Raises UsageError."""
    with contextlib.suppress(OSError):  # A --mount-path is the remedy for an unusable mount root.
        create_parent_directory()
        with open(os.open(get_record_path(directory), os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            if (address := file.read()) and (
                pids := [pid for pid in iterate_pids() if has_run(pid, address)]
            ):
                raise UsageError(
                    f"a killed run on {directory} has left processes that could write to this run's output: "
                    f"{describe_processes(pids)}. Kill them, or use another --mount-path"
                )
            file.seek(0)
            file.write(agent_address.encode())
            file.truncate()


def remove_record(directory: str) -> None:
    """Call this once the run's processes have ended, and before the unmount."""
    with contextlib.suppress(OSError):
        os.unlink(get_record_path(directory))


def has_run(pid: int, agent_address: bytes) -> bool:
    for entry in read_process_file(pid, "environ").split(b"\0"):
        name, _, value = entry.partition(b"=")
        if name == RUNS_VARIABLE.encode() and agent_address in value.split():
            return True
    return False
