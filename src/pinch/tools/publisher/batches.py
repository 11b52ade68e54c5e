"""Reads, hashes and uploads the source in batches."""

from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

from pinch.common.transport.client import MetadataClient
from pinch.model.digest import CHUNK_BYTES, ChunkReference, count_chunks, create_chunk_reference
from pinch.model.messages import Chunk, PublishRegistration
from pinch.tools.publisher.references import may_name_own_path
from pinch.tools.publisher.source import (
    Piece,
    PieceReader,
    SourceFile,
    Tracking,
    create_piece,
    create_source_error,
    refuse_credentials,
    refuse_placeholder,
)
from pinch.tools.publisher.threads import call_in_daemon_thread
from pinch.tools.publisher.uploader import Uploader

BATCH_BYTES = 8 * CHUNK_BYTES
BATCH_PIECE_COUNT = 2048


class SizedPiece(Protocol):
    @property
    def size(self) -> int: ...


P = TypeVar("P", bound=SizedPiece)


class BatchResult(NamedTuple):
    contents: list[bytes]  # For each piece, its digest, or its data if it is inline.
    uploaded_bytes: int
    untracked_indexes: list[int]  # The pieces that can change without a change of ctime.
    new_digests: dict[int, bytes]  # By index, for the digest cache.
    read_bytes: int
    suspect_indexes: list[int]  # The pieces whose files may refer to one of Pinch's own paths.


async def create_batches(
    pieces: AsyncIterable[P], max_piece_count: int | None = None
) -> AsyncIterator[list[P]]:
    batch: list[P] = []
    size = 0
    async for piece in pieces:
        batch.append(piece)
        size += piece.size
        if size >= BATCH_BYTES or len(batch) == (max_piece_count or BATCH_PIECE_COUNT):
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


async def iterate_pieces(files: Iterable[SourceFile]) -> AsyncIterator[Piece]:
    for file in files:
        for index in range(count_chunks(file.size) or 1):
            yield create_piece(file, index)


def create_batch_uploader(
    root: bytes,
    read_pieces: PieceReader,
    has_path: Callable[[bytes], bool],
    registration: PublishRegistration | None,
    timeout_seconds: float,
    metadata: MetadataClient,
) -> Callable[[list[Piece]], Awaitable[BatchResult]]:
    """Without a registration, the batches are only read, checked and hashed."""
    uploader = Uploader(metadata, registration, timeout_seconds) if registration else None
    return partial(_upload_batch, uploader, root, read_pieces, has_path)


async def _upload_batch(
    uploader: Uploader | None,
    root: bytes,
    read_pieces: PieceReader,
    has_path: Callable[[bytes], bool],
    batch: list[Piece],
) -> BatchResult:
    """A piece whose content is known is read only if an owner has no valid replica."""
    contents = [piece.content for piece in batch]
    known_chunks = {
        index: ChunkReference(piece.content, piece.size)
        for index, piece in enumerate(batch)
        if piece.content and not piece.is_inline
    }
    missing = await uploader.find_missing_chunks(set(known_chunks.values())) if uploader else set()
    indexes = [
        index
        for index, piece in enumerate(batch)
        if piece.size and (not piece.content or known_chunks.get(index) in missing)
    ]
    chunks, new_digests, untracked_indexes = {}, {}, []
    suspect_indexes = []

    def read_contents() -> list[tuple[bytes, Tracking]]:
        pieces = [batch[index] for index in indexes]
        results = list(read_pieces(pieces))
        for index, piece, (data, _) in zip(indexes, pieces, results, strict=True):
            refuse_placeholder(root, piece.file, data, has_path)
            if may_name_own_path(piece, data):
                suspect_indexes.append(index)
        return results

    for index, (data, tracking) in zip(indexes, await call_in_daemon_thread(read_contents), strict=True):
        piece, reference = batch[index], create_chunk_reference(data)
        if tracking == Tracking.NONE:
            untracked_indexes.append(index)
        # Whether a .dvc file or a reference is refused depends on other files, so each publish reads it.
        elif tracking == Tracking.PERSISTENT and not (
            piece.file.path.endswith(b".dvc") or index in suspect_indexes
        ):
            new_digests[index] = reference.digest
        refuse_credentials(root, piece.file, data)
        if piece.is_inline:
            contents[index] = data
        else:
            chunks[reference] = Chunk(reference, memoryview(data))
            contents[index] = reference.digest
    read_bytes = sum(batch[index].size for index in indexes)
    uploaded_bytes = await uploader.upload_chunks(chunks) if uploader else 0
    return BatchResult(contents, uploaded_bytes, untracked_indexes, new_digests, read_bytes, suspect_indexes)


def create_batch_verifier(
    root: bytes, read_pieces: PieceReader, metadata: MetadataClient
) -> Callable[[list[Piece]], Awaitable[None]]:
    return partial(_verify_batch, root, read_pieces)


async def _verify_batch(root: bytes, read_pieces: PieceReader, batch: list[Piece]) -> None:
    results = await call_in_daemon_thread(lambda: list(read_pieces(batch)))
    for piece, (data, _) in zip(batch, results, strict=True):
        if piece.content != (data if piece.is_inline else create_chunk_reference(data).digest):
            raise create_source_error(root, piece.file.path, "it changed during the publish")
