"""Builds a version's manifest, and the table of its chunks, from pieces that arrive in manifest order."""

import sqlite3
from collections.abc import Iterator
from typing import NamedTuple

from pinch.model.digest import CHUNK_BYTES, ChunkReference
from pinch.model.manifest import (
    CHUNKS_PER_SEGMENT,
    MAX_INLINE_BYTES,
    Entry,
    ManifestBuilder,
    PageReference,
    create_entry_key,
    create_inline_key,
    create_segment_key,
    join_path,
)
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.manifest_merge import Edit, merge_edits
from pinch.tools.publisher.source import Piece
from pinch.tools.publisher.spool import BlobTable, ChunkTable


class ManifestSummary(NamedTuple):
    root: PageReference
    size: int
    file_count: int


class ManifestWriter:
    time_ns = 0  # The mtime of the directories that the last derivation changed.

    def __init__(self, database: sqlite3.Connection, directory: bytes = b"") -> None:
        """`directory` is the path of the source's root in the version."""
        self._directory = directory
        self.chunks = ChunkTable(database)
        self.pages = BlobTable(database, "pages")  # By digest.
        self.pending_chunks: list[ChunkReference] = []  # Not from the source, no pages, and not yet uploaded.
        self._contents = BlobTable(database, "contents")  # The items that follow all entries.
        self._builder = ManifestBuilder(self._add_page)
        self._content = b""  # The chunk digests of the current entry or segment.
        self._root: PageReference | None = None

    def get_version_path(self, source_path: bytes) -> bytes:
        return join_path(self._directory, source_path) if source_path else self._directory

    def is_inherited(self, path: bytes) -> bool:
        """Return whether the base's file at `path` is also in the new version."""
        return False

    def add_piece(self, piece: Piece, content: bytes) -> None:
        """`content` is the piece's digest, or its data if it is inline."""
        file, chunk_index, path = piece.file, piece.chunk_index, self.get_version_path(piece.file.path)
        if file.size > MAX_INLINE_BYTES:
            self.chunks.add_chunk(content, piece.size, file.path, chunk_index)
            self._content += content
        elif file.size:
            self._contents.add_value(create_inline_key(create_entry_key(path)), content)
        is_last = (chunk_index + 1) * CHUNK_BYTES >= file.size
        if file.size > CHUNKS_PER_SEGMENT * CHUNK_BYTES:
            segment_index, index = divmod(chunk_index, CHUNKS_PER_SEGMENT)
            if is_last or index == CHUNKS_PER_SEGMENT - 1:
                self._contents.add_value(create_segment_key(path, segment_index), self._content)
                self._content = b""
        if is_last:
            entry = Entry(file.mode, file.size, file.mtime_ns, file.link_target or self._content)
            self._add_entry(create_entry_key(path), entry)
            self._content = b""

    def finish_manifest(self) -> PageReference:
        if self._root is None:
            for key, item in self._iterate_content_items():
                self._builder.add_item(key, item)
            self._root = self._builder.finish_manifest()
        return self._root

    async def extend_manifest(self, tree: VersionTree, items: list[Edit]) -> PageReference:
        """Return the root of `tree` with `items`, whose keys are sorted."""
        builder = ManifestBuilder(self._add_page)
        await merge_edits(tree, iter(items), builder)
        return builder.finish_manifest()

    async def load_chunk(self, reference: ChunkReference) -> bytes:
        """Return one of `chunks` that has no path in the source."""
        return self.pages.find_value(reference.digest) or b""

    def _add_entry(self, key: bytes, entry: Entry) -> None:
        self._builder.add_item(key, entry)

    def _iterate_content_items(self) -> Iterator[tuple[bytes, Entry]]:
        return ((key, Entry(0, 0, 0, content)) for key, content in self._contents.iterate_items())

    def _add_page(self, reference: ChunkReference, data: bytes) -> None:
        self.pages.add_value(reference.digest, data)
        self.chunks.add_chunk(reference.digest, reference.size)
