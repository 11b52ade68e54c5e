"""Answers block range requests from chunk files. The bytes are not rehashed: workers verify them."""

import asyncio
import contextlib
import errno
import os
import time
from collections.abc import Callable
from functools import lru_cache
from typing import TypeVar

import msgspec

from pinch.common.errors import PinchError, UnavailableError, UsageError
from pinch.common.transport.tokens import TokenVerifier
from pinch.model.chunk_request import ACCEPTS_CACHES, ACCEPTS_PEERS, Offer, RangeRequest, Redirect
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES, count_blocks
from pinch.model.protocol import PADDING_DIGEST_HEX
from pinch.model.token_bucket import TokenBucket
from pinch.server.node.disk import is_disk_fault
from pinch.server.storage.cached_io import ACCESS_BYTES, BlockingIO, CachedIO, ResidentIO, ThrottledIO
from pinch.server.storage.chunk_store import HEADER, MAGIC, ChunkStore, get_data_size, get_file_size
from pinch.server.storage.disk_scheduler import DiskScheduler
from pinch.server.storage.hot_chunks import HotChunks
from pinch.server.storage.load import LoadMeter
from pinch.server.storage.priority import WriteScheduler
from pinch.server.storage.remote_cache import RemoteCache

MAX_ACTIVE_RESPONSES = 1024
MAX_ACTIVE_RESPONSES_FOR_PREFETCH = 256
# Zeros, with which a worker opens a new connection's congestion window. A herd gets little of them.
PADDING = memoryview(bytes(CHUNK_BYTES))
PADDING_BURST_BLOCKS = 256
PADDING_BLOCKS_PER_SECOND = 32

T = TypeVar("T")
FileIO = CachedIO | BlockingIO


class ReadStatistics(msgspec.Struct):
    """Counters since the node started."""

    request_count: int = 0
    sent_bytes: int = 0
    redirect_count: int = 0
    shed_request_count: int = 0


def locate_blocks(request: RangeRequest, chunk_size: int) -> range:
    """Return the offsets in the chunk that the request covers."""
    stop_block = request.first_block + request.block_count
    if request.block_count < 1 or stop_block > count_blocks(chunk_size):
        raise UsageError(
            f"first={request.first_block} and count={request.block_count} are outside the "
            f"{count_blocks(chunk_size)} blocks of chunk {request.digest_hex}"
        )
    return range(request.first_block * BLOCK_BYTES, min(stop_block * BLOCK_BYTES, chunk_size))


@lru_cache(maxsize=256)  # Most chunk files are full.
def _get_valid_data_size(file_size: int) -> int:
    size = get_data_size(file_size)
    if get_file_size(size) != file_size:
        raise OSError(errno.EIO, "the chunk file has an invalid size")
    return size


class BlockRange:
    """An open chunk file and the part of it that remains to be sent."""

    __slots__ = ("block_table", "descriptor", "offset", "remaining_bytes")

    def __init__(self, io: FileIO, path: str, request: RangeRequest) -> None:
        self.descriptor = -1
        self.descriptor = io.open_file(path)
        file_size = os.lseek(self.descriptor, 0, os.SEEK_END)
        size = _get_valid_data_size(file_size)
        header = memoryview(bytearray(file_size - size))
        offsets = locate_blocks(request, size)
        io.read_ahead(self.descriptor, len(header) + offsets.start, len(offsets))  # Beside the header's read.
        io.read_into(self.descriptor, header, 0)
        if HEADER.unpack_from(header) != (MAGIC, size):
            raise OSError(errno.EIO, "the chunk file has an invalid header")
        self.block_table = bytes(header[HEADER.size :])
        self.offset = len(header) + offsets.start
        self.remaining_bytes = len(offsets)

    def __del__(self) -> None:
        # A thread may still be reading when the connection closes, so the last reference closes the file.
        if self.descriptor >= 0:
            os.close(self.descriptor)

    def read_data(self, io: FileIO, prefix: bytes, max_bytes: int) -> bytearray:
        """Return `prefix` followed by the next max_bytes of data."""
        size = min(self.remaining_bytes, max_bytes)
        buffer = bytearray(len(prefix) + size)
        buffer[: len(prefix)] = prefix
        if size < self.remaining_bytes:
            io.read_ahead(self.descriptor, self.offset, self.remaining_bytes)
        io.read_into(self.descriptor, memoryview(buffer)[len(prefix) :], self.offset)
        self.offset += size
        self.remaining_bytes -= size
        return buffer


