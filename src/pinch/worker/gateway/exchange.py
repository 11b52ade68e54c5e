"""One request and its response: the waits for data, and whether the client has outlasted them."""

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

from pinch.common.errors import PinchError
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import File, PageMissingError
from pinch.worker.client.reader import AgentClient, VersionReader, may_wait_for_pages
from pinch.worker.gateway.connections import get_connection_state

STALL_SECONDS = 1  # A client that leaves during a shorter wait has cancelled its request, not timed out.
PIECE_BYTES = 1 << 20
# Each response holds up to two pieces in memory, so many concurrent ones use smaller pieces.
SMALL_PIECE_BYTES, MAX_LARGE_PIECE_COUNT = 256 << 10, 16

Result = TypeVar("Result")
# It returns once the call that has failed on this client may be repeated, or raises.
ReadFailureHandler = Callable[[AgentClient, PinchError], None]
current_exchange: contextvars.ContextVar["Exchange"] = contextvars.ContextVar("current_exchange")


class Exchange:
    active_count = 0  # Of the entered exchanges in this process.

    def __init__(
        self, request: web.BaseRequest, reader: VersionReader, handle_read_failure: ReadFailureHandler
    ) -> None:
        self.request = request
        self.response: web.StreamResponse | None = None  # Set once its headers may have been sent.
        self.common_headers: dict[str, str] = {}
        # The request may have waited in the kernel, while this process was stopped.
        self.is_stalled = get_connection_state(request.transport).idle_seconds >= STALL_SECONDS
        self.awaited_data = "the manifest or the gateway"  # For a message.
        self._reader = reader
        self._handle_read_failure = handle_read_failure
        self._waiting_since = time.monotonic()
        current_exchange.set(self)

    def __enter__(self) -> None:
        Exchange.active_count += 1

    def __exit__(self, *exception: object) -> None:
        Exchange.active_count -= 1

    def is_connected(self) -> bool:
        return get_connection_state(self.request.transport).is_open

    def check_wait(self) -> None:
        """Raise ConnectionResetError if the request is stalled and has no client. Any thread may call it."""
        self.is_stalled |= time.monotonic() - self._waiting_since >= STALL_SECONDS
        if self.is_stalled and self.request.transport is None:
            raise ConnectionResetError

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
        await self._write_data(response, b"")
        await response.write_eof()

    async def send_file(
        self, response: web.StreamResponse, file: File, offsets: range, may_hint: bool
    ) -> None:
        """With `may_hint`, the first miss announces the rest of `offsets` to the agent.

        The first piece precedes the headers, so that its failure can have a status.
        """
        stream = threading.get_native_id()  # A client spreads one sequence of reads over its connections.
        offset = offsets.start
        while offset < offsets.stop:
            piece_bytes = PIECE_BYTES if self.active_count <= MAX_LARGE_PIECE_COUNT else SMALL_PIECE_BYTES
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
            await self._write_data(response, data)
            offset += length
        await (response.write_eof() if offsets else self.send_response(response))

    async def _write_data(self, response: web.StreamResponse, data: bytes) -> None:
        self.check_wait()
        if self.is_stalled and not self.is_connected():
            raise ConnectionResetError
        if self.response is None:
            self.response = response
            response.headers.update(self.common_headers)
            await response.prepare(self.request)
        if data:
            await response.write(data)
        self._waiting_since = time.monotonic()


def check_current_wait() -> None:
    """The `on_wait` of a gateway's AgentClient."""
    if exchange := current_exchange.get(None):
        exchange.check_wait()
