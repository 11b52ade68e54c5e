"""Finds the runs that a process belongs to, whatever its environment, by the supervisors above it."""

import contextlib
import os
import signal
from collections.abc import Iterator

from pinch.common.errors import ReadRefusedError
from pinch.common.system.linux import create_memory_file, set_process_name
from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import iterate_ancestor_pids, read_descriptor_links, read_process_file
from pinch.worker.ipc.channel import report_failure
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE

# `pkill -9 pinch` must leave a supervisor to end the run's processes.
RUN_SUPERVISOR_NAME, TASK_SUPERVISOR_NAME = "run-supervisor", "task-supervisor"
TASK_VARIABLE = "PINCH_IN_TASK"  # Set in the environment of a study's task.
ADDRESS_FILE_PREFIX = "pinch-agent-address "


def mark_as_supervisor(agent_address: str, is_task: bool) -> None:
    set_process_name(TASK_SUPERVISOR_NAME if is_task else RUN_SUPERVISOR_NAME)
    create_memory_file(f"{ADDRESS_FILE_PREFIX}{agent_address}")


def is_named(pid: int, *names: str) -> bool:
    """Unlike its descriptors, a process's name is readable from another user namespace."""
    return read_process_file(pid, "comm") in [f"{name}\n".encode() for name in names]


def iterate_supervisor_pids(pid: int, *names: str) -> Iterator[int]:
    return (item for item in iterate_ancestor_pids(pid) if is_named(item, *names))


def iterate_run_addresses(pid: int) -> Iterator[str]:
    """Yield the agent address of each run that `pid` belongs to, the innermost first."""
    for supervisor_pid in iterate_supervisor_pids(pid, RUN_SUPERVISOR_NAME, TASK_SUPERVISOR_NAME):
        yield from iterate_agent_addresses(supervisor_pid)


def iterate_agent_addresses(supervisor_pid: int) -> Iterator[str]:
    """Yield its one address, unless it is in another user namespace."""
    for link in read_descriptor_links(supervisor_pid).values():
        if link.startswith(f"/memfd:{ADDRESS_FILE_PREFIX}"):
            yield link.split()[1]


def check_outside_task() -> None:
    """Call this before a dataset is used without the enclosing run's agent. Raises ReadRefusedError.

    A container or a submitted job has only the variable, and cannot fail the task by itself.
    """
    supervisor_pids = list(iterate_supervisor_pids(os.getpid(), TASK_SUPERVISOR_NAME))
    if not (supervisor_pids or os.environ.get(TASK_VARIABLE)):
        return
    error = ReadRefusedError(
        f"process {os.getpid()} belongs to a study's task, whose inputs must be recorded, but does not "
        f"use the task's agent: keep ${AGENT_ADDRESS_VARIABLE}, the task's token and its network "
        "namespace, or read under {data}"
        + f". If the task's results do not depend on it, unset ${TASK_VARIABLE}"
        * (not supervisor_pids)
    )
    for pid in supervisor_pids:
        if not any(report_failure(address, error) for address in iterate_agent_addresses(pid)):
            print_notice(f"{error}. The task is ended")  # Another namespace hides its agent.
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
    raise error
