"""A concurrent run's server holds the connection of the version's path, and replaces its dead server."""

import contextlib
import os
import subprocess
import sys
from collections.abc import Callable

import msgspec

from pinch.common.errors import PinchError, UnavailableError
from pinch.worker.ipc.messages import Done, Failure, ReportFailure
from pinch.worker.ipc.settings import AgentSettings
from pinch.worker.mount.guard import is_standard_error_a_pipe
from pinch.worker.mount.messages import Succeed
from pinch.worker.mount.mountpoint import get_mount_device
from pinch.worker.mount.other_runs import connect_agent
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
    ) -> None:
        self._path = version_path
        self._label = label
        self._agent_address = agent_address
        self._settings = settings
        self._is_run_active = is_run_active

    def hold_connection(self, socket_descriptor: int) -> None:
        """`socket_descriptor` is the result of `join_connection`."""
        shared = receive_connection(socket_descriptor)
        try:
            if shared is None:
                raise UnavailableError("its server was killed while it was not responding")
            if self._is_mounted(shared):  # Otherwise it is in another mount namespace.
                self._replace_servers(shared)
        except (PinchError, OSError) as error:
            self._fail_run(error)
        if shared:
            shared.close()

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
