"""Refuses a run whose own processes would not fit the limits of its job."""

import contextlib
import resource

from pinch.common.errors import AdmissionError
from pinch.common.system.resources import get_process_limit, iterate_limits, list_memory_limits
from pinch.model.names import format_size
from pinch.worker.mount.namespace import find_error_in_fork

MIN_MEMORY_BYTES = 64 << 20
MIN_ADDRESS_SPACE_BYTES = 80 << 20
MIN_DESCRIPTOR_COUNT = 64
MIN_FREE_TASK_COUNT = 10


def check_process_limits() -> None:
    """Raise AdmissionError, naming the limit that is too low."""
    if 0 <= (count := resource.getrlimit(resource.RLIMIT_NOFILE)[1]) < MIN_DESCRIPTOR_COUNT:
        raise AdmissionError(
            f"a run needs {MIN_DESCRIPTOR_COUNT} open files, but `ulimit -Hn` allows {count}"
        )
    sizes = [("`ulimit -v`", get_process_limit(resource.RLIMIT_AS), MIN_ADDRESS_SPACE_BYTES)]
    sizes += [(f"{path}/{name}", size, MIN_MEMORY_BYTES) for path, name, size in list_memory_limits()]
    for name, limit_bytes, min_bytes in sizes:
        if limit_bytes < min_bytes:
            needed, allowed = format_size(min_bytes), format_size(limit_bytes)
            raise AdmissionError(f"a run needs a memory limit of {needed}, but {name} allows {allowed}")
    for directory, name, limit in iterate_limits("pids", "pids.max", "pids.max"):
        with contextlib.suppress(OSError):
            if (count := limit - int((directory / "pids.current").read_text())) < MIN_FREE_TASK_COUNT:
                raise AdmissionError(
                    f"a run needs {MIN_FREE_TASK_COUNT} more processes, but {directory}/{name} leaves {count}"
                )
    check_user_process_limit()


def check_user_process_limit() -> None:
    """Fork under a lowered RLIMIT_NPROC: only the kernel knows the user's task count, and who is exempt."""
    limit, hard_limit = resource.getrlimit(resource.RLIMIT_NPROC)
    if limit == resource.RLIM_INFINITY:
        return
    resource.setrlimit(resource.RLIMIT_NPROC, (max(limit - MIN_FREE_TASK_COUNT + 1, 0), hard_limit))
    try:
        find_error_in_fork(lambda: None)
    except AdmissionError:
        raise AdmissionError(
            f"a run needs {MIN_FREE_TASK_COUNT} more processes, but `ulimit -u` of {limit} leaves fewer"
        ) from None
    finally:
        resource.setrlimit(resource.RLIMIT_NPROC, (limit, hard_limit))
