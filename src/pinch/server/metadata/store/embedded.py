"""A single SQLite replica, for throwaway clusters: losing its disk loses every record."""

import asyncio
import sqlite3
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import compress
from pathlib import Path
from typing import TypeVar

from pinch.common.errors import FormatError, UnavailableError
from pinch.server.metadata.store.interface import (
    ABSENT,
    KeyValueStore,
    Record,
    StoreState,
    Transaction,
    get_key_range,
)

FORMAT_VERSION = 1

_SCHEMA = f"""
BEGIN;
CREATE TABLE records (key BLOB PRIMARY KEY, value BLOB NOT NULL, revision INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE last_revision (revision INTEGER NOT NULL);
INSERT INTO last_revision VALUES (0);
PRAGMA user_version = {FORMAT_VERSION};
COMMIT;
"""

T = TypeVar("T")


class EmbeddedStore(KeyValueStore):
    def __init__(self, data_directory: Path) -> None:
        self._path = data_directory / "records.sqlite"
        self._connection: sqlite3.Connection | None = None
        # One thread serializes all operations and keeps fsync off the event loop.
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="embedded-store")

    async def start(self) -> None:
        self._connection = await self._run_in_thread(self._open_database)

    async def stop(self) -> None:
        connection, self._connection = self._connection, None
        if connection is not None:
            await self._run_in_thread(connection.close)

    def get_state(self) -> StoreState:
        return StoreState("serving", is_leader=True) if self._connection else StoreState("stopped")

    async def get(self, key: str) -> Record | None:
        records = await self._select_records(key.encode(), key.encode() + b"\0")
        return records[0] if records else None

    async def get_range(self, prefix: str, first_key: str = "") -> list[Record]:
        return await self._select_records(*get_key_range(prefix, first_key))

    async def _select_records(self, start: bytes, end: bytes) -> list[Record]:
        connection = self._get_connection()
        query = "SELECT key, value, revision FROM records WHERE key >= ? AND key < ? ORDER BY key"
        rows = await self._run_in_thread(lambda: connection.execute(query, (start, end)).fetchall())
        return [Record(key.decode(), value, revision) for key, value, revision in rows]

    async def _apply_transaction(self, transactions: Sequence[Transaction]) -> list[bool]:
        connection = self._get_connection()

        def get_revision(key: str) -> int:
            row = connection.execute("SELECT revision FROM records WHERE key = ?", (key.encode(),)).fetchone()
            return int(row[0]) if row else ABSENT

        def execute_transaction() -> list[bool]:
            with connection:
                connection.execute("BEGIN IMMEDIATE")
                results = [
                    all(get_revision(key) == revision for key, revision in item.expected_revisions.items())
                    for item in transactions
                ]
                if any(results):
                    connection.execute("UPDATE last_revision SET revision = revision + 1")
                for _, puts, deletes in compress(transactions, results):
                    connection.executemany(
                        "INSERT OR REPLACE INTO records SELECT ?, ?, revision FROM last_revision",
                        [(key.encode(), value) for key, value in puts.items()],
                    )
                    connection.executemany(
                        "DELETE FROM records WHERE key = ?", [(key.encode(),) for key in deletes]
                    )
                return results

        return await self._run_in_thread(execute_transaction)

    def _open_database(self) -> sqlite3.Connection:
        self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        connection = sqlite3.connect(self._path, isolation_level=None, timeout=0)
        try:
            connection.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;"
            )
            (format_version,) = connection.execute("PRAGMA user_version").fetchone()
            if format_version == 0:
                connection.executescript(_SCHEMA)
            elif format_version != FORMAT_VERSION:
                raise FormatError(
                    f"{self._path} has format version {format_version}, expected {FORMAT_VERSION}"
                )
        except BaseException:
            connection.close()
            raise
        return connection

    def _get_connection(self) -> sqlite3.Connection:
        if self._connection is None:
            raise UnavailableError("the embedded metadata store is stopped")
        return self._connection

    async def _run_in_thread(self, function: Callable[[], T]) -> T:
        try:
            return await asyncio.get_running_loop().run_in_executor(self._executor, function)
        except sqlite3.Error as error:
            raise UnavailableError(f"embedded metadata store {self._path}: {error}") from error
