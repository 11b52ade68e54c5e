"""One suite for both stores. With etcd, successive operations go through different replicas."""

import asyncio
import contextlib
import itertools
import shutil

import aiohttp
import pytest
import pytest_asyncio

from pinch.common.errors import UsageError
from pinch.common.transport.timeouts import TIMEOUT_FACTOR_VARIABLE
from pinch.server.metadata.store.embedded import EmbeddedStore
from pinch.server.metadata.store.gateway import DEFAULT_TIMEOUT_SECONDS
from pinch.server.metadata.store.interface import ABSENT, MAX_TRANSACTION_BYTES, MAX_TRANSACTION_KEYS, Cursor
from tests.store_cluster import create_settings, wait_until
from tests.store_replica import start_stores
from tests.support.waiting import TIMEOUT_SECONDS

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module", params=["embedded", "etcd"])
async def replicas(request, tmp_path_factory):
    # The path is longer than a Unix socket address can be.
    directory = tmp_path_factory.mktemp("store" * 6) / ("x" * 100)
    directory.mkdir()
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(shutil.rmtree, directory)
        if request.param == "embedded":
            stores = [EmbeddedStore(directory)]
            await stores[0].start()
            stack.push_async_callback(stores[0].stop)
        else:
            stores = await start_stores(stack, *create_settings(directory))

        async def is_serving():
            return all(store.get_state().phase == "serving" for store in stores)

        await wait_until(is_serving)
        yield stores


class RoundRobinStore:
    def __init__(self, replicas):
        self._replicas = itertools.cycle(replicas)

    def __getattr__(self, name):
        return getattr(next(self._replicas), name)


@pytest_asyncio.fixture(loop_scope="module")
async def store(replicas, monkeypatch):
    # No fault is injected, so the default timeout would only assert the speed of the disk.
    monkeypatch.setattr("pinch.server.metadata.store.records.OPERATION_TIMEOUT_SECONDS", TIMEOUT_SECONDS)
    store = RoundRobinStore(replicas)
    yield store
    await store.commit(deletes=[record.key for record in await store.get_range("")])


async def test_missing_key_reads_as_none(store):
    await store.commit(puts={"ab": b"1"})
    assert [await store.get(key) for key in ["", "a", "abc"]] == [None] * 3
    assert await store.get_range("b") == []


@pytest.mark.parametrize("value", [b"", bytes(range(256))], ids=["empty", "binary"])
async def test_value_round_trips(store, value):
    assert await store.commit(puts={"données/\0": value})
    record = await store.get("données/\0")
    assert (record.key, record.value) == ("données/\0", value)


async def test_range_returns_exactly_the_prefix_in_byte_order(store):
    keys = ["a", "a/", "a/10", "a/9", "a/\uffff", "a/\U0010ffff", "a0", "b"]
    await store.commit(puts=dict.fromkeys(reversed(keys), b""))
    assert [record.key for record in await store.get_range("a/")] == keys[1:6]
    assert [record.key for record in await store.get_range("")] == keys


async def test_create_succeeds_only_if_absent(store):
    assert await store.commit({"key": ABSENT}, {"key": b"first"})
    assert not await store.commit({"key": ABSENT}, {"key": b"second"})
    assert (await store.get("key")).value == b"first"


async def test_one_stale_revision_rejects_the_whole_transaction(store):
    await store.commit(puts={"a": b"1", "b": b"1"})
    revision = (await store.get("a")).revision
    assert await store.commit({"b": revision}, {"b": b"1"})
    before = await store.get_range("")
    assert not await store.commit({"a": revision, "b": revision}, {"c": b"1"}, ["a"])
    assert await store.get_range("") == before
    assert await store.commit({record.key: record.revision for record in before}, {"c": b"1"}, ["a"])
    assert [record.key for record in await store.get_range("")] == ["b", "c"]


async def test_recreated_key_has_a_greater_revision(store):
    await store.commit(puts={"key": b"1"})
    revision = (await store.get("key")).revision
    assert await store.commit(deletes=["key", "missing"])
    assert not await store.commit({"key": revision})
    assert await store.commit({"key": ABSENT}, {"key": b"1"})
    assert (await store.get("key")).revision > revision


