"""The patterns of --exclude.

A pattern has several spellings: a glob or a literal, and a path in the version or on this machine. It
excludes what any of them matches, because a file that is published by mistake cannot be taken back.
"""

import fnmatch
import os
import re
import unicodedata
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from typing import AnyStr

from pinch.common.errors import UsageError

GLOB_PATTERN = re.compile(r"[*?]|\[.+\]")
WILDCARD_PATTERN = re.compile(r"((?<![^/])(?:\*\*/)+|\*+|\?|\[!?+\]?+[^\]]*\])")


def normalize_text(path: str | bytes) -> str:
    """macOS decomposes the accents in names, and keyboards compose them."""
    return unicodedata.normalize("NFC", os.fsdecode(path))


def find_relative_path(directory: str, path: str) -> str | None:
    """Return the part of `path` below `directory`, or None if it has none. Both are absolute."""
    prefix = directory.rstrip("/") + "/"
    return path[len(prefix) :] if path.startswith(prefix) else None


def iterate_ancestors(path: AnyStr) -> Iterator[AnyStr]:
    """Yield `path` and the directories above it, without the root."""
    while (parent := os.path.dirname(path)) != path:
        yield path
        path = parent


class _ExclusionPattern:
    def __init__(self, text: str, directory: str | None, base: str, follows_symlinks: bool) -> None:
        if not text.strip():
            raise UsageError("the value of --exclude is empty")
        self.text = text
        existing_part = next(filter(os.path.lexists, iterate_ancestors(text)), "")
        self.is_path = "/" in text and not GLOB_PATTERN.search(text[len(existing_part) :])
        self.names: set[str] = set()
        self.paths: set[str] = set()  # In the version, or absolute if they are outside `directory`.
        spellings = {text, text.strip(), re.sub(r"\\(\W)", r"\1", text), text.replace("\\", "/")}
        # As for find, tar and zip, the `*` of `*/NAME` may stand for the source directory.
        spellings.add(re.sub(r"^\*/(?![*?\[]|$)", "./", text))
        for spelling in spellings:
            if "/" not in (name := spelling.rstrip("/")):
                self.names.add(name)
                if GLOB_PATTERN.search(name):  # In a path, its `*` would match slashes.
                    local_paths = (
                        _iterate_local_spellings(name, directory, base, follows_symlinks) if directory else ()
                    )
                    self.paths.update(path for path in local_paths if path.startswith("/"))
                    continue
            if "/" in spelling:
                path = os.path.normpath(spelling).lstrip("/")
                self.paths |= {path, os.path.join(base, path)}
            if directory is not None:
                self.paths.update(_iterate_local_spellings(spelling, directory, base, follows_symlinks))
        self.paths |= {re.sub(r"(^|/)(\*\*/)+", r"\1", path) for path in self.paths}  # For _is_present.
        self.name_expression = _compile_globs(self.names)
        self.path_expression = _compile_globs(self.paths)


def _iterate_local_spellings(text: str, directory: str, base: str, follows_symlinks: bool) -> Iterator[str]:
    """Interpret `text` as a path on this machine, relative to `directory` or to the working directory."""
    paths = [os.path.join(directory, text)]
    if "/" in text:
        paths.append(os.path.expanduser(text))
    for path in paths:
        try:
            parent, name = os.path.split(path.rstrip("/"))
            real_path = os.path.normpath(os.path.join(os.path.realpath(parent), name))
            absolute_path = os.path.abspath(path)
            # A symlink to a run's {data} must not be followed from outside that run.
            target = os.path.realpath(path) if follows_symlinks else None
        except OSError:  # The working directory is deleted.
            continue
        relative_paths = [find_relative_path(directory, real_path)] + [
            find_relative_path(ancestor, absolute_path)
            for ancestor in iterate_ancestors(os.path.dirname(absolute_path))
            if os.path.realpath(ancestor) == directory
        ]
        yield from (os.path.join(base, relative_path) for relative_path in relative_paths if relative_path)
        if find_relative_path(directory, real_path) is None:
            yield real_path  # A symlink may lead there.
        if target and os.path.isdir(target) and find_relative_path(directory, target) is None:
            yield target


def _translate_glob(glob: str) -> str:
    """Return a regular expression in which only `*` matches slashes, and each `**/` is optional."""

    def translate_wildcard(wildcard: str) -> str:
        if wildcard.startswith("*"):
            return "(?:.*/)?" if wildcard.endswith("/") else ".*"
        return f"(?!/){fnmatch.translate(wildcard)[:-2]}"  # The slice drops the anchor at its end.

    parts = enumerate(WILDCARD_PATTERN.split(glob))
    return "".join(translate_wildcard(part) if index % 2 else re.escape(part) for index, part in parts)


def _compile_globs(globs: Iterable[str]) -> re.Pattern[str]:
    """Brackets and wildcards also stand for themselves. A relative glob matches no absolute path."""
    expressions = [
        f"{'' if glob.startswith('/') else '(?!/)'}(?s:{_translate_glob(glob)})\\Z"
        for text in map(normalize_text, globs)
        for glob in {text, text.replace("[", "[[]")}
    ]
    return re.compile("|".join(expressions) or "(?!)")


