"""Copies a version into a local directory.

Existing files are compared before anything is written. A file is written under a partial name, and is
renamed once all of its chunks are verified and durable. If anything is replaced or removed, all downloads
come first, then all removals, and then all renames, so that the directory never has files of two versions.
The only state of an interrupted export is in the partial files, and it is hashed again.
"""

import contextlib
import errno
import os
import stat
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec
from blake3 import blake3

from pinch.common.errors import PinchError
from pinch.common.system.files import sync_path
from pinch.common.transport.client import MetadataClient
from pinch.common.transport.status import ConflictError
from pinch.common.transport.tasks import run_for_each
from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import Entry
from pinch.tools.datasets.destination import (
    READ_ONLY_ATTRIBUTE,
    DestinationSynchronizer,
    ExportRecord,
    has_attribute,
    lock_destination,
    mark_directory,
    mark_part,
    mark_read_only,
    mark_record_overwritten,
    remove_record,
    save_record,
    unmark_read_only,
)
from pinch.tools.datasets.directory import (
    FileState,
    Selection,
    compare_directory,
    convert_os_errors,
    is_piece_equal,
)
from pinch.tools.datasets.fetcher import ChunkFetcher, Registration
from pinch.tools.datasets.history import get_signature
from pinch.tools.datasets.leftovers import (
    ExportOptions,
    Leftovers,
    create_conflict_error,
    plan_leftovers,
)
from pinch.tools.datasets.permissions import can_set_attributes, list_obstacles
from pinch.tools.datasets.tree import VersionPiece
from pinch.tools.process_pool import ProcessPool
from pinch.tools.publisher.batches import create_batches
from pinch.tools.publisher.bookkeeping import EXPORT_MARKER_NAME
from pinch.tools.publisher.transfer import ProgressCallback

PIECE_CONCURRENCY = 64
SHORT_NAME_BYTES = 128  # No file system in use has a lower limit.


@dataclass
class ExportResult:
    file_count: int = 0
    size: int = 0
    existing_file_count: int = 0  # Files that had the right content already.
    downloaded_bytes: int = 0
    replaced_count: int = 0
    removed_count: int = 0
    kept_paths: list[bytes] = field(default_factory=list)  # Local paths that the version lacks.


class Download(msgspec.Struct, frozen=True, array_like=True, gc=False):
    piece: VersionPiece
    local_path: bytes
    partial_path: bytes
    is_resumed: bool
    is_staged: bool  # It keeps its partial name until all downloads are complete.
    record: ExportRecord | None = None  # For a file that is exported alone.

    @property
    def size(self) -> int:
        return self.piece.size


async def export_selection(
    pool: ProcessPool, selection: Selection, options: ExportOptions, report_progress: ProgressCallback
) -> ExportResult:
    destination = selection.directory.path
    with lock_destination(destination, selection.root == selection.directory.base) as is_new:
        export = _Export(pool, selection, report_progress, is_new and not os.listdir(destination))
        await export.compare_existing_files(options)
        await export.write_files()
        return export.result


