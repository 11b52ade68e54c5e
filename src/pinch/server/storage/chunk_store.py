"""Chunk files on one disk. Every method blocks, and is safe to call from several threads.

A chunk is `chunks/DATASET_ID/XX/DIGEST_HEX`, where XX is the digest's first byte: a header, the block
table, then the data. A file gets its name only after its content is durable.
"""

import contextlib
import errno
import itertools
import logging
import os
import re
import shutil
import struct
import threading
from collections.abc import Callable, Collection, Iterable
from pathlib import Path

from pinch.common.errors import UsageError
from pinch.common.system.files import sync_path
from pinch.common.system.synchronizer import Synchronizer
from pinch.model.digest import (
    BLOCK_BYTES,
    CHUNK_BYTES,
    DIGEST_BYTES,
    ChunkReference,
    count_blocks,
    hash_block_table,
    hash_blocks,
)
from pinch.model.messages import Chunk, InventoryRequest
from pinch.model.placement import get_group_index

HEADER = struct.Struct("<4sI")  # MAGIC and the size of the data.
MAGIC = b"PCH1"
PARTIAL_SUFFIX = ".pinch-partial"

_DATASET_ID_PATTERN = re.compile("[0-9a-f]{32}")
DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_QUARANTINE_PATTERN = re.compile("[0-9a-f]{32}-[0-9a-f]{64}")

logger = logging.getLogger(__name__)


def get_file_size(size: int) -> int:
    return HEADER.size + count_blocks(size) * DIGEST_BYTES + size


