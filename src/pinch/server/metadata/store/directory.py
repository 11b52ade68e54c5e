"""A member's data directory.

member.json     names the current copy
copy-<id>/      an etcd data directory; a second one exists while the member catches up
previous-<id>/  the copy that the current one has replaced, kept for the operator
clone-<id>/     a temporary clone of the current copy, for a comparison
corrupt-<id>/   a quarantined copy, kept for the operator
"""

import asyncio
import dataclasses
import errno
import fcntl
import functools
import logging
import os
import secrets
import shutil
import time
import zlib
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, TypeVar

import msgspec

from pinch.common.errors import FormatError, UnavailableError, UsageError
from pinch.common.system.files import sync_path, write_private_file
from pinch.common.transport.timeouts import scale_timeout
from pinch.server.metadata.store import wal
from pinch.server.metadata.store.database import read_applied_index
from pinch.server.metadata.store.records import CorruptRecordError

FORMAT_VERSION = 1
LOCK_TIMEOUT_SECONDS = 5.0  # The etcd process of a killed supervisor holds the lock until it has exited.
MAX_LOST_ENTRY_COUNT = 1_000_000  # More than a segment of the log holds.

P = ParamSpec("P")
T = TypeVar("T")

logger = logging.getLogger(__name__)


class _MemberFile(msgspec.Struct, frozen=True):
    format_version: int
    cluster_id: str
    current_copy: str | None = None
    reserved_term: int = 0
    checksum: int | None = None  # Tells damage from the directory of another cluster or format version.


def _run_in_disk_thread(
    method: Callable[Concatenate["MemberDirectory", P], T],
) -> Callable[Concatenate["MemberDirectory", P], Coroutine[Any, Any, T]]:
    """One thread runs all disk operations in order, so a cancelled one ends before the lock is released."""

    async def run_method(self: "MemberDirectory", /, *args: P.args, **kwargs: P.kwargs) -> T:
        function = functools.partial(method, self, *args, **kwargs)
        return await asyncio.get_running_loop().run_in_executor(self._executor, function)

    return run_method


