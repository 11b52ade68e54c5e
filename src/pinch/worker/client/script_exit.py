"""Ends a script that has no launcher after a failed read, so that no `except` clause can hide the failure.

A wrong result of `is_service` or `find_main_pid` chooses between exiting and waiting. Neither returns data.
"""

import contextlib
import os
import resource
import signal
import sys
import threading
import time
from typing import NoReturn

from pinch.common.errors import PinchError, UsageError
from pinch.common.system.notices import print_notice
from pinch.common.system.procfs import read_process_link
from pinch.worker.client.process_tree import find_main_pid, get_tree_address, list_workers, read_command
from pinch.worker.ipc.channel import Channel
from pinch.worker.ipc.enclosing_run import SCRIPT_ADDRESS_PREFIX
from pinch.worker.ipc.messages import AGENT_ADDRESS_VARIABLE, Done, Failure, KeepRun, ReportScript
from pinch.worker.ipc.standing_workers import ON_FAILURE_VARIABLE

MAIN_PID_VARIABLE = "PINCH_MAIN_PID"  # The main process of the script whose agent $PINCH_AGENT names.
SERVICE_SUFFIX = ":service"  # Of that variable's value.
SERVICE_MODULES = {"ipykernel.kernelapp", "distributed.cli.dask_worker", "distributed.cli.dask_spec"}
SERVICE_PROGRAMS = {*SERVICE_MODULES, "ipykernel", "ipykernel_launcher", "dask", "dask-worker"}
IPYTHON_PROGRAMS = {"ipython", "ipython3", "IPython"}
INIT_PID = 1
INTERRUPT_BURST_SECONDS = 2

_exiting_threads: dict[int, int] = {}  # By process ID, since a fork copies it.
_keeping_channels: list[Channel] = []


def is_console() -> bool:
    """IPython sets `sys.ps1` for a script too."""
    shell = getattr(sys.modules.get("IPython"), "get_ipython", lambda: None)()
    return getattr(sys, "ps1", None) is not None and getattr(getattr(shell, "parent", None), "interact", True)


def is_service(main_pid: int | None = None) -> bool:
    """Whether the main process, by default this process's, is a notebook, a console or a standing worker."""
    if choice := os.environ.get(ON_FAILURE_VARIABLE):
        if choice not in ("exit", "wait"):
            raise UsageError(f"{ON_FAILURE_VARIABLE} must be 'exit' or 'wait', not {choice!r}")
        return choice == "wait"
    main_pid = main_pid or find_main_pid()
    if main_pid == os.getpid():
        return is_console() or not SERVICE_MODULES.isdisjoint(sys.modules)
    if main_pid == find_agent_owner_pid() and os.environ[MAIN_PID_VARIABLE].endswith(SERVICE_SUFFIX):
        return True
    arguments = [
        word for word in read_command(main_pid)[1:] if os.path.basename(word) not in IPYTHON_PROGRAMS
    ]
    program = next((word for word in arguments if not word.startswith("-")), None)
    if program is None:
        return read_process_link(main_pid, "fd/0").startswith(("/dev/pts/", "/dev/tty"))
    return os.path.basename(program) in SERVICE_PROGRAMS or "-i" in arguments[: arguments.index(program)]


def find_agent_owner_pid() -> int | None:
    """Return the main process of the script whose agent this process uses. It may have started a program."""
    text = os.environ.get(MAIN_PID_VARIABLE, "").removesuffix(SERVICE_SUFFIX)
    is_valid = text.isdigit() and get_tree_address(int(text)) == os.environ.get(AGENT_ADDRESS_VARIABLE)
    return int(text) if is_valid else None


def is_started_by_script() -> bool:
    """Whether this process is part of a program that uses the agent of a script, and not of a service."""
    text = os.environ.get(MAIN_PID_VARIABLE, "")
    return text.isdigit() and int(text) != find_main_pid()


def keep_run(address: str) -> None:
    """Make that agent last until this process exits, even if the process that it watches exits earlier."""
    channel = Channel(address)
    channel.close_descriptors()
    channel.call(KeepRun(), Done)
    _keeping_channels.append(channel)


def report_script(exit_status: int | None, error: PinchError | None = None) -> bool:
    """Have the script's agent print the summary and record the run. Return whether it has."""
    if (address := os.environ.get(AGENT_ADDRESS_VARIABLE, "")).startswith(SCRIPT_ADDRESS_PREFIX):
        with contextlib.suppress(PinchError, OSError):
            channel = Channel(address)
            channel.close_descriptors()
            channel.call(
                ReportScript(exit_status, None if error is None else Failure.from_error(error)), Done
            )
            return True
    return False


def end_script(error: PinchError) -> NoReturn:
    """Kill the script's main process and its workers. If this process is the main one, it exits instead."""
    if _exiting_threads.setdefault(os.getpid(), threading.get_ident()) != threading.get_ident():
        threading.Event().wait()
    try:
        # A signal handler must neither delay the exit nor raise.
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
        # The agent writes to the script's standard error. A program that has outlived it may have another.
        if not report_script(error.exit_status, error) or find_agent_owner_pid() is None:
            print_notice(f"the run failed: {error}")
    finally:
        try:
            kill_script_processes()
            for stream in (sys.stdout, sys.stderr):
                stream.flush()
        finally:
            os._exit(error.exit_status)


def kill_script_processes() -> None:
    main_pids = [find_main_pid()]
    if (owner_pid := find_agent_owner_pid()) and owner_pid not in main_pids and not is_service(owner_pid):
        main_pids.insert(0, owner_pid)
    # A main process dies first, so it cannot observe the death of a worker.
    for pid in [*main_pids, *(worker_pid for main_pid in main_pids for worker_pid in list_workers(main_pid))]:
        if pid == os.getpid():
            continue
        if pid == INIT_PID:
            kill_init_process()
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)


def kill_init_process() -> NoReturn:
    """End a script that is process 1 of its container, which ends this process too.

    Linux drops the SIGKILL of another process there, but delivers that of RLIMIT_CPU at the first clock tick
    in which the script runs. SIGINT makes it run. Until then, it must not observe a worker's exit.
    """
    with contextlib.suppress(OSError):
        resource.prlimit(INIT_PID, resource.RLIMIT_CPU, (0, 0))
    started_at = time.monotonic()
    while True:
        with contextlib.suppress(OSError):
            os.kill(INIT_PID, signal.SIGINT)
        if time.monotonic() > started_at + INTERRUPT_BURST_SECONDS:
            time.sleep(INTERRUPT_BURST_SECONDS)
