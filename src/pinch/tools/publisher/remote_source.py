"""An fsspec URL, as the source of a publish."""

from collections.abc import Collection, Iterable, Iterator
from operator import call

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME, describe_partial_file, is_partial_file
from pinch.tools.publisher.exclusions import Exclusions, iterate_ancestors
from pinch.tools.publisher.hard_links import OBJECT_STORE_NAMES, describe_excluded_link
from pinch.tools.publisher.http_files import HttpFiles
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.placeholders import SUBMODULE_PROBLEM
from pinch.tools.publisher.remote_files import RemoteFiles
from pinch.tools.publisher.source import (
    Source,
    SourceFile,
    check_limits,
    create_directory,
    create_source_error,
    wait_for_timestamp_tick,
)
from pinch.tools.publisher.threads import map_in_threads

HTTP_TIMESTAMP_TICK_SECONDS = 1.1  # nginx derives an ETag from the size and the mtime in whole seconds.


class RemoteSource(Source):
    batch_piece_count = 128  # Each costs up to two requests.

    def __init__(
        self,
        url: str,
        patterns: Collection[str],
        includes_git: bool,
        prefix: bytes,
        timeout_seconds: float,
        allows_hard_links: bool = False,
    ) -> None:
        is_http = url.startswith(("http://", "https://"))
        self._files = (HttpFiles if is_http else RemoteFiles)(url, timeout_seconds)
        self._files.check_archive()
        self._files.file_name = self._files.find_file_name()
        self.root = self._files.root
        self.identity = repr(url)
        self.read_pieces = self._files.read_pieces
        self.has_path = self._files.has_path
        self.path_filter = PathFilter(Exclusions(patterns, prefix=prefix), includes_git)
        self.keeps_digests = not is_http  # A rewrite that restores the mtime keeps such an ETag.
        self._allows_hard_links = allows_hard_links
        self._repository_directories: set[bytes] = set()  # Those whose listing has a .gitmodules.

    def scan_files(self) -> Iterator[SourceFile]:
        self.path_filter.begin_scan()
        yield create_directory(b"")
        empty_directories: set[bytes] = set()
        if not (stack := self._list_children(b"", empty_directories)[::-1]):
            raise create_source_error(self.root, b"", "its listing has no files")
        while stack:
            yield (file := stack.pop())
            check_limits(self.root, file.path, file.size)
            if file.is_directory:
                stack += reversed(self._list_children(file.path, empty_directories))
        if empty_directories:
            self._check_submodules(empty_directories)
        if self.path_filter.excluded_count and not self._allows_hard_links:
            self._check_hard_links()

    def _check_submodules(self, empty_directories: set[bytes]) -> None:
        paths = self._files.list_outer_submodules()
        for directory in self._repository_directories:
            paths += self._files.list_submodules(directory)
        if absent_paths := empty_directories.intersection(paths):
            raise create_source_error(self.root, min(absent_paths), SUBMODULE_PROBLEM)

    def _check_hard_links(self) -> None:
        """Raise SourceError if a published file is also an excluded one outside OBJECT_STORE_NAMES."""
        for paths in self._files.list_hard_links():
            paths = [path for path in paths if OBJECT_STORE_NAMES.isdisjoint(path.split(b"/"))]
            is_excluded = self.path_filter.exclusions.is_excluded
            excluded_paths = {path for path in paths if any(map(is_excluded, iterate_ancestors(path)))}
            if excluded_paths and (published_paths := set(paths) - excluded_paths):
                problem = describe_excluded_link(min(excluded_paths))
                raise create_source_error(self.root, min(published_paths), problem)

    def prepare_reads(self, files: Iterable[SourceFile], latest_ctime_ns: int) -> None:
        if isinstance(self._files, HttpFiles):
            if file := next((file for file in files if file.size > CHUNK_BYTES), None):
                self._files.probe_ranges(file.path)
                self.is_sequential = not self._files.has_ranges
            wait_for_timestamp_tick(latest_ctime_ns, HTTP_TIMESTAMP_TICK_SECONDS)

    def prepare_verification(self) -> None:
        self._files.reopen_archive()

    def _list_children(self, directory: bytes, empty_directories: set[bytes]) -> list[SourceFile]:
        """Add `directory` to `empty_directories` if its listing is empty before any exclusion."""
        if file_name := self._files.file_name:
            listing = [(file_name, lambda: self._files.fetch_file(file_name))]
        else:
            listing = self._files.list_directory(directory)
        if not listing:
            empty_directories.add(directory)
        elif any(name == b".gitmodules" for name, _ in listing):
            self._repository_directories.add(directory)
        children = {}
        for name, describe_file in listing:
            path = join_path(directory, name)
            is_matched = self.path_filter.exclusions.is_excluded(path)
            problem = "it is both an object and a directory" if name in children else _find_name_problem(name)
            if problem and not is_matched:
                raise create_source_error(self.root, path, problem)
            if not self.path_filter.skip_path(path, is_matched):
                children[name] = describe_file
        return map_in_threads(call, [children[name] for name in sorted(children)])


def _find_name_problem(name: bytes) -> str | None:
    if name in (b"", b".", b"..") or b"/" in name or b"\0" in name:
        return "it is no valid file name"
    if name == OVERLAY_NAME:
        return "it is the state of an output directory, which cannot be checked here: pass --exclude"
    return describe_partial_file(name) if is_partial_file(name) else None