class PaddingRange(BlockRange):
    def __init__(self, request: RangeRequest) -> None:
        self.descriptor, self.block_table = -1, b""
        offsets = locate_blocks(request, len(PADDING))
        self.offset, self.remaining_bytes = offsets.start, len(offsets)

    def read_data(self, io: FileIO, prefix: bytes, max_bytes: int) -> bytearray:
        size = min(self.remaining_bytes, max_bytes)
        buffer = bytearray(prefix)
        buffer += PADDING[self.offset : self.offset + size]
        self.offset += size
        self.remaining_bytes -= size
        return buffer


class ChunkReader:
    """The state that all connections of a node share."""

    def __init__(
        self,
        store: ChunkStore,
        verifier: TokenVerifier,
        create_missing_error: Callable[[RangeRequest], PinchError],
        hot_chunks: HotChunks | None = None,
        remote_cache: RemoteCache | None = None,
    ) -> None:
        self._hot_chunks = hot_chunks
        self.remote_cache = remote_cache
        self.statistics = ReadStatistics()
        self._padding_blocks = TokenBucket(PADDING_BURST_BLOCKS, PADDING_BLOCKS_PER_SECOND)
        self.cached_io = CachedIO(store.data_directory)
        self.resident_io = ResidentIO(store.data_directory)
        self.blocking_io = BlockingIO()
        self.throttled_io = ThrottledIO()
        self.load_meter = LoadMeter()
        self.write_scheduler = WriteScheduler()
        self.disk_scheduler = DiskScheduler()
        self.active_response_count = 0  # Responses that are waiting for the disk or for their client.
        self._store = store
        self._verifier = verifier
        self._create_missing_error = create_missing_error

    def authorize_request(self, authorization: str, request: RangeRequest) -> str:
        """Return the user whose token obtained the capability."""
        claims = self._verifier.verify_header(authorization)
        claims.require_dataset_id("read", request.dataset_id)
        self._verifier.check_lease()
        return claims.subject

    def admit_request(self, authorization: str, request: RangeRequest) -> str:
        user = self.authorize_request(authorization, request)
        self.statistics.request_count += 1
        return user

    def find_redirect(
        self, request: RangeRequest, authorization: str, offer: Offer | None
    ) -> Redirect | None:
        if self._hot_chunks is None or not request.sharing & (ACCEPTS_PEERS | ACCEPTS_CACHES):
            return None
        redirect = self._hot_chunks.route_request(request, authorization, offer, time.monotonic())
        self.statistics.redirect_count += redirect is not None
        return redirect

    def admit_response(self, request: RangeRequest, is_counted: bool = False) -> None:
        """Shed padding first, then prefetch. is_counted says that active_response_count includes it."""
        limit = MAX_ACTIVE_RESPONSES_FOR_PREFETCH if request.is_prefetch else MAX_ACTIVE_RESPONSES
        if self.active_response_count - is_counted >= limit or (
            request.digest_hex == PADDING_DIGEST_HEX
            and not self._padding_blocks.take_tokens(request.block_count, time.monotonic())
        ):
            self.statistics.shed_request_count += 1
            raise UnavailableError(f"the node is busy: {self.active_response_count} responses are waiting")

    def open_range(self, io: FileIO, request: RangeRequest) -> BlockRange:
        if request.digest_hex == PADDING_DIGEST_HEX:
            return PaddingRange(request)
        return BlockRange(io, self._store.get_path(request.dataset_id, request.digest_hex), request)

    def read_ahead(self, request: RangeRequest, user: str) -> None:
        """Bring a queued request's blocks into the page cache, unless that would delay a current request."""

        def open_range() -> None:
            with contextlib.suppress(OSError, PinchError):
                self.open_range(self.blocking_io, request)

        scheduler = self.disk_scheduler
        if scheduler.has_free_call and not scheduler.is_throttled(user, request.is_prefetch):
            self.run_in_thread(request, open_range, user, is_prefetch=True)

    def run_in_thread(
        self,
        request: RangeRequest,
        function: Callable[[], T],
        user: str,
        is_prefetch: bool = False,
        byte_count: int = 1,
    ) -> "asyncio.Future[T]":
        def read_file() -> T:
            disk = self._store.disk
            try:
                with disk.track_operation(
                    "read", self._store.get_path(request.dataset_id, request.digest_hex)
                ):
                    return function()
            except FileNotFoundError:
                disk.check_directories()
                raise

        return self.disk_scheduler.submit_read(read_file, user, is_prefetch, -(-byte_count // ACCESS_BYTES))

    def convert_error(self, request: RangeRequest, error: OSError) -> PinchError:
        if isinstance(error, FileNotFoundError):
            return self._create_missing_error(request)
        if is_disk_fault(error) and not self._store.disk.failure:
            # Verification quarantines the file, which starts its repair.
            self.disk_scheduler.executor.submit(
                self._store.read_chunk, request.dataset_id, bytes.fromhex(request.digest_hex)
            )
        return UnavailableError(f"cannot read chunk {request.digest_hex}: {error.strerror}")
