"""A forked helper process. Forking shares the parent's memory and saves an interpreter start."""

import contextlib
import gc
import os
import socket
import sys
from collections.abc import Callable

from pinch.common.errors import AdmissionError
from pinch.common.system.linux import close_descriptors
from pinch.common.system.signals import ignore_job_signals
from pinch.common.system.threads import reduce_thread_address_space

PROCESS_LIMIT_MESSAGE = "cannot start a process: raise `ulimit -u`, or the limit on the processes of this job"


def reserve_standard_descriptors() -> None:
    """A standard stream that is closed must not lend its number to another file or socket."""
    while (null_descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        pass
    os.close(null_descriptor)


class Child:
    """A process in its own session, so that it outlives a killed job and cleans up.

    `main` gets a descriptor that reaches its end when the parent calls `stop` or dies.
    """

    def __init__(self, main: Callable[[int], None], *kept_descriptors: int) -> None:
        reserve_standard_descriptors()
        null_descriptor = os.open(os.devnull, os.O_RDWR)
        child_end, self.connection = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.connection.settimeout(None)
        child_end.settimeout(None)
        gc.freeze()  # A collection would copy every shared page.
        try:
            self.pid = os.fork()
        except BlockingIOError:
            raise AdmissionError(PROCESS_LIMIT_MESSAGE) from None
        if self.pid:
            child_end.close()
            os.close(null_descriptor)
            return
        exit_status = os.EX_SOFTWARE
        try:
            os.setsid()
            ignore_job_signals()
            reduce_thread_address_space()
            owner_descriptor = child_end.detach()
            for descriptor in (0, 1):
                os.dup2(null_descriptor, descriptor)
            close_descriptors({0, 1, 2, owner_descriptor, *kept_descriptors})
            main(owner_descriptor)
            exit_status = 0
        except BaseException:
            sys.excepthook(*sys.exc_info())
        finally:
            os._exit(exit_status)

    def send(self, data: bytes) -> None:
        with contextlib.suppress(ConnectionError):  # `stop` returns the status of a child that has died.
            self.connection.send(data)

    def stop(self) -> int:
        """Return the exit status."""
        self.connection.close()
        return os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
