"""The publish order. journal/publishing.md has the safety argument.

1. Register, which fences off garbage collection.
2. Store every chunk, manifest pages included, on both of its owners.
3. Confirm that both owners still hold every chunk, in one epoch.
4. Compare the manifest with the latest version's.
5. Commit. The replica first copies the manifest to a majority, then compares the epoch, the registration and
   the latest version's number.
"""

import os
import socket
import uuid
from collections.abc import AsyncIterable, Callable, Collection, Iterable
from functools import partial
from pathlib import Path
from typing import NamedTuple

import msgspec

from pinch.common.config import ClientConfig
from pinch.common.errors import ChunkUnavailableError, NotFoundError
from pinch.common.transport.client import decode_message
from pinch.common.transport.status import ConflictError, StaleEpochError
from pinch.common.transport.tasks import capture_error, run_for_each
from pinch.model.digest import ChunkReference
from pinch.model.manifest import PageReference
from pinch.model.messages import Chunk, CommitRequest, CommitResult, PublishRegistration
from pinch.model.protocol import Admission, Version
from pinch.server.storage.client import split_into_batches
from pinch.tools.cluster.administration import call_cluster, parse_dataset_name
from pinch.tools.datasets.fetcher import ChunkFetcher, Registration
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.iteration import chain_items
from pinch.tools.process_pool import ProcessPool, get_default_process_count
from pinch.tools.publisher.batches import (
    BatchResult,
    HashedPiece,
    Piece,
    create_batch_uploader,
    create_batch_verifier,
    create_batches,
    iterate_pieces,
)
from pinch.tools.publisher.changes import ChangeSummary, check_file_count, summarize_changes
from pinch.tools.publisher.manifest_writer import ManifestWriter
from pinch.tools.publisher.source import (
    PlaceholderError,
    create_source_error,
    list_placeholders,
    verify_tree,
    wait_for_timestamp_tick,
)
from pinch.tools.publisher.source_filter import SourceFilter
from pinch.tools.publisher.spool import FileTable, PieceTable, open_spool
from pinch.tools.publisher.uploader import Confirmation, Uploader

DEFAULT_TIMEOUT_SECONDS = 120.0
COMMIT_TIMEOUT_SECONDS_PER_PAGE = 0.01

ProgressCallback = Callable[[str, int, int], None]
"""Receives the current step's name, the bytes processed and the total bytes."""


class PublishResult(NamedTuple):
    version: Version
    is_new: bool  # False if the tree equals the latest version, or the result of an interrupted attempt.
    uploaded_bytes: int
    previous_version: Version | None
    changes: ChangeSummary | None  # None if the previous version's manifest is unavailable.
    source_filter: SourceFilter


def publish_directory(
    config: ClientConfig,
    source_directory: Path,
    dataset_name: str,
    *,
    exclude_patterns: Collection[str] = (),
    includes_git: bool = False,
    allows_removal: bool = False,
    allows_hard_links: bool = False,
    process_count: int | None = None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    report_progress: ProgressCallback = lambda step, done_bytes, total_bytes: None,
    report_unused_patterns: Callable[[list[str]], None] = lambda patterns: None,
    check_commit: Callable[[], None] = lambda: None,
    acknowledge: Callable[[PublishResult], None] = lambda result: None,
) -> PublishResult:
    """Publish the tree and return once the version is saved.

    `check_commit` is called just before the commit, and may raise.
    `acknowledge` is called while the publish is still registered: until then, a retry finds its version.
    A large tree is uploaded by spawned processes, so the main module must be safe to import.
    """
    parse_dataset_name(dataset_name)
    root = os.fsencode(source_directory.absolute())
    source_filter = SourceFilter(root, exclude_patterns, includes_git)
    with open_spool() as database:
        report_progress("scanning", 0, 0)
        files = FileTable(database, source_filter.scan_source())
        report_unused_patterns(source_filter.exclusions.check_unused_patterns(os.fsdecode(root)))
        if not allows_hard_links:
            source_filter.excluded_files.refuse_hard_links(files.iterate_in_scan_order())
        wait_for_timestamp_tick(files.latest_ctime_ns)
        try:
            return call_cluster(
                lambda metadata: _Publish(
                    ProcessPool(config, metadata, process_count or get_default_process_count()),
                    root,
                    files,
                    PieceTable(database),
                    ManifestWriter(database),
                    dataset_name,
                    allows_removal,
                    timeout_seconds,
                    report_progress,
                ).run(source_filter, check_commit, acknowledge),
                config,
            )
        except PlaceholderError as error:
            messages = list_placeholders(root, files.iterate_in_scan_order())
            raise PlaceholderError("\n".join(messages) or str(error)) from None


