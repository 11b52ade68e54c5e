"""The record of what a run has left in a directory. `pinch save` saves nothing else.

The record is a file in that directory and has content digests, so the directory can be moved or copied.
"""

import contextlib
import errno
import os
import stat
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import chain
from urllib.parse import quote_from_bytes

import msgspec
from blake3 import blake3

from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME

FORMAT_VERSION = 2  # Version 1 lacks some fields of RunSummary.
RESULTS_RECORD_NAME = ".pinch-results.json"
OUTPUT_RECORD_NAME = f"{STATE_DIRECTORY_NAME}/results.json"  # A rollback restores it with the files.
TEMPORARY_SUFFIX = ".new"
PENDING_RECORD_NAME = RESULTS_RECORD_NAME + TEMPORARY_SUFFIX  # Until the run's outcome is decided.
MAX_HASH_THREAD_COUNT = 4  # Each holds one chunk.
HASH_BATCH_SIZE = 256  # A count of chunks, which limits the memory of pending futures.


class RunLocations(msgspec.Struct, frozen=True):
    """Absolute and percent-encoded paths, by which a run's files may refer to others. Empty if unknown."""

    results_path: str = ""
    working_directory: str = ""
    mount_paths: list[str] = []  # With --mount-path: that of {data}, and then those of --with.


class RunSummary(msgspec.Struct):
    run_id: str
    exit_status: int
    version: str  # NAME@NUMBER.
    manifest_digest: str
    input_versions: dict[str, str]  # The manifest digest by label, also of a continued output directory.
    command: list[str]
    ended_at: float = 0  # Unix time, if it is known.
    has_earlier_runs: bool = False  # The run has continued an output directory.
    is_adopted: bool = False  # The files are as `pinch output adopt` has found them.
    locations: RunLocations = RunLocations()


class RecordedFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file of any type, directories included."""

    path: str  # Relative and percent-encoded, since it need not be UTF-8.
    mode: int
    size: int  # 0 unless it is a regular file.
    mtime_ns: int
    digest: str | None  # See `compute_file_digest`. None if it is unreadable or a special file.


class ResultsRecord(msgspec.Struct):
    format_version: int
    run: RunSummary
    files: list[RecordedFile]  # Empty unless the exit status is 0.


def compute_file_digest(chunk_digests: Iterable[bytes]) -> str:
    """Combine the digests that a manifest has, so that a file is compared with a version without a fetch.

    An empty file and a directory have no chunk. The only chunk of a symlink is its target.
    """
    return blake3(b"".join(chunk_digests)).hexdigest()


def compute_data_digest(data: bytes) -> str:
    """Return the digest of a file or symlink that has at most one chunk."""
    return compute_file_digest([create_chunk_reference(data).digest] if data else [])


def iterate_entries(
    root: bytes, record_name: str, is_excluded: Callable[[bytes], bool] = lambda path: False
) -> Iterator[tuple[bytes, os.stat_result]]:
    """Yield what is below `root` apart from Pinch's state, depth first and sorted. No symlink is followed."""
    state_name = os.fsencode(record_name.partition("/")[0])
    own_names = {state_name, state_name + os.fsencode(TEMPORARY_SUFFIX) * ("/" not in record_name)}
    stack = sorted(set(os.listdir(root)) - own_names, reverse=True)
    while stack:
        if not is_excluded(path := stack.pop()):
            yield path, (status := os.lstat(local_path := root + b"/" + path))
            if stat.S_ISDIR(status.st_mode) and _is_listable(local_path):
                stack += (path + b"/" + name for name in sorted(os.listdir(local_path), reverse=True))


def _is_listable(directory: bytes) -> bool:
    return os.access(directory, os.R_OK | os.X_OK)


def describe_files(directory: str, record_name: str) -> Iterator[RecordedFile]:
    """Hash each file of `directory`."""
    root = os.fsencode(directory)
    for path, status in iterate_entries(root, record_name):
        size = status.st_size if stat.S_ISREG(status.st_mode) else 0
        digest = hash_entry(root + b"/" + path, status.st_mode, size)
        yield RecordedFile(quote_from_bytes(path), status.st_mode, size, status.st_mtime_ns, digest)


