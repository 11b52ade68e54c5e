"""Fills the kernel's page cache (journal/mount.md, journal/mount-reads.md).

The server opens the file through its own mount and calls posix_fadvise, upon which the kernel requests the
pages that it lacks. Unlike FUSE_NOTIFY_STORE, that never replaces a page and never waits for a page's lock.
"""

import contextlib
import os
import resource
import socket
import struct
import threading
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from pinch.common.errors import PinchError
from pinch.common.system.linux import close_descriptors, request_short_time_slice, write_back_file
from pinch.common.system.resources import get_process_limit
from pinch.common.system.threads import try_start_thread
from pinch.worker.mount.filesystem.page_budget import MAX_RANGE_BYTES, PageBudget
from pinch.worker.mount.filesystem.page_tables import drop_pages, read_cache_statistics
from pinch.worker.mount.fuse.kernel import OperationError
from pinch.worker.mount.fuse.threads import LeaderPool
from pinch.worker.mount.mountpoint import libc

CLONE_FILES = 0x400
MAX_PATH_BYTES = 4096
MAX_OPEN_FILE_COUNT = 256  # Until a sweep closes some, twice as many may be open.
DESCRIPTOR_LIMIT_DIVISOR = 8
MAX_QUEUE_LENGTH = 8192
DROP_INTERVAL_FACTOR = 50  # A drop visits every mapped page, so it may take this small a part of the time.
OPEN_REQUEST = struct.Struct("<Q?")  # node ID, whether to write back its dirty pages; the path follows


@dataclass(slots=True)
class OpenFile:
    descriptor: int | None  # None if the file has no usable path.
    is_used: bool = True  # Since the last search for idle files.


