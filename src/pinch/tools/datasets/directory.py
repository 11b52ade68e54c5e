"""Compares a local directory with a version, by hashing every file that has the expected size."""

import contextlib
import errno
import os
import stat
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterator
from enum import IntEnum
from functools import partial
from typing import NamedTuple

from pinch.common.errors import PinchError
from pinch.common.transport.client import MetadataClient
from pinch.model.digest import CHUNK_BYTES, create_chunk_reference
from pinch.model.manifest import join_path, parse_entry_key
from pinch.tools.datasets.symlinks import LinkOrigin, iterate_contained_pieces
from pinch.tools.datasets.tree import VersionPiece, VersionTree, create_entry_ranges
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.batches import create_batches
from pinch.tools.publisher.exclusions import Exclusions, iterate_ancestors
from pinch.tools.publisher.transfer import ProgressCallback


class FileState(IntEnum):
    """A file has the highest state of its pieces."""

    EQUAL = 0
    METADATA = 1  # Only the mode or the modification time differs.
    MODIFIED = 2
    MISSING = 3
    EXTRA = 4


class LocalDirectory(NamedTuple):
    """The directory that corresponds to the version's directory `base`."""

    path: bytes
    base: bytes

    def get_local_path(self, path: bytes) -> bytes:
        return (
            join_path(self.path, relative) if (relative := path[len(self.base) :].lstrip(b"/")) else self.path
        )


class ExportScope(NamedTuple):
    """The part of a version at and below `root`, and where it is on this machine."""

    tree: VersionTree
    root: bytes
    exclusions: Exclusions
    directory: LocalDirectory
    size: int  # 0 if it is unknown.
    source_root: bytes  # `root` without symlinks.
    keeps_symlinks: bool  # A bucket has none.

    @property
    def is_directory(self) -> bool:
        return self.root == self.directory.base

    def iterate_pieces(self) -> AsyncIterator[VersionPiece]:
        origin = LinkOrigin(self.source_root, self.root)
        return iterate_contained_pieces(self.tree, origin, self.exclusions.is_excluded, self.keeps_symlinks)


async def create_selection(
    tree: VersionTree,
    root: bytes,
    exclude_patterns: Collection[str],
    directory: bytes,
    follows_symlinks: bool = False,
    object_paths: Collection[bytes] | None = None,
) -> ExportScope:
    """If `root` is a file, it corresponds to the file of that name in `directory`.

    With `object_paths`, `directory` is the URL of a bucket's prefix, below which they are.
    """
    _, source_root, entry = await tree.resolve_file(root)
    if b".." in (names := root.split(b"/")):  # --exclude is matched against this path.
        index = len(names) - names[::-1].index(b"..")
        parent = (await tree.resolve_file(b"/".join(names[:index]))).path
        root = b"/".join(filter(None, [parent, *names[index:]]))
    base = root if stat.S_ISDIR(entry.mode) else root.rpartition(b"/")[0]
    if object_paths is None:
        directory = os.path.realpath(directory)
        exclusions = Exclusions(exclude_patterns, directory, base, follows_symlinks)
    else:
        exclusions = Exclusions(exclude_patterns, base=base)
        for path in object_paths if exclusions.has_unused_path else ():
            for ancestor in iterate_ancestors(path):
                exclusions.is_excluded(join_path(base, ancestor))
    await check_exclusions(tree, exclusions)
    size = entry.size if root else tree.version.size
    return ExportScope(
        tree, root, exclusions, LocalDirectory(directory, base), size, source_root, object_paths is None
    )


async def check_exclusions(tree: VersionTree, exclusions: Exclusions) -> None:
    """Raise UsageError if a path of --exclude is neither in the version nor in the local directory."""
    if exclusions.has_unused_path:
        async for key, _ in tree.iterate_items(create_entry_ranges(b"")):
            path = parse_entry_key(key)
            if path and exclusions.is_excluded(path) and not exclusions.has_unused_path:
                return
        exclusions.match_local_paths()
    if exclusions.has_unused_path:
        exclusions.check_unused_patterns(tree.version.label)


@contextlib.contextmanager
def convert_os_errors(action: str, path: bytes) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise PinchError(f"cannot {action} {os.fsdecode(path)!r}: {error.strerror}") from None


def is_piece_equal(local_path: bytes, piece: VersionPiece) -> bool:
    with open(local_path, "rb") as file:
        file.seek(piece.chunk_index * CHUNK_BYTES)
        return is_data_equal(file.read(piece.size), piece)


def is_data_equal(data: bytes, piece: VersionPiece) -> bool:
    if piece.chunk is None or not data:
        return data == piece.content
    return create_chunk_reference(data) == piece.chunk


