"""The main thread of the server of `pinch mount`: it decides when the mount ends (journal/mount-end.md)."""

import contextlib
import os
import select
import socket
import time
from typing import TYPE_CHECKING

import msgspec

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_descriptor_flags, read_descriptor_links
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES
from pinch.worker.mount.messages import Detach, Stop
from pinch.worker.mount.mountpoint import is_mounted
from pinch.worker.mount.processes import describe_processes
from pinch.worker.mount.server import SAVE_INTERVAL_SECONDS
from pinch.worker.mount.standalone.guard import MountGuard, is_standard_error_awaited

if TYPE_CHECKING:
    from pinch.worker.mount.standalone.server import StandaloneServer

READER_POLL_SECONDS = 0.1
DISCONNECT_POLL_SECONDS = 0.5  # The server's own readahead keeps a file open for up to 0.2 s.

OwnerMessage = Stop | Detach


class MountLifetime:
    def __init__(self, server: "StandaloneServer", owner: socket.socket, descriptor: int) -> None:
        """`descriptor` is that of /dev/fuse."""
        self._server = server
        self._point = server.point
        self._guard = MountGuard(server.point, descriptor)
        self._owner = owner
        self._poller = select.poll()
        self._poller.register(owner, select.POLLIN)
        self._connection_poller = select.poll()
        self._connection_poller.register(descriptor, select.POLLERR)
        self._has_owner = True
        self._is_in_background = False
        self._sender_pids: set[int] = set()  # They may be waiting for the stop, so it cannot wait for them.

    def serve(self) -> None:
        server = self._server
        server.readers.watch_changes(self._guard.update_readers)
        self._serve_writable()
        if not server.is_mounted() and (pids := self._list_readers()):
            print_notice(
                f"{self._point.directory} was unmounted while in use, so these processes may find its "
                f"files absent. Discard their results: {describe_processes(pids)}"
            )
        server.make_read_only(self._list_sender_paths())
        self._serve_remaining_readers()
        self._guard.stop()
        # After a foreign unmount, a new mount may have the directory and even the device number.
        if server.is_mounted() or not is_mounted(self._point.directory):
            self._point.remove()
        server.record_unmount()
        self._serve_open_files()
        if not self._has_owner or server.recovery.has_started_agent:
            server.recovery.release_agent()
        server.recovery.registration.end()

    def _serve_writable(self) -> None:
        """Return after a Detach, or once a stop or an unmount has no reader or writer left to wait for."""
        server, is_stopping, is_announced = self._server, False, False
        next_save_time = 0.0
        while not server.is_disconnected:
            message = self._receive_message(READER_POLL_SECONDS)
            if isinstance(message, Detach):
                return
            if isinstance(message, Stop):
                self._sender_pids.add(message.sender_pid)
            has_mount, pids = server.is_mounted(), self._list_readers()
            if is_stopping := is_stopping or message is not None or not self._has_owner or not has_mount:
                paths = server.list_writable_paths() - self._list_sender_paths()
                if not (paths or (pids and has_mount)):
                    return
                if not is_announced:
                    is_announced = True
                    self._announce_wait(pids if has_mount else [], paths)
            if time.monotonic() >= next_save_time:
                server.save_changes()
                next_save_time = time.monotonic() + SAVE_INTERVAL_SECONDS

    def _announce_wait(self, pids: list[int], paths: set[str]) -> None:
        if pids:
            text = f"{self._point.directory} stays mounted until these processes exit: "
            text += describe_processes(pids)
        else:
            text = f"the mount waits until no process has {min(paths)} open for writing"
        if self._has_owner:
            text += ". Press Ctrl-C or send SIGTERM to leave it read-only in the background"
        else:
            text += ". `pinch mount` was killed, so any writes will need `pinch output adopt`"
        print_notice(text)

    def _list_sender_paths(self) -> set[str]:
        """Return the files that a sender of Stop has open for writing, which it thereby declares finished."""
        return {
            link
            for pid in self._sender_pids
            for descriptor, link in read_descriptor_links(pid).items()
            if read_descriptor_flags(pid, descriptor) & os.O_ACCMODE
        }

    def _serve_remaining_readers(self) -> None:
        """Stay mounted while a reader runs, since it may open further paths."""
        server = self._server
        while server.is_mounted() and not server.readers.seal_if_empty(self._sender_pids):
            if not self._is_in_background:
                self._enter_background(
                    f"{self._point.directory} stays mounted, read-only, until these processes exit: "
                    f"{describe_processes(self._list_readers())}"
                )
            self._receive_message(READER_POLL_SECONDS)

    def _serve_open_files(self) -> None:
        """After the unmount, the kernel ends the connection once no process has a file or directory there."""
        recovery = self._server.recovery
        while not self._connection_poller.poll(DISCONNECT_POLL_SECONDS * 1000):
            if not self._is_in_background:
                self._enter_background(
                    f"{self._point.directory} is unmounted. The files and directories that are still open "
                    "there stay readable until they are closed"
                )
            had_owner = self._has_owner
            self._receive_message(0)
            if had_owner and not self._has_owner and not recovery.has_started_agent:
                recovery.release_agent()  # The owner has stopped it. This frees the cache's memory.

    def _enter_background(self, notice: str) -> None:
        """Let `pinch mount` finish and exit."""
        self._is_in_background = True
        self._server.recovery.registration.take_over()
        os.chdir("/")
        print_notice(notice)
        if is_standard_error_awaited():
            os.dup2(1, 2)  # Standard output is /dev/null.
        with contextlib.suppress(ConnectionError):
            self._owner.send(b"\0", socket.MSG_NOSIGNAL)

    def _list_readers(self) -> list[int]:
        return [pid for pid in self._server.readers.list_running() if pid not in self._sender_pids]

    def _receive_message(self, timeout_seconds: float) -> OwnerMessage | None:
        if not self._poller.poll(timeout_seconds * 1000):
            return None
        with contextlib.suppress(ConnectionError):
            if packet := self._owner.recv(MAX_MESSAGE_BYTES):
                message: OwnerMessage = msgspec.msgpack.decode(packet, type=OwnerMessage)
                return message
        self._has_owner = False
        self._poller.unregister(self._owner)
        return None
