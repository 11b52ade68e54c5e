"""Finds the runs that a process belongs to, whatever its environment, by their supervisors' open files."""

import os
from collections.abc import Iterator

from pinch.common.errors import UnavailableError
from pinch.common.system.linux import create_memory_file
from pinch.common.system.procfs import iterate_ancestor_pids, read_descriptor_links, read_process_file

SUPERVISOR_NAME = "run-supervisor"  # `pkill -9 pinch` must leave it to end the run's processes.
ADDRESS_FILE_PREFIX = "pinch-agent-address "
PATH_LOG_PREFIX = "pinch-paths-"
SEPARATE_USE = b"U"  # In a path log, it precedes a reference that was opened without the task's agent.


def record_run_address(agent_address: str) -> None:
    """Call this in a supervisor."""
    create_memory_file(f"{ADDRESS_FILE_PREFIX}{agent_address}")


def iterate_supervisor_files(pid: int) -> Iterator[tuple[str, str]]:
    """Yield the path in /proc and the link of each descriptor of each supervisor above `pid`."""
    for ancestor_pid in iterate_ancestor_pids(pid):
        if read_process_file(ancestor_pid, "comm") == f"{SUPERVISOR_NAME}\n".encode():
            for descriptor, link in read_descriptor_links(ancestor_pid).items():
                yield f"/proc/{ancestor_pid}/fd/{descriptor}", link


def iterate_run_addresses(pid: int) -> Iterator[str]:
    """Yield the agent address of each run that `pid` belongs to, the innermost first."""
    for _, link in iterate_supervisor_files(pid):
        if link.startswith(f"/memfd:{ADDRESS_FILE_PREFIX}"):
            yield link.split()[1]


def log_separate_use(reference: str, own_log_path: bytes = b"") -> None:
    """Make each enclosing task, except that of own_log_path, depend on the whole of `reference`."""
    own_name = os.path.basename(os.fsdecode(own_log_path))
    for path, link in iterate_supervisor_files(os.getpid()):
        name = os.path.basename(link).removesuffix(" (deleted)")
        if name.startswith(PATH_LOG_PREFIX) and name != own_name:
            try:
                with open(path, "ab") as log:
                    log.write(b"%b%b\0" % (SEPARATE_USE, reference.encode()))
            except OSError as error:
                raise UnavailableError(f"cannot record the use of {reference} in {link}: {error}") from None
