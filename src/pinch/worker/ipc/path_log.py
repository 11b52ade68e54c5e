"""The log of the paths on which a study's task depends. Each reader appends to it before it uses a path.

A dependency is a kind, the dataset's name and a path, as in b"Lraw/sub-07/session.nwb".
"""

import os
import re
from collections.abc import Callable, Iterable

from pinch.common.system.os_errors import is_from_signal_handler
from pinch.model.digest import ChunkReference
from pinch.model.manifest import MAX_PATH_BYTES, File, Manifest, Page
from pinch.model.names import normalize_path
from pinch.model.protocol import Version

LOOKUP, LISTING, SUBTREE = b"L", b"D", b"S"  # The path itself, its children, or it and all below it.
TERMINATOR = b"\0"
MAX_DEPENDENCY_COUNT = 16384  # In one process's memory.


def create_dependency(kind: bytes, dataset_name: str, path: bytes) -> bytes:
    return b"%b%b/%b" % (kind, dataset_name.encode(), path) if path else kind + dataset_name.encode()


def get_url_root(path: bytes) -> bytes:
    """Return `path` up to its first name that has a wildcard, a variable or a quote."""
    return normalize_path(re.sub(rb"[^/]*[*?\[{$`'\"\\%].*", b"", path, flags=re.DOTALL))


def widen_dependency(dependency: bytes, max_depth: int) -> bytes:
    """Replace a path of more than max_depth names with the subtree of its ancestor at that depth."""
    if dependency.count(b"/") <= max_depth:
        return dependency
    return SUBTREE + b"/".join(dependency[1:].split(b"/")[: max_depth + 1])


def get_parent_depth(dependencies: Iterable[bytes]) -> int:
    """Return the highest max_depth that widens one of `dependencies`."""
    return max(max(item.count(b"/") for item in dependencies) - 1, 0)


class LoggedManifest(Manifest):
    """Every way from a name to a file goes through one of the two overridden methods."""

    def __init__(
        self,
        version: Version,
        get_page: Callable[[ChunkReference], Page],
        on_error: Callable[..., None],
        log_path: bytes,
        report_unlogged_reads: Callable[[], None],
    ) -> None:
        super().__init__(version.root, get_page, on_error)
        self._dataset_name = version.dataset_name
        self._log_path = log_path
        self._report_unlogged_reads = report_unlogged_reads
        self._logged: set[bytes] = set()
        self._max_depth = MAX_PATH_BYTES
        self._is_abandoned = False

    def find_file(self, path: bytes) -> File | None:
        self._log_path_use(LOOKUP, path)
        return super().find_file(path)

    def get_child_ordinals(self, directory: bytes) -> range:
        self._log_path_use(LISTING, directory)
        return super().get_child_ordinals(directory)

    def log_url(self, path: bytes) -> None:
        """A URL is text, which a process outside the run may open."""
        self._log_path_use(SUBTREE, get_url_root(path))

    def abandon_log(self) -> None:
        """Record on the run that it may depend on paths that the log lacks."""
        if not self._is_abandoned:
            self._report_unlogged_reads()
            self._is_abandoned = True

    def _log_path_use(self, kind: bytes, path: bytes) -> None:
        dependency = widen_dependency(create_dependency(kind, self._dataset_name, path), self._max_depth)
        if dependency in self._logged or self._is_abandoned or TERMINATOR in path:
            return
        if not _append_record(self._log_path, dependency + TERMINATOR):
            self.abandon_log()
        if len(self._logged) >= MAX_DEPENDENCY_COUNT:
            logged, self._logged = self._logged, set()
            self._max_depth = get_parent_depth([dependency, *logged])
        self._logged.add(dependency)


def log_url(log_path: bytes, dataset_name: str, path: bytes) -> bool:
    return _append_record(log_path, create_dependency(SUBTREE, dataset_name, get_url_root(path)) + TERMINATOR)


def _append_record(log_path: bytes, record: bytes) -> bool:
    """No descriptor is kept: the analysis could close it, and reuse its number for a file of its own."""
    try:
        descriptor = os.open(log_path, os.O_WRONLY | os.O_APPEND | os.O_NOFOLLOW)
        try:
            return os.write(descriptor, record) == len(record)
        finally:
            os.close(descriptor)
    except OSError as error:
        if is_from_signal_handler(error):
            raise
        return False
