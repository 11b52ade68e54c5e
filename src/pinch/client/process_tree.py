"""Makes a script without a launcher and its multiprocessing workers one run, whichever opens a dataset first.

A worker that started before the first `pinch.open` inherits no PINCH_AGENT. With an agent of its own it would
have its own budget and versions, and no exit handler. All processes of the tree have the same authentication
key, so they derive the run's address from it.
"""

import contextlib
import os
import socket
import sys
from collections.abc import Callable

from blake3 import blake3

from pinch.errors import FormatError, PinchError, UnavailableError

_printed_pids: set[int] = set()


def get_tree_address() -> str | None:
    """Return None if multiprocessing is not imported: there are then no workers."""
    if (multiprocessing := sys.modules.get("multiprocessing")) is None:
        return None
    secret = b"pinch %d %b" % (get_parent_pid() or os.getpid(), multiprocessing.current_process().authkey)
    return f"pinch-{blake3(secret).hexdigest(16)}"


def get_parent_pid() -> int | None:
    """Return None unless this process is a multiprocessing worker."""
    parent = sys.modules["multiprocessing"].parent_process() if "multiprocessing" in sys.modules else None
    return None if parent is None else parent.pid


def print_worker_failure(error: PinchError) -> None:
    """Print a worker's first failure: a main process that never imports pinch has no exit handler."""
    is_unreported = get_parent_pid() is not None and "PINCH_VERSION" not in os.environ
    pid = os.getpid()
    if is_unreported and isinstance(error, UnavailableError | FormatError) and pid not in _printed_pids:
        _printed_pids.add(pid)
        message = f"pinch: a read failed in worker process {pid}, so discard this run's results: {error}\n"
        with contextlib.suppress(OSError):
            os.write(2, message.encode(errors="backslashreplace"))


def read_command(pid: int) -> list[str]:
    with open(f"/proc/{pid}/cmdline", "rb") as file:
        return os.fsdecode(file.read()).removesuffix("\0").split("\0")


def call_after_workers(function: Callable[[], None], owner_pid: int) -> None:
    """An exit handler. That of multiprocessing, which joins the workers, may not have run yet."""
    if os.getpid() != owner_pid:
        return
    util = sys.modules.get("multiprocessing.util")
    if util is None or util.is_exiting():
        function()
    else:
        util.Finalize(None, function, exitpriority=-sys.maxsize)


def finish_tree_run() -> None:
    """In the main process, finish the run if a worker has started one."""
    if get_parent_pid() is None and (address := get_tree_address()):
        with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as probe:
            if probe.connect_ex("\0" + address):
                return
        import psutil

        from pinch.client.attachment import finish_run

        finish_run(address, None, psutil.Process().create_time())
