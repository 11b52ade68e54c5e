"""Decides which paths of a local source are published, skipped or refused."""

import os
import re
from collections.abc import Collection, Iterator

from pinch.model.symlinks import MAX_FOLLOWED_LINK_COUNT
from pinch.tools.publisher.bookkeeping import (
    CLUSTER_SIGNATURES,
    EXPORT_MARKER_NAME,
    OVERLAY_NAME,
    OutputError,
    describe_partial_file,
    describe_partial_path,
    find_cluster_problem,
    find_failed_run_problem,
    find_unfinished_run_problem,
    is_partial_file,
    list_locked_directories,
    list_partial_paths,
    load_output_state,
)
from pinch.tools.publisher.digest_cache import get_cache_directory
from pinch.tools.publisher.exclusions import Exclusions, find_relative_path, iterate_ancestors
from pinch.tools.publisher.hard_links import ExcludedFiles
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.source import (
    SourceError,
    SourceFile,
    create_source_error,
    scan_tree,
)
from pinch.tools.publisher.symlinks import ExcludedTargetError, LinkClassifier
from pinch.worker.outputs.record import RESULTS_RECORD_NAME
from pinch.worker.outputs.results import LOCK_NAME_PREFIX
from pinch.worker.outputs.state import OutputState
from pinch.worker.reports.history import get_history_directory

ANNEX_OBJECT_PATTERN = re.compile(r"/\.git/(.+/)?annex/objects/")


