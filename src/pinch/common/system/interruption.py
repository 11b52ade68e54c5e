"""SIGTERM for commands that must clean up."""

import asyncio
import contextlib
import signal
import threading
from collections.abc import Callable, Iterator


def interrupt_on_sigterm() -> None:
    """Let the command clean up as it does after Ctrl-C."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)


def can_replace_interrupt(signal_number: int) -> bool:
    """Whether the signal raises KeyboardInterrupt in this thread. Only the main thread handles signals."""
    is_main_thread = threading.current_thread() is threading.main_thread()
    return is_main_thread and signal.getsignal(signal_number) is signal.default_int_handler


@contextlib.contextmanager
def cancel_on_sigterm() -> Iterator[None]:
    """After `interrupt_on_sigterm`, the first SIGTERM cancels the current task, as SIGINT does in asyncio.

    A KeyboardInterrupt would otherwise be raised in whichever task or callback is running.
    """
    if not can_replace_interrupt(signal.SIGTERM):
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


@contextlib.contextmanager
def defer_interrupts() -> Iterator[Callable[[], None]]:
    """Yield a function after whose call the first KeyboardInterrupt is raised at the end of the block.

    One that is raised in an event loop's callback or finalizer is printed with a traceback, and may be lost.
    """
    numbers = list(filter(can_replace_interrupt, (signal.SIGINT, signal.SIGTERM)))
    is_interrupted = False

    def record_signal(*_: object) -> None:
        nonlocal is_interrupted
        if is_interrupted:
            raise KeyboardInterrupt
        is_interrupted = True

    def start_deferring() -> None:
        for number in numbers:
            signal.signal(number, record_signal)

    try:
        yield start_deferring
    finally:
        for number in numbers:
            signal.signal(number, signal.default_int_handler)
        if is_interrupted:
            raise KeyboardInterrupt
