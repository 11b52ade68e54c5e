"""The simulator's input: a sequence of reads, and a manifest of the files that they name."""

import stat
from typing import NamedTuple

from pinch.model.digest import DIGEST_BYTES, ChunkReference, count_chunks
from pinch.model.manifest import MAX_INLINE_BYTES, Entry, Manifest, Page, build_manifest, decode_page


class Read(NamedTuple):
    path: bytes
    offset: int
    length: int
    gap_seconds: float  # Compute time before the read.
    stream: int = 0


def create_manifest(file_sizes: dict[bytes, int]) -> Manifest:
    """Return a manifest with these files, whose content is a placeholder."""
    entries = {b"": Entry(stat.S_IFDIR | 0o755, 0, 0)}
    for path, size in file_sizes.items():
        content_bytes = size if size <= MAX_INLINE_BYTES else count_chunks(size) * DIGEST_BYTES
        entries[path] = Entry(stat.S_IFREG | 0o644, size, 0, bytes(content_bytes))
        while path := path.rpartition(b"/")[0]:
            entries[path] = entries[b""]
    pages: dict[ChunkReference, Page] = {}
    root = build_manifest(entries.items(), lambda chunk, data: pages.update({chunk: decode_page(data)}))
    return Manifest(root, pages.__getitem__)


def split_reads(reads: list[Read], max_bytes: int) -> list[Read]:
    """Cut reads into consecutive pieces, as the kernel does for the mount."""
    return [
        read._replace(
            offset=read.offset + start,
            length=min(max_bytes, read.length - start),
            gap_seconds=0 if start else read.gap_seconds,
        )
        for read in reads
        for start in range(0, read.length, max_bytes)
    ]
