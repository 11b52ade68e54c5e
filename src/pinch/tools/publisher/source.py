"""Scans and reads the source tree, and detects changes to it."""

import abc
import contextlib
import enum
import errno
import fcntl
import os
import re
import signal
import stat
import time
from collections.abc import Callable, Iterable, Iterator
from itertools import zip_longest

import msgspec

from pinch.common.errors import UsageError
from pinch.common.system.linux import F_GET_SEALS, get_file_system_type
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import MAX_FILE_BYTES, MAX_INLINE_BYTES, MAX_PATH_BYTES
from pinch.tools.publisher.bookkeeping import CLUSTER_KEYS_PATTERN, search_text
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.placeholders import (
    MAX_PLACEHOLDER_BYTES,
    SUBMODULE_PROBLEM,
    describe_placeholder,
    is_git_submodule,
)
from pinch.tools.publisher.symlinks import ExcludedTargetError

MAX_LISTED_PLACEHOLDER_COUNT = 20
TIME_RANGE_NS = range(-(1 << 63), 1 << 64)  # MessagePack's integers: from 1677 to 2554.
TMPFS_REREAD_COUNT = 8
TIMESTAMP_TICK_SECONDS = 0.02
COARSE_TIMESTAMP_TICK_SECONDS = 2.02  # FAT has even seconds, and ext4 with 128-byte inodes whole ones.
# ext4, XFS, Btrfs, ZFS and F2FS store a ctime that only this kernel sets. FAT, FUSE and network file systems
# may invent or cache it.
PERSISTENT_CTIME_TYPES = {0xEF53, 0x58465342, 0x9123683E, 0x2FC12FC1, 0xF2F52010}
OVERLAYFS_TYPE = 0x794C7630  # A lease there does not see the mappings of the underlying file.
# The start of every token, which is {"alg":"EdDSA"} and {"r":" in Base64, and a part of credentials.json.
CREDENTIALS_PATTERN = re.compile(rb"eyJhbGciOiJFZERTQSJ9\.eyJyIjoi|" + CLUSTER_KEYS_PATTERN)


class SourceError(UsageError):
    def __init__(self, message: str) -> None:
        super().__init__(message.encode(errors="backslashreplace").decode())


class PlaceholderError(SourceError):
    """A file stands for content that is stored elsewhere."""