def hash_entry(path: bytes, mode: int, size: int) -> str | None:
    if stat.S_ISDIR(mode):
        return compute_file_digest([]) if _is_listable(path) else None
    if stat.S_ISLNK(mode):
        return compute_data_digest(os.readlink(path))
    if not stat.S_ISREG(mode):
        return None
    try:
        descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    except PermissionError:
        return None
    try:
        hash_chunk, offsets = partial(_hash_chunk, descriptor, size), range(0, size, CHUNK_BYTES)
        if len(offsets) <= 1:
            return compute_file_digest(map(hash_chunk, offsets))
        from pinch.common.system.executor import FallbackExecutor

        with FallbackExecutor(min(MAX_HASH_THREAD_COUNT, len(os.sched_getaffinity(0)))) as executor:
            starts = range(0, len(offsets), HASH_BATCH_SIZE)
            batches = (executor.map(hash_chunk, offsets[start : start + HASH_BATCH_SIZE]) for start in starts)
            return compute_file_digest(chain.from_iterable(batches))
    finally:
        os.close(descriptor)


def _hash_chunk(descriptor: int, file_size: int, offset: int) -> bytes:
    size = min(CHUNK_BYTES, file_size - offset)
    if size == CHUNK_BYTES and _is_hole(descriptor, offset):
        return _hash_zero_chunk()
    data = os.pread(descriptor, size, offset)
    while len(data) < size and (rest := os.pread(descriptor, size - len(data), offset + len(data))):
        data += rest
    return create_chunk_reference(data).digest


def _is_hole(descriptor: int, offset: int) -> bool:
    """An analysis may preallocate a file that is far larger than its disk."""
    try:
        return os.lseek(descriptor, offset, os.SEEK_DATA) >= offset + CHUNK_BYTES
    except OSError as error:
        return error.errno == errno.ENXIO


@cache
def _hash_zero_chunk() -> bytes:
    return create_chunk_reference(bytes(CHUNK_BYTES)).digest


@contextlib.contextmanager
def _allow_changes(directory: str) -> Iterator[None]:
    """Keep the directory's mode and mtime, which is a result."""
    mode = stat.S_IMODE((status := os.stat(directory)).st_mode)
    if is_protected := not os.access(directory, os.R_OK | os.W_OK | os.X_OK):  # As after `chmod -R a-w`.
        os.chmod(directory, mode | stat.S_IRWXU)
    try:
        yield
    finally:
        with contextlib.suppress(OSError):  # The directory has another owner.
            os.utime(directory, ns=(status.st_atime_ns, status.st_mtime_ns))
        if is_protected:
            os.chmod(directory, mode)


def write_record(directory: str, record_name: str, run: RunSummary) -> None:
    """Raises OSError. Nothing is synced: after a power loss, the digests show which files are incomplete."""
    write_pending_record(directory, record_name, run)
    commit_pending_record(directory, record_name)


def write_pending_record(directory: str, record_name: str, run: RunSummary) -> None:
    """Write it under a name with TEMPORARY_SUFFIX, where it does not count yet. Raises OSError."""
    path = f"{directory}/{record_name}{TEMPORARY_SUFFIX}"
    with _allow_changes(os.path.dirname(path)):
        try:
            with open(path, "wb") as file:  # Streamed, since the launcher has little memory.
                file.write(msgspec.json.encode(ResultsRecord(FORMAT_VERSION, run, [])).removesuffix(b"]}"))
                items = () if run.exit_status else describe_files(directory, record_name)
                for index, item in enumerate(items):
                    file.write((b",\n" if index else b"\n") + msgspec.json.encode(item))
                file.write(b"]}\n")
        except BaseException:
            with contextlib.suppress(OSError):
                os.unlink(path)
            raise


def commit_pending_record(directory: str, record_name: str) -> None:
    with _allow_changes(os.path.dirname(path := f"{directory}/{record_name}")):
        os.replace(path + TEMPORARY_SUFFIX, path)


def load_record(directory: str, record_name: str) -> ResultsRecord | None:
    path = f"{directory}/{record_name}"
    try:
        with open(path, "rb") as file:
            record = msgspec.json.decode(file.read(), type=ResultsRecord)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise UsageError(f"cannot read the run's record {path}: {error}") from None
    if record.format_version not in (1, FORMAT_VERSION):
        raise UsageError(f"{path} has the unsupported format version {record.format_version}: upgrade Pinch")
    return record
