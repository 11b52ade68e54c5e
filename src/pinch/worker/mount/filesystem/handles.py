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
        self._kept_node_id = 0  # A closed file whose pages stay until another file is opened.
        self._threads = threads
        self._readahead = readahead
        self._descriptor = descriptor
        self._lock = threading.Lock()
        readahead.has_readers = lambda node_id: (
            node_id in self.filled_node_ids and self.counts.get(node_id, 0) > 1
        )

    def add_handle(self, node_id: int) -> None:
        """Call this for each OPEN, before anything that passes the lead."""
        with self._lock:
            self.counts[node_id] = self.counts.get(node_id, 0) + 1
            kept_node_id, self._kept_node_id = self._kept_node_id, 0
        if kept_node_id:
            self._drop_unused_pages(kept_node_id)

    def remove_handle(self, node_id: int, keeps_pages: bool = False) -> int:
        """Return the number of remaining handles. `keeps_pages` is for a file that may be opened next."""
        with self._lock:
            count = self.counts[node_id] = self.counts.get(node_id, 1) - 1  # CREATE is not counted.
            if not count:
                del self.counts[node_id]
        if node_id in self.filled_node_ids:
            if not count:
                self.filled_node_ids.discard(node_id)
                self._threads.run_watched(self._notify_kernel, kernel.pack_invalidation(node_id))
            elif keeps_pages:
                self._kept_node_id = node_id
            else:
                self._drop_unused_pages(node_id)
        return count

    def invalidate_attributes(self, node_id: int) -> None:
        self._notify_kernel(kernel.pack_invalidation(node_id, -1))

    def invalidate_range(self, node_id: int, offset: int, length: int) -> None:
        """This waits for the range's READs, and for the WRITEs of its dirty pages."""
        self._notify_kernel(kernel.pack_invalidation(node_id, offset, length))

    def store_content(self, node_id: int, content: bytes) -> None:
        """This overwrites dirty pages, and waits uninterruptibly for a page whose READ is unanswered."""
        self._notify_kernel(kernel.pack_store_header(node_id, len(content)), content)

    def _drop_unused_pages(self, node_id: int) -> None:
        """Do nothing unless the file's only handle is that of the server's readahead."""
        if self.counts.get(node_id) == 1 and self._readahead.has_handle(node_id):
            self._readahead.drop_pages(node_id, 0, 0)

    def _notify_kernel(self, *pieces: bytes) -> None:
        with contextlib.suppress(OSError):  # The kernel has forgotten the file, or the mount has ended.
            os.writev(self._descriptor, pieces)
