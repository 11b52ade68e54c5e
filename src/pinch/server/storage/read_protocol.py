"""The fast path for pipelined chunk requests.

Every connection starts here. The first request that is not a chunk GET in canonical form moves the
connection to aiohttp, which serves every endpoint, this one included.
"""

import asyncio
import contextlib
import socket
from functools import partial
from typing import Any, cast

import msgspec

from pinch.common.errors import PinchError
from pinch.common.system.linux import TCP_NOTSENT_LOWAT
from pinch.common.transport.server import ProtocolFactory
from pinch.common.transport.status import get_error_status
from pinch.model.chunk_request import REDIRECT_STATUS, RangeRequest
from pinch.model.chunk_serving import format_response_head
from pinch.model.digest import BLOCK_BYTES
from pinch.server.storage.reader import BlockRange, ChunkReader, FileIO
from pinch.server.storage.request_queue import QueuedRequest, RequestQueue, Response

MAX_QUEUED_REQUEST_BYTES = 256 << 10
WRITE_BYTES = 256 << 10
THROTTLED_READ_BYTES = 1 << 20  # In one call, so that a hard disk seeks once for a request.
MESSAGE_COST_BYTES = 32 << 10  # The share of WRITE_BYTES that a response without blocks uses.
# More in the kernel would hide a congested link from load shedding, and let greedy clients fill its queue.
MAX_UNSENT_BYTES = 512 << 10
FIRST_REQUEST_TIMEOUT_SECONDS = 3600
STALLED_CLIENT_TIMEOUT_MILLISECONDS = 120_000


