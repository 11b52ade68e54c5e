"""Builds a version's manifest, and the table of its chunks, from pieces that arrive in manifest order."""

import sqlite3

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
)
from pinch.tools.publisher.batches import Piece
from pinch.tools.publisher.spool import BlobTable, ChunkTable


class ManifestWriter:
    def __init__(self, database: sqlite3.Connection) -> None:
        self.chunks = ChunkTable(database)
        self.pages = BlobTable(database, "pages")  # By digest.
        self._contents = BlobTable(database, "contents")  # The items that follow all entries.
        self._builder = ManifestBuilder(self._add_page)
        self._content = b""  # Of the current entry or segment.

    def add_piece(self, piece: Piece, content: bytes) -> None:
        """`content` is the piece's digest, or its data if it is inline."""
        file, chunk_index = piece.file, piece.chunk_index
        if file.size > MAX_INLINE_BYTES:
            self.chunks.add_chunk(content, piece.size, file.path, chunk_index)
            self._content += content
        elif file.size:
            self._contents.add_value(create_inline_key(create_entry_key(file.path)), content)
        is_last = (chunk_index + 1) * CHUNK_BYTES >= file.size
        if file.size > CHUNKS_PER_SEGMENT * CHUNK_BYTES:
            segment_index, index = divmod(chunk_index, CHUNKS_PER_SEGMENT)
            if is_last or index == CHUNKS_PER_SEGMENT - 1:
                self._contents.add_value(create_segment_key(file.path, segment_index), self._content)
                self._content = b""
        if is_last:
            entry = Entry(file.mode, file.size, file.mtime_ns, file.link_target or self._content)
            self._builder.add_item(create_entry_key(file.path), entry)
            self._content = b""

    def finish_manifest(self) -> PageReference:
        for key, content in self._contents.iterate_items():
            self._builder.add_item(key, Entry(0, 0, 0, content))
        return self._builder.finish_manifest()

    def _add_page(self, reference: ChunkReference, data: bytes) -> None:
        self.pages.add_value(reference.digest, data)
        self.chunks.add_chunk(reference.digest, reference.size)
