"""SIGTERM for commands that must clean up."""

import asyncio
import contextlib
import signal
from collections.abc import Iterator


def interrupt_on_sigterm() -> None:
    """Let the command clean up as it does after Ctrl-C."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


@contextlib.contextmanager
def cancel_on_sigterm() -> Iterator[None]:
    """After `interrupt_on_sigterm`, the first SIGTERM cancels the current task, as SIGINT does in asyncio.

    A KeyboardInterrupt would otherwise be raised in whichever task or callback is running.
    """
    if signal.getsignal(signal.SIGTERM) is not signal.default_int_handler:
        yield
        return
    task = asyncio.current_task()
    assert task is not None

    def cancel_task(*_: object) -> None:
        interrupt_on_sigterm()
        task.get_loop().call_soon_threadsafe(task.cancel)

    signal.signal(signal.SIGTERM, cancel_task)
    try:
        yield
    finally:
        if signal.signal(signal.SIGTERM, signal.default_int_handler) is not cancel_task:
            raise KeyboardInterrupt
