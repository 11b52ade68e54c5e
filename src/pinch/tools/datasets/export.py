"""Copies a version into a local directory.

Existing files are compared before anything is written. A file is written under a partial name, and is
renamed once all of its chunks are verified and durable. The only state of an interrupted export is in those
files, and it is hashed again.
"""

import errno
import os
import stat
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
from blake3 import blake3

from pinch.common.system.files import lock_directory, sync_path
from pinch.common.system.synchronizer import Synchronizer
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import run_for_each
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import Entry
from pinch.tools.datasets.directory import (
    FileState,
    Selection,
    compare_files,
    convert_os_errors,
    is_piece_equal,
)
from pinch.tools.datasets.fetcher import ChunkFetcher, Registration
from pinch.tools.datasets.tree import VersionPiece
from pinch.tools.process_pool import ProcessPool
from pinch.tools.publisher.batches import create_batches
from pinch.tools.publisher.publish import ProgressCallback

PIECE_CONCURRENCY = 64
MAX_LISTED_CONFLICT_COUNT = 5


@dataclass
class ExportResult:
    file_count: int = 0
    size: int = 0
    existing_file_count: int = 0  # Files that had the right content already.
    downloaded_bytes: int = 0


class Download(msgspec.Struct, frozen=True, array_like=True, gc=False):
    piece: VersionPiece
    local_path: bytes
    partial_path: bytes
    is_resumed: bool
    may_replace: bool

    @property
    def size(self) -> int:
        return self.piece.size


async def export_selection(
    pool: ProcessPool, selection: Selection, overwrite: bool, report_progress: ProgressCallback
) -> ExportResult:
    destination = selection.directory.path
    with convert_os_errors("create", destination):
        if is_new := not os.path.isdir(destination):
            os.makedirs(destination)
    with lock_directory(Path(os.fsdecode(destination))):
        export = _Export(pool, selection, report_progress, is_new)
        if not is_new:
            await export.compare_existing_files(overwrite)
        await export.download_files()
        export.finish_directories()
        return export.result


class _Export:
    def __init__(
        self, pool: ProcessPool, selection: Selection, report_progress: ProgressCallback, is_new: bool
    ) -> None:
        self.result = ExportResult()
        self._pool = pool
        self._selection = selection
        self._report_progress = report_progress
        self._is_new = is_new
        self._states = bytearray()  # A FileState for each entry, in manifest order.
        self._directories: list[tuple[bytes, Entry]] = []
        self._done_bytes = 0

    async def compare_existing_files(self, overwrite: bool) -> None:
        conflicts: list[str] = []

        def record_state(piece: VersionPiece, state: FileState) -> None:
            self._states.append(state)
            if state == FileState.MODIFIED and len(conflicts) < MAX_LISTED_CONFLICT_COUNT:
                conflicts.append(repr(os.fsdecode(self._selection.directory.get_local_path(piece.path))))

        await compare_files(self._pool, self._selection, False, record_state, self._report_progress)
        if conflicts and not overwrite:
            raise ConflictError(
                f"{self._states.count(FileState.MODIFIED)} existing path(s) differ from "
                f"{self._selection.tree.version.label}, such as {', '.join(conflicts)}: nothing was written; "
                "pass --overwrite to replace them"
            )

    async def download_files(self) -> None:
        def record_result(batch: list[Download], downloaded_bytes: int) -> None:
            for download in batch:
                self._done_bytes += download.size
                # Results arrive in order, so the file's earlier chunks are durable too.
                if download.piece.chunk_index and download.piece.is_last:
                    _finish_file(download)
            self.result.downloaded_bytes += downloaded_bytes
            self._report_progress("downloading", self._done_bytes, self._selection.size)

        registration = self._selection.tree.fetcher.registration
        create_handler = partial(_create_downloader, registration, self._selection.directory.path)
        await self._pool.run_batches(create_handler, create_batches(self._plan_downloads()), record_result)

    def finish_directories(self) -> None:
        """Make the renames durable, and restore attributes from the deepest directory up."""
        destination = self._selection.directory.path
        with (
            convert_os_errors("sync", destination),
            Synchronizer(Path(os.fsdecode(destination))).begin_writes() as sync_paths,
        ):
            sync_paths([os.fsdecode(path) for path, _ in self._directories] or [os.fsdecode(destination)])
            if self._is_new:
                sync_path(os.fsdecode(os.path.dirname(destination)))
        for local_path, entry in reversed(self._directories):
            if local_path != destination or self._is_new:
                with convert_os_errors("set the mode and time of", local_path):
                    _restore_attributes(local_path, entry)

    async def _plan_downloads(self) -> AsyncIterator[Download]:
        states = iter(self._states)
        download = None
        async for piece in self._selection.iterate_pieces():
            if piece.chunk_index == 0:
                local_path = self._selection.directory.get_local_path(piece.path)
                with convert_os_errors("write", local_path):
                    download = self._plan_entry(piece, local_path, next(states, FileState.MISSING))
            if download is not None:
                yield msgspec.structs.replace(download, piece=piece) if piece.chunk_index else download

    def _plan_entry(self, piece: VersionPiece, local_path: bytes, state: int) -> Download | None:
        # The comparison may have reached the path through a symlink that has been replaced since.
        if state != FileState.MISSING and not os.path.lexists(local_path):
            state = FileState.MISSING
        if piece.is_directory:
            self._prepare_directory(piece.entry, local_path, state)
            return None
        self.result.file_count += 1
        self.result.size += piece.entry.size
        if state <= FileState.METADATA:
            if state == FileState.METADATA:
                _restore_attributes(local_path, piece.entry)
            self.result.existing_file_count += 1
            self._done_bytes += piece.entry.size
            return None
        # With the manifest digest in it, the name cannot be that of one of the version's own files.
        name = blake3(self._selection.tree.version.root.chunk.digest + piece.path).hexdigest(12)
        partial_path = b"%b/.pinch-%b.partial" % (local_path.rpartition(b"/")[0], name.encode())
        if is_resumed := not self._is_new and os.path.lexists(partial_path):
            status = os.lstat(partial_path)
            if is_resumed := stat.S_ISREG(status.st_mode) and 0 < status.st_size <= piece.entry.size:
                os.chmod(partial_path, 0o600)
            else:
                os.unlink(partial_path)
        return Download(piece, local_path, partial_path, is_resumed, state == FileState.MODIFIED)

    def _prepare_directory(self, entry: Entry, local_path: bytes, state: int) -> None:
        self._directories.append((local_path, entry))
        if local_path == self._selection.directory.path and not self._is_new:
            return
        if state == FileState.MODIFIED:
            os.unlink(local_path)
        if state >= FileState.MODIFIED and local_path != self._selection.directory.path:
            os.mkdir(local_path, 0o700)
        os.chmod(local_path, stat.S_IMODE(entry.mode) | 0o700)


