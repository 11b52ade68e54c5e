import asyncio
import time

import pytest

from pinch.common.transport.tls import create_pinning_context
from pinch.server.metadata.store.gateway import EtcdGateway


async def test_cancellation_survives_a_pause_in_which_the_request_times_out(monkeypatch):
    """A caller that got UnavailableError instead would retry beyond its own timeout, forever."""
    writers = asyncio.Queue()

    async def read_request(reader, writer):
        await reader.readline()
        writers.put_nowait(writer)

    async with await asyncio.start_server(read_request, "127.0.0.1") as server:
        gateway = EtcdGateway(
            f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", create_pinning_context()
        )
        call = asyncio.create_task(gateway.call("kv/txn", {}, dict, timeout_seconds=100))
        writer = await writers.get()
        loop = asyncio.get_running_loop()
        loop.call_later(200, call.cancel)
        # Both timers expire in one iteration of the event loop.
        monkeypatch.setattr(loop, "time", lambda: time.monotonic() + 300)
        try:
            with pytest.raises(asyncio.CancelledError):
                await call
        finally:
            writer.close()
            await gateway.close()
