"""Tables that grow with a version, kept in a temporary database so that memory does not."""

import contextlib
import sqlite3
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from pinch.common.errors import PinchError
from pinch.model.digest import DIGEST_BYTES, ChunkReference
from pinch.model.manifest import create_entry_key
from pinch.model.ownership import MAX_GROUP_COUNT
from pinch.model.placement import get_group_index
from pinch.tools.publisher.source import Piece, SourceFile

CACHE_KIBIBYTES = 16 << 10


@contextlib.contextmanager
def open_spool() -> Iterator[sqlite3.Connection]:
    """SQLite creates the file once its cache is full, and unlinks it at once."""
    try:
        # A remote source's scan is resumed by one thread after another.
        with contextlib.closing(sqlite3.connect("", check_same_thread=False)) as database:
            database.executescript(
                f"PRAGMA temp_store = FILE; PRAGMA journal_mode = OFF; PRAGMA cache_size = -{CACHE_KIBIBYTES}"
            )
            yield database
    except sqlite3.OperationalError as error:
        raise PinchError(f"cannot write a temporary file: {error}; set TMPDIR to another directory") from None


class SourceFileTable:
    """The result of a scan."""

    def __init__(self, database: sqlite3.Connection, files: Iterable[SourceFile]) -> None:
        self.size = self.file_count = self.latest_ctime_ns = 0
        self.database = database
        self._decode_file = msgspec.msgpack.Decoder(SourceFile).decode
        database.execute("CREATE TABLE files (key BLOB, file BLOB)")
        database.executemany("INSERT INTO files VALUES (?, ?)", map(self._create_row, files))
        database.execute("CREATE INDEX file_keys ON files (key)")

    def iterate_in_scan_order(self) -> Iterator[SourceFile]:
        return self._select_files("ORDER BY rowid")

    def iterate_in_manifest_order(self) -> Iterator[SourceFile]:
        return self._select_files("ORDER BY key")

    def get_file(self, path: bytes) -> SourceFile:
        return next(self._select_files("WHERE key = ?", create_entry_key(path)))

    def has_file(self, path: bytes) -> bool:
        return any(self._select_files("WHERE key = ?", create_entry_key(path)))

    def _create_row(self, file: SourceFile) -> tuple[bytes, bytes]:
        self.size += file.size
        self.file_count += not file.is_directory
        self.latest_ctime_ns = max(self.latest_ctime_ns, file.ctime_ns)
        return create_entry_key(file.path), msgspec.msgpack.encode(file)

    def _select_files(self, clause: str, *parameters: bytes) -> Iterator[SourceFile]:
        rows = self.database.execute(f"SELECT file FROM files {clause}", parameters)
        return (self._decode_file(data) for (data,) in rows)


class PieceTable:
    """Pieces in the order of their insertion."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self.size = 0
        self._database = database
        database.execute("CREATE TABLE pieces (piece BLOB)")

    def add_piece(self, piece: Piece) -> None:
        self.size += piece.size
        self._database.execute("INSERT INTO pieces VALUES (?)", (msgspec.msgpack.encode(piece),))

    def iterate_pieces(self) -> Iterator[Piece]:
        decode_piece = msgspec.msgpack.Decoder(Piece).decode
        return (decode_piece(data) for (data,) in self._database.execute("SELECT piece FROM pieces"))


class BlobTable:
    """Values by key. Add all of them before the first query, which sorts the keys."""

    def __init__(self, database: sqlite3.Connection, name: str) -> None:
        self.row_count = 0
        self._database = database
        self._name = name
        database.execute(f"CREATE TABLE {name} (key BLOB, value BLOB)")

    def add_value(self, key: bytes, value: bytes) -> None:
        self.row_count += 1
        self._database.execute(f"INSERT INTO {self._name} VALUES (?, ?)", (key, value))

    def delete_values(self) -> None:
        self.row_count = 0
        self._database.execute(f"DELETE FROM {self._name}")

    def find_value(self, key: bytes) -> bytes | None:
        return next((value for _, value in self._select_items("WHERE key = ?", key)), None)

    def iterate_items(self, skipped_count: int = 0) -> Iterator[tuple[bytes, bytes]]:
        """Yield in key order all but the first skipped_count items that were added."""
        return self._select_items(f"WHERE +rowid > {skipped_count} ORDER BY key")

    def _select_items(self, clause: str, *parameters: bytes) -> Iterator[tuple[bytes, bytes]]:
        self._database.execute(f"CREATE INDEX IF NOT EXISTS {self._name}_keys ON {self._name} (key)")
        return self._database.execute(f"SELECT key, value FROM {self._name} {clause}", parameters)


class ChunkTable(Mapping[int, list[ChunkReference]]):
    """A version's distinct chunks by their group at MAX_GROUP_COUNT. Add all before the first query."""

    def __init__(self, database: sqlite3.Connection) -> None:
        self._database = database
        self._buckets: set[int] = set()
        database.execute("CREATE TABLE chunks (digest BLOB, size INTEGER, path BLOB, chunk_index INTEGER)")

    def add_chunk(self, digest: bytes, size: int, path: bytes | None = None, chunk_index: int = 0) -> None:
        """A manifest page has no path."""
        self._buckets.add(get_group_index(digest, MAX_GROUP_COUNT))
        self._database.execute("INSERT INTO chunks VALUES (?, ?, ?, ?)", (digest, size, path, chunk_index))

    def get_location(self, reference: ChunkReference) -> tuple[bytes | None, int]:
        """Return the path and chunk index of one occurrence."""
        path, chunk_index = next(self._select_rows("path, chunk_index", reference.digest, reference.digest))
        return path, chunk_index

    def __getitem__(self, bucket: int) -> list[ChunkReference]:
        step = (1 << 8 * DIGEST_BYTES) // MAX_GROUP_COUNT
        first, last = (number.to_bytes(DIGEST_BYTES) for number in (bucket * step, (bucket + 1) * step - 1))
        return [ChunkReference(*row) for row in self._select_rows("DISTINCT digest, size", first, last)]

    def __iter__(self) -> Iterator[int]:
        return iter(sorted(self._buckets))

    def __len__(self) -> int:
        return len(self._buckets)

    def _select_rows(self, columns: str, first: bytes, last: bytes) -> sqlite3.Cursor:
        self._database.execute("CREATE INDEX IF NOT EXISTS chunk_digests ON chunks (digest, size)")
        return self._database.execute(
            f"SELECT {columns} FROM chunks WHERE digest BETWEEN ? AND ?", (first, last)
        )