def _create_downloader(
    registration: Registration, destination: bytes, metadata: MetadataClient
) -> Callable[[list[Download]], Awaitable[int]]:
    fetcher = ChunkFetcher(metadata, registration)
    synchronizer = Synchronizer(Path(os.fsdecode(destination)))

    async def download_batch(batch: list[Download]) -> int:
        downloaded_bytes = 0

        async def download_piece(download: Download) -> None:
            nonlocal downloaded_bytes
            piece = download.piece
            with convert_os_errors("write", download.local_path):
                if piece.entry.is_symlink:
                    os.symlink(piece.content, download.partial_path)
                    return
                if download.is_resumed and is_piece_equal(download.partial_path, piece):
                    return
                chunk = piece.chunk
                data = (
                    await fetcher.fetch_chunk(chunk, piece.path, piece.chunk_index)
                    if chunk
                    else piece.content
                )
                descriptor = os.open(download.partial_path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
                with open(descriptor, "wb") as file:
                    file.seek(piece.chunk_index * CHUNK_BYTES)
                    file.write(data)
            downloaded_bytes += piece.size

        with convert_os_errors("write in", destination), synchronizer.begin_writes() as sync_paths:
            await run_for_each(download_piece, batch, PIECE_CONCURRENCY)
            sync_paths(
                {
                    os.fsdecode(download.partial_path)
                    for download in batch
                    if not download.piece.entry.is_symlink
                }
            )
        for download in batch:
            if download.piece.entry.size <= CHUNK_BYTES:
                _finish_file(download)
        return downloaded_bytes

    return download_batch


def _finish_file(download: Download) -> None:
    with convert_os_errors("write", download.local_path):
        _restore_attributes(download.partial_path, download.piece.entry)
        # Also detects two names that a case-insensitive file system treats as one.
        if not download.may_replace and os.path.lexists(download.local_path):
            raise FileExistsError(errno.EEXIST, "it appeared during the export")
        os.rename(download.partial_path, download.local_path)


def _restore_attributes(local_path: bytes, entry: Entry) -> None:
    """A file loses its set-user-ID and set-group-ID bits, which would grant the exporter's privileges."""
    mask = 0 if stat.S_ISDIR(entry.mode) else stat.S_ISUID | stat.S_ISGID
    os.utime(local_path, ns=(entry.mtime_ns, entry.mtime_ns), follow_symlinks=not entry.is_symlink)
    if not entry.is_symlink:
        os.chmod(local_path, stat.S_IMODE(entry.mode) & ~mask)
