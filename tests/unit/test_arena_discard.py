"""At the end of a run the agent frees the arena, which processes that outlive the analysis still map."""

import os

from pinch.model.digest import BLOCK_BYTES
from pinch.worker.ipc.arena import ArenaReader, ArenaWriter
from tests.support.arenas import publish_block


def test_discarded_slots_are_freed_and_never_read():
    writer = ArenaWriter(4)
    reader = ArenaReader(*writer.descriptors, 4)
    block = os.urandom(BLOCK_BYTES)
    for slot in range(3):
        publish_block(writer, slot, slot, block)
    allocated_bytes = writer.memory.get_allocated_bytes()

    def copy_during_discard(pieces):
        writer.discard_slots(range(1, 3))
        assert writer.memory.get_allocated_bytes() == allocated_bytes - 2 * BLOCK_BYTES
        return b"".join(pieces)

    assert reader.copy_range(0, BLOCK_BYTES, 1, copy_during_discard) is None
    publish_block(writer, 3, 3, block)  # A transfer that was in flight.
    blocks = [reader.copy_range(0, key * BLOCK_BYTES, BLOCK_BYTES, b"".join) for key in range(4)]
    assert blocks == [block, None, None, None]