class MemberDirectory:
    def __init__(self, path: Path, cluster_id: str) -> None:
        self.path = path.absolute()
        self.descriptor = -1
        """Holds the lock. etcd inherits it, so whoever has the lock knows that no earlier etcd runs."""
        self._content = _MemberFile(FORMAT_VERSION, cluster_id)
        self._executor = ThreadPoolExecutor(max_workers=1, thread_name_prefix="etcd-directory")

    @property
    def reserved_term(self) -> int:
        return self._content.reserved_term

    @_run_in_disk_thread
    def open(self) -> None:
        try:
            self.path.mkdir(mode=0o700, parents=True, exist_ok=True)
            self.path.chmod(0o700)
            self.descriptor = os.open(self.path, os.O_RDONLY | os.O_DIRECTORY)
            self._acquire_lock()
            self._read_member_file()
            self._delete_directories("clone-*")
        except OSError as error:
            raise UsageError(f"cannot use data directory {self.path}: {error}") from error

    @_run_in_disk_thread
    def close(self) -> None:
        if self.descriptor >= 0:
            os.close(self.descriptor)
            self.descriptor = -1

    @_run_in_disk_thread
    def read_log_tail(self) -> wal.LogTail | None:
        name = self._content.current_copy
        return wal.read_log_tail(self.path / name) if name else None

    @_run_in_disk_thread
    def append_commit_record(self, tail: wal.LogTail, term: int) -> None:
        _append_commit_record(tail, term, commit_all=True)

    @_run_in_disk_thread
    def delete_other_copies(self) -> None:
        self._delete_directories("copy-*")

    def allocate_clone(self) -> Path:
        return self.path / f"clone-{secrets.token_hex(6)}"

    @_run_in_disk_thread
    def create_clone(self, clone: Path, commit_all: bool) -> None:
        """Copy the current copy to clone, and commit the clone's log."""
        name = self._content.current_copy
        if name is None or (tail := wal.read_log_tail(self.path / name)) is None:
            raise UnavailableError(f"{self.path} has no etcd log")
        segment = clone / tail.segment.relative_to(tail.etcd_directory)
        # etcd preallocates 64 MB for the last segment, and for the next one.
        shutil.copytree(tail.etcd_directory, clone, ignore=shutil.ignore_patterns("*.tmp", segment.name))
        with tail.segment.open("rb") as file:
            segment.write_bytes(file.read(tail.valid_bytes))
        _append_commit_record(dataclasses.replace(tail, segment=segment), tail.highest_term + 1, commit_all)

    @_run_in_disk_thread
    def delete_clone(self, clone: Path) -> None:
        self._delete_directories(clone.name)

    async def allocate_copy(self) -> Path:
        """Return the path for a new copy, having deleted those of earlier attempts."""
        await self.delete_other_copies()
        return self.path / f"copy-{secrets.token_hex(6)}"

    @_run_in_disk_thread
    def release_space(self) -> None:
        """Delete the next log segment, which etcd preallocates, so that a full disk can still recover."""
        for path in self.path.glob("*/member/wal/*.tmp"):
            path.unlink(missing_ok=True)

    @_run_in_disk_thread
    def adopt_copy(self, copy: Path, keep_replaced: bool = True) -> None:
        """Durably make copy the one that a recovery uses. With keep_replaced, keep the one before it."""
        for path in copy / "member" / "snap", copy / "member", copy:
            sync_path(path)  # etcd does not sync the directories it creates.
        previous_name = self._content.current_copy
        self._write_member_file(msgspec.structs.replace(self._content, current_copy=copy.name))
        if (
            keep_replaced
            and previous_name
            and previous_name != copy.name
            and (self.path / previous_name).exists()
        ):
            self._delete_directories("previous-*")
            (self.path / previous_name).rename(self.path / previous_name.replace("copy-", "previous-"))

    @_run_in_disk_thread
    def quarantine_copy(self, copy: Path) -> None:
        _quarantine_copy(copy)

    @_run_in_disk_thread
    def reserve_term(self, term: int) -> None:
        """Durably record that a recovery may use term, so that no later one uses it or a lower one."""
        if term > self.reserved_term:
            self._write_member_file(msgspec.structs.replace(self._content, reserved_term=term))

    def _delete_directories(self, pattern: str) -> None:
        for path in self.path.glob(pattern):
            if path.name != self._content.current_copy:
                shutil.rmtree(path, ignore_errors=True)

    def _acquire_lock(self) -> None:
        deadline = time.monotonic() + scale_timeout(LOCK_TIMEOUT_SECONDS)
        while True:
            try:
                return fcntl.flock(self.descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                if time.monotonic() >= deadline:
                    raise UsageError(f"data directory {self.path} is in use by another process") from None
                time.sleep(0.02)

    def _read_member_file(self) -> None:
        path = self.path / "member.json"
        try:
            content = msgspec.json.decode(path.read_bytes(), type=_MemberFile)
            if content.checksum not in (None, _compute_checksum(content)):
                raise msgspec.DecodeError("checksum mismatch")
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            for copy in self.path.glob("copy-*"):
                _quarantine_copy(copy)
            try:
                self._write_member_file(self._content)
            except OSError as error:  # Adopting a copy or reserving a term writes it, once there is space.
                if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                    raise
            return
        if content.format_version != FORMAT_VERSION:
            raise FormatError(
                f"{path} has format version {content.format_version}, expected {FORMAT_VERSION}"
            )
        if content.cluster_id != self._content.cluster_id:
            raise UsageError(
                f"{path} belongs to cluster {content.cluster_id!r}, expected {self._content.cluster_id!r}"
            )
        self._content = content

    def _write_member_file(self, content: _MemberFile) -> None:
        checked_content = msgspec.structs.replace(content, checksum=_compute_checksum(content))
        write_private_file(self.path / "member.json", msgspec.json.encode(checked_content))
        self._content = content


def _compute_checksum(content: _MemberFile) -> int:
    return zlib.crc32(msgspec.json.encode(msgspec.structs.replace(content, checksum=None)))


def _append_commit_record(tail: wal.LogTail, term: int, commit_all: bool) -> None:
    applied_index, last_index = read_applied_index(tail.etcd_directory), tail.position.entry_index
    if applied_index > last_index + MAX_LOST_ENTRY_COUNT:
        raise CorruptRecordError(
            f"etcd's database has index {applied_index}, but its log ends at {last_index}"
        )
    wal.append_commit_record(tail, term, applied_index, commit_all)


def _quarantine_copy(copy: Path) -> None:
    destination = copy.with_name(copy.name.replace("copy-", "corrupt-"))
    logger.error("moving unusable etcd data directory to %s", destination)
    copy.rename(destination)
