"""Kills the descendants of a killed launcher that has no mount server to do it."""

import contextlib
import os

from pinch.common.system.child import Child


def start_watchdog(agent_address: str) -> Child:
    """Send the result one byte when the run ends. The process is no child, so `stop` must not be called."""

    def main(owner_descriptor: int) -> None:
        if not os.fork():
            os.dup2(1, 2)  # A caller may wait for the end of that pipe. Standard output is /dev/null.
            if not os.read(owner_descriptor, 1):
                from pinch.worker.mount.descendants import kill_descendants

                kill_descendants(agent_address)

    watchdog = Child(main)
    with contextlib.suppress(ChildProcessError):  # An ignored SIGCHLD discards the exit status.
        os.waitpid(watchdog.pid, 0)
    return watchdog
