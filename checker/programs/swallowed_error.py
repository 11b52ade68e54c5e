"""Reads beyond `max_fetch`, swallows the error, and tries to exit with status 0.

Usage: python swallowed_error.py VERSION PATH CASE START_METHOD.
"""

import multiprocessing
import os
import sys
from concurrent.futures import ProcessPoolExecutor

CASES = ("nested_pools", "finalizer", "exit", "exec")


def open_file():
    import pinch

    return pinch.open(sys.argv[1], cache_budget="6MiB", max_fetch="500kB", stall_timeout=1.5).open(
        sys.argv[2]
    )


class Reader:
    def __init__(self):
        self.file = open_file()

    def read_file(self):
        try:  # noqa: SIM105 - In a finalizer, `contextlib` may be gone.
            self.file.read()
        except Exception:
            pass


class LateReader(Reader):
    __del__ = Reader.read_file


def read_in_pools(depth):
    if depth == 0:
        Reader().read_file()
        return
    with ProcessPoolExecutor(1, multiprocessing.get_context(sys.argv[4])) as pool:
        pool.submit(read_in_pools, depth - 1).exception()


if __name__ == "__main__":
    case = sys.argv[3]
    if case == "nested_pools":
        read_in_pools(2)
    elif case == "finalizer":
        reader = LateReader()
    else:
        Reader().read_file()
        if case == "exec":
            os.execvp("true", ["true"])
        os._exit(0)
