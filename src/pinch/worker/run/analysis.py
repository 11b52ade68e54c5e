"""Runs the analysis as it is, with the launcher's standard streams, and passes signals on to it."""

import contextlib
import ctypes
import errno
import functools
import os
import signal
import subprocess
from collections.abc import Callable

from pinch.common.errors import AdmissionError, PinchError
from pinch.common.system.child import PROCESS_LIMIT_MESSAGE
from pinch.common.system.procfs import read_process_file
from pinch.common.system.signals import JOB_SIGNALS
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE
from pinch.worker.ipc.run_marker import set_run_marker

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
SI_KERNEL = 0x80


class CommandError(PinchError):
    exit_status = 127


def get_original_environment() -> dict[str, str]:
    """Return `os.environ` without the LC_CTYPE that Python sets at its start in the C locale (PEP 538)."""
    environment = dict(os.environ)
    if entries := read_process_file(os.getpid(), "environ"):
        environment.pop("LC_CTYPE", None)
        for entry in entries.split(b"\0"):
            if entry.startswith(b"LC_CTYPE="):
                environment.setdefault("LC_CTYPE", os.fsdecode(entry.partition(b"=")[2]))
    return environment


def run_analysis(
    command: list[str],
    environment: dict[str, str],
    earlier_pids: set[int],
    on_start: Callable[[], None],
    on_interrupt: Callable[[], None],
    on_input: Callable[[], None],
) -> tuple[int, list[int], bool]:
    """Return the exit status, the running orphans, and whether a terminal's SIGINT has ended the analysis.

    The status is 128 + N after signal N. `earlier_pids` are the children that this process already has.
    `on_input` is called for SIGIO, which is blocked from `on_start` on.
    """
    prctl = ctypes.CDLL(None).prctl
    prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
    awaited_signals = {signal.SIGCHLD, signal.SIGIO, *JOB_SIGNALS}
    original_child_action = signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    original_mask = signal.pthread_sigmask(signal.SIG_BLOCK, awaited_signals)
    launcher_pid = os.getpid()

    def prepare_process() -> None:
        # Without the launcher, nothing could report a failed read that the analysis swallows.
        prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
        if os.getppid() != launcher_pid:
            os._exit(1)
        set_run_marker(environment[AGENT_ADDRESS_VARIABLE])
        signal.signal(signal.SIGCHLD, original_child_action)
        signal.pthread_sigmask(signal.SIG_SETMASK, original_mask)

    start_process = functools.partial(
        subprocess.Popen, env=environment, close_fds=False, preexec_fn=prepare_process
    )
    try:
        try:
            process = start_process(command)
        except OSError as error:
            if error.errno != errno.ENOEXEC:
                raise
            # As in execvp, a file without a #! line is a shell script.
            process = start_process(["/bin/sh", "-c", 'exec "$0" "$@"', *command])
    except BlockingIOError:
        raise AdmissionError(PROCESS_LIMIT_MESSAGE) from None
    except OSError as error:
        raise CommandError(f"cannot run {command[0]!r}: {error.strerror}") from None
    on_start()
    on_input()
    has_terminal_interrupt = False
    while (status := process.poll()) is None:
        received = signal.sigwaitinfo(awaited_signals)
        if received.si_signo == signal.SIGCHLD:
            reap_orphans({*earlier_pids, process.pid})
            continue
        if received.si_signo == signal.SIGIO:
            on_input()
            continue
        with contextlib.suppress(ProcessLookupError, PermissionError):
            forward_signal(received, process.pid)
        if received.si_signo in (signal.SIGINT, signal.SIGTERM):
            on_interrupt()
        has_terminal_interrupt |= (received.si_signo, received.si_code) == (signal.SIGINT, SI_KERNEL)
    status = status if status >= 0 else 128 - status
    return status, reap_orphans(earlier_pids), has_terminal_interrupt and status == 128 + signal.SIGINT


def forward_signal(received: signal.struct_siginfo, pid: int) -> None:
    """Give the analysis the signal that it would have got in the launcher's place, once."""
    number = received.si_signo
    # A hangup signals only the session leader, and an inherited alarm only the launcher.
    is_hangup = number == signal.SIGHUP and os.getsid(0) == os.getpid()
    if received.si_code != SI_KERNEL or is_hangup or number == signal.SIGALRM:
        os.kill(pid, number)
    # A terminal has signalled the launcher's process group. SIGXCPU is about the launcher's own time.
    elif number != signal.SIGXCPU and (group_id := os.getpgid(pid)) != os.getpgrp():
        os.killpg(group_id, number)


def list_children() -> set[int]:
    with open("/proc/thread-self/children", "rb") as file:
        return set(map(int, file.read().split()))


def reap_orphans(excluded_pids: set[int]) -> list[int]:
    """Reap the exited children other than `excluded_pids`, and return the running ones."""
    while True:
        pids = list_children() - excluded_pids
        running_pids = [pid for pid in pids if not os.waitpid(pid, os.WNOHANG)[0]]
        if len(running_pids) == len(pids):  # Otherwise an exit may have added orphans.
            return running_pids


def kill_orphans(excluded_pids: set[int]) -> None:
    """Kill the children other than `excluded_pids`, and then the children that this process inherits."""
    while pids := list_children() - excluded_pids:
        for pid in pids:
            try:
                os.kill(pid, signal.SIGKILL)
                os.waitpid(pid, 0)
            except PermissionError:  # It runs as another user, who cannot read the mount.
                excluded_pids = {*excluded_pids, pid}
