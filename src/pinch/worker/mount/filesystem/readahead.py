"""Fills the kernel's page cache around a page fault (journal/mount.md).

The server opens the file through its own mount and calls posix_fadvise, upon which the kernel requests the
pages that it lacks. Unlike FUSE_NOTIFY_STORE, that never replaces a page and never waits for a page's lock.
"""

import contextlib
import os
import socket
import threading
import time
from dataclasses import dataclass

from pinch.common.system.threads import try_start_thread
from pinch.worker.mount.fuse.threads import LeaderPool
from pinch.worker.mount.mountpoint import libc

CLONE_FILES = 0x400
MAX_ADVICE_BYTES = 128 << 10  # The kernel ignores the rest of a longer range.
IDLE_SECONDS = 0.1  # An open file makes `fusermount3 -u` fail, so it is closed soon after its last use.
MAX_PATH_BYTES = 4096


@dataclass(slots=True)
class OpenFile:
    descriptor: int | None  # None if the file has no usable path.
    is_used: bool = True  # Since the last search for idle files.


class Readahead:
    def __init__(self, directory: str, threads: LeaderPool) -> None:
        self._directory = os.fsencode(directory)
        self.is_enabled = True  # After an unmount, the directory may have another mount.
        self._threads = threads
        self._files: dict[int, OpenFile] = {}
        self._lock = threading.Lock()
        self._advice_lock = threading.Lock()
        self._opener: socket.socket | None = None

    def request_pages(self, node_id: int, path: bytes, start: int, end: int) -> None:
        """Make the kernel request the absent pages of a range, if the file can be opened."""
        if self.is_enabled and (file := self._files.get(node_id) or self._add_file(node_id, path)):
            file.is_used = True
            self._threads.run_watched(lambda: self._advise_kernel(file, start, end))

    def _advise_kernel(self, file: OpenFile, start: int, end: int) -> None:
        """This blocks while the kernel's queue of background requests is full.

        The caller's own request may be in that queue, so only one thread at a time may wait for it.
        """
        if self._advice_lock.acquire(blocking=False):
            for offset in range(start, end, MAX_ADVICE_BYTES):
                if (descriptor := file.descriptor) is not None:
                    length = min(end - offset, MAX_ADVICE_BYTES)
                    with contextlib.suppress(OSError):  # The descriptor has just been closed.
                        os.posix_fadvise(descriptor, offset, length, os.POSIX_FADV_WILLNEED)
            self._advice_lock.release()

    def _add_file(self, node_id: int, path: bytes) -> OpenFile | None:
        """Return None during another thread's call: if all threads waited, none would answer its OPEN."""
        if not self._lock.acquire(blocking=False):
            return None
        try:
            self._threads.pass_lead()
            if self._threads.thread_count < 2 or not (
                self._files or try_start_thread(self._close_idle_files)
            ):
                return None
            if node_id not in self._files:
                self._files[node_id] = OpenFile(self._open_path(b"%b/%b" % (self._directory, path)))
            return self._files[node_id]
        finally:
            self._lock.release()

    def _open_path(self, path: bytes) -> int | None:
        if self._opener is None:
            opener, connection = socket.socketpair(type=socket.SOCK_SEQPACKET)
            if not try_start_thread(lambda: self._serve_opens(connection)):
                return None
            self._opener = opener
        self._opener.send(path[:MAX_PATH_BYTES])
        descriptors = socket.recv_fds(self._opener, 1, 1)[1]
        return descriptors[0] if descriptors else None

    def _serve_opens(self, connection: socket.socket) -> None:
        """Open paths in a thread with its own, nearly empty descriptor table.

        Otherwise a server killed meanwhile would keep /dev/fuse open, and wait forever for its own reply.
        """
        self._threads.thread_ids.add(threading.get_native_id())
        if not libc.unshare(CLONE_FILES):
            os.closerange(0, connection.fileno())
            os.closerange(connection.fileno() + 1, os.sysconf("SC_OPEN_MAX"))
        while path := connection.recv(MAX_PATH_BYTES):
            try:
                descriptor = os.open(path, os.O_RDONLY | os.O_NOFOLLOW | os.O_NONBLOCK)
            except OSError:
                connection.send(b"\0")
            else:
                socket.send_fds(connection, [b"\0"], [descriptor])
                os.close(descriptor)

    def _close_idle_files(self) -> None:
        while True:
            time.sleep(IDLE_SECONDS)
            with self._lock:
                for node_id, file in list(self._files.items()):
                    if not file.is_used:
                        descriptor, file.descriptor = self._files.pop(node_id).descriptor, None
                        if descriptor is not None:
                            os.close(descriptor)
                    file.is_used = False
                if not self._files:
                    return
