"""Imported by `import pinch`: ends the script's run after all of its exit handlers.

Every process of Pinch imports this module, so it imports little.
"""

import _thread
import atexit
import os
import signal
import sys

from pinch.common.system.exit_guard import forbid_successful_exit
from pinch.worker.client import own_record, script_status


class ExitHook:
    """`atexit` releases its handlers after it has called all of them, whenever they were registered.

    By then, multiprocessing has joined its workers, and the script's own handlers have read what they need.
    """

    def __init__(self) -> None:
        # A hook that is registered by another exit handler is released without a call.
        self.armed_pid = os.getpid()

    def __call__(self) -> None:
        self.armed_pid = os.getpid()

    def __del__(self) -> None:
        # In newer Pythons, multiprocessing releases the handlers at the start of a forked worker.
        if self.armed_pid != os.getpid() or own_record.is_multiprocessing_worker():
            return
        own_record.exiting_thread_id = _thread.get_ident()
        has_run = has_record_entries() or "pinch.worker.client.script_run" in sys.modules
        script_status.finish_tracking(has_run)
        if has_run:
            from pinch.worker.client.script_run import finish_script

            finish_script()
        if native_threads := sys.modules.get("pinch.worker.client.native_threads"):
            native_threads.wait_for_native_readers()


def has_record_entries() -> bool:
    if own_record.get_marked_status():
        return True
    try:
        return os.fstat(own_record.descriptor).st_size > 0
    except OSError:  # The process has closed all its descriptors.
        return False


def guard_abrupt_exit(name: str) -> None:
    """Replace a function of `os` that bypasses the exit handler. No other process can make this one fail."""
    function = getattr(os, name)

    def call_function(*args: object, **kwargs: object) -> None:
        # After the exit handler, the record's descriptor may be another file's, and imports may fail.
        is_running = own_record.exiting_thread_id is None
        if is_running and own_record.creator_pid == os.getpid() and has_record_entries():
            from pinch.worker.client.failures import protect_abrupt_exit

            protect_abrupt_exit()
        function(*args, **kwargs)

    call_function.__module__, call_function.__qualname__ = "os", name  # For pickle.
    setattr(os, name, call_function)


def handle_failure_signal(*_: object) -> None:
    """Native code can exit without any of the above. Only this process can install its seccomp filter."""
    if own_record.get_marked_status() and not hasattr(sys, "ps1"):
        forbid_successful_exit()


def install_failure_handler() -> None:
    """Raises ValueError in any thread but the main one."""
    if signal.getsignal(own_record.FAILURE_SIGNAL) == signal.SIG_DFL:
        signal.signal(own_record.FAILURE_SIGNAL, handle_failure_signal)


def has_permanent_failure() -> bool:
    """Whether this script has no launcher, and a failure without a subject, which cannot be withdrawn."""
    from pinch.worker.client.failures import is_under_launcher
    from pinch.worker.client.script_record import find_open_failures, find_record

    record = None if is_under_launcher() else find_record(os.getpid())
    open_failures = find_open_failures(record.read_entries()) if record else {}
    return any(not key.partition(" ")[2] for key in open_failures)


class PendingInstallation:
    """Has the main thread install the handler when it next executes Python.

    The pending call is `PyObject_IsTrue`, since a ctypes callback would swallow a KeyboardInterrupt.
    """

    def schedule_call(self) -> None:
        import ctypes

        self._pid = os.getpid()
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(self))  # The queue of calls holds no reference.
        ctypes.pythonapi.Py_AddPendingCall(ctypes.pythonapi.PyObject_IsTrue, ctypes.py_object(self))

    def __bool__(self) -> bool:
        if self._pid == os.getpid():
            install_failure_handler()
            # A worker that has failed meanwhile has sent no signal.
            if own_record.get_marked_status() and has_permanent_failure():
                handle_failure_signal()
        return False  # The call's status.


script_status.start_tracking()
atexit.register(ExitHook())
if own_record.name == own_record.SCRIPT_RECORD_NAME:
    for function_name in ("_exit", "execv", "execve"):  # The other exec functions call these.
        guard_abrupt_exit(function_name)
    try:
        install_failure_handler()
    except ValueError:
        PendingInstallation().schedule_call()
