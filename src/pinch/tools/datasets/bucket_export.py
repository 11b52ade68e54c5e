"""Makes the objects below an S3 prefix exactly a version.

S3 has no rename, so all removals precede the first upload, and the prefix never has objects of two versions.
It has no lock either, so a last listing must show exactly the ETags that were compared or written.
"""

import contextlib
import math
import os
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from functools import partial
from typing import NamedTuple

from pinch.common.transport.client import MetadataClient
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import gather_all
from pinch.model.digest import count_chunks
from pinch.tools.datasets.bucket import BATCH_REQUEST_COUNT, BucketSelection, compare_bucket
from pinch.tools.datasets.directory import FileState
from pinch.tools.datasets.export import ExportResult
from pinch.tools.datasets.export_plan import refuse_differing_paths, refuse_paths
from pinch.tools.datasets.fetcher import ChunkFetcher, ReaderRegistration
from pinch.tools.datasets.tree import VersionPiece
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.batches import create_batches
from pinch.tools.publisher.bookkeeping import EXPORT_MARKER_NAME
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.tools.publisher.remote.bucket import MAX_KEY_BYTES, Bucket
from pinch.tools.publisher.threads import call_in_daemon_thread, map_in_threads
from pinch.tools.publisher.transfer import ProgressCallback

MIN_PART_CHUNK_COUNT = 4  # S3 requires 5 MiB.
MAX_PART_COUNT = 10_000


class Part(NamedTuple):
    """A whole object if it has no `upload_id`."""

    path: bytes
    pieces: list[VersionPiece]
    upload_id: str
    number: int

    @property
    def size(self) -> int:
        return sum(piece.size for piece in self.pieces)


async def export_to_bucket(
    pool: BatchProcessPool, target: BucketSelection, allows_deletion: bool, report_progress: ProgressCallback
) -> ExportResult:
    """If the selection is one file, the other objects are no part of the destination."""
    selection, bucket = target.selection, target.bucket
    states = await compare_bucket(pool, target, report_progress)
    if not selection.is_directory:
        states = {path: state for path, state in states.items() if state != FileState.EXTRA}
    is_unfinished = states.pop(EXPORT_MARKER_NAME, None) is not None
    removed_paths = [path for path, state in states.items() if state in (FileState.MODIFIED, FileState.EXTRA)]
    new_paths = {path for path, state in states.items() if state in (FileState.MODIFIED, FileState.MISSING)}
    _check_changes(target, removed_paths, new_paths, allows_deletion)
    if selection.is_directory and (removed_paths or new_paths):
        is_unfinished, text = True, f"The export of {selection.tree.version.label} has not finished.\n"
        await call_in_daemon_thread(partial(bucket.put_object, EXPORT_MARKER_NAME, text.encode()))
    await call_in_daemon_thread(partial(map_in_threads, bucket.delete_object, removed_paths))
    upload = _Upload(target, new_paths, report_progress)
    await upload.write_objects(pool)
    etags = {
        path: target.objects[path].validator for path, state in states.items() if state == FileState.EQUAL
    }
    await _check_listing(target, etags | upload.etags)
    if is_unfinished:
        await call_in_daemon_thread(partial(bucket.delete_object, EXPORT_MARKER_NAME))
    upload.result.replaced_count = len(new_paths.intersection(removed_paths))
    upload.result.removed_count = len(removed_paths) - upload.result.replaced_count
    return upload.result


def _check_changes(
    target: BucketSelection, removed_paths: list[bytes], new_paths: set[bytes], allows_deletion: bool
) -> None:
    def list_urls(paths: Collection[bytes]) -> list[bytes]:
        return [os.path.join(target.bucket.root, b"") + path for path in paths]

    if not allows_deletion:
        refuse_differing_paths(list_urls(removed_paths), target.selection.tree.version.label)
    refuse_paths(
        list_urls([path for path in removed_paths if any(map(is_git_repository, iterate_ancestors(path)))]),
        "belong to a git repository",
        "exclude it, or remove it yourself",
    )
    if path := next((path for path in new_paths if not target.bucket.is_valid_path(path)), None):
        raise ConflictError(
            f"the key for {os.fsdecode(path)!r} would not be UTF-8 of up to {MAX_KEY_BYTES} bytes: "
            "nothing was changed; exclude it"
        )


