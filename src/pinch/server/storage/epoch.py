"""A node's current placement, and the fence that orders deletions against epoch changes."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable

from pinch.common.errors import UnavailableError
from pinch.common.transport.status import StaleEpochError
from pinch.common.transport.tasks import CoalescedCall
from pinch.model.ownership import Placement

OUTDATED_DISKS_MESSAGE = "they run on outdated disks. Mount the current ones, or restore the metadata"


class EpochFence:
    """The epoch never decreases, even across restarts, because `read_placement` is linearizable.

    That fails if the metadata replicas start from outdated disks, so a restarted node also sets min_epoch.
    """

    def __init__(self, read_placement: Callable[[], Awaitable[Placement]]) -> None:
        self.placement = Placement()
        self.min_epoch = 0
        self.refreshed_at = -math.inf  # The placement was the latest at this monotonic time.
        self.on_change: Callable[[Placement], object] = lambda previous_placement: None
        self.refresh_placement = CoalescedCall(self._refresh_placement)
        self._read_placement = read_placement
        self._lock = asyncio.Lock()

    async def reach_epoch(self, epoch: int) -> None:
        if self.placement.epoch < epoch:
            await self.refresh_placement()
        if self.placement.epoch < epoch:
            raise UnavailableError(f"epoch {epoch} does not exist; the latest is {self.placement.epoch}")

    async def require_epoch(self, epoch: int) -> None:
        await self.reach_epoch(epoch)
        self.check_epoch(epoch)

    def check_epoch(self, epoch: int) -> None:
        if epoch != self.placement.epoch or epoch == 0:
            raise StaleEpochError(f"epoch {epoch} is stale; the node is at epoch {self.placement.epoch}")

    async def run_deletion(self, epoch: int, delete: Callable[[], None]) -> None:
        """Run `delete` in a thread. It starts and ends in `epoch`, or does not run."""

        async def run_locked() -> None:
            async with self._lock:
                self.check_epoch(epoch)
                await asyncio.to_thread(delete)

        await self.reach_epoch(epoch)
        # Cancellation does not stop a thread, so it must not release the lock.
        task = asyncio.create_task(run_locked())
        task.add_done_callback(lambda _: task.cancelled() or task.exception())  # Its caller may have left.
        await asyncio.shield(task)

    async def _refresh_placement(self) -> Placement:
        started_at, known_epoch = time.monotonic(), max(self.min_epoch, self.placement.epoch)
        placement = await self._read_placement()
        if 0 < placement.epoch < known_epoch:
            raise UnavailableError(
                f"the metadata replicas have epoch {placement.epoch}, but this node has seen {known_epoch}: "
                f"{OUTDATED_DISKS_MESSAGE}"
            )
        async with self._lock:
            if placement.epoch > self.placement.epoch:
                previous_placement, self.placement = self.placement, placement
                self.on_change(previous_placement)
        self.refreshed_at = started_at
        return self.placement
