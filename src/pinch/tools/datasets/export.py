"""Makes a local directory exactly a version.

Existing files are compared before anything is written. A file is written under a partial name, and is
renamed once all of its chunks are verified and durable. If anything is replaced or removed, all downloads
come first, then all removals, and then all renames, so that the directory never has files of two versions.
The only state of an interrupted export is in the partial files, and it is hashed again.
"""

import contextlib
import errno
import os
import stat
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import msgspec
from blake3 import blake3

from pinch.common.system.files import sync_path
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.tasks import run_for_each
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import Entry
from pinch.tools.datasets.destination import DestinationSynchronizer, lock_destination
from pinch.tools.datasets.directory import ExportScope, FileState, convert_os_errors, is_piece_equal
from pinch.tools.datasets.export_plan import ExportPlan, plan_export
from pinch.tools.datasets.fetcher import ChunkFetcher, ReaderRegistration
from pinch.tools.datasets.permissions import can_set_attributes
from pinch.tools.datasets.tree import VersionPiece
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.batches import create_batches
from pinch.tools.publisher.bookkeeping import EXPORT_MARKER_NAME
from pinch.tools.publisher.transfer import ProgressCallback

PIECE_CONCURRENCY = 64


@dataclass
class ExportResult:
    file_count: int = 0
    size: int = 0
    existing_file_count: int = 0  # Files that had the right content already.
    downloaded_bytes: int = 0
    replaced_count: int = 0
    removed_count: int = 0


class Download(msgspec.Struct, frozen=True, array_like=True, gc=False):
    piece: VersionPiece
    local_path: bytes
    partial_path: bytes
    is_resumed: bool
    is_staged: bool  # It keeps its partial name until all downloads are complete.

    @property
    def size(self) -> int:
        return self.piece.size


async def export_selection(
    pool: BatchProcessPool, selection: ExportScope, allows_deletion: bool, report_progress: ProgressCallback
) -> ExportResult:
    """If `selection` is one file, the other paths in its local directory are no part of the destination."""
    destination = selection.directory.path
    with lock_destination(destination, selection.is_directory) as is_new:
        if is_new and not os.listdir(destination):
            plan = ExportPlan()
        else:
            plan = await plan_export(pool, selection, allows_deletion, report_progress)
        export = _Export(pool, selection, plan, report_progress)
        await export.write_files()
        return export.result


