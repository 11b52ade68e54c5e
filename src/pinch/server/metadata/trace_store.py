"""One replica's traces, in SQLite. They are soft state: never synced, and discarded if damaged."""

import asyncio
import json
import logging
import sqlite3
import time
import uuid
from collections import OrderedDict
from collections.abc import Callable, Hashable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from pinch.common.errors import UnavailableError
from pinch.model.messages import SegmentKey, TraceChange, TraceChanges, TraceCursor
from pinch.model.protocol import MAX_TRACE_MATCH_COUNT, MAX_TRACE_SEGMENT_BYTES, TraceQuery, TraceSummary
from pinch.server.metadata.batching import Batcher
from pinch.server.node.settings import Tuning

FORMAT_VERSION = 1
CANDIDATES_PER_KEY = 16
CHANGES_PER_PAGE = 256
MAX_BATCH_WRITE_COUNT = 16  # The search of an admission waits for at most one batch of writes.
MAX_CACHED_RESULT_COUNT = 64
BYTES_PER_POSTING = 200
BYTES_PER_SEGMENT_ROW = 100

_SCHEMA = f"""
PRAGMA auto_vacuum = FULL;
BEGIN;
CREATE TABLE state (store_id TEXT, sequence INTEGER, size INTEGER);
CREATE TABLE traces (
    id INTEGER PRIMARY KEY, dataset_id TEXT, run_id TEXT, summary BLOB, updated_at REAL,
    sequence INTEGER, size INTEGER, UNIQUE (dataset_id, run_id));
CREATE INDEX traces_by_sequence ON traces (sequence);
CREATE INDEX traces_by_age ON traces (updated_at);
CREATE TABLE segments (trace_id INTEGER, segment_index INTEGER, data BLOB, UNIQUE (trace_id, segment_index));
CREATE TABLE postings (
    key BLOB, is_complete INTEGER, updated_at REAL, trace_id INTEGER,
    PRIMARY KEY (key, is_complete, updated_at, trace_id)) WITHOUT ROWID;
CREATE INDEX postings_by_trace ON postings (trace_id);
INSERT INTO state VALUES (hex(randomblob(16)), 0, 0);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""

_SEGMENT_INDEXES = "(SELECT json_group_array(segment_index) FROM segments WHERE trace_id = id)"
_SELECT_SEGMENT = """
SELECT data FROM traces JOIN segments ON trace_id = id
WHERE dataset_id = ? AND run_id = ? AND segment_index = ?
"""
_SELECT_CANDIDATES = f"""
SELECT * FROM (
    SELECT trace_id FROM postings WHERE key = ?
    ORDER BY is_complete DESC, updated_at DESC LIMIT {CANDIDATES_PER_KEY})
