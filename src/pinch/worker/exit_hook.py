"""Imported by `import pinch`: creates the script's record, and registers the exit handler that reads it.

The record is a memory file. Workers find it by name in /proc, and so learn whether an exit status can report
their failures (client/script_record.py). Every process of Pinch imports this module, so it imports little.
"""

import atexit
import os
import sys

from pinch.common.system.linux import create_memory_file

RECORD_NAME = "pinch-record"
# A service executes code for another program, whose exit status it cannot set.
SERVICE_RECORD_NAME = "pinch-service-record"
DASK_WORKER_MODULES = {"distributed.cli.dask_worker", "distributed.cli.dask_spec"}

is_kernel = "ipykernel" in sys.modules and hasattr(sys, "ps1")
main_module_name = getattr(getattr(sys.modules.get("__main__"), "__spec__", None), "name", None)
is_service = is_kernel or any(name in sys.modules or name == main_module_name for name in DASK_WORKER_MODULES)
record_descriptor = create_memory_file(SERVICE_RECORD_NAME if is_service else RECORD_NAME)


def check_record() -> None:
    try:
        is_needed = "pinch.worker.client.script_run" in sys.modules or os.fstat(record_descriptor).st_size > 0
    except OSError:  # The process has closed all its descriptors.
        return
    if is_needed:
        from pinch.worker.client.script_run import finish_script

        finish_script()


@atexit.register
def check_record_after_workers() -> None:
    """The exit handler of multiprocessing, which joins the workers, may not have run yet."""
    util = sys.modules.get("multiprocessing.util")
    if util is None or util.is_exiting():
        check_record()
    else:
        util.Finalize(None, check_record, exitpriority=-sys.maxsize)