class Readahead:
    def __init__(
        self, directory: str, threads: LeaderPool, get_path: Callable[[int], bytes], idle_seconds: float
    ) -> None:
        """`get_path` takes a node ID. A file is closed once it has been unused for `idle_seconds`."""
        self.is_enabled = True  # After an unmount, the directory may have another mount.
        # Node ID, start, end, advice and thread ID. The leader works through them between requests.
        self.queue: deque[tuple[int, int, int, int, int]] = deque(maxlen=MAX_QUEUE_LENGTH)
        self.budget = PageBudget()
        self.has_readers: Callable[[int], bool] = lambda node_id: (
            False
        )  # Whether a process has the file open.
        self._directory = os.fsencode(directory)
        self._threads = threads
        self._get_path = get_path
        self._idle_seconds = idle_seconds
        self._files: dict[int, OpenFile] = {}
        descriptor_limit = get_process_limit(resource.RLIMIT_NOFILE)
        self._max_file_count = min(descriptor_limit // DESCRIPTOR_LIMIT_DIVISOR, MAX_OPEN_FILE_COUNT)
        self._has_closing_thread = False
        self._lock = threading.Lock()  # Only its holder takes from the queue, and adds or removes files.
        self._opener: socket.socket | None = None
        self._opener_lock = threading.Lock()

    def request_pages(self, node_id: int, start: int, end: int, thread_id: int = 0) -> None:
        """Make the kernel request the absent pages of a range that a process is about to touch.

        `thread_id` is that of a mapping's reader. Without one, the caller must bound and drop the pages.
        """
        self.queue.appendleft((node_id, start, end, os.POSIX_FADV_WILLNEED, thread_id))
        self.advise_next()

    def count_pages(self, node_id: int, start: int, end: int, thread_id: int) -> None:
        """Add pages that the kernel has requested by itself to the budget, or drop them if that is full."""
        self.queue.append((node_id, start, end, os.POSIX_FADV_NORMAL, thread_id))

    def drop_pages(self, node_id: int, start: int, end: int) -> None:
        """The kernel keeps the pages that are dirty, or that a process has mapped. An `end` of 0 is EOF."""
        self.queue.append((node_id, start, end, os.POSIX_FADV_DONTNEED, 0))

    def write_back_pages(self, node_id: int) -> None:
        """Make the kernel send the dirty pages of the file's mappings. Unlike an invalidation, keep them."""
        self._open_node(node_id, writes_back=True)

    def count_dirty_pages(self, node_id: int) -> int | None:
        """Return None if that cannot be told without waiting. The file is then opened for the next call."""
        if not self._lock.acquire(False):
            return None
        try:
            if not (file := self._files.get(node_id)):
                self.queue.append((node_id, 0, 0, os.POSIX_FADV_NORMAL, 0))
            elif file.descriptor is not None:
                file.is_used = True
                return sum(read_cache_statistics(file.descriptor)[1:])
        except OSError:
            pass
        finally:
            self._lock.release()
        return None

    def stop_opening(self) -> None:
        """Call this before the exit, which an OPEN that the server has read would block forever."""
        self.is_enabled = False
        with self._opener_lock:
            pass

    def has_handle(self, node_id: int) -> bool:
        file = self._files.get(node_id)
        return file is not None and file.descriptor is not None

    def advise_next(self) -> bool:
        """Give the kernel the first piece of the queue. Return False if another thread is doing that.

        This blocks while the kernel's queue of background requests is full, and to open a file. So only one
        thread at a time may do it, and the others answer the requests that it waits for.
        """
        if not self._lock.acquire(False):
            return False
        try:
            if not self.queue:
                return False
            node_id, start, end, advice, thread_id = self.queue.popleft()
            file = self._files.get(node_id) or self._add_file(node_id)
            if file and file.descriptor is not None and self.is_enabled:
                file.is_used = True
                stop = min(start + MAX_RANGE_BYTES, end) if advice == os.POSIX_FADV_WILLNEED else end
                if thread_id and not self.budget.try_add_range(
                    node_id, file.descriptor, start, stop, thread_id
                ):
                    if advice == os.POSIX_FADV_WILLNEED:
                        return True
                    advice = os.POSIX_FADV_DONTNEED
                if stop < end:
                    self.queue.appendleft((node_id, stop, end, advice, thread_id))
                if advice != os.POSIX_FADV_NORMAL:
                    self._threads.run_watched(os.posix_fadvise, file.descriptor, start, stop - start, advice)
        except (OSError, OperationError, PinchError):
            pass  # Each page is then requested when it is touched, and that request reports the error.
        finally:
            self._lock.release()
        return True

    def _add_file(self, node_id: int) -> OpenFile | None:
        self._threads.pass_lead()
        if not self.is_enabled or self._threads.thread_count < 2:
            return None
        self._has_closing_thread = self._has_closing_thread or try_start_thread(self._maintain_files)
        if not self._has_closing_thread:
            return None
        if len(self._files) >= self._max_file_count:
            self.budget.sweep_event.set()
            if len(self._files) >= 2 * self._max_file_count:
                return None
        file = self._files[node_id] = OpenFile(self._open_node(node_id, writes_back=False))
        return file

    def _open_node(self, node_id: int, writes_back: bool) -> int | None:
        """Return a descriptor, unless `writes_back`. If a rename interferes, try the new path."""
        with self._opener_lock:
            if self._opener is None:
                opener, connection = socket.socketpair(type=socket.SOCK_SEQPACKET)
                if not try_start_thread(lambda: self._serve_opens(connection)):
                    return None
                self._opener = opener
            failed_path = b""  # Also the path of a deleted file.
            while self.is_enabled and (path := self._get_path(node_id)) not in (failed_path, b""):
                full_path = b"%b/%b" % (self._directory, path)
                self._opener.send(OPEN_REQUEST.pack(node_id, writes_back) + full_path[:MAX_PATH_BYTES])
                reply, descriptors, *_ = socket.recv_fds(self._opener, 1, 1)
                if reply == b"\1":
                    return descriptors[0] if descriptors else None
                failed_path = path
        return None

    def _serve_opens(self, connection: socket.socket) -> None:
        """Open paths in a thread with its own, nearly empty descriptor table.

        Otherwise a server killed meanwhile would keep /dev/fuse open, and wait forever for its own reply.
        """
        self._threads.thread_ids.add(threading.get_native_id())
        if not libc.unshare(CLONE_FILES):
            close_descriptors({connection.fileno()})
        while request := connection.recv(OPEN_REQUEST.size + MAX_PATH_BYTES):
            node_id, writes_back = OPEN_REQUEST.unpack_from(request)
            descriptor = -1
            try:
                descriptor = os.open(request[OPEN_REQUEST.size :], os.O_NOFOLLOW | os.O_NONBLOCK)
                if (is_found := os.fstat(descriptor).st_ino == node_id) and writes_back:
                    write_back_file(descriptor, waits_for_end=True)
                    os.fstatvfs(
                        descriptor
                    )  # Before Linux 6.16, the WRITEs are only queued. This follows them.
                socket.send_fds(
                    connection, [bytes([is_found])], [descriptor] * (is_found and not writes_back)
                )
            except OSError:
                connection.send(b"\0")
            if descriptor >= 0:
                with contextlib.suppress(OSError):  # The mount has been disconnected.
                    os.close(descriptor)

    def _maintain_files(self) -> None:
        """Sweep the page budget, and close idle files. Only this thread closes a descriptor."""
        request_short_time_slice()
        check_time = drop_time = time.monotonic() + self._idle_seconds
        while True:
            self.budget.sweep_event.wait(max(check_time - time.monotonic(), 0))
            self.budget.sweep_event.clear()
            closed_files = {}
            if (now := time.monotonic()) >= max(check_time, drop_time):
                self._drop_idle_pages()
                drop_time = now + DROP_INTERVAL_FACTOR * (time.monotonic() - now)
            if (is_idle_check := time.monotonic() >= check_time) or len(self._files) >= self._max_file_count:
                with self._lock:
                    closed_files = self._remove_files(is_idle_check)
                    if not self._files and not closed_files:
                        self._has_closing_thread = False
                        return
            self.budget.sweep_ranges({file.descriptor for file in closed_files.values()})
            for file in closed_files.values():
                if file.descriptor is not None:
                    with contextlib.suppress(OSError):  # The mount has been disconnected.
                        os.close(file.descriptor)
            if is_idle_check:
                check_time = time.monotonic() + self._idle_seconds

    def _drop_idle_pages(self) -> None:
        """No request reports a `munmap` or a process's exit while the file has another user."""
        for file in list(self._files.values()):
            if not file.is_used and file.descriptor is not None:
                drop_pages(file.descriptor, 0, 0)

    def _remove_files(self, is_idle_check: bool) -> dict[int, OpenFile]:
        """Remove the oldest files beyond half of the limit, or the idle ones that no process has open."""
        node_ids = list(self._files)[: -self._max_file_count // 2]
        if is_idle_check:
            idle_ids = [node_id for node_id, file in self._files.items() if not file.is_used]
            node_ids = [
                node_id
                for node_id in idle_ids
                if not (self.has_handle(node_id) and self.has_readers(node_id))
            ]
            for file in self._files.values():
                file.is_used = False
        return {node_id: self._files.pop(node_id) for node_id in node_ids}
