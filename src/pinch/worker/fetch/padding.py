"""Opens a new connection's congestion window with padding, so that no read waits for slow start."""

import asyncio
import contextlib
import math

import msgspec

from pinch.common.transport.connection import Connection, DiscardedResponse, ResponseError
from pinch.model.chunk_request import RangeRequest
from pinch.model.digest import BLOCK_BYTES
from pinch.model.protocol import PADDING_DIGEST_HEX

STEP_BLOCKS = (2, 4, 12)
MIN_ROUND_TRIP_SECONDS = 0.004
PREPARATION_TIMEOUT_SECONDS = 5


class PaddingAuthority(msgspec.Struct, frozen=True, array_like=True):
    dataset_id: str
    epoch: int
    capability: str


async def open_window(
    connection: Connection, authority: PaddingAuthority, max_blocks: float = math.inf
) -> int:
    """Return the bytes of padding. Each step waits until the connection is idle, and counts its reads too."""
    await connection.wait_until_settled()
    if connection.connect_seconds < MIN_ROUND_TRIP_SECONDS:
        return 0
    total_bytes = 0
    for index, block_count in enumerate(STEP_BLOCKS, 1):
        if sum(STEP_BLOCKS[:index]) > max_blocks:
            break
        while connection.handlers:
            await asyncio.sleep(connection.connect_seconds / 2)
        if connection.is_connected and connection.received_bytes < sum(STEP_BLOCKS) * BLOCK_BYTES:
            response = DiscardedResponse(block_count * BLOCK_BYTES)
            request = RangeRequest(
                authority.dataset_id, PADDING_DIGEST_HEX, 0, block_count, authority.epoch, True
            )
            connection.send("GET", request.format_target(), authority.capability, None, response)
            with contextlib.suppress(ResponseError):
                status, _ = await response.future
                total_bytes += block_count * BLOCK_BYTES * (status == 200)
    return total_bytes


async def prepare_connection(connection: Connection, authority: PaddingAuthority) -> int:
    """Like open_window, but close a connection that is not ready in PREPARATION_TIMEOUT_SECONDS."""
    loop = asyncio.get_running_loop()
    timer = loop.call_later(PREPARATION_TIMEOUT_SECONDS, connection.close, "timed out")
    try:
        return await open_window(connection, authority)
    finally:
        timer.cancel()
