"""The chunks that manifests reference, for garbage collection and audits."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Container, Iterable, Iterator, Mapping

import numpy as np
from numpy.typing import NDArray

from pinch.common.errors import FormatError
from pinch.common.transport.tasks import run_for_each
from pinch.model.digest import DIGEST_BYTES, DIGEST_PREFIX_BYTES, ChunkReference
from pinch.model.manifest import MAX_INLINE_BYTES, SEGMENT_PREFIX, Page, decode_page
from pinch.server.storage.client import split_into_batches

PAGE_CONCURRENCY = 4
PAGE_BATCH_BYTES = 1 << 20

PageLoader = Callable[[list[ChunkReference]], Awaitable[Mapping[ChunkReference, bytes]]]
Prefixes = NDArray[np.uint64]  # The first bytes of digests, as integers in the digests' order.


async def walk_pages(
    load_pages: PageLoader,
    roots: Iterable[ChunkReference],
    visit_page: Callable[[ChunkReference, Page], None],
    excluded: Container[ChunkReference] = (),
    max_level_count: float = math.inf,
) -> set[ChunkReference]:
    """Visit each page at or below `roots` once, without the subtrees in `excluded`. Return the pages."""
    visited: set[ChunkReference] = set()
    children = set(roots)
    level_count = 0

    async def visit_batch(batch: list[ChunkReference]) -> None:
        for reference, data in (await load_pages(batch)).items():
            page = decode_page(data)
            children.update(child.chunk for child in page.children)
            visit_page(reference, page)
            await asyncio.sleep(0)  # Decoding a whole batch would delay a replica's admissions.

    while level := {child for child in children if child not in visited and child not in excluded}:
        if (level_count := level_count + 1) > max_level_count:
            raise FormatError(f"the manifest has more than {max_level_count} levels")
        visited |= level
        children.clear()
        await run_for_each(visit_batch, split_into_batches(level, PAGE_BATCH_BYTES), PAGE_CONCURRENCY)
    return visited


def iterate_chunk_items(page: Page) -> Iterator[tuple[bytes, bytes]]:
    """Yield the key and the concatenated digests of each of a leaf's items that references chunks."""
    for key, entry in zip(page.keys, page.entries, strict=False):
        if entry.size > MAX_INLINE_BYTES or key.startswith(SEGMENT_PREFIX):
            if len(entry.content) % DIGEST_BYTES:
                raise FormatError(f"the manifest item {key!r} has a partial digest")
            yield key, entry.content


def get_prefixes(digests: Iterable[bytes]) -> Prefixes:
    """Each item may be several concatenated digests."""
    return decode_prefixes(b"".join(digests), DIGEST_BYTES)


def decode_prefixes(data: bytes, stride_bytes: int = DIGEST_PREFIX_BYTES) -> Prefixes:
    return np.frombuffer(data, ">u8")[:: stride_bytes // DIGEST_PREFIX_BYTES].astype(np.uint64)


def merge_prefixes(arrays: Iterable[Prefixes]) -> Prefixes:
    """Return the sorted union, with less memory than np.unique."""
    merged: Prefixes = np.concatenate(list(arrays))
    merged.sort()
    is_distinct = np.ones(len(merged), bool)
    is_distinct[1:] = merged[1:] != merged[:-1]
    return merged[is_distinct]
