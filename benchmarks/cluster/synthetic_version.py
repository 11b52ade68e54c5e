"""Commits a version whose manifest is real but whose chunks, apart from a few probes, do not exist.

It uses the publisher's tables and manifest writer, and skips reading, hashing and confirming the data.
"""

import stat
import uuid
from collections.abc import Iterator

import click
from blake3 import blake3

from pinch.common.transport.client import MetadataClient, decode_message
from pinch.model.digest import CHUNK_BYTES, ChunkReference, create_chunk_reference
from pinch.model.messages import Chunk, CommitRequest, PublishRegistration
from pinch.server.storage.client import split_into_batches
from pinch.tools.cluster.administration import call_cluster
from pinch.tools.publisher.batches import BATCH_BYTES, iterate_pieces
from pinch.tools.publisher.manifest_writer import ManifestWriter
from pinch.tools.publisher.source import SourceFile, create_directory
from pinch.tools.publisher.spool import SourceFileTable, open_spool
from pinch.tools.publisher.uploader import Uploader

LAYOUTS = ("large", "small")
LARGE_FILE_COUNT = 20
SMALL_FILE_BYTES = 100_000
FILES_PER_DIRECTORY = 1000
CHANGED_CHUNK_COUNT = 100
PROBE_BYTE = b"p"
PROBE_FRACTIONS = (0.31, 0.47, 0.62, 0.73, 0.89)


def locate_chunk(layout: str, chunk_count: int, index: int) -> tuple[bytes, int]:
    """Return the path and the index within the file."""
    if layout == "large":
        file_index, chunk_index = divmod(index, chunk_count // LARGE_FILE_COUNT)
        return b"sub-%05d/raw.bin" % file_index, chunk_index
    return b"sub-%05d/chunk-%04d.bin" % divmod(index, FILES_PER_DIRECTORY), 0


def list_probes(layout: str, chunk_count: int) -> list[tuple[bytes, int]]:
    return [locate_chunk(layout, chunk_count, int(fraction * chunk_count)) for fraction in PROBE_FRACTIONS]


def iterate_files(layout: str, chunk_count: int) -> Iterator[SourceFile]:
    step = chunk_count // LARGE_FILE_COUNT if layout == "large" else 1
    size = step * CHUNK_BYTES if layout == "large" else SMALL_FILE_BYTES
    directory = b""
    yield create_directory(directory)
    for index in range(0, chunk_count, step):
        path, _ = locate_chunk(layout, chunk_count, index)
        if directory != (directory := path.partition(b"/")[0]):
            yield create_directory(directory)
        yield SourceFile(path, stat.S_IFREG | 0o644, size, 1_700_000_000 * 10**9 + index, 0, index, 1)


async def commit_version(
    metadata: MetadataClient, name: str, layout: str, chunk_count: int, is_changed: bool, is_stored: bool
) -> None:
    registration_path = f"/v1/datasets/{name}/publishes/{uuid.uuid4().hex}"
    registration = decode_message(await metadata.send_request("PUT", registration_path), PublishRegistration)
    uploader = Uploader(metadata, registration, 120)
    data = PROBE_BYTE * (CHUNK_BYTES if layout == "large" else SMALL_FILE_BYTES)
    probe = create_chunk_reference(data)
    await uploader.upload_chunks({probe: Chunk(probe, memoryview(data))})
    changed_indexes = range(0, chunk_count, chunk_count // CHANGED_CHUNK_COUNT) if is_changed else ()
    digests = {
        locate_chunk(layout, chunk_count, index): blake3(b"%d" % index).digest() for index in changed_indexes
    }
    digests |= dict.fromkeys(list_probes(layout, chunk_count), probe.digest)
    with open_spool() as database:
        files = SourceFileTable(database, iterate_files(layout, chunk_count))
        manifest = ManifestWriter(database)
        async for piece in iterate_pieces(files.iterate_in_manifest_order()):
            location = (piece.file.path, piece.chunk_index)
            digest = (
                probe.digest if is_stored else digests.get(location) or blake3(b"%b %d" % location).digest()
            )
            manifest.add_piece(piece, digest if piece.size else b"")
        root = manifest.finish_manifest()
        assert is_stored or sum(map(len, manifest.chunks.values())) >= chunk_count - len(PROBE_FRACTIONS)
        pages = (ChunkReference(digest, len(page)) for digest, page in manifest.pages.iterate_items())
        for batch in split_into_batches(pages, BATCH_BYTES):
            await uploader.upload_chunks(
                {page: Chunk(page, memoryview(manifest.pages.find_value(page.digest))) for page in batch}
            )
    epoch, first_number = uploader.placement.epoch, registration.first_number
    request = CommitRequest(
        root, files.size, files.file_count, epoch, registration.collection_epoch, first_number
    )
    await metadata.send_request("POST", f"/v1/datasets/{name}/versions", request, retry_seconds=600)
    await metadata.send_request("DELETE", registration_path)


@click.command()
@click.argument("name")
@click.argument("layout", type=click.Choice(LAYOUTS))
@click.argument("chunk_count", type=int)
@click.option("--changed", is_flag=True, help=f"Change {CHANGED_CHUNK_COUNT} evenly spaced chunks.")
@click.option(
    "--stored", is_flag=True, help="Make every chunk equal to the probe, so that an append can inherit it."
)
def main(name: str, layout: str, chunk_count: int, changed: bool, stored: bool) -> None:
    call_cluster(lambda metadata: commit_version(metadata, name, layout, chunk_count, changed, stored))


if __name__ == "__main__":
    main()
