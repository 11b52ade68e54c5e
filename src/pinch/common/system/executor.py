"""A thread pool that works at the limit on processes."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, TypeVar

Result = TypeVar("Result")


class FallbackExecutor(ThreadPoolExecutor):
    """If a thread cannot start, the call waits for an existing thread, or else runs in the caller's."""

    _has_thread = False

    def submit(self, function: Callable[..., Result], /, *args: Any, **kwargs: Any) -> Future[Result]:
        future: Future[Result] = Future()
        claim = threading.Lock()  # A failed `submit` has queued the call too.

        def run_once() -> None:
            if claim.acquire(blocking=False) and future.set_running_or_notify_cancel():
                try:
                    future.set_result(function(*args, **kwargs))
                except Exception as error:
                    future.set_exception(error)

        try:
            super().submit(run_once)
            self._has_thread = True
        except RuntimeError:
            if not self._has_thread:
                run_once()
        return future
