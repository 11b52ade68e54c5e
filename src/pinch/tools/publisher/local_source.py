"""A directory on this machine, as the source of a publish."""

import os
from collections.abc import Collection, Iterable, Iterator
from functools import partial
from pathlib import Path
from urllib.parse import quote_from_bytes, unquote_to_bytes

import psutil

from pinch.tools.publisher.exclusions import Exclusions, iterate_ancestors
from pinch.tools.publisher.path_filter import PathFilter
from pinch.tools.publisher.source import (
    COARSE_TIMESTAMP_TICK_SECONDS,
    TIMESTAMP_TICK_SECONDS,
    Piece,
    PublishSource,
    SourceFile,
    Tracking,
    create_directory,
    read_chunk,
    wait_for_timestamp_tick,
)
from pinch.tools.publisher.source_filter import SourceFilter


class LocalSource(PublishSource):
    def __init__(
        self,
        directory: Path,
        patterns: Collection[str],
        includes_git: bool,
        allows_hard_links: bool,
        prefix: bytes,
    ) -> None:
        """`prefix` is the path of `directory` in the version."""
        self.root = os.fsencode(directory.absolute())
        self._real_root = os.path.realpath(self.root)
        self.identity = repr(self._real_root)
        self.read_pieces = partial(_read_pieces, self.root)
        self.has_path = partial(_has_path, self.root)
        self.path_filter = self._filter = SourceFilter(self.root, patterns, includes_git, prefix)
        self._allows_hard_links = allows_hard_links
        self._latest_coarse_ctime_ns = 0  # A tree may span file systems with different resolutions.
        self.mounted_label = _find_mounted_label(directory)
        self.mount_id = _find_mount_id(directory) if self.mounted_label else ""

    def scan_files(self) -> Iterator[SourceFile]:
        for file in self._filter.scan_source():
            if file.ctime_ns % 10**9 == 0:
                self._latest_coarse_ctime_ns = max(self._latest_coarse_ctime_ns, file.ctime_ns)
            yield file

    def get_version_mode(self, file: SourceFile) -> int:
        """An output directory cannot store every mode."""
        states = self._filter.output_states
        for directory in (
            iterate_ancestors(path := os.path.join(self._real_root, file.path)) if states else ()
        ):
            if state := states.get(directory):
                return state.get_mode(quote_from_bytes(os.path.relpath(path, directory)), file.mode)
        return file.mode

    def list_retimed_directories(self) -> list[bytes]:
        paths = (
            os.path.relpath(os.path.join(directory, unquote_to_bytes(path)), self._real_root)
            for directory, state in self._filter.output_states.items()
            for path in state.directory_times
        )
        return [b"" if path == b"." else path for path in paths]

    def prepare_reads(self, files: Iterable[SourceFile], latest_ctime_ns: int) -> None:
        if not self._allows_hard_links:
            self._filter.excluded_files.refuse_hard_links(files)
        wait_for_timestamp_tick(self._latest_coarse_ctime_ns, COARSE_TIMESTAMP_TICK_SECONDS)
        wait_for_timestamp_tick(latest_ctime_ns, TIMESTAMP_TICK_SECONDS)


class EmptySource(PublishSource):
    """The source of a publish that only removes paths."""

    def __init__(self) -> None:
        self.root, self.identity = b"", ""
        self.read_pieces = partial(_read_pieces, self.root)
        self.has_path = partial(_has_path, self.root)
        self.path_filter = PathFilter(Exclusions(()), includes_git=False)

    def scan_files(self) -> Iterator[SourceFile]:
        yield create_directory(b"")

    def prepare_reads(self, files: Iterable[SourceFile], latest_ctime_ns: int) -> None:
        """There is nothing to read."""


def _find_mounted_label(directory: Path) -> str:
    path = Path(os.path.realpath(directory))
    mounts = [item for item in psutil.disk_partitions(all=True) if path.is_relative_to(item.mountpoint)]
    mount = max(reversed(mounts), key=lambda item: len(item.mountpoint), default=None)
    return mount.device if mount and mount.fstype == "fuse.pinch" else ""


def _find_mount_id(directory: Path) -> str:
    """Later mounts reuse the path and the device number, but not the inode of the device's entry in sysfs."""
    try:
        device = directory.stat().st_dev
        inode = os.stat(f"/sys/class/bdi/{os.major(device)}:{os.minor(device)}").st_ino
        return f"{Path('/proc/sys/kernel/random/boot_id').read_text().strip()} {device} {inode}"
    except OSError:
        return ""


def _has_path(root: bytes, path: bytes) -> bool:
    return os.path.lexists(os.path.join(root, path))


def _read_pieces(root: bytes, pieces: list[Piece]) -> Iterator[tuple[bytes, Tracking]]:
    return (read_chunk(root, piece.file, piece.chunk_index) for piece in pieces)
