"""The price of a miss: the blocks that may be wasted to avoid one (journal/rent-or-buy.md)."""

import mmap

from pinch.model.digest import BLOCK_BYTES, BLOCKS_PER_CHUNK, CHUNK_BYTES
from pinch.policy.scheduler.scheduler import Scheduler

# On a busy cluster, a miss is worth at most a chunk, which is what a cache of whole chunks would fetch.
MIN_BUSY_BLOCKS, MAX_BUSY_BLOCKS = 8, BLOCKS_PER_CHUNK
MAX_BUSY_AMPLIFICATION = 512  # Of the bytes of the read beyond its first page.
# A stream costs its bytes again for each read, so it gains only at a fraction of the price.
STREAM_SHARE = 1 / 2


def get_spare_price(scheduler: Scheduler) -> float:
    """Return the price that a quiet cluster allows, or 0 on a busy one."""
    link = scheduler.link
    return min(get_link_price(scheduler), link.spare_blocks)


def get_miss_price(scheduler: Scheduler, read_bytes: int = CHUNK_BYTES) -> float:
    amplified_blocks = MAX_BUSY_AMPLIFICATION * (read_bytes - mmap.PAGESIZE) / BLOCK_BYTES
    busy_blocks = min(max(amplified_blocks, MIN_BUSY_BLOCKS), MAX_BUSY_BLOCKS)
    return min(get_link_price(scheduler), max(busy_blocks, scheduler.link.spare_blocks))


def get_link_price(scheduler: Scheduler) -> float:
    """Return the blocks that the link delivers in the time that a miss adds. Overlapping misses share it."""
    return scheduler.link.delivered_round_trip_blocks / max(scheduler.request_count, 1)
