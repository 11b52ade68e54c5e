"""asyncio helpers shared by nodes and their clients."""

import asyncio
import contextlib
import logging
import time
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from functools import partial
from typing import Any, Generic, TypeVar

from pinch.common.errors import PinchError, UnavailableError

TRANSIENT_FAILURE_SECONDS = 30
MAX_FAILURE_CHARACTERS = 1000

T = TypeVar("T")

logger = logging.getLogger(__name__)


def capture_error(awaitable: Awaitable[T]) -> Coroutine[Any, Any, T | PinchError]:
    async def await_result() -> T | PinchError:
        try:
            return await awaitable
        except PinchError as error:
            return error

    coroutine = await_result()
    if isinstance(awaitable, Coroutine):
        # A task that is cancelled before its first step never awaits it, and Python would warn of that.
        weakref.finalize(coroutine, awaitable.close).atexit = False
    return coroutine


async def gather_all(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Like asyncio.gather, but the first exception cancels the other coroutines."""
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def run_for_each(
    function: Callable[[T], Awaitable[object]], items: Iterable[T], concurrency: int
) -> None:
    iterator = iter(items)

    async def consume_items() -> None:
        for item in iterator:
            await function(item)

    await gather_all(consume_items() for _ in range(concurrency))


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()


class FailureLog:
    """Logs a retried operation's errors, each once, and its recovery. list_task_failures has them meanwhile.

    Peers are briefly unavailable at every start, so an UnavailableError is logged only if it persists.
    """

    def __init__(self, operation: str) -> None:
        self._operation = operation
        self._failing_since: float | None = None
        self._logged_message = ""

    def record_outcome(self, error: Exception | None) -> None:
        if error is None:
            if self._logged_message:
                logger.info("%s works again", self._operation)
            self._failing_since, self._logged_message = None, ""
            _failures.pop(self, None)
            return
        self._failing_since = self._failing_since or time.monotonic()
        is_transient = (
            isinstance(error, UnavailableError)
            and time.monotonic() - self._failing_since < TRANSIENT_FAILURE_SECONDS
        )
        is_expected = isinstance(error, PinchError | OSError)
        message = (str(error) if is_expected else repr(error))[:MAX_FAILURE_CHARACTERS]
        if not is_transient and message != self._logged_message:
            summary = f"{self._operation} failed and will be retried: {message}"
            logger.warning("%s", summary, exc_info=None if is_expected else error)
            self._logged_message = message
            _failures[self] = summary.encode(errors="backslashreplace").decode()


_failures: weakref.WeakKeyDictionary[FailureLog, str] = weakref.WeakKeyDictionary()


def list_task_failures() -> list[str]:
    """Describe this process's retried operations whose last attempt has failed."""
    return sorted(set(_failures.values()))


def clear_task_failures() -> None:
    _failures.clear()


async def repeat_forever(function: Callable[[], Awaitable[object]], interval_seconds: float) -> None:
    """Call `function`, sleep, and repeat.

    No exception ends it: all replicas read the same records, so one bad record would end them all.
    """
    name = getattr(function.func if isinstance(function, partial) else function, "__name__", "").strip("_")
    failures = FailureLog(f"the background task {name}" if name else "a background task")
    while True:
        try:
            await function()
            failures.record_outcome(None)
        except Exception as error:
            failures.record_outcome(error)
        await asyncio.sleep(interval_seconds)


class CoalescedCall(Generic[T]):
    """Concurrent callers share one call of `function` that starts after they arrive."""

    def __init__(self, function: Callable[[], Awaitable[T]]) -> None:
        self._function = function
        self._lock = asyncio.Lock()
        self._next_call: asyncio.Task[T | PinchError] | None = None

    async def __call__(self) -> T:
        if self._next_call is None:
            self._next_call = asyncio.create_task(self._call_function())
        result = await asyncio.shield(self._next_call)
        if isinstance(result, PinchError):
            raise result
        return result

    async def _call_function(self) -> T | PinchError:
        async with self._lock:
            self._next_call = None
            return await capture_error(self._function())


class RateLimiter:
    def __init__(self, bytes_per_second: float) -> None:
        self._bytes_per_second = bytes_per_second
        self._available_at = 0.0

    async def acquire_bytes(self, size: int) -> None:
        now = time.monotonic()
        start = max(now, self._available_at)
        self._available_at = start + size / self._bytes_per_second
        await asyncio.sleep(start - now)
