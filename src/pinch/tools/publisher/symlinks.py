"""Decides whether a symlink of the source stays a symlink, or is published as its target's content."""

import errno
import functools
import os
from collections.abc import Callable, Iterator

from pinch.model.manifest import join_path
from pinch.model.symlinks import create_relative_target, is_target_contained, resolve_path, split_path

CACHE_SIZE = 4096


class ExcludedTargetError(Exception):
    def __init__(self, path: bytes) -> None:
        self.path = path


class LinkClassifier:
    """For one scan. Paths are relative to `root`."""

    def __init__(self, root: bytes, is_excluded: Callable[[bytes], bool]) -> None:
        self._root = root
        self._is_excluded = is_excluded
        self._pending_paths: set[bytes] = set()
        self.get_target = functools.lru_cache(CACHE_SIZE)(self._find_target)
        self._get_origins = functools.lru_cache(CACHE_SIZE)(self._find_origins)
        self._get_real_path: Callable[[bytes], bytes] = functools.lru_cache(CACHE_SIZE)(os.path.realpath)

    def _find_target(self, path: bytes) -> bytes | None:
        """Return the target to store for the link at `path`, or None to publish the content instead.

        Raises OSError for a dangling link, and ExcludedTargetError.
        """
        if path in self._pending_paths:
            raise OSError(errno.ELOOP, os.strerror(errno.ELOOP))
        identity = self._get_identity(path)
        text = os.readlink(self._get_local_path(path))
        self._pending_paths.add(path)
        try:
            for target in self._iterate_candidates(path, text):
                target_path = resolve_path(join_path(os.path.dirname(path), target), self._read_link, False)
                if target_path and self._is_excluded(target_path):
                    raise ExcludedTargetError(target_path)
                if self._get_identity(target_path) == identity:
                    return target
        except ExcludedTargetError as error:
            if b".git" not in split_path(error.path) or not self._is_annex_object(path):
                raise
        finally:
            self._pending_paths.remove(path)
        return None

    def _iterate_candidates(self, path: bytes, text: bytes) -> Iterator[bytes]:
        """Yield the link's own text if a version can store it, then targets that keep ever less of it."""
        directory = os.path.dirname(path)
        origins = self._get_origins(directory)
        if is_target_contained(path, text, origins[-1][0]):
            yield text
        names = split_path(text)
        start = b"/" if text.startswith(b"/") else self._get_local_path(directory)
        for index in range(len(names) + 1):
            if b".." not in names[index:]:
                prefix = self._get_real_path(os.path.join(start, *names[:index])).rstrip(b"/") + b"/"
                for origin_path, real_prefix in origins:
                    if prefix.startswith(real_prefix):
                        parts = [origin_path, prefix.removeprefix(real_prefix), *names[index:]]
                        yield create_relative_target(path, b"/".join(parts))

    def _find_origins(self, directory: bytes) -> list[tuple[bytes, bytes]]:
        """Return the path and real prefix of the root, and of each followed link down to `directory`."""
        origins = self._get_origins(os.path.dirname(directory)) if directory else []
        if directory and not os.path.islink(self._get_local_path(directory)):
            return origins
        return [*origins, (directory, os.path.realpath(self._get_local_path(directory)).rstrip(b"/") + b"/")]

    def _read_link(self, path: bytes) -> bytes | None:
        if self._is_excluded(path):
            raise ExcludedTargetError(path)
        return self.get_target(path) if os.path.islink(self._get_local_path(path)) else None

    def _get_identity(self, path: bytes) -> tuple[int, int] | None:
        """Return the device and inode that `path` resolves to, or None for a loop."""
        try:
            status = os.stat(self._get_local_path(path))
        except OSError as error:
            if error.errno == errno.ELOOP:
                return None
            raise
        return status.st_dev, status.st_ino

    def _is_annex_object(self, path: bytes) -> bool:
        local_path = self._get_local_path(path)
        return b"/annex/objects/" in os.path.normpath(os.readlink(local_path)) and os.path.isfile(local_path)

    def _get_local_path(self, path: bytes) -> bytes:
        return self._root + b"/" + path
