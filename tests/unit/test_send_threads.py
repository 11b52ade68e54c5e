"""A node that sends from threads returns the same responses."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from pinch.common.errors import NotFoundError
from pinch.common.transport import send_threads as send_threads_module
from pinch.common.transport import tls_transport
from pinch.common.transport.connection import Head
from pinch.common.transport.protocol_version import SCHEME
from pinch.common.transport.send_threads import SendThreads
from pinch.common.transport.tokens import TokenSigner, TokenVerifier
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.messages import Chunk
from pinch.server.storage import read_protocol
from pinch.server.storage.chunk_store import ChunkStore
from pinch.server.storage.read_protocol import ReadProtocol
from pinch.server.storage.reader import ChunkReader
from tests.unit.test_listener import HOST, create_contexts
from tests.unit.test_tls_transport import run_client

DATASET_ID = "d" * 32
DATA = random.Random(0).randbytes(CHUNK_BYTES - 1000)
REFERENCE = create_chunk_reference(DATA)


@pytest.mark.parametrize("probability", [0.5, 1])
def test_pipelined_requests_of_several_connections_get_their_blocks(tmp_path, monkeypatch, probability):
    threads, generator, signer = SendThreads(4), random.Random(0), TokenSigner("01" * 32)
    threads.has_free_thread = lambda: generator.random() < probability
    for module in tls_transport, read_protocol:
        monkeypatch.setattr(module, "send_threads", threads)
    server_context, client_context = create_contexts(tmp_path)
    store, table = ChunkStore(tmp_path), hash_blocks(DATA)
    store.write_chunks(DATASET_ID, [Chunk(REFERENCE, memoryview(DATA))])
    chunk_reader = ChunkReader(store, TokenVerifier(signer.public_key), lambda _: NotFoundError("absent"))
    headers = f"Authorization: {SCHEME} {signer.create_capability('read', DATASET_ID)}\r\n\r\n"

    async def read_ranges(port, ranges):
        reader, writer = await asyncio.open_connection(HOST, port, ssl=client_context)
        requests = []
        for _ in range(30):
            first = ranges.randrange(64)
            count, is_prefetch = ranges.choice([1, 64 - first, min(16, 64 - first)]), ranges.random() < 0.7
            requests.append(RangeRequest(DATASET_ID, REFERENCE.digest.hex(), first, count, 1, is_prefetch))
            writer.write(f"GET {requests[-1].format_target()} HTTP/1.1\r\n{headers}".encode())
            await asyncio.sleep(0)
        while requests:
            head = Head(await reader.readuntil(b"\r\n\r\n"))
            request = requests.pop(head.skip_count)
            data = DATA[request.first_block * BLOCK_BYTES :][: request.block_count * BLOCK_BYTES]
            assert (head.status, await reader.readexactly(head.length) == table + data) == (200, True)
        writer.close()

    async def run_connections(port):
        await asyncio.gather(*(read_ranges(port, random.Random(seed)) for seed in range(4)))

    run_client(server_context, lambda: ReadProtocol(chunk_reader, asyncio.Protocol), run_connections)
    assert threads._submitted_count


@pytest.mark.parametrize(
    ("core_count", "cpu_seconds", "expected"), [(8, 0.3, False), (8, 0.9, True), (2, 0.9, False)]
)
def test_threads_are_used_only_by_a_busy_process_with_spare_cores(
    monkeypatch, core_count, cpu_seconds, expected
):
    clock = SimpleNamespace(monotonic=lambda: 0, process_time=lambda: 0)
    monkeypatch.setattr(send_threads_module, "time", clock)
    threads = SendThreads(core_count)
    clock.monotonic, clock.process_time = lambda: 1, lambda: cpu_seconds
    assert threads.has_free_thread() == expected
