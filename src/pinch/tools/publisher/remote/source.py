"""A URL, as the source of a publish."""

import contextlib
import os
from collections.abc import Collection, Iterable, Iterator
from itertools import compress, islice, takewhile
from operator import eq

import msgspec

from pinch.common.errors import UsageError
from pinch.model.digest import CHUNK_BYTES
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME, describe_partial_file, is_partial_file
from pinch.tools.publisher.exclusions import Exclusions, iterate_ancestors
from pinch.tools.publisher.hard_links import OBJECT_STORE_NAMES, describe_excluded_link
from pinch.tools.publisher.path_filter import PathFilter, is_git_repository
from pinch.tools.publisher.placeholders import SUBMODULE_PROBLEM
from pinch.tools.publisher.remote.archive_files import ARCHIVE_URL_PATTERN, ArchiveFiles
from pinch.tools.publisher.remote.files import ListedPath, RemoteFiles
from pinch.tools.publisher.remote.fsspec_files import FsspecFiles
from pinch.tools.publisher.remote.ftp_files import FtpFiles
from pinch.tools.publisher.remote.http_files import HttpFiles
from pinch.tools.publisher.remote.run_records import check_listed_records, check_outer_records
from pinch.tools.publisher.remote.s3_files import S3Files
from pinch.tools.publisher.source import (
    PublishSource,
    SourceError,
    SourceFile,
    check_limits,
    create_directory,
    create_source_error,
    wait_for_timestamp_tick,
)
from pinch.tools.publisher.spool import open_spool
from pinch.tools.publisher.threads import map_in_threads

HTTP_TIMESTAMP_TICK_SECONDS = 1.1  # nginx derives an ETag from the size and the mtime in whole seconds.
DESCRIPTION_BATCH_SIZE = 1024
BACKENDS: dict[str, type[RemoteFiles]] = {
    "http": HttpFiles,
    "https": HttpFiles,
    "ftp": FtpFiles,
    "s3": S3Files,
    "s3a": S3Files,
}


