"""Brings the connections to a small cluster, or to caches, up to speed with padding (journal/transport.md).

A new connection needs about eight round trips to open its congestion window. Misses would pay for that one
node at a time; padding pays for all nodes at once, while the analysis is still starting.
"""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine

from pinch.common.transport.connection import Connection, DiscardedResponse, ResponseError
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES
from pinch.model.protocol import PADDING_DIGEST_HEX
from pinch.worker.agent.record import RunRecord
from pinch.worker.fetch.transfer import Origin

INITIAL_STEP_BLOCKS = (2, 4, 12)
OPENING_MISS_COUNT = 4
MIN_ROUND_TRIP_SECONDS = 0.004
# An analysis reads 1% of its version or more, so the padding is at most a tenth of that.
MAX_SHARE_OF_VERSION = 0.001


class ConnectionWarmer:
    def __init__(
        self,
        connections: list[Connection],
        origin: Origin,
        record: RunRecord,
        version_bytes: int,
        start_task: Callable[[Coroutine[None, None, None]], object],
    ) -> None:
        self._connections = connections
        self._origin = origin
        self._record = record
        self._start_task = start_task
        self._is_opening = False
        self._miss_count = 0
        self._max_blocks = MAX_SHARE_OF_VERSION * version_bytes / max(len(connections), 1) / BLOCK_BYTES

    def open_windows(self) -> None:
        if not self._is_opening:
            self._is_opening = True
            for connection in self._connections:
                self._start_task(self._open_window(connection))

    def note_miss(self) -> None:
        self._miss_count += 1
        if self._miss_count == OPENING_MISS_COUNT:
            self.open_windows()

    async def _open_window(self, connection: Connection) -> None:
        await connection.wait_until_settled()
        for index, block_count in enumerate(INITIAL_STEP_BLOCKS, 1):
            if sum(INITIAL_STEP_BLOCKS[:index]) <= self._max_blocks:
                await self._request_padding(connection, block_count)

    async def _request_padding(self, connection: Connection, block_count: int) -> None:
        """Wait until the connection is idle. Do nothing if it has received INITIAL_STEP_BLOCKS by then."""
        if connection.connect_seconds < MIN_ROUND_TRIP_SECONDS:
            return
        while connection.handlers:
            await asyncio.sleep(connection.connect_seconds / 2)
        if connection.is_connected and connection.received_bytes < sum(INITIAL_STEP_BLOCKS) * BLOCK_BYTES:
            response = DiscardedResponse(block_count * BLOCK_BYTES)
            origin = self._origin
            request = RangeRequest(
                origin.dataset_id,
                PADDING_DIGEST_HEX,
                0,
                block_count,
                origin.cluster_map.epoch,
                is_prefetch=True,
            )
            connection.send("GET", request.format_target(), origin.capability, None, response)
            with contextlib.suppress(ResponseError):
                status, _ = await response.future
                self._record.bytes_fetched += block_count * BLOCK_BYTES * (status == 200)
