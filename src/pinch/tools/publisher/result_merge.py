"""Detects a save that would merge an array or a table with an earlier result at its path.

Readers take every file in such a directory for a part of it, and Zarr writes none for fill values.
"""

import contextlib
import json
import os
import re
import stat
from collections import defaultdict
from collections.abc import AsyncIterator, Callable

from pinch.model.manifest import create_entry_key, parse_entry_key
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.numbered_files import get_series_numbers, get_series_template
from pinch.tools.publisher.save_history import BaseHistory
from pinch.tools.publisher.source import create_source_error
from pinch.tools.publisher.table_parts import TABLE_SUFFIXES, is_numbered_part, is_part_series
from pinch.worker.outputs.chunk_digests import is_chunk_name

TABLE_MARKER_NAMES = (b"_SUCCESS", b"_metadata", b"_common_metadata")
ZARR_METADATA_NAMES = (b".zarray", b".zattrs", b".zmetadata", b"zarr.json")
MERGE_REMEDY = "choose another --into, or first remove that result with `pinch publish --base --remove`"
# pyarrow and pandas write no marker, and name each part by a UUID, so a rerun replaces no file.
# Outside a directory KEY=VALUE or NAME.parquet, a UUID after a custom prefix identifies a whole table.
RANDOM_PART_PATTERN = re.compile(
    rb"((=[^/]*|\.parquet)/[^/]*|(\A|/)(part|data)?[-_.\d]*)"
    rb"[0-9a-f]{8}(-?[0-9a-f]{4}){4}[0-9a-f]{8}[^/]*\.parquet\Z"
)


