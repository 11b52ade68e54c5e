"""The launcher's helper processes. Forking shares the launcher's memory and saves an interpreter start."""

import contextlib
import os
import select
import traceback
from collections.abc import Callable

from pinch.agent.settings import AgentSettings
from pinch.agent.signals import ignore_job_signals
from pinch.errors import PinchError
from pinch.ipc.messages import create_listener

BUFFERED_MOUNT_VARIABLE = "PINCH_BUFFERED_MOUNT"


class Child:
    """A process in its own session, so that it outlives a killed job and cleans up.

    `main` gets a descriptor that reaches its end when the launcher calls `stop` or dies.
    """

    def __init__(self, main: Callable[[int], None], kept_descriptor: int) -> None:
        owner_descriptor, self._pipe = os.pipe()
        self.pid = os.fork()
        if self.pid:
            os.close(owner_descriptor)
            return
        exit_status = os.EX_SOFTWARE
        try:
            os.setsid()
            ignore_job_signals()
            null_descriptor = os.open(os.devnull, os.O_RDWR)
            for descriptor in (0, 1):
                os.dup2(null_descriptor, descriptor)
            low, high = sorted((owner_descriptor, kept_descriptor))
            for start, stop in ((3, low), (low + 1, high), (high + 1, os.sysconf("SC_OPEN_MAX"))):
                os.closerange(start, stop)
            main(owner_descriptor)
            exit_status = 0
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(exit_status)

    def send(self, data: bytes) -> None:
        with contextlib.suppress(BrokenPipeError):  # `stop` returns the status of a child that has died.
            os.write(self._pipe, data)

    def stop(self) -> int:
        """Return the exit status."""
        os.close(self._pipe)
        return os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])


def start_agent(settings: AgentSettings) -> tuple[Child, str]:
    """Return the agent's process and address."""

    def main(owner_descriptor: int) -> None:
        from pinch.agent.process import run_agent

        run_agent(settings, listener, owner_descriptor)

    listener, address = create_listener()
    with listener:
        return Child(main, listener.fileno()), address


def start_mount(agent_address: str) -> tuple[Child, str]:
    """Return the mount server's process and the mount point. It serves the version that it is then sent."""
    from pinch.mount.mountpoint import create_mount, remove_mount

    def main(owner_descriptor: int) -> None:
        from pinch.mount.server import FuseServer

        # After a failure the mount stays, so that the analysis gets errors and not an empty directory.
        if label := os.read(owner_descriptor, select.PIPE_BUF).decode():
            allows_direct_io = not os.environ.get(BUFFERED_MOUNT_VARIABLE)
            try:
                FuseServer(descriptor, agent_address, label, allows_direct_io).start_thread()
            except PinchError:  # The run has ended already, or failed, which its record tells.
                os.close(descriptor)
            os.read(owner_descriptor, 1)
        remove_mount(directory)

    directory, descriptor = create_mount()
    try:
        return Child(main, descriptor), directory
    finally:
        os.close(descriptor)
