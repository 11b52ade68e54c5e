"""Detects a deadlock of the request threads, which the launcher cannot see while the main thread wakes up.

A request that waits for the agent wakes up several times a second, and one that waits for a file system or
another process has another wait channel. So if all requests sleep on locks, nothing can release them.
"""

import os

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_file, read_status_numbers
from pinch.worker.mount.fuse.threads import LeaderPool

MAX_CHECK_COUNT = 300  # The main thread checks once a second, and not while it is suspended.


class DeadlockDetector:
    def __init__(self, pool: LeaderPool) -> None:
        self._pool = pool
        self._switch_counts: dict[int, int] = {}
        self._check_count = 0

    def check_threads(self) -> None:
        """Exit after MAX_CHECK_COUNT checks without a change. The caller must hold no lock."""
        counts = self._read_blocked_threads()
        self._check_count = self._check_count + 1 if counts and counts == self._switch_counts else 0
        self._switch_counts = counts
        if self._check_count >= MAX_CHECK_COUNT:
            print_notice(f"the mount server exits: its requests were deadlocked for {MAX_CHECK_COUNT} s")
            os._exit(os.EX_SOFTWARE)

    def _read_blocked_threads(self) -> dict[int, int]:
        """Return the context switches of each thread that has a request, if all of them sleep on a lock."""
        counts = {}
        for thread_id in self._pool.active_thread_ids.copy():
            wait_channel = read_process_file(thread_id, "wchan")
            if wait_channel != b"fuse_dev_do_read":
                counts[thread_id] = sum(read_status_numbers(thread_id, b"voluntary_ctxt_switches"))
                if b"futex" not in wait_channel or not counts[thread_id]:
                    return {}
        return counts