class _Export:
    def __init__(
        self,
        pool: BatchProcessPool,
        selection: ExportScope,
        plan: ExportPlan,
        report_progress: ProgressCallback,
    ) -> None:
        self.result = ExportResult(
            replaced_count=plan.replaced_count, removed_count=len(plan.removed_paths) - plan.replaced_count
        )
        self._pool = pool
        self._selection = selection
        self._plan = plan
        self._destination = selection.directory.path
        # With the manifest digest in it, a partial name cannot be that of one of the version's own files.
        # An export of one file lists no other names, so its partial name is the same for all versions.
        version = selection.tree.version
        self._partial_key = (
            version.root.chunk.digest if selection.is_directory else version.dataset_id.encode()
        )
        self._report_progress = report_progress
        self._is_staged = bool(plan.removed_paths)
        self._directories: list[tuple[bytes, Entry]] = []
        self._done_bytes = 0

    async def write_files(self) -> None:
        convert_errors = partial(convert_os_errors, "write in", self._destination)
        if self._selection.is_directory:
            with convert_errors():
                _make_writable(self._destination)
                self._mark_unfinished()
        else:
            path = _get_partial_path(self._destination, self._partial_key, self._selection.root)
            self._plan.partial_paths += [path] * os.path.lexists(path)
        await self._download_files()
        if self._is_staged:
            self._report_progress("replacing", 0, 0)
            with convert_errors():
                self._remove_old_paths()
            async for download in self._plan_downloads(is_committing=True):
                if download.piece.is_last:
                    _finish_file(download)
        with convert_errors():
            self._finish_directories()

    def _mark_unfinished(self) -> None:
        if self._is_staged or not self._plan.states or FileState.MISSING in self._plan.states:
            path = os.path.join(self._destination, EXPORT_MARKER_NAME)
            with open(
                os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o644), "w"
            ) as file:
                file.write(f"The export of {self._selection.tree.version.label} has not finished.\n")
            sync_path(os.fsdecode(self._destination))
            self._plan.partial_paths.append(path)

    async def _download_files(self) -> None:
        def record_result(batch: list[Download], downloaded_bytes: int) -> None:
            for download in batch:
                self._done_bytes += download.size
                # Results arrive in order, so the file's earlier chunks are durable too.
                if download.piece.chunk_index and download.piece.is_last and not download.is_staged:
                    _finish_file(download)
            self.result.downloaded_bytes += downloaded_bytes
            self._report_progress("downloading", self._done_bytes, self._selection.size)

        create_handler = partial(
            _create_downloader, self._selection.tree.fetcher.registration, self._destination
        )
        downloads = self._plan_downloads(is_committing=False)
        await self._pool.run_batches(create_handler, create_batches(downloads), record_result)

    def _remove_old_paths(self) -> None:
        paths = self._plan.removed_paths
        with DestinationSynchronizer(self._destination).begin_writes() as sync_paths:
            for local_path in paths:
                with convert_os_errors("remove", local_path):
                    mode = _make_writable(parent := os.path.dirname(local_path))
                    (os.rmdir if stat.S_ISDIR(os.lstat(local_path).st_mode) else os.unlink)(local_path)
                    if mode is not None:
                        os.chmod(parent, mode)
            sync_paths([os.fsdecode(path) for path in set(map(os.path.dirname, paths)).difference(paths)])

    def _finish_directories(self) -> None:
        """Make the renames durable, and restore attributes from the deepest directory up."""
        with DestinationSynchronizer(self._destination).begin_writes() as sync_paths:
            sync_paths(
                [os.fsdecode(path) for path, _ in self._directories] or [os.fsdecode(self._destination)]
            )
        for local_path in self._plan.partial_paths:
            with convert_os_errors("remove", local_path), contextlib.suppress(FileNotFoundError):
                os.unlink(local_path)
        if self._plan.partial_paths:  # The marker must not return after a power cut.
            sync_path(os.fsdecode(self._destination))
        for local_path, entry in reversed(self._directories):
            with convert_os_errors("set the mode and time of", local_path):
                # Another user's directory has the version's mode already, or is the destination itself.
                if can_set_attributes(local_path):
                    _restore_attributes(local_path, entry)

    async def _plan_downloads(self, is_committing: bool) -> AsyncIterator[Download]:
        """A staged export calls this twice, and changes nothing of the old version the first time."""
        changes_tree = is_committing or not self._is_staged
        # For each directory that a staged export has yet to create, the one that has its partial files.
        staging_directories: dict[bytes, bytes] = {}
        states = iter(self._plan.states)
        download = None
        async for piece in self._selection.iterate_pieces():
            if piece.chunk_index:
                if download is not None:
                    yield msgspec.structs.replace(download, piece=piece)
                continue
            local_path = self._selection.directory.get_local_path(piece.path)
            state, parent = next(states, FileState.MISSING), os.path.dirname(local_path)
            staging_directory = staging_directories.get(parent, parent)
            download = None
            with convert_os_errors("write", local_path):
                if changes_tree:
                    self._prepare_entry(piece, local_path, state)
                if state <= FileState.METADATA:
                    self._done_bytes += piece.entry.size
                    if piece.is_directory and not changes_tree:
                        _make_writable(local_path)
                elif not piece.is_directory:
                    download = self._plan_download(piece, local_path, staging_directory, is_committing)
                    yield download
                elif self._is_staged:
                    staging_directories[local_path] = staging_directory

    def _prepare_entry(self, piece: VersionPiece, local_path: bytes, state: int) -> None:
        if piece.is_directory:
            self._directories.append((local_path, piece.entry))
            if local_path != self._destination and state >= FileState.MODIFIED:
                os.mkdir(local_path, 0o700)
            if can_set_attributes(local_path):
                os.chmod(local_path, stat.S_IMODE(piece.entry.mode) | 0o700)
            return
        self.result.file_count += 1
        self.result.size += piece.entry.size
        self.result.existing_file_count += state <= FileState.METADATA
        if state == FileState.METADATA:
            _restore_attributes(local_path, piece.entry)

    def _plan_download(
        self, piece: VersionPiece, local_path: bytes, directory: bytes, is_committing: bool
    ) -> Download:
        partial_path = _get_partial_path(directory, self._partial_key, piece.path)
        if is_resumed := bool(self._plan.states) and not is_committing and os.path.lexists(partial_path):
            status = os.lstat(partial_path)
            is_regular = stat.S_ISREG(status.st_mode) and not piece.entry.is_symlink
            if is_resumed := is_regular and 0 < status.st_size <= piece.entry.size:
                os.chmod(partial_path, 0o600)
            else:
                os.unlink(partial_path)
        return Download(piece, local_path, partial_path, is_resumed, self._is_staged)


