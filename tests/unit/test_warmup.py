"""Padding adds little to a run's traffic, whatever the number of nodes."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from pinch.worker.agent.record import RunRecord
from pinch.worker.agent.warmup import ConnectionWarmer


@pytest.mark.parametrize("version_bytes", [2 << 30, 20 << 30])
@pytest.mark.parametrize("node_count", [4, 36])
@pytest.mark.parametrize(("is_quiet", "divisor"), [(False, 1000), (True, 100)])
async def test_padding_is_a_small_share_of_the_version(node_count, version_bytes, is_quiet, divisor):
    def send_request(method, target, capability, body, response):
        response.future.set_result((200, b""))

    connections = [
        AsyncMock(connect_seconds=0.02, handlers=[], is_connected=True, received_bytes=0, send=send_request)
        for _ in range(node_count)
    ]
    origin, record, coroutines = Mock(dataset_id="0" * 32), RunRecord(Mock()), []
    origin.cluster_map.epoch = 1
    warmer = ConnectionWarmer(connections, origin, record, version_bytes, coroutines.append, is_quiet)
    for _ in range(300):
        warmer.note_miss()
    await asyncio.gather(*coroutines)
    assert record.bytes_fetched <= version_bytes / divisor
    assert record.bytes_fetched > 0 or version_bytes / node_count < divisor * (1 << 20) // 8
