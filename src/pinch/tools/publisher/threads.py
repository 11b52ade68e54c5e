"""Reads a source in daemon threads, so that a stalled server delays neither an error nor a signal.

The executors of the standard library wait for their threads, at the latest when the process exits.
"""

import asyncio
import contextlib
import threading
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import partial
from typing import TypeVar

THREAD_COUNT = 8

T = TypeVar("T")
R = TypeVar("R")


async def call_in_daemon_thread(function: Callable[[], R]) -> R:
    return await asyncio.wrap_future(_start_calls([function])[0])


def map_in_threads(function: Callable[[T], R], items: Iterable[T]) -> list[R]:
    futures = _start_calls([partial(function, item) for item in items])
    try:
        return [future.result() for future in futures]
    finally:
        for future in futures:
            future.cancel()


def _start_calls(functions: list[Callable[[], R]]) -> list[Future[R]]:
    futures: list[Future[R]] = [Future() for _ in functions]
    pending = deque(zip(functions, futures, strict=True))

    def call_functions() -> None:
        with contextlib.suppress(IndexError):  # `pending` is empty.
            while True:
                function, future = pending.popleft()
                if future.set_running_or_notify_cancel():
                    try:
                        future.set_result(function())
                    except BaseException as error:
                        future.set_exception(error)

    for _ in functions[:THREAD_COUNT]:
        threading.Thread(target=call_functions, daemon=True).start()
    return futures
