"""One request and its response: the waits for data, and whether the client has left during one."""

import asyncio
import contextlib
import contextvars
import os
import threading
import time
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from aiohttp import web

from pinch.common.errors import PinchError, ReadaheadDeclinedError
from pinch.model.digest import BLOCK_BYTES, CHUNK_BYTES
from pinch.model.manifest import File, PageMissingError
from pinch.worker.client.reader import AgentClient, VersionReader, is_reading_ahead, may_wait_for_pages
from pinch.worker.gateway.conditions import has_closed_range
from pinch.worker.gateway.connections import ConnectionState, find_client_socket, get_connection_state

PIECE_BYTES = 1 << 20  # More than aiohttp buffers for a caller that needs only the headers.
# A response holds one piece until the kernel has sent it. The pieces shrink as their sum approaches a limit.
MIN_PIECE_BYTES, MAX_HELD_BYTES, FREE_BYTES_SHARE = 32 << 10, 24 << 20, 1 / 8
# The client of a paced response may need only a prefix. These are shares of the bytes that were sent to it.
MAX_UNREAD_SHARE, NEXT_PIECE_SHARE = 1 / 4, 1 / 2
MIN_POLL_SECONDS, MAX_POLL_SECONDS, MAX_POLLS_PER_SECOND = 0.001, 0.2, 2000
MIN_TIMEOUT_SECONDS = 0.4  # Such a client that leaves after a shorter wait has all that it needs.
MAX_CANCELLATION_SECONDS = 5  # Polars cancels the requests that `head` does not need. Its failures raise.

Result = TypeVar("Result")
# It returns once the call that has failed on this client may be repeated, or raises.
ReadFailureHandler = Callable[[AgentClient, PinchError], None]
current_exchange: contextvars.ContextVar["Exchange"] = contextvars.ContextVar("current_exchange")


class FileResponse(web.StreamResponse):
    _send_headers_immediately = False  # They share one system call with the first piece.


