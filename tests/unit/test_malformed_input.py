"""Malformed input is refused with a PinchError, in bounded memory. See also tests/fuzz/fuzz_parsers.py."""

import tracemalloc
import zlib

import pytest
from msgspec.msgpack import encode

from pinch.common.errors import FormatError, UsageError
from pinch.common.transport.client import decode_message
from pinch.model.digest import create_chunk_reference
from pinch.model.manifest import Manifest, PageReference, create_entry_key, decode_page
from pinch.model.messages import Chunks, InventoryRequest, References
from pinch.model.protocol import AdmissionRequest
from pinch.model.trace import FORMAT_VERSION, Segment

MAX_PARSER_BYTES = 4 << 20
REFERENCE = create_chunk_reference(b"page")
OVERSIZED_HEADERS = {
    "array of 2**32 items": b"\xdd\xff\xff\xff\xff",
    "nested array of 2**32 items": b"\x94\x01\xdd\xff\xff\xff\xff",
    "map of 2**32 items": b"\xdf\xff\xff\xff\xff",
    "4 GiB of bytes": b"\x94\x01\x91\xc6\xff\xff\xff\xff",
    "deep nesting in an extra item": b"\x95\x01\x90\x90\x90" + b"\x91" * 60_000,
    "deep nesting in an unknown field": b"\x81\xa1z" + b"\x91" * 60_000,
}


def assert_refused(error_type, function, *arguments):
    tracemalloc.start()
    try:
        with pytest.raises(error_type):
            function(*arguments)
        assert tracemalloc.get_traced_memory()[1] < MAX_PARSER_BYTES
    finally:
        tracemalloc.stop()


def encode_segment(file_size):
    columns = [bytes(column.itemsize) for column in Segment().get_columns()]
    return zlib.compress(encode([FORMAT_VERSION, [b"path"], [file_size], columns]))


def create_manifest(page_fields):
    """Return a manifest in which every reference resolves to the same page."""
    page = decode_page(encode([1, *page_fields]))
    return Manifest(PageReference(REFERENCE, page.item_count), lambda _: page)


@pytest.mark.parametrize("data", OVERSIZED_HEADERS.values(), ids=OVERSIZED_HEADERS)
def test_oversized_headers_are_refused(data):
    assert_refused(FormatError, decode_page, data)
    assert_refused(FormatError, Segment.decode, zlib.compress(data))
    for message_type in (AdmissionRequest, References, Chunks):
        assert_refused(UsageError, decode_message, data, message_type)


def test_trace_segment_is_not_decompressed_without_limit():
    assert_refused(FormatError, Segment.decode, zlib.compress(bytes(64 << 20), 1))


@pytest.mark.parametrize("file_size", [-1, 2**64 - 1])
def test_trace_segment_with_impossible_file_size_is_refused(file_size):
    assert Segment.decode(encode_segment(1)).file_sizes == [1]
    assert_refused(FormatError, Segment.decode, encode_segment(file_size))


def test_identifier_with_trailing_newline_is_refused():
    assert decode_message(encode({"dataset_id": "a" * 32}), InventoryRequest).dataset_id == "a" * 32
    assert_refused(UsageError, decode_message, encode({"dataset_id": "a" * 32 + "\n"}), InventoryRequest)


def test_manifest_page_that_is_its_own_child_is_refused():
    manifest = create_manifest([[b"e"], [], [PageReference(REFERENCE, 1)]])
    assert_refused(FormatError, manifest.find_file, b"path")
    assert_refused(FormatError, list, manifest.iterate_pages())


@pytest.mark.parametrize("path", [b"..", b"a/../..", b"a//b"])
def test_manifest_path_outside_the_root_is_refused(path):
    manifest = create_manifest([[create_entry_key(path)], [[0o100644, 0, 0, b""]], []])
    assert_refused(FormatError, list, manifest.iterate_files())
