"""Threads within `ulimit -v` and the limits on processes (journal/bugs/bug-F90-process-limits.md)."""

import contextlib
import functools
import os
import resource
import sys
import threading
from collections.abc import Callable

from pinch.common.system.procfs import read_process_file
from pinch.common.system.resources import get_process_limit, iterate_limits

M_ARENA_MAX = -8
LIMITED_STACK_BYTES = 2 << 20
ADDRESS_SPACE_RESERVE_BYTES = 48 << 20
TASK_LIMIT_DIVISOR = 16  # The analysis needs the rest of the limit.
DESCRIPTOR_LIMIT_DIVISOR = 8  # A thread has a connection to the agent, and gets two descriptors with it.
MIN_THREAD_COUNT = 4


def reduce_thread_address_space() -> None:
    """By default, a thread maps a stack of 8 MiB and a heap of 64 MiB. Call in Pinch's own processes only."""
    if get_process_limit(resource.RLIMIT_AS) < sys.maxsize:
        import ctypes

        threading.stack_size(LIMITED_STACK_BYTES)
        with contextlib.suppress(AttributeError):  # Only glibc has such heaps.
            ctypes.CDLL(None).mallopt(M_ARENA_MAX, 1)


def try_start_thread(function: Callable[[], object]) -> bool:
    """Start a daemon thread. Return False if a limit prevents that."""
    try:
        threading.Thread(target=function, daemon=True).start()
    except RuntimeError:
        return False
    return True


def can_add_thread(thread_count: int) -> bool:
    """Whether a pool of `thread_count` threads may grow, and leave room for the analysis and for the heap."""
    if thread_count < MIN_THREAD_COUNT:
        return True
    if (limit_bytes := get_process_limit(resource.RLIMIT_AS)) < sys.maxsize:
        page_count = int(read_process_file(os.getpid(), "statm").partition(b" ")[0] or 0)
        if page_count * resource.getpagesize() + ADDRESS_SPACE_RESERVE_BYTES > limit_bytes:
            return False
    max_descriptor_count = get_process_limit(resource.RLIMIT_NOFILE) // DESCRIPTOR_LIMIT_DIVISOR
    return thread_count < min(get_task_limit() // TASK_LIMIT_DIVISOR, max_descriptor_count)


@functools.cache
def get_task_limit() -> int:
    """Return the lowest limit on processes and threads: `ulimit -u` or a cgroup's."""
    limits = [get_process_limit(resource.RLIMIT_NPROC)]
    with contextlib.suppress(OSError):  # No descriptor is free.
        limits += [limit for _, _, limit in iterate_limits("pids", "pids.max", "pids.max")]
    return min(limits)
