"""The part of a dataset that a save may change: its PATH arguments without the exclusions."""

import os
import re
from collections.abc import Callable, Collection
from fnmatch import fnmatchcase
from functools import lru_cache

from pinch.model.symlinks import split_path
from pinch.tools.publisher.exclusions import iterate_ancestors

WILDCARD_PATTERN = re.compile(rb"[*?[]")


def escape_path(path: bytes) -> bytes:
    """Return the pattern that matches only `path`."""
    return WILDCARD_PATTERN.sub(rb"[\g<0>]", path)


class SaveScope:
    def __init__(self, patterns: Collection[bytes], matches_exclusion: Callable[[bytes], bool]) -> None:
        """A pattern is a normalized path, whose names may have a shell's wildcards. The root is empty."""
        self._paths = {item for item in patterns if not WILDCARD_PATTERN.search(item)}
        self._ancestors = {item for path in self._paths for item in (*iterate_ancestors(path), b"")}
        self._globs = [_split_names(item) for item in patterns if item not in self._paths]
        self._matches_exclusion = matches_exclusion
        self._is_parent_named = lru_cache(4096)(self.is_named)
        self._is_parent_excluded = lru_cache(4096)(self.is_excluded)
        literal_prefixes = [
            os.path.dirname(item[: match.start()]) if (match := WILDCARD_PATTERN.search(item)) else item
            for item in patterns
        ]
        self.root = os.path.commonpath(literal_prefixes or [b""])  # Nothing outside it is selected.

    def is_selected(self, path: bytes) -> bool:
        """The version's root is never selected itself."""
        return bool(path) and self.is_named(path) and not self.is_excluded(path)

    def is_named(self, path: bytes) -> bool:
        """Return whether a pattern matches `path` or a directory above it."""
        if path in self._paths or (path and self._is_parent_named(os.path.dirname(path))):
            return True
        return any(
            len(glob) == path.count(b"/") + 1 and _is_match(path, glob) for glob in self._globs if path
        )

    def is_excluded(self, path: bytes) -> bool:
        return bool(path) and (
            self._matches_exclusion(path) or self._is_parent_excluded(os.path.dirname(path))
        )

    def can_contain_selected(self, directory: bytes) -> bool:
        return not self.is_excluded(directory) and (
            directory in self._ancestors
            or self.is_named(directory)
            or any(_is_match(directory, glob) for glob in self._globs)
        )


def _split_names(path: bytes) -> list[str]:
    return list(map(os.fsdecode, split_path(path)))


def _is_match(path: bytes, glob: list[str]) -> bool:
    """Compare as many names as both have."""
    return all(map(fnmatchcase, _split_names(path), glob))