def get_data_size(file_size: int) -> int:
    """Invert get_file_size. The result for a damaged file is arbitrary, but is a valid chunk size."""
    block_count = -(-(file_size - HEADER.size) // (get_file_size(BLOCK_BYTES) - HEADER.size))
    return min(max(file_size - HEADER.size - block_count * DIGEST_BYTES, 1), CHUNK_BYTES)


class ChunkStore:
    def __init__(self, data_directory: Path) -> None:
        self.data_directory = data_directory
        self.root = str(data_directory / "chunks")
        self.on_quarantine: Callable[[bytes], object] = lambda digest: None
        self.on_missing: Callable[[bytes], object] = lambda digest: None  # A reader expected the chunk here.
        self._incoming_directory = data_directory / "incoming"
        self._quarantine_directory = data_directory / "quarantine"
        for directory in (Path(self.root), self._incoming_directory, self._quarantine_directory):
            directory.mkdir(exist_ok=True)
        os.chmod(self.root, 0o700)
        for path in self._incoming_directory.glob(f"*{PARTIAL_SUFFIX}"):  # Others may be an operator's.
            path.unlink()
        sync_path(data_directory)
        self._synchronizer = Synchronizer(data_directory)
        self._rename_lock = threading.Lock()  # No file is replaced between its identification and quarantine.
        self._temporary_names = itertools.count()
        self._durable_directories: set[str] = set()  # Synced, with their ancestors, by this process.
        self._unsynced_paths: set[str] = set()
        self.refresh_statistics()

    def refresh_statistics(self) -> None:
        self._quarantined_names = set(
            filter(_QUARANTINE_PATTERN.fullmatch, os.listdir(self._quarantine_directory))
        )
        for dataset_id, digest_hex in [name.split("-") for name in tuple(self._quarantined_names)]:
            if os.path.exists(self.get_path(dataset_id, digest_hex)):
                self._clear_quarantine(dataset_id, [digest_hex])
        self.free_bytes = shutil.disk_usage(self.root).free

    def list_quarantined_digests(self, dataset_id: str = "") -> list[bytes]:
        """Return the chunks that await repair. Does not block."""
        return [
            bytes.fromhex(name.partition("-")[2])
            for name in tuple(self._quarantined_names)
            if name.startswith(dataset_id)
        ]

    def get_path(self, dataset_id: str, digest_hex: str) -> str:
        return f"{self.root}/{dataset_id}/{digest_hex[:2]}/{digest_hex}"

    def write_chunks(self, dataset_id: str, chunks: Iterable[Chunk]) -> None:
        """Verify the chunks and make them durable."""
        paths: dict[str, str] = {}
        with self._synchronizer.begin_writes() as sync_paths:
            try:
                for chunk in chunks:
                    temporary_path = (
                        f"{self._incoming_directory}/{next(self._temporary_names)}{PARTIAL_SUFFIX}"
                    )
                    paths[temporary_path] = self.get_path(dataset_id, chunk.reference.digest.hex())
                    _write_chunk_file(temporary_path, chunk)
                sync_paths(paths)
                for directory in set(map(os.path.dirname, paths.values())) - self._durable_directories:
                    os.makedirs(directory, exist_ok=True)
                self._unsynced_paths.update(paths.values())
                for temporary_path, path in paths.items():
                    with self._rename_lock:
                        os.rename(temporary_path, path)
            except BaseException:
                self._durable_directories.clear()  # One may have been deleted from outside.
                for temporary_path in paths:
                    Path(temporary_path).unlink(missing_ok=True)
                raise
            self._sync_names(paths.values(), sync_paths)
        self._clear_quarantine(dataset_id, map(os.path.basename, paths.values()))

    def confirm_chunks(self, dataset_id: str, references: Iterable[ChunkReference]) -> list[ChunkReference]:
        """Return the references that are missing. All the others are durable."""
        missing = []
        unsynced_paths = []
        for reference in references:
            path = self.get_path(dataset_id, reference.digest.hex())
            try:
                is_present = os.stat(path).st_size == get_file_size(reference.size)
            except FileNotFoundError:
                is_present = False
            if not is_present:
                missing.append(reference)
            # The writer may be between its rename and its directory sync, or may have crashed there.
            elif path in self._unsynced_paths or path.rpartition("/")[0] not in self._durable_directories:
                unsynced_paths.append(path)
        if unsynced_paths:
            with self._synchronizer.begin_writes() as sync_paths:
                self._sync_names(unsynced_paths, sync_paths)
        return missing

    def read_chunk(self, dataset_id: str, digest: bytes) -> Chunk | None:
        """Return the verified chunk, or None if it is missing or damaged. A damaged file is quarantined."""
        status = None
        try:
            with open(self.get_path(dataset_id, digest.hex()), "rb", buffering=0) as file:
                status = os.fstat(file.fileno())
                content = memoryview(file.read(get_file_size(CHUNK_BYTES) + 1))
        except FileNotFoundError:
            return None
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            content = memoryview(b"")
        size = get_data_size(len(content))
        data = content[-size:]
        block_table = hash_blocks(data)
        if (
            content[:-size] == HEADER.pack(MAGIC, size) + block_table
            and hash_block_table(size, block_table) == digest
        ):
            return Chunk(ChunkReference(digest, size), data)
        self._quarantine_chunk(dataset_id, digest, status)
        return None

    def delete_chunks(self, dataset_id: str, references: Iterable[ChunkReference]) -> None:
        names = [reference.digest.hex() for reference in references]
        for name in names:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self.get_path(dataset_id, name))
        self._clear_quarantine(dataset_id, names)

    def list_chunks(self, request: InventoryRequest) -> dict[str, list[ChunkReference]]:
        """Return the selected chunks by dataset ID."""
        start, stop = (256 * (request.group_index + offset) for offset in (0, 1))
        first_bytes = range(start // request.group_count, min(-(-stop // request.group_count), 256))
        chunks: dict[str, list[ChunkReference]] = {}
        dataset_ids = [request.dataset_id] if request.dataset_id else self._list_dataset_ids()
        for first_byte in range(max(first_bytes.start, request.start_byte), first_bytes.stop):
            for dataset_id in dataset_ids:
                for reference in _list_directory(f"{self.root}/{dataset_id}/{first_byte:02x}"):
                    if get_group_index(reference.digest, request.group_count) == request.group_index:
                        chunks.setdefault(dataset_id, []).append(reference)
            if request.page_size and sum(map(len, chunks.values())) >= request.page_size:
                break
        return chunks

    def list_first_bytes(self) -> set[int]:
        """Return a superset of the first bytes of all stored digests."""
        return {
            int(name, 16)
            for dataset_id in self._list_dataset_ids()
            for name in os.listdir(f"{self.root}/{dataset_id}")
            if re.fullmatch("[0-9a-f]{2}", name)
        }

    def _list_dataset_ids(self) -> list[str]:
        return [name for name in os.listdir(self.root) if _DATASET_ID_PATTERN.fullmatch(name)]

    def _sync_names(self, paths: Collection[str], sync_paths: Callable[[Collection[str]], None]) -> None:
        directories = set(map(os.path.dirname, paths))
        new_directories = directories - self._durable_directories
        ancestors = {self.root, *map(os.path.dirname, new_directories)} if new_directories else set()
        sync_paths(directories | ancestors)
        self._durable_directories.update(new_directories)
        self._unsynced_paths.difference_update(paths)

    def _quarantine_chunk(self, dataset_id: str, digest: bytes, status: os.stat_result | None) -> None:
        """Leave a file that has replaced the damaged one, whose `status` is None if it cannot be opened."""
        name, path = f"{dataset_id}-{digest.hex()}", self.get_path(dataset_id, digest.hex())
        with self._rename_lock, contextlib.suppress(FileNotFoundError):
            if status is not None and not os.path.samestat(status, os.stat(path)):
                return
            os.rename(path, self._quarantine_directory / name)
            self._quarantined_names.add(name)
            logger.error("quarantined the damaged chunk %s of dataset %s", digest.hex(), dataset_id)
            self.on_quarantine(digest)

    def _clear_quarantine(self, dataset_id: str, digest_names: Iterable[str]) -> None:
        for name in self._quarantined_names & {f"{dataset_id}-{name}" for name in digest_names}:
            (self._quarantine_directory / name).unlink(missing_ok=True)
            self._quarantined_names.discard(name)


def _write_chunk_file(path: str, chunk: Chunk) -> None:
    size = len(chunk.data)
    block_table = hash_blocks(chunk.data)
    if chunk.reference != ChunkReference(hash_block_table(size, block_table), size):
        raise UsageError(f"the data of chunk {chunk.reference.digest.hex()} does not match its digest")
    with open(path, "wb") as file:
        file.write(HEADER.pack(MAGIC, size) + block_table)
        file.write(chunk.data)


def _list_directory(path: str) -> list[ChunkReference]:
    references = []
    with contextlib.suppress(FileNotFoundError), os.scandir(path) as entries:
        for entry in entries:
            if DIGEST_PATTERN.fullmatch(entry.name):
                with contextlib.suppress(FileNotFoundError):
                    size = get_data_size(entry.stat().st_size)
                    references.append(ChunkReference(bytes.fromhex(entry.name), size))
    return references
