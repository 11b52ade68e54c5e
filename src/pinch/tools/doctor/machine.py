"""Checks of this machine: the kernel, lookahead, the cache and the history."""

import os
import subprocess
import sys
import tempfile

from pinch.common.errors import AdmissionError, PinchError, UsageError
from pinch.common.system.resources import get_kernel_version, get_memory_limit
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.tools.doctor.finding import Finding
from pinch.worker.agent.scratch import (
    HUNG_DISK_MESSAGE,
    HUNG_DISK_REMEDY,
    create_budget_without_disk,
    create_scratch_file,
    get_cache_directory,
    is_scratch_disk_hung,
    resolve_budget,
)
from pinch.worker.ipc.memory_access import LOOKAHEAD_VARIABLE, is_lookahead_enabled, read_ptrace_scope
from pinch.worker.reports.history import create_history_directory, get_history_directory
from pinch.worker.shared_agent.address import connect_to_shared_agent
from pinch.worker.shared_agent.protocol import GetStatus, StatusReply, call_shared_agent

MIN_KERNEL_VERSION = [4, 18]  # RHEL 8's. Every later feature that Pinch uses has a fallback.


def check_kernel() -> Finding:
    detail = f"Linux {os.uname().release}"
    if get_kernel_version() >= MIN_KERNEL_VERSION:
        return Finding("Kernel", "ok", detail)
    # Not a failure: vendors backport features, and sandboxes report a fixed version.
    minimum = ".".join(map(str, MIN_KERNEL_VERSION))
    return Finding("Kernel", "warning", f"{detail} is not supported", f"Use Linux {minimum} or later")


def check_lookahead() -> Finding:
    off_switch = f"{LOOKAHEAD_VARIABLE}=off"
    try:
        if not is_lookahead_enabled():
            return Finding("Lookahead", "ok", f"{off_switch} is set, so no analysis's memory is read")
    except UsageError as error:
        return Finding("Lookahead", "failed", str(error))
    ptrace_scope = read_ptrace_scope()
    try:
        probe_child_memory()
    except OSError as error:
        cause = f"kernel.yama.ptrace_scope is {ptrace_scope}" if ptrace_scope > 1 else str(error)
        remedy = "set it to 1" if ptrace_scope > 1 else "allow a process to read its children's /proc/PID/mem"
        return Finding(
            "Lookahead",
            "warning",
            f"the analysis's memory cannot be read ({cause}), so a computed order is not prefetched",
            f"Ask an administrator to {remedy}, or set {off_switch}",
        )
    detail = f"reads the analysis's memory to predict its reads; {off_switch} turns it off"
    if ptrace_scope and os.geteuid():
        detail += f". With kernel.yama.ptrace_scope {ptrace_scope}, it does not work under `pinch mount`"
    return Finding("Lookahead", "ok", detail)


def probe_child_memory() -> None:
    """Make the system calls of a launcher and of lookahead on a child. Raises OSError if one is refused."""
    command = [sys.executable, "-I", "-S", "-c", "import sys; print(id(sys), flush=True); sys.stdin.read()"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
        assert child.stdout is not None
        address = int(child.stdout.readline() or 0)
        for name, offset in (("mem", address), ("pagemap", 0)):
            with open(f"/proc/{child.pid}/{name}", "rb", buffering=0) as file:
                os.pread(file.fileno(), 8, offset)


def check_cache(budget_bytes: int | None) -> Finding:
    try:
        if budget_bytes is None and (connection := connect_to_shared_agent()):
            with connection:
                status = call_shared_agent(connection, GetStatus(), StatusReply).status
            detail = (
                f"runs share an agent's {format_size(status.cache_budget_bytes)} in {status.cache_directory}"
            )
            return Finding("Scratch space", "ok", detail)
        if is_scratch_disk_hung():
            create_budget_without_disk(budget_bytes)  # Raises AdmissionError if a run would be refused.
            detail = f"{HUNG_DISK_MESSAGE}, so a run has no disk tier"
            return Finding("Scratch space", "warning", detail, HUNG_DISK_REMEDY)
        directory, budget = get_cache_directory(), resolve_budget(budget_bytes)
        if disk_bytes := budget.disk_slot_count * BLOCK_BYTES:
            create_scratch_file(disk_bytes, is_stated=budget_bytes is not None).close()
    except AdmissionError as error:
        return Finding("Scratch space", "failed", str(error))
    except PinchError as error:
        return Finding("Scratch space", "failed", str(error), "End the process of `pinch agent serve`")
    detail = (
        f"a budget of {format_size(budget.total_bytes)} has {format_size(disk_bytes)} in {directory} and the "
        f"rest in memory, whose limit is {format_size(get_memory_limit())}"
    )
    if budget_bytes is None and not disk_bytes:
        remedy = "For a disk cache, set PINCH_CACHE_DIR to a writable directory on a disk with free space"
        return Finding("Scratch space", "warning", detail, remedy)
    return Finding("Scratch space", "ok", detail)


def check_history() -> Finding:
    try:
        with tempfile.TemporaryFile(dir=create_history_directory(), buffering=0) as file:
            file.write(b"\0")
    except OSError as error:
        return Finding(
            "History",
            "warning",
            f"cannot write to {get_history_directory()}: {error.strerror}",
            "For `pinch runs` to list runs, set XDG_STATE_HOME to a writable directory",
        )
    return Finding("History", "ok", get_history_directory())
