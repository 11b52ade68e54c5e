import asyncio
import math
import socket
import ssl
from types import SimpleNamespace

import psutil
import pytest

from pinch.common.errors import UsageError
from pinch.model.digest import create_chunk_reference
from pinch.model.placement import OWNER_PAIR, ClusterMap, StorageNode
from pinch.policy.scheduler.memory_pressure import MemoryPressure
from pinch.worker.fetch import pool, scaling
from pinch.worker.fetch.fetcher import Fetcher
from pinch.worker.fetch.transfer import Transfer
from pinch.worker.ipc.slot_memory import create_slot_memory
from tests.support.waiting import TIMEOUT_SECONDS

GIB = 1 << 30


@pytest.mark.parametrize(
    ("cpu_count", "limit_bytes", "headroom_bytes", "expected_counts"),
    [
        (16, 256 << 20, 200 << 20, [0, 0, 0]),
        (2, 16 * GIB, 8 * GIB, [0, 0, 0]),
        (4, 16 * GIB, 8 * GIB, [2, 2, 2]),
        (16, 16 * GIB, 8 * GIB, [2, 4, 8]),
        (16, 16 * GIB, 100 << 20, [0, 0, 0]),
    ],
)
def test_count_grows_under_load_up_to_the_limits(
    monkeypatch, cpu_count, limit_bytes, headroom_bytes, expected_counts
):
    monkeypatch.setattr(scaling, "count_usable_cpus", lambda: cpu_count)
    monkeypatch.setattr(scaling, "get_memory_limit", lambda: limit_bytes)
    monkeypatch.setattr(scaling, "get_memory_headroom", lambda: headroom_bytes)
    assert scaling.choose_count(0, 0.2, 300e6) == scaling.choose_count(0, 0.7, 150e6) == 0
    assert scaling.choose_count(0, 1, 20e6) == 0
    assert scaling.choose_count(0, 1, 150e6) == min(expected_counts[0], 1)
    assert scaling.choose_count(1, 1, 150e6) == 1
    assert scaling.choose_count(2, 0.7, 300e6) == 2
    count = 0
    assert [count := scaling.choose_count(count, 1, 300e6) for _ in expected_counts] == expected_counts


@pytest.mark.parametrize(
    ("stall_shares", "expected_count"), [([1] * 4, 2), ([0] * 12, 0), ([1, 1, 1, 0] * 3, 0)]
)
async def test_processes_start_only_while_readers_keep_waiting(monkeypatch, stall_shares, expected_count):
    clock = SimpleNamespace(seconds=1.0, stall_seconds=0.0)
    clock.monotonic = clock.thread_time = lambda: clock.seconds
    monkeypatch.delenv(scaling.COUNT_VARIABLE, raising=False)
    monkeypatch.setattr(pool, "time", clock)
    monkeypatch.setattr(scaling, "get_max_count", lambda process_count: 2)
    pressure = MemoryPressure(0)
    pressure.add_sample(0, 0)
    processes = pool.ProcessPool("", create_slot_memory(1), math.inf, pressure)
    processes.get_stall_seconds = lambda now: clock.stall_seconds
    for share in stall_shares:
        clock.seconds += scaling.SAMPLE_SECONDS
        clock.stall_seconds += share * scaling.SAMPLE_SECONDS
        processes.record_bytes(100_000_000)
    assert processes._target_count == expected_count
    await processes.close()


@pytest.mark.parametrize("text", ["-1", "many", "33", "9" * 5000])
def test_invalid_count_is_refused(monkeypatch, text):
    monkeypatch.setenv(scaling.COUNT_VARIABLE, text)
    with pytest.raises(UsageError, match=scaling.COUNT_VARIABLE):
        scaling.read_fixed_count()


@pytest.mark.parametrize("action", ["resume", "kill"])
def test_slot_stays_reserved_until_its_writer_confirms_the_cancellation_or_exits(
    monkeypatch, cluster, action
):
    monkeypatch.setenv(scaling.COUNT_VARIABLE, "1")
    monkeypatch.setattr(pool, "RESPONSE_TIMEOUT_SECONDS", TIMEOUT_SECONDS)

    async def cancel_transfer(nodes):
        pressure = MemoryPressure(0)
        pressure.add_sample(0, 1 << 30)
        processes = pool.ProcessPool(cluster.config.ca_certificate, create_slot_memory(1), math.inf, pressure)
        while (process := processes.choose_idle_process()) is None:
            await asyncio.sleep(0.01)
        writer, is_abandoned = psutil.Process(process._process.pid), asyncio.Event()
        origin = SimpleNamespace(
            dataset_id="0" * 32, capability="", cluster_map=ClusterMap(1, nodes, OWNER_PAIR.pack(0, 1))
        )
        receiver = SimpleNamespace(is_awaited=lambda _: False, abandon_blocks=lambda _: is_abandoned.set())
        transfer = Transfer(origin, create_chunk_reference(b"x"), range(1), receiver, True, slots=[0])
        fetcher = Fetcher(ssl.create_default_context(), math.inf, 1, None, processes)
        try:
            fetcher.start_transfer(transfer)
            writer.suspend()
            while writer.status() != psutil.STATUS_STOPPED:
                await asyncio.sleep(0.01)
            fetcher.end_transfer(transfer)
            await asyncio.sleep(0.2)
            assert not is_abandoned.is_set()
            getattr(writer, action)()
            await is_abandoned.wait()
        finally:
            await processes.close()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        nodes = [StorageNode(name, f"127.0.0.1:{listener.getsockname()[1]}") for name in ("first", "second")]
        asyncio.run(asyncio.wait_for(cancel_transfer(nodes), TIMEOUT_SECONDS))
