"""Checks of this machine: FUSE, the cache and the history."""

import os
import tempfile

from pinch.agent.disk import create_scratch_file
from pinch.agent.resources import get_cache_directory, get_memory_limit, resolve_budget
from pinch.doctor.finding import Finding
from pinch.errors import AdmissionError
from pinch.model.digest import BLOCK_BYTES
from pinch.model.names import format_size
from pinch.mount.mountpoint import create_mount, remove_mount
from pinch.reports.history import create_history_directory, get_history_directory


def check_mount() -> Finding:
    try:
        directory, descriptor = create_mount()
    except AdmissionError as error:
        return Finding("FUSE", "failed", str(error))
    os.close(descriptor)
    remove_mount(directory)
    return Finding("FUSE", "ok", f"mounted and unmounted in {os.path.dirname(directory)}")


def check_cache(budget_bytes: int | None) -> Finding:
    directory = get_cache_directory()
    try:
        budget = resolve_budget(budget_bytes)
        if disk_bytes := budget.disk_slot_count * BLOCK_BYTES:
            create_scratch_file(directory, disk_bytes).close()
    except AdmissionError as error:
        return Finding("Scratch space", "failed", str(error))
    scratch = f"{format_size(disk_bytes)} in {directory}" if disk_bytes else "none"
    detail = (
        f"a budget of {format_size(budget.total_bytes)} takes {scratch}, under a memory limit of "
        f"{format_size(get_memory_limit())}"
    )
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
