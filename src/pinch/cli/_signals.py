"""SIGTERM for commands that must clean up."""

import signal
from types import FrameType


def interrupt_on_sigterm() -> None:
    """Let the command clean up as it does after Ctrl-C."""

    def handle_signal(signal_number: int, frame: FrameType | None) -> None:
        # asyncio's handler cancels the main task. A shell's background job ignores SIGINT, and has none.
        handler = signal.getsignal(signal.SIGINT)
        (handler if callable(handler) else signal.default_int_handler)(signal.SIGINT, frame)

    signal.signal(signal.SIGTERM, handle_signal)
