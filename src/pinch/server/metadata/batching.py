"""Group commit: concurrent requests share one transaction."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from itertools import compress
from typing import Generic, TypeVar

from pinch.common.errors import PinchError
from pinch.server.metadata.store.interface import MAX_TRANSACTION_KEYS, KeyValueStore, Transaction

UNPACED_BATCH_COUNT = 16  # An idle batcher starts this many batches without a delay.

Item = TypeVar("Item")
Result = TypeVar("Result")


class Batcher(Generic[Item, Result]):
    """Processes one batch at a time, of the items that arrived meanwhile.

    Under sustained load, batches start interval_seconds apart. That bounds the CPU time of the transactions,
    which costs far more for each transaction than for each item.
    """

    def __init__(
        self,
        process_batch: Callable[[list[Item]], Awaitable[Sequence[Result | PinchError]]],
        max_item_count: int,
        interval_seconds: float,
    ) -> None:
        """process_batch returns a result or an error for each item, or raises an error for all."""
        self._process_batch = process_batch
        self._max_item_count = max_item_count
        self._interval_seconds = interval_seconds
        self._next_start_time = -math.inf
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
            now = time.monotonic()
            start_time = max(self._next_start_time, now - UNPACED_BATCH_COUNT * self._interval_seconds)
            if len(items) < self._max_item_count:
                self._next_start_time = start_time + self._interval_seconds
                await asyncio.sleep(start_time - now)
            if self._open_batch is not None and self._open_batch[0] is items:
                self._open_batch = None
            try:
                return await self._process_batch(items)
            except PinchError as error:
                return [error] * len(items)


async def commit_serially(
    store: KeyValueStore, batch: list[tuple[Transaction, Collection[str]]]
) -> list[bool]:
    """Commit transactions as if in turn, and return for each whether it is known to be applied.

    One is skipped if an earlier one puts a key that it compares. Each has marker keys, which several may
    share. Those are rewritten even if it fails.
    """
    selected: dict[int, Transaction] = {}
    markers: set[str] = set()
    put_keys: set[str] = set()
    key_count = 0
    for index, (transaction, marker_keys) in enumerate(batch):
        has_capacity = key_count < MAX_TRANSACTION_KEYS // 2  # Long keys reach MAX_TRANSACTION_BYTES first.
        if has_capacity and put_keys.isdisjoint(transaction.expected_revisions):
            selected[index] = transaction
            markers.update(marker_keys)
            put_keys.update(transaction.puts, marker_keys)
            key_count += sum(map(len, transaction)) + len(marker_keys)
    marker_transactions = [Transaction(puts=dict.fromkeys(markers, b""))] if markers else []
    results = await store.commit_batch([*selected.values(), *marker_transactions])
    applied = set(compress(selected, results))
    return [index in applied for index in range(len(batch))]
