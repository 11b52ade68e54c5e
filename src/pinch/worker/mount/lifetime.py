"""The main thread of the mount server: it decides when the mount is removed (journal/mount-lifetime.md)."""

import contextlib
import gc
import os
import select
import socket
import time
from collections.abc import Callable

import msgspec

from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import (
    read_descriptor_device,
    read_descriptor_flags,
    read_descriptor_links,
    read_process_status,
)
from pinch.worker.ipc.messages import MAX_MESSAGE_BYTES
from pinch.worker.mount.deadlocks import DeadlockDetector
from pinch.worker.mount.descendants import Descendants, kill_descendants
from pinch.worker.mount.guard import MountGuard, is_standard_error_awaited
from pinch.worker.mount.messages import Accept, Detach, Reject, Stop
from pinch.worker.mount.mountpoint import MountPoint, get_mount_device, is_mounted
from pinch.worker.mount.processes import ProcessTable, describe_processes, has_fatal_signal, iterate_pids
from pinch.worker.mount.served_path import ServedPath
from pinch.worker.mount.server import FuseServer

SAVE_INTERVAL_SECONDS = 1.0
AGENT_IDLE_SECONDS = 30
TAKEOVER_DELAY_SECONDS = 0.05
DRAIN_TIMEOUT_SECONDS = 0.25  # For other runs' lookups that have entered a temporary path before its unmount.
MAX_UNPRUNED_THREAD_COUNT = 256
MIN_POLL_SECONDS, READER_POLL_SECONDS = 0.002, 0.1

OwnerMessage = Stop | Detach | Accept | Reject


