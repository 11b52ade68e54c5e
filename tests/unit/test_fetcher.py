import asyncio
import socket
import ssl
from types import SimpleNamespace

from pinch.model.digest import create_chunk_reference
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
