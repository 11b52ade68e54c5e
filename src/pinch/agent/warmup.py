"""Opens the congestion windows of a small cluster's connections while the analysis is still starting.

Each new connection needs about eight round trips to reach its speed. Misses would pay for that one node at a
time; padding pays for all nodes at once, before the first read.
"""

import asyncio
import contextlib

from pinch.agent.record import RunRecord
from pinch.agent.transfer import Origin, create_chunk_target
from pinch.model.digest import BLOCK_BYTES
from pinch.model.protocol import PADDING_DIGEST_HEX
from pinch.transport.connection import Connection, DiscardedResponse, ResponseError

STEP_BLOCKS = (2, 4, 12)
MIN_ROUND_TRIP_SECONDS = 0.004
# An analysis reads 1% of its version or more, so the padding is at most a tenth of that.
MAX_SHARE_OF_VERSION = 0.001


async def warm_connection(
    connection: Connection, origin: Origin, record: RunRecord, max_bytes: float
) -> None:
    """Request growing amounts of padding, until the connection carries real requests or is warm."""
    with contextlib.suppress(ResponseError):
        await connection.wait_until_settled()
        if connection.connect_seconds < MIN_ROUND_TRIP_SECONDS:
            return
        for block_count in STEP_BLOCKS:
            max_bytes -= block_count * BLOCK_BYTES
            while connection.handlers:
                await asyncio.sleep(connection.connect_seconds / 2)
            if (
                max_bytes < 0
                or not connection.is_connected
                or connection.received_bytes > sum(STEP_BLOCKS) * BLOCK_BYTES
            ):
                return
            response = DiscardedResponse(block_count * BLOCK_BYTES)
            target = create_chunk_target(origin, PADDING_DIGEST_HEX, 0, block_count, is_demand=False)
            connection.send("GET", target, origin.capability, None, response)
            record.bytes_fetched += block_count * BLOCK_BYTES
            await response.future
