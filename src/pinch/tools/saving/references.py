"""Refuses to save a symlink or an HDF5 file whose reference would lead to other data than in the run.

journal/references.md has the order in which HDF5 searches.
"""

import os
import stat
from collections import ChainMap
from collections.abc import Collection, Mapping
from typing import NamedTuple

from pinch.common.errors import ForbiddenError, NotFoundError
from pinch.common.transport.client import MetadataClient
from pinch.model.manifest import join_path, parse_entry_key
from pinch.model.symlinks import MAX_FOLLOWED_LINK_COUNT, split_path
from pinch.tools.datasets.fetcher import open_fetcher
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.hdf5_references import (
    EXTERNAL_STORAGE,
    SYMLINK,
    FileReference,
    has_signature,
    list_hdf5_references,
)
from pinch.tools.publisher.references import OWN_PATH_PATTERN, describe_broken_reference
from pinch.tools.publisher.stored_files import FileFingerprint, iterate_stored_files
from pinch.tools.saving.run_view import RunView
from pinch.tools.saving.source import RecordedSource, create_file_error
from pinch.worker.ipc.mount_root import get_parent_directory, resolve_path
from pinch.worker.outputs.state import decode_path

# A reference's content is the digest of its file, the path of its directory, None if it is dangling, or this.
UNSAVED_CONTENT = "unsaved"

StoredReferences = list[tuple[bytes, FileReference]]
"""Each with the path of its file, relative to the source."""


class ResolvedReference(NamedTuple):
    path: bytes
    reference: FileReference
    version_paths: list[bytes]  # Where a reader of the new version searches, in order.
    content: str | None  # In the run. None if the analysis's working directory has decided that.


class _TreeOverlay:
    """`tree`, with the run's `files` in place of its own. None deletes a path."""

    def __init__(
        self,
        source: RecordedSource,
        files: Mapping[bytes, FileFingerprint | None],
        tree: VersionTree | None,
        is_related: bool = True,
    ) -> None:
        """Unless `is_related`, the directories of `tree` are not those that the run has seen."""
        self._source, self._files, self._tree, self._is_related = source, files, tree, is_related
        self._entries: dict[bytes, tuple[FileFingerprint | None, bytes]] = {}

    async def load_entries(self, tree: VersionTree | None, paths: Collection[bytes]) -> None:
        async for path, file in iterate_stored_files(tree, paths):
            self._entries[path] = file.compute_state(), file.entry.content * stat.S_ISLNK(file.entry.mode)

    async def _load_entry(self, path: bytes) -> tuple[FileFingerprint | None, bytes]:
        """Return the state, and a symlink's target."""
        if path in self._files:
            if (state := self._files[path]) and stat.S_ISLNK(state.mode):
                try:
                    return state, os.readlink(self._source.root + b"/" + self._source.get_relative_path(path))
                except OSError:  # It is excluded, and was removed after the run.
                    return state, b"/"
            return state, b""
        if path not in self._entries:
            await self.load_entries(self._tree, [path])
        return self._entries.setdefault(path, (None, b""))

    async def resolve_content(self, path: bytes) -> str | None:
        remaining, resolved, link_count = split_path(path)[::-1], list[bytes](), 0
        while remaining and link_count <= MAX_FOLLOWED_LINK_COUNT:
            if (name := remaining.pop()) == b"..":
                if not resolved:
                    return UNSAVED_CONTENT
                resolved.pop()
                continue
            state, target = await self._load_entry(b"/".join([*resolved, name]))
            if target.startswith(b"/") or (state and state.digest is None):
                return UNSAVED_CONTENT
            remaining += split_path(target)[::-1]
            resolved += [name] * (not target)
            link_count += bool(target)
        path = b"/".join(resolved)
        state, _ = await self._load_entry(path)
        if remaining or (path and not state):
            return None
        if state and stat.S_ISREG(state.mode):
            return state.digest
        return f"/{os.fsdecode(path)}" if not path or path in self._files or self._is_related else None


