"""Detects an append of an output directory that would leave out the deletions of its run."""

import os
import shlex
import stat
from collections.abc import Iterable
from urllib.parse import unquote_to_bytes

from pinch.model.manifest import create_entry_key, parse_entry_key
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.bookkeeping import OVERLAY_NAME, OutputError, load_output_state
from pinch.tools.publisher.derivation import Derivation
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.local_source import LocalSource
from pinch.tools.publisher.path_filter import is_git_repository
from pinch.tools.publisher.source import create_source_error
from pinch.worker.outputs.state import OutputChange


class DeletionChecker:
    """Checks a source that is added to the run's own dataset, at the paths that it had in the run."""

    def __init__(self, source: LocalSource, dataset_name: str, derivation: Derivation) -> None:
        self._source = source
        self._prefix = derivation.directory
        changes = list(self._load_changes(dataset_name))
        # The refusal of a renamed path has told the user about its old name.
        renamed_paths = {unquote_to_bytes(item.source) for item in changes if item.source}
        self._settled_paths = derivation.removed_paths | renamed_paths
        # A record with the mode of a file is a rewrite.
        paths = (
            unquote_to_bytes(item.path)
            for item in changes
            if item.source is None and (not item.mode or stat.S_ISDIR(item.mode))
        )
        # This precedes the check for unused patterns, so an exclusion of an absent root is no mistake.
        self._roots = {
            root for root in map(self._find_common_root, paths) if root and not self._is_settled(root)
        }

    def _load_changes(self, dataset_name: str) -> Iterable[OutputChange]:
        root, suffix = os.path.realpath(self._source.root), b"/" + self._prefix if self._prefix else b""
        if not root.endswith(suffix) or self._source.path_filter.exclusions.is_excluded(OVERLAY_NAME):
            return ()
        try:
            state = load_output_state(root.removesuffix(suffix))
        except OutputError:  # The scan reports it.
            return ()
        return state.changes if state and state.version.partition("@")[0] == dataset_name else ()

    def _find_common_root(self, path: bytes) -> bytes | None:
        """Return the top of what is both at or below `path` and in the source."""
        if not self._prefix or self._prefix in iterate_ancestors(path):
            return path
        return self._prefix if path in iterate_ancestors(self._prefix) else None

    async def check_base(self, base: VersionTree) -> None:
        """Raise SourceError if the derived version would inherit a file that the run has deleted."""
        for root in map(parse_entry_key, await base.find_items(map(create_entry_key, self._roots))):
            async for key, entry in base.iterate_items(create_entry_ranges(root)):
                local_path = self._get_source_path(path := parse_entry_key(key))
                if stat.S_ISDIR(entry.mode) or self._source.has_path(local_path) or self._is_settled(path):
                    continue
                problem = (
                    f"the run has deleted it, but it would be inherited from {base.version.label}: "
                    f"use `pinch save`, or pass --remove {shlex.quote(os.fsdecode(root))} to apply it. "
                    f"To leave out all of the run's deletions, pass --exclude {os.fsdecode(OVERLAY_NAME)}"
                )
                raise create_source_error(self._source.root, local_path, problem)

    def _is_settled(self, path: bytes) -> bool:
        exclusions = self._source.path_filter.exclusions
        return not self._settled_paths.isdisjoint(iterate_ancestors(path)) or any(
            exclusions.is_excluded(item) or is_git_repository(item)
            for item in iterate_ancestors(self._get_source_path(path))
        )

    def _get_source_path(self, path: bytes) -> bytes:
        return path.removeprefix(self._prefix).lstrip(b"/")
