"""Runs batches of work in processes that each have their own connections to the cluster.

Hashing 64 KiB blocks does not scale across threads, and TLS needs a core for each GB/s.
"""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterator,
)
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, TypeVar

import uvloop

from pinch.common.config import ClientConfig
from pinch.common.errors import PinchError
from pinch.common.system.allocator import retain_large_buffers
from pinch.common.system.resources import get_memory_limit
from pinch.common.transport.client import MetadataClient, connect_cluster
from pinch.common.transport.loop_exceptions import log_loop_exception
from pinch.tools.iteration import chain_items, map_in_order

BATCHES_PER_PROCESS = 2  # With fewer, starting a process takes longer than the work that it does.
PROCESS_MEMORY_BYTES = 512 << 20
# An idle TLS connection holds over 0.5 MiB, and there may be one for each of 2,048 nodes.
KEEPALIVE_SECONDS = 5

T = TypeVar("T")
R = TypeVar("R")
HandlerFactory = Callable[[MetadataClient], Callable[[T], Awaitable[R]]]
"""Called once in each process, so it must be picklable."""


def get_default_process_count() -> int:
    # A process waits for each batch's fsync, so even a small machine needs several.
    return min(max(len(os.sched_getaffinity(0)), 4), 16, max(get_memory_limit() // PROCESS_MEMORY_BYTES, 1))


class BatchProcessPool(NamedTuple):
    config: ClientConfig
    metadata: MetadataClient
    max_process_count: int

    async def run_batches(
        self,
        create_handler: HandlerFactory[T, R],
        batches: AsyncIterator[T],
        record_result: Callable[[T, R], object],
    ) -> None:
        """Call record_result in the order of `batches`. A few batches are handled in this process."""
        first_batches = []
        async for batch in batches:
            first_batches.append(batch)
            if len(first_batches) == self.max_process_count * BATCHES_PER_PROCESS:
                break
        process_count = len(first_batches) // BATCHES_PER_PROCESS
        all_batches = chain_items(first_batches, batches)
        with (
            _start_processes(process_count, self.config, create_handler)
            if process_count > 1
            else contextlib.nullcontext(create_handler(self.metadata))
        ) as handle_batch:
            concurrency = 3 * process_count if process_count > 1 else min(self.max_process_count, 2)
            results = map_in_order(handle_batch, all_batches, concurrency)
            async with contextlib.aclosing(results):
                async for batch, result in results:
                    record_result(batch, result)


@contextlib.contextmanager
def _start_processes(
    process_count: int, config: ClientConfig, create_handler: HandlerFactory[T, R]
) -> Iterator[Callable[[T], Awaitable[R]]]:
    context = multiprocessing.get_context("spawn")
    # The processes exit when this pipe closes, which also happens if this process is killed.
    reader, writer = context.Pipe(duplex=False)
    executor = ProcessPoolExecutor(
        process_count, context, _initialize_process, (reader, config, create_handler)
    )

    def submit_batch(batch: T) -> Awaitable[R]:
        # A new process inherits the mask, so that Ctrl-C during its imports prints no traceback.
        mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
        try:
            return asyncio.wrap_future(executor.submit(_handle_batch, batch))
        finally:
            signal.pthread_sigmask(signal.SIG_SETMASK, mask)

    try:
        yield submit_batch
    except BrokenProcessPool:
        raise PinchError("a transfer process was killed; run the command again to resume") from None
    finally:
        writer.close()
        executor.shutdown(cancel_futures=True)
        reader.close()


class _ProcessState(NamedTuple):
    runner: asyncio.Runner
    handle_batch: Callable[[Any], Any]
    exit_stack: contextlib.AsyncExitStack


_process_state: _ProcessState


def _initialize_process(pipe: Connection, config: ClientConfig, create_handler: HandlerFactory[T, R]) -> None:
    global _process_state

    def exit_when_closed() -> None:
        pipe.poll(None)
        os._exit(0)

    retain_large_buffers()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_when_closed, daemon=True).start()
    runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
    runner.get_loop().set_exception_handler(log_loop_exception)
    exit_stack = contextlib.AsyncExitStack()
    metadata = runner.run(exit_stack.enter_async_context(connect_cluster(config, KEEPALIVE_SECONDS)))
    _process_state = _ProcessState(runner, create_handler(metadata), exit_stack)


def _handle_batch(batch: object) -> Any:
    return _process_state.runner.run(_process_state.handle_batch(batch))
