"""The digests that earlier publishes of a source have computed on this machine (journal/appending.md).

It also lists the commits that those publishes have attempted, so that a rerun recognizes its own version.
It holds no content. Errors are ignored: without the cache, a publish reads the source. The file is not
synced, and damage to it can appear as any exception.
"""

import contextlib
import os
import sqlite3
import time
from collections.abc import Iterable
from typing import NamedTuple

import msgspec
from blake3 import blake3

from pinch.model.manifest import create_entry_key
from pinch.tools.publisher.source import Piece
from pinch.worker.reports.history import get_history_directory

RETENTION_SECONDS = 90 * 86400
LOCK_TIMEOUT_SECONDS = 0.1
CHECKSUM_BYTES = 16


def get_cache_directory() -> str:
    return os.path.join(os.path.dirname(get_history_directory()), "digests")


class CommitAttempt(NamedTuple):
    """A commit request that was sent, and whose result the command may never have printed."""

    root_digest: bytes
    number: int  # The lowest that the version can have.
    time_ns: int  # The mtime that a derived version gave to the directories that it changed.


class DigestCache:
    def __init__(self, name: str | None) -> None:
        """Without a name, it stores nothing."""
        self._database: sqlite3.Connection | None = None
        self._is_empty = True
        if name is None:
            return
        with contextlib.suppress(Exception):
            os.makedirs(directory := get_cache_directory(), 0o700, exist_ok=True)
            self._database = sqlite3.connect(
                path := f"{directory}/{name}-1.sqlite", timeout=LOCK_TIMEOUT_SECONDS
            )
            self._database.executescript(
                "PRAGMA synchronous = OFF; CREATE TABLE IF NOT EXISTS digests (key BLOB, chunk_index INTEGER,"
                " digest BLOB, checksum BLOB, PRIMARY KEY (key, chunk_index)) WITHOUT ROWID;"
                "CREATE TABLE IF NOT EXISTS attempts (key TEXT, root BLOB, number INTEGER, time_ns INTEGER)"
            )
            self._is_empty = not self._database.execute("SELECT 1 FROM digests LIMIT 1").fetchall()
            os.utime(path)
            for entry in list(os.scandir(directory)):
                if entry.stat().st_mtime < time.time() - RETENTION_SECONDS:
                    os.unlink(entry)

    def find_digests(self, pieces: list[Piece]) -> dict[int, bytes]:
        """Return, by index, the digests of the pieces whose files have an unchanged status."""
        digests = {}
        if self._database and not self._is_empty:
            with contextlib.suppress(Exception), self._database as database:
                database.execute("BEGIN")
                for index, piece in enumerate(pieces):
                    for digest, checksum in database.execute(
                        "SELECT digest, checksum FROM digests WHERE key = ? AND chunk_index = ?",
                        (create_entry_key(piece.file.path), piece.chunk_index),
                    ):
                        if checksum == _compute_checksum(piece, digest):
                            digests[index] = digest
        return digests

    def add_digests(self, digests: Iterable[tuple[Piece, bytes]]) -> None:
        rows = (
            (create_entry_key(piece.file.path), piece.chunk_index, digest, _compute_checksum(piece, digest))
            for piece, digest in digests
        )
        if self._database:
            with contextlib.suppress(Exception), self._database as database:
                database.executemany("INSERT OR REPLACE INTO digests VALUES (?, ?, ?, ?)", rows)

    def retain_paths(self, paths: Iterable[bytes], max_piece_count: int) -> None:
        """Delete the digests of other paths once they are the majority."""
        if self._database:
            with contextlib.suppress(Exception), self._database as database:
                if database.execute("SELECT count(*) FROM digests").fetchall()[0][0] > 2 * max_piece_count:
                    database.execute("CREATE TEMPORARY TABLE kept (key BLOB PRIMARY KEY)")
                    database.executemany("INSERT INTO kept VALUES (?)", zip(map(create_entry_key, paths)))
                    database.execute("DELETE FROM digests WHERE key NOT IN kept")

    def list_attempts(self, key: str) -> list[CommitAttempt]:
        if self._database:
            with contextlib.suppress(Exception):
                rows = self._database.execute(
                    "SELECT root, number, time_ns FROM attempts WHERE key = ?", (key,)
                )
                return msgspec.convert(rows.fetchall(), list[CommitAttempt])
        return []

    def set_attempts(self, key: str, attempts: list[CommitAttempt]) -> None:
        if self._database:
            with contextlib.suppress(Exception), self._database as database:
                database.execute("DELETE FROM attempts WHERE key = ?", (key,))
                database.executemany(
                    "INSERT INTO attempts VALUES (?, ?, ?, ?)", ((key, *item) for item in attempts)
                )

    def close(self) -> None:
        if self._database:
            self._database.close()


def _compute_checksum(piece: Piece, digest: bytes) -> bytes:
    """The checksum covers `digest` too, so that a damaged row is a miss."""
    return blake3(msgspec.msgpack.encode((piece.file, piece.chunk_index, digest))).digest(CHECKSUM_BYTES)
