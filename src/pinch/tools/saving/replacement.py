"""Writes the manifest in which some paths of a base have exactly the given entries."""

import heapq
import os
import stat
from collections.abc import Iterable, Mapping
from itertools import groupby
from operator import itemgetter

from msgspec.structs import replace

from pinch.common.errors import UsageError
from pinch.model.manifest import Entry, ManifestBuilder, create_entry_key
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.manifest_merge import Edit, list_content_keys, merge_edits
from pinch.tools.publisher.manifest_writer import ManifestSummary
from pinch.tools.publisher.stored_files import find_entries, iterate_subtrees

DIRECTORY_MODE = stat.S_IFDIR | 0o755


def list_parents(paths: Iterable[bytes]) -> set[bytes]:
    """Return all directories above `paths`, without the root."""
    return {item for parent in set(map(os.path.dirname, paths)) for item in iterate_ancestors(parent)}


async def complete_edits(
    base: VersionTree | None,
    edits: Mapping[bytes, Entry | None],
    parent_modes: Mapping[bytes, int],
    directory_times: Mapping[bytes, int],
    time_ns: int,
) -> dict[bytes, Entry | None]:
    """Return `edits`, in which None removes a path, with the changes that keep the tree valid.

    Missing parents are created, and a removed directory stays if it keeps a child. A directory gets its mtime
    from `directory_times`, or else `time_ns` if it gains or loses a child. Raises UsageError if a path that
    stays would be below a file.
    """
    old = await find_entries(base, {b"", *edits, *list_parents(edits), *directory_times})
    result = {path: entry for path, entry in edits.items() if entry or path in old}
    lost_directories = {path for path in result if _is_directory(old.get(path)) > _is_directory(result[path])}
    roots = [path for path in lost_directories if os.path.dirname(path) not in lost_directories]
    children = [
        path async for path in iterate_subtrees(base, roots, result.__contains__) if path not in result
    ]
    children += (path for path, entry in result.items() if entry)
    child_by_parent = {item: path for path in children for item in iterate_ancestors(os.path.dirname(path))}
    for path, child in ({b"": b""} | child_by_parent).items():
        if path in result and result[path] is None and _is_directory(old[path]):
            del result[path]
        if (entry := result.get(path, old.get(path))) is None:
            result[path] = Entry(parent_modes.get(path, DIRECTORY_MODE), 0, time_ns)
        elif not _is_directory(entry):
            raise UsageError(
                f"cannot save: the new version would have {os.fsdecode(child)!r}, but {os.fsdecode(path)!r} "
                "would be no directory. Save that whole path, with no exclusion in it"
            )
    touched_paths = {os.path.dirname(path) for path, entry in result.items() if not (entry and path in old)}
    for path in {*result, *touched_paths, *directory_times}:
        old_entry, entry = old.get(path), result.get(path, old.get(path))
        if entry and _is_directory(entry) and path in directory_times:
            result[path] = replace(entry, mtime_ns=directory_times[path])
        elif old_entry and entry and _is_directory(old_entry) and _is_directory(entry):
            mtime_ns = max(time_ns, old_entry.mtime_ns + 1) if path in touched_paths else old_entry.mtime_ns
            result[path] = replace(entry, mtime_ns=mtime_ns)
    return result


async def write_manifest(
    base: VersionTree | None,
    edits: Mapping[bytes, Entry | None],
    content_items: Iterable[Edit],
    builder: ManifestBuilder,
) -> ManifestSummary:
    """`edits` is from `complete_edits`. `content_items` has the edits of all other items, sorted by key."""
    old = await find_entries(base, edits)
    size, file_count = (base.version.size, base.version.file_count) if base else (0, 0)
    for sign, entries in ((-1, old), (1, edits)):
        files = [entry for entry in entries.values() if entry and not _is_directory(entry)]
        size, file_count = size + sign * sum(entry.size for entry in files), file_count + sign * len(files)
    items: list[Edit] = [(create_entry_key(path), entry) for path, entry in edits.items()]
    items += ((key, None) for path, entry in old.items() for key in list_content_keys(path, entry))
    items.sort(key=itemgetter(0))
    # The merge is stable, so new content precedes the removal of the old content with the same key.
    groups = groupby(heapq.merge(content_items, items, key=itemgetter(0)), itemgetter(0))
    await merge_edits(base, (next(group) for _, group in groups), builder)
    return ManifestSummary(builder.finish_manifest(), size, file_count)


def _is_directory(entry: Entry | None) -> bool:
    return entry is not None and stat.S_ISDIR(entry.mode)
