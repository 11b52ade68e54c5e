"""Detects a hung disk from another process: one that has a thread blocked on the disk cannot be reaped."""

import contextlib
import os
import select
from collections.abc import Callable

from pinch.common.system.child import Child


def is_disk_hung(use_disk: Callable[[], object], timeout_seconds: float) -> bool:
    """Call `use_disk` in a process that is no child, and return whether it exceeds `timeout_seconds`."""

    def main(owner_descriptor: int) -> None:
        os.dup2(1, 2)  # A caller may wait for the end of that pipe. Standard output is /dev/null.
        if not os.fork():
            use_disk()

    probe = Child(main)
    with contextlib.suppress(ChildProcessError):  # An ignored SIGCHLD discards the exit status.
        os.waitpid(probe.pid, 0)
    with probe.connection:
        poller = select.poll()
        poller.register(probe.connection, select.POLLHUP)
        return not poller.poll(timeout_seconds * 1000)