def is_link_equal(local_path: bytes, target: bytes, allows_other_text: bool) -> bool:
    """A publish rewrites some targets, such as absolute ones."""
    local_target = os.readlink(local_path)
    if local_target == target or not allows_other_text:
        return local_target == target
    directory = os.path.dirname(local_path)
    expected_path = os.path.realpath(os.path.normpath(os.path.join(directory, target)))
    return os.path.realpath(os.path.join(directory, local_target)) == expected_path


async def compare_pieces(
    pool: BatchProcessPool,
    pieces: AsyncIterator[VersionPiece],
    directory: LocalDirectory,
    follows_symlinks: bool,
    record_state: Callable[[VersionPiece, FileState], None],
    record_done_bytes: Callable[[int], None],
) -> None:
    """Call record_state with the last piece of each entry, in the order of `pieces`."""
    state = FileState.EQUAL
    done_bytes = 0

    def record_result(batch: list[VersionPiece], states: list[FileState]) -> None:
        nonlocal state, done_bytes
        for piece, piece_state in zip(batch, states, strict=True):
            state = max(state, piece_state) if piece.chunk_index else piece_state
            done_bytes += piece.size
            if piece.is_last:
                record_state(piece, state)
        record_done_bytes(done_bytes)

    create_handler = partial(_create_comparer, directory, follows_symlinks)
    await pool.run_batches(create_handler, create_batches(pieces), record_result)


async def compare_directory(
    pool: BatchProcessPool,
    selection: ExportScope,
    follows_symlinks: bool,
    record_state: Callable[[bytes, FileState], None],
    report_progress: ProgressCallback,
) -> None:
    """Report each of the selection's entries in order, and each other local path as EXTRA, excluded or not.

    A symlink is never followed if the version has one at its path.
    """
    unlisted_directories: dict[bytes, None] = {}
    # A directory's children are adjacent in the manifest, so one listing is held at a time.
    listed_directory: bytes | None = None
    extra_paths: set[bytes] = set()

    def begin_listing(directory: bytes | None) -> None:
        nonlocal listed_directory
        for path in sorted(extra_paths):
            record_state(path, FileState.EXTRA)
        extra_paths.clear()
        listed_directory = directory
        if directory is not None and directory in unlisted_directories:
            del unlisted_directories[directory]
            with convert_os_errors("list", local_path := selection.directory.get_local_path(directory)):
                extra_paths.update(join_path(directory, name) for name in os.listdir(local_path))

    def record_entry(piece: VersionPiece, state: FileState) -> None:
        if piece.path != selection.root and (parent := piece.path.rpartition(b"/")[0]) != listed_directory:
            begin_listing(parent)
        # The comparison may have reached the path through a symlink, or under a name in another case.
        if piece.path != selection.root and piece.path not in extra_paths:
            state = FileState.MISSING
        extra_paths.discard(piece.path)
        if piece.is_directory and state <= FileState.METADATA:
            unlisted_directories[piece.path] = None
        record_state(piece.path, state)

    await compare_pieces(
        pool,
        selection.iterate_pieces(),
        selection.directory,
        follows_symlinks,
        record_entry,
        lambda done_bytes: report_progress("comparing", done_bytes, selection.size),
    )
    for directory in [*unlisted_directories, None]:  # Those that are empty in the version.
        begin_listing(directory)


def _create_comparer(
    directory: LocalDirectory, follows_symlinks: bool, metadata: MetadataClient
) -> Callable[[list[VersionPiece]], Awaitable[list[FileState]]]:
    def compare_piece(piece: VersionPiece) -> FileState:
        entry, local_path = piece.entry, directory.get_local_path(piece.path)
        with convert_os_errors("read", local_path):
            try:
                status = os.stat(local_path, follow_symlinks=follows_symlinks and not entry.is_symlink)
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ENOTDIR, errno.ELOOP):
                    raise
                return FileState.MISSING
            if stat.S_IFMT(status.st_mode) != stat.S_IFMT(entry.mode):
                return FileState.MODIFIED
            if piece.is_directory:
                is_equal = status.st_mode == entry.mode or piece.path == directory.base
            elif entry.is_symlink:
                if not is_link_equal(local_path, piece.content, follows_symlinks):
                    return FileState.MODIFIED
                is_equal = status.st_mtime_ns == entry.mtime_ns
            elif status.st_size != entry.size or not is_piece_equal(local_path, piece):
                return FileState.MODIFIED
            else:
                is_equal = (status.st_mode, status.st_mtime_ns) == (entry.mode, entry.mtime_ns)
            return FileState.EQUAL if is_equal else FileState.METADATA

    async def compare_batch(batch: list[VersionPiece]) -> list[FileState]:
        return list(map(compare_piece, batch))

    return compare_batch
