"""Builds the manifest of a save, for each base that its commit meets."""

import heapq
import sqlite3
import stat
import time
from collections.abc import Sequence
from operator import itemgetter

from msgspec.structs import replace

from pinch.model.digest import CHUNK_BYTES, ChunkReference
from pinch.model.manifest import Entry, ManifestBuilder, parse_entry_key
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.derivation import DerivedManifestWriter
from pinch.tools.publisher.manifest_merge import Edit
from pinch.tools.publisher.manifest_writer import ManifestSummary
from pinch.tools.publisher.provenance import (
    WriterRun,
    copy_items,
    create_items,
    displace_attributions,
    load_writers,
)
from pinch.tools.publisher.source import Piece
from pinch.tools.publisher.stored_files import find_entries, iterate_stored_files, load_states
from pinch.tools.saving.plan import SaveEdits, SavePlan, TreeFinder
from pinch.tools.saving.replacement import complete_edits, list_parents, write_manifest
from pinch.tools.saving.source import CHANGED_PROBLEM, create_file_error
from pinch.worker.outputs.record import compute_data_digest, compute_file_digest


class SaveWriter(DerivedManifestWriter):
    def __init__(
        self,
        plan: SavePlan,
        writer: WriterRun,
        database: sqlite3.Connection,
        extra_items: Sequence[Edit] = (),
    ) -> None:
        super().__init__(database, plan.source.prefix)
        self._plan = plan
        self._writer = writer
        self._extra_items = extra_items
        self._recorded_files = plan.source.directory.files
        self._entries: dict[bytes, Entry] = {}  # The uploaded files' entries, by path in the version.
        self._digests: list[bytes] = []  # The current file's chunk digests.
        self._edits = SaveEdits({}, set(), None)
        self._unchanged_paths: set[bytes] = set()  # The restored paths whose content the base has too.
        self._restored_locations: dict[ChunkReference, tuple[VersionTree, bytes, int]] = {}

    def add_piece(self, piece: Piece, content: bytes) -> None:
        """The digests that are compared with the record are those that the manifest gets."""
        file = piece.file
        self._digests.append(content)
        if (piece.chunk_index + 1) * CHUNK_BYTES >= file.size:
            digest = compute_data_digest(content) if piece.is_inline else compute_file_digest(self._digests)
            self._digests.clear()
            if stat.S_ISREG(file.mode) and digest != self._recorded_files[file.path].digest:
                raise create_file_error(self._plan.source.root, file.path, CHANGED_PROBLEM)
        super().add_piece(piece, content)

    def _add_entry(self, key: bytes, entry: Entry) -> None:
        path = parse_entry_key(key)
        if recorded := self._recorded_files.get(self._plan.source.get_relative_path(path)):
            self._entries[path] = Entry(recorded.mode, entry.size, recorded.mtime_ns, entry.content)

    async def select_edits(self, base: VersionTree | None, find_tree: TreeFinder) -> None:
        self._edits = await self._plan.compute_edits(base, find_tree)

    async def derive_manifest(self, base: VersionTree | None) -> ManifestSummary:
        self.time_ns = time.time_ns()
        files, restored_paths, origin = self._edits
        edits: dict[bytes, Entry | None] = {}
        for path, state in files.items():
            if state and stat.S_ISDIR(state.mode):
                mtime_ns = self._entries[path].mtime_ns if path in self._entries else self.time_ns
                edits[path] = Entry(state.mode, 0, mtime_ns)
            else:
                edits[path] = self._entries[path] if state else None
        old_entries = await find_entries(base, {*files, *self._plan.view.directory_times})
        origin_entries = await find_entries(origin, old_entries)
        later_paths = {path for path, entry in old_entries.items() if entry != origin_entries.get(path)}
        times = self._select_directory_times(old_entries, later_paths)
        retimed_paths = {
            path for path, entry in old_entries.items() if times.get(path, entry.mtime_ns) != entry.mtime_ns
        }
        self.retimed_count = len(retimed_paths - later_paths)
        if base and await self._is_repeated(base, edits, old_entries, later_paths):
            return ManifestSummary(base.version.root, base.version.size, base.version.file_count)
        # Only a task owns its directories. A save's may hold other runs' files.
        states_by_path = {
            path: state
            for path, state in files.items()
            if self._writer.task_name or not (state and stat.S_ISDIR(state.mode))
        }
        other_items = await displace_attributions(base, [*states_by_path, *restored_paths]) if base else []
        other_items += [*create_items(self._writer, states_by_path), *self._extra_items]
        other_items += await copy_items(origin, restored_paths) if origin else []
        base_states, self._unchanged_paths = await load_states(base, restored_paths), set()
        async for path, file in iterate_stored_files(origin, restored_paths):
            change = self._plan.view.attribute_changes.get(path)
            edits[path] = (
                replace(file.entry, mode=change.mode, mtime_ns=change.mtime_ns) if change else file.entry
            )
            other_items += file.items
            if path in base_states and base_states[path].digest == file.compute_state().digest:
                self._unchanged_paths.add(path)
                continue
            for index, chunk in enumerate(file.list_chunks()):
                if origin and chunk not in self._restored_locations:
                    self._restored_locations[chunk] = origin, path, index
                    self.chunks.add_chunk(chunk.digest, chunk.size)
                    self.pending_chunks.append(chunk)
        parents = list_parents({*files, *restored_paths})
        states = await load_states(origin, parents) | self._plan.view.files
        modes = {
            path: item.mode for path in parents if (item := states.get(path)) and stat.S_ISDIR(item.mode)
        }
        items = heapq.merge(
            self._iterate_content_items(), sorted(other_items, key=itemgetter(0)), key=itemgetter(0)
        )
        edits = await complete_edits(base, edits, modes, times, self.time_ns)
        return await write_manifest(base, edits, items, ManifestBuilder(self._add_page))

    def _select_directory_times(
        self, old_entries: dict[bytes, Entry], later_paths: set[bytes]
    ) -> dict[bytes, int]:
        """Return the run's times for the saved directories and for the parents of saved paths.

        `later_paths` have changed since the run's version. The time of such a parent only increases.
        """
        selection, times = self._plan.source.selection, {}
        parents = list_parents(self._edits.files) | ({b""} if self._edits.files else set())
        for path, mtime_ns in self._plan.view.directory_times.items():
            if selection.is_named(path) and not selection.is_excluded(path):
                times[path] = mtime_ns
            elif path in parents:
                old_ns = old_entries[path].mtime_ns if path in later_paths else mtime_ns - 1
                times[path] = mtime_ns if mtime_ns > old_ns else max(self.time_ns, old_ns + 1)
        return times

    async def _is_repeated(
        self,
        base: VersionTree,
        edits: dict[bytes, Entry | None],
        old_entries: dict[bytes, Entry],
        later_paths: set[bytes],
    ) -> bool:
        """Whether `base` has this save already. Since then, other runs may have saved equal files."""
        if (
            self._edits.restored_paths
            or self.retimed_count
            or not await load_writers(base, [self._writer.compute_id()])
        ):
            return False
        states = await load_states(base, edits)
        return all(
            states.get(path) == self._edits.files[path]
            and (
                entry is None or stat.S_ISDIR(entry.mode) or path in later_paths or entry == old_entries[path]
            )
            for path, entry in edits.items()
        )

    async def load_chunk(self, reference: ChunkReference) -> bytes:
        if location := self._restored_locations.get(reference):
            origin, path, index = location
            return bytes(await origin.fetcher.fetch_chunk(reference, path, index))
        return await super().load_chunk(reference)

    def is_inherited(self, path: bytes) -> bool:
        is_replaced = path in self._edits.files or path in self._edits.restored_paths
        return not is_replaced or path in self._unchanged_paths
