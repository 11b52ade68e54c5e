"""Lets one publisher at a time derive and commit a dataset's next version (journal/appending.md).

The queue is advice in one replica's memory. A commit's transaction alone decides whether it is valid, so an
expired lease, a restart or a second replica's queue costs only a repeated derivation.
"""

import asyncio
import contextlib
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field

MAX_LEASE_SECONDS = 60


@dataclass
class _Waiter:
    is_connected: Callable[[], bool]
    lease_seconds: float
    is_polling: bool = True
    is_granted: asyncio.Event = field(default_factory=asyncio.Event)


class CommitQueue:
    def __init__(self) -> None:
        self._waiters: OrderedDict[str, _Waiter] = OrderedDict()  # By publish ID.
        self._holder: str | None = None
        self._expiry: asyncio.TimerHandle | None = None

    async def acquire_lease(
        self, publish_id: str, lease_seconds: float, timeout_seconds: float, is_connected: Callable[[], bool]
    ) -> bool:
        """Return whether publish_id has the lease. After a timeout, the next call keeps its position."""
        waiter = self._waiters[publish_id] = _Waiter(is_connected, min(lease_seconds, MAX_LEASE_SECONDS))
        if self._holder in (None, publish_id):
            self._waiters.move_to_end(publish_id, last=False)
            self._grant_lease()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                await waiter.is_granted.wait()
        waiter.is_polling = False
        return waiter.is_granted.is_set()

    def release_lease(self, publish_id: str) -> None:
        self._waiters.pop(publish_id, None)
        if self._holder == publish_id:
            self._grant_lease()

    def _grant_lease(self) -> None:
        if self._expiry:
            self._expiry.cancel()
        self._holder = None
        for publish_id, waiter in list(self._waiters.items()):
            if not waiter.is_connected():
                del self._waiters[publish_id]
            elif waiter.is_polling:  # A paused publisher keeps its position, but delays nobody.
                del self._waiters[publish_id]
                self._holder = publish_id
                self._expiry = asyncio.get_running_loop().call_later(waiter.lease_seconds, self._grant_lease)
                waiter.is_granted.set()
                return
