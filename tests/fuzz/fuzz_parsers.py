"""Coverage-guided fuzzing of the parsers. Not run by pytest; findings are in unit/test_malformed_input.py.

    pip install atheris
    python tests/fuzz/fuzz_parsers.py TARGET CORPUS_DIRECTORY -max_total_time=120 -timeout=2 -rss_limit_mb=500

A target may raise only the PinchError that reports malformed input.
"""

import asyncio
import contextlib
import itertools
import socket
import sys
import tempfile
import zlib
from pathlib import Path

import atheris
import msgspec

with atheris.instrument_imports(include=["pinch", "jwt"]):
    from pinch.common.errors import FormatError, PinchError, UnavailableError
    from pinch.common.transport.client import decode_message
    from pinch.common.transport.protocol_version import SCHEME
    from pinch.common.transport.tokens import TokenSigner, TokenVerifier
    from pinch.model import messages, protocol
    from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
    from pinch.model.manifest import Entry, Manifest, PageReference, build_manifest, decode_page
    from pinch.model.ownership import Member
    from pinch.model.trace import FORMAT_VERSION, Segment
    from pinch.server.storage.chunk_store import ChunkStore
    from pinch.server.storage.read_protocol import ReadProtocol
    from pinch.server.storage.reader import ChunkReader

DATASET_ID = "a" * 32
CHUNK = bytes(70_000)
REFERENCE = create_chunk_reference(CHUNK)


def prepare_manifest():
    """The input is a page, then the page that all its children resolve to."""
    separator = b"|page|"
    entries = [
        (b"", Entry(0o40755, 0, 0)),
        (b"d", Entry(0o40755, 0, 0)),
        (b"d/a", Entry(0o100644, 1, 0, b"x")),
    ]
    entries += [(b"b", Entry(0o100644, 5000, 0, bytes(32)))]
    entries += [(b"c", Entry(0o100644, 65 * CHUNK_BYTES, 0, bytes(65 * 32)))]
    leaves = []
    root = build_manifest(entries, lambda _, data: leaves.append(data))
    inner_page = msgspec.msgpack.encode([1, [b"e", b"s"], [], [root, root]])

    def query_manifest(data):
        pages = [decode_page(part) for part in data.split(separator)[:2]]
        root = PageReference(REFERENCE, pages[0].item_count)
        manifest = Manifest(root, lambda chunk: pages[0 if chunk is REFERENCE else -1])
        list(itertools.islice(manifest.iterate_pages(), 50))
        for file in itertools.islice(manifest.iterate_files(), 20):
            assert not file.path.startswith(b"/") and b".." not in file.path.split(b"/")
            manifest.find_file(file.path)
            manifest.get_file(file.ordinal)
            list(itertools.islice(manifest.iterate_files(manifest.get_child_ordinals(file.path)), 5))
            list(itertools.islice(manifest.iterate_chunks(file), 70))

    return query_manifest, FormatError, [leaves[0], inner_page + separator + leaves[0]]


def prepare_trace():
    def decode_segment(data):
        with contextlib.suppress(FormatError):
            Segment.decode(data)
        segment = Segment.decode(zlib.compress(data, 0))
        list(segment.find_accesses(segment.paths[0], segment.offsets[0]))
        segment.encode()

    columns = [bytes(2 * column.itemsize) for column in Segment().get_columns()]
    seed = msgspec.msgpack.encode([FORMAT_VERSION, [b"a/b"], [1 << 40], columns])
    return decode_segment, FormatError, [seed, zlib.compress(seed)]


def prepare_body():
    query = protocol.TraceQuery(b"a", b"b", [b"c"], [b"d"])
    summary = protocol.TraceSummary(DATASET_ID, query, 1, 1, 1, True)
    examples = [
        query,
        protocol.TraceUpload(summary, b"segment"),
        protocol.AdmissionRequest("study", "1", DATASET_ID, query),
        messages.CommitRequest(PageReference(REFERENCE, 1), 1, 1, 1, 1, 1),
        messages.InventoryRequest(0, 1, DATASET_ID),
        messages.TokenRequest("read", ["study"], "user", 1),
        messages.TraceCursor("store", 1),
    ]
    types = [*map(type, examples), messages.References, messages.Chunks, list[Member]]
    examples += [[REFERENCE], [[REFERENCE, b"data"]], [Member("node", "host:1", "rack")]]

    def decode_body(data):
        if data:
            msgspec.msgpack.encode(decode_message(data[1:], types[data[0] % len(types)]))

    return decode_body, PinchError, [bytes([i]) + msgspec.msgpack.encode(e) for i, e in enumerate(examples)]


def prepare_read():
    """The input is what a client sends on one connection, in segments that are cut at each `|`."""
    directory = tempfile.TemporaryDirectory()
    store = ChunkStore(Path(directory.name))
    store.write_chunks(DATASET_ID, [messages.Chunk(REFERENCE, memoryview(CHUNK))])
    signer = TokenSigner("01" * 32)
    token = signer.create_capability("read", DATASET_ID).encode()
    reader = ChunkReader(store, TokenVerifier(signer.public_key), lambda _: UnavailableError("absent"))
    loop = asyncio.new_event_loop()
    listener = socket.create_server(("127.0.0.1", 0))

    async def serve_connection(data):
        with socket.create_connection(listener.getsockname()) as client:
            transport, server = await loop.connect_accepted_socket(
                lambda: ReadProtocol(reader, asyncio.Protocol), listener.accept()[0]
            )
            for segment in data.replace(b"TOKEN", token).split(b"|"):
                if transport.get_protocol() is server:
                    server.data_received(segment)
                await asyncio.sleep(0)
            transport.abort()
            await asyncio.sleep(0)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, (1).to_bytes(8, sys.byteorder))
        assert reader.active_response_count == 0, f"a response of {directory.name} is still counted"

    request = f"GET /v1/chunks/{DATASET_ID}/{REFERENCE.digest.hex()}?first=0&count=2&epoch=1 HTTP/1.1\r\n"
    seeds = [
        f"{request}Authorization: {SCHEME} {text}\r\n|\r\n".encode() * 2 for text in ("TOKEN", token.decode())
    ]
    return lambda data: loop.run_until_complete(serve_connection(data)), (), seeds


def main():
    targets = {
        "manifest": prepare_manifest,
        "trace": prepare_trace,
        "body": prepare_body,
        "read": prepare_read,
    }
    parse_input, expected_errors, seeds = targets[sys.argv.pop(1)]()
    corpus_directory = Path(sys.argv[1])
    corpus_directory.mkdir(exist_ok=True)
    for index, seed in enumerate(seeds):
        (corpus_directory / f"seed-{index}").write_bytes(seed)

    def fuzz_input(data):
        with contextlib.suppress(expected_errors):
            parse_input(data)

    atheris.Setup(sys.argv, fuzz_input)
    atheris.Fuzz()


if __name__ == "__main__":
    main()
