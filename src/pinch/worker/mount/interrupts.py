"""Tells the user why Ctrl-C does not end a stalled read, and what does (journal/mount-lifetime.md)."""

import contextlib
import os

from pinch.common.system.notices import print_notice
from pinch.worker.mount.processes import read_status


def explain_interrupt(thread_id: int) -> None:
    """Write to the reader's standard error too, since a notebook's user does not see the mount's log."""
    pid = read_status(thread_id).get("Tgid", thread_id)
    text = (
        f"process {pid} receives SIGINT once its stalled read completes, because an interrupted read could "
        "pass for the end of the file. To keep the process, remove the cause that the mount has logged: "
        "raise the limit with the `pinch limit` command shown there, or restore access to the storage nodes. "
        f"To end it, restart the notebook's kernel, press Ctrl-\\ or run `kill -KILL {pid}`"
    )
    print_notice(text)
    path = f"/proc/{thread_id}/fd/2"
    with contextlib.suppress(OSError):
        target = os.readlink(path)
        # A file may be a result, or lie in this mount.
        if target.startswith(("pipe:", "/dev/pts/", "/dev/tty")) and target != os.readlink("/proc/self/fd/2"):
            descriptor = os.open(path, os.O_WRONLY | os.O_NONBLOCK | os.O_NOCTTY)
            with open(descriptor, "wb", buffering=0) as stream:
                stream.write(f"pinch: {text}\n".encode())
