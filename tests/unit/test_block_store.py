from pinch.model.digest import create_chunk_reference, hash_blocks
from pinch.server.storage.block_store import KEY, BlockStore


def create_block(number):
    data = b"%d" % number
    return {KEY.pack(bytes(16), create_chunk_reference(data).digest, len(data), 0): (hash_blocks(data), data)}


async def test_scan_evicts_no_reused_block_and_stays_within_the_size(tmp_path):
    with open(tmp_path / "blocks", "w+b") as file:
        store, reused = BlockStore(file.fileno(), 1 << 20), create_block(0)
        await store.write_blocks(reused)
        assert await store.read_blocks(list(reused)) == reused
        for number in range(1, 200):
            await store.write_blocks(create_block(number))
        assert await store.read_blocks([*reused, *create_block(1)]) == reused
    assert (tmp_path / "blocks").stat().st_size <= 1 << 20
