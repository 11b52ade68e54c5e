"""Tells the OSError of a system call from one that a signal handler of the analysis has raised.

A handler runs inside whatever code the main thread is executing, and TimeoutError is an OSError.
"""

import sys
from types import FrameType, TracebackType


def is_from_signal_handler(error: OSError) -> bool:
    """Return False when in doubt, so that the caller treats `error` as its own failure."""
    traceback, caller = error.__traceback__, None
    while traceback is not None:
        if caller is not None and has_argument(traceback.tb_frame, caller):
            return True  # A handler is called with the frame that it interrupts.
        caller = traceback.tb_frame
        traceback = traceback.tb_next
    # A handler may have deleted its arguments.
    package = "pinch" if caller is None else str(caller.f_globals.get("__name__")).partition(".")[0]
    return error.errno is None and package != "pinch" and package not in sys.stdlib_module_names


def has_argument(frame: FrameType, argument: object) -> bool:
    return any(
        value is argument or (type(value) is tuple and any(item is argument for item in value))
        for value in frame.f_locals.values()
    )


class SystemErrorSuppressor:
    """Like `contextlib.suppress(OSError)`, but a signal handler's error passes."""

    def __enter__(self) -> None:
        pass

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> bool:
        return isinstance(error, OSError) and not is_from_signal_handler(error)


suppress_system_errors = SystemErrorSuppressor()
