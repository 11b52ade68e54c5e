"""Serves demand before prefetch, and users in turn, on a node's event loop (journal/demand-priority.md)."""

import asyncio
from collections import deque
from collections.abc import Callable, KeysView
from typing import Generic, TypeVar

DEMAND_BYTES_PER_PREFETCH_BYTE = 7  # Prefetch gets at least an eighth of the bytes.

T = TypeVar("T")


class FairQueue(Generic[T]):
    """Round robin over users, and first in, first out for each user."""

    def __init__(self) -> None:
        self._queues: dict[str, deque[T]] = {}

    def __bool__(self) -> bool:
        return bool(self._queues)

    def get_users(self) -> KeysView[str]:
        return self._queues.keys()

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
            self._owed_prefetch_bytes += byte_count * self._get_prefetch_ratio()

    def _get_prefetch_ratio(self) -> float:
        """A backlog of demand takes no more than its users' shares from the users who only prefetch."""
        demand_users, ratio = self._demand_writes.get_users(), 0.0
        if demand_users:
            ratio = len(self._prefetch_writes.get_users() - demand_users) / len(demand_users)
        return max(ratio, 1 / DEMAND_BYTES_PER_PREFETCH_BYTE)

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
