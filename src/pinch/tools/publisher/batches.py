"""Reads, hashes and uploads the source in batches."""

from collections.abc import AsyncIterable, AsyncIterator, Awaitable, Callable, Iterable
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

import msgspec

from pinch.common.transport.client import MetadataClient
from pinch.model.digest import CHUNK_BYTES, count_chunks, create_chunk_reference
from pinch.model.manifest import MAX_INLINE_BYTES
from pinch.model.messages import Chunk, PublishRegistration
from pinch.tools.publisher.source import (
    SourceFile,
    create_source_error,
    read_chunk,
    refuse_credentials,
    refuse_placeholder,
)
from pinch.tools.publisher.uploader import Uploader

BATCH_BYTES = 8 * CHUNK_BYTES
BATCH_PIECE_COUNT = 2048


class SizedPiece(Protocol):
    @property
    def size(self) -> int: ...


P = TypeVar("P", bound=SizedPiece)


class Piece(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One chunk of a file, or the whole of an inline file, an empty file, a directory or a symlink."""

    file: SourceFile
    chunk_index: int
    size: int


class HashedPiece(Piece, frozen=True):
    content: bytes  # The digest, or the data if the piece is inline.


class BatchResult(NamedTuple):
    contents: list[bytes]  # For each piece, its digest, or its data if it is inline.
    uploaded_bytes: int
    untracked_indexes: list[int]  # The pieces that can change without a change of ctime.


async def create_batches(pieces: AsyncIterable[P]) -> AsyncIterator[list[P]]:
    batch: list[P] = []
    size = 0
    async for piece in pieces:
        batch.append(piece)
        size += piece.size
        if size >= BATCH_BYTES or len(batch) == BATCH_PIECE_COUNT:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


async def iterate_pieces(files: Iterable[SourceFile]) -> AsyncIterator[Piece]:
    for file in files:
        for index in range(count_chunks(file.size) or 1):
            yield Piece(file, index, min(CHUNK_BYTES, file.size - index * CHUNK_BYTES))


def create_batch_uploader(
    root: bytes, registration: PublishRegistration, timeout_seconds: float, metadata: MetadataClient
) -> Callable[[list[Piece]], Awaitable[BatchResult]]:
    return partial(_upload_batch, Uploader(metadata, registration, timeout_seconds), root)


async def _upload_batch(uploader: Uploader, root: bytes, batch: list[Piece]) -> BatchResult:
    contents = []
    chunks = {}
    untracked_indexes = []
    for index, piece in enumerate(batch):
        data, is_tracked = read_chunk(root, piece.file, piece.chunk_index) if piece.size else (b"", True)
        if not is_tracked:
            untracked_indexes.append(index)
        refuse_placeholder(root, piece.file, data)
        if piece.file.size <= MAX_INLINE_BYTES:
            refuse_credentials(root, piece.file, data)
            contents.append(data)
        else:
            reference = create_chunk_reference(data)
            chunks[reference] = Chunk(reference, memoryview(data))
            contents.append(reference.digest)
    return BatchResult(contents, await uploader.upload_chunks(chunks), untracked_indexes)


def create_batch_verifier(
    root: bytes, metadata: MetadataClient
) -> Callable[[list[HashedPiece]], Awaitable[None]]:
    return partial(_verify_batch, root)


async def _verify_batch(root: bytes, batch: list[HashedPiece]) -> None:
    for piece in batch:
        data, _ = read_chunk(root, piece.file, piece.chunk_index)
        content = data if piece.file.size <= MAX_INLINE_BYTES else create_chunk_reference(data).digest
        if content != piece.content:
            raise create_source_error(root, piece.file.path, "it changed during the publish")
