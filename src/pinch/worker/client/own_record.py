"""Creates this process's record when `pinch` is imported. script_record.py reads and writes records.

The record is a memory file, whose name tells other processes what this one's exit status is worth.
Every process of Pinch imports this module, so it imports little.
"""

import os
import resource
import signal
import sys

from pinch.common.system.linux import create_memory_file

SCRIPT_RECORD_NAME = "pinch-record"
# A service executes code for another program, whose exit status it cannot set.
SERVICE_RECORD_NAME = "pinch-record-of-service"
WORKER_RECORD_NAME = "pinch-record-of-worker"
# Tells a script that another of its processes has recorded a failure.
FAILURE_SIGNAL = signal.SIGRTMAX - 5
DASK_WORKER_MODULES = {"distributed.cli.dask_worker", "distributed.cli.dask_spec"}


def is_multiprocessing_worker() -> bool:
    if (module := sys.modules.get("multiprocessing.process")) is None:
        return False
    # A worker has no parent yet while it imports the main module.
    is_starting = getattr(module.current_process(), "_inheriting", False)
    return module.parent_process() is not None or is_starting


def choose_record_name() -> str:
    """An unrecognized service is safe too: it exits at its first failure (failures.py)."""
    main_module = sys.modules.get("__main__")
    may_be_fork_server = "multiprocessing.forkserver" in sys.modules and not hasattr(main_module, "__file__")
    main_module_name = getattr(getattr(main_module, "__spec__", None), "name", None)
    if is_multiprocessing_worker():
        return WORKER_RECORD_NAME
    if is_kernel or any(name in sys.modules or name == main_module_name for name in DASK_WORKER_MODULES):
        return SERVICE_RECORD_NAME
    return WORKER_RECORD_NAME if may_be_fork_server else SCRIPT_RECORD_NAME


def create_failure_limits(pid: int, exit_status: int) -> tuple[int, int]:
    """Return the RLIMIT_RSS that marks the script `pid` as failed, even once it has closed its record.

    Linux has not enforced that limit since 2.4.30. A child inherits it, but has another marker.
    """
    hard_limit = resource.prlimit(pid, resource.RLIMIT_RSS)[1]
    return -(pid << 8 | exit_status) % (max(hard_limit, 1) if hard_limit >= 0 else 2**62), hard_limit


def get_marked_status() -> int:
    """Return the exit status in this process's failure marker, or 0 if it has none."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_RSS)
    exit_status = create_failure_limits(os.getpid(), 0)[0] - soft_limit
    return exit_status if 0 < soft_limit != hard_limit and 0 < exit_status < 256 else 0


is_kernel = "ipykernel" in sys.modules and hasattr(sys, "ps1")
name = choose_record_name()
descriptor = create_memory_file(name)
creator_pid = os.getpid()  # A fork inherits the record.
exiting_thread_id: int | None = None  # Set once nothing will read the record any more.
