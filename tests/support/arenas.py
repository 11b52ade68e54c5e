from pinch.model.digest import BLOCK_BYTES, hash_blocks


def publish_extent(writer, slots, first_key, data):
    for index, slot in enumerate(slots):
        block = data[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]
        writer.memory.get_slot_view(slot)[: len(block)] = block
    writer.publish_extent(first_key, slots, hash_blocks(data), len(data))


def publish_block(writer, slot, key, block):
    publish_extent(writer, [slot], key, block)
