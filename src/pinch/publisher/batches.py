"""Reads, hashes and uploads the source in batches, in several processes if it is large.

Hashing 64 KiB blocks does not scale across threads, and TLS needs a core for each GB/s.
"""

import asyncio
import contextlib
import multiprocessing
import os
import signal
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from multiprocessing.connection import Connection
from typing import NamedTuple

import uvloop

from pinch.cluster.allocator import retain_large_buffers
from pinch.config import ClientConfig
from pinch.errors import PinchError
from pinch.model.digest import CHUNK_BYTES, count_chunks, create_chunk_reference
from pinch.model.manifest import MAX_INLINE_BYTES
from pinch.model.messages import Chunk, PublishRegistration
from pinch.publisher.source import SourceFile, read_chunk
from pinch.publisher.uploader import Uploader
from pinch.transport.client import connect_cluster
from pinch.transport.tasks import run_for_each

BATCH_BYTES = 8 * CHUNK_BYTES
BATCH_PIECE_COUNT = 2048
BATCHES_PER_PROCESS = 2  # With fewer, starting a process takes longer than the work that it does.


class Piece(NamedTuple):
    """One chunk of a file, or the whole of an inline file."""

    file: SourceFile
    chunk_index: int

    @property
    def size(self) -> int:
        return min(CHUNK_BYTES, self.file.size - self.chunk_index * CHUNK_BYTES)


class BatchResult(NamedTuple):
    contents: list[bytes]  # For each piece, its digest, or its data if it is inline.
    uploaded_bytes: int


class ProcessArguments(NamedTuple):
    config: ClientConfig
    registration: PublishRegistration
    timeout_seconds: float


def create_batches(pieces: Iterable[Piece]) -> Iterator[list[Piece]]:
    batch: list[Piece] = []
    size = 0
    for piece in pieces:
        batch.append(piece)
        size += piece.size
        if size >= BATCH_BYTES or len(batch) == BATCH_PIECE_COUNT:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


def iterate_pieces(files: Iterable[SourceFile]) -> Iterator[Piece]:
    return (Piece(file, index) for file in files for index in range(count_chunks(file.size)))


async def upload_batch(uploader: Uploader, root: bytes, batch: list[Piece]) -> BatchResult:
    contents = []
    chunks = {}
    for piece in batch:
        data = read_chunk(root, *piece)
        if piece.file.size <= MAX_INLINE_BYTES:
            contents.append(data)
        else:
            reference = create_chunk_reference(data)
            chunks[reference] = Chunk(reference, memoryview(data))
            contents.append(reference.digest)
    return BatchResult(contents, await uploader.upload_chunks(chunks))


async def upload_batches(
    uploader: Uploader,
    arguments: ProcessArguments,
    root: bytes,
    batches: list[list[Piece]],
    max_process_count: int,
    record_result: Callable[[list[Piece], BatchResult], None],
) -> None:
    process_count = min(max_process_count, len(batches) // BATCHES_PER_PROCESS)
    if process_count < 2:

        async def upload_here(batch: list[Piece]) -> None:
            record_result(batch, await upload_batch(uploader, root, batch))

        await run_for_each(upload_here, batches, 2)
        return
    with _create_pool(process_count, arguments) as pool:

        async def upload_in_pool(batch: list[Piece]) -> None:
            record_result(batch, await asyncio.wrap_future(pool.submit(_upload_in_process, root, batch)))

        await run_for_each(upload_in_pool, batches, 2 * process_count)


@contextlib.contextmanager
def _create_pool(process_count: int, arguments: ProcessArguments) -> Iterator[ProcessPoolExecutor]:
    context = multiprocessing.get_context("spawn")
    # The processes exit when this pipe closes, which also happens if this process is killed.
    reader, writer = context.Pipe(duplex=False)
    pool = ProcessPoolExecutor(process_count, context, _start_process, (reader, arguments))
    try:
        yield pool
    except BrokenProcessPool:
        raise PinchError("an upload process was killed; run the command again to resume") from None
    finally:
        writer.close()
        pool.shutdown(cancel_futures=True)
        reader.close()


class _ProcessState(NamedTuple):
    runner: asyncio.Runner
    uploader: Uploader
    exit_stack: contextlib.AsyncExitStack


_process_state: _ProcessState


def _start_process(pipe: Connection, arguments: ProcessArguments) -> None:
    global _process_state

    def exit_when_closed() -> None:
        pipe.poll(None)
        os._exit(0)

    retain_large_buffers()
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_when_closed, daemon=True).start()
    runner = asyncio.Runner(loop_factory=uvloop.new_event_loop)
    exit_stack = contextlib.AsyncExitStack()
    metadata = runner.run(exit_stack.enter_async_context(connect_cluster(arguments.config)))
    uploader = Uploader(metadata, arguments.registration, arguments.timeout_seconds)
    _process_state = _ProcessState(runner, uploader, exit_stack)


def _upload_in_process(root: bytes, batch: list[Piece]) -> BatchResult:
    return _process_state.runner.run(upload_batch(_process_state.uploader, root, batch))
