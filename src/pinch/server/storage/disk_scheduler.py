"""Shares a node's disk equally among users, and serves demand first (journal/demand-priority.md)."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, TypeVar

from pinch.server.storage.queue_depth import QueueDepth

READ_THREAD_COUNT = 32
MAX_PREFETCH_CALL_COUNT = 24
SLOW_READ_SECONDS = 0.02  # Longer than one disk access.
OVERLOAD_SECONDS = (
    0.2  # Even a single user is throttled then, since another's first read would wait this long.
)
CONTENTION_SECONDS = 2
# How many accesses a user's demand may get ahead of the other users, who then catch up.
DEMAND_CREDIT_ACCESSES = 32
DEMAND_READS_PER_PREFETCH_READ = 7  # Of one user.

T = TypeVar("T")


class DiskRead(NamedTuple):
    future: "asyncio.Future[Any]"
    function: Callable[[], Any]
    access_count: int
    submit_time: float


@dataclass(slots=True)
class UserQueue:
    virtual_time: int  # In accesses.
    demand_reads: deque[DiskRead] = field(default_factory=deque)
    prefetch_reads: deque[DiskRead] = field(default_factory=deque)
    demand_call_count: int = 0
    overtake_count: int = 0

    def __len__(self) -> int:
        return len(self.demand_reads) + len(self.prefetch_reads)

    def get_start_tag(self) -> int:
        return self.virtual_time - DEMAND_CREDIT_ACCESSES * bool(self.demand_reads)

    def pop_read(self) -> tuple[DiskRead, bool]:
        """Return the next read, and whether it is prefetch."""
        is_prefetch_due = self.prefetch_reads and self.overtake_count >= DEMAND_READS_PER_PREFETCH_READ
        if self.demand_reads and not is_prefetch_due:
            self.overtake_count += bool(self.prefetch_reads)
            return self.demand_reads.popleft(), False
        self.overtake_count = 0
        return self.prefetch_reads.popleft(), True


class DiskScheduler:
    """Runs blocking reads in threads. Waiting reads start in the order of borrowed virtual time."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        # Separate from the default executor, so that reads never queue behind fsync.
        self.executor = ThreadPoolExecutor(READ_THREAD_COUNT, "read")
        self._get_time = get_time
        self._depth = QueueDepth()
        self._queues: dict[str, UserQueue] = {}  # By user.
        self._waiting_queues: dict[str, UserQueue] = {}
        self._virtual_time = 0
        self._call_count = self._prefetch_call_count = 0
        self._last_user: str | None = None
        # These last CONTENTION_SECONDS after: a slow demand read; any slow read; two users or an overload.
        self._slow_demand_until = self._slow_until = self._contended_until = -math.inf

    @property
    def has_free_call(self) -> bool:
        now = self._get_time()
        if now < min(self._slow_until, self._contended_until):
            return self._call_count < self._depth.limit
        is_contended = now < self._slow_demand_until
        return self._prefetch_call_count < (self._depth.limit if is_contended else MAX_PREFETCH_CALL_COUNT)

    def is_throttled(self, user: str, is_prefetch: bool) -> bool:
        """Whether a read must wait for a free call, and request nothing ahead from the disk."""
        now = self._get_time()
        if now >= min(self._slow_until, self._contended_until):
            return is_prefetch and now < self._slow_demand_until
        if is_prefetch or (queue := self._queues.get(user)) is None:
            return is_prefetch
        has_credit = queue.virtual_time < self._virtual_time + DEMAND_CREDIT_ACCESSES
        return bool(queue.demand_call_count or queue.demand_reads) or not has_credit

    def submit_read(
        self, function: Callable[[], T], user: str, is_prefetch: bool, access_count: int = 1
    ) -> "asyncio.Future[T]":
        """`function` waits for the disk access_count times."""
        now, is_waiting = self._get_time(), is_prefetch or self.is_throttled(user, is_prefetch)
        read = DiskRead(asyncio.get_running_loop().create_future(), function, access_count, now)
        if self._last_user not in (None, user):
            self._contended_until = now + CONTENTION_SECONDS
        self._last_user = user
        if (queue := self._queues.get(user)) is None:
            queue = self._queues[user] = UserQueue(self._virtual_time)
        if not queue:  # Neither idle time nor reads of an uncontended disk count.
            lead = min(max(queue.virtual_time - self._virtual_time, 0), 2 * DEMAND_CREDIT_ACCESSES)
            queue.virtual_time = self._virtual_time + lead
        if is_waiting:
            (queue.prefetch_reads if is_prefetch else queue.demand_reads).append(read)
            self._waiting_queues[user] = queue
            self._start_waiting_reads()
        else:
            self._start_call(queue, read, False)
        return read.future

    def promote_read(self, future: "asyncio.Future[Any]", user: str) -> None:
        """A demand read is behind this one on its connection."""
        queue = self._waiting_queues.get(user)
        if queue and (read := next((item for item in queue.prefetch_reads if item.future is future), None)):
            queue.prefetch_reads.remove(read)
            if self.is_throttled(user, False):
                queue.demand_reads.append(read)
            else:
                self._start_call(queue, read, False)
                if not queue:
                    del self._waiting_queues[user]

    def _start_waiting_reads(self) -> None:
        while self._waiting_queues and self.has_free_call:
            user, queue = min(self._waiting_queues.items(), key=lambda item: item[1].get_start_tag())
            self._virtual_time = max(self._virtual_time, queue.get_start_tag())
            self._start_call(queue, *queue.pop_read())
            if not queue:
                del self._waiting_queues[user]

    def _start_call(self, queue: UserQueue, read: DiskRead, is_prefetch: bool) -> None:
        queue.virtual_time += read.access_count
        queue.demand_call_count += not is_prefetch
        self._prefetch_call_count += is_prefetch
        self._call_count += 1
        call = read.future.get_loop().run_in_executor(self.executor, read.function)
        call.add_done_callback(partial(self._finish_call, queue, read, is_prefetch))

    def _finish_call(
        self, queue: UserQueue, read: DiskRead, is_prefetch: bool, call: "asyncio.Future[Any]"
    ) -> None:
        queue.demand_call_count -= not is_prefetch
        self._prefetch_call_count -= is_prefetch
        self._call_count -= 1
        now = self._get_time()
        is_limited = bool(self._waiting_queues) and self._call_count <= self._depth.limit
        self._depth.record_call(read.access_count, is_limited, now)
        if now - read.submit_time > OVERLOAD_SECONDS:
            self._contended_until = now + CONTENTION_SECONDS
        if now - read.submit_time > SLOW_READ_SECONDS:
            self._slow_until = now + CONTENTION_SECONDS
            if not is_prefetch:
                self._slow_demand_until = self._slow_until
        error = call.exception()
        if not read.future.cancelled():
            if error is None:
                read.future.set_result(call.result())
            else:
                read.future.set_exception(error)
        self._start_waiting_reads()