def scan_references(source: RecordedSource) -> StoredReferences:
    """Also compares the directory with its record, as far as that needs no hash."""
    references: StoredReferences = []
    for file in source.scan_files():
        if file.link_target:
            references.append((file.path, FileReference(SYMLINK, file.link_target)))
        elif file.size:
            try:
                descriptor = os.open(source.root + b"/" + file.path, os.O_RDONLY | os.O_NONBLOCK)
                with open(descriptor, "rb") as stream:
                    if has_signature(stream, file.size):
                        references += ((file.path, item) for item in list_hdf5_references(stream))
            except OSError as error:
                raise create_file_error(source.root, file.path, str(error.strerror)) from None
    return references


class RunResolver:
    """Finds what the references led to in the run, from its record. It looks up nothing in a mount."""

    def __init__(self, source: RecordedSource, view: RunView, run_tree: VersionTree | None) -> None:
        """`run_tree` is the run's version. For {results}, it is None unless they are saved in its dataset."""
        self._source, directory = source, source.directory
        self._state, locations = directory.state, directory.run.locations
        self._inputs = directory.run.input_versions | (self._state.input_versions if self._state else {})
        self._mount_paths = [_resolve_local_path(decode_path(path)) for path in locations.mount_paths]
        self._results_path = _resolve_local_path(
            decode_path(locations.results_path) or ("/dev/null" if self._state else directory.path)
        )
        self._working_directory = os.fsencode(decode_path(locations.working_directory) or "/dev/null")
        name, _, number = directory.run.version.partition("@")
        self._version_key = name.encode(), directory.run.manifest_digest[:12].encode()
        default_path = f"{get_parent_directory()}/{name}-v{number}-{directory.run.manifest_digest[:12]}"
        data_path = next(iter(self._mount_paths), os.fsencode(f"{default_path}/mount/data"))
        self._root = data_path if self._state else self._results_path
        changes = self._state.changes if self._state else []
        # An excluded path that the run has renamed or patched is not in the view.
        files: dict[bytes, FileFingerprint | None] = {
            os.fsencode(decode_path(item.path)): FileFingerprint(0, None) for item in changes
        }
        files = {path: state for path, state in files.items() if path not in view.attribute_changes}
        self._own_tree = _TreeOverlay(source, ChainMap(view.files, files), run_tree if self._state else None)
        self._data_tree = self._own_tree if self._state else _TreeOverlay(source, {}, run_tree)

    async def resolve_references(
        self, references: StoredReferences, metadata: MetadataClient, timeout_seconds: float
    ) -> list[ResolvedReference]:
        """Return those that have resolved in the run, or may have."""
        items = [await self._resolve_reference(*item) for item in references]
        # HDF5 also searches the analysis's working directory, which may have been any directory of the run.
        suffixes = {
            item.reference: os.path.normpath(b"/" + item.reference.target.lstrip(b"/"))
            for item in items
            if not (item.content or item.reference.kind == SYMLINK or os.path.isabs(item.reference.target))
        }
        absent_suffixes = set(suffixes.values())
        for path in self._source.directory.files if suffixes else ():
            absent_suffixes -= _list_suffixes(path)
        for label, digest in self._inputs.items():
            if absent_suffixes:
                reference = f"{label.partition('@')[0]}@{digest}"
                try:
                    async with open_fetcher(metadata, reference, timeout_seconds) as fetcher:
                        async for key, _ in VersionTree(fetcher).iterate_items(create_entry_ranges(b"")):
                            absent_suffixes -= _list_suffixes(parse_entry_key(key))
                except (ForbiddenError, NotFoundError):
                    absent_suffixes.clear()
        ambiguous = {reference for reference, suffix in suffixes.items() if suffix not in absent_suffixes}
        return [item for item in items if item.content or item.reference in ambiguous]

    async def _resolve_reference(self, path: bytes, reference: FileReference) -> ResolvedReference:
        (kind, target), prefix = reference, self._source.prefix
        is_absolute, directory = os.path.isabs(target), os.path.dirname(path)
        # The paths at which a reader searches next, relative to the source.
        relative_paths = [os.path.join(directory, os.path.basename(target) if is_absolute else target)]
        if kind == EXTERNAL_STORAGE:  # It is relative to the reader's working directory.
            relative_paths = [] if is_absolute else [*relative_paths, target]
        version_paths = [join_path(prefix, item) for item in relative_paths]
        if kind == SYMLINK:
            content = await self._own_tree.resolve_content(version_paths[0])
            return ResolvedReference(path, reference, version_paths, content)
        local_paths = [target] * is_absolute + [os.path.join(self._root, item) for item in relative_paths]
        local_paths += [os.path.join(self._working_directory, target)] * (not is_absolute)
        real_paths = list(map(_resolve_local_path, local_paths))
        contents = [await self._find_content(item) for item in real_paths]
        content = next(filter(None, contents), None)
        if OWN_PATH_PATTERN.search(os.path.normpath(target)):  # It has no other content later.
            content = content or UNSAVED_CONTENT
        elif is_absolute and (data_path := _remove_root(real_paths[0], self._mount_paths[:1])) is not None:
            version_paths.insert(0, data_path)  # The readers use the same --mount-path.
        elif is_absolute and contents[0]:  # A reader would get whatever its own machine has there.
            content = UNSAVED_CONTENT
        return ResolvedReference(path, reference, version_paths, content)

    async def _find_content(self, real_path: bytes) -> str | None:
        if (path := _remove_root(real_path, [self._results_path])) is not None:
            if self._state:
                return UNSAVED_CONTENT
            return await self._own_tree.resolve_content(join_path(self._source.prefix, path))
        path = _remove_root(real_path, self._mount_paths[:1])
        if (match := OWN_PATH_PATTERN.search(real_path)) and match["name"]:
            if (match["name"], match["digest"]) != self._version_key:
                is_input = any(
                    digest.encode().startswith(match["digest"]) for digest in self._inputs.values()
                )
                return UNSAVED_CONTENT if is_input else None
            path = match["path"]
        if path is not None:  # With {results}, the run's writes under {data} are unknown.
            return await self._data_tree.resolve_content(path) or (None if self._state else UNSAVED_CONTENT)
        if real_path.startswith(os.fsencode(f"{get_parent_directory()}/")):
            return None
        is_mounted = _remove_root(real_path, self._mount_paths) is not None
        return UNSAVED_CONTENT if is_mounted or os.path.exists(real_path) else None


