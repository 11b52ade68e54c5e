"""Messages to standard error from processes that share it with the analysis."""

import contextlib
import os


def print_notice(text: str) -> None:
    with contextlib.suppress(OSError):
        os.write(2, f"pinch: {text}\n".encode(errors="backslashreplace"))
