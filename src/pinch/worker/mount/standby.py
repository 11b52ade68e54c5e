"""A concurrent run's server holds the connection of the version's path, and replaces its dead server."""

import contextlib
import os
import select
import subprocess
import sys
import threading
from collections.abc import Callable

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount import kernel
from pinch.worker.mount.attributes import ChangeFlags
from pinch.worker.mount.guard import is_standard_error_a_pipe
from pinch.worker.mount.messages import Succeed
from pinch.worker.mount.mountpoint import get_mount_device
from pinch.worker.mount.other_runs import connect_agent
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
        overlay.source_change_listeners.append(lambda file: self._announce_change(file.ordinal))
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
            for ordinal in list(self._overlay.changed_ordinals):
                self._announce_change(ordinal)

    def _announce_change(self, ordinal: int) -> None:
        """Make the kernel pass each `stat` of that entry under the version's path to its server."""
        with self._lock, contextlib.suppress(OSError):  # The kernel has no such inode.
            if self._shared:
                self._flags.add(ordinal + 1)
                arguments = kernel.INVALIDATE_INODE_OUT.pack(ordinal + 1, -1, 0)  # Only its attributes.
                length = kernel.OUT_HEADER.size + len(arguments)
                header = kernel.OUT_HEADER.pack(length, kernel.NOTIFY_INVALIDATE_INODE, 0)
                os.write(self._shared.connection, header + arguments)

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
            stderr=subprocess.DEVNULL if is_standard_error_a_pipe() else None,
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
        with contextlib.suppress(PinchError):  # The run has ended, or has lost its agent.
            if self._is_run_active():
                connect_agent(self._agent_address).call(ReportFailure(Failure.from_error(error)), Done)
