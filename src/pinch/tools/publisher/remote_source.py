"""An fsspec URL, as the source of a publish."""

from collections.abc import Collection, Iterable, Iterator
from operator import call

from pinch.model.digest import CHUNK_BYTES
from pinch.model.manifest import join_path
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME, describe_partial_file, is_partial_file
from pinch.tools.publisher.exclusions import Exclusions
from pinch.tools.publisher.http_files import HttpFiles
from pinch.tools.publisher.path_filter import PathFilter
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
        self, url: str, patterns: Collection[str], includes_git: bool, prefix: bytes, timeout_seconds: float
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

    def scan_files(self) -> Iterator[SourceFile]:
        self.path_filter.begin_scan()
        yield create_directory(b"")
        if not (stack := self._list_children(b"")[::-1]):
            raise create_source_error(self.root, b"", "its listing has no files")
        while stack:
            yield (file := stack.pop())
            check_limits(self.root, file.path, file.size)
            if file.is_directory:
                stack += reversed(self._list_children(file.path))

    def prepare_reads(self, files: Iterable[SourceFile], latest_ctime_ns: int) -> None:
        if isinstance(self._files, HttpFiles):
            if file := next((file for file in files if file.size > CHUNK_BYTES), None):
                self._files.probe_ranges(file.path)
                self.is_sequential = not self._files.has_ranges
            wait_for_timestamp_tick(latest_ctime_ns, HTTP_TIMESTAMP_TICK_SECONDS)

    def _list_children(self, directory: bytes) -> list[SourceFile]:
        if file_name := self._files.file_name:
            listing = [(file_name, lambda: self._files.fetch_file(file_name))]
        else:
            listing = self._files.list_directory(directory)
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