class ReadProtocol(asyncio.Protocol):
    def __init__(self, reader: ChunkReader, create_fallback: ProtocolFactory) -> None:
        self._reader = reader
        self._create_fallback = create_fallback
        self._queue = RequestQueue()
        self._entry: QueuedRequest | None = None  # The request whose response has been sent in part.
        self._range: BlockRange | None = None  # The rest of that response.
        self._user = ""  # Of the last request that was admitted.
        self._queued_writes: set[bool] = set()  # Their is_prefetch.
        self._is_counted = False
        self._is_detached = False  # The connection is lost, or has moved to aiohttp.
        self._is_writing_paused = False
        self._is_reading_paused = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.set_write_buffer_limits(high=WRITE_BYTES // 4)
        # The kernel closes the connection of a client that is gone or has stopped reading.
        connection = transport.get_extra_info("socket")
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 300)
        connection.setsockopt(
            socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, STALLED_CLIENT_TIMEOUT_MILLISECONDS
        )
        connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
        # Under CUBIC, a connection that idles for 0.2 s starts slowly again, and a worker's often do.
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
        self._first_request_timer = asyncio.get_running_loop().call_later(
            FIRST_REQUEST_TIMEOUT_SECONDS, self._transport.abort
        )

    def connection_lost(self, exc: Exception | None) -> None:
        self._first_request_timer.cancel()
        self._is_detached, self._entry, self._range, self._queue = True, None, None, RequestQueue()
        self._set_counted(False)

    def data_received(self, data: bytes) -> None:
        self._queue.unparsed += data
        self._serve_requests(0 if False in self._queued_writes else WRITE_BYTES)

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self._serve_requests(max_bytes=0)

    def _serve_requests(self, max_bytes: int = WRITE_BYTES, may_prefetch: bool = False) -> None:
        """Send about max_bytes, and leave the rest to a queued write."""
        reader, queue = self._reader, self._queue
        while not (self._is_detached or self._is_writing_paused or self._transport.is_closing()):
            queue.parse_requests()
            if (entry := self._entry or queue.select_request()) is None:
                if queue.needs_fallback:
                    self._switch_to_fallback()
                break
            is_prefetch = entry.request.is_prefetch and not queue.demand_entries
            if entry.pending is not None and not entry.pending.done():
                if not is_prefetch:
                    reader.disk_scheduler.promote_read(entry.pending, self._user)
                self._prepare_queued_requests()
                break
            if max_bytes <= 0 or (is_prefetch and not may_prefetch):
                if is_prefetch not in self._queued_writes:
                    self._queued_writes.add(is_prefetch)
                    write = partial(self._run_queued_write, is_prefetch)
                    reader.write_scheduler.add_write(self._user, is_prefetch, write)
                break
            try:
                byte_count = self._advance_response(entry, is_prefetch)
            except (OSError, PinchError) as error:
                byte_count = self._send_error(entry, error)
            reader.write_scheduler.record_bytes(byte_count, is_prefetch)
            max_bytes -= byte_count
        if not self._is_detached:
            self._set_counted(bool(self._entry or queue) and not self._transport.is_closing())
            self._set_reading_paused(len(queue.unparsed) > MAX_QUEUED_REQUEST_BYTES)

    def _run_queued_write(self, is_prefetch: bool) -> None:
        self._queued_writes.remove(is_prefetch)
        self._serve_requests(may_prefetch=is_prefetch)

    def _advance_response(self, entry: QueuedRequest, is_prefetch: bool) -> int:
        """Send the next part of the response, or start to fetch it. Return the cost in bytes."""
        reader, request = self._reader, entry.request
        cache = reader.remote_cache if request.is_for_cache else None
        if not entry.is_admitted:
            self._user = reader.admit_request(entry.authorization, request)
            reader.load_meter.record_request(reader.active_response_count - self._is_counted)
            self._first_request_timer.cancel()
            if cache is None and (
                redirect := reader.find_redirect(request, entry.authorization, entry.offer)
            ):
                return self._send_response(entry, (REDIRECT_STATUS, [msgspec.msgpack.encode(redirect)]))
            if entry.pending is None:
                reader.admit_response(request, self._is_counted)
            entry.is_admitted = True
        if (future := entry.pending) is not None:
            entry.pending = None
            if cache is None:
                return self._send_data(entry, *future.result())
            return self._send_response(entry, future.result())
        if cache is not None:
            if response := cache.read_cached_response(request):
                return self._send_response(entry, response)
            self._wait_for_result(entry, cache.start_response(entry))
            return MESSAGE_COST_BYTES
        read_data = partial(self._read_data, request, self._range, self._queue.count_skipped(entry))
        is_throttled = reader.disk_scheduler.is_throttled(self._user, is_prefetch)
        with contextlib.suppress(BlockingIOError):
            io = reader.resident_io if is_throttled else reader.cached_io
            return self._send_data(entry, *read_data(io, WRITE_BYTES))
        byte_count = min(
            self._range.remaining_bytes if self._range else max(request.block_count, 1) * BLOCK_BYTES,
            THROTTLED_READ_BYTES if is_throttled else WRITE_BYTES,
        )
        read_file = partial(
            read_data, reader.throttled_io if is_throttled else reader.blocking_io, byte_count
        )
        self._wait_for_result(
            entry, reader.run_in_thread(request, read_file, self._user, is_prefetch, byte_count)
        )
        return MESSAGE_COST_BYTES

    def _wait_for_result(self, entry: QueuedRequest, future: "asyncio.Future[Any]") -> None:
        entry.pending = future
        future.add_done_callback(self._resume_serving)

    def _resume_serving(self, future: "asyncio.Future[Any]") -> None:
        if not future.cancelled():
            future.exception()  # The request's turn may never come.
            self._serve_requests()

    def _prepare_queued_requests(self) -> None:
        """Overlap their waits for disks and other nodes. Each request meets its errors in its own turn."""
        reader, cache = self._reader, self._reader.remote_cache
        for entry in self._queue.preview_requests():
            request = entry.request
            with contextlib.suppress(PinchError):
                if entry.pending is not None:
                    continue
                user = reader.authorize_request(entry.authorization, request)
                if not (request.is_for_cache and cache is not None):
                    reader.read_ahead(request, user)
                elif not cache.is_in_memory(request):
                    reader.admit_response(request, self._is_counted)
                    self._wait_for_result(entry, cache.start_response(entry))

    def _read_data(
        self,
        request: RangeRequest,
        block_range: BlockRange | None,
        skip_count: int,
        io: FileIO,
        max_bytes: int,
    ) -> tuple[BlockRange, bytearray]:
        prefix = b""
        if block_range is None:
            block_range = self._reader.open_range(io, request)
            table = block_range.block_table
            prefix = self._format_head(200, len(table) + block_range.remaining_bytes, skip_count) + table
        return block_range, block_range.read_data(io, prefix, max_bytes)

    def _format_head(self, status: int, length: int, skip_count: int) -> bytes:
        return format_response_head(status, length, skip_count, self._reader.load_meter.load_percent)

    def _send_data(self, entry: QueuedRequest, block_range: BlockRange, data: bytearray) -> int:
        if self._entry is None:
            self._queue.remove_request(entry)
        self._entry, self._range = (entry, block_range) if block_range.remaining_bytes else (None, None)
        self._transport.write(data)
        self._reader.statistics.sent_bytes += len(data)
        return len(data)

    def _send_error(self, entry: QueuedRequest, error: OSError | PinchError) -> int:
        if isinstance(error, OSError):
            error = self._reader.convert_error(entry.request, error)
        if self._entry is not None:
            self._transport.abort()  # The head promised more bytes.
            return 0
        return self._send_response(entry, (get_error_status(error), [str(error).encode()]))

    def _send_response(self, entry: QueuedRequest, response: Response) -> int:
        status, parts = response
        length = sum(map(len, parts))
        if status == 200:
            self._reader.statistics.sent_bytes += length
        head = self._format_head(status, length, self._queue.count_skipped(entry))
        self._queue.remove_request(entry)
        self._transport.write(b"".join([head, *parts]))
        return max(length, MESSAGE_COST_BYTES)

    def _set_counted(self, is_counted: bool) -> None:
        self._reader.active_response_count += is_counted - self._is_counted
        self._is_counted = is_counted

    def _set_reading_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_reading_paused and not self._transport.is_closing():
            self._is_reading_paused = is_paused
            if is_paused:
                self._transport.pause_reading()
            else:
                self._transport.resume_reading()

    def _switch_to_fallback(self) -> None:
        self._first_request_timer.cancel()
        self._set_counted(False)
        self._set_reading_paused(False)
        self._is_detached = True
        fallback = self._create_fallback()
        self._transport.set_protocol(fallback)
        fallback.connection_made(self._transport)
        fallback.data_received(bytes(self._queue.unparsed))
