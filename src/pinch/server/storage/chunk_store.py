"""Chunk files on one disk. Every method blocks, and is safe to call from several threads.

A chunk is `chunks/DATASET_ID/XX/DIGEST_HEX`, where XX is the digest's first byte: a header, the block
table, then the data. A file gets its name only after its content is durable. No method returns a
result from a disk that has failed or a directory that was replaced: it raises DiskFailedError.
"""

import contextlib
import ctypes
import errno
import itertools
import logging
import os
import random
import re
import stat
import struct
import threading
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

from blake3 import blake3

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
from pinch.server.node.disk import DiskMonitor, is_disk_fault

HEADER = struct.Struct("<4sI")  # MAGIC and the size of the data.
MAGIC = b"PCH1"
PARTIAL_SUFFIX = ".pinch-partial"
DIRECT_IO_ALIGNMENT_BYTES = 4096
INCARNATION_BYTES = 8
STATUS_BATCH_SIZE = 16  # Their seeks on a busy hard disk stay far below the disk's timeout.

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
    def __init__(self, data_directory: Path, disk: DiskMonitor | None = None) -> None:
        self.disk = disk or DiskMonitor(data_directory)
        self.data_directory = data_directory
        self.root = str(data_directory / "chunks")
        self.on_quarantine: Callable[[bytes], object] = lambda digest: None
        self.on_missing: Callable[[bytes], object] = lambda digest: None  # A reader expected the chunk here.
        self.on_write: Callable[[str, os.stat_result], object] = lambda dataset_id, status: None
        self._incoming_directory = data_directory / "incoming"
        self._quarantine_directory = data_directory / "quarantine"
        for directory in (Path(self.root), self._incoming_directory, self._quarantine_directory):
            directory.mkdir(exist_ok=True)
            self.disk.watch_directory(directory)
        os.chmod(self.root, 0o700)
        for path in self._incoming_directory.glob(f"*{PARTIAL_SUFFIX}"):  # Others may be an operator's.
            path.unlink()
        sync_path(data_directory)
        self._synchronizer = Synchronizer(data_directory)
        self._rename_lock = threading.Lock()  # No file is replaced between its last check and its quarantine.
        self._incarnation_lock = threading.Lock()
        self._temporary_names = itertools.count()
        self._durable_directories: set[str] = set()  # Synced, with their ancestors, by this process.
        self._unsynced_paths: set[str] = set()
        self._incarnations: dict[str, tuple[str, int]] = {}  # With the directory's inode, by dataset ID.
        self.refresh_quarantine()

    def refresh_quarantine(self) -> None:
        self._quarantined_names = set(
            filter(_QUARANTINE_PATTERN.fullmatch, self._list_names(str(self._quarantine_directory)))
        )
        for dataset_id, digest_hex in [name.split("-") for name in tuple(self._quarantined_names)]:
            if os.path.isfile(self.get_path(dataset_id, digest_hex)):
                self._clear_quarantine(dataset_id, [digest_hex])

    def restore_quarantined_chunks(self) -> None:
        """Store again those that are intact. A transient read error may have removed a last copy."""
        for name in tuple(self._quarantined_names):
            dataset_id, digest_hex = name.split("-")
            with contextlib.suppress(OSError):
                if chunk := self.load_chunk(
                    f"{self._quarantine_directory}/{name}", bytes.fromhex(digest_hex)
                ):
                    self.write_chunks(dataset_id, [chunk])

    def list_quarantined_digests(self, dataset_id: str = "") -> list[bytes]:
        """Return the chunks that await repair. Does not block."""
        return [
            bytes.fromhex(name.partition("-")[2])
            for name in tuple(self._quarantined_names)
            if name.startswith(dataset_id)
        ]

    def read_incarnation(self, dataset_id: str) -> str:
        """The value changes at a start or the directory's deletion, and from a quarantine to its repair."""
        inode = 0
        with self.disk.guard_operation("read", self.root), contextlib.suppress(FileNotFoundError):
            inode = os.stat(f"{self.root}/{dataset_id}").st_ino
        self.disk.check_directories()
        with self._incarnation_lock:
            incarnation, known_inode = self._incarnations.get(dataset_id, ("", 0))
            if not incarnation or known_inode not in (0, inode):
                incarnation = os.urandom(INCARNATION_BYTES).hex()
            self._incarnations[dataset_id] = incarnation, inode
        digests = b"".join(sorted(self.list_quarantined_digests(dataset_id)))
        return blake3(incarnation.encode() + digests).hexdigest(INCARNATION_BYTES)

    def get_path(self, dataset_id: str, digest_hex: str) -> str:
        return f"{self.root}/{dataset_id}/{digest_hex[:2]}/{digest_hex}"

    def write_chunks(self, dataset_id: str, chunks: Iterable[Chunk]) -> None:
        """Verify the chunks and make them durable."""
        paths: dict[str, str] = {}
        with self._begin_writes() as sync_paths:
            try:
                for chunk in chunks:
                    temporary_path = self._create_temporary_path()
                    paths[temporary_path] = self.get_path(dataset_id, chunk.reference.digest.hex())
                    with self.disk.guard_operation("write", temporary_path):
                        _write_chunk_file(temporary_path, chunk)
                sync_paths(paths)
                for directory in set(map(os.path.dirname, paths.values())) - self._durable_directories:
                    with self.disk.guard_operation("write", directory):
                        os.makedirs(directory, exist_ok=True)
                self._unsynced_paths.update(paths.values())
                for temporary_path, path in paths.items():
                    with self.disk.guard_operation("write", path), self._rename_lock:
                        self._replace_file(temporary_path, path)
                        with contextlib.suppress(FileNotFoundError):  # A collection has deleted it.
                            self.on_write(dataset_id, os.stat(path))
            except BaseException:
                self._durable_directories.clear()  # One may have been deleted from outside.
                for temporary_path in paths:
                    with contextlib.suppress(OSError):
                        os.unlink(temporary_path)
                raise
            self._sync_names(paths.values(), sync_paths)
        self._clear_quarantine(dataset_id, map(os.path.basename, paths.values()))
        self.disk.check_directories()

    def allocate_trial_files(self, file_count: int, size_bytes: int) -> None:
        """Raise OSError unless the disk has room for file_count files of size_bytes. None of them stays."""
        with contextlib.ExitStack() as stack:
            for _ in range(file_count):
                stack.callback(self._delete_file, path := self._create_temporary_path())
                with self.disk.guard_operation("write", path), open(path, "wb") as file:
                    os.posix_fallocate(file.fileno(), 0, size_bytes)

    def _create_temporary_path(self) -> str:
        return f"{self._incoming_directory}/{next(self._temporary_names)}{PARTIAL_SUFFIX}"

    def confirm_chunks(
        self, dataset_id: str, references: Iterable[ChunkReference], verifies: bool = False
    ) -> list[ChunkReference]:
        """Return the references that are missing. All the others are durable, and valid if `verifies`."""
        missing = []
        unsynced_paths = []
        for reference in references:
            path = self.get_path(dataset_id, reference.digest.hex())
            if verifies:
                chunk = self._verify_file(dataset_id, reference.digest, is_direct=True)
                is_present = chunk is not None and chunk.reference == reference
            else:
                is_present = self._get_file_size(path) == get_file_size(reference.size)
            if not is_present:
                missing.append(reference)
            # The writer may be between its rename and its directory sync, or may have crashed there.
            elif path in self._unsynced_paths or path.rpartition("/")[0] not in self._durable_directories:
                unsynced_paths.append(path)
        if unsynced_paths:
            with self._begin_writes() as sync_paths:
                self._sync_names(unsynced_paths, sync_paths)
        self.disk.check_directories()
        return missing

    def read_chunk(self, dataset_id: str, digest: bytes, is_direct: bool = False) -> Chunk | None:
        """Return the verified chunk, or None if it is missing or damaged. A damaged file is quarantined.

        A direct read bypasses the page cache, whose copy may be intact when the disk's is not.
        """
        if (chunk := self._verify_file(dataset_id, digest, is_direct)) is None:
            self.disk.check_directories()
        return chunk

    def delete_chunks(self, dataset_id: str, references: Iterable[ChunkReference]) -> None:
        names = [reference.digest.hex() for reference in references]
        for name in names:
            self._delete_file(self.get_path(dataset_id, name))
        self._clear_quarantine(dataset_id, names)
        self.disk.check_directories()

    def list_chunks(self, request: InventoryRequest) -> dict[str, list[ChunkReference]]:
        """Return the selected chunks by dataset ID."""
        chunks: dict[str, list[ChunkReference]] = {}
        dataset_ids = [request.dataset_id] if request.dataset_id else self.list_dataset_ids()
        dataset_ids = [
            item for item in dataset_ids if request.dataset_range[0] <= item < request.dataset_range[1]
        ]
        for first_byte in _list_first_bytes(request):
            for dataset_id in dataset_ids:
                directory = f"{self.root}/{dataset_id}/{first_byte:02x}"
                names = self._list_group_names(directory, request)
                if (
                    known_digest := request.known_digests.get(dataset_id)
                ) and known_digest == self._hash_files(directory, names, request):
                    continue
                names = list(filter(DIGEST_PATTERN.fullmatch, names))
                for digest, status in self._iterate_statuses(directory, names):
                    if status is not None:
                        reference = ChunkReference(digest, get_data_size(status.st_size))
                        chunks.setdefault(dataset_id, []).append(reference)
            if request.page_size and sum(map(len, chunks.values())) >= request.page_size:
                break
        self.disk.check_directories()
        return chunks

    def compute_group_digests(self, request: InventoryRequest) -> dict[str, bytes]:
        """Return `known_digests` for a group of the placement. The names that they cover are durable."""
        (first_byte,) = _list_first_bytes(request)
        digests, unsynced_paths = {}, []
        for dataset_id in self.list_dataset_ids():
            directory = f"{self.root}/{dataset_id}/{first_byte:02x}"
            if names := self._list_group_names(directory, request):
                digests[dataset_id] = self._hash_files(directory, names, request)
                if directory not in self._durable_directories:
                    unsynced_paths.append(f"{directory}/{names[0]}")
        # As in confirm_chunks. A writer records its path before the rename, so after the listing it is here.
        listed_directories = {f"{self.root}/{dataset_id}/{first_byte:02x}" for dataset_id in digests}
        unsynced_paths += (
            path for path in tuple(self._unsynced_paths) if os.path.dirname(path) in listed_directories
        )
        if unsynced_paths:
            with self._begin_writes() as sync_paths:
                self._sync_names(unsynced_paths, sync_paths)
        self.disk.check_directories()
        return digests

    def iterate_file_statuses(self, dataset_id: str) -> Iterator[tuple[bytes, os.stat_result | None]]:
        """Yield the digest and the status of each chunk name. The status is None without a regular file."""
        for prefix in self._list_prefix_names(dataset_id):
            directory = f"{self.root}/{dataset_id}/{prefix}"
            names = filter(DIGEST_PATTERN.fullmatch, self._list_names(directory))
            yield from self._iterate_statuses(directory, [name for name in names if name.startswith(prefix)])

    def _iterate_statuses(
        self, directory: str, names: list[str]
    ) -> Iterator[tuple[bytes, os.stat_result | None]]:
        """A guard costs several times a cached stat, so one covers a batch."""
        for start in range(0, len(names), STATUS_BATCH_SIZE):
            batch = names[start : start + STATUS_BATCH_SIZE]
            self.disk.check_health()
            try:
                with self.disk.track_operation("read", directory):
                    results = [os.stat(f"{directory}/{name}") for name in batch]
                statuses = [status if stat.S_ISREG(status.st_mode) else None for status in results]
            except OSError:  # The guard must know which file has failed.
                statuses = [self._get_file_status(f"{directory}/{name}") for name in batch]
            yield from zip(map(bytes.fromhex, batch), statuses, strict=True)

    def list_first_bytes(self) -> set[int]:
        """Return a superset of the first bytes of all stored digests."""
        return {
            int(name, 16)
            for dataset_id in self.list_dataset_ids()
            for name in self._list_prefix_names(dataset_id)
        }

    def probe_random_chunk(self, max_bytes: int = 0) -> None:
        """Read at least a sector of a chunk, which may be unreadable on a disk that accepts new writes."""
        with contextlib.suppress(IndexError):  # A directory is empty.
            dataset_id = random.choice(self.list_dataset_ids())
            directory = f"{self.root}/{dataset_id}/{random.choice(self._list_prefix_names(dataset_id))}"
            name = random.choice(self._list_names(directory))
            if DIGEST_PATTERN.fullmatch(name):
                try:
                    with self.disk.track_operation("read", f"{directory}/{name}"):
                        _read_chunk_file(f"{directory}/{name}", is_direct=True, max_bytes=max_bytes)
                except OSError:
                    self.read_chunk(dataset_id, bytes.fromhex(name), is_direct=True)

    def _list_prefix_names(self, dataset_id: str) -> list[str]:
        return [
            name
            for name in self._list_names(f"{self.root}/{dataset_id}")
            if re.fullmatch("[0-9a-f]{2}", name)
        ]

    def list_dataset_ids(self) -> list[str]:
        return [name for name in self._list_names(self.root) if _DATASET_ID_PATTERN.fullmatch(name)]

    def _list_names(self, directory: str) -> list[str]:
        with self.disk.guard_operation("read", directory), contextlib.suppress(FileNotFoundError):
            return os.listdir(directory)
        return []

    def _hash_files(self, directory: str, names: list[str], request: InventoryRequest) -> bytes:
        names, sizes = sorted(names), []
        if request.compares_sizes:
            statuses = self._iterate_statuses(directory, list(filter(DIGEST_PATTERN.fullmatch, names)))
            sizes = [status and status.st_size for _, status in statuses]
        return blake3(os.fsencode(f"{'/'.join(names)}{sizes}")).digest()

    def _list_group_names(self, directory: str, request: InventoryRequest) -> list[str]:
        """Return the names of the regular files in the group's range. Only a symlink costs a system call."""
        start, stop = (-(-(request.group_index + offset << 32) // request.group_count) for offset in (0, 1))
        first_name, last_name = f"{start:08x}", f"{stop - 1:08x}g"
        with (
            self.disk.guard_operation("read", directory),
            contextlib.suppress(FileNotFoundError),
            os.scandir(directory) as entries,
        ):
            return [
                entry.name for entry in entries if first_name <= entry.name < last_name and entry.is_file()
            ]
        return []

    def _get_file_size(self, path: str) -> int | None:
        return status.st_size if (status := self._get_file_status(path)) else None

    def _get_file_status(self, path: str) -> os.stat_result | None:
        with self.disk.guard_operation("read", path), contextlib.suppress(FileNotFoundError):
            status = os.stat(path)
            return status if stat.S_ISREG(status.st_mode) else None
        return None

    def _verify_file(self, dataset_id: str, digest: bytes, is_direct: bool) -> Chunk | None:
        path = self.get_path(dataset_id, digest.hex())
        try:
            if chunk := self.load_chunk(path, digest, is_direct):
                return chunk
        except (FileNotFoundError, IsADirectoryError):
            return None
        except OSError:
            pass
        # A writer may have replaced the file since, so only this second read can quarantine it.
        with self._rename_lock, contextlib.suppress(FileNotFoundError):
            try:
                if chunk := self.load_chunk(path, digest, is_direct):
                    return chunk
            except OSError as error:
                if not is_disk_fault(error):
                    raise
                self.disk.record_unreadable_file(path, error)
            self._quarantine_chunk(dataset_id, digest)
        return None

    def load_chunk(self, path: str, digest: bytes, is_direct: bool = False) -> Chunk | None:
        """Return None if the content is damaged. It quarantines nothing, and works on a failed disk too."""
        with self.disk.track_operation("read", path):
            content = _read_chunk_file(path, is_direct)
        size = get_data_size(len(content))
        data = content[-size:]
        block_table = hash_blocks(data)
        if (
            content[:-size] == HEADER.pack(MAGIC, size) + block_table
            and hash_block_table(size, block_table) == digest
        ):
            return Chunk(ChunkReference(digest, size), data)
        return None

    def _delete_file(self, path: str) -> None:
        with self.disk.guard_operation("write", path), contextlib.suppress(FileNotFoundError):
            try:
                os.unlink(path)
            except IsADirectoryError:
                self._move_directory(path)

    def _replace_file(self, source_path: str, path: str) -> None:
        try:
            os.rename(source_path, path)
        except IsADirectoryError:
            self._move_directory(path)
            os.rename(source_path, path)

    def _move_directory(self, path: str) -> None:
        """Free a chunk's name of a directory, whose content may be an operator's and is never deleted."""
        destination = self._quarantine_directory / f"directory-{uuid.uuid4().hex}"
        os.rename(path, destination)
        logger.error("moved the directory %s, which has a chunk's name, to %s", path, destination)

    @contextlib.contextmanager
    def _begin_writes(self) -> Iterator[Callable[[Collection[str]], None]]:
        def sync_paths(paths: Collection[str]) -> None:
            with self.disk.guard_operation("write", self.root):
                sync_unguarded_paths(paths)

        with contextlib.ExitStack() as stack:
            with self.disk.guard_operation("read", str(self.data_directory)):
                sync_unguarded_paths = stack.enter_context(self._synchronizer.begin_writes())
            yield sync_paths

    def _sync_names(self, paths: Collection[str], sync_paths: Callable[[Collection[str]], None]) -> None:
        directories = set(map(os.path.dirname, paths))
        new_directories = directories - self._durable_directories
        ancestors = {self.root, *map(os.path.dirname, new_directories)} if new_directories else set()
        sync_paths(directories | ancestors)
        self._durable_directories.update(new_directories)
        self._unsynced_paths.difference_update(paths)

    def _quarantine_chunk(self, dataset_id: str, digest: bytes) -> None:
        name, path = f"{dataset_id}-{digest.hex()}", self.get_path(dataset_id, digest.hex())
        with self.disk.guard_operation("write", path):
            self._replace_file(path, f"{self._quarantine_directory}/{name}")
        self._quarantined_names.add(name)
        logger.error("quarantined the damaged chunk %s of dataset %s", digest.hex(), dataset_id)
        self.on_quarantine(digest)

    def _clear_quarantine(self, dataset_id: str, digest_names: Iterable[str]) -> None:
        for name in self._quarantined_names & {f"{dataset_id}-{name}" for name in digest_names}:
            self._delete_file(f"{self._quarantine_directory}/{name}")
            self._quarantined_names.discard(name)


def _list_first_bytes(request: InventoryRequest) -> range:
    start, stop = (256 * (request.group_index + offset) for offset in (0, 1))
    return range(
        max(start // request.group_count, request.start_byte), min(-(-stop // request.group_count), 256)
    )


def _write_chunk_file(path: str, chunk: Chunk) -> None:
    size = len(chunk.data)
    block_table = hash_blocks(chunk.data)
    if chunk.reference != ChunkReference(hash_block_table(size, block_table), size):
        raise UsageError(f"the data of chunk {chunk.reference.digest.hex()} does not match its digest")
    with open(path, "wb") as file:
        file.write(HEADER.pack(MAGIC, size) + block_table)
        file.write(chunk.data)


def _read_chunk_file(path: str, is_direct: bool, max_bytes: int = get_file_size(CHUNK_BYTES)) -> memoryview:
    """Read the whole file, or at least one byte more than max_bytes."""
    alignment = DIRECT_IO_ALIGNMENT_BYTES
    try:
        descriptor = os.open(path, os.O_RDONLY | (os.O_DIRECT if is_direct else 0))
        try:
            expected_bytes = min(os.fstat(descriptor).st_size, max_bytes)
            size = expected_bytes + alignment - expected_bytes % alignment
            memory = bytearray(size + alignment)
            offset = -ctypes.addressof(ctypes.c_char.from_buffer(memory)) % alignment
            buffer = memoryview(memory)[offset : offset + size]
            length = os.readv(descriptor, [buffer])
            # A read that fails midway is short, and the next returns the error.
            while length < expected_bytes and (count := os.readv(descriptor, [buffer[length:]])):
                length += count
            return buffer[:length]
        finally:
            os.close(descriptor)
    except OSError as error:
        if is_direct and error.errno == errno.EINVAL:  # The file system has no direct I/O.
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
            return _read_chunk_file(path, False, max_bytes)
        raise
