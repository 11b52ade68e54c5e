"""Threads of a native library, such as pyarrow's, which may still read ahead when the script ends."""

import sys
import threading
import time

IDLE_SECONDS = 0.05
TIMEOUT_SECONDS = 5

_reader_thread_ids: set[int] = set()


def is_native_thread() -> bool:
    return isinstance(threading.current_thread(), threading._DummyThread)


def register_reader_thread() -> None:
    if is_native_thread():
        _reader_thread_ids.add(threading.get_ident())


def wait_for_native_readers() -> None:
    """One that is in Python code when the interpreter ends hangs or aborts the process."""
    _reader_thread_ids.discard(threading.get_ident())
    start_time = active_time = time.monotonic()
    while _reader_thread_ids and time.monotonic() < min(
        start_time + TIMEOUT_SECONDS, active_time + IDLE_SECONDS
    ):
        time.sleep(IDLE_SECONDS / 10)
        if _reader_thread_ids & sys._current_frames().keys():
            active_time = time.monotonic()