class _Export:
    def __init__(
        self, pool: ProcessPool, selection: Selection, report_progress: ProgressCallback, is_new: bool
    ) -> None:
        self.result = ExportResult()
        self._pool = pool
        self._selection = selection
        self._destination = selection.directory.path
        self._is_directory = selection.root == selection.directory.base
        # With the manifest digest in it, a partial name cannot be that of one of the version's own files.
        # An export of one file lists no other names, so its partial name is the same for all versions.
        version = selection.tree.version
        self._partial_key = version.root.chunk.digest if self._is_directory else version.dataset_id.encode()
        self._report_progress = report_progress
        self._is_new = is_new
        self._states = bytearray()  # A FileState for each entry, in manifest order.
        self._replaced_paths: list[bytes] = []  # Local paths of files and symlinks.
        self._leftovers = Leftovers()
        self._is_staged = False
        self._directories: list[tuple[bytes, Entry]] = []
        self._done_bytes = 0
        self._has_complete_record = False
        self._recorded_directories: list[bytes] = []  # Below the destination, with an earlier record.

    async def compare_existing_files(self, options: ExportOptions) -> None:
        unlisted_paths: list[bytes] = []
        modified_paths: list[bytes] = []
        obstructing_paths: list[bytes] = []
        replaced_paths: list[bytes] = []
        extended_directories: set[bytes] = set()  # The export adds entries to them.
        foreign_directories: list[bytes] = []  # Other users', with another mode than the version's.

        def record_state(path: bytes, state: FileState) -> None:
            if state == FileState.EXTRA:
                unlisted_paths.append(path)
                return
            local_path = self._selection.directory.get_local_path(path)
            if state == FileState.MISSING:
                extended_directories.add(os.path.dirname(local_path))
                _check_name_length(self._destination, local_path)
            elif state != FileState.EQUAL:
                state = record_existing_path(path, local_path, state)
            self._states.append(state)

        def record_existing_path(path: bytes, local_path: bytes, state: FileState) -> FileState:
            with convert_os_errors("read", local_path):
                is_directory = stat.S_ISDIR(os.lstat(local_path).st_mode)
                if state == FileState.METADATA and can_set_attributes(local_path):
                    return state
            if state == FileState.METADATA and is_directory:
                foreign_directories.append(local_path)
                return state
            # Another user's file gets the version's mode and time only by being replaced.
            modified_paths.append(local_path)
            if is_directory:
                obstructing_paths.append(path)
            else:
                self._replaced_paths.append(local_path)
                if state == FileState.MODIFIED:
                    replaced_paths.append(path)
            return FileState.MODIFIED

        if not self._is_new:
            await compare_directory(self._pool, self._selection, False, record_state, self._report_progress)
        if modified_paths and not options.overwrites:
            problem = f"differ from {self._selection.tree.version.label}"
            raise create_conflict_error(problem, modified_paths, "pass --overwrite to replace them")
        self._report_progress("comparing with other versions", 0, 0)
        has_version_paths = len(self._states) - self._states.count(FileState.MISSING) > 1
        self._leftovers = await plan_leftovers(
            self._pool,
            self._selection,
            unlisted_paths,
            obstructing_paths,
            replaced_paths,
            has_version_paths,
            options,
        )
        with convert_os_errors("read", self._destination):
            obstacles = foreign_directories + list_obstacles(
                [
                    path
                    for path in extended_directories
                    if os.path.isdir(path) and os.path.realpath(path) == path
                ],
                self._replaced_paths + [removal.local_path for removal in self._leftovers.removals],
            )
        if obstacles:
            remedy = "export as their owner, or choose another directory"
            raise create_conflict_error("cannot be changed by this user", obstacles, remedy)
        self._is_staged = bool(modified_paths or self._leftovers.removals)
        self.result.replaced_count = len(modified_paths)
        self.result.removed_count = len(self._leftovers.removals)
        self.result.kept_paths = self._leftovers.kept_paths
        if not self._is_directory:
            # Earlier releases use the manifest digest.
            for key in (self._partial_key, self._selection.tree.version.root.chunk.digest):
                if os.path.lexists(path := _get_partial_path(self._destination, key, self._selection.root)):
                    self._leftovers.partial_paths.append(path)

    async def write_files(self) -> None:
        convert_errors = partial(convert_os_errors, "write in", self._destination)
        with convert_errors():
            if (original_mode := _make_writable(self._destination)) is not None:
                mark_read_only(self._destination)
            elif has_attribute(self._destination, READ_ONLY_ATTRIBUTE) and can_set_attributes(
                self._destination
            ):
                original_mode = stat.S_IMODE(os.stat(self._destination).st_mode) & ~stat.S_IWUSR
        try:
            with convert_errors():
                self._mark_unfinished()
            if self._is_staged:
                await self._download_files()
                self._report_progress("replacing", 0, 0)
                with convert_errors():
                    self._remove_old_files()
                self._save_record()
                async for download in self._plan_downloads(is_committing=True):
                    if download.piece.is_last:
                        _finish_file(download)
            else:
                self._save_record()
                await self._download_files()
            with convert_errors():
                self._finish_directories()
        finally:
            if original_mode is not None:
                with convert_errors():
                    unmark_read_only(self._destination)
                    os.chmod(self._destination, original_mode)

    def _mark_unfinished(self) -> None:
        if self._is_directory and (self._is_new or self._is_staged or FileState.MISSING in self._states):
            path = os.path.join(self._destination, EXPORT_MARKER_NAME)
            with open(
                os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC | os.O_NOFOLLOW, 0o644), "w"
            ) as file:
                file.write(f"The export of {self._selection.tree.version.label} has not finished.\n")
            sync_path(os.fsdecode(self._destination))
            self._leftovers.partial_paths.append(path)

    def _save_record(self) -> None:
        mark_part(self._destination, self._selection.directory.base)
        if self._is_directory:
            version = self._selection.tree.version
            root = None if self._leftovers.has_unknown_origin else self._selection.root
            record = ExportRecord(
                version.dataset_id,
                version.number,
                root,
                exported_at_ns=time.time_ns(),
                kept_versions=self._leftovers.kept_versions,
            )
            self._has_complete_record = save_record(self._destination, record) and root is not None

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

    def _remove_old_files(self) -> None:
        removals = self._leftovers.removals
        for local_path, signature in removals:
            with convert_os_errors("remove", local_path):
                if signature is None:
                    _make_writable(local_path)
                elif signature != get_signature(os.lstat(local_path)):
                    raise _create_change_error(local_path)
        signatures = dict(removals)
        directories = {local_path for local_path, signature in removals if signature is None}
        paths = [path for path in self._leftovers.partial_paths if os.path.dirname(path) in directories]
        paths += self._replaced_paths + [local_path for local_path, _ in removals]
        with DestinationSynchronizer(self._destination).begin_writes() as sync_paths:
            for local_path in paths:
                with convert_os_errors("remove", local_path):
                    # Without the ctime, which changes when another hard link to the file is removed.
                    if (signature := signatures.get(local_path)) and (
                        signature[:-1] != get_signature(os.lstat(local_path))[:-1]
                    ):
                        raise _create_change_error(local_path)
                    mode = _make_writable(parent := os.path.dirname(local_path))
                    (os.rmdir if local_path in directories else os.unlink)(local_path)
                    if mode is not None:
                        os.chmod(parent, mode)
            sync_paths([os.fsdecode(path) for path in set(map(os.path.dirname, paths)) - directories])

    def _finish_directories(self) -> None:
        """Make the renames durable, and restore attributes from the deepest directory up."""
        with DestinationSynchronizer(self._destination).begin_writes() as sync_paths:
            sync_paths(
                [os.fsdecode(path) for path, _ in self._directories] or [os.fsdecode(self._destination)]
            )
        for local_path in self._leftovers.partial_paths:
            with convert_os_errors("remove", local_path), contextlib.suppress(FileNotFoundError):
                os.unlink(local_path)
        if self._leftovers.partial_paths:  # The marker must not return after a power cut.
            sync_path(os.fsdecode(self._destination))
        if self._has_complete_record:  # It accounts for every path that the earlier exports have left.
            for local_path in self._recorded_directories:
                remove_record(local_path)
        for local_path, entry in reversed(self._directories):
            if local_path == self._destination and self._is_new:
                unmark_read_only(local_path)
            if local_path != self._destination or self._is_new:
                with convert_os_errors("set the mode and time of", local_path):
                    if can_set_attributes(local_path):  # Otherwise, it has the version's mode already.
                        _restore_attributes(local_path, entry)

    async def _plan_downloads(self, is_committing: bool) -> AsyncIterator[Download]:
        """A staged export calls this twice, and changes nothing of the old version the first time."""
        changes_tree = is_committing or not self._is_staged
        # For each directory that a staged export has yet to create, the one that has its partial files.
        staging_directories: dict[bytes, bytes] = {}
        states = iter(self._states)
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
            if (local_path != self._destination or self._is_new) and can_set_attributes(local_path):
                os.chmod(local_path, stat.S_IMODE(piece.entry.mode) | 0o700)
            if local_path != self._destination:
                mark_directory(local_path)
            elif self._is_new and not piece.entry.mode & stat.S_IWUSR:
                mark_read_only(local_path)
            is_existing_subdirectory = local_path != self._destination and state <= FileState.METADATA
            if is_existing_subdirectory and mark_record_overwritten(local_path):
                self._recorded_directories.append(local_path)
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
        if is_resumed := not (self._is_new or is_committing) and os.path.lexists(partial_path):
            status = os.lstat(partial_path)
            is_regular = stat.S_ISREG(status.st_mode) and not piece.entry.is_symlink
            if is_resumed := is_regular and 0 < status.st_size <= piece.entry.size:
                os.chmod(partial_path, 0o600)
            else:
                os.unlink(partial_path)
        version, record = self._selection.tree.version, None
        if not (self._is_directory or piece.entry.is_symlink):
            record = ExportRecord(version.dataset_id, version.number, piece.path)
        return Download(piece, local_path, partial_path, is_resumed, self._is_staged, record)


