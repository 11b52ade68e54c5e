"""Determines a script's exit status during its exit handlers, to which Python does not pass it.

Every process of Pinch imports this module, so it imports little.
"""

import _thread
import sys
from types import FrameType

FAILED_FLUSH_STATUS = 120  # As in Python.

exit_status: int | None = None  # Set by `finish_tracking`. None if it is unknown.

_main_frame: FrameType | None = None
_main_thread_id = 0
_exit_call: tuple[int, int] | None = None  # The last sys.exit: its status, and f_lasti of _main_frame.
_original_exit = sys.exit


class FailedStream:
    """Repeats a flush's error. The stream may have discarded the text, so a second flush could succeed."""

    def __init__(self, stream: object, error: Exception) -> None:
        self._stream, self._error = stream, error

    def __getattr__(self, name: str) -> object:
        return getattr(self._stream, name)

    def flush(self) -> None:
        raise self._error.with_traceback(None)


def flush_streams() -> None:
    """Python flushes them after the exit handlers, and replaces the exit status if that fails."""
    global exit_status
    for name in ("stdout", "stderr"):
        stream = getattr(sys, name, None)
        try:
            if stream is not None and not getattr(stream, "closed", False):
                stream.flush()
        except Exception as error:
            setattr(sys, name, FailedStream(stream, error.with_traceback(None)))
            exit_status = FAILED_FLUSH_STATUS


def start_tracking() -> None:
    global _main_frame, _main_thread_id
    for thread_id, frame in sys._current_frames().items():
        while frame.f_back:
            frame = frame.f_back
        if frame.f_globals.get("__name__") in ("__main__", "runpy"):
            _main_frame, _main_thread_id = frame, thread_id
            sys.exit = _record_exit  # type: ignore[assignment]


def _record_exit(code: "str | int | None" = None, /) -> None:
    """Exit the interpreter by raising SystemExit(code)."""
    global _exit_call
    if _main_frame and _thread.get_ident() == _main_thread_id:
        _exit_call = code & 0xFF if isinstance(code, int) else int(code is not None), _main_frame.f_lasti
    _original_exit(code)


def finish_tracking(is_needed: bool) -> None:
    """Also releases the frame, so that the script's globals are finalized as they are without Pinch."""
    global exit_status, _main_frame
    frame, _main_frame = _main_frame, None
    if not is_needed:
        return
    from opcode import opname

    if hasattr(sys, "last_value"):  # An uncaught exception.
        exit_status = 1
    elif frame is None:
        exit_status = None
    elif opname[frame.f_code.co_code[frame.f_lasti]].startswith("RETURN_"):
        exit_status = 0
    # `raise SystemExit` is not recorded, and may follow a sys.exit that was caught.
    elif _exit_call and (
        _exit_call[1] == frame.f_lasti or opname[frame.f_code.co_code[frame.f_lasti]] == "RERAISE"
    ):
        exit_status = _exit_call[0]
