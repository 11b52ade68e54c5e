"""The publish order. journal/publishing.md has the safety argument.

1. Register, which fences off garbage collection.
2. Store every chunk, manifest pages included, on both of its owners.
3. Confirm that both owners still hold every chunk, in one epoch.
4. Commit. The replica first copies the manifest to a majority, then compares the epoch and the registration.
"""

import os
import socket
import uuid
from collections.abc import Callable, Collection
from pathlib import Path
from typing import NamedTuple

from pinch.cluster.administration import call_cluster, parse_dataset_name
from pinch.config import ClientConfig
from pinch.model.digest import ChunkReference, count_chunks
from pinch.model.manifest import MAX_INLINE_BYTES, Entry, PageReference, build_manifest
from pinch.model.messages import Chunk, CommitRequest, CommitResult, PublishRegistration
from pinch.model.protocol import Version
from pinch.publisher.batches import (
    BATCH_BYTES,
    BatchResult,
    Piece,
    ProcessArguments,
    create_batches,
    iterate_pieces,
    upload_batches,
)
from pinch.publisher.source import (
    SourceFile,
    create_source_error,
    scan_tree,
    verify_tree,
    wait_for_timestamp_tick,
)
from pinch.publisher.uploader import Confirmation, Uploader, create_buckets
from pinch.storage.client import split_into_batches
from pinch.transport.client import MetadataClient, decode_message
from pinch.transport.status import ConflictError, StaleEpochError
from pinch.transport.tasks import capture_error, run_for_each

DEFAULT_TIMEOUT_SECONDS = 120.0
COMMIT_TIMEOUT_SECONDS_PER_PAGE = 0.01

ProgressCallback = Callable[[str, int, int], None]
"""Receives the current step's name, the bytes processed and the total bytes."""


class PublishResult(NamedTuple):
    version: Version
    is_new: bool  # False if the tree equals the latest version, or the result of an interrupted attempt.
    uploaded_bytes: int


def get_default_process_count() -> int:
    # A process waits for each batch's fsync, so even a small machine needs several.
    return min(max(len(os.sched_getaffinity(0)), 4), 16)


def publish_directory(
    config: ClientConfig,
    source_directory: Path,
    dataset_name: str,
    *,
    process_count: int | None = None,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    report_progress: ProgressCallback = lambda step, done_bytes, total_bytes: None,
    acknowledge: Callable[[PublishResult], None] = lambda result: None,
) -> PublishResult:
    """Publish the tree and return once the version is saved.

    `acknowledge` is called while the publish is still registered: until then, a retry finds its version.
    A large tree is uploaded by spawned processes, so the main module must be safe to import.
    """
    parse_dataset_name(dataset_name)
    root = os.fsencode(source_directory.absolute())
    return call_cluster(
        lambda metadata: _Publish(
            config,
            metadata,
            root,
            dataset_name,
            process_count or get_default_process_count(),
            timeout_seconds,
            report_progress,
        ).run(acknowledge),
        config,
    )


