import asyncio
import time

from pinch.server.metadata.batching import UNPACED_BATCH_COUNT, Batcher


def create_batcher(batches, interval_seconds):
    async def double_items(items):
        batches.append(list(items))
        return [2 * item for item in items]

    return Batcher(double_items, 4, interval_seconds)


async def test_sustained_batches_are_spaced_by_the_interval():
    batcher = create_batcher([], 0.02)
    start_time = time.monotonic()
    for item in range(UNPACED_BATCH_COUNT + 6):
        assert await batcher.submit_item(item) == 2 * item
    assert time.monotonic() - start_time > 4 * 0.02


async def test_first_batches_and_full_batches_are_not_delayed(monkeypatch):
    batches, delays = [], []

    async def record_delay(seconds):
        delays.append(seconds)

    monkeypatch.setattr(asyncio, "sleep", record_delay)
    batcher = create_batcher(batches, 10)
    for item in range(UNPACED_BATCH_COUNT):
        await batcher.submit_item(item)
    assert await asyncio.gather(*map(batcher.submit_item, range(40))) == list(range(0, 80, 2))
    assert list(map(len, batches)) == [1] * UNPACED_BATCH_COUNT + [4] * 10
    assert max(delays) <= 0
