"""etcd's space quota, and the alarm that stops all writes."""

import contextlib
import os
from functools import partial

import pytest

from pinch.common.errors import UnavailableError
from pinch.server.metadata.store import quota
from pinch.server.metadata.store.records import RecordClient
from tests.store_cluster import create_settings, wait_until
from tests.store_replica import start_stores
from tests.unit.test_store_member import run_member

VALUE_BYTES = 500_000


@pytest.fixture(autouse=True)
def small_quota(monkeypatch):
    monkeypatch.setattr(quota, "QUOTA_BYTES", 16 * VALUE_BYTES)
    monkeypatch.setattr(quota, "FULL_RETRY_SECONDS", 0)


async def test_history_beyond_the_quota_does_not_stop_writes(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        stores = await start_stores(stack, *create_settings(tmp_path))
        await wait_until(partial(stores[0].commit, {}, {"first": b"kept"}))
        for index in range(40):
            value = os.urandom(VALUE_BYTES)
            await wait_until(partial(stores[index % 3].commit, {}, {"key": value}))
        for store in stores:
            records = await wait_until(partial(store.get_range, ""))
            assert [record.value for record in records] == [b"kept", value]


async def test_alarms_stay_until_the_records_fit(tmp_path, monkeypatch):
    async with run_member(create_settings(tmp_path)[0]["a"]) as gateway:
        records = RecordClient(gateway, "a", str)
        with pytest.raises(UnavailableError, match="space exceeded"):
            while True:
                await gateway.call("kv/put", {"key": os.urandom(8), "value": bytes(VALUE_BYTES)}, dict, 60)
        removed_member = {"action": "ACTIVATE", "memberID": str(2**64 - 1), "alarm": "NOSPACE"}
        await gateway.call("maintenance/alarm", removed_member, dict, 60)
        monkeypatch.setattr(quota, "QUOTA_BYTES", 4 * VALUE_BYTES)  # Defragmentation gains some room.
        await wait_until(partial(check_alarms_after_reclaim, gateway, 2))
        await gateway.call("kv/deleterange", {"key": b"\0", "range_end": b"\0"}, dict, 60)
        await wait_until(partial(check_alarms_after_reclaim, gateway, 0))
        assert await records.apply_transaction({}, {"key": b"value"}, ())


async def check_alarms_after_reclaim(gateway, expected_count):
    await quota.reclaim_space(gateway)
    return len((await gateway.get_status()).errors) == expected_count