class Exchange:
    active_count = 0  # Of the entered exchanges in this process.
    held_bytes = 0  # Of their pieces.

    def __init__(
        self, request: web.BaseRequest, reader: VersionReader, handle_read_failure: ReadFailureHandler
    ) -> None:
        self.request = request
        self.response: web.StreamResponse | None = None  # Set once its headers may have been sent.
        self.common_headers: dict[str, str] = {}
        self.awaited_data = "the manifest or the gateway"  # For a message.
        # Whether its client has no other reason than an error to leave data unread.
        self.needs_all = request.method != "GET" or has_closed_range(request)
        self._reader = reader
        self._handle_read_failure = handle_read_failure
        self._transport = request.transport
        self._initial_state = get_connection_state(self._transport)
        self._first_write_bytes = 0  # Set once that write has returned.
        self._has_all_data = False
        self._may_hint = self._is_paced = False
        self._supplied_at = 0.0  # When the client of a paced response was last known to have data.
        self._last_wait_seconds = self._earlier_wait_seconds = 0.0  # For its pieces after the first.
        current_exchange.set(self)

    def __enter__(self) -> None:
        Exchange.active_count += 1

    def __exit__(self, *exception: object) -> None:
        Exchange.active_count -= 1

    def is_answered(self) -> bool:
        """Return whether the kernel has all of the response."""
        return self._has_all_data and not (self._transport and self._transport.get_write_buffer_size())

    def is_abandoned(self) -> bool:
        """Return whether the client may have timed out. Call it as the connection ends.

        A client that closes its socket with unread data sends RST, so it was not waiting. Otherwise it sends
        FIN, which acknowledges exactly the bytes that it has read.
        """
        state, written_bytes = get_connection_state(self._transport), self.request.writer.output_size
        is_polars = self.request.headers.get("User-Agent", "").startswith("polars/")
        if is_polars and state.request_seconds < MAX_CANCELLATION_SECONDS:
            return False
        if self.response is None:
            return True
        if self.request.secure:  # TCP's counters include TLS's own records.
            return self.needs_all and not self._has_all_data
        if state.received_bytes == self._initial_state.received_bytes:  # There is no FIN.
            return self.needs_all and not state.is_open
        read_bytes = state.acknowledged_bytes - self._initial_state.acknowledged_bytes
        if self._is_paced and read_bytes:
            return (read_bytes < written_bytes or not self._has_all_data) and self._has_waited(
                state, has_crossed_write=read_bytes < written_bytes
            )
        if 0 < read_bytes < (self._first_write_bytes or written_bytes):  # Its FIN has crossed that write.
            return self.needs_all
        return read_bytes < written_bytes or not self._has_all_data

    def _has_waited(self, state: ConnectionState, has_crossed_write: bool) -> bool:
        """A client that seeks may have read everything too, but it does not wait before it leaves."""
        wait_seconds = min(state.idle_seconds, time.monotonic() - state.silent_seconds - self._supplied_at)
        if "Range" not in self.request.headers:  # It may have a total timeout.
            wait_seconds = max(wait_seconds, 0) + self._earlier_wait_seconds
        return max(wait_seconds, self._last_wait_seconds * has_crossed_write) >= MIN_TIMEOUT_SECONDS

    async def query_manifest(self, function: Callable[[], Result]) -> Result:
        """Call `function` on the event loop, and again in a thread if it needs a page from the agent."""
        token = may_wait_for_pages.set(False)
        try:
            with contextlib.suppress(PageMissingError, PinchError):
                return function()
        finally:
            may_wait_for_pages.reset(token)
        return await self.call_in_thread(function)

    async def call_in_thread(self, function: Callable[[], Result]) -> Result:
        def call_until_success() -> Result:
            while True:
                client = self._reader.client
                try:
                    return function()
                except ReadaheadDeclinedError:
                    raise
                except PinchError as error:
                    self._handle_read_failure(client, error)

        return await asyncio.to_thread(call_until_success)

    async def send_response(self, response: web.StreamResponse) -> None:
        await self._prepare_response(response)
        self._has_all_data = True
        await response.write_eof()

    async def send_file(self, response: FileResponse, file: File, offsets: range, may_hint: bool) -> None:
        """With `may_hint`, the first miss announces the rest of `offsets` to the agent.

        The first piece precedes the headers, so that its failure can have a status.
        """
        self._may_hint = may_hint
        # Without a range, a client that has read large responses on this connection will read this one too.
        is_new_client = self._initial_state.acknowledged_bytes < BLOCK_BYTES
        self._is_paced = not self.needs_all and (is_new_client or "Range" in self.request.headers)
        offset, max_unread_share = offsets.start, MAX_UNREAD_SHARE
        while offset < offsets.stop:
            sent_bytes = offset - offsets.start
            has_unread_data = bool(sent_bytes) and await self._wait_for_client(max_unread_share * sent_bytes)
            length = min(self._choose_piece_bytes(offset, sent_bytes), offsets.stop - offset)
            token = is_reading_ahead.set(has_unread_data)
            Exchange.held_bytes += length
            try:
                await self._send_piece(response, file, range(offset, offsets.stop), length)
                offset, max_unread_share = offset + length, MAX_UNREAD_SHARE
            except ReadaheadDeclinedError:  # The piece may fail the run only once the client needs it.
                max_unread_share = 0
            finally:
                Exchange.held_bytes -= length
                is_reading_ahead.reset(token)
        await self.send_response(response)

    def _choose_piece_bytes(self, offset: int, sent_bytes: int) -> int:
        piece_bytes = max(int((MAX_HELD_BYTES - self.held_bytes) * FREE_BYTES_SHARE), MIN_PIECE_BYTES)
        if self._is_paced:
            block_count = max(int(sent_bytes * NEXT_PIECE_SHARE) // BLOCK_BYTES, 1)
            piece_bytes = min(piece_bytes, block_count * BLOCK_BYTES - offset % BLOCK_BYTES)
        return min(piece_bytes, PIECE_BYTES, CHUNK_BYTES - offset % CHUNK_BYTES)

    async def _wait_for_client(self, max_unread_bytes: float) -> bool:
        """Return whether the client of a paced response has unread data. No event tells when it reads."""
        delay_seconds = MIN_POLL_SECONDS
        while self._is_paced:
            if not (state := get_connection_state(self._transport)).is_open:
                raise ConnectionResetError
            client = find_client_socket(self._transport)
            if unread_bytes := state.unsent_bytes + (client.unread_bytes if client else 0):
                self._supplied_at = time.monotonic()
            if unread_bytes <= max_unread_bytes:
                return bool(unread_bytes)
            await asyncio.sleep(delay_seconds)
            max_seconds = min(max(self.active_count, 20) / MAX_POLLS_PER_SECOND, MAX_POLL_SECONDS)
            delay_seconds = min(1.5 * delay_seconds, max_seconds)
        return False

    async def _send_piece(self, response: FileResponse, file: File, offsets: range, length: int) -> None:
        """Send the first `length` bytes of the remaining `offsets`, and wait until the kernel has them."""
        stream = threading.get_native_id()  # A client spreads one sequence of reads over its connections.
        offset, data = offsets.start, None
        with contextlib.suppress(PinchError):  # The read in a thread handles it.
            data = self._reader.read_if_cached(file, offset, length, stream)
            # The client of a paced response has yet to show that it reads on.
            if (
                data is None
                and self._may_hint
                and length < len(offsets)
                and (self.response is not None or not self._is_paced)
            ):
                self._may_hint = False
                self._reader.send_hints([(file, offset, len(offsets))], is_certain=True)
        if data is None:
            self.awaited_data = f"chunk {offset // CHUNK_BYTES} of {os.fsdecode(file.path)}"
            data = await self.call_in_thread(partial(self._reader.read, file, offset, length, stream))
        if self.response is not None:
            self._last_wait_seconds = time.monotonic() - self._supplied_at
            self._earlier_wait_seconds += self._last_wait_seconds
        await self._prepare_response(response)
        self._has_all_data = length == len(offsets)
        await response.write(data)
        self._first_write_bytes = self._first_write_bytes or self.request.writer.output_size
        await self.request.writer.drain()
        self._supplied_at = time.monotonic()

    async def _prepare_response(self, response: web.StreamResponse) -> None:
        if self.response is None:
            if not get_connection_state(self._transport).is_open:
                raise ConnectionResetError
            self.response = response
            response.headers.update(self.common_headers)
            await response.prepare(self.request)


def check_current_client() -> None:
    """The `on_wait` of a gateway's AgentClient. Raise ConnectionResetError if the request has no client."""
    if (exchange := current_exchange.get(None)) and exchange.request.transport is None:
        raise ConnectionResetError
