"""Replies that wait for other requests. A request thread must not, since the last one would deadlock."""

import os
import queue
import threading
import traceback
from collections.abc import Callable

from pinch.common.system.threads import try_start_thread
from pinch.worker.mount.fuse import kernel


class ReplyQueue:
    """One thread computes and sends the replies, in order."""

    def __init__(self, descriptor: int) -> None:
        """`descriptor` is that of /dev/fuse."""
        self._descriptor = descriptor
        self._jobs: queue.SimpleQueue[tuple[int, Callable[[], bytes | memoryview]]] = queue.SimpleQueue()
        self._has_thread = False
        self._lock = threading.Lock()

    def try_add_job(self, unique: int, compute_reply: Callable[[], bytes | memoryview]) -> bool:
        """Return False if the limit on processes allows no thread."""
        with self._lock:
            self._has_thread = self._has_thread or try_start_thread(self._run_jobs)
        if self._has_thread:
            self._jobs.put((unique, compute_reply))
        return self._has_thread

    def _run_jobs(self) -> None:
        try:
            while True:
                unique, compute_reply = self._jobs.get()
                try:
                    kernel.send_reply(self._descriptor, unique, compute_reply())
                except kernel.OperationError as error:
                    kernel.send_reply(self._descriptor, unique, b"", error.error_number)
        except BaseException:
            traceback.print_exc()
            os._exit(os.EX_SOFTWARE)
