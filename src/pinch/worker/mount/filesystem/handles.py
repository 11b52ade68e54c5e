"""Counts each file's handles, and drops its pages from the page cache once no process has it open."""

import contextlib
import os
import threading

from pinch.worker.mount.filesystem.readahead import Readahead
from pinch.worker.mount.fuse import kernel
from pinch.worker.mount.fuse.threads import LeaderPool


class OpenHandles:
    def __init__(self, threads: LeaderPool, readahead: Readahead, descriptor: int) -> None:
        """`descriptor` is that of /dev/fuse."""
        self.counts: dict[int, int] = {}  # By node ID. A mapping keeps its handle open.
        self.filled_node_ids: set[int] = set()  # The open files of the version that may have pages.
        self._threads = threads
        self._readahead = readahead
        self._descriptor = descriptor
        self._lock = threading.Lock()

    def add_handle(self, node_id: int) -> None:
        """Call this for each OPEN, before anything that passes the lead."""
        with self._lock:
            self.counts[node_id] = self.counts.get(node_id, 0) + 1

    def remove_handle(self, node_id: int, keeps_pages: bool = False) -> int:
        """Return the number of remaining handles. `keeps_pages` lasts while the server's handle does."""
        with self._lock:
            count = self.counts[node_id] = self.counts.get(node_id, 1) - 1  # CREATE is not counted.
            if not count:
                del self.counts[node_id]
        if node_id in self.filled_node_ids:
            if not count:
                self.filled_node_ids.discard(node_id)
                self._threads.run_watched(self._notify_kernel, kernel.pack_invalidation(node_id))
            elif count == 1 and not keeps_pages and self._readahead.has_handle(node_id):
                self._readahead.queue.append((node_id, 0, 0, os.POSIX_FADV_DONTNEED))
        return count

    def store_content(self, node_id: int, content: bytes) -> None:
        """This overwrites dirty pages, and waits uninterruptibly for a page whose READ is unanswered."""
        self._notify_kernel(kernel.pack_store_header(node_id, len(content)), content)

    def _notify_kernel(self, *pieces: bytes) -> None:
        with contextlib.suppress(OSError):  # The kernel has forgotten the file, or the mount has ended.
            os.writev(self._descriptor, pieces)
