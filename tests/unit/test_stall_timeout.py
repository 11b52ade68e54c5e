"""A read times out only while it makes no progress."""

import asyncio
import contextlib
import ssl
from types import SimpleNamespace

import pytest

from pinch.model.digest import BLOCK_BYTES, create_chunk_reference, hash_blocks
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.worker.agent import limit_stalls
from pinch.worker.fetch.fetcher import STALL_NOTICE_SECONDS, Fetcher
from pinch.worker.fetch.transfer import Transfer

CONTENTS = [bytes([index]) * BLOCK_BYTES for index in range(2)]
CHUNKS = [create_chunk_reference(content) for content in CONTENTS]
STALL_TIMEOUT_SECONDS = 2
PIECE_COUNT = 100


@contextlib.asynccontextmanager
async def serve_slowly(response_seconds, unavailable_chunk=None):
    """Yield an origin whose only node sends each response in pieces, in the loop that runs the fetcher."""

    async def serve_connection(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.IncompleteReadError):
            while head := await reader.readuntil(b"\r\n\r\n"):
                (index,) = (index for index, item in enumerate(CHUNKS) if item.digest.hex().encode() in head)
                if CHUNKS[index] == unavailable_chunk:
                    writer.write(b"HTTP/1.1 503 Unavailable\r\nContent-Length: 0\r\n\r\n")
                    continue
                body = hash_blocks(CONTENTS[index]) + CONTENTS[index]
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(body))
                piece_bytes = -(-len(body) // PIECE_COUNT)
                for start in range(0, len(body), piece_bytes):
                    writer.write(body[start : start + piece_bytes])
                    await asyncio.sleep(response_seconds / PIECE_COUNT)

    server = await asyncio.start_server(serve_connection, "127.0.0.1", 0)
    node = StorageNode("slow", f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
    cluster_map = ClusterMap(1, [node, node], OWNER_PAIR.pack(0, 1))
    with contextlib.closing(server):
        yield SimpleNamespace(
            dataset_id="0" * 32, capability="", cluster_map=cluster_map, refresh_map=lambda: None
        )


def create_fetcher(stall_timeout=STALL_TIMEOUT_SECONDS):
    return Fetcher(ssl.create_default_context(), stall_timeout, 16, lambda *arguments: None)


def start_read(fetcher, origin, chunk, is_awaited=True):
    """Return a future of whether the block has arrived."""
    future = asyncio.get_running_loop().create_future()
    receiver = SimpleNamespace(
        is_awaited=lambda indexes: is_awaited,
        get_views=lambda indexes: [memoryview(bytearray(BLOCK_BYTES))],
        complete_blocks=lambda indexes, table: future.set_result(True),
        abandon_blocks=lambda indexes: future.set_result(False),
        report_stall=lambda errors, is_final: None,
    )
    fetcher.start_transfer(Transfer(origin, chunk, range(1), receiver, is_awaited))
    return future


async def test_read_outlasts_the_timeout_while_its_data_or_an_earlier_prefetch_arrives():
    async with serve_slowly(1.5 * STALL_TIMEOUT_SECONDS) as origin:
        fetcher = create_fetcher()
        start_read(fetcher, origin, CHUNKS[0], is_awaited=False)
        assert await start_read(fetcher, origin, CHUNKS[1])


@pytest.mark.parametrize("is_available", [True, False])
async def test_interrupt_fails_only_a_stalled_read(is_available):
    async with serve_slowly(STALL_NOTICE_SECONDS + 1, None if is_available else CHUNKS[0]) as origin:
        fetcher = create_fetcher(3600)
        read = start_read(fetcher, origin, CHUNKS[0])
        fetcher.expire_awaited_transfers(0)
        assert await read == is_available


async def test_unavailable_chunk_times_out_while_its_node_serves_others():
    async with serve_slowly(0.05, CHUNKS[1]) as origin:
        fetcher = create_fetcher()
        read = start_read(fetcher, origin, CHUNKS[1])
        while not read.done():
            assert await start_read(fetcher, origin, CHUNKS[0])
        assert not read.result()


def test_suspension_does_not_count_towards_a_stall_at_the_fetch_limit(monkeypatch):
    failures, clock = [], SimpleNamespace(now=1000.0)
    monkeypatch.setattr(limit_stalls, "time", SimpleNamespace(monotonic=lambda: clock.now))
    record = SimpleNamespace(fail_chunk=lambda chunk, reason: failures.append(clock.now))
    services = SimpleNamespace(settings=SimpleNamespace(stall_timeout=10), record=record)
    session = SimpleNamespace(limit=SimpleNamespace(max_bytes=1), version=SimpleNamespace(label="study@1"))
    stalls = limit_stalls.LimitStalls(services, "pinch limit")
    for seconds in [0.05] * 100 + [3600] + [0.05] * 120:
        clock.now += seconds
        stalls.block_request("request", session, None)
    assert failures[0] == pytest.approx(1000 + 3600 + 10, abs=0.7)