def _get_partial_path(directory: bytes, key: bytes, path: bytes) -> bytes:
    return b"%b/.pinch-%b.partial" % (directory, blake3(key + path).hexdigest(12).encode())


def _make_writable(directory: bytes) -> int | None:
    """Return the earlier mode if it had to change, as in the copy of a read-only directory."""
    status = os.stat(directory)
    if status.st_mode & stat.S_IWUSR or status.st_uid != os.geteuid():
        return None
    os.chmod(directory, stat.S_IMODE(status.st_mode) | stat.S_IWUSR)
    return stat.S_IMODE(status.st_mode)


def _create_downloader(
    registration: ReaderRegistration, destination: bytes, metadata: MetadataClient
) -> Callable[[list[Download]], Awaitable[int]]:
    fetcher = ChunkFetcher(metadata, registration)
    synchronizer = DestinationSynchronizer(destination)

    async def download_batch(batch: list[Download]) -> int:
        downloaded_bytes = 0

        async def download_piece(download: Download) -> None:
            nonlocal downloaded_bytes
            piece = download.piece
            with convert_os_errors("write", download.local_path):
                if piece.entry.is_symlink:
                    os.symlink(piece.content, download.partial_path)
                    return
                if download.is_resumed:
                    _rewrite_piece(download)
                    if is_piece_equal(download.partial_path, piece):
                        return
                data = await piece.fetch_data(fetcher)
                descriptor = os.open(download.partial_path, os.O_WRONLY | os.O_CREAT | os.O_NOFOLLOW, 0o600)
                with open(descriptor, "wb") as file:
                    file.seek(piece.chunk_index * CHUNK_BYTES)
                    file.write(data)
            downloaded_bytes += piece.size

        with convert_os_errors("write in", destination), synchronizer.begin_writes() as sync_paths:
            await run_for_each(download_piece, batch, PIECE_CONCURRENCY)
            sync_paths({os.fsdecode(item.partial_path) for item in batch if not item.piece.entry.is_symlink})
        for download in batch:
            if download.piece.entry.size <= CHUNK_BYTES and not download.is_staged:
                _finish_file(download)
        return downloaded_bytes

    return download_batch


def _rewrite_piece(download: Download) -> None:
    """After a failed writeback, Linux keeps the pages but marks them clean, so a sync skips them."""
    offset = download.piece.chunk_index * CHUNK_BYTES
    with open(download.partial_path, "r+b") as file:
        file.seek(offset)
        data = file.read(download.size)
        file.seek(offset)
        file.write(data)


def _finish_file(download: Download) -> None:
    with convert_os_errors("write", download.local_path):
        _restore_attributes(download.partial_path, download.piece.entry)
        # Also detects two names that a case-insensitive file system treats as one.
        if os.path.lexists(download.local_path):
            raise FileExistsError(errno.EEXIST, "it appeared during the export")
        os.rename(download.partial_path, download.local_path)


def _restore_attributes(local_path: bytes, entry: Entry) -> None:
    """A file loses its set-user-ID and set-group-ID bits, which would grant the exporter's privileges."""
    mask = 0 if stat.S_ISDIR(entry.mode) else stat.S_ISUID | stat.S_ISGID
    os.utime(local_path, ns=(entry.mtime_ns, entry.mtime_ns), follow_symlinks=not entry.is_symlink)
    if not entry.is_symlink:
        os.chmod(local_path, stat.S_IMODE(entry.mode) & ~mask)
