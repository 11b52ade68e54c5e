"""Refuses a file that is also an excluded one under another name."""

import contextlib
import os
import stat
from collections.abc import Iterable

from pinch.tools.publisher.source import SourceFile, create_source_error

# These tools keep the content of the working tree's files as hard links.
OBJECT_STORE_NAMES = {b".git", b".dvc"}


def describe_excluded_link(excluded_path: bytes) -> str:
    return (
        f"it is a hard link to {os.fsdecode(excluded_path)}, which is excluded: "
        "exclude it too, or pass --allow-hard-links to publish its content"
    )


class ExcludedFiles:
    """The excluded files that have several names. Paths are relative to `root`."""

    def __init__(self, root: bytes) -> None:
        self._root = root
        self._paths: dict[tuple[int, int], bytes] = {}  # By device and inode.
        self._unscanned_directories: list[bytes] = []

    def add_path(self, path: bytes) -> None:
        with contextlib.suppress(OSError):  # Excluded files may vanish.
            status = os.lstat(os.path.join(self._root, path))
            if stat.S_ISDIR(status.st_mode) and os.path.basename(path) not in OBJECT_STORE_NAMES:
                self._unscanned_directories.append(path)
            elif stat.S_ISREG(status.st_mode) and status.st_nlink > 1:
                self._paths[status.st_dev, status.st_ino] = path

    def refuse_hard_links(self, files: Iterable[SourceFile]) -> None:
        """Excluded directories are scanned only if one of `files` has several names."""
        for file in files if self._paths or self._unscanned_directories else ():
            if file.link_count > 1 and stat.S_ISREG(file.mode) and (other := self._find_other_name(file)):
                raise create_source_error(self._root, file.path, describe_excluded_link(other))

    def _find_other_name(self, file: SourceFile) -> bytes | None:
        while self._unscanned_directories:
            directory = self._unscanned_directories.pop()
            with contextlib.suppress(OSError):
                for name in os.listdir(os.path.join(self._root, directory)):
                    self.add_path(os.path.join(directory, name))
        with contextlib.suppress(OSError):  # Reading the file will report this.
            return self._paths.get((os.stat(os.path.join(self._root, file.path)).st_dev, file.inode))
        return None
