"""The main thread of the mount server: it decides when the mount is removed (journal/mount-lifetime.md)."""

import contextlib
import errno
import gc
import os
import select
import socket
import time
from collections.abc import Callable

import msgspec

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_status
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES
from pinch.worker.mount.descendants import Descendants, is_run_member, kill_descendants
from pinch.worker.mount.guard import MountGuard, is_standard_error_a_pipe
from pinch.worker.mount.kernel import OperationError
from pinch.worker.mount.messages import Detach, Stop
from pinch.worker.mount.mountpoint import MountPoint, is_mounted
from pinch.worker.mount.path_locks import PathLocks
from pinch.worker.mount.processes import describe_processes, has_fatal_signal
from pinch.worker.mount.server import FuseServer

SAVE_INTERVAL_SECONDS = 1.0
AGENT_IDLE_SECONDS = 30
TAKEOVER_DELAY_SECONDS = 0.05
MAX_UNPRUNED_THREAD_COUNT = 256
MIN_POLL_SECONDS, READER_POLL_SECONDS = 0.002, 0.1


class MountLifetime:
    def __init__(
        self,
        server: FuseServer,
        owner: socket.socket,
        mount_point: MountPoint,
        guard: MountGuard,
        address: str,
        path_locks: PathLocks | None,
    ) -> None:
        """`path_locks` is None unless the mount is on a default path."""
        self._path_locks = path_locks
        self._server = server
        self._mount_point = mount_point
        self._guard = guard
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
        server.readers.watch_changes(self._guard.update_readers)
        next_save_time = 0.0
        while self._is_mounted():
            message = self._receive_message(READER_POLL_SECONDS)
            if isinstance(message, Stop):
                self._ignored_pids.add(message.sender_pid)
            is_stopping = is_stopping or message is not None or not self._has_owner
            pids = self._list_readers()
            if isinstance(message, Detach) or (is_stopping and not pids):
                break
            if is_stopping and not is_announced:
                is_announced = True
                advice = ". Press Ctrl-C or send SIGTERM to leave it read-only in the background"
                print_notice(
                    f"{self._mount_point.directory} stays mounted until these processes exit: "
                    f"{describe_processes(pids)}{advice if self._has_owner else ''}"
                )
            if time.monotonic() >= next_save_time:
                server.save_changes()
                next_save_time = time.monotonic() + SAVE_INTERVAL_SECONDS
        if not self._is_mounted() and (pids := self._list_readers()):
            print_notice(
                f"{self._mount_point.directory} was unmounted by force, so these processes may find its "
                f"files absent. Discard their results: {describe_processes(pids)}"
            )
        server.close()
        self._serve_remaining_processes([])

    def serve_run(self) -> bool:
        """Serve until the analysis and its descendants have exited. Return False after a foreign unmount."""
        server, message, launcher_pid = self._server, None, os.getppid()
        caller_pid = read_process_status(launcher_pid).parent_pid
        while message is None and self._has_owner and not server.is_unmounted:
            message = self._receive_message(SAVE_INTERVAL_SECONDS)
            server.save_changes()
            if message is None and len(server.readers.thread_ids) > MAX_UNPRUNED_THREAD_COUNT:
                server.readers.list_running()
        pids, is_needed, has_active_writers = [], False, False
        if isinstance(message, Detach):
            self._ignored_pids.add(message.caller_pid)
            if message.exit_status is not None and not server.reader.client.arena.failure_flag[0]:
                is_complete = server.wait_for_writers(message.pids, launcher_pid)
                has_active_writers = not is_complete and message.exit_status == 0
            pids = message.pids
            if server.reader.client.arena.failure_flag[0]:  # The launcher kills its descendants.
                is_needed = not all(map(server.other_runs.is_descendant, self._list_readers()))
            else:
                is_needed = bool(pids) or server.readers.has_running_member(self._ignored_pids)
        elif not self._has_owner:  # Their reads may fail, and no exit status could tell.
            kill_descendants(self._agent_address)
            self._ignored_pids.add(caller_pid)
            is_needed = not all(map(has_fatal_signal, self._list_readers()))
        was_mounted = self._is_mounted()
        is_needed = is_needed or not self._exclude_dependents()
        server.retries_failures = is_needed
        server.close(has_active_writers)
        if is_needed:
            if server.has_output:
                server.watch_opens(self._fail_dependents)
            self._serve_remaining_processes(pids)
        elif was_mounted:
            self._owner.close()  # It can finish the run while the unmount frees the mapped pages.
            self._remove_mount()
        return was_mounted

    def _serve_remaining_processes(self, orphan_pids: list[int]) -> None:
        """Serve read-only, beyond the owner's exit, while a reader or a descendant of the analysis runs."""
        descendants = Descendants(orphan_pids, self._agent_address)
        self._server.has_descendants = descendants.has_running_member

        def is_unused() -> bool:
            if descendants.has_running_member() or self._list_readers() or not self._exclude_dependents():
                return False
            if not (is_sealed := self._server.readers.seal_if_empty(self._ignored_pids)) and self._path_locks:
                self._path_locks.unlock_dependents(self._mount_point.directory)
            return is_sealed

        if self._is_mounted() and (orphan_pids or not is_unused()):
            # Helpers such as multiprocessing's resource tracker exit a few milliseconds after the analysis.
            deadline = time.monotonic() + TAKEOVER_DELAY_SECONDS
            while (is_used := not is_unused()) and time.monotonic() < deadline:
                time.sleep(MIN_POLL_SECONDS)
            if is_used:
                self._server.recovery.registration.take_over()
            self._detach_from_owner()
            self._serve_in_background(is_unused)
        # After a foreign unmount, a new mount may have the directory and even the device number.
        elif self._is_mounted() or not is_mounted(self._mount_point.directory):
            self._remove_mount()
        self._guard.stop()
        if not self._has_owner or self._server.recovery.has_started_agent:
            self._server.recovery.release_agent()
        self._server.recovery.registration.end()

    def _detach_from_owner(self) -> None:
        with contextlib.suppress(ConnectionError):  # The owner finishes meanwhile.
            self._owner.send(b"\0", socket.MSG_NOSIGNAL)
        os.chdir("/")
        self._server.readers.watch_changes(self._guard.update_readers)
        if pids := self._list_readers():
            print_notice(
                f"{self._mount_point.directory} stays mounted, read-only, until these processes exit: "
                f"{describe_processes(pids)}"
            )
        if is_standard_error_a_pipe():
            os.dup2(1, 2)  # Standard output is /dev/null.

    def _serve_in_background(self, is_unused: Callable[[], bool]) -> None:
        """Free the cache when the owner has finished, and whenever the mount has been without a reader."""
        server, poll_seconds = self._server, MIN_POLL_SECONDS
        release_time = time.monotonic() + AGENT_IDLE_SECONDS
        while self._is_mounted():
            if is_unused():
                self._remove_mount()
                return
            had_owner = self._has_owner or not server.recovery.is_allowed.is_set()
            self._receive_message(poll_seconds)
            has_dependents = self._path_locks and self._path_locks.has_dependents(self._mount_point.directory)
            max_poll_seconds = READER_POLL_SECONDS if has_dependents else SAVE_INTERVAL_SECONDS
            poll_seconds = min(1.2 * poll_seconds, max_poll_seconds)
            if server.readers.thread_ids or self._list_readers():
                release_time = time.monotonic() + AGENT_IDLE_SECONDS
            if not self._has_owner and (had_owner or time.monotonic() > release_time):
                release_time = time.monotonic() + AGENT_IDLE_SECONDS
                server.recovery.release_agent()
                server.recovery.is_allowed.set()
                gc.collect()  # The cache's memory is freed with its last mapping.

    def _fail_dependents(self, thread_id: int) -> None:
        """A reader from outside this ended run may work for any of them, and would get its changes."""
        locks, directory = self._path_locks, self._mount_point.directory
        if locks and locks.has_dependents(directory):
            self._server.threads.pass_lead()  # Reading `environ` can wait for a page fault on this mount.
            if not (
                is_run_member(thread_id, self._agent_address)
                or self._server.other_runs.fail_run_of_thread(thread_id)
            ):
                try:
                    locks.replace_token(directory)
                except OSError:
                    raise OperationError(errno.EIO) from None

    def _exclude_dependents(self) -> bool:
        """Return False while a concurrent run of the version may follow a stored path into the mount."""
        return not self._path_locks or self._path_locks.exclude_dependents(self._mount_point.directory)

    def _remove_mount(self) -> None:
        if self._path_locks:
            self._path_locks.set_serving(self._mount_point.directory, False)
        self._mount_point.remove()

    def _list_readers(self) -> list[int]:
        return [pid for pid in self._server.readers.list_running() if pid not in self._ignored_pids]

    def _is_mounted(self) -> bool:
        # The connection stays open while another mount namespace has a copy of the mount.
        return not self._server.is_unmounted and self._mount_point.is_mounted()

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
