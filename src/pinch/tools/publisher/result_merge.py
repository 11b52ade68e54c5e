"""Detects a save that would merge an array or a table with an earlier result at its path.

Readers take every file in such a directory for a part of it, and Zarr writes none for fill values.
"""

import contextlib
import json
import os
import re
import stat
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable

from pinch.model.manifest import create_entry_key, parse_entry_key
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.source import create_source_error

TABLE_MARKER_NAMES = (b"_SUCCESS", b"_metadata", b"_common_metadata")
ZARR_METADATA_NAMES = (b".zarray", b".zattrs", b".zmetadata", b"zarr.json")
# pyarrow and pandas write no marker, and name each part by a UUID, so a rerun replaces no file.
# Outside a directory KEY=VALUE or NAME.parquet, a UUID after a custom prefix identifies a whole table.
RANDOM_PART_PATTERN = re.compile(
    rb"((=[^/]*|\.parquet)/[^/]*|(\A|/)(part|data)?[-_.\d]*)"
    rb"[0-9a-f]{8}(-?[0-9a-f]{4}){4}[0-9a-f]{8}[^/]*\.parquet\Z"
)


class MergeChecker:
    def __init__(self, root: bytes, prefix: bytes, run_started_at: float) -> None:
        """`root` is the results' directory, and `prefix` is its path in the version."""
        self._root = root
        self._prefix = prefix
        self._run_started_at = run_started_at
        self.overwrites = False
        self.extended_directories: set[bytes] = set()  # The run has seen their other files in its version.
        self._array_paths: set[bytes] = set()
        self._table_paths: set[bytes] = set()
        self._partition_paths: set[bytes] = set()
        self._removed_parts: dict[bytes, set[bytes]] = defaultdict(set)  # By directory.

    def add_removed_paths(self, paths: Iterable[bytes]) -> None:
        for path in paths:
            if path.endswith(b".parquet"):
                self._removed_parts[os.path.dirname(path)].add(path)

    def add_file(self, path: bytes) -> None:
        """`path` is a regular file that the run has created."""
        directory, name = os.path.split(path)
        if name == b".zarray" or (name == b"zarr.json" and self._is_array_metadata(path)):
            self._array_paths.add(directory)
        elif name in TABLE_MARKER_NAMES:
            self._table_paths.add(directory)
        elif self._is_part(path) and (
            directory not in self.extended_directories or directory in self._removed_parts
        ):
            self._partition_paths.add(directory)

    async def check_base(self, base: VersionTree) -> None:
        for directory in self._table_paths:
            async for path in self._iterate_base_files(base, directory):
                if not self._has_path(path):
                    raise self._create_error(base, directory, path)
        for directory in self._partition_paths:
            await self._check_partition(base, directory)
        for directory in self._array_paths:
            await self._check_array(base, directory)

    async def _check_partition(self, base: VersionTree, directory: bytes) -> None:
        """A run may replace parts that the base still has, and the save of that may be repeated."""
        files = self._iterate_base_files(base, directory)
        paths = {path async for path in files if os.path.dirname(path) == directory}
        parts = set(filter(self._is_part, paths))
        other_parts = {path for path in parts if not self._has_path(path)}
        removed_parts = self._removed_parts.get(directory)
        if removed_parts and (removed_parts <= paths or await self._is_saved(base, parts - other_parts)):
            return
        if other_parts:
            raise self._create_error(base, directory, min(other_parts))

    async def _check_array(self, base: VersionTree, directory: bytes) -> None:
        """Tasks that each create the array write disjoint chunks. Other metadata is an ordinary conflict."""
        other_path, common_chunks = None, set()
        async for path in self._iterate_base_files(base, directory):
            if not self._has_path(path):
                other_path = path
            elif os.path.basename(path) not in ZARR_METADATA_NAMES:
                common_chunks.add(path)
        if other_path and (
            self.overwrites
            or not self._has_chunks(directory)
            or (common_chunks and not await self._is_saved(base, common_chunks))
        ):
            raise self._create_error(base, directory, other_path)

    async def _is_saved(self, base: VersionTree, paths: set[bytes]) -> bool:
        """Return whether the base has `paths` from a save of this run, judged by their mtimes.

        Equal content is no evidence, and neither is a file that an earlier run left in the output directory.
        """
        local_paths = {create_entry_key(os.path.join(self._prefix, path)): path for path in paths}
        for key, entry in (await base.find_items(local_paths)).items():
            status = os.lstat(os.path.join(self._root, local_paths[key]))
            if not self._run_started_at * 1e9 <= entry.mtime_ns == status.st_mtime_ns <= status.st_ctime_ns:
                return False
        return bool(paths)

    def _is_part(self, path: bytes) -> bool:
        return path.endswith(b".parquet") and bool(
            RANDOM_PART_PATTERN.search(os.path.join(self._prefix, path))
        )

    def _has_chunks(self, directory: bytes) -> bool:
        listings = os.walk(os.path.join(self._root, directory))
        return any(name not in ZARR_METADATA_NAMES for _, _, names in listings for name in names)

    def _has_path(self, path: bytes) -> bool:
        return os.path.lexists(os.path.join(self._root, path))

    def _is_array_metadata(self, path: bytes) -> bool:
        with (
            contextlib.suppress(OSError, ValueError, AttributeError),
            open(os.path.join(self._root, path), "rb") as file,
        ):
            return bool(json.load(file).get("node_type") == "array")
        return False

    async def _iterate_base_files(self, base: VersionTree, directory: bytes) -> AsyncIterator[bytes]:
        """`directory` and the yielded paths are relative to the results' directory."""
        async for path in iterate_files(base, os.path.join(self._prefix, directory).rstrip(b"/")):
            yield path.removeprefix(self._prefix).lstrip(b"/")

    def _create_error(self, base: VersionTree, directory: bytes, path: bytes) -> Exception:
        problem = (
            f"{base.version.label} has an earlier result there, whose "
            f"{os.fsdecode(os.path.join(self._prefix, path))} would become a part of this one: choose "
            "another --into, or first remove that result with `pinch publish --base --remove`. If both are "
            "parts of one result, add this one with `pinch publish --base`"
        )
        return create_source_error(self._root, directory, problem)


async def iterate_files(tree: VersionTree, root: bytes) -> AsyncIterator[bytes]:
    async for key, entry in tree.iterate_items(create_entry_ranges(root)):
        if not stat.S_ISDIR(entry.mode):
            yield parse_entry_key(key)
