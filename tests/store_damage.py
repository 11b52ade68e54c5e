"""Damage to a member's etcd files that no checksum reveals."""

import re
import struct

PAGE_BYTES = 4096


def iterate_leaf_offsets(data, page_number):
    """Yield the offsets of the leaves of a bbolt tree, and of its nested buckets."""
    page_offset = page_number * PAGE_BYTES
    flags, element_count = struct.unpack_from("<HH", data, page_offset + 8)
    if flags == 2:
        yield page_offset
    for offset in range(page_offset + 16, page_offset + 16 + 16 * element_count, 16):
        is_bucket, key_offset, key_bytes = struct.unpack_from("<III", data, offset)
        if flags == 1 or is_bucket:
            (child,) = struct.unpack_from("<Q", data, offset + (8 if flags == 1 else key_offset + key_bytes))
            if child:
                yield from iterate_leaf_offsets(data, child)


def drop_record(database, value):
    """Lower element counts in place, so that the write of value and the rest of its leaf are missing.

    A write has several records, which may continue in the next leaf. Their keys start with its revision.
    """
    data, revision = database.read_bytes(), None
    _, root = max(struct.unpack_from("<Q24xQ", data, page * PAGE_BYTES + 32)[::-1] for page in (0, 1))
    for page_offset in iterate_leaf_offsets(data, root):
        for index in range(struct.unpack_from("<H", data, page_offset + 10)[0]):
            offset = page_offset + 16 + 16 * index
            is_bucket, key_offset, key_bytes, value_bytes = struct.unpack_from("<IIII", data, offset)
            start = offset + key_offset + key_bytes
            key = data[offset + key_offset : start]
            if not is_bucket and (key[:8] == revision or value in data[start : start + value_bytes]):
                revision = key[:8]
                with database.open("r+b") as file:
                    file.seek(page_offset + 10)
                    file.write(struct.pack("<H", index))
                break
    assert revision is not None, f"{database} has no record with {value}"


def flip_bit(database, value):
    """Change one bit of each occurrence of value in place, so that its record fails its checksum."""
    with database.open("r+b") as file:
        offsets = [match.start() for match in re.finditer(re.escape(value), file.read())]
        assert offsets, f"{database} has no record with {value}"
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([value[0] ^ 1]))


def flip_revision_bit(database, key):
    """Set a bit of the mod_revision of key's records in place. It follows the key and the create_revision."""
    with database.open("r+b") as file:
        pattern = re.escape(key) + rb"\x10[\x80-\xff]*[\x00-\x7f]\x18(.)"
        matches = list(re.finditer(pattern, file.read(), re.DOTALL))
        assert matches, f"{database} has no record of {key}"
        for match in matches:
            file.seek(match.start(1))
            file.write(bytes([match[1][0] | 0x40]))


def truncate_log(copy, value):
    """Zero the log from the entry that contains value, as if it had not been synced."""
    with max(copy.glob("member/wal/*.wal")).open("r+b") as file:
        file.seek(file.read(1 << 22).index(value))
        file.write(bytes(1 << 22))
