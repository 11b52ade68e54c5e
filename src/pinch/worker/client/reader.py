"""Reads through the agent. The handles and the mount both get every byte from here."""

import contextvars
import errno
import functools
import io
import mmap
import os
import threading
import time
import weakref
from collections.abc import Callable, Iterable
from itertools import islice
from typing import TypeVar

from pinch.common.errors import FormatError, PinchError, UnavailableError
from pinch.model.access import Extent
from pinch.model.digest import BLOCK_BYTES, ChunkReference
from pinch.model.manifest import MAX_PATH_BYTES, File, Manifest, Page, PageMissingError, decode_page
from pinch.worker.ipc.access_log import AccessLog
from pinch.worker.ipc.arena import ArenaReader, DiskReader
from pinch.worker.ipc.channel import DESCRIPTOR_COUNT, Channel
from pinch.worker.ipc.messages import (
    MAX_MESSAGE_BYTES,
    Demand,
    Done,
    Failure,
    GetFailure,
    GetPage,
    Greeting,
    Hint,
    InlineRead,
    OpenedVersion,
    OpenVersion,
    PageData,
    PathHint,
    Read,
    Release,
    ReportFailure,
)

DECODED_PAGE_COUNT = 16
HINT_BATCH_SIZE = 2048
PATH_HINT_BATCH_SIZE = MAX_MESSAGE_BYTES // (MAX_PATH_BYTES + 64)
MAX_DEMAND_COUNT = 1000  # For one piece.

Result = TypeVar("Result")
join_pieces = b"".join
# While it is false, a manifest query raises PageMissingError instead of asking the agent for a page.
may_wait_for_pages = contextvars.ContextVar("may_wait_for_pages", default=True)
is_reading_ahead = contextvars.ContextVar("is_reading_ahead", default=False)  # See Demand.is_readahead.


class ThreadState:
    def __init__(self, client: "AgentClient") -> None:
        self.channel = Channel(client.address, client.on_wait, client.handle_error)
        self.stream = threading.get_native_id()
        greeting = self.channel.greeting
        try:
            # The kernel drops the descriptors that exceed the process's limit.
            if len(self.channel.descriptors) < DESCRIPTOR_COUNT:
                raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
            client.map_memory(self.channel.descriptors, greeting)
        finally:
            self.channel.close_descriptors()
        log_memory = memoryview(client.log_mapping)
        self.log = None if greeting.log_index is None else AccessLog(log_memory, greeting.log_index)


class AgentClient:
    """A process's attachment to an agent. It owns no threads and no locks, so it survives fork."""

    arena: ArenaReader
    log_mapping: mmap.mmap

    def __init__(self, address: str, on_wait: Callable[[], None] | None = None) -> None:
        self.address = address
        self.on_wait = on_wait
        self._local = threading.local()
        # A piece that starts in the middle of a block touches one block more.
        self.max_piece_bytes = (self.get_thread_state().channel.greeting.max_request_blocks - 1) * BLOCK_BYTES
        _clients.add(self)

    def handle_error(self, error: PinchError) -> None:
        """Called with each error of a channel before it is raised. The handles' subclass records it."""

    def map_memory(self, descriptors: list[int], greeting: Greeting) -> None:
        if not hasattr(self, "arena"):
            table_descriptor, memory_descriptor, log_descriptor, *others = descriptors
            self.log_mapping = mmap.mmap(log_descriptor, 0)
            disk = DiskReader(others[0], others[1], greeting.disk_slot_count) if len(others) == 2 else None
            self.arena = ArenaReader(table_descriptor, memory_descriptor, greeting.slot_count, disk)

    def get_thread_state(self) -> ThreadState:
        try:
            state: ThreadState = self._local.state
        except AttributeError:
            state = self.create_thread_state()
            if not state.channel.greeting.is_transient:  # Otherwise it closes with its last reference.
                self._local.state = state
        return state

    def create_thread_state(self) -> ThreadState:
        return ThreadState(self)

    def forget_threads(self) -> None:
        self._local = threading.local()

    def check_run(self) -> None:
        """Raise the run's failure, if it has one."""
        if self.arena.failure_flag[0]:
            self.get_thread_state().channel.call(GetFailure(), Done)

    def read_cached_piece(
        self, file_id: int, offset: int, length: int, copy: Callable[[list[memoryview]], Result], stream: int
    ) -> Result | None:
        result = self.arena.copy_range(file_id, offset, length, copy)
        if result is not None:
            self.record_hit(file_id, offset, length, stream)
        return result

    def record_hit(self, file_id: int, offset: int, length: int, stream: int) -> None:
        state = getattr(self._local, "state", None) or self.get_thread_state()
        stream = stream or state.stream
        if state.log is None or not state.log.append(time.monotonic(), file_id, offset, length, stream):
            state.channel.send(Read(file_id, offset, length, stream, time.monotonic()))
            if state.log is not None:  # A record costs the agent far less in a ring than in a message.
                state.log.wait_for_space()

    def read_piece(
        self, file_id: int, offset: int, length: int, copy: Callable[[list[memoryview]], Result], stream: int
    ) -> Result:
        result = self.read_cached_piece(file_id, offset, length, copy, stream)
        if result is not None:
            return result
        state = self.get_thread_state()
        stream = stream or state.stream
        # The agent takes pins back from a reader that is paused for long, so one demand may not suffice.
        for attempt_index in range(MAX_DEMAND_COUNT):
            request_id = state.channel.create_request_id()
            try:
                demand = Demand(
                    file_id,
                    offset,
                    length,
                    stream,
                    time.monotonic(),
                    attempt_index > 0,
                    is_reading_ahead.get(),
                )
                state.channel.call(demand, Done, request_id)
                result = self.arena.copy_range(file_id, offset, length, copy)
            finally:
                state.channel.send(Release(), request_id)
            if result is not None:
                return result
        error = UnavailableError(f"the cache had no valid copy of a block after {MAX_DEMAND_COUNT} demands")
        self.report_error(error)
        raise error

    def report_error(self, error: PinchError) -> None:
        """Record on the run that this reader cannot use data that the agent gave it."""
        self.get_thread_state().channel.call(ReportFailure(Failure.from_error(error)), Done)
        self.handle_error(error)


