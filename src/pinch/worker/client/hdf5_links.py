"""Finds the references to other files in the metadata that HDF5 reads from a file object.

HDF5 opens external raw data, and before h5py 3.12 the target of an external link, without a call on the file
object. The patterns are messages of the HDF5 File Format Specification, with 8-byte addresses.
"""

import re
import sys
from collections.abc import Callable

SIGNATURE = b"\x89HDF\r\n\x1a\n"
OPEN_END_SEEK_COUNT = 3  # How often HDF5 asks for the size before it reads the signature.
HEADER_READ_BYTES = 512  # HDF5's first read of an object header or a local heap.
# Version 1, the slot count twice, the address of the local heap, and the first name's offset in it.
EXTERNAL_DATA_PATTERN = re.compile(rb"\x01\0\0\0(?!\0\0)(.[\0-\x0f])\1(.{8})\x08\0{7}", re.DOTALL)
# Version 1, flags with a link type, and type 64.
EXTERNAL_LINK_PATTERN = re.compile(rb"\x01([\x08-\x0f\x18-\x1f])\x40")
LINK_TARGET_PATTERN = re.compile(rb"\0[^\0]+\0[^\0]+\0")

RangeReader = Callable[[int, int], bytes]  # Takes an offset and a length.


def is_hdf5_open(data: memoryview, buffer: object, end_seek_count: int, read_range: RangeReader) -> bool:
    """Whether a read of `data` into `buffer`, at offset 0, is the first of an open by h5py's driver."""
    if len(data) == len(SIGNATURE) and type(buffer).__module__.startswith("h5py."):
        return True
    # A buffering wrapper reads more, into its own buffer.
    is_candidate = end_seek_count >= OPEN_END_SEEK_COUNT and "h5py" in sys.modules
    return is_candidate and find_base_offset(read_range) is not None


def find_base_offset(read_range: RangeReader) -> int | None:
    """The signature may follow a user block, whose size is 512 times a power of two."""
    offset = 0
    while data := read_range(offset, len(SIGNATURE)):
        if data == SIGNATURE:
            return offset
        offset = max(2 * offset, 512)
    return None


class Hdf5Monitor:
    def __init__(self, first_data: memoryview, read_range: RangeReader) -> None:
        # A wrapper's buffer or HDF5's page buffer hides which bytes HDF5 uses, so every reference counts.
        self._is_buffered = len(first_data) > len(SIGNATURE)
        self._opens_links_by_path = tuple(sys.modules["h5py"].version.version_tuple[:2]) < (3, 12)
        self._read_range = read_range
        self._base_offset = 0 if first_data[:8] == SIGNATURE else find_base_offset(read_range) or 0
        self._previous_data = b""
        self._previous_end = -1
        self._heap_offsets: set[int] = set()

    def find_problem(self, offset: int, data: memoryview) -> str | None:
        # Only the page buffer reads that much at the superblock. A page has at least 512 bytes.
        self._is_buffered |= offset == self._base_offset and len(data) >= HEADER_READ_BYTES
        is_continuation = offset == self._previous_end
        # A message can span two reads.
        pieces = [memoryview(self._previous_data + data[:HEADER_READ_BYTES])] if is_continuation else []
        may_continue = self._is_buffered or len(data) == HEADER_READ_BYTES
        self._previous_end = offset + len(data) if may_continue else -1
        self._previous_data = bytes(data[-HEADER_READ_BYTES:]) if may_continue else b""
        if self._opens_links_by_path and any(map(has_external_link, [*pieces, data])):
            return "h5py before 3.12 cannot be kept from following an external link"
        # The message is in a header's first chunk, or at the start of a continuation chunk.
        for piece in (*pieces, data if self._is_buffered or is_continuation else data[:HEADER_READ_BYTES]):
            for _, address in EXTERNAL_DATA_PATTERN.findall(piece):
                self._heap_offsets.add(self._base_offset + int.from_bytes(address, "little"))
        # HDF5 reads the heap, which has the files' names, when it opens the dataset. Raw data can match too.
        for heap_offset in list(self._heap_offsets) if self._is_buffered else self._heap_offsets & {offset}:
            if self._read_range(heap_offset, 4) == b"HEAP":
                return "h5py cannot find the external raw data"
            self._heap_offsets.discard(heap_offset)
        return None


def has_external_link(data: memoryview) -> bool:
    for match in EXTERNAL_LINK_PATTERN.finditer(data):
        flags = match[1][0]
        # The creation order and the character set are optional.
        name_length_offset = match.end() + (8 if flags & 0x04 else 0) + (1 if flags & 0x10 else 0)
        name_offset = name_length_offset + (1 << (flags & 0x03))
        name_end = name_offset + int.from_bytes(data[name_length_offset:name_offset], "little")
        target_length = int.from_bytes(data[name_end : name_end + 2], "little")
        target = data[name_end + 2 : name_end + 2 + target_length]
        if len(target) == target_length and LINK_TARGET_PATTERN.fullmatch(target):
            return True
    return False
