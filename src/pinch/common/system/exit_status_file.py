"""Makes the C library store this process's exit status, which no Python code can observe."""

import ctypes
import os


def store_exit_status(path: str) -> None:
    """Create an empty file, to which `exit` writes the status as one byte. A signal and `_exit` do not.

    `on_exit` calls `fputc(status, stream)`, and `exit` flushes the stream after all handlers and destructors.
    """
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "on_exit"):  # musl.
        return
    libc.fdopen.restype = ctypes.c_void_p
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    if stream := libc.fdopen(descriptor, b"w"):
        libc.on_exit(libc.fputc, ctypes.c_void_p(stream))