class Exclusions:
    """Matches paths of a version, and records which patterns have matched."""

    def __init__(
        self,
        patterns: Collection[str],
        directory: bytes | None = None,
        base: bytes = b"",
        follows_symlinks: bool = False,
        prefix: bytes = b"",
    ) -> None:
        """The local `directory` corresponds to the version's directory `base`.

        Each path is also tested below `prefix`, the value of --into.
        """
        self._prefix = normalize_text(prefix)
        self._directory = None if directory is None else os.fsdecode(os.path.realpath(directory))
        self._base = os.fsdecode(base)
        self._follows_symlinks = follows_symlinks
        self._patterns = [
            _ExclusionPattern(text, self._directory, self._base, follows_symlinks)
            for text in dict.fromkeys(patterns)
        ]
        self._unused = list(self._patterns)
        self._name_expression = _compile_globs(name for item in self._patterns for name in item.names)
        self._path_expression = _compile_globs(path for item in self._patterns for path in item.paths)
        self._find_real_directory = lru_cache(maxsize=256)(self._find_real_directory_uncached)

    @property
    def has_unused_path(self) -> bool:
        return any(pattern.is_path for pattern in self._unused)

    def is_excluded(self, path: bytes) -> bool:
        """The directories above `path` are not tested."""
        if not self._patterns:
            return False
        if self._match_path(normalize_text(path)):
            return True
        parent, _, name = path.rpartition(b"/")
        real_parent = self._find_real_directory(parent) if self._follows_symlinks else None
        return real_parent is not None and self.is_target_excluded(f"{real_parent}/{os.fsdecode(name)}")

    def is_target_excluded(self, real_path: str) -> bool:
        """Return whether an absolute path without symlinks, or a directory above it, is excluded."""
        if (relative_path := find_relative_path(self._directory or "/", real_path)) is not None:
            paths = (os.path.join(self._base, path) for path in iterate_ancestors(relative_path))
            return any(self._match_path(normalize_text(path)) for path in paths)
        return any(
            self._match_path(normalize_text(path), matches_name=path == real_path)
            for path in iterate_ancestors(real_path)
            if find_relative_path(path, f"{self._directory}/") is None
        )

    def match_local_paths(self) -> None:
        """Test the local directory's paths until each path of --exclude has matched."""
        self._unused = [item for item in self._unused if not (item.is_path and self._is_present(item))]
        if self._directory is None or not self.has_unused_path:
            return
        visited = set()
        for parent, directory_names, file_names in os.walk(
            self._directory, followlinks=self._follows_symlinks
        ):
            if not self.has_unused_path:
                return
            if (real_parent := os.path.realpath(parent)) in visited:
                directory_names.clear()
            visited.add(real_parent)
            path = os.path.join(self._base, find_relative_path(self._directory, parent) or "")
            for name in directory_names + file_names:
                self.is_excluded(os.fsencode(os.path.join(path, name)))

    def check_unused_patterns(self, subject: str) -> list[str]:
        """Return the names and globs that have matched nothing in `subject`. For a path, raise UsageError."""
        unused = [pattern for pattern in self._unused if not self._is_present(pattern)]
        if paths := [repr(pattern.text) for pattern in unused if pattern.is_path]:
            raise UsageError(
                f"--exclude {', '.join(paths)} matches nothing in {subject}: correct the path or omit it"
            )
        return [pattern.text for pattern in unused]

    def _match_path(self, path: str, matches_name: bool = True) -> bool:
        name = path.rpartition("/")[2]

        def is_match(names: re.Pattern[str], paths: re.Pattern[str]) -> bool:
            return bool(
                (matches_name and names.match(name))
                or paths.match(path)
                or (self._prefix and paths.match(os.path.join(self._prefix, path)))
            )

        if not is_match(self._name_expression, self._path_expression):
            return False
        self._unused = [
            item for item in self._unused if not is_match(item.name_expression, item.path_expression)
        ]
        return True

    def _is_present(self, pattern: _ExclusionPattern) -> bool:
        """A scan does not visit what lies below an excluded directory, but its path is no mistake."""
        for path in pattern.paths if self._directory is not None else ():
            relative_path = find_relative_path(f"/{self._base}", f"/{path}")
            if relative_path and not path.startswith("/") and self._has_local_path(relative_path):
                return True
        return False

    def _has_local_path(self, relative_path: str) -> bool:
        """A lookup would also succeed for a name in another case, which the pattern does not match."""
        path = self._directory or "/"
        try:
            for name in relative_path.split("/"):
                names = {normalize_text(item): item for item in os.listdir(path)}
                path = os.path.join(path, names[normalize_text(name)])
        except (OSError, KeyError):
            return False
        return True

    def _find_real_directory_uncached(self, path: bytes) -> str | None:
        """Return None unless the version's directory `path` is reached through a symlink."""
        relative_path = find_relative_path(f"/{self._base}", f"/{os.fsdecode(path)}")
        if self._directory is None or not relative_path:
            return None
        real_path = os.path.realpath(local_path := os.path.join(self._directory, relative_path))
        return None if real_path == local_path else real_path