class _Publish:
    def __init__(
        self,
        config: ClientConfig,
        metadata: MetadataClient,
        root: bytes,
        dataset_name: str,
        process_count: int,
        timeout_seconds: float,
        report_progress: ProgressCallback,
    ) -> None:
        self._config = config
        self._metadata = metadata
        self._root = root
        self._dataset_path = f"/v1/datasets/{dataset_name}"
        self._process_count = process_count
        self._timeout_seconds = timeout_seconds
        self._report_progress = report_progress
        # The same command has the same ID, so a rerun finds the registration of a killed attempt.
        publish_id = uuid.uuid5(uuid.NAMESPACE_URL, f"{socket.gethostname()}{os.path.realpath(root)!r}")
        self._registration_path = f"{self._dataset_path}/publishes/{publish_id.hex}"
        self._contents: dict[bytes, list[bytes]] = {}  # Path -> the content of each of its pieces.
        self._pieces: dict[ChunkReference, Piece] = {}
        self._pages: dict[ChunkReference, Chunk] = {}
        self._uploaded_bytes = 0
        self._may_be_committed = False

    async def run(self, acknowledge: Callable[[PublishResult], None]) -> PublishResult:
        self._report_progress("scanning", 0, 0)
        files = scan_tree(self._root)
        wait_for_timestamp_tick(files)
        await self._register_publish()
        try:
            await self._upload_pieces(list(iterate_pieces(files)))
            self._report_progress("saving the manifest", 0, 0)
            root = self._build_manifest(files)
            await self._upload_pages(self._pages)
            verify_tree(self._root, files)
            result = await self._commit_version(root, files)
        except BaseException:
            if not self._may_be_committed:
                await self._end_publish()
            raise
        published = PublishResult(result.version, result.is_new, self._uploaded_bytes)
        acknowledge(published)
        await self._end_publish()
        return published

    async def _register_publish(self) -> None:
        body = await self._metadata.send_request(
            "PUT", self._registration_path, retry_seconds=self._timeout_seconds
        )
        self._registration = decode_message(body, PublishRegistration)
        self._uploader = Uploader(self._metadata, self._registration, self._timeout_seconds)
        self._confirmations: set[Confirmation] = set()

    async def _end_publish(self) -> None:
        await capture_error(self._metadata.send_request("DELETE", self._registration_path, retry_seconds=10))

    async def _upload_pieces(self, pieces: list[Piece]) -> None:
        total_bytes = sum(piece.size for piece in pieces)
        done_bytes = 0

        def record_result(batch: list[Piece], result: BatchResult) -> None:
            nonlocal done_bytes
            for piece, content in zip(batch, result.contents, strict=True):
                file = piece.file
                if file.path not in self._contents:
                    self._contents[file.path] = [b""] * count_chunks(file.size)
                if self._contents[file.path][piece.chunk_index] not in (b"", content):
                    raise create_source_error(self._root, file.path, "it changed during the publish")
                self._contents[file.path][piece.chunk_index] = content
                if file.size > MAX_INLINE_BYTES:
                    self._pieces[ChunkReference(content, piece.size)] = piece
                done_bytes += piece.size
            self._uploaded_bytes += result.uploaded_bytes
            self._report_progress("uploading", done_bytes, total_bytes)

        self._report_progress("uploading", 0, total_bytes)
        arguments = ProcessArguments(self._config, self._registration, self._timeout_seconds)
        batches = list(create_batches(pieces))
        await upload_batches(
            self._uploader, arguments, self._root, batches, self._process_count, record_result
        )

    def _build_manifest(self, files: list[SourceFile]) -> PageReference:
        def add_page(reference: ChunkReference, data: bytes) -> None:
            self._pages[reference] = Chunk(reference, memoryview(data))

        entries = (
            (
                file.path,
                Entry(file.mode, file.size, file.mtime_ns, b"".join(self._contents.get(file.path, ()))),
            )
            for file in files
        )
        return build_manifest(entries, add_page)

    async def _upload_pages(self, references: Collection[ChunkReference]) -> None:
        async def upload_batch(batch: list[ChunkReference]) -> None:
            uploaded_bytes = await self._uploader.upload_chunks({item: self._pages[item] for item in batch})
            self._uploaded_bytes += uploaded_bytes

        await run_for_each(upload_batch, split_into_batches(references, BATCH_BYTES), 4)

    async def _commit_version(self, root: PageReference, files: list[SourceFile]) -> CommitResult:
        buckets = create_buckets(self._pieces.keys() | self._pages.keys())
        size = sum(file.size for file in files)
        file_count = sum(not file.is_directory for file in files)
        first_number = self._registration.first_number
        while True:
            self._report_progress("confirming replicas", 0, 0)
            epoch, missing = await self._uploader.confirm_chunks(buckets, self._confirmations)
            if missing:
                await self._upload_pages(missing & self._pages.keys())
                await self._upload_pieces([self._pieces[item] for item in missing - self._pages.keys()])
                continue
            self._report_progress("committing", 0, 0)
            request = CommitRequest(
                root, size, file_count, epoch, self._registration.collection_epoch, first_number
            )
            self._may_be_committed = True
            try:
                body = await self._metadata.send_request(
                    "POST",
                    f"{self._dataset_path}/versions",
                    request,
                    retry_seconds=self._timeout_seconds + COMMIT_TIMEOUT_SECONDS_PER_PAGE * len(self._pages),
                )
                return decode_message(body, CommitResult)
            except StaleEpochError:
                await self._uploader.refresh_placement()
            except ConflictError:
                await self._register_publish()
