"""Waits for the exit of a process that is no child, also on kernels without pidfd_open (before 5.3)."""

import os
import select
import time

from pinch.common.system.linux import open_pidfd
from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import parse_process_status

POLL_SECONDS = 0.1


def open_process(pid: int) -> int:
    """Return a descriptor for `wait_for_exit`. It never refers to a later process with the same `pid`."""
    with suppress_system_errors:
        return open_pidfd(pid)
    return os.open(f"/proc/{pid}/stat", os.O_RDONLY)


def wait_for_exit(descriptor: int) -> None:
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    poller.poll()  # A file of /proc is always ready.
    with suppress_system_errors:  # A pidfd cannot be read, nor the file of a process that has been reaped.
        while parse_process_status(os.pread(descriptor, 4096, 0)).is_running:
            time.sleep(POLL_SECONDS)