class MergeChecker:
    def __init__(self, root: bytes, prefix: bytes, command: str, started_at: float) -> None:
        """`root` is the results' directory, and `prefix` is its path in the version.

        `command` and `started_at` are the run's, the former as in its provenance.
        """
        self._command = command
        self._started_at = started_at
        self._root = root
        self._prefix = prefix
        self.overwrites = False
        self.extended_directories: set[bytes] = set()  # The run has seen their other files in its version.
        self.deleted_results: set[bytes] = set()  # Files of the base. The save removes them or is refused.
        self._array_paths: set[bytes] = set()
        self.chunk_paths: set[bytes] = (
            set()
        )  # The created, rewritten and deleted files with a Zarr chunk's name.
        self._table_paths: set[bytes] = set()
        self._partition_paths: set[bytes] = set()
        # The first and the last path of each series of numbered files, by its template.
        self._series: dict[bytes, tuple[bytes, bytes]] = {}

    def add_file(self, path: bytes) -> None:
        """`path` is a regular file that the run has created."""
        directory, name = os.path.split(path)
        if name == b".zarray" or (name == b"zarr.json" and self._is_array_metadata(path)):
            self._array_paths.add(directory)
        elif name in TABLE_MARKER_NAMES:
            self._table_paths.add(directory)
        elif self._is_part(path) and directory not in self.extended_directories:
            self._partition_paths.add(directory)
        if (template := get_series_template(path)) != path and (
            self.overwrites
            or name.endswith(TABLE_SUFFIXES)
            or is_numbered_part(os.path.join(self._prefix, path))
        ):
            paths = sorted([*self._series.get(template, ()), path], key=get_series_numbers)
            self._series[template] = paths[0], paths[-1]

    async def check_base(self, history: BaseHistory) -> None:
        base = history.base
        for directory in self._table_paths:
            async for path in self._iterate_base_files(base, directory):
                if not self._has_path(path):
                    raise self._create_error(base, directory, path)
        for directory in self._partition_paths:
            async for path in self._iterate_base_files(base, directory):
                if os.path.dirname(path) == directory and self._is_part(path) and not self._has_path(path):
                    raise self._create_error(base, directory, path)
        for directory in self._array_paths:
            await self._check_array(history, directory)
        await self._check_series(history)

    async def check_inherited_arrays(
        self, history: BaseHistory, origin: VersionTree | None, is_removed: Callable[[bytes], bool]
    ) -> None:
        """Refuse a rerun that fills an array of the base, whose metadata the output need not have.

        The run has seen `origin`, and has deleted or rewritten its paths that `is_removed` accepts.
        """
        base = history.base
        paths = {create_entry_key(os.path.join(self._prefix, path)): path for path in self.chunk_paths}
        common_chunks = [paths[key] for key in await base.find_items(paths)]
        cleared_chunks = {  # A version after the run's has deleted them.
            paths[key]
            for key, entry in (await origin.find_items(paths) if origin else {}).items()
            if stat.S_ISREG(entry.mode)
        }.difference(common_chunks)
        common_chunks += cleared_chunks
        markers = {
            create_entry_key(os.path.join(self._prefix, directory, name)): directory
            for parent in set(map(os.path.dirname, common_chunks))
            for directory in (*iterate_ancestors(parent), b"")
            for name in (b".zarray", b"zarr.json")
        }
        nodes = {markers[key] for key in await base.find_items(markers)}
        arrays = defaultdict(list)
        for path in common_chunks:
            directory = next((item for item in (*iterate_ancestors(path), b"") if item in nodes), None)
            if directory is None or directory in self._array_paths:
                continue
            # Tasks that each create the array again delete all of its chunks.
            if path not in cleared_chunks or not self._has_metadata(directory):
                arrays[directory].append(path)
        for directory, own_paths in arrays.items():
            present_paths = [path for path in own_paths if path not in cleared_chunks]
            if present_paths and await self._is_repeated_save(base, present_paths):
                continue
            other_paths = [
                path
                async for path in self._iterate_base_files(base, directory)
                if is_chunk_name(path) and not (self._has_path(path) or is_removed(path))
            ]
            if stale_path := await self._find_joint_write(history, own_paths, other_paths, origin=origin):
                remedy = f"run the analysis again on {base.version.label}"
                raise self._create_error(base, directory, stale_path, remedy)

    async def _check_array(self, history: BaseHistory, directory: bytes) -> None:
        """Tasks that each create the array write disjoint chunks. Other metadata is an ordinary conflict."""
        other_paths, common_chunks = [], []
        async for path in self._iterate_base_files(history.base, directory):
            if not self._has_path(path):
                other_paths.append(path)
            elif os.path.basename(path) not in ZARR_METADATA_NAMES:
                common_chunks.append(path)
        if other_paths and (self.overwrites or not self._has_chunks(directory)):
            raise self._create_error(history.base, directory, other_paths[-1])
        if stale_path := await self._find_joint_write(history, common_chunks, other_paths):
            raise self._create_error(history.base, directory, stale_path)

    async def _check_series(self, history: BaseHistory) -> None:
        """Refuse an output that has only the first files of a series that one earlier version has written.

        Unless they are parts of a table, they are independent results, which only a rerun supersedes.
        """
        templates = {
            create_entry_key(os.path.join(self._prefix, path)): template
            for template, (_, path) in self._series.items()
        }
        directories = defaultdict(set)
        for key in await history.base.find_items(templates):
            directories[os.path.dirname(templates[key])].add(templates[key])
        for directory, common_templates in directories.items():
            other_paths = defaultdict(list)
            async for path in self._iterate_base_files(history.base, directory):
                if (template := get_series_template(path)) in common_templates and not self._has_path(path):
                    other_paths[template].append(path)
            for template, paths in other_paths.items():
                first_path, last_path = self._series[template]
                paths.sort(key=get_series_numbers)
                if get_series_numbers(paths[0]) > get_series_numbers(last_path):
                    series = (os.path.join(self._prefix, path) for path in (first_path, last_path, paths[0]))
                    command = None if is_part_series(*series) else self._command
                    if command is not None and not self.overwrites:
                        continue
                    if stale_path := await self._find_joint_write(history, [last_path], paths[:1], command):
                        raise self._create_error(history.base, directory, stale_path)

    async def _find_joint_write(
        self,
        history: BaseHistory,
        own_paths: list[bytes],
        other_paths: list[bytes],
        command: str | None = None,
        origin: VersionTree | None = None,
    ) -> bytes | None:
        """The output supersedes the result that had `own_paths`. Return one of its `other_paths`."""
        if not (own_paths and other_paths) or await self._is_repeated_save(history.base, own_paths):
            return None
        path = await history.find_joint_write(
            [os.path.join(self._prefix, item) for item in own_paths],
            [os.path.join(self._prefix, item) for item in other_paths],
            command,
            origin,
        )
        return path and path.removeprefix(self._prefix).lstrip(b"/")

    async def _is_repeated_save(self, base: VersionTree, paths: list[bytes]) -> bool:
        """Return whether the run has written all `paths`, and `base` has them with their mtimes."""
        if not all(map(self._has_path, paths)):
            return False
        keys = {create_entry_key(os.path.join(self._prefix, path)): path for path in paths}
        entries = await base.find_items(keys)
        return len(entries) == len(keys) and all(
            self._started_at * 1e9
            <= entry.mtime_ns
            == os.lstat(os.path.join(self._root, keys[key])).st_mtime_ns
            for key, entry in entries.items()
        )

    def _is_part(self, path: bytes) -> bool:
        return path.endswith(b".parquet") and bool(
            RANDOM_PART_PATTERN.search(os.path.join(self._prefix, path))
        )

    def _has_chunks(self, directory: bytes) -> bool:
        listings = os.walk(os.path.join(self._root, directory))
        return any(name not in ZARR_METADATA_NAMES for _, _, names in listings for name in names)

    def _has_metadata(self, directory: bytes) -> bool:
        return any(self._has_path(os.path.join(directory, name)) for name in (b".zarray", b"zarr.json"))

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
            if path not in self.deleted_results:
                yield path.removeprefix(self._prefix).lstrip(b"/")

    def _create_error(
        self, base: VersionTree, directory: bytes, path: bytes, remedy: str = MERGE_REMEDY
    ) -> Exception:
        problem = (
            f"{base.version.label} has an earlier result there, whose "
            f"{os.fsdecode(os.path.join(self._prefix, path))} would become a part of this one: {remedy}. "
            "If both are parts of one result, add this one with `pinch publish --base`"
        )
        return create_source_error(self._root, directory, problem)


async def iterate_files(tree: VersionTree, root: bytes) -> AsyncIterator[bytes]:
    async for key, entry in tree.iterate_items(create_entry_ranges(root)):
        if not stat.S_ISDIR(entry.mode):
            yield parse_entry_key(key)