class MountLifetime:
    def __init__(
        self,
        server: FuseServer,
        owner: socket.socket,
        mount_point: MountPoint,
        guard: MountGuard,
        address: str,
        served_path: ServedPath | None,
    ) -> None:
        """`served_path` is None unless the mount is on a default path."""
        self._served_path = served_path
        self._is_replaced = False  # Another mount has the path.
        self._is_drained = False
        self._server = server
        self._mount_point = mount_point
        self._guard = guard
        self._agent_address = address
        self._owner = owner
        self._poller = select.poll()
        self._poller.register(owner, select.POLLIN)
        self._has_owner = True
        self._is_successor = False
        self._ignored_pids: set[int] = set()
        self._ignored_links: set[str] = set()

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
            if not is_stopping and (is_stopping := message is not None or not self._has_owner):
                self._add_file_holders()
            if not (pids := self._list_readers()) and is_stopping:
                self._add_file_holders()  # The last reader may have passed a file on.
                pids = self._list_readers()
            self._guard.update_links()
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
        # Tree walks and `realpath` do not follow the fallback links of a lazy unmount.
        if not self._is_mounted() and (pids := self._list_readers()):
            print_notice(
                f"{self._mount_point.directory} was unmounted while in use, so these processes may find its "
                f"files absent. Discard their results: {describe_processes(pids)}"
            )
        server.close()
        self._serve_remaining_processes([], time.monotonic())

    def _add_file_holders(self) -> None:
        """A process that has inherited a file has sent no request that would make it a reader.

        The inheritable and the writable files of the stop's sender do not count. Its children have them
        without using them, like the `sleep` of a script that polls for the mount's exit.
        """
        prefix = f"{self._mount_point.directory}/"
        self._ignored_links |= {
            link
            for pid in self._ignored_pids
            for descriptor, link in read_descriptor_links(pid).items()
            if read_descriptor_flags(pid, descriptor) & (os.O_CLOEXEC | os.O_ACCMODE) != os.O_CLOEXEC
        }
        for pid in set(iterate_pids()) - {os.getpid()}:
            if any(
                link.startswith(prefix)
                and link not in self._ignored_links
                # A deleted local file, or a file in another mount namespace, can have such a path too.
                and read_descriptor_device(pid, descriptor) in (None, self._mount_point.device)
                for descriptor, link in read_descriptor_links(pid).items()
            ):
                self._server.readers.add_thread(pid)

    def serve_run(self) -> bool:
        """Serve until the analysis and its descendants have exited. Return False after a foreign unmount."""
        server, message, launcher_pid = self._server, None, os.getppid()
        caller_pid = read_process_status(launcher_pid).parent_pid
        deadlocks = DeadlockDetector(server.threads)
        while message is None and self._has_owner and not server.is_unmounted:
            message = self._receive_message(SAVE_INTERVAL_SECONDS)
            server.save_changes()
            if server.foreign_readers:
                server.foreign_readers.release_idle_readers()
            if message is None:
                self._end_failed_runs()
                deadlocks.check_threads()
            if message is None and len(server.readers.thread_ids) > MAX_UNPRUNED_THREAD_COUNT:
                server.readers.list_running()
        pids, is_needed, has_active_writers, exit_time = [], False, False, time.monotonic()
        if isinstance(message, Detach):
            exit_time = message.exit_time
            self._ignored_pids.add(message.caller_pid)
            if message.exit_status is not None and not server.reader.client.arena.failure_flag[0]:
                is_writing, consumer_pids = server.wait_for_writers(message.pids, launcher_pid)
                has_active_writers = is_writing and message.exit_status == 0
                if consumer_pids and not has_active_writers:
                    server.late_writes.reserve_output(consumer_pids)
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
        server.list_root_names()  # It remembers them, for use without an agent.
        # A concurrent run may open its first file under a temporary path at any time until the unmount.
        is_needed = is_needed or bool(self._served_path and self._served_path.is_temporary_path)
        is_needed = is_needed or not self._exclude_dependents()
        server.retries_failures = is_needed
        server.late_writes.listen_for_failures()
        server.close(has_active_writers)
        if is_needed:
            self._serve_remaining_processes(pids, exit_time)
        elif was_mounted:
            self._owner.close()  # It can finish the run while the unmount frees the mapped pages.
            self._remove_mount()
        return was_mounted

    def serve_as_successor(self) -> None:
        """Serve until the path has no dependent and no reader."""
        self._is_successor = True
        self._serve_remaining_processes([], time.monotonic())

    def _serve_remaining_processes(self, orphan_pids: list[int], exit_time: float) -> None:
        """Serve beyond the owner's exit, while a reader or a descendant of the analysis runs."""
        descendants = Descendants(orphan_pids, self._agent_address)
        self._server.has_descendants = descendants.has_running_member

        def is_unused() -> bool:
            if descendants.has_running_member() or self._list_readers() or not self._exclude_dependents():
                return False
            if (
                not (is_sealed := self._server.readers.seal_if_empty(self._ignored_pids))
                and self._served_path
            ):
                self._served_path.admit_dependents()
            return is_sealed

        if self._is_reachable() and (orphan_pids or not is_unused()):
            # Helpers such as multiprocessing's resource tracker exit a few milliseconds after the analysis.
            deadline = exit_time + TAKEOVER_DELAY_SECONDS
            while (is_used := not is_unused()) and time.monotonic() < deadline:
                time.sleep(MIN_POLL_SECONDS)
            # A concurrent run has its own registration, and a batch system may kill this process.
            if is_used and (
                descendants.has_running_member()
                or not all(self._server.other_runs.find_source(pid).directory for pid in self._list_readers())
            ):
                self._server.recovery.registration.take_over()
            self._detach_from_owner()
            self._serve_in_background(is_unused)
        self._server.late_writes.release_output(is_final=True)
        self._guard.release_mount()
        # After a foreign unmount, a new mount may have the directory and even the device number.
        if self._is_mounted() or not is_mounted(self._mount_point.directory):
            self._remove_mount()
        self._guard.stop()
        if not self._has_owner or self._server.recovery.has_started_agent:
            self._server.recovery.release_agent()
        self._server.recovery.registration.end()

    def _detach_from_owner(self) -> None:
        with contextlib.suppress(ConnectionError):  # The owner finishes meanwhile.
            self._owner.send(b"\0", socket.MSG_NOSIGNAL)
        os.chdir("/")
        self._server.readers.watch_changes(self._update_readers)
        if not self._is_successor and (pids := self._list_readers()):
            mode = ", read-only," if self._server.overlay.output.is_standalone else ""
            print_notice(
                f"{self._mount_point.directory} stays mounted{mode} until these processes exit: "
                f"{describe_processes(pids)}"
            )
        if is_standard_error_awaited():
            os.dup2(1, 2)  # Standard output is /dev/null.

    def _update_readers(self, readers: ProcessTable) -> None:
        self._guard.update_readers(readers)
        if self._served_path:
            self._served_path.save_readers(
                {pid: entry for pid, entry in readers.items() if pid not in self._ignored_pids}
            )

    def _serve_in_background(self, is_unused: Callable[[], bool]) -> None:
        """Free the cache when the owner has finished, and whenever the mount has been without a reader."""
        server, poll_seconds = self._server, MIN_POLL_SECONDS
        release_time = time.monotonic() + AGENT_IDLE_SECONDS
        while self._follow_mount_table() and not is_unused():
            had_owner = self._has_owner or not server.recovery.is_allowed.is_set()
            message = self._receive_message(poll_seconds)
            poll_seconds = min(1.2 * poll_seconds, READER_POLL_SECONDS)
            if server.readers.thread_ids or self._list_readers():
                release_time = time.monotonic() + AGENT_IDLE_SECONDS
            if isinstance(message, Accept | Reject) or not self._has_owner:
                server.late_writes.record_decision(isinstance(message, Accept))
            if not self._has_owner and (had_owner or time.monotonic() > release_time):
                release_time = time.monotonic() + AGENT_IDLE_SECONDS
                server.recovery.release_agent()
                server.recovery.is_allowed.set()
                gc.collect()  # The cache's memory is freed with its last mapping.
            if server.late_writes.is_resumed:
                server.save_changes()
            server.late_writes.release_output()
            self._end_failed_runs()
            if server.foreign_readers:
                server.foreign_readers.release_idle_readers()
                if (
                    server.foreign_readers.has_shared_changes
                    and not self._has_owner  # Writeback waits for its decision.
                    and self._served_path
                    and self._served_path.has_dependents()
                ):
                    server.invalidate_open_files()  # The server must see a read through a kept mapping.

    def _end_failed_runs(self) -> None:
        for address in self._server.list_runs_with_lost_reader():
            if address == self._agent_address:
                print_notice("the failed run is ended: a failed page fault has killed one of its processes")
            kill_descendants(address)

    def _follow_mount_table(self) -> bool:
        """Return False once no process can reach the mount. A replaced one has only its open files."""
        if not self._is_replaced:
            if get_mount_device(self._mount_point.directory) in (None, self._mount_point.device):
                self._guard.update_links()
                return self._is_reachable()
            self._is_replaced = True
            if self._served_path:
                self._served_path.release_path()
            self._guard.release_mount()
        return not self._server.is_unmounted

    def _exclude_dependents(self) -> bool:
        return not self._served_path or self._served_path.exclude_dependents()

    def _remove_mount(self) -> None:
        if self._served_path:
            if self._served_path.remove_mount(self._mount_point, self._server.list_root_names()):
                self._drain_mount()
        else:
            self._mount_point.remove()

    def _drain_mount(self) -> None:
        """Serve a redirected temporary path until the concurrent runs have closed their files in it."""
        server, deadline = self._server, time.monotonic() + DRAIN_TIMEOUT_SECONDS
        while not server.is_unmounted and time.monotonic() < deadline:
            time.sleep(MIN_POLL_SECONDS)
        if not server.is_unmounted and self._has_foreign_files():
            self._is_replaced = True
            self._detach_from_owner()
            self._serve_in_background(lambda: not self._has_foreign_files())
        self._is_drained = True

    def has_abandoned_files(self) -> bool:
        """Whether this process's exit may fail a concurrent run's reads of a file that it has open.

        The last close in a detached mount ends the connection, so the server may get no RELEASE for it.
        """
        return not self._is_drained and self._has_foreign_files()

    def _has_foreign_files(self) -> bool:
        return bool(self._server.foreign_readers and self._server.foreign_readers.has_open_files)

    def _is_reachable(self) -> bool:
        return self._is_mounted() or (self._guard.links.is_complete and not self._server.is_unmounted)

    def _list_readers(self) -> list[int]:
        return [pid for pid in self._server.readers.list_running() if pid not in self._ignored_pids]

    def _is_mounted(self) -> bool:
        # The connection stays open while another mount namespace has a copy of the mount.
        return not self._server.is_unmounted and self._mount_point.is_mounted()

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