async def _check_listing(target: BucketSelection, expected_etags: dict[bytes, str]) -> None:
    objects = await call_in_daemon_thread(target.bucket.list_objects)
    paths = [
        path for path, etag in expected_etags.items() if getattr(objects.get(path), "validator", None) != etag
    ]
    if target.selection.is_directory:
        extra_paths = objects.keys() - expected_etags.keys() - {EXPORT_MARKER_NAME}
        paths += [path for path in extra_paths if not target.is_excluded(path)]
    if paths:
        raise ConflictError(
            f"another writer has changed {os.fsdecode(min(paths))!r} in {os.fsdecode(target.bucket.root)} "
            "during the export: stop it, and run the command again"
        )


class _Upload:
    def __init__(self, target: BucketSelection, paths: set[bytes], report_progress: ProgressCallback) -> None:
        self.result = ExportResult()
        self.etags: dict[bytes, str] = {}
        self._target = target
        self._paths = paths
        self._report_progress = report_progress
        self._done_bytes = 0
        self._open_uploads: dict[bytes, tuple[str, list[str]]] = {}  # The ID, and the ETags of its parts.

    async def write_objects(self, pool: BatchProcessPool) -> None:
        bucket = self._target.bucket
        create_handler = partial(_create_uploader, self._target.selection.tree.fetcher.registration, bucket)
        try:
            batches = create_batches(self._iterate_parts(), BATCH_REQUEST_COUNT)
            await pool.run_batches(create_handler, batches, self._record_result)
        finally:
            with contextlib.suppress(Exception):  # The store charges for the parts until they are aborted.
                for path, (upload_id, _) in self._open_uploads.items():
                    bucket.abort_upload(path, upload_id)

    async def _iterate_parts(self) -> AsyncIterator[Part]:
        pieces: list[VersionPiece] = []
        upload_id = ""
        async for piece in self._target.selection.iterate_pieces():
            path = self._target.get_object_path(piece.path) + b"/" * piece.is_directory
            if not (piece.is_directory or piece.chunk_index):
                self.result.file_count += 1
                self.result.size += piece.entry.size
                self.result.existing_file_count += path not in self._paths
            if path not in self._paths:
                self._done_bytes += piece.size
                continue
            chunk_count = count_chunks(piece.entry.size)
            part_chunk_count = max(MIN_PART_CHUNK_COUNT, math.ceil(chunk_count / MAX_PART_COUNT))
            if chunk_count <= part_chunk_count:
                upload_id = ""
            elif not piece.chunk_index:
                upload_id = await call_in_daemon_thread(partial(self._target.bucket.create_upload, path))
                self._open_uploads[path] = upload_id, []
            pieces.append(piece)
            if piece.is_last or len(pieces) == part_chunk_count:
                yield Part(path, pieces, upload_id, piece.chunk_index // part_chunk_count + 1)
                pieces = []

    def _record_result(self, batch: list[Part], etags: list[str]) -> None:
        """Results arrive in order, so an object's earlier parts are stored too."""
        for part, etag in zip(batch, etags, strict=True):
            if part.upload_id:
                self._open_uploads[part.path][1].append(etag)
                if part.pieces[-1].is_last:
                    upload, size = self._open_uploads[part.path], part.pieces[-1].entry.size
                    etag = self._target.bucket.complete_upload(part.path, *upload, size)
                    del self._open_uploads[part.path]
            self.etags[part.path] = etag.strip('"')
            self.result.downloaded_bytes += part.size
            self._done_bytes += part.size
        self._report_progress("uploading", self._done_bytes, self._target.selection.size)


def _create_uploader(
    registration: ReaderRegistration, bucket: Bucket, metadata: MetadataClient
) -> Callable[[list[Part]], Awaitable[list[str]]]:
    fetcher = ChunkFetcher(metadata, registration)

    async def upload_batch(batch: list[Part]) -> list[str]:
        data = iter(await gather_all(piece.fetch_data(fetcher) for part in batch for piece in part.pieces))
        uploads = [
            partial(bucket.put_object, path, b"".join(next(data) for _ in pieces), upload_id, number)
            for path, pieces, upload_id, number in batch
        ]
        return await call_in_daemon_thread(partial(map_in_threads, lambda upload: upload(), uploads))

    return upload_batch
