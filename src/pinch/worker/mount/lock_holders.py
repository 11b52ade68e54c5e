"""Detects that the run which has locked an output directory is blocked by a late write that waits for it.

The kernel locks the parent directory for as long as the server has not answered a request such as CREATE. A
lookup there then sleeps uninterruptibly, and sends no request.
"""

import contextlib
import os
import re
import time

from pinch.common.system.procfs import read_process_file
from pinch.worker.mount.descendants import add_children

BLOCKED_SECONDS = 2
POLL_SECONDS = 0.5
READ_WAIT_CHANNELS = (b"request_wait_answer", b"folio_wait", b"wait_on_page")  # A stalled read of any file.


class LockHolders:
    def __init__(self, output_directory: str) -> None:
        self._output_directory = output_directory
        self._next_poll_time = 0.0
        self._start_times: dict[tuple[int, bytes], float] = {}  # By an item of `list_blocked_threads`.

    def has_blocked_thread(self) -> bool:
        """Whether the calls so far have seen one sleep of a holder's descendant last for BLOCKED_SECONDS."""
        if (now := time.monotonic()) < self._next_poll_time:
            return False
        self._next_poll_time = now + POLL_SECONDS
        threads = list_blocked_threads(add_children(list_lock_holders(self._output_directory)))
        self._start_times = {thread: self._start_times.get(thread, now) for thread in threads}
        return any(now - start_time >= BLOCKED_SECONDS for start_time in self._start_times.values())


def list_lock_holders(path: str) -> list[int]:
    with contextlib.suppress(OSError), open("/proc/locks", "rb") as file:
        pattern = rb"FLOCK +\w+ +\w+ +([1-9]\d*) \w+:\w+:%d " % os.stat(path).st_ino
        return list(map(int, re.findall(pattern, file.read())))
    return []


def list_blocked_threads(pids: set[int]) -> list[tuple[int, bytes]]:
    """Return the ID and context switch count of each thread in state D, other than in READ_WAIT_CHANNELS."""
    threads = []
    for pid in pids:
        with contextlib.suppress(OSError):  # It has exited.
            for thread_id in map(int, os.listdir(f"/proc/{pid}/task")):
                status = read_process_file(thread_id, "status")
                match = re.search(rb"(?s)\nState:\tD.*\nvoluntary_ctxt_switches:\t(\d+)", status)
                if match and not read_process_file(thread_id, "wchan").startswith(READ_WAIT_CHANNELS):
                    threads.append((thread_id, match[1]))
    return threads
