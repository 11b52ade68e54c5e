import random
import tracemalloc

import pytest

from pinch.model.access import get_block_keys
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.limit import BlockSet, FetchLimit
from pinch.policy.scheduler.masks import split_keys


def test_overlapping_ranges_count_each_byte_once():
    generator, blocks, sizes = random.Random(1), BlockSet(), {}
    for _ in range(300):
        file_id = generator.randrange(30)
        file_size = 2500 * BLOCK_BYTES + file_id
        offset = generator.randrange(file_size)
        length = min(generator.choice([1, 20 * BLOCK_BYTES, 1500 * BLOCK_BYTES]), file_size - offset)
        keys, earlier_bytes = get_block_keys(file_id, offset, length), blocks.size
        for index, key in enumerate(keys, offset // BLOCK_BYTES):
            assert (key in blocks) == (key in sizes)
            sizes[key] = min(BLOCK_BYTES, file_size - index * BLOCK_BYTES)
        new_bytes = blocks.count_new_bytes(keys, file_size)
        blocks.add_blocks(keys, file_size)
        assert blocks.size == earlier_bytes + new_bytes == sum(sizes.values())


@pytest.mark.parametrize("seed", range(5))
def test_adjacent_small_files_keep_their_own_blocks(seed):
    generator, blocks, sizes = random.Random(seed), BlockSet(), {}
    file_sizes = [generator.randrange(1, 80 * BLOCK_BYTES) for _ in range(200)]
    for _ in range(500):
        file_size = file_sizes[file_id := generator.randrange(200)]
        offset = generator.randrange(file_size)
        keys = get_block_keys(file_id, offset, generator.randint(1, min(file_size - offset, 9 * BLOCK_BYTES)))
        blocks.add_blocks(keys, file_size)
        for index, key in enumerate(keys, offset // BLOCK_BYTES):
            sizes[key] = min(BLOCK_BYTES, file_size - index * BLOCK_BYTES)
        assert blocks.size == sum(sizes.values())
        for chunk_id, _ in split_keys(keys):
            expected_mask = sum(1 << index for index in range(64) if chunk_id * 64 + index in sizes)
            assert blocks.get_chunk_mask(chunk_id) == expected_mask


def test_small_file_takes_a_few_bytes():
    tracemalloc.start()
    try:
        blocks = BlockSet()
        for file_id in range(20_000):
            blocks.add_blocks(get_block_keys(file_id, 0, 200_000), 200_000)
        assert tracemalloc.get_traced_memory()[0] < 5 * 20_000
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("seed", range(20))
def test_untouched_readahead_stalls_no_read_and_the_excess_is_bounded(seed):
    """Scans stop at random, and the mount reads ahead while the limit allows it."""
    generator, touched_count = random.Random(seed), 0
    limit, max_window_count = FetchLimit(2000 * BLOCK_BYTES), generator.choice([2, 8, 16])
    max_scan_count, file_size = generator.choice([1, 5, 30, 200]), 1000 * BLOCK_BYTES
    for file_id in range(10_000):
        window = range(0)
        for key in get_block_keys(file_id, 0, generator.randint(1, max_scan_count) * BLOCK_BYTES):
            if key not in window:
                window = range(key, key + generator.randint(1, max_window_count))
                if not (limit.allows_readahead and limit.admit_read(len(window) * BLOCK_BYTES, False)):
                    window = window[:1]
                    if not limit.admit_read(BLOCK_BYTES):
                        assert 2000 <= touched_count <= 2000 * 5 / 4 + max_window_count
                        return
                limit.add_window(window, file_size, is_pushed=False)
            touched_count += 1
    pytest.fail("no read has stalled")
