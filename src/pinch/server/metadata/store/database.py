"""Reads the applied log index from a stopped etcd member's database, since no etcd API returns it.

The format is bbolt's: pages 0 and 1 are meta pages, and the later one names the root of a B+ tree whose
values are buckets, which are B+ trees too.
"""

import mmap
import struct
from pathlib import Path

_PAGE_HEADER = struct.Struct("<8xHH4x")  # Flags, element count.
_META = struct.Struct("<8xI4xQ24xQ")  # Page size, root page number, transaction ID.
_BRANCH_ELEMENT = struct.Struct("<IIQ")  # Key offset, key size, child page number.
_LEAF_ELEMENT = struct.Struct("<4xIII")  # Key offset, key size, value size.
_BUCKET_HEADER = struct.Struct("<Q8x")  # Root page number, or 0 if the only page follows inline.
_BRANCH_FLAG = 1
_MAX_TREE_DEPTH = 8


def read_applied_index(etcd_directory: Path) -> int:
    """Return the index up to which etcd skips log entries, or 0 if the database is absent or malformed."""
    try:
        with (
            (etcd_directory / "member" / "snap" / "db").open("rb") as file,
            mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data,
        ):
            page_bytes = _META.unpack_from(data, _PAGE_HEADER.size)[0]
            metas = [_META.unpack_from(data, offset + _PAGE_HEADER.size) for offset in (0, page_bytes)]
            _, root_number, _ = max(metas, key=lambda meta: meta[2])
            bucket_offset = _find_value(data, page_bytes, root_number * page_bytes, b"meta")
            (root_number,) = _BUCKET_HEADER.unpack_from(data, bucket_offset)
            page_offset = root_number * page_bytes or bucket_offset + _BUCKET_HEADER.size
            value_offset = _find_value(data, page_bytes, page_offset, b"consistent_index")
            return int.from_bytes(data[value_offset : value_offset + 8], "big")
    except (FileNotFoundError, KeyError, ValueError, OverflowError, struct.error):
        return 0


def _find_value(data: mmap.mmap, page_bytes: int, page_offset: int, key: bytes) -> int:
    """Return the offset of key's value in the tree whose root is at page_offset, or raise KeyError."""
    for _ in range(_MAX_TREE_DEPTH):
        flags, element_count = _PAGE_HEADER.unpack_from(data, page_offset)
        element_type = _BRANCH_ELEMENT if flags & _BRANCH_FLAG else _LEAF_ELEMENT
        first_offset, child_number = page_offset + _PAGE_HEADER.size, 0
        for offset in range(
            first_offset, first_offset + element_count * element_type.size, element_type.size
        ):
            key_offset, key_bytes, last_field = element_type.unpack_from(data, offset)
            value_offset: int = offset + key_offset + key_bytes
            element_key = data[offset + key_offset : value_offset]
            if element_type is _LEAF_ELEMENT and element_key == key:
                return value_offset
            if element_type is _BRANCH_ELEMENT and element_key <= key:
                child_number = last_field
        if not child_number:
            break
        page_offset = child_number * page_bytes
    raise KeyError(key)
