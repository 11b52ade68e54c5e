"""Ranking, merging and retention of traces."""

import contextlib
import itertools
import sqlite3
import time
import uuid

import pytest
from msgspec.structs import replace

from pinch.common.errors import UnavailableError
from pinch.model.messages import TraceCursor
from pinch.model.protocol import TraceQuery, TraceSummary
from pinch.server.metadata.trace_store import CANDIDATES_PER_KEY, TraceStore
from pinch.server.node.settings import Tuning

DATASET_ID = "ab" * 16
DISTINCT_BYTES = itertools.count()
QUERY = TraceQuery(b"command", b"program", [b"a", b"b"], [b"f", b"g"])


@pytest.fixture
def store(tmp_path):
    return TraceStore(tmp_path / "traces", Tuning())


async def add_trace(store, query, is_complete=True, segment=b"segment", age_seconds=0):
    summary = TraceSummary(uuid.uuid4().hex, query, 1, 1, next(DISTINCT_BYTES), is_complete)
    await store.put_trace(DATASET_ID, summary, time.time() - age_seconds, {0: segment})
    return summary


async def test_matches_are_ranked_by_the_fields_in_order(store):
    queries = [
        TraceQuery(b"command", b"other"),
        TraceQuery(b"other", b"program", [b"a", b"b"]),
        TraceQuery(b"other", b"program", [b"a", b"c"], [b"f", b"g"]),
        TraceQuery(b"other", b"program", [b"a", b"c"], [b"f"]),
        TraceQuery(b"other", b"other", [], [b"g"]),
    ]
    summaries = [await add_trace(store, query) for query in queries]
    await add_trace(store, TraceQuery(b"unrelated", b"unrelated", [b"a", b"b"], [b"h"]))
    assert await store.search_traces(DATASET_ID, QUERY) == summaries[:4]
    assert await store.search_traces(DATASET_ID, TraceQuery(b"x", b"x", [b"a"], [b"g"])) == [
        summaries[2],
        summaries[4],
    ]
    assert await store.search_traces("cd" * 16, QUERY) == []


async def test_many_newer_traces_hide_neither_a_complete_nor_a_closer_one(store):
    closest = await add_trace(store, replace(QUERY, command_key=b"old", argument_keys=[b"rare"]))
    complete = await add_trace(store, QUERY)
    newer = [await add_trace(store, QUERY, is_complete=False) for _ in range(3 * CANDIDATES_PER_KEY)]
    assert (await store.search_traces(DATASET_ID, QUERY))[:2] == [complete, newer[-1]]
    for _ in range(3 * CANDIDATES_PER_KEY):
        await add_trace(store, QUERY)
    assert (await store.search_traces(DATASET_ID, TraceQuery(b"new", b"program", [b"rare"])))[0] == closest


async def test_identical_runs_yield_one_match_and_a_write_invalidates_cached_results(store):
    first = await add_trace(store, QUERY)
    assert await store.search_traces(DATASET_ID, QUERY) == [first]
    second = replace(first, run_id=uuid.uuid4().hex)
    assert await store.get_segment(DATASET_ID, second.run_id, 0) is None
    await store.put_trace(DATASET_ID, second, time.time(), {0: b"second"})
    assert await store.search_traces(DATASET_ID, QUERY) == [second]
    assert await store.get_segment(DATASET_ID, second.run_id, 0) == b"second"


async def test_late_upload_adds_its_segment_but_keeps_the_later_summary(store):
    first = TraceSummary(uuid.uuid4().hex, QUERY, 1, 1, 10, False)
    last = replace(first, segment_count=2, is_complete=True)
    now = time.time()
    assert await store.put_trace(DATASET_ID, last, now, {1: b"second"})
    assert await store.put_trace(DATASET_ID, first, now + 1, {0: b"first"})
    assert not await store.put_trace(DATASET_ID, last, now, {1: b"second"})
    assert await store.search_traces(DATASET_ID, QUERY) == [last]
    assert [await store.get_segment(DATASET_ID, last.run_id, index) for index in range(3)] == [
        b"first",
        b"second",
        None,
    ]


async def test_retention_bounds_bytes_and_age(tmp_path):
    store = TraceStore(tmp_path, Tuning(trace_retention_bytes=350_000, trace_retention_seconds=1000))
    await add_trace(store, QUERY, age_seconds=2000)
    assert await store.search_traces(DATASET_ID, QUERY) == []
    summaries = [await add_trace(store, QUERY, segment=bytes(100_000)) for _ in range(100)]
    assert await store.search_traces(DATASET_ID, QUERY) == summaries[:-4:-1]
    assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 6 << 20  # The log holds up to 4 MiB.


async def test_cursor_of_another_store_restarts_from_the_first_change(store):
    summary = await add_trace(store, QUERY)
    page = await store.list_changes(TraceCursor("deleted store", 1))
    assert [(change.summary, change.segment_indexes) for change in page.changes] == [(summary, [0])]
    assert (await store.list_changes(page.cursor)).changes == []


async def test_damaged_database_is_discarded(tmp_path):
    (tmp_path / "traces-1.sqlite").write_bytes(b"not a database" * 1000)
    (tmp_path / "unrelated").touch()
    store = TraceStore(tmp_path, Tuning())
    with pytest.raises(UnavailableError):
        await store.search_traces(DATASET_ID, QUERY)
    assert [path.name for path in tmp_path.iterdir()] == ["unrelated"]
    summary = await add_trace(store, QUERY)
    assert await store.search_traces(DATASET_ID, QUERY) == [summary]


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE state SET size = NULL",
        "UPDATE traces SET updated_at = 'text'",
        "UPDATE traces SET updated_at = CAST(x'ff' AS TEXT)",
        "DROP TABLE state",
    ],
)
async def test_database_with_damaged_rows_is_discarded(tmp_path, statement):
    store = TraceStore(tmp_path, Tuning())
    await add_trace(store, QUERY)
    await store.close()
    with contextlib.closing(sqlite3.connect(tmp_path / "traces-1.sqlite")) as database, database:
        database.execute(statement)
    with pytest.raises(UnavailableError):
        await store.enforce_retention()
    summary = await add_trace(store, QUERY)
    assert await store.search_traces(DATASET_ID, QUERY) == [summary]
