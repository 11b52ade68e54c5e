"""Tells the user why a read stays stalled, and what ends it (journal/mount-lifetime.md)."""

import contextlib
import os

from pinch.common.system.notices import print_notice
from pinch.worker.mount.mountpoint import list_mounts
from pinch.worker.mount.processes import read_status


def explain_interrupt(thread_id: int) -> None:
    pid = read_status(thread_id).get("Tgid", thread_id)
    text = (
        f"process {pid} receives SIGINT once its stalled read completes, because an interrupted read could "
        "pass for the end of the file. To keep the process, remove the cause that the mount has logged: "
        "raise the limit with the `pinch limit` command shown there, or restore access to the storage nodes. "
        f"To end it, restart the notebook's kernel, press Ctrl-\\ or run `kill -KILL {pid}`"
    )
    _notify_reader(thread_id, text, allows_files=False)  # A file may be a result.


def explain_wait(thread_id: int, reason: str) -> None:
    """For a read that will never complete, so that the reader's output is no result."""
    pid = read_status(thread_id).get("Tgid", thread_id)
    _notify_reader(thread_id, f"process {pid} waits: {reason} (`kill -KILL {pid}`)", allows_files=True)


def _notify_reader(thread_id: int, text: str, allows_files: bool) -> None:
    """Write to the reader's standard error too, since a notebook's user does not see the mount's log."""
    print_notice(text)
    path = f"/proc/{thread_id}/fd/2"
    with contextlib.suppress(OSError):
        target = os.readlink(path)
        is_allowed = target.startswith(("pipe:", "/dev/pts/", "/dev/tty")) or (
            # A write to a Pinch mount could wait for this thread.
            allows_files and not any(target.startswith(f"{directory}/") for directory in list_mounts())
        )
        if is_allowed and target != os.readlink("/proc/self/fd/2"):
            descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK | os.O_NOCTTY)
            with open(descriptor, "wb", buffering=0) as stream:
                stream.write(f"pinch: {text}\n".encode())
