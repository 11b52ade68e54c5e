"""Serves demand before prefetch, and users in turn, on a node's event loop and at its disk.

journal/demand-priority.md has the measurements.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Generic, TypeVar

DEMAND_BYTES_PER_PREFETCH_BYTE = 7  # Prefetch gets at least an eighth of the bytes.
READ_THREAD_COUNT = 32
MAX_PREFETCH_CALL_COUNT = 24
# After a demand read has waited longer than one disk access, prefetch keeps the disk's own queue short.
SLOW_DEMAND_SECONDS = 0.02
CONTENTION_SECONDS = 2
CONTENDED_PREFETCH_CALL_COUNT = 1

T = TypeVar("T")


class FairQueue(Generic[T]):
    """Round robin over users, and first in, first out for each user."""

    def __init__(self) -> None:
        self._queues: dict[str, deque[T]] = {}

    def __bool__(self) -> bool:
        return bool(self._queues)

    def add_item(self, user: str, item: T) -> None:
        self._queues.setdefault(user, deque()).append(item)

    def pop_item(self) -> T:
        user = next(iter(self._queues))
        queue = self._queues.pop(user)
        item = queue.popleft()
        if queue:
            self._queues[user] = queue
        return item


class WriteScheduler:
    """Runs about one queued write in each iteration of the event loop, so a new request waits for one."""

    def __init__(self) -> None:
        self._demand_writes: FairQueue[Callable[[], None]] = FairQueue()
        self._prefetch_writes: FairQueue[Callable[[], None]] = FairQueue()
        self._owed_prefetch_bytes = 0.0
        self._is_scheduled = False

    def add_write(self, user: str, is_prefetch: bool, write: Callable[[], None]) -> None:
        (self._prefetch_writes if is_prefetch else self._demand_writes).add_item(user, write)
        self._schedule_writes()

    def record_bytes(self, byte_count: int, is_prefetch: bool) -> None:
        """Every write counts, queued or not."""
        if is_prefetch:
            self._owed_prefetch_bytes = max(self._owed_prefetch_bytes - byte_count, -byte_count)
        elif self._prefetch_writes:
            self._owed_prefetch_bytes += byte_count / DEMAND_BYTES_PER_PREFETCH_BYTE

    def _schedule_writes(self) -> None:
        if not self._is_scheduled and (self._demand_writes or self._prefetch_writes):
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_writes)

    def _run_writes(self) -> None:
        try:
            (self._demand_writes or self._prefetch_writes).pop_item()()
            while self._prefetch_writes and self._owed_prefetch_bytes > 0:
                self._prefetch_writes.pop_item()()
        finally:
            self._is_scheduled = False
            self._schedule_writes()


class DiskScheduler:
    """Runs blocking reads in threads. A demand read starts at once, and prefetch waits for a free call."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        # Separate from the default executor, so that reads never queue behind fsync.
        self.executor = ThreadPoolExecutor(READ_THREAD_COUNT, "read")
        self._get_time = get_time
        self._waiting_futures: FairQueue[asyncio.Future[Any]] = FairQueue()
        self._waiting_functions: dict[asyncio.Future[Any], Callable[[], Any]] = {}
        self._prefetch_call_count = 0
        self._contended_until = 0.0

    @property
    def is_contended(self) -> bool:
        return self._get_time() < self._contended_until

    @property
    def has_free_call(self) -> bool:
        limit = CONTENDED_PREFETCH_CALL_COUNT if self.is_contended else MAX_PREFETCH_CALL_COUNT
        return self._prefetch_call_count < limit

    def submit_read(self, function: Callable[[], T], user: str, is_prefetch: bool) -> "asyncio.Future[T]":
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        if is_prefetch:
            self._waiting_functions[future] = function
            self._waiting_futures.add_item(user, future)
            self._start_prefetch_calls()
        else:
            self._start_call(future, function, False)
        return future

    def promote_read(self, future: "asyncio.Future[Any]") -> None:
        """A demand read is behind this one on its connection."""
        if function := self._waiting_functions.pop(future, None):
            self._start_call(future, function, False)

    def _start_prefetch_calls(self) -> None:
        while self._waiting_futures and self.has_free_call:
            future = self._waiting_futures.pop_item()
            if function := self._waiting_functions.pop(future, None):
                self._start_call(future, function, True)

    def _start_call(self, future: "asyncio.Future[T]", function: Callable[[], T], is_prefetch: bool) -> None:
        self._prefetch_call_count += is_prefetch
        call = future.get_loop().run_in_executor(self.executor, function)
        call.add_done_callback(partial(self._finish_call, future, is_prefetch, self._get_time()))

    def _finish_call(
        self, future: "asyncio.Future[T]", is_prefetch: bool, start_time: float, call: "asyncio.Future[T]"
    ) -> None:
        self._prefetch_call_count -= is_prefetch
        if not is_prefetch and (now := self._get_time()) - start_time > SLOW_DEMAND_SECONDS:
            self._contended_until = now + CONTENTION_SECONDS
        error = call.exception()
        if not future.cancelled():
            if error is None:
                future.set_result(call.result())
            else:
                future.set_exception(error)
        self._start_prefetch_calls()
