import random

from pinch.model.access import get_block_keys
from pinch.model.digest import BLOCK_BYTES
from pinch.policy.scheduler.limit import BlockSet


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