class SourceFilter(PathFilter):
    def __init__(
        self, root: bytes, patterns: Collection[str], includes_git: bool, prefix: bytes = b""
    ) -> None:
        super().__init__(Exclusions(patterns, root, follows_symlinks=True, prefix=prefix), includes_git)
        self.excluded_files = ExcludedFiles(root)
        self._root = root
        self._real_root = os.fsdecode(os.path.realpath(root))
        self._state_directories = {
            os.path.realpath(os.fsencode(path)) for path in (get_history_directory(), get_cache_directory())
        }
        self.output_states: dict[bytes, OutputState] = {}  # By absolute path.
        self._checked_directories: set[str] = set()
        self._partial_paths: list[str] = []  # Absolute, of the output directories among those.

    def scan_source(self) -> Iterator[SourceFile]:
        self.begin_scan()
        self.excluded_files = ExcludedFiles(self._root)
        self._checked_directories.clear()
        self._partial_paths.clear()
        self._check_ancestors(b"", self._real_root)
        self._check_partial_paths(b"", self._real_root)
        links = LinkClassifier(self._root, self._is_unpublished)

        def get_link_target(path: bytes) -> bytes | None:
            self._check_symlink(path)
            return links.get_target(path)

        return scan_tree(self._root, self._is_excluded, get_link_target)

    def _is_unpublished(self, path: bytes) -> bool:
        return self.exclusions.is_excluded(path) or self._is_state(path) or self._is_skipped_repository(path)

    def _is_state(self, path: bytes) -> bool:
        name = path.rpartition(b"/")[2]
        if name in (b"runs", b"digests"):
            return os.path.realpath(os.path.join(self._root, path)) in self._state_directories
        return super()._is_state(path)

    def _is_excluded(self, path: bytes) -> bool:
        """Raise SourceError if `path` shows that its directory must not be published."""
        is_matched = self.exclusions.is_excluded(path)
        directory, _, name = path.rpartition(b"/")
        problem = None
        if name in CLUSTER_SIGNATURES:
            problem = find_cluster_problem(os.path.join(self._root, directory), name)
        elif name == OVERLAY_NAME:
            problem = self._find_output_problem(directory, is_matched)
        elif name == os.fsencode(RESULTS_RECORD_NAME):
            problem = find_failed_run_problem(os.path.join(self._root, directory))
        elif name.startswith(os.fsencode(LOCK_NAME_PREFIX)):
            for item in list_locked_directories(os.path.join(self._root, path)):
                if not (problem or self.exclusions.is_excluded(item_path := os.path.join(directory, item))):
                    problem = find_unfinished_run_problem(os.path.join(self._root, item_path))
            directory = item_path if problem else directory
        elif name.startswith(b".pinch-") and is_partial_file(name):
            problem = describe_partial_file(name)
        if problem:
            raise create_source_error(self._root, directory, problem)
        if is_matched:
            self.excluded_files.add_path(path)
        return self.skip_path(path, is_matched)

    def _check_symlink(self, path: bytes) -> None:
        """Raise an error if the symlink's real target is something that must not be published."""
        for target in _iterate_targets(os.fsdecode(os.path.join(self._root, path))):
            if ANNEX_OBJECT_PATTERN.search(target):  # The content of the symlink's own file.
                return
            names = os.fsencode(find_relative_path(self._real_root, target) or "").split(b"/")
            is_skipped = OVERLAY_NAME in names or (not self._includes_git and b".git" in names)
            if is_skipped or self.exclusions.is_target_excluded(target):
                raise ExcludedTargetError(os.fsencode(target))
            self._check_ancestors(path, os.path.dirname(target))
            if problem := find_unfinished_run_problem(os.fsencode(target)):
                raise create_source_error(self._root, path, problem)
            self._check_partial_paths(path, target)

    def _check_ancestors(self, path: bytes, real_directory: str) -> None:
        """A part of a failed run's output or of an unfinished export is no better than the whole."""
        for ancestor in iterate_ancestors(real_directory):
            if ancestor in self._checked_directories:
                return
            self._checked_directories.add(ancestor)
            problem = find_failed_run_problem(directory := os.fsencode(ancestor))
            try:
                partial_paths = self._load_output(directory)
                if ancestor != self._real_root:  # The scan checks the root's own.
                    self._partial_paths += (f"{ancestor}/{os.fsdecode(item)}" for item in partial_paths)
            except OutputError as error:
                problem = str(error)
            if os.path.lexists(os.path.join(directory, EXPORT_MARKER_NAME)):
                problem = describe_partial_file(EXPORT_MARKER_NAME)
            if problem:
                subject = os.fsdecode(os.path.join(self._root, path)).rstrip("/")
                location = "" if ancestor == self._real_root else f" from {ancestor}"
                raise SourceError(f"cannot publish {subject}{location}: {problem}")

    def _load_output(self, directory: bytes) -> list[bytes]:
        """Return the partial paths of `directory`. Raises OutputError."""
        if state := load_output_state(directory):
            self.output_states[directory.rstrip(b"/")] = state
        return list_partial_paths(directory)

    def _check_partial_paths(self, path: bytes, real_path: str) -> None:
        """Refuse a part of an output directory that contains, or lies in, a patched or renamed path."""
        for partial_path in self._partial_paths:
            is_related = os.path.commonpath([partial_path, real_path]) in (partial_path, real_path)
            if is_related and not self.exclusions.is_target_excluded(partial_path):
                raise create_source_error(self._root, path, describe_partial_path(os.fsencode(partial_path)))

    def _find_output_problem(self, directory: bytes, is_state_excluded: bool) -> str | None:
        try:
            partial_paths = self._load_output(os.path.join(os.fsencode(self._real_root), directory))
        except OutputError as error:
            return str(error)
        for path in () if is_state_excluded else partial_paths:
            if not self.is_path_excluded(os.path.join(directory, path)):
                return describe_partial_path(path)
        return find_failed_run_problem(os.path.join(self._root, directory))

    def is_path_excluded(self, path: bytes) -> bool:
        """Return whether --exclude matches `path` or a directory above it. They need not exist."""
        return any(map(self.exclusions.is_excluded, iterate_ancestors(path)))


def _iterate_targets(path: str) -> Iterator[str]:
    """Yield each step of a chain of symlinks, with the symlinks in its directory resolved."""
    for _ in range(MAX_FOLLOWED_LINK_COUNT):
        try:
            target = os.readlink(path)
        except OSError:
            return
        parent, name = os.path.split(os.path.join(os.path.dirname(path), target).rstrip("/"))
        yield (path := os.path.normpath(os.path.join(os.path.realpath(parent or "/"), name)))
