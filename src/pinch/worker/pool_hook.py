"""Imported by `import pinch`: a worker that started before its script's agent gets the run's variables.

The programs that it starts then join the run. A task that follows the first open arrives through a
`multiprocessing` connection, so the worker checks after each message. So does the main process, since a
worker may have started the agent.

Every process of Pinch imports this module, so it imports little.
"""

import _thread
import contextlib
import functools
import os
import resource
import sys
from typing import Any

from pinch.common.system.import_hook import call_after_import
from pinch.common.system.os_errors import suppress_system_errors
from pinch.common.system.procfs import iterate_ancestor_pids
from pinch.worker.client import own_record
from pinch.worker.ipc.run_marker import RLIMIT_LOCKS

_is_wrapped = False
_can_import = True
_import_lock = _thread.RLock()  # A second thread must not fork its pool during this hook's import.


@functools.cache
def list_ancestor_pids(pid: int) -> list[int]:
    return list(iterate_ancestor_pids(pid))


def may_have_agent() -> bool:
    """Whether an ancestor has the mark of `mark_agent_start`. Until then, the worker imports nothing."""
    with suppress_system_errors:  # Above the script, an ancestor may be another user's.
        for pid in list_ancestor_pids(os.getpid()):
            soft_limit, hard_limit = resource.prlimit(pid, RLIMIT_LOCKS)
            if soft_limit != hard_limit:
                return True
    return False


def is_export_due() -> bool:
    if not _can_import or "PINCH_AGENT" in os.environ:
        return False
    if own_record.is_multiprocessing_worker():
        return may_have_agent()
    # A main process that has joined its run manages the variables itself.
    attachment = getattr(sys.modules.get("pinch.worker.client.attachment"), "_attachment", None)
    soft_limit, hard_limit = resource.getrlimit(RLIMIT_LOCKS)
    return soft_limit != hard_limit and attachment is not None and not attachment.client


def wrap_message_receipt() -> None:
    global _is_wrapped
    if _is_wrapped or "PINCH_AGENT" in os.environ:
        return
    _is_wrapped = True
    from multiprocessing.connection import Connection

    receive_bytes = Connection._recv_bytes  # type: ignore[attr-defined]

    def receive_and_export(*arguments: object, **options: object) -> object:
        message = receive_bytes(*arguments, **options)
        if is_export_due():
            with contextlib.suppress(ImportError), suppress_system_errors:  # An error would lose the message.
                from pinch.worker.client.attachment import export_started_run

                export_started_run()
        return message

    Connection._recv_bytes = receive_and_export  # type: ignore[attr-defined]


def wrap_main_connections() -> None:
    """Import in the thread that creates a pool. Its result thread must not, since another thread forks."""
    from multiprocessing.connection import Connection

    initialize = Connection.__init__

    @functools.wraps(initialize)
    def import_and_initialize(*arguments: Any, **options: Any) -> None:
        initialize(*arguments, **options)
        with _import_lock:
            if "pinch.worker.client.attachment" in sys.modules["_frozen_importlib"]._module_locks:
                return  # Another thread is importing it, and may be waiting for this one.
            if _can_import and not ("PINCH_AGENT" in os.environ or own_record.is_multiprocessing_worker()):
                with contextlib.suppress(ImportError), suppress_system_errors:
                    import pinch.worker.client.attachment  # noqa: F401

    Connection.__init__ = import_and_initialize  # type: ignore[method-assign]
    wrap_message_receipt()


def wrap_in_fork() -> None:
    """A module lock of another thread of the parent is never released here, so an import could hang."""
    global _can_import, _import_lock
    _import_lock = _thread.RLock()
    _can_import = not sys.modules["_frozen_importlib"]._module_locks
    if hasattr(sys.modules.get("multiprocessing.connection"), "Connection"):
        wrap_message_receipt()


os.register_at_fork(after_in_child=wrap_in_fork)
if own_record.is_multiprocessing_worker():
    wrap_message_receipt()
elif "PINCH_AGENT" not in os.environ:
    call_after_import("multiprocessing.connection", wrap_main_connections)
