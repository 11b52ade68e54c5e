import asyncio
import contextlib
import math
import os
import socket
import ssl
from types import SimpleNamespace

from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.policy.routing.hedging import MAX_LATENCY_SECONDS
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.fetch.transfer import Transfer


def test_every_replica_is_asked_before_the_stall_timeout_despite_a_high_latency_estimate():
    async def fetch_from(nodes):
        final_errors = asyncio.get_running_loop().create_future()
        origin = SimpleNamespace(
            dataset_id="0" * 32, capability="", cluster_map=ClusterMap(1, nodes, OWNER_PAIR.pack(0, 1))
        )
        receiver = SimpleNamespace(
            is_awaited=lambda indexes: True,
            abandon_blocks=lambda indexes: None,
            get_views=lambda indexes: [memoryview(bytearray(1))],
            report_stall=lambda errors, is_final: final_errors.set_result(errors),
        )
        fetcher = Fetcher(ssl.create_default_context(), 1, 16, None)
        fetcher._hedging.latency_seconds = MAX_LATENCY_SECONDS
        fetcher.start_transfer(Transfer(origin, create_chunk_reference(b"x"), range(1), receiver, True))
        return await final_errors

    with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
        nodes = [
            StorageNode(name, f"127.0.0.1:{listener.getsockname()[1]}")
            for name, listener in (("first", first), ("second", second))
        ]
        assert asyncio.run(fetch_from(nodes)) == {"first": "no answer", "second": "no answer"}


async def test_awaited_blocks_complete_before_the_rest_of_their_response_arrives():
    content, completions = os.urandom(4 * BLOCK_BYTES), asyncio.Queue()
    body, memory, may_finish = hash_blocks(content) + content, bytearray(len(content)), asyncio.Event()

    async def answer_request(reader, writer):
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(
                b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body) + body[: -2 * BLOCK_BYTES]
            )
            await may_finish.wait()
            writer.write(body[-2 * BLOCK_BYTES :])
            await reader.read()

    with contextlib.closing(await asyncio.start_server(answer_request, "127.0.0.1", 0)) as server:
        node = StorageNode("node", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        origin = SimpleNamespace(
            dataset_id="0" * 32, capability="", cluster_map=ClusterMap(1, [node, node], OWNER_PAIR.pack(0, 1))
        )
        receiver = SimpleNamespace(
            is_awaited=lambda indexes: indexes.start < 2,
            get_views=lambda indexes: [memoryview(memory)],
            complete_blocks=lambda indexes, block_table: completions.put_nowait(indexes),
        )
        fetcher = Fetcher(ssl.create_default_context(), math.inf, 16, lambda *arguments: None)
        fetcher.start_transfer(Transfer(origin, create_chunk_reference(content), range(4), receiver, False))
        assert await completions.get() == range(2)
        assert memory[: 2 * BLOCK_BYTES] == content[: 2 * BLOCK_BYTES]
        may_finish.set()
        assert await completions.get() == range(2, 4)
    assert memory == content
