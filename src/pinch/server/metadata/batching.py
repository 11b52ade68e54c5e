"""Group commit: concurrent requests share one transaction."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

from pinch.common.errors import PinchError

Item = TypeVar("Item")
Result = TypeVar("Result")


class Batcher(Generic[Item, Result]):
    """Processes one batch at a time, of the items that arrived meanwhile. A lone item is not delayed."""

    def __init__(
        self,
        process_batch: Callable[[list[Item]], Awaitable[Sequence[Result | PinchError]]],
        max_item_count: int,
    ) -> None:
        """process_batch returns a result or an error for each item, or raises an error for all."""
        self._process_batch = process_batch
        self._max_item_count = max_item_count
        self._lock = asyncio.Lock()
        self._open_batch: tuple[list[Item], asyncio.Task[Sequence[Result | PinchError]]] | None = None

    async def submit_item(self, item: Item) -> Result:
        if self._open_batch is None or len(self._open_batch[0]) == self._max_item_count:
            items: list[Item] = []
            self._open_batch = items, asyncio.create_task(self._run_batch(items))
        items, task = self._open_batch
        index = len(items)
        items.append(item)
        result = (await asyncio.shield(task))[index]
        if isinstance(result, PinchError):
            raise result
        return result

    async def _run_batch(self, items: list[Item]) -> Sequence[Result | PinchError]:
        async with self._lock:
            if self._open_batch is not None and self._open_batch[0] is items:
                self._open_batch = None
            try:
                return await self._process_batch(items)
            except PinchError as error:
                return [error] * len(items)
