"""Moves a source's chunks and its manifest's pages to the storage nodes."""

from collections.abc import AsyncIterator, Callable, Iterable
from functools import partial
from itertools import islice

import msgspec

from pinch.common.errors import ChunkUnavailableError
from pinch.common.system.resources import get_memory_limit
from pinch.common.transport.tasks import run_for_each
from pinch.model.digest import ChunkReference, create_chunk_reference
from pinch.model.manifest import create_entry_key, create_inline_key
from pinch.model.messages import MAX_BATCH_BYTES, Chunk, PublishRegistration
from pinch.server.storage.client import split_into_batches
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.iteration import chain_items
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.batches import (
    BatchResult,
    create_batch_uploader,
    create_batch_verifier,
    create_batches,
    iterate_pieces,
)
from pinch.tools.publisher.digest_cache import DigestCache
from pinch.tools.publisher.manifest_writer import ManifestWriter
from pinch.tools.publisher.references import check_own_paths
from pinch.tools.publisher.source import (
    Piece,
    PublishSource,
    SourceFile,
    create_source_error,
    verify_tree,
)
from pinch.tools.publisher.spool import BlobTable, PieceTable, SourceFileTable
from pinch.tools.publisher.threads import call_in_daemon_thread
from pinch.tools.publisher.uploader import Uploader

SCAN_BATCH_SIZE = 4096

ProgressCallback = Callable[[str, int, int], None]
"""Receives the current step's name, the bytes processed and the total bytes."""


