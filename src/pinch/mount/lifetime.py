"""The main thread of the mount server: it decides when the mount is removed (journal/mount-lifetime.md)."""

import contextlib
import gc
import os
import select
import socket
import stat
import time

import msgspec

from pinch.agent.record import print_notice
from pinch.ipc.messages import AGENT_ADDRESS_VARIABLE, MAX_MESSAGE_BYTES
from pinch.mount.messages import Detach, Stop
from pinch.mount.mountpoint import get_mount_device, remove_mount
from pinch.mount.processes import ProcessSet, describe_processes, find_processes
from pinch.mount.server import FuseServer

SAVE_INTERVAL_SECONDS = 1.0
AGENT_IDLE_SECONDS = 30
MIN_POLL_SECONDS, STOP_POLL_SECONDS = 0.002, 0.1


class MountLifetime:
    def __init__(
        self, server: FuseServer, owner: socket.socket, directory: str, keeps_directory: bool, address: str
    ) -> None:
        self._server = server
        self._directory = directory
        self._keeps_directory = keeps_directory
        self._device = get_mount_device(directory)
        self._agent_address = address
        self._owner = owner
        self._poller = select.poll()
        self._poller.register(owner, select.POLLIN)
        self._has_owner = True
        self._ignored_pids: set[int] = set()

    def serve_standalone(self) -> None:
        """Serve until a stop is requested and the readers have exited."""
        server, is_stopping, is_announced = self._server, False, False
        server.recovery.is_allowed.set()
        while self._is_mounted():
            message = self._receive_message(STOP_POLL_SECONDS if is_stopping else SAVE_INTERVAL_SECONDS)
            if isinstance(message, Stop):
                self._ignored_pids.add(message.sender_pid)
            is_stopping = is_stopping or message is not None or not self._has_owner
            if is_stopping and not self._list_readers():
                server.readers.add_forks(self._ignored_pids)
            pids = self._list_readers()
            if isinstance(message, Detach) or (is_stopping and not pids):
                break
            if is_stopping and not is_announced:
                is_announced = True
                print_notice(
                    f"{self._directory} stays mounted until these processes exit: {describe_processes(pids)}"
                    + self._has_owner
                    * ". Press Ctrl-C or send SIGTERM to leave it read-only in the background"
                )
            if not self._has_owner:
                server.lock_output_directory()
            server.save_changes()
        server.close()
        self._serve_remaining_processes([])

    def serve_run(self) -> bool:
        """Serve until the analysis and its descendants have exited. Return False after a foreign unmount."""
        server, message = self._server, None
        while message is None and self._has_owner and not server.is_unmounted:
            message = self._receive_message(SAVE_INTERVAL_SECONDS)
            server.save_changes()
        was_mounted = self._is_mounted()
        pids = message.pids if isinstance(message, Detach) else []
        server.retries_failures = bool(pids) and not server.reader.client.arena.failure_flag[0]
        server.close()
        if server.retries_failures:
            self._serve_remaining_processes(pids)
        elif was_mounted:
            remove_mount(self._directory, self._keeps_directory)
        return was_mounted

    def _serve_remaining_processes(self, descendant_pids: list[int]) -> None:
        """Serve read-only, beyond the owner's exit, while a reader or a descendant of the analysis runs."""
        server, descendants = self._server, ProcessSet()
        for pid in descendant_pids:
            descendants.add_thread(pid)
        is_detached, poll_seconds = False, MIN_POLL_SECONDS
        finds_forks = not descendant_pids  # A run's forks are among its descendants.
        last_use_time = time.monotonic()
        while self._is_mounted():
            if descendant_pids and not descendants.list_running():  # They may have forked before exiting.
                descendant_pids = find_processes(AGENT_ADDRESS_VARIABLE, self._agent_address)
                for pid in descendant_pids:
                    descendants.add_thread(pid)
            if finds_forks and is_detached and not self._list_readers():
                server.readers.add_forks(self._ignored_pids)
            if not descendant_pids and server.readers.seal_if_empty(self._ignored_pids):
                remove_mount(self._directory, self._keeps_directory)
                break
            if not is_detached:
                is_detached = True
                self._detach_from_owner()
            had_owner = self._has_owner
            self._receive_message(poll_seconds)
            poll_seconds = min(1.2 * poll_seconds, SAVE_INTERVAL_SECONDS)
            if server.readers.thread_ids or self._list_readers():
                last_use_time = time.monotonic()
            if not self._has_owner and (had_owner or time.monotonic() > last_use_time + AGENT_IDLE_SECONDS):
                last_use_time = time.monotonic()
                server.recovery.release_agent()
                server.recovery.is_allowed.set()
                gc.collect()  # The cache's memory is freed with its last mapping.
        else:
            if get_mount_device(self._directory) is None and not is_detached:
                remove_mount(self._directory, self._keeps_directory)
        if not self._has_owner or server.recovery.has_started_agent:
            server.recovery.release_agent()

    def _detach_from_owner(self) -> None:
        if pids := self._list_readers():
            print_notice(
                f"{self._directory} stays mounted, read-only, until these processes exit: "
                f"{describe_processes(pids)}"
            )
        # The owner's caller may be waiting for the end of this stream.
        if stat.S_IFMT(os.fstat(2).st_mode) in (stat.S_IFIFO, stat.S_IFSOCK):
            os.dup2(1, 2)  # Standard output is /dev/null.
        os.chdir("/")
        with contextlib.suppress(ConnectionError):
            self._owner.send(b"\0", socket.MSG_NOSIGNAL)

    def _list_readers(self) -> list[int]:
        return [pid for pid in self._server.readers.list_running() if pid not in self._ignored_pids]

    def _is_mounted(self) -> bool:
        # The connection stays open while another mount namespace has a copy of the mount.
        device = get_mount_device(self._directory)
        return not self._server.is_unmounted and device is not None and device == self._device

    def _receive_message(self, timeout_seconds: float) -> Stop | Detach | None:
        if not self._poller.poll(timeout_seconds * 1000):
            return None
        with contextlib.suppress(ConnectionError):
            if packet := self._owner.recv(MAX_MESSAGE_BYTES):
                message: Stop | Detach = msgspec.msgpack.decode(packet, type=Stop | Detach)
                return message
        self._has_owner = False
        self._poller.unregister(self._owner)
        return None
