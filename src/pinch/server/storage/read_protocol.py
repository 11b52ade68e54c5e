"""The fast path for pipelined chunk requests.

Every connection starts here. The first request that is not a chunk GET in canonical form moves the
connection to aiohttp, which serves every endpoint, this one included.
"""

import asyncio
import contextlib
import socket
import time
from functools import partial
from typing import cast

import msgspec

from pinch.common.errors import PinchError
from pinch.common.system.linux import TCP_NOTSENT_LOWAT
from pinch.common.transport.server import ProtocolFactory
from pinch.common.transport.status import get_error_status
from pinch.model.chunk_request import ACCEPTS_CACHES, ACCEPTS_PEERS, REDIRECT_STATUS, RangeRequest
from pinch.model.chunk_serving import format_response_head
from pinch.server.storage.reader import BlockRange, ChunkReader, FileIO
from pinch.server.storage.remote_cache import RemoteCache
from pinch.server.storage.request_queue import QueuedRequest, RequestQueue, Response

MAX_QUEUED_REQUEST_BYTES = 256 << 10
WRITE_BYTES = 256 << 10
BYTES_PER_TURN = 1 << 20
MESSAGE_COST_BYTES = 32 << 10  # The share of a turn that a response without blocks uses.
# More in the kernel would hide a congested link from load shedding, and let greedy clients fill its queue.
MAX_UNSENT_BYTES = 512 << 10
FIRST_REQUEST_TIMEOUT_SECONDS = 3600
STALLED_CLIENT_TIMEOUT_MILLISECONDS = 120_000


def format_prefix(block_range: BlockRange) -> bytes:
    table = block_range.block_table
    return format_response_head(200, len(table) + block_range.remaining_bytes) + table


