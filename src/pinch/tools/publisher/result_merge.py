"""Detects a save that would merge an array or a table with an earlier result at its path.

Readers take every file in such a directory for a part of it, and Zarr writes none for fill values.
"""

import contextlib
import json
import os
import re
import stat
from collections.abc import AsyncIterator

from pinch.model.manifest import parse_entry_key
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.source import create_source_error

TABLE_MARKER_NAMES = (b"_SUCCESS", b"_metadata", b"_common_metadata")
ZARR_METADATA_NAMES = (b".zarray", b".zattrs", b".zmetadata", b"zarr.json")
# pyarrow and pandas write no marker, and name each part by a UUID, so a rerun replaces no file.
RANDOM_PART_PATTERN = re.compile(rb"[0-9a-f]{8}(-?[0-9a-f]{4}){4}[0-9a-f]{8}[^/]*\.parquet\Z")


class MergeChecker:
    def __init__(self, root: bytes, prefix: bytes) -> None:
        """`root` is the results' directory, and `prefix` is its path in the version."""
        self._root = root
        self._prefix = prefix
        self.overwrites = False
        self.extended_directories: set[bytes] = set()  # The run has seen their other files in its version.
        self._array_paths: set[bytes] = set()
        self._table_paths: set[bytes] = set()
        self._partition_paths: set[bytes] = set()

    def add_file(self, path: bytes) -> None:
        """`path` is a regular file that the run has created."""
        directory, name = os.path.split(path)
        if name == b".zarray" or (name == b"zarr.json" and self._is_array_metadata(path)):
            self._array_paths.add(directory)
        elif name in TABLE_MARKER_NAMES:
            self._table_paths.add(directory)
        elif RANDOM_PART_PATTERN.search(name) and directory not in self.extended_directories:
            self._partition_paths.add(directory)

    async def check_base(self, base: VersionTree) -> None:
        for directory in self._table_paths:
            async for path in self._iterate_base_files(base, directory):
                if not self._has_path(path):
                    raise self._create_error(base, directory, path)
        for directory in self._partition_paths:
            async for path in self._iterate_base_files(base, directory):
                is_part = os.path.dirname(path) == directory and RANDOM_PART_PATTERN.search(path)
                if is_part and not self._has_path(path):
                    raise self._create_error(base, directory, path)
        for directory in self._array_paths:
            await self._check_array(base, directory)

    async def _check_array(self, base: VersionTree, directory: bytes) -> None:
        """Tasks that each create the array write disjoint chunks. Other metadata is an ordinary conflict."""
        is_rerun, other_path = self.overwrites or not self._has_chunks(directory), None
        async for path in self._iterate_base_files(base, directory):
            if not self._has_path(path):
                other_path = path
            elif os.path.basename(path) not in ZARR_METADATA_NAMES:
                is_rerun = True
            if is_rerun and other_path:
                raise self._create_error(base, directory, other_path)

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
