"""Asynchronous counterparts of `itertools.chain` and `map`."""

import asyncio
from collections import deque
from collections.abc import AsyncGenerator, AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable
from typing import TypeVar

T = TypeVar("T")
R = TypeVar("R")


async def chain_items(*iterables: Iterable[T] | AsyncIterable[T]) -> AsyncIterator[T]:
    for iterable in iterables:
        if isinstance(iterable, AsyncIterable):
            async for item in iterable:
                yield item
        else:
            for item in iterable:
                yield item


async def map_in_order(
    function: Callable[[T], Awaitable[R]], items: AsyncIterable[T], concurrency: int
) -> AsyncGenerator[tuple[T, R], None]:
    """Yield each item with its result, while the next ones are in progress."""
    pending: deque[tuple[T, asyncio.Future[R]]] = deque()
    try:
        async for item in items:
            future: asyncio.Future[R] = asyncio.ensure_future(function(item))
            # Only the first error is raised. This keeps asyncio from logging the others.
            future.add_done_callback(lambda future: future.cancelled() or future.exception())
            pending.append((item, future))
            if len(pending) == concurrency:
                item, future = pending.popleft()
                yield item, await future
        while pending:
            item, future = pending.popleft()
            yield item, await future
    finally:
        for _, future in pending:
            future.cancel()