class _Publish:
    def __init__(
        self,
        pool: ProcessPool,
        root: bytes,
        files: FileTable,
        untracked_pieces: PieceTable,
        manifest: ManifestWriter,
        dataset_name: str,
        allows_removal: bool,
        timeout_seconds: float,
        report_progress: ProgressCallback,
    ) -> None:
        self._pool = pool
        self._metadata = pool.metadata
        self._root = root
        self._files = files
        self._untracked_pieces = untracked_pieces
        self._manifest = manifest
        self._dataset_path = f"/v1/datasets/{dataset_name}"
        self._allows_removal = allows_removal
        self._timeout_seconds = timeout_seconds
        self._report_progress = report_progress
        # The same command has the same ID, so a rerun finds the registration of a killed attempt.
        publish_id = uuid.uuid5(uuid.NAMESPACE_URL, f"{socket.gethostname()}{os.path.realpath(root)!r}")
        self._registration_path = f"{self._dataset_path}/publishes/{publish_id.hex}"
        self._uploaded_bytes = 0
        self._may_be_committed = False
        self._previous_version: Version | None = None
        self._changes: ChangeSummary | None = None

    async def run(
        self,
        source_filter: SourceFilter,
        check_commit: Callable[[], None],
        acknowledge: Callable[[PublishResult], None],
    ) -> PublishResult:
        await self._register_publish()
        self._upload_epoch = self._registration.placement.epoch
        try:
            versions = await self._fetch_versions()
            # A later version may be the result of an interrupted attempt.
            if (
                versions
                and versions[-1].number < self._registration.first_number
                and not self._allows_removal
            ):
                check_file_count(versions[-1], self._files.file_count)
            pieces = iterate_pieces(self._files.iterate_in_manifest_order())
            await self._upload_pieces(pieces, self._files.size, self._manifest.add_piece)
            self._report_progress("saving the manifest", 0, 0)
            root = self._manifest.finish_manifest()
            pages = self._manifest.pages.iterate_items()
            await self._upload_pages(ChunkReference(digest, len(data)) for digest, data in pages)
            await self._verify_untracked_pieces()
            verify_tree(self._root, self._files.iterate_in_scan_order(), source_filter.scan_source())
            check_commit()
            result = await self._commit_version(root)
        except BaseException:
            if not self._may_be_committed:
                await self._end_publish()
            raise
        published = PublishResult(
            result.version,
            result.is_new,
            self._uploaded_bytes,
            self._previous_version,
            self._changes,
            source_filter,
        )
        acknowledge(published)
        await self._end_publish()
        return published

    async def _register_publish(self) -> None:
        body = await self._metadata.send_request(
            "PUT", self._registration_path, retry_seconds=self._timeout_seconds, waits_for_start=True
        )
        self._registration = decode_message(body, PublishRegistration)
        self._uploader = Uploader(self._metadata, self._registration, self._timeout_seconds)
        self._confirmations: set[Confirmation] = set()

    async def _end_publish(self) -> None:
        await capture_error(self._metadata.send_request("DELETE", self._registration_path, retry_seconds=10))

    async def _fetch_versions(self) -> list[Version]:
        try:
            body = await self._metadata.send_request(
                "GET", f"{self._dataset_path}/versions", retry_seconds=self._timeout_seconds
            )
        except NotFoundError:
            return []
        return sorted(decode_message(body, list[Version]), key=lambda version: version.number)

    async def _compare_with_latest(self, root: PageReference) -> Version | None:
        """Set _previous_version and _changes. Return the version that this tree already is, if any."""
        versions = await self._fetch_versions()
        self._previous_version = latest = versions[-1] if versions else None
        if latest is None:
            self._changes = ChangeSummary(self._files.file_count, self._files.size)
            return None
        self._changes = ChangeSummary()
        for version in reversed(versions):
            if version.number >= self._registration.first_number and version.root == root:
                self._previous_version = version
                return version
        admission = Admission(
            latest, self._registration.capability, self._uploader.placement.cluster_map, b"", []
        )
        fetcher = ChunkFetcher(self._metadata, Registration(admission, "", self._timeout_seconds))
        old_tree, new_tree = (
            VersionTree(fetcher, version, self._manifest.pages.find_value)
            for version in (latest, msgspec.structs.replace(latest, root=root))
        )
        try:
            self._changes = await summarize_changes(old_tree, new_tree, self._allows_removal)
        except ChunkUnavailableError as error:
            if not self._allows_removal:
                raise ChunkUnavailableError(
                    f"{error}; pass --allow-removal to publish without comparing with {latest.label}"
                ) from None
            self._changes = None
        return latest if self._changes == ChangeSummary() else None

    async def _upload_pieces(
        self, pieces: AsyncIterable[Piece], total_bytes: int, record_content: Callable[[Piece, bytes], None]
    ) -> None:
        done_bytes = 0

        def record_result(batch: list[Piece], result: BatchResult) -> None:
            nonlocal done_bytes
            for piece, content in zip(batch, result.contents, strict=True):
                record_content(piece, content)
                done_bytes += piece.size
            for index in result.untracked_indexes:
                piece = batch[index]
                self._untracked_pieces.add_piece(
                    HashedPiece(piece.file, piece.chunk_index, piece.size, result.contents[index])
                )
            self._uploaded_bytes += result.uploaded_bytes
            self._report_progress("uploading", done_bytes, total_bytes)

        self._report_progress("uploading", 0, total_bytes)
        create_handler = partial(create_batch_uploader, self._root, self._registration, self._timeout_seconds)
        await self._pool.run_batches(create_handler, create_batches(pieces), record_result)

    async def _verify_untracked_pieces(self) -> None:
        """If two passes read equal contents, the source had those contents between the passes."""
        done_bytes = 0

        def record_result(batch: list[HashedPiece], result: None) -> None:
            nonlocal done_bytes
            done_bytes += sum(piece.size for piece in batch)
            self._report_progress("verifying the source", done_bytes, self._untracked_pieces.size)

        batches = create_batches(chain_items(self._untracked_pieces.iterate_pieces()))
        await self._pool.run_batches(partial(create_batch_verifier, self._root), batches, record_result)

    async def _upload_pages(self, references: Iterable[ChunkReference]) -> None:
        """In digest order, a batch has few owners."""

        async def upload_batch(batch: list[ChunkReference]) -> None:
            find_page = self._manifest.pages.find_value
            pages = {item: Chunk(item, memoryview(find_page(item.digest) or b"")) for item in batch}
            uploaded_bytes = await self._uploader.upload_chunks(pages)
            self._uploaded_bytes += uploaded_bytes

        await run_for_each(upload_batch, split_into_batches(references), 4)

    async def _upload_missing_chunks(self, missing: set[ChunkReference]) -> None:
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

        await self._upload_pages(pages)
        await self._upload_pieces(chain_items(digests), sum(piece.size for piece in digests), check_digest)

    async def _commit_version(self, root: PageReference) -> CommitResult:
        size, file_count = self._files.size, self._files.file_count
        first_number = self._registration.first_number
        nonce = uuid.uuid4().hex
        copy_seconds = COMMIT_TIMEOUT_SECONDS_PER_PAGE * self._manifest.pages.row_count
        while True:
            self._report_progress("confirming replicas", 0, 0)
            epoch, missing = await self._uploader.confirm_chunks(
                self._manifest.chunks, self._confirmations, self._upload_epoch
            )
            if missing:
                await self._upload_missing_chunks(missing)
                continue
            self._report_progress("comparing with the latest version", 0, 0)
            if equal_version := await self._compare_with_latest(root):
                return CommitResult(equal_version, is_new=False)
            latest_number = self._previous_version.number if self._previous_version else 0
            self._report_progress("committing", 0, 0)
            request = CommitRequest(
                root,
                size,
                file_count,
                epoch,
                self._registration.collection_epoch,
                first_number,
                latest_number,
                nonce,
            )
            self._may_be_committed = True
            try:
                body = await self._metadata.send_request(
                    "POST",
                    f"{self._dataset_path}/versions",
                    request,
                    retry_seconds=self._timeout_seconds + copy_seconds,
                )
                return decode_message(body, CommitResult)
            except StaleEpochError:
                await self._uploader.refresh_placement()
            except ConflictError:
                self._may_be_committed = False
                await self._register_publish()
