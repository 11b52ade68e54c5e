"""Chunk and block geometry, and the digests that authenticate them."""

from typing import Annotated

import msgspec
from blake3 import blake3

BLOCK_SHIFT = 16
BLOCK_BYTES = 1 << BLOCK_SHIFT
BLOCKS_PER_CHUNK = 64
CHUNK_BYTES = BLOCK_BYTES * BLOCKS_PER_CHUNK
DIGEST_BYTES = 32
DIGEST_PREFIX_BYTES = 8  # Stands for a digest in large sets.
CHUNK_DIGEST_CONTEXT = "pinch chunk digest, format 1"

Buffer = bytes | bytearray | memoryview
Digest = Annotated[bytes, msgspec.Meta(min_length=DIGEST_BYTES, max_length=DIGEST_BYTES)]


class ChunkReference(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a reader needs to request and verify a chunk."""

    digest: Digest
    size: Annotated[int, msgspec.Meta(ge=1, le=CHUNK_BYTES)]


def count_blocks(size: int) -> int:
    return -(-size // BLOCK_BYTES)


def count_chunks(size: int) -> int:
    return -(-size // CHUNK_BYTES)


def hash_block(block: Buffer) -> bytes:
    return blake3(block).digest()


def hash_blocks(chunk: Buffer) -> bytes:
    """Return the chunk's block table: the concatenated digests of its blocks."""
    view = memoryview(chunk)
    return b"".join(
        hash_block(view[start : start + BLOCK_BYTES]) for start in range(0, len(view), BLOCK_BYTES)
    )


def hash_block_table(size: int, block_table: Buffer) -> bytes:
    """Return the digest of the chunk that has this size and block table."""
    return blake3(size.to_bytes(8, "little") + block_table, derive_key_context=CHUNK_DIGEST_CONTEXT).digest()


def create_chunk_reference(chunk: Buffer) -> ChunkReference:
    return ChunkReference(hash_block_table(len(chunk), hash_blocks(chunk)), len(chunk))
