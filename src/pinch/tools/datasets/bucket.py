"""Compares the objects below an S3 prefix with a version, by hashing every one that has the expected size."""

import os
from collections.abc import AsyncIterator, Awaitable, Callable, Collection
from functools import partial
from typing import NamedTuple

from pinch.common.transport.client import MetadataClient
from pinch.tools.datasets.directory import ExportScope, FileState, create_selection, is_data_equal
from pinch.tools.datasets.tree import VersionPiece, VersionTree
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.batches import create_batches
from pinch.tools.publisher.bookkeeping import is_partial_file
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.remote.bucket import Bucket
from pinch.tools.publisher.source import Piece, SourceFile
from pinch.tools.publisher.threads import call_in_daemon_thread
from pinch.tools.publisher.transfer import ProgressCallback

BATCH_REQUEST_COUNT = 128


class BucketSelection(NamedTuple):
    selection: ExportScope
    bucket: Bucket
    objects: dict[bytes, SourceFile]  # As listed before the comparison.

    def get_object_path(self, path: bytes) -> bytes:
        return path[len(self.selection.directory.base) :].lstrip(b"/")

    def get_version_path(self, object_path: bytes) -> bytes:
        return b"%b/%b" % (base, object_path) if (base := self.selection.directory.base) else object_path

    def is_excluded(self, object_path: bytes) -> bool:
        paths = iterate_ancestors(object_path.rstrip(b"/"))
        return not is_partial_file(object_path) and any(
            self.selection.exclusions.is_excluded(self.get_version_path(path)) for path in paths
        )


class ObjectPiece(NamedTuple):
    expected: VersionPiece
    file: SourceFile

    @property
    def size(self) -> int:
        return self.expected.size


async def create_bucket_selection(
    tree: VersionTree, root: bytes, exclude_patterns: Collection[str], url: str
) -> BucketSelection:
    bucket = Bucket(url, tree.fetcher.registration.timeout_seconds)
    objects = await call_in_daemon_thread(bucket.list_objects)
    selection = await create_selection(tree, root, exclude_patterns, bucket.root, object_paths=objects)
    return BucketSelection(selection, bucket, objects)


async def compare_bucket(
    pool: BatchProcessPool, target: BucketSelection, report_progress: ProgressCallback
) -> dict[bytes, FileState]:
    """Return the state of each object that is expected or listed, and not excluded, by its path.

    A directory is expected as a marker if it is empty, and its marker is tolerated if it is not.
    """
    states: dict[bytes, FileState] = {}
    has_children: dict[bytes, bool] = {}  # For the marker of each of the version's directories.
    done_bytes = 0

    async def iterate_listed_pieces() -> AsyncIterator[ObjectPiece]:
        async for piece in target.selection.iterate_pieces():
            if not (path := target.get_object_path(piece.path)):
                continue
            has_children[path[: path.rfind(b"/") + 1]] = True
            if piece.is_directory:
                has_children[path + b"/"] = False
            elif (file := target.objects.get(path)) is None:
                states[path] = FileState.MISSING
            elif file.size != piece.entry.size:
                states[path] = FileState.MODIFIED
            else:
                states.setdefault(path, FileState.EQUAL)
                if piece.size:
                    yield ObjectPiece(piece, file)

    def record_result(batch: list[ObjectPiece], modified_paths: list[bytes]) -> None:
        nonlocal done_bytes
        states.update(dict.fromkeys(modified_paths, FileState.MODIFIED))
        done_bytes += sum(piece.size for piece in batch)
        report_progress("comparing", done_bytes, target.selection.size)

    batches = create_batches(iterate_listed_pieces(), BATCH_REQUEST_COUNT)
    await pool.run_batches(partial(_create_comparer, target.bucket), batches, record_result)
    has_children[b""] = True
    for path, file in target.objects.items():
        if path not in states and not target.is_excluded(path):
            states[path] = FileState.EQUAL if path in has_children and not file.size else FileState.EXTRA
    kept_paths = (path for path in target.objects if states.get(path) != FileState.EXTRA)
    listed_directories = {
        parent for path in kept_paths for parent in iterate_ancestors(os.path.dirname(path))
    }
    for path, is_parent in has_children.items():
        if not is_parent and path[:-1] not in listed_directories:
            states[path] = FileState.MODIFIED if path in target.objects else FileState.MISSING
    return states


def _create_comparer(
    bucket: Bucket, metadata: MetadataClient
) -> Callable[[list[ObjectPiece]], Awaitable[list[bytes]]]:
    def find_modified_paths(batch: list[ObjectPiece]) -> list[bytes]:
        results = bucket.read_pieces([Piece(file, piece.chunk_index, piece.size) for piece, file in batch])
        return [
            file.path
            for (piece, file), (data, _) in zip(batch, results, strict=True)
            if not is_data_equal(data, piece)
        ]

    return lambda batch: call_in_daemon_thread(partial(find_modified_paths, batch))