_clients: "weakref.WeakSet[AgentClient]" = weakref.WeakSet()


def forget_parent_threads() -> None:
    for client in _clients:
        client.forget_threads()


os.register_at_fork(after_in_child=forget_parent_threads)


class VersionReader:
    """One pinned version. Reads are complete or raise; they are short only at the end of a file."""

    abandon_path_log: Callable[[], None] = staticmethod(lambda: None)  # Only a study's task has a log.
    log_url: Callable[[bytes], None] = staticmethod(lambda path: None)

    def __init__(
        self,
        client: AgentClient,
        reference: str,
        ca_certificate: str | None = None,
    ) -> None:
        self.client = client
        opened = client.get_thread_state().channel.call(OpenVersion(reference, ca_certificate), OpenedVersion)
        self.version = opened.version
        self.label, self.manifest_digest = opened.version.label, opened.version.manifest_digest
        self.run_id = opened.run_id
        self.file_id_base = opened.file_id_base
        self._get_page_data: Callable[[ChunkReference], bytes] = self._fetch_page_data
        get_page = functools.lru_cache(DECODED_PAGE_COUNT)(self._fetch_page)
        self.manifest = Manifest(self.version.root, get_page, self._report_error)
        if opened.path_log:
            from pinch.worker.ipc.path_log import LoggedManifest

            self.manifest = manifest = LoggedManifest(
                self.version, get_page, self._report_error, opened.path_log, self._report_unlogged_reads
            )
            self.abandon_path_log, self.log_url = manifest.abandon_log, manifest.log_url

    def _report_unlogged_reads(self) -> None:
        request = OpenVersion(self.label, has_unlogged_reads=True)
        self.client.get_thread_state().channel.call(request, OpenedVersion)

    def keep_encoded_pages(self, page_count: int) -> None:
        """Keep this many more manifest pages, which saves waiting for the agent when files are shuffled."""
        self._get_page_data = functools.lru_cache(page_count)(self._fetch_page_data)

    def adopt_agent(self, other: "VersionReader") -> None:
        """Continue with the agent of `other`, which has opened the same version."""
        self.file_id_base = other.file_id_base
        self.client = other.client

    def read(self, file: File, offset: int, length: int, stream: int = 0) -> bytes:
        client = self.client
        client.check_run()
        length = min(length, file.entry.size - offset)
        if length <= 0:
            return b""
        if file.is_inline:
            return self._read_inline_file(file, offset, length)
        if length <= client.max_piece_bytes:
            return client.read_piece(self.file_id_base + file.ordinal, offset, length, join_pieces, stream)
        # BytesIO hands over its buffer without a copy, so a large read needs its memory once.
        output = io.BytesIO(bytes(length))
        with output.getbuffer() as view:
            self.read_into(file, offset, view, stream)
        return output.getvalue()

    def read_if_cached(self, file: File, offset: int, length: int, stream: int = 0) -> bytes | None:
        """Like `read`, but return None instead of waiting."""
        length = min(length, file.entry.size - offset)
        if length <= 0 or file.is_inline:
            return (
                self.read(file, offset, length) if length <= 0 or self._is_inline_data_cached(file) else None
            )
        if length > self.client.max_piece_bytes:
            return None
        self.client.check_run()
        return self.client.read_cached_piece(
            self.file_id_base + file.ordinal, offset, length, join_pieces, stream
        )

    def read_into_if_cached(
        self, file: File, offset: int, destination: memoryview, stream: int, peeked_bytes: int = 0
    ) -> int | None:
        """Like `read_into`, but return None instead of waiting. `destination` is then undefined.

        The first `peeked_bytes` of `destination` are from `peek_into`, and are not copied again.
        """
        client, length = self.client, min(len(destination), file.entry.size - offset)
        if not 0 < length <= client.max_piece_bytes or file.is_inline or client.arena.failure_flag[0]:
            return None
        copy = functools.partial(copy_pieces, destination, 0, skipped_bytes=peeked_bytes)
        return client.read_cached_piece(self.file_id_base + file.ordinal, offset, length, copy, stream)

    def peek_into(self, file: File, offset: int, destination: memoryview) -> int | None:
        """Like `read_into_if_cached`, but record no access."""
        length = min(len(destination), file.entry.size - offset)
        copy = functools.partial(copy_pieces, destination, 0)
        return (
            self.client.arena.copy_range(self.file_id_base + file.ordinal, offset, length, copy)
            if length > 0
            else None
        )

    def peek(self, file: File, offset: int, length: int) -> bytes | None:
        """Like `read_if_cached`, but record no access, and return None for an inline file."""
        length = min(length, file.entry.size - offset)
        self.client.check_run()
        return self.client.arena.copy_range(self.file_id_base + file.ordinal, offset, length, join_pieces)

    def count_cached_bytes(self, ordinal: int, offset: int, length: int) -> int:
        """Return the length of the cached prefix of a range within the file."""
        return self.client.arena.count_cached_bytes(self.file_id_base + ordinal, offset, length)

    def record_read(self, file: File, offset: int, length: int, stream: int) -> None:
        """Record an access to cached bytes that the caller gets with `peek`."""
        self.client.record_hit(self.file_id_base + file.ordinal, offset, length, stream)

    def read_into(self, file: File, offset: int, destination: memoryview, stream: int = 0) -> int:
        client = self.client
        client.check_run()
        length = min(len(destination), file.entry.size - offset)
        if length <= 0:
            return 0
        if file.is_inline:
            destination[:length] = self._read_inline_file(file, offset, length)
            return length
        piece_bytes = client.max_piece_bytes
        if length > piece_bytes:
            self.send_hints([(file, offset, length)], is_certain=True)
        for start in range(0, length, piece_bytes):
            copy = functools.partial(copy_pieces, destination, start)
            piece_length = min(piece_bytes, length - start)
            client.read_piece(self.file_id_base + file.ordinal, offset + start, piece_length, copy, stream)
        return length

    def send_hints(self, extents: Iterable[Extent], is_certain: bool = False) -> None:
        self.client.check_run()
        ranges = ((self.file_id_base + file.ordinal, offset, length) for file, offset, length in extents)
        while batch := list(islice(ranges, HINT_BATCH_SIZE)):
            self.client.get_thread_state().channel.send(Hint(batch, is_certain))

    def send_path_hints(self, ranges: Iterable[tuple[bytes, int, int]]) -> None:
        valid_ranges = (item for item in ranges if len(item[0]) <= MAX_PATH_BYTES)
        while batch := list(islice(valid_ranges, PATH_HINT_BATCH_SIZE)):
            self.client.get_thread_state().channel.send(PathHint(self.file_id_base, batch))

    def _read_inline_file(self, file: File, offset: int, length: int) -> bytes:
        self.client.get_thread_state().channel.send(
            InlineRead(self.file_id_base + file.ordinal, offset, length)
        )
        return self.manifest.read_inline_file(file)[offset : offset + length]

    def _is_inline_data_cached(self, file: File) -> bool:
        token = may_wait_for_pages.set(False)
        try:
            self.manifest.read_inline_file(file)
        except PageMissingError:
            return False
        finally:
            may_wait_for_pages.reset(token)
        return True

    def _fetch_page_data(self, chunk: ChunkReference) -> bytes:
        if not may_wait_for_pages.get():
            raise PageMissingError(chunk)
        return self.client.get_thread_state().channel.call(GetPage(self.file_id_base, chunk), PageData).data

    def _fetch_page(self, chunk: ChunkReference) -> Page:
        data = self._get_page_data(chunk)
        try:
            return decode_page(data)
        except FormatError as error:
            self._report_error(error)
            raise

    def _report_error(self, error: FormatError) -> None:
        self.client.report_error(error)  # A mount replaces `client` with its agent.


def copy_pieces(destination: memoryview, start: int, pieces: list[memoryview], skipped_bytes: int = 0) -> int:
    for piece in pieces:
        end = start + len(piece)
        if end > skipped_bytes:
            destination[start:end] = piece
        start = end
    return start
