"""Checks the requests of processes that follow a stored path into another run's mount.

A concurrent run of the version gets what both mounts have unchanged, through its own agent. Anything else
fails that run. A process outside any run cannot be attributed, so it fails all of the path's dependents if it
gets a change (journal/bug-F188-stored-path-vanishes.md).
"""

import contextlib
import errno
import functools
import itertools
import mmap
import os
import stat
import threading
import time
from collections.abc import Callable
from typing import NamedTuple

from pinch.common.errors import PinchError
from pinch.common.system.threads import try_start_thread
from pinch.model.manifest import File, join_path
from pinch.worker.client.reader import AgentClient, ThreadState, VersionReader
from pinch.worker.ipc.channel import AgentLostError
from pinch.worker.ipc.messages import RunEndedError
from pinch.worker.mount import kernel
from pinch.worker.mount.attributes import ABSENT_ENTRY, UNCACHED_ABSENT_ENTRY, dependent_changes
from pinch.worker.mount.changes import find_unchanged_file, get_mount_path, is_status_unchanged
from pinch.worker.mount.kernel import Opcode, Operation, OperationError
from pinch.worker.mount.name_queries import is_path_absent, request_writeback
from pinch.worker.mount.operations import Operations
from pinch.worker.mount.other_runs import OtherRuns, RequestSource
from pinch.worker.mount.own_changes import AttributeCache, OpenFileLocks
from pinch.worker.mount.processes import read_start_time, read_status
from pinch.worker.mount.read_counts import page_source
from pinch.worker.mount.served_path import ServedPath
from pinch.worker.mount.threads import LeaderPool
from pinch.worker.mount.writes import COUNTED_HANDLE, WRITABLE_HANDLE, WriteOperations

READER_IDLE_SECONDS = 1
REPORT_TIMEOUT_SECONDS = 2

Reply = bytes | memoryview


class ForeignFile(NamedTuple):
    """A file that a concurrent run has open."""

    file: File
    source: RequestSource
    reader: VersionReader
    inner_handle: int


class ForeignClient(AgentClient):
    """A client of a concurrent run's agent, which may be suspended while this server's run continues."""

    def __init__(self, address: str, on_wait: Callable[[], None], pass_lead: Callable[[], None]) -> None:
        self._pass_lead = pass_lead
        super().__init__(address, on_wait)

    def create_thread_state(self) -> ThreadState:
        self._pass_lead()  # A new connection waits for the agent's greeting, without calling `on_wait`.
        return super().create_thread_state()


