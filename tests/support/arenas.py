from pinch.model.digest import hash_block
from pinch.worker.ipc.arena import create_seal


def publish_block(writer, slot, key, block):
    writer.fill_slot(slot, block)
    writer.publish_slot(slot, key, create_seal(key, hash_block(block)), len(block))