async def check_references(
    source: RecordedSource,
    references: list[ResolvedReference],
    files: Mapping[bytes, FileFingerprint | None],
    base: VersionTree | None,
    restored_paths: Collection[bytes],
    origin: VersionTree | None,
) -> None:
    """The new version is `base` with `files`, and with the `restored_paths` of the run's version `origin`."""
    tree = _TreeOverlay(source, files, base, origin is not None)
    await tree.load_entries(origin, restored_paths)
    for item in references:
        contents = [await tree.resolve_content(path) for path in item.version_paths]
        content = next((item for item in contents if item not in (None, UNSAVED_CONTENT)), None)
        if content is None or content != (item.content or content):
            problem = f"which {'has other content' if content else 'would not be found'} in the new version"
            raise create_file_error(
                source.root, item.path, describe_broken_reference(item.reference, problem)
            )


def _resolve_local_path(path: str | bytes) -> bytes:
    """A lookup in a mount path, of any user, would fail the runs of that version."""
    normalized_path = os.path.normpath(os.fsencode(path))
    if (match := OWN_PATH_PATTERN.search(normalized_path)) and match["name"]:
        return normalized_path
    return os.fsencode(resolve_path(os.fsdecode(path)))


def _remove_root(path: bytes, roots: list[bytes]) -> bytes | None:
    """Return `path` relative to the first of `roots` that contains it."""
    return next((path[len(root) + 1 :] for root in roots if (path + b"/").startswith(root + b"/")), None)


def _list_suffixes(path: bytes) -> set[bytes]:
    names = path.split(b"/")
    return {b"/" + b"/".join(names[index:]) for index in range(len(names))}