class SourceTransfer:
    def __init__(
        self,
        pool: BatchProcessPool,
        registration: PublishRegistration,
        source: PublishSource,
        files: SourceFileTable,
        untracked_pieces: PieceTable,
        cache: DigestCache,
        manifest: ManifestWriter,
        timeout_seconds: float,
        report_progress: ProgressCallback,
    ) -> None:
        self.uploader = Uploader(pool.metadata, registration, timeout_seconds)
        self.uploaded_bytes = self.read_bytes = 0
        self._pool = pool
        self._registration = registration
        self._source = source
        self._root = source.root
        self._files = files
        self._untracked_pieces = untracked_pieces
        self._cache = cache
        self._manifest = manifest
        self._timeout_seconds = timeout_seconds
        self._report_progress = report_progress
        self._previous_tree: VersionTree | None = None
        self._suspect_paths: dict[bytes, None] = {}  # An ordered set.

    async def upload_source(self, previous_tree: VersionTree | None, defers_chunks: bool = False) -> None:
        """Add every piece to the manifest, and store its chunk unless defers_chunks."""
        self._previous_tree = previous_tree
        if self._source.get_position:
            await self._upload_in_source_order(self._source.get_position)
            return
        batches = create_batches(
            iterate_pieces(self._files.iterate_in_manifest_order()), self._source.batch_piece_count
        )
        known_batches = (await self._add_known_contents(batch) async for batch in batches)
        await self._upload_batches(known_batches, self._files.size, self._add_piece, defers_chunks)

    def _add_piece(self, piece: Piece, content: bytes) -> None:
        if (mode := self._source.get_version_mode(piece.file)) != piece.file.mode:
            piece = msgspec.structs.replace(piece, file=msgspec.structs.replace(piece.file, mode=mode))
        self._manifest.add_piece(piece, content)

    async def _upload_in_source_order(self, get_position: Callable[[SourceFile], int]) -> None:
        """The manifest needs its own order, so the contents wait in a table."""
        contents = BlobTable(self._files.database, "source_contents")
        files = {get_position(file): file for file in self._files.iterate_in_scan_order() if file.size}

        def create_key(piece: Piece) -> bytes:
            return b"%d %d" % (get_position(piece.file), piece.chunk_index)

        await self._upload_batches(
            create_batches(iterate_pieces(map(files.__getitem__, sorted(files)))),
            sum(file.size for file in files.values()),
            lambda piece, content: contents.add_value(create_key(piece), content),
        )
        async for piece in iterate_pieces(self._files.iterate_in_manifest_order()):
            self._manifest.add_piece(piece, contents.find_value(create_key(piece)) or b"")

    async def _add_known_contents(self, batch: list[Piece]) -> list[Piece]:
        """Fill in cached digests. An inline file's data comes from _previous_tree, if its digest matches."""
        contents = self._cache.find_digests(batch)
        inline_digests = {index: contents.pop(index) for index in list(contents) if batch[index].is_inline}
        indexes = {
            create_inline_key(
                create_entry_key(self._manifest.get_version_path(batch[index].file.path))
            ): index
            for index in inline_digests
        }
        if self._previous_tree:
            try:
                for key, item in (await self._previous_tree.find_items(indexes)).items():
                    if create_chunk_reference(item.content).digest == inline_digests[indexes[key]]:
                        contents[indexes[key]] = item.content
            except ChunkUnavailableError:
                self._previous_tree = None
        for index, content in contents.items():
            batch[index] = msgspec.structs.replace(batch[index], content=content)
        return batch

    async def _upload_batches(
        self,
        batches: AsyncIterator[list[Piece]],
        total_bytes: int,
        record_content: Callable[[Piece, bytes], None],
        defers_chunks: bool = False,
    ) -> None:
        done_bytes = 0

        def record_result(batch: list[Piece], result: BatchResult) -> None:
            nonlocal done_bytes
            for piece, content in zip(batch, result.contents, strict=True):
                record_content(piece, content)
                done_bytes += piece.size
            for index in result.untracked_indexes:
                self._untracked_pieces.add_piece(
                    msgspec.structs.replace(batch[index], content=result.contents[index])
                )
            self._suspect_paths |= {batch[index].file.path: None for index in result.suspect_indexes}
            self._cache.add_digests((batch[index], digest) for index, digest in result.new_digests.items())
            self.uploaded_bytes += result.uploaded_bytes
            self.read_bytes += result.read_bytes
            self._report_progress("uploading", done_bytes, total_bytes)

        self._report_progress("uploading", 0, total_bytes)
        create_handler = partial(
            create_batch_uploader,
            self._root,
            self._source.read_pieces,
            self._source.has_path,
            None if defers_chunks else self._registration,
            self._timeout_seconds,
        )
        await self._pool.run_batches(create_handler, batches, record_result)

    async def check_references(self, dataset_name: str) -> None:
        """Call it after `upload_source`."""
        files, manifest = self._files, self._manifest

        def has_file(path: bytes) -> bool:
            return files.has_file(path) or manifest.is_inherited(manifest.get_version_path(path))

        suspects = map(files.get_file, self._suspect_paths)
        await call_in_daemon_thread(
            partial(
                check_own_paths, self._source, suspects, dataset_name, manifest.get_version_path, has_file
            )
        )

    async def verify_source(self) -> None:
        await self._verify_untracked_pieces()
        earlier_scan, later_scan = self._files.iterate_in_scan_order(), self._source.scan_files()
        while True:
            files = await call_in_daemon_thread(lambda: list(islice(later_scan, SCAN_BATCH_SIZE)))
            verify_tree(self._root, islice(earlier_scan, SCAN_BATCH_SIZE), files)
            if len(files) < SCAN_BATCH_SIZE:
                return

    async def _verify_untracked_pieces(self) -> None:
        """If two passes read equal contents, the source had those contents between the passes."""
        done_bytes = 0

        def record_result(batch: list[Piece], result: None) -> None:
            nonlocal done_bytes
            done_bytes += sum(piece.size for piece in batch)
            self._report_progress("verifying the source", done_bytes, self._untracked_pieces.size)

        batches = create_batches(chain_items(self._untracked_pieces.iterate_pieces()))
        await self._pool.run_batches(
            partial(create_batch_verifier, self._root, self._source.read_pieces), batches, record_result
        )

    async def upload_pages(self, references: Iterable[ChunkReference]) -> None:
        """In digest order, a batch has few owners."""

        async def upload_batch(batch: list[ChunkReference]) -> None:
            pages = {item: Chunk(item, memoryview(await self._manifest.load_chunk(item))) for item in batch}
            uploaded_bytes = await self.uploader.upload_chunks(pages)
            self.uploaded_bytes += uploaded_bytes

        # The concurrent batches and their copies for the nodes take about 20 times that.
        batch_bytes = min(MAX_BATCH_BYTES, get_memory_limit() // 256)
        await run_for_each(upload_batch, split_into_batches(references, batch_bytes), 4)

    async def upload_missing_chunks(self, missing: set[ChunkReference]) -> None:
        pages = []
        digests: dict[Piece, bytes] = {}
        for reference in sorted(missing, key=lambda reference: reference.digest):
            path, chunk_index = self._manifest.chunks.get_location(reference)
            if path is None:
                pages.append(reference)
            else:
                digests[Piece(self._files.get_file(path), chunk_index, reference.size)] = reference.digest

        def check_digest(piece: Piece, digest: bytes) -> None:
            if digest != digests[piece]:
                raise create_source_error(self._root, piece.file.path, "it changed during the publish")

        await self.upload_pages(pages)
        pieces = list(digests)
        if get_position := self._source.get_position:
            pieces.sort(key=lambda piece: (get_position(piece.file), piece.chunk_index))
        await self._upload_batches(
            create_batches(chain_items(pieces)), sum(piece.size for piece in pieces), check_digest
        )