class SourceFile(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A file, directory or symlink. A write changes ctime_ns, which a user cannot set, unless by mmap."""

    path: bytes  # Relative to the root, which is empty.
    mode: int
    size: int
    mtime_ns: int
    ctime_ns: int
    inode: int
    link_count: int
    link_target: bytes = b""
    validator: str = ""  # A remote object's ETag.

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.mode)


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One chunk of a file, or the whole of an inline file, an empty file, a directory or a symlink."""

    file: SourceFile
    chunk_index: int
    size: int
    content: bytes = b""  # If it is known: the digest, or the data if the piece is inline.

    @property
    def is_inline(self) -> bool:
        return self.file.size <= MAX_INLINE_BYTES


def create_piece(file: SourceFile, chunk_index: int) -> Piece:
    return Piece(file, chunk_index, min(CHUNK_BYTES, file.size - chunk_index * CHUNK_BYTES))


class Tracking(enum.IntEnum):
    """For how long after the start of a read an equal SourceFile proves equal content."""

    NONE = 0
    PUBLISH = 1
    PERSISTENT = 2


PieceReader = Callable[[list[Piece]], Iterable[tuple[bytes, Tracking]]]
"""A reader is sent to the transfer processes, so it must be picklable."""


class PublishSource(abc.ABC):
    root: bytes  # Precedes a path in messages.
    identity: str  # Equal for the same source in a later command.
    path_filter: PathFilter
    read_pieces: PieceReader
    has_path: Callable[[bytes], bool]  # Must be picklable too.
    batch_piece_count: int | None = None  # A lower limit than the default, if each read is costly.
    mounted_label = ""  # NAME@NUMBER, if the source is in a mount of that version.
    mount_id = ""  # Unique to that mount, if the kernel shows it.
    is_sequential = False  # One process must read all pieces, in order.
    # If the source dictates the order of reads, a file's position in it. Hard links have the same one.
    get_position: Callable[[SourceFile], int] | None = None
    keeps_digests = True  # Otherwise, cached digests only resume an interrupted publish.

    @abc.abstractmethod
    def scan_files(self) -> Iterator[SourceFile]:
        """Yield the root and everything below it, depth first and sorted by name."""

    @abc.abstractmethod
    def prepare_reads(self, files: Iterable[SourceFile], latest_ctime_ns: int) -> None:
        """Called between the first scan and the first read."""

    def get_version_mode(self, file: SourceFile) -> int:
        return file.mode

    def list_retimed_directories(self) -> list[bytes]:
        """Return the paths of a version's directories whose mtime the source's runs have changed."""
        return []


def create_directory(path: bytes) -> SourceFile:
    return SourceFile(path, stat.S_IFDIR | 0o755, 0, 0, 0, 0, 0)


def create_source_error(root: bytes, path: bytes, problem: str) -> SourceError:
    return SourceError(f"cannot publish {os.fsdecode(os.path.join(root, path) if path else root)}: {problem}")


def check_limits(root: bytes, path: bytes, size: int) -> None:
    if len(path) > MAX_PATH_BYTES or size > MAX_FILE_BYTES:
        raise create_source_error(
            root, path, f"the limits are {MAX_PATH_BYTES} bytes of path and {MAX_FILE_BYTES} of data"
        )


def scan_tree(
    root: bytes, is_excluded: Callable[[bytes], bool], get_link_target: Callable[[bytes], bytes | None]
) -> Iterator[SourceFile]:
    """Yield the root and everything below it, depth first and sorted by name.

    A symlink is followed if `get_link_target` returns None.
    """
    stack: list[tuple[bytes, tuple[tuple[int, int], ...]]] = [(b"", ())]
    while stack:
        path, ancestors = stack.pop()
        full_path = root + b"/" + path if path else root
        try:
            status = os.stat(full_path, follow_symlinks=not path)
            if stat.S_ISLNK(status.st_mode):
                if target := get_link_target(path):
                    yield _check_times(root, describe_file(path, status, target))
                    continue
                status = os.stat(full_path)
            names = (
                sorted(os.listdir(full_path), reverse=True)
                if stat.S_ISDIR(status.st_mode) or not path
                else None
            )
        except ExcludedTargetError as error:
            target_path = os.fsdecode(error.path)
            problem = (
                f"it is a symlink to {target_path}, which is excluded: remove the symlink, or exclude it too"
            )
            raise create_source_error(root, path, problem) from None
        except OSError as error:
            problem = str(error.strerror)
            if os.path.islink(full_path) and error.errno in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
                problem = f"it is a {'cyclic' if error.errno == errno.ELOOP else 'dangling'} symlink"
                if b"annex/objects/" in os.readlink(full_path):
                    problem += " to annexed content: run `datalad get` or `git annex get`, or pass --exclude"
            raise create_source_error(root, path, problem) from None
        check_limits(root, path, status.st_size)
        if names == [] and is_git_submodule(full_path):
            raise create_source_error(root, path, SUBMODULE_PROBLEM)
        if names is not None:
            identity = (status.st_dev, status.st_ino)
            if identity in ancestors:
                raise create_source_error(
                    root, path, "it is a cyclic symlink to a directory that contains it"
                )
            ancestors = (*ancestors, identity)
            prefix = path + b"/" if path else b""
            stack.extend((prefix + name, ancestors) for name in names if not is_excluded(prefix + name))
        elif not stat.S_ISREG(status.st_mode):
            raise create_source_error(root, path, "it is a special file (a socket, device or named pipe)")
        yield _check_times(root, describe_file(path, status))


def _check_times(root: bytes, file: SourceFile) -> SourceFile:
    if file.mtime_ns not in TIME_RANGE_NS or file.ctime_ns not in TIME_RANGE_NS:
        problem = "its time is outside the years 1678 to 2553: set it with `touch -h`, or pass --exclude"
        raise create_source_error(root, file.path, problem)
    return file


def refuse_credentials(root: bytes, file: SourceFile, data: bytes) -> None:
    """Every reader of the dataset would get them."""
    max_bytes = MAX_INLINE_BYTES * (2 if b"\0" in data else 1)  # UTF-16 text has null bytes.
    if file.size <= max_bytes and search_text(CREDENTIALS_PATTERN, data):
        raise create_source_error(
            root, file.path, "it holds a Pinch token or key: move it, or pass --exclude"
        )


def refuse_placeholder(root: bytes, file: SourceFile, data: bytes, has_path: Callable[[bytes], bool]) -> None:
    """An analysis would read it as the content."""
    if file.size == len(data) and (description := describe_placeholder(file.path, data, has_path)):
        path = os.fsdecode(os.path.join(root, file.path))
        raise PlaceholderError(f"cannot publish {path}: it is {description}, or pass --exclude")


def list_placeholders(source: PublishSource, files: Iterable[SourceFile]) -> list[str]:
    """Return an error message for each of the first placeholders, and one for the number of the rest."""
    messages, count = [], 0
    for file in sorted(files, key=source.get_position) if source.get_position else files:
        try:
            if stat.S_ISREG(file.mode) and 0 < file.size <= MAX_PLACEHOLDER_BYTES:
                [(data, _)] = source.read_pieces([Piece(file, 0, file.size)])
                refuse_placeholder(source.root, file, data, source.has_path)
        except PlaceholderError as error:
            if (count := count + 1) <= MAX_LISTED_PLACEHOLDER_COUNT:
                messages.append(str(error))
    return messages + [f"and {count - len(messages)} more placeholders"] * (count > len(messages))


def wait_for_timestamp_tick(latest_ctime_ns: int, tick_seconds: float = TIMESTAMP_TICK_SECONDS) -> None:
    """Ensure that any later write changes a ctime, whose resolution is tick_seconds."""
    age_seconds = time.time() - latest_ctime_ns / 1e9
    time.sleep(min(max(tick_seconds - age_seconds, 0), tick_seconds))


def verify_tree(root: bytes, earlier_scan: Iterable[SourceFile], later_scan: Iterable[SourceFile]) -> None:
    """Raise SourceError unless the scans are equal.

    A directory's times and link count are not compared: excluded entries change them.
    """
    for earlier, later in zip_longest(earlier_scan, later_scan):
        if earlier and later and earlier.is_directory:
            earlier = msgspec.structs.replace(
                earlier, mtime_ns=later.mtime_ns, ctime_ns=later.ctime_ns, link_count=later.link_count
            )
        if earlier != later:
            changed = min(filter(None, (earlier, later)), key=lambda file: file.path.split(b"/"))
            raise create_source_error(root, changed.path, "it changed during the publish")


def read_chunk(root: bytes, file: SourceFile, chunk_index: int) -> tuple[bytes, Tracking]:
    offset = chunk_index * CHUNK_BYTES
    size = min(CHUNK_BYTES, file.size - offset)
    try:
        # O_NONBLOCK has no effect on a file, and prevents a hang if it was replaced with a named pipe.
        descriptor = os.open(root + b"/" + file.path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            tracking = _get_tracking(descriptor, file)
            data = os.pread(descriptor, size, offset)
            while len(data) < size and (rest := os.pread(descriptor, size - len(data), offset + len(data))):
                data += rest
            is_stable = tracking != Tracking.NONE or _is_stable(descriptor, offset, data)
            status = os.fstat(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        raise create_source_error(root, file.path, str(error.strerror)) from None
    if len(data) != size or not is_stable or describe_file(file.path, status) != file:
        raise create_source_error(root, file.path, "it changed during the publish")
    return data, tracking


def _get_tracking(descriptor: int, file: SourceFile) -> Tracking:
    file_system_type = get_file_system_type(descriptor)
    if file_system_type == OVERLAYFS_TYPE or not _are_writes_tracked(descriptor):
        # Writeback write-protects mapped pages, so any later write changes the ctime, even if it is undone.
        with contextlib.suppress(OSError):
            os.fdatasync(descriptor)
        return Tracking.NONE
    # ext4 with 128-byte inodes has whole seconds, which are longer than TIMESTAMP_TICK_SECONDS.
    if file.ctime_ns % 10**9 and file_system_type in PERSISTENT_CTIME_TYPES:
        return Tracking.PERSISTENT
    return Tracking.PUBLISH


def _are_writes_tracked(descriptor: int) -> bool:
    """A write through a mapping changes ctime only if it causes a write fault.

    The first write through a new mapping does, except on tmpfs. journal/publishing.md has the measurements.
    """
    return not _is_on_tmpfs(descriptor) and _has_no_writer(descriptor)


def _is_stable(descriptor: int, offset: int, data: bytes) -> bool:
    """On tmpfs only the content shows a write through a mapping, and two reads can match by chance."""
    if not _is_on_tmpfs(descriptor) or _has_no_writer(descriptor):
        return True
    return all(os.pread(descriptor, len(data), offset) == data for _ in range(TMPFS_REREAD_COUNT))


def _is_on_tmpfs(descriptor: int) -> bool:
    with contextlib.suppress(OSError):
        fcntl.fcntl(descriptor, F_GET_SEALS)  # Only tmpfs and hugetlbfs support it.
        return True
    return False


def _has_no_writer(descriptor: int) -> bool:
    try:
        # A lease break sends SIGIO, which is fatal by default. SIGURG is ignored.
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGURG)
        # Refused if the file is open or mapped for writing, has another owner, or does not support leases.
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_RDLCK)
        fcntl.fcntl(descriptor, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    except OSError:
        return False
    return True


def describe_file(path: bytes, status: os.stat_result, link_target: bytes = b"") -> SourceFile:
    size = status.st_size if stat.S_ISREG(status.st_mode) else 0
    return SourceFile(
        path,
        status.st_mode,
        size,
        status.st_mtime_ns,
        status.st_ctime_ns,
        status.st_ino,
        status.st_nlink,
        link_target,
    )
