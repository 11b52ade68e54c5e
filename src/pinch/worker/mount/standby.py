"""A concurrent run's server holds the connection of the version's path, and replaces its dead server."""

import contextlib
import os
import select
import stat
import subprocess
import sys
import threading
from collections.abc import Callable

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.model.manifest import File
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount import kernel
from pinch.worker.mount.attributes import ChangeFlags
from pinch.worker.mount.guard import is_standard_error_awaited
from pinch.worker.mount.messages import Succeed
from pinch.worker.mount.mountpoint import get_mount_device
from pinch.worker.mount.other_runs import report_failure
from pinch.worker.mount.overlay import Overlay
from pinch.worker.mount.shared_connection import ConnectionState, SharedConnection, receive_connection


class Standby:
    """While the run lasts, it holds the connection, or the run has failed."""

    def __init__(
        self,
        version_path: str,
        label: str,
        agent_address: str,
        settings: AgentSettings,
        is_run_active: Callable[[], bool],
        overlay: Overlay,
        socket_descriptor: int,
    ) -> None:
        """`socket_descriptor` is the result of `join_connection`. `overlay` is that of this run's mount."""
        self._path = version_path
        self._label = label
        self._agent_address = agent_address
        self._settings = settings
        self._is_run_active = is_run_active
        self._overlay = overlay
        self._socket_descriptor: int | None = socket_descriptor  # Until the connection is received.
        self._shared: SharedConnection | None = None
        self._flags = ChangeFlags()
        self._lock = threading.Lock()
        overlay.source_change_listeners.append(self._announce_change)
        poller = select.poll()
        poller.register(socket_descriptor, select.POLLIN)
        if poller.poll(0):  # Otherwise the path's server is suspended.
            self._receive_connection()

    def hold_connection(self) -> None:
        self._receive_connection()
        try:
            if self._shared is None:
                raise UnavailableError("its server was killed while it was not responding")
            if self._is_mounted(self._shared):  # Otherwise it is in another mount namespace.
                self._replace_servers(self._shared)
        except (PinchError, OSError) as error:
            self._fail_run(error)
        with self._lock:
            if self._shared:
                self._shared.close()
                self._shared = None

    def _receive_connection(self) -> None:
        descriptor, self._socket_descriptor = self._socket_descriptor, None
        if descriptor is not None and (shared := receive_connection(descriptor)):
            self._flags.map_flags(shared.state)
            self._shared = shared
            for file in list(self._overlay.changed_sources.values()):
                self._announce_change(file)

    def _announce_change(self, file: File) -> None:
        """Make the kernel pass each use of `file` under the version's path to its server."""
        if not self._shared:
            return
        self._flags.add(node_id := file.ordinal + 1)
        self._notify_kernel(kernel.pack_attribute_invalidation(node_id))
        directory, _, name = file.path.rpartition(b"/")
        if stat.S_ISDIR(file.entry.mode) and (parent := self._overlay.manifest.find_file(directory)):
            header = kernel.INVALIDATE_ENTRY_OUT.pack(parent.ordinal + 1, len(name), kernel.FUSE_EXPIRE_ONLY)
            self._notify_kernel(
                kernel.pack_notification(kernel.NOTIFY_INVALIDATE_ENTRY, header + name + b"\0")
            )

    def _notify_kernel(self, notification: bytes) -> None:
        with self._lock, contextlib.suppress(OSError):  # The kernel has not cached it.
            if self._shared:
                os.write(self._shared.connection, notification)

    def _is_mounted(self, shared: SharedConnection) -> bool:
        return get_mount_device(self._path) == ConnectionState(shared.state).device

    def _replace_servers(self, shared: SharedConnection) -> None:
        """Start a successor whenever there is no server, until the run has ended."""
        while True:
            lock = shared.acquire_server_lock()
            try:
                if not self._is_run_active():
                    return
                if shared.is_aborted() or not self._is_mounted(shared):
                    raise UnavailableError("it was unmounted")
                process = self._start_successor(shared, lock)
            finally:
                os.close(lock)
            if (status := process.wait()) > 0:
                raise UnavailableError(f"its new server exited with status {status}")

    def _start_successor(self, shared: SharedConnection, lock: int) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", "pinch.worker.mount.successor"],
            stdin=subprocess.PIPE,
            stderr=subprocess.DEVNULL if is_standard_error_awaited() else None,
            pass_fds=[*shared, lock],
            start_new_session=True,
        )
        message = Succeed(
            self._label, os.fsencode(self._path), self._agent_address, self._settings, list(shared), lock
        )
        assert process.stdin is not None
        with contextlib.suppress(BrokenPipeError), process.stdin:
            process.stdin.write(msgspec.msgpack.encode(message))
        return process

    def _fail_run(self, cause: Exception) -> None:
        error = UnavailableError(
            f"cannot keep {self._path} readable, where the analysis may follow a stored path: {cause}. "
            "Repeat this run"
        )
        if self._is_run_active():
            report_failure(self._agent_address, error)
