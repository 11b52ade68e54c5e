"""Keeps the event loop, and with it the handling of signals, running while a source is read."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

T = TypeVar("T")


async def call_in_daemon_thread(function: Callable[[], T]) -> T:
    """With `asyncio.to_thread`, the process could not exit while a source's server stalls."""
    future: Future[T] = Future()

    def call_function() -> None:
        if future.set_running_or_notify_cancel():
            try:
                future.set_result(function())
            except BaseException as error:
                future.set_exception(error)

    threading.Thread(target=call_function, daemon=True).start()
    return await asyncio.wrap_future(future)