class RemoteSource(PublishSource):
    batch_piece_count = 128  # Each costs up to two requests.

    def __init__(
        self,
        url: str,
        patterns: Collection[str],
        includes_git: bool,
        prefix: bytes,
        timeout_seconds: float,
        allows_hard_links: bool = False,
        *,
        listed_paths: Collection[bytes] = (),
        sha256: str = "",
    ) -> None:
        """If there are `listed_paths`, the source is exactly those files. `sha256` is that of an archive."""
        protocol, separator, rest = url.partition("://")
        url = protocol.lower() + separator + rest
        backend = (
            ArchiveFiles if ARCHIVE_URL_PATTERN.match(url) else BACKENDS.get(protocol.lower(), FsspecFiles)
        )
        if backend is FsspecFiles and protocol.lower() in ("tar", "zip"):
            raise UsageError(
                f"the URL names no archive: write {protocol}://::FILE or {protocol}://DIRECTORY::FILE"
            )
        self._files = backend(url, timeout_seconds)
        self._archive = self._files if isinstance(self._files, ArchiveFiles) else None
        if sha256 and not self._archive:
            raise UsageError("--sha256 applies to an archive, such as tar://::FILE or zip://::URL")
        if self._archive:
            self._archive.load_index(sha256)
            self.get_position, self.is_sequential = self._archive.get_position, True
        self._files.file_name = b"" if listed_paths else self._files.find_file_name()
        self._listed_paths = (
            {self._files.file_name} if self._files.file_name else self._remove_directories(listed_paths)
        )
        self.root = self._files.root
        self.identity = repr(url)
        self.read_pieces = self._files.read_pieces
        self.has_path = self._files.has_path
        if self._listed_paths:
            paths = frozenset(item for path in self._listed_paths for item in iterate_ancestors(path))
            self.has_path = paths.__contains__
        self.path_filter = PathFilter(Exclusions(patterns, prefix=prefix), includes_git)
        self.keeps_digests = backend is not HttpFiles  # A rewrite that restores the mtime keeps such an ETag.
        self._includes_git = includes_git
        self._is_first_scan = True
        self._allows_hard_links = allows_hard_links

    def scan_files(self) -> Iterator[SourceFile]:
        self.path_filter.begin_scan()
        if isinstance(self._files, S3Files):
            self._files.check_ancestors()
        yield create_directory(b"")
        listing: Iterable[ListedPath] = (
            map(ListedPath, self._listed_paths)
            if self._listed_paths
            else self._files.iterate_listing(self._is_skipped)
        )
        if self._is_first_scan:
            self._is_first_scan = False
            check_outer_records(self._files)
            listing = check_listed_records(self._files, listing, self._is_skipped)
        items, is_empty = self._select_paths(self._check_submodules(_sort_depth_first(listing))), True
        while batch := list(islice(items, DESCRIPTION_BATCH_SIZE)):
            is_empty = False
            fetched = iter(map_in_threads(self._fetch_file, [item.path for item in batch if not item.file]))
            for file in (item.file or next(fetched) for item in batch):
                check_limits(self.root, file.path, file.size)
                yield file
        if is_empty:
            raise create_source_error(self.root, b"", "its listing has no files")
        if self._archive and self.path_filter.excluded_count and not self._allows_hard_links:
            self._check_hard_links(self._archive)

    def prepare_reads(self, files: Iterable[SourceFile], latest_ctime_ns: int) -> None:
        if isinstance(self._files, HttpFiles):
            if file := next((file for file in files if file.size > CHUNK_BYTES), None):
                self._files.probe_ranges(file.path)
                self.is_sequential = not self._files.has_ranges
            wait_for_timestamp_tick(latest_ctime_ns, HTTP_TIMESTAMP_TICK_SECONDS)

    def _remove_directories(self, paths: Collection[bytes]) -> set[bytes]:
        """`find` prints a directory without a final slash, but a store may have an object with that name."""

        def has_data(path: bytes) -> bool:
            with contextlib.suppress(SourceError):
                return not isinstance(self._files, FtpFiles) and self._files.fetch_file(path).size > 0
            return False

        parents = list(
            {item for path in paths for item in iterate_ancestors(os.path.dirname(path))} & {*paths}
        )
        return {*paths}.difference(parents).union(compress(parents, map_in_threads(has_data, parents)))

    def _is_skipped(self, path: bytes) -> bool:
        return self.path_filter.exclusions.is_excluded(path) or (
            not self._includes_git and is_git_repository(path)
        )

    def _fetch_file(self, path: bytes) -> SourceFile:
        if (file := self._files.fetch_file(path)).is_directory:
            raise create_source_error(self.root, path, "it is a directory: name its files in --files-from")
        return file

    def _select_paths(self, listing: Iterable[ListedPath]) -> Iterator[ListedPath]:
        """Add the missing parents to the sorted `listing`, and leave out what is skipped."""
        previous_names: list[bytes] = []  # Of the last path that was yielded or skipped.
        is_previous_file = is_previous_skipped = False
        for item in listing:
            names = item.path.split(b"/")
            shared_count = sum(takewhile(bool, map(eq, names, previous_names)))
            if shared_count == len(previous_names):
                if is_previous_skipped:
                    continue
                if is_previous_file or shared_count == len(names):
                    problem = "it is both a file and a directory: exclude it, or download the source"
                    raise create_source_error(self.root, b"/".join(previous_names), problem)
            for depth in range(shared_count + 1, len(names) + 1):
                path = b"/".join(previous_names := names[:depth])
                current = item if depth == len(names) else ListedPath(path, create_directory(path))
                is_matched = self.path_filter.exclusions.is_excluded(path)
                if not is_matched and (name_problem := _find_name_problem(names[depth - 1])):
                    raise create_source_error(self.root, path or b"./", name_problem)
                if is_previous_skipped := self.path_filter.skip_path(path, is_matched):
                    break
                if current.problem:
                    raise create_source_error(self.root, path, current.problem)
                is_previous_file = not (current.file and current.file.is_directory)
                yield current

    def _check_submodules(self, listing: Iterable[ListedPath]) -> Iterator[ListedPath]:
        """Yield the sorted `listing`, and then refuse an empty directory that a .gitmodules lists."""
        empty_directories: list[bytes] = []
        repositories: list[bytes] = []
        for item in listing:
            if empty_directories and item.path.startswith(empty_directories[-1] + b"/"):
                empty_directories.pop()
            if item.file and item.file.is_directory:
                empty_directories.append(item.path)
            elif os.path.basename(item.path) == b".gitmodules":
                repositories.append(os.path.dirname(item.path))
            yield item
        if empty_directories:
            paths = self._archive.list_outer_submodules() if self._archive else []
            paths += (path for directory in repositories for path in self._files.list_submodules(directory))
            for path in sorted(set(paths).intersection(empty_directories)):
                if not any(map(self._is_skipped, iterate_ancestors(path))):
                    raise create_source_error(self.root, path, SUBMODULE_PROBLEM)

    def _check_hard_links(self, archive: ArchiveFiles) -> None:
        """Raise SourceError if a published file is also an excluded one outside OBJECT_STORE_NAMES."""
        for paths in archive.list_hard_links():
            paths = [path for path in paths if OBJECT_STORE_NAMES.isdisjoint(path.split(b"/"))]
            is_excluded = self.path_filter.exclusions.is_excluded
            excluded_paths = {path for path in paths if any(map(is_excluded, iterate_ancestors(path)))}
            if excluded_paths and (published_paths := set(paths) - excluded_paths):
                problem = describe_excluded_link(min(excluded_paths))
                raise create_source_error(self.root, min(published_paths), problem)


def _sort_depth_first(listing: Iterable[ListedPath]) -> Iterator[ListedPath]:
    """Sort in a temporary file, since a bucket may have millions of keys."""
    decode_path = msgspec.msgpack.Decoder(ListedPath).decode
    with open_spool() as database:
        database.execute("CREATE TABLE listing (key BLOB, item BLOB)")
        rows = ((item.path.replace(b"/", b"\0"), msgspec.msgpack.encode(item)) for item in listing)
        database.executemany("INSERT INTO listing VALUES (?, ?)", rows)
        for (data,) in database.execute("SELECT item FROM listing ORDER BY key"):
            yield decode_path(data)


def _find_name_problem(name: bytes) -> str | None:
    if name in (b"", b".", b"..") or b"\0" in name:
        return "it is no valid file name"
    if name == OVERLAY_NAME:
        return "it is the state of an output directory, which cannot be checked here: pass --exclude"
    return describe_partial_file(name) if is_partial_file(name) else None
