"""The admission queue, and the group commit behind it."""

import asyncio
import contextlib
import uuid
from unittest import mock

import pytest
from aiohttp import web

from pinch.model.protocol import AdmissionRequest
from pinch.server.metadata import admission_queue
from pinch.server.metadata.admission_queue import AdmissionRate
from pinch.server.metadata.catalog import Catalog
from pinch.server.metadata.run_registry import RunRegistry
from tests.unit.test_catalog import publish_version, store  # noqa: F401


async def test_a_full_queue_refuses_with_retry_after_and_then_recovers(monkeypatch):
    monkeypatch.setattr(admission_queue, "MAX_WAIT_SECONDS", 0.01)
    queue = admission_queue.AdmissionQueue()
    for _ in range(2):
        async with contextlib.AsyncExitStack() as stack:
            for _ in range(admission_queue.MAX_ACTIVE_COUNT):
                await stack.enter_async_context(queue.hold_slot(uuid.uuid4().hex))
            with pytest.raises(web.HTTPTooManyRequests) as refusal:
                await stack.enter_async_context(queue.hold_slot(uuid.uuid4().hex))
            assert refusal.value.headers["Retry-After"] == "1"


async def test_concurrent_runs_share_transactions_despite_retries_and_a_stale_cache(store):  # noqa: F811
    catalog = Catalog(store)
    registry = RunRegistry(store, catalog)
    requests = [AdmissionRequest("study", "", uuid.uuid4().hex, None) for _ in range(200)]

    async def admit_runs(selected):
        records = await asyncio.gather(*(registry.admit_run(request, "user") for request in selected))
        return [record.version.number for record in records]

    dataset_id = (await publish_version(catalog, "first")).dataset_id
    await admit_runs(requests[:1])
    store.operation_count = 0
    assert await admit_runs(requests[1:100]) == [1] * 99
    assert store.operation_count == 1
    await publish_version(catalog, "second")
    assert await admit_runs(requests[90:] + requests[-5:]) == [1] * 10 + [2] * 105
    assert len(await store.get_range("runs/")) == 200
    await asyncio.gather(*(registry.end_run(dataset_id, request.run_id) for request in requests))
    assert await store.get_range("runs/") == []


async def test_hedged_admissions_do_not_bisect_a_batch(store, monkeypatch):  # noqa: F811
    catalog = Catalog(store)
    version = await publish_version(catalog, "first")
    requests = [AdmissionRequest("study", "", f"{index:032x}", None) for index in range(64)]
    first_replica, second_replica = RunRegistry(store, catalog), RunRegistry(store, catalog)
    await second_replica.admit_run(requests.pop(), "user")
    for request in requests[::4]:
        await first_replica.admit_run(request, "user")
    monkeypatch.setattr(store, "_apply_transaction", mock.AsyncMock(wraps=store._apply_transaction))
    records = await asyncio.gather(*(second_replica.admit_run(request, "user") for request in requests))
    assert all(record.version == version for record in records)
    assert store._apply_transaction.await_count == 1
    assert len(await store.get_range("runs/")) == 64


def test_only_the_first_runs_of_a_study_find_the_replica_quiet():
    rate = AdmissionRate()
    assert [rate.record_admission(index / 50) for index in range(500)] == [True] * 4 + [False] * 496
    assert all(rate.record_admission(seconds) for seconds in range(20, 60, 2))


def test_a_burst_needs_many_recent_admissions():
    rate = AdmissionRate()
    for seconds in range(100):
        rate.record_admission(seconds)
        assert not rate.is_in_burst(seconds)
    for _ in range(admission_queue.BURST_COUNT):
        rate.record_admission(100)
    assert rate.is_in_burst(100)
    assert not rate.is_in_burst(100 + admission_queue.BURST_SECONDS)