async def test_concurrent_increments_each_apply_once(store):
    await store.commit(puts={"counter": b"0"})

    async def increment_counter():
        while True:
            record = await store.get("counter")
            if await store.commit({"counter": record.revision}, {"counter": b"%d" % (int(record.value) + 1)}):
                return int(record.value)

    assert sorted(await asyncio.gather(*(increment_counter() for _ in range(12)))) == list(range(12))


async def test_concurrent_reads_see_their_own_writes(store):
    async def write_and_read(key):
        await store.commit(puts={key: key.encode()})
        return (await store.get(key)).value.decode()

    keys = [str(index) for index in range(210)]
    assert await asyncio.gather(*map(write_and_read, keys)) == keys


async def test_commit_outlasts_a_slow_read_of_its_receipt(store, replicas, monkeypatch):
    monkeypatch.setenv(TIMEOUT_FACTOR_VARIABLE, "1")
    send_request, delays = aiohttp.ClientSession._request, [DEFAULT_TIMEOUT_SECONDS + 0.5]

    async def delay_first_receipt_read(session, *arguments, **options):
        if delays and b"min_mod_revision" in (options.get("data") or b""):
            await asyncio.sleep(delays.pop())
        return await send_request(session, *arguments, **options)

    monkeypatch.setattr(aiohttp.ClientSession, "_request", delay_first_receipt_read)
    assert await store.commit(puts={"key": b"1"})
    assert not delays or len(replicas) == 1  # The embedded store has no receipts.


async def test_transaction_at_the_limits_is_accepted(store):
    value = bytes(MAX_TRANSACTION_BYTES // MAX_TRANSACTION_KEYS - 4)
    assert await store.commit(puts={f"{index:04}": value for index in range(MAX_TRANSACTION_KEYS)})
    assert len(await store.get_range("")) == MAX_TRANSACTION_KEYS


async def test_range_may_exceed_the_default_grpc_message_size(store):
    for index in range(5):
        await store.commit(puts={str(index): bytes(1_000_000)})
    assert sum(len(record.value) for record in await store.get_range("")) == 5_000_000


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ({"puts": {"key": bytes(MAX_TRANSACTION_BYTES)}}, "limits"),
        ({"deletes": [str(index) for index in range(MAX_TRANSACTION_KEYS + 1)]}, "limits"),
        ({"puts": {"": b""}}, "empty key"),
        ({"puts": {"key": b""}, "deletes": ["key"]}, "both puts and deletes"),
    ],
)
async def test_invalid_transaction_is_a_usage_error(store, arguments, message):
    with pytest.raises(UsageError, match=message):
        await store.commit(**arguments)


async def test_concurrent_reads_see_every_earlier_write_at_one_revision(store):
    keys = [f"key/{index}" for index in range(700)]
    for value in (b"1", b"2"):
        await store.commit(puts=dict.fromkeys(keys[::2], value))
        records = await asyncio.gather(*map(store.get, keys * 3))
        expected = [None if index % 2 else (key, value) for index, key in enumerate(keys)]
        assert [record and (record.key, record.value) for record in records] == expected * 3
        assert len({record.revision for record in records if record}) == 1


async def test_snapshot_pages_omit_later_writes(store, monkeypatch):
    monkeypatch.setattr("pinch.server.metadata.store.records._PAGE_SIZE", 2)
    await store.commit(puts=dict.fromkeys("abcdefg", b"old"))
    records, cursor = [], Cursor()
    while cursor:
        page, cursor = await store.read_snapshot_page(cursor)
        records += page
        await store.commit(puts=dict.fromkeys("cez", b"new"), deletes="df")
    assert [(record.key, record.value) for record in records] == [(key, b"old") for key in "abcdefg"]


async def test_range_of_many_pages_is_read_at_one_revision(store, monkeypatch):
    monkeypatch.setattr("pinch.server.metadata.store.records._PAGE_SIZE", 2)
    keys = [f"key/{index:02}" for index in range(21)]
    await store.commit(puts=dict.fromkeys(keys, b""))
    reading = asyncio.create_task(store.get_range("key/"))
    while not reading.done():
        await store.commit(puts=dict.fromkeys(keys, b""))
    assert [record.key for record in reading.result()] == keys
    assert len({record.revision for record in reading.result()}) == 1
