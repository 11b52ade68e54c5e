"""Imported by `import pinch`: ends the script's run after all of its exit handlers.

Every process of Pinch imports this module, so it imports little.
"""

import _thread
import atexit
import os
import sys

from pinch.worker.client import own_record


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
        try:
            has_entries = os.fstat(own_record.descriptor).st_size > 0
        except OSError:  # The process has closed all its descriptors.
            has_entries = False
        if has_entries or "pinch.worker.client.script_run" in sys.modules:
            from pinch.worker.client.script_run import finish_script

            finish_script()


atexit.register(ExitHook())