def _get_partial_path(directory: bytes, key: bytes, path: bytes) -> bytes:
    return b"%b/.pinch-%b.partial" % (directory, blake3(key + path).hexdigest(12).encode())


def _check_name_length(destination: bytes, local_path: bytes) -> None:
    """Look the name up in `destination`: its directory may be absent, and some limits are in characters."""
    if len(name := os.path.basename(local_path)) > SHORT_NAME_BYTES:
        try:
            os.lstat(os.path.join(destination, name))
        except OSError as error:
            if error.errno == errno.ENAMETOOLONG:
                raise ConflictError(
                    f"the name of {os.fsdecode(local_path)!r} is too long for that file system: nothing was "
                    "written; exclude it"
                ) from None


def _create_change_error(local_path: bytes) -> PinchError:
    return PinchError(f"{os.fsdecode(local_path)!r} changed during the export: run it again")


def _make_writable(directory: bytes) -> int | None:
    """Return the earlier mode if it had to change, as in the copy of a read-only directory."""
    status = os.stat(directory)
    if status.st_mode & stat.S_IWUSR or status.st_uid != os.geteuid():
        return None
    os.chmod(directory, stat.S_IMODE(status.st_mode) | stat.S_IWUSR)
    return stat.S_IMODE(status.st_mode)


def _create_downloader(
    registration: Registration, destination: bytes, metadata: MetadataClient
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
        if download.record:
            save_record(download.partial_path, download.record)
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
