"""Runs batches of work in processes that each have their own connections to the cluster.

Hashing 64 KiB blocks does not scale across threads, and TLS needs a core for each GB/s.
"""

import asyncio
import contextlib
import multiprocessing
import os
import queue
import select
import signal
import subprocess
import threading
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterator,
)
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import NamedTuple, TypeVar

import uvloop

from pinch.common.config import ClientConfig
from pinch.common.errors import PinchError
from pinch.common.system.allocator import retain_large_buffers
from pinch.common.system.python_command import create_python_command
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
    """Each process has its own connection, so its death is an EOF even in the middle of a result.

    ProcessPoolExecutor would then wait forever, and its processes import from the working directory.
    """
    idle_connections: queue.SimpleQueue[Connection] = queue.SimpleQueue()
    new_connections: set[Connection] = set()

    def handle_batch(batch: T) -> R:
        connection = idle_connections.get()
        try:
            if connection in new_connections:
                new_connections.remove(connection)
                connection.send((config, create_handler))
            connection.send(batch)
            result: R
            result, error = connection.recv()
        except (EOFError, OSError):
            raise PinchError("a transfer process was killed; run the command again to resume") from None
        finally:
            idle_connections.put(connection)
        if error:
            raise error
        return result

    with contextlib.ExitStack() as stack:
        connections = [tuple(map(stack.enter_context, multiprocessing.Pipe())) for _ in range(process_count)]
        executor = ThreadPoolExecutor(process_count)
        stack.callback(executor.shutdown, cancel_futures=True)
        for connection, child_connection in connections:
            stack.callback(stack.enter_context(_start_process(child_connection)).kill)
            new_connections.add(connection)
            idle_connections.put(connection)
        yield lambda batch: asyncio.wrap_future(executor.submit(handle_batch, batch))


def _start_process(connection: Connection) -> subprocess.Popen[bytes]:
    # The process inherits the mask, so that Ctrl-C prints no traceback.
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        with connection:
            command = create_python_command(__name__, "serve_batches")
            return subprocess.Popen(command, stdin=connection.fileno())
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)


def serve_batches() -> None:
    """The main function of a pool's process. Its standard input is the connection to the pool."""

    def exit_when_closed() -> None:
        poller = select.poll()
        poller.register(0, select.POLLHUP)
        poller.poll()
        os._exit(0)

    retain_large_buffers()
    threading.Thread(target=exit_when_closed, daemon=True).start()
    connection = Connection(0)
    runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
    runner.get_loop().set_exception_handler(log_loop_exception)
    exit_stack = contextlib.AsyncExitStack()
    with contextlib.suppress(EOFError, ConnectionError):
        config, create_handler = connection.recv()
        metadata = runner.run(exit_stack.enter_async_context(connect_cluster(config, KEEPALIVE_SECONDS)))
        handle_batch = create_handler(metadata)
        while True:
            batch = connection.recv()
            try:
                connection.send((runner.run(handle_batch(batch)), None))
            except Exception as error:
                connection.send((None, error))
    os._exit(0)