class ReadProtocol(asyncio.Protocol):
    def __init__(self, reader: ChunkReader, create_fallback: ProtocolFactory) -> None:
        self._reader = reader
        self._create_fallback = create_fallback
        self._queue = RequestQueue()
        self._request: RangeRequest | None = None  # The request being answered.
        self._range: BlockRange | None = None  # Set once the response's head has been read.
        self._is_fetching = False  # The request waits for the disk or for another node.
        self._is_counted = False
        self._is_waiting = False  # While it is fetching, or for the next turn of the event loop.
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
        self._range = None
        self._set_counted(False)

    def data_received(self, data: bytes) -> None:
        self._queue.unparsed += data
        self._serve_requests()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        if not self._is_waiting:
            self._yield_turn()

    def _serve_requests(self) -> None:
        sent_bytes = 0
        while not (self._is_waiting or self._is_writing_paused or self._transport.is_closing()):
            if sent_bytes >= BYTES_PER_TURN:
                self._yield_turn()
                break
            entry = None
            if self._request is None:
                entry = self._queue.pop_request()
                if entry is None:
                    if self._queue.needs_fallback:
                        self._switch_to_fallback()
                        return
                    break
                self._request = entry.request
            request = self._request
            try:
                if entry and not self._start_response(entry):
                    sent_bytes += MESSAGE_COST_BYTES
                    continue
                sent_bytes += self._send_data(*self._read_data(self._reader.cached_io, request, self._range))
            except BlockingIOError:
                self._is_waiting = self._is_fetching = True
                read_data = partial(self._read_data, self._reader.blocking_io, request, self._range)
                self._reader.run_in_thread(request, read_data).add_done_callback(self._finish_blocking_read)
            except (OSError, PinchError) as error:
                self._send_error(error)
        if self._is_fetching:
            self._prepare_queued_requests()
        self._set_counted(self._request is not None and not self._transport.is_closing())
        self._set_reading_paused(len(self._queue.unparsed) > MAX_QUEUED_REQUEST_BYTES)

    def _start_response(self, entry: QueuedRequest) -> bool:
        """Return whether blocks are to be sent now. If not, the response is complete or being fetched."""
        reader, request = self._reader, entry.request
        reader.admit_request(entry.authorization, request)
        self._first_request_timer.cancel()
        if request.is_for_cache and reader.remote_cache is not None:
            task = entry.cache_response or self._start_cache_response(reader.remote_cache, entry)
            if task.done():
                self._send_cache_response(task)
            else:
                self._is_waiting = self._is_fetching = True
                task.add_done_callback(self._finish_cache_response)
            return False
        hot_chunks = reader.hot_chunks if request.sharing & (ACCEPTS_PEERS | ACCEPTS_CACHES) else None
        if hot_chunks and (
            redirect := hot_chunks.route_request(request, entry.authorization, entry.offer, time.monotonic())
        ):
            reader.statistics.redirect_count += 1
            self._send_message(REDIRECT_STATUS, msgspec.msgpack.encode(redirect))
            return False
        reader.admit_response(request)
        return True

    def _prepare_queued_requests(self) -> None:
        """Overlap their waits for disks and other nodes. Each request meets its errors in its own turn."""
        reader = self._reader
        for entry in self._queue.preview_requests():
            request = entry.request
            with contextlib.suppress(PinchError):
                reader.authorize_request(entry.authorization, request)
                if request.is_for_cache and reader.remote_cache is not None:
                    entry.cache_response = self._start_cache_response(reader.remote_cache, entry)
                else:
                    reader.read_ahead(request)

    def _start_cache_response(self, cache: RemoteCache, entry: QueuedRequest) -> "asyncio.Task[Response]":
        self._reader.admit_response(entry.request)
        return cache.start_response(entry)

    def _read_data(
        self, io: FileIO, request: RangeRequest, block_range: BlockRange | None
    ) -> tuple[BlockRange, bytearray]:
        prefix = b""
        if block_range is None:
            block_range = self._reader.open_range(io, request)
            prefix = format_prefix(block_range)
        return block_range, block_range.read_data(io, prefix, WRITE_BYTES)

    def _send_data(self, block_range: BlockRange, data: bytearray) -> int:
        if block_range.remaining_bytes:
            self._range = block_range
        else:
            self._request = self._range = None
        self._transport.write(data)
        self._reader.statistics.sent_bytes += len(data)
        return len(data)

    def _send_error(self, error: OSError | PinchError) -> None:
        assert self._request is not None
        if isinstance(error, OSError):
            error = self._reader.convert_error(self._request, error)
        if self._range is not None:
            self._transport.abort()  # The head promised more bytes.
            return
        self._send_message(get_error_status(error), str(error).encode())

    def _send_message(self, status: int, body: bytes) -> None:
        self._request = None
        self._transport.write(format_response_head(status, len(body)) + body)

    def _finish_blocking_read(self, future: "asyncio.Future[tuple[BlockRange, bytearray]]") -> None:
        error = future.exception()
        if self._transport.is_closing():
            return
        if isinstance(error, OSError | PinchError):
            self._send_error(error)
        else:
            self._send_data(*future.result())
        self._resume_serving()

    def _finish_cache_response(self, task: "asyncio.Task[Response]") -> None:
        if not (task.cancelled() or self._transport.is_closing()):
            self._send_cache_response(task)
            self._resume_serving()

    def _send_cache_response(self, task: "asyncio.Task[Response]") -> None:
        status, parts = task.result()
        length = sum(map(len, parts))
        if status == 200:
            self._reader.statistics.sent_bytes += length
        self._request = None
        self._transport.write(b"".join([format_response_head(status, length), *parts]))

    def _yield_turn(self) -> None:
        self._is_waiting = True
        asyncio.get_running_loop().call_soon(self._resume_serving)

    def _resume_serving(self) -> None:
        self._is_waiting = self._is_fetching = False
        self._serve_requests()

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
        self._is_waiting = True
        fallback = self._create_fallback()
        self._transport.set_protocol(fallback)
        fallback.connection_made(self._transport)
        fallback.data_received(bytes(self._queue.unparsed))
