"""One mount and its server process, as the launcher and `pinch mount` see them."""

import mmap
import os
import select
from typing import TYPE_CHECKING

from pinch.agent.record import print_notice
from pinch.errors import PinchError
from pinch.ipc.messages import Report
from pinch.launcher.children import Child
from pinch.model.protocol import Version
from pinch.mount.mountpoint import create_mount, is_mounted, remove_mount
from pinch.mount.output import OutputDirectory

if TYPE_CHECKING:
    from pinch.mount.server import FuseServer

BUFFERED_MOUNT_VARIABLE = "PINCH_BUFFERED_MOUNT"
MAX_FAILURE_BYTES = 16 << 10
SAVE_INTERVAL_MILLISECONDS = 1000


class Mount:
    """Create it, call `serve` once the version is known, and `close` before the agent finishes.

    Raises AdmissionError if this machine cannot mount, and UsageError if a directory is unusable.
    """

    def __init__(
        self,
        agent_address: str,
        mount_path: str | None = None,
        output_directory: str | None = None,
        is_standalone: bool = False,
    ) -> None:
        mount_path = None if mount_path is None else os.path.realpath(mount_path)
        self._agent_address = agent_address
        self._is_standalone = is_standalone
        self._output = OutputDirectory(output_directory, mount_path)
        self._keeps_directory = mount_path is not None and os.path.lexists(mount_path)
        self._write_failure = mmap.mmap(-1, MAX_FAILURE_BYTES)  # Shared with the server.
        self._exit_status: int | None = None
        self.directory, self._descriptor = create_mount(mount_path)
        try:
            self.server = Child(self._run_server, self._descriptor)
        finally:
            os.close(self._descriptor)

    def serve(self, version: Version) -> None:
        self._output.acquire(version)
        self.server.send(version.label.encode())

    def close(self) -> None:
        """Save what was written and unmount. Further calls do nothing."""
        if self._exit_status is None:
            self._exit_status = self.server.stop()
            if self._exit_status:
                remove_mount(self.directory, self._keeps_directory)
            self._output.release()

    def update_report(self, report: Report) -> None:
        """After `close`, fail the run if the server died or a write failed."""
        if self._exit_status:
            report.mark_unavailable(
                f"the mount server exited with status {self._exit_status}, so reads may have failed"
            )
        if self._output.has_state:
            report.output_directory = self._output.path.encode(errors="backslashreplace").decode()
        if (failure := self._write_failure[:].rstrip(b"\0")) and report.failure is None:
            report.status, report.exit_status = "failed", os.EX_IOERR
            report.failure = failure.decode(errors="replace")

    def _run_server(self, owner_descriptor: int) -> None:
        from pinch.mount.kernel import OperationError
        from pinch.mount.server import FuseServer

        # After a failure the mount stays, so that the analysis gets errors and not an empty directory.
        if label := os.read(owner_descriptor, select.PIPE_BUF).decode():
            try:
                server = FuseServer(
                    self._descriptor,
                    self._agent_address,
                    label,
                    self._output,
                    self._record_write_failure,
                    allows_direct_io=not os.environ.get(BUFFERED_MOUNT_VARIABLE),
                    is_interruptible=self._is_standalone,
                )
            except (PinchError, OperationError):  # The run has ended already, or its failure is recorded.
                os.close(self._descriptor)
                os.read(owner_descriptor, 1)
            else:
                server.start_thread()
                was_unmounted = self._wait_for_end(server, owner_descriptor)
                server.close()
                if was_unmounted and not self._is_standalone:  # The analysis may have found no files.
                    os._exit(os.EX_UNAVAILABLE)
        remove_mount(self.directory, self._keeps_directory)

    def _wait_for_end(self, server: "FuseServer", owner_descriptor: int) -> bool:
        """Return whether something else has unmounted the directory."""
        poller = select.poll()
        poller.register(owner_descriptor, select.POLLIN)
        while not poller.poll(SAVE_INTERVAL_MILLISECONDS):
            server.save_changes()
            # The connection stays open while another mount namespace has a copy of the mount.
            if server.is_unmounted or (self._is_standalone and not is_mounted(self.directory)):
                return True
        return not is_mounted(self.directory)

    def _record_write_failure(self, text: str) -> None:
        if not self._write_failure.tell():
            self._write_failure.write(text.encode(errors="backslashreplace")[:MAX_FAILURE_BYTES])
            if self._is_standalone:
                print_notice(text)