"""
_RESOURCE_ERROR_CODES = {
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_PERM,
    sqlite3.SQLITE_READONLY,
}

T = TypeVar("T")
TraceWrite = tuple[str, TraceSummary, float, dict[int, bytes]]  # The arguments of put_trace.

logger = logging.getLogger(__name__)


def get_posting_keys(dataset_id: str, query: TraceQuery) -> Iterator[bytes]:
    """Two queries share a posting key only if they match."""
    prefix = uuid.UUID(dataset_id).bytes
    program = bytes([len(query.program_key)]) + query.program_key
    yield prefix + b"c" + query.command_key
    yield prefix + b"p" + program
    yield from (prefix + b"a" + program + key for key in set(query.argument_keys))
    yield from (prefix + b"f" + key for key in set(query.file_keys))


def get_run_identity(summary: TraceSummary) -> tuple[int, bytes, frozenset[bytes]]:
    return summary.version_number, summary.query.command_key, frozenset(summary.query.file_keys)


def rank_trace(query: TraceQuery, summary: TraceSummary) -> tuple[bool, bool, float, int, bool]:
    arguments, other_arguments = set(query.argument_keys), set(summary.query.argument_keys)
    union_size = len(arguments | other_arguments)
    return (
        summary.query.command_key == query.command_key,
        summary.query.program_key == query.program_key,
        len(arguments & other_arguments) / union_size if union_size else 1.0,
        len(set(query.file_keys).intersection(summary.query.file_keys)),
        summary.is_complete,
    )


class TraceStore:
    def __init__(self, directory: Path, tuning: Tuning) -> None:
        self._path = directory / f"traces-{FORMAT_VERSION}.sqlite"
        self._tuning = tuning
        self._connection: sqlite3.Connection | None = None
        self._executor = ThreadPoolExecutor(1, "traces")
        self._writes = Batcher(self._write_traces, MAX_BATCH_WRITE_COUNT, interval_seconds=0)
        # Each write replaces this, so that a search that it overlaps is not kept either.
        self._search_results: OrderedDict[Hashable, list[TraceSummary]] = OrderedDict()
        self._segment_rows: OrderedDict[Hashable, tuple[bytes] | None] = OrderedDict()  # They never change.

    async def put_trace(
        self, dataset_id: str, summary: TraceSummary, updated_at: float, segments: dict[int, bytes]
    ) -> bool:
        """Merge the trace into the store, and return whether that changed it. Uploads may be reordered."""
        return await self._writes.submit_item((dataset_id, summary, updated_at, segments))

    async def _write_traces(self, writes: list[TraceWrite]) -> list[bool]:
        def merge_traces(database: sqlite3.Connection) -> list[bool]:
            results = [self._merge_trace(database, *write) for write in writes]
            self._enforce_retention(database)
            return results

        return await self._run_write(merge_traces)

    @staticmethod
    def _merge_trace(
        database: sqlite3.Connection,
        dataset_id: str,
        summary: TraceSummary,
        updated_at: float,
        segments: dict[int, bytes],
    ) -> bool:
        row = database.execute(
            "SELECT id, summary, updated_at, size FROM traces WHERE dataset_id = ? AND run_id = ?",
            (dataset_id, summary.run_id),
        ).fetchone()
        if row is None:
            insert = "INSERT INTO traces (dataset_id, run_id) VALUES (?, ?)"
            trace_id, size, is_newer = (
                database.execute(insert, (dataset_id, summary.run_id)).lastrowid,
                0,
                True,
            )
        else:
            trace_id, size = row[0], row[3]
            is_newer = _is_newer(summary, updated_at, row[1], row[2])
        added_bytes = 0
        for index, data in segments.items():
            cursor = database.execute(
                "INSERT OR IGNORE INTO segments VALUES (?, ?, ?)", (trace_id, index, data)
            )
            added_bytes += cursor.rowcount * (len(data) + BYTES_PER_SEGMENT_ROW)
        if not (is_newer or added_bytes):
            return False
        if is_newer:
            postings = [
                (key, summary.is_complete, updated_at, trace_id)
                for key in get_posting_keys(dataset_id, summary.query)
            ]
            removed_count = database.execute("DELETE FROM postings WHERE trace_id = ?", (trace_id,)).rowcount
            database.execute(
                f"INSERT INTO postings VALUES {', '.join(['(?, ?, ?, ?)'] * len(postings))}",
                [value for posting in postings for value in posting],
            )
            added_bytes += (len(postings) - removed_count) * BYTES_PER_POSTING
            database.execute(
                "UPDATE traces SET summary = ?, updated_at = ? WHERE id = ?",
                (msgspec.msgpack.encode(summary), updated_at, trace_id),
            )
        database.execute("UPDATE state SET sequence = sequence + 1, size = size + ?", (added_bytes,))
        database.execute(
            "UPDATE traces SET sequence = (SELECT sequence FROM state), size = ? WHERE id = ?",
            (size + added_bytes, trace_id),
        )
        return True

    async def get_segment(self, dataset_id: str, run_id: str, index: int) -> bytes | None:
        key = (dataset_id, run_id, index)
        row = await self._read_cached(
            self._segment_rows, key, lambda database: database.execute(_SELECT_SEGMENT, key).fetchone()
        )
        return row[0] if row else None

    async def get_segments(self, keys: list[SegmentKey]) -> list[bytes | None]:
        """Return the segments of a prefix of keys, which ends once it has MAX_TRACE_SEGMENT_BYTES."""

        def select(database: sqlite3.Connection) -> list[bytes | None]:
            segments: list[bytes | None] = []
            size = 0
            while len(segments) < len(keys) and size < MAX_TRACE_SEGMENT_BYTES:
                row = database.execute(_SELECT_SEGMENT, keys[len(segments)]).fetchone()
                segments.append(row[0] if row else None)
                size += len(row[0]) if row else 0
            return segments

        return await self._run_transaction(select)

    async def select_new_changes(self, changes: list[TraceChange]) -> list[tuple[TraceChange, list[int]]]:
        """Return a peer's changes that this store lacks, each with the indexes of the missing segments."""

        query = (
            f"SELECT summary, updated_at, {_SEGMENT_INDEXES} FROM traces WHERE dataset_id = ? AND run_id = ?"
        )

        def select(database: sqlite3.Connection) -> list[tuple[TraceChange, list[int]]]:
            new_changes = []
            for change in changes:
                row = database.execute(query, (change.dataset_id, change.summary.run_id)).fetchone()
                missing_indexes = sorted(
                    set(change.segment_indexes).difference(json.loads(row[2]) if row else ())
                )
                if not row or missing_indexes or _is_newer(change.summary, change.updated_at, row[0], row[1]):
                    new_changes.append((change, missing_indexes))
            return new_changes

        return await self._run_transaction(select)

    async def search_traces(self, dataset_id: str, query: TraceQuery) -> list[TraceSummary]:
        """Rank the best CANDIDATES_PER_KEY traces of each key, so the cost does not grow with the store."""

        keys = list(get_posting_keys(dataset_id, query))
        # One statement with one row, since each of either hands the GIL to the event loop and back.
        statement = (
            "SELECT json_group_array(json_array(updated_at, hex(summary))) FROM traces "
            f"WHERE id IN ({' UNION '.join([_SELECT_CANDIDATES] * len(keys))})"
        )

        def search(database: sqlite3.Connection) -> list[TraceSummary]:
            rows = sorted(json.loads(database.execute(statement, keys).fetchone()[0]), reverse=True)
            summaries = [msgspec.msgpack.decode(bytes.fromhex(data), type=TraceSummary) for _, data in rows]
            summaries.sort(key=lambda summary: rank_trace(query, summary), reverse=True)
            distinct_summaries: dict[object, TraceSummary] = {}
            for summary in summaries:
                distinct_summaries.setdefault((get_run_identity(summary), summary.distinct_bytes), summary)
            return list(distinct_summaries.values())[:MAX_TRACE_MATCH_COUNT]

        key = (dataset_id, msgspec.msgpack.encode(query))
        return await self._read_cached(self._search_results, key, search)

    async def list_changes(self, cursor: TraceCursor) -> TraceChanges:
        def select_changes(database: sqlite3.Connection) -> TraceChanges:
            store_id, last_sequence = database.execute("SELECT store_id, sequence FROM state").fetchone()
            sequence = (
                cursor.sequence if cursor.store_id == store_id and cursor.sequence <= last_sequence else 0
            )
            rows = database.execute(
                f"SELECT dataset_id, summary, updated_at, {_SEGMENT_INDEXES}, sequence FROM traces "
                "WHERE sequence > ? ORDER BY sequence LIMIT ?",
                (sequence, CHANGES_PER_PAGE),
            ).fetchall()
            changes = [
                TraceChange(
                    dataset_id,
                    msgspec.msgpack.decode(summary, type=TraceSummary),
                    updated_at,
                    json.loads(indexes),
                )
                for dataset_id, summary, updated_at, indexes, _ in rows
            ]
            return TraceChanges(TraceCursor(store_id, rows[-1][-1] if rows else sequence), changes)

        return await self._run_transaction(select_changes)

    async def enforce_retention(self) -> None:
        await self._run_write(self._enforce_retention)

    def _enforce_retention(self, database: sqlite3.Connection) -> None:
        expired_before = time.time() - self._tuning.trace_retention_seconds
        select = (
            "SELECT id, updated_at, traces.size, state.size FROM traces, state ORDER BY updated_at LIMIT 1"
        )
        while row := database.execute(select).fetchone():
            trace_id, updated_at, size, total_size = row
            if updated_at >= expired_before and total_size <= self._tuning.trace_retention_bytes:
                return
            database.execute("DELETE FROM segments WHERE trace_id = ?", (trace_id,))
            database.execute("DELETE FROM postings WHERE trace_id = ?", (trace_id,))
            if not database.execute("DELETE FROM traces WHERE id = ?", (trace_id,)).rowcount:
                raise sqlite3.DatabaseError(f"an index lists the absent trace {trace_id}")
            database.execute("UPDATE state SET size = size - ?", (size,))

    async def _read_cached(
        self, results: OrderedDict[Any, T], key: Hashable, function: Callable[[sqlite3.Connection], T]
    ) -> T:
        """The runs of one study all ask for the same traces."""
        result = results[key] if key in results else await self._run_transaction(function)
        if result is not None:
            results[key] = result
            results.move_to_end(key)
            if len(results) > MAX_CACHED_RESULT_COUNT:
                results.popitem(last=False)
        return result

    async def _run_write(self, function: Callable[[sqlite3.Connection], T]) -> T:
        try:
            return await self._run_transaction(function)
        finally:
            self._search_results = OrderedDict()

    async def _run_transaction(self, function: Callable[[sqlite3.Connection], T]) -> T:
        def run() -> T:
            try:
                with self._open_database() as database:
                    return function(database)
            except Exception as error:  # SQLite has no checksums, so damage can show as any exception.
                if _is_caused_by_damage(error):
                    logger.error("discarding the damaged trace store: %r", error)
                    self._close_database()
                    for suffix in ("-wal", "-journal", ""):
                        Path(f"{self._path}{suffix}").unlink(missing_ok=True)
                raise UnavailableError(f"the trace store failed: {error}") from None

        return await asyncio.get_running_loop().run_in_executor(self._executor, run)

    async def close(self) -> None:
        await asyncio.get_running_loop().run_in_executor(self._executor, self._close_database)

    def _close_database(self) -> None:
        if self._connection is not None:
            self._connection.close()
        self._connection = None

    def _open_database(self) -> sqlite3.Connection:
        if self._connection is None:
            self._path.parent.mkdir(exist_ok=True)
            connection = sqlite3.connect(self._path)
            try:
                connection.executescript("PRAGMA synchronous = OFF; PRAGMA locking_mode = EXCLUSIVE;")
                if connection.execute("PRAGMA user_version").fetchone() == (0,):
                    connection.executescript(_SCHEMA)
                connection.execute("PRAGMA journal_mode = WAL")
            except BaseException:
                connection.close()
                raise
            self._connection = connection
        return self._connection


def _is_caused_by_damage(error: Exception) -> bool:
    if isinstance(error, OSError | MemoryError | OverflowError):  # The last is a request's integer.
        return False
    return getattr(error, "sqlite_errorcode", 0) & 0xFF not in _RESOURCE_ERROR_CODES


def _is_newer(summary: TraceSummary, updated_at: float, stored_data: bytes, stored_at: float) -> bool:
    stored = msgspec.msgpack.decode(stored_data, type=TraceSummary)
    stored_progress = stored.segment_count, stored.is_complete, stored_at
    return (summary.segment_count, summary.is_complete, updated_at) > stored_progress
