"""Threads of a native library, such as pyarrow's, which may still read ahead when the script ends."""

import atexit
import os
import sys
import threading
import time

from pinch.common.errors import ReadaheadDeclinedError
from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import read_process_file

IDLE_SECONDS = 0.05
TIMEOUT_SECONDS = 5

_reader_thread_ids: set[int] = set()
_is_exiting = False


def is_native_thread() -> bool:
    return isinstance(threading.current_thread(), threading._DummyThread)


def register_reader_thread() -> None:
    if is_native_thread():
        if not _reader_thread_ids:
            atexit.register(wait_for_native_readers)
        _reader_thread_ids.add(threading.get_ident())


def decline_readahead_at_exit() -> None:
    """Called while a read waits. The script has ended, so nothing will use a native thread's result."""
    if _is_exiting and is_native_thread():
        raise ReadaheadDeclinedError("the interpreter is exiting")


def wait_for_native_readers() -> None:
    """A native thread that needs the GIL while the interpreter ends hangs or aborts the process."""
    global _is_exiting
    _is_exiting = True
    _reader_thread_ids.discard(threading.get_ident())
    deadline = (active_time := time.monotonic()) + TIMEOUT_SECONDS
    while time.monotonic() < min(deadline, active_time + IDLE_SECONDS):
        time.sleep(IDLE_SECONDS / 10)
        if _reader_thread_ids & sys._current_frames().keys() or has_running_native_thread():
            active_time = time.monotonic()
    _is_exiting = False  # A later exit handler may read.


def has_running_native_thread() -> bool:
    """One that decodes what another has read takes the GIL to release those bytes."""
    python_ids = {
        item.native_id for item in threading.enumerate() if type(item) is not threading._DummyThread
    }
    with suppress_system_errors:
        native_ids = set(map(int, os.listdir("/proc/self/task"))) - python_ids - {threading.get_native_id()}
        return any(b") R " in read_process_file(os.getpid(), f"task/{item}/stat") for item in native_ids)
    return False
