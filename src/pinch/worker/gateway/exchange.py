"""One request and its response: the waits for data, and whether the client has left during one."""

import asyncio
import contextlib
import contextvars
import os
import threading
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from aiohttp import web

from pinch.common.errors import PinchError
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import File, PageMissingError
from pinch.worker.client.reader import AgentClient, VersionReader, may_wait_for_pages
from pinch.worker.gateway.conditions import has_closed_range
from pinch.worker.gateway.connections import get_connection_state

PIECE_BYTES = 1 << 20  # More than aiohttp buffers for a caller that needs only the headers.
# Each response holds up to two pieces in memory, so many concurrent ones use smaller pieces.
SMALL_PIECE_BYTES, MAX_LARGE_PIECE_COUNT = 256 << 10, 16

Result = TypeVar("Result")
# It returns once the call that has failed on this client may be repeated, or raises.
ReadFailureHandler = Callable[[AgentClient, PinchError], None]
current_exchange: contextvars.ContextVar["Exchange"] = contextvars.ContextVar("current_exchange")


class FileResponse(web.StreamResponse):
    _send_headers_immediately = False  # They share one system call with the first piece.


class Exchange:
    active_count = 0  # Of the entered exchanges in this process.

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
        if self.response is None:
            return True
        if self.request.secure:  # TCP's counters include TLS's own records.
            return self.needs_all and not self._has_all_data
        state, written_bytes = get_connection_state(self._transport), self.request.writer.output_size
        if state.received_bytes == self._initial_state.received_bytes:  # There is no FIN.
            return self.needs_all and not state.is_open
        read_bytes = state.acknowledged_bytes - self._initial_state.acknowledged_bytes
        if 0 < read_bytes < (self._first_write_bytes or written_bytes):  # Its FIN has crossed that write.
            return self.needs_all
        return read_bytes < written_bytes or not self._has_all_data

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
        stream = threading.get_native_id()  # A client spreads one sequence of reads over its connections.
        offset = offsets.start
        while offset < offsets.stop:
            may_be_small = self.needs_all or self.response is not None
            is_small = may_be_small and self.active_count > MAX_LARGE_PIECE_COUNT
            piece_bytes = SMALL_PIECE_BYTES if is_small else PIECE_BYTES
            length = min(piece_bytes, CHUNK_BYTES - offset % CHUNK_BYTES, offsets.stop - offset)
            data = None
            with contextlib.suppress(PinchError):  # The read in a thread handles it.
                data = self._reader.read_if_cached(file, offset, length, stream)
                if data is None and may_hint and offset + length < offsets.stop:
                    may_hint = False
                    self._reader.send_hints([(file, offset, offsets.stop - offset)], is_certain=True)
            if data is None:
                self.awaited_data = f"chunk {offset // CHUNK_BYTES} of {os.fsdecode(file.path)}"
                data = await self.call_in_thread(partial(self._reader.read, file, offset, length, stream))
            await self._prepare_response(response)
            offset += length
            self._has_all_data = offset == offsets.stop
            await response.write(data)
            self._first_write_bytes = self._first_write_bytes or self.request.writer.output_size
        await self.send_response(response)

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