class ForeignReaders:
    def __init__(
        self,
        connection: int,
        operations: Operations,
        writes: WriteOperations,
        other_runs: OtherRuns,
        served_path: ServedPath,
        threads: LeaderPool,
        on_wait: Callable[[], None],
        on_failed_fault: Callable[[int, str], None],
    ) -> None:
        """Wraps the entries of `operations.table`. `on_failed_fault` gets a thread ID and its agent."""
        self.has_shared_changes = False  # Whether a process outside any run has used a changed entry.
        self.has_ended = False  # Whether the mount's run has ended.
        self._get_direct_io_flag = operations.get_direct_io_flag
        self._overlay = writes.overlay
        self._writer_counts = writes.writer_counts
        self._on_failed_fault = on_failed_fault
        self._other_runs = other_runs
        self._served_path = served_path
        self._threads = threads
        self._on_wait = on_wait
        self._files: dict[int, ForeignFile] = {}  # By handle.
        self._handles = itertools.count(time.monotonic_ns())  # Above those of any earlier server.
        self._file_users: set[tuple[int, int | None]] = set()  # Process IDs and start times.
        self._readers: dict[str, tuple[VersionReader, float]] = {}  # With the time of use, by agent address.
        self._open_locks = OpenFileLocks(served_path.locks, other_runs.get_own_source())
        self._overlay.source_change_listeners.append(self._open_locks.check_own_change)
        self._attribute_cache: AttributeCache | None = None
        if served_path.is_temporary_path:
            self._attribute_cache = AttributeCache(connection, self._overlay.manifest.root.item_count)
        wrappers = {
            Opcode.LOOKUP: self._look_up,
            Opcode.GETATTR: self._get_attributes,
            Opcode.ACCESS: self._get_attributes,
            Opcode.SETATTR: self._set_attributes,
            Opcode.READLINK: self._read_link,
            Opcode.OPEN: self._open_file,
            Opcode.OPENDIR: self._open_directory,
            Opcode.READ: self._read_file,
            Opcode.RELEASE: self._release_file,
        }
        for opcode, wrapper in wrappers.items():
            operations.table[opcode] = functools.partial(wrapper, operations.table[opcode])
        operations.table[Opcode.FLUSH] = self._flush_file

    @property
    def has_open_files(self) -> bool:
        """Whether a concurrent run has a file open or mapped."""
        return bool(self._files)

    def release_idle_readers(self) -> None:
        """An agent's cache is freed with its last mapping. An open file has its own reference."""
        for address, (_, use_time) in list(self._readers.items()):
            if time.monotonic() > use_time + READER_IDLE_SECONDS:
                del self._readers[address]

    def _look_up(self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
        """The kernel must not cache an absence: the next process may have the name in its own mount."""
        if self._attribute_cache and self._other_runs.find_source(thread_id).directory:
            self._threads.pass_lead()
            self._attribute_cache.disable_caching()
        if (reply := operation(node_id, arguments, thread_id)) is not ABSENT_ENTRY:
            if kernel.NODE_ID.unpack_from(reply)[0] in dependent_changes:
                self._check_own_name(node_id, bytes(arguments[:-1]), thread_id, is_absent=False)
            return reply
        source, name = self._other_runs.find_source(thread_id), bytes(arguments[:-1])
        if source.is_outside:
            if (parent := self._overlay.nodes.get(node_id)) and name in parent.hidden_names:
                self._record_outside_use(is_in_version=True)
        else:
            self._check_own_name(node_id, name, thread_id, is_absent=True)
        return UNCACHED_ABSENT_ENTRY

    def _check_own_name(self, parent_id: int, name: bytes, thread_id: int, is_absent: bool) -> None:
        """Fail a concurrent run if its own mount disagrees with `is_absent`."""
        if (source := self._other_runs.find_source(thread_id)).directory:
            path = join_path(get_mount_path(self._overlay, parent_id), name)
            self._check_own_path(source, path, is_absent)

    def _check_own_path(self, source: RequestSource, path: bytes, is_absent: bool) -> None:
        self._prepare_query(source)
        if is_path_absent(source.agent_address, source.directory, path) != is_absent:
            self._other_runs.fail_run(source)

    def _prepare_query(self, source: RequestSource) -> None:
        self._threads.pass_lead()
        with contextlib.suppress(OSError):
            self._served_path.record_foreign_run(source.agent_address)

    def _add_file(self, handle: int, opened: ForeignFile) -> None:
        if self._files.setdefault(handle, opened) is opened:
            self._open_locks.count_open_file(opened.source, opened.file, 1)

    def _get_attributes(
        self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> Reply:
        """Resolving a path examines its directories, whose times change with any file that a run adds."""
        node = self._overlay.nodes.get(node_id)
        if (node and not (node.source and node.is_directory)) or self._has_lost_change(node_id):
            source = self._other_runs.find_source(thread_id)
            if source.directory:
                self._check_entry(source, node_id)
        elif node_id in dependent_changes and (source := self._other_runs.find_source(thread_id)).directory:
            file = self._overlay.manifest.get_file(node_id - 1)
            if not (file and stat.S_ISDIR(file.entry.mode)):
                self._check_entry(source, node_id)
            elif file.path:
                self._check_own_path(source, get_mount_path(self._overlay, node_id), is_absent=False)
        return operation(node_id, arguments, thread_id)

    def _set_attributes(
        self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> Reply:
        if self._files and kernel.SETATTR_IN.unpack_from(arguments)[0] & kernel.FATTR_SIZE:
            self._fail_file_users(node_id)
        return operation(node_id, arguments, thread_id)

    def _fail_file_users(self, node_id: int) -> None:
        """Their mappings share the file's pages, in which they would see a write without any request."""
        sources = {item.source for item in list(self._files.values()) if item.file.ordinal + 1 == node_id}
        if sources:
            self._threads.pass_lead()
        for source in sources:  # A suspended run does not answer, and must not block the writer.
            is_reported = threading.Event()

            def report_failure(source: RequestSource = source, event: threading.Event = is_reported) -> None:
                self._other_runs.fail_run(source)
                event.set()

            if not try_start_thread(report_failure):
                report_failure()
            is_reported.wait(REPORT_TIMEOUT_SECONDS)

    def _read_link(self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
        source = self._other_runs.find_source(thread_id)
        if source.directory:
            self._check_entry(source, node_id)
        elif source.is_outside and self._has_opened_file(thread_id):
            self._check_outside_use(node_id)
        return operation(node_id, arguments, thread_id)

    def _open_file(self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
        source = self._other_runs.find_source(thread_id)
        if source.is_outside:
            self._file_users.add(get_process_identity(thread_id))
            self._check_outside_use(node_id)
        file = self._check_entry(source, node_id) if source.directory else None
        reply = operation(node_id, arguments, thread_id)
        inner_handle, flags = kernel.OPEN_OUT.unpack(reply)
        if inner_handle == WRITABLE_HANDLE:
            self._fail_file_users(node_id)
        if source.is_outside and inner_handle == COUNTED_HANDLE:  # The page cache would hide its later reads.
            return kernel.OPEN_OUT.pack(inner_handle, flags | self._get_direct_io_flag())
        if file is None:
            return reply
        try:
            reader = self.get_reader(source.agent_address)
        except (PinchError, OSError):  # Its run has ended or failed, or this process is at a limit.
            return reply
        self._add_file(handle := next(self._handles), ForeignFile(file, source, reader, inner_handle))
        if node_id in self._writer_counts:
            self._other_runs.fail_run(source)
        return kernel.OPEN_OUT.pack(handle, flags & ~kernel.FOPEN_NOFLUSH)

    def _open_directory(
        self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> Reply:
        source = self._other_runs.find_source(thread_id)
        if source.directory:
            self._check_entry(source, node_id)
        elif source.is_outside:
            # `du` and `find` open no file. While the run lasts, its own workers list what it adds.
            if not self.has_ended:
                self._file_users.add(get_process_identity(thread_id))
            elif self._has_opened_file(thread_id):
                self._check_outside_use(node_id)
        return operation(node_id, arguments, thread_id)

    def _read_file(self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
        handle, offset, size, flags = kernel.READ_IN.unpack_from(arguments)
        if opened := self._find_file(handle, node_id, thread_id):
            file, source, reader, _ = opened
            if node_id in self._overlay.nodes and not find_unchanged_file(self._overlay, node_id):
                self._other_runs.fail_run(source)
            # Readahead must not fail a run, so it gets only what is cached.
            elif not flags & kernel.FUSE_READ_LOCKOWNER and size > mmap.PAGESIZE:
                with contextlib.suppress(PinchError, OSError):
                    if (data := reader.read_if_cached(file, offset, size, thread_id)) is not None:
                        return data
            else:
                try:
                    return reader.read(file, offset, size, thread_id)
                except (AgentLostError, RunEndedError, OSError):
                    pass
                except PinchError:  # Its agent has recorded the failure.
                    if not flags & kernel.FUSE_READ_LOCKOWNER and thread_id not in self._threads.thread_ids:
                        self._on_failed_fault(thread_id, source.agent_address)
                    raise OperationError(errno.EIO) from None
        elif (node_id in self._overlay.nodes or self._has_lost_change(node_id)) and (
            self._other_runs.find_source(thread_id).is_outside
        ):
            self._check_outside_use(node_id)
        return operation(node_id, arguments, thread_id)

    def _flush_file(self, node_id: int, arguments: memoryview, thread_id: int) -> Reply:
        """Either mount may have changed the file since it was opened."""
        if opened := self._find_file(kernel.HANDLE.unpack_from(arguments)[0], node_id, thread_id):
            self._prepare_query(opened.source)
            request_writeback(opened.source.agent_address, opened.source.directory, node_id)
            self._check_entry(opened.source, node_id)
        return b""

    def _release_file(
        self, operation: Operation, node_id: int, arguments: memoryview, thread_id: int
    ) -> Reply:
        if (handle := kernel.HANDLE.unpack_from(arguments)[0]) > WRITABLE_HANDLE:
            if opened := self._files.pop(handle, None):
                self._open_locks.count_open_file(opened.source, opened.file, -1)
            arguments = memoryview(kernel.HANDLE.pack(opened.inner_handle if opened else 0))
        return operation(node_id, arguments, thread_id)

    def _find_file(self, handle: int, node_id: int, thread_id: int) -> ForeignFile | None:
        """Return a concurrent run's open file. An earlier server of the connection may have opened it."""
        is_unknown = handle > WRITABLE_HANDLE and handle not in self._files
        if is_unknown and (source := self._other_runs.find_source(thread_id)).directory:
            try:
                page_source.set(reader := self.get_reader(source.agent_address))
                if file := self._check_entry(source, node_id):
                    self._add_file(handle, ForeignFile(file, source, reader, 0))
            except (PinchError, OSError):  # Its run has ended or failed.
                pass
            finally:
                page_source.set(None)
        return self._files.get(handle)

    def _has_lost_change(self, node_id: int) -> bool:
        overlay = self._overlay
        return bool(overlay.lost_change_paths) and not find_unchanged_file(overlay, node_id)

    def _has_opened_file(self, thread_id: int) -> bool:
        """Whether the process has opened a file here, or has listed a directory while the run lasted."""
        return get_process_identity(thread_id) in self._file_users

    def get_reader(self, agent_address: str) -> VersionReader:
        if entry := self._readers.get(agent_address):
            reader = entry[0]
        else:
            client = ForeignClient(agent_address, self._on_wait, self._threads.pass_lead)
            reader = VersionReader(client, self._overlay.version.label)
        self._readers[agent_address] = reader, time.monotonic()
        return reader

    def _check_entry(self, source: RequestSource, node_id: int) -> File | None:
        """Return the version's entry if neither mount has changed it. Otherwise fail the run of `source`."""
        if file := find_unchanged_file(self._overlay, node_id):
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                if is_status_unchanged(self._get_own_status(source, file.path), file, self._overlay):
                    return file
        self._other_runs.fail_run(source)
        return None

    def _get_own_status(self, source: RequestSource, path: bytes) -> os.stat_result:
        """Return the status of `path` in the mount of `source`. Raises FileNotFoundError on any error."""
        self._threads.pass_lead()
        try:
            self._served_path.record_foreign_run(source.agent_address)
            return os.lstat(os.path.join(os.fsencode(source.directory), path))
        except (FileNotFoundError, NotADirectoryError):
            raise
        except OSError:
            self._other_runs.fail_run(source)
            raise FileNotFoundError from None

    def _check_outside_use(self, node_id: int) -> None:
        overlay = self._overlay
        if (overlay.nodes or overlay.lost_change_paths) and not find_unchanged_file(overlay, node_id):
            self._record_outside_use(
                self.has_ended or overlay.manifest.find_file(get_mount_path(overlay, node_id)) is not None
            )

    def _record_outside_use(self, is_in_version: bool) -> None:
        """While the run lasts, a path that the version lacks is taken to come from that run."""
        self.has_shared_changes = True
        if is_in_version:
            try:
                self._served_path.fail_dependents()
            except OSError:
                raise OperationError(errno.EIO) from None


def get_process_identity(thread_id: int) -> tuple[int, int | None]:
    pid = int(read_status(thread_id).get("Tgid", 0))
    return pid, read_start_time(pid)
