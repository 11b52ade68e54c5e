"""The differences between two versions. Pages that both manifests share are skipped with their subtrees."""

import stat
from collections.abc import AsyncIterator
from typing import Literal, NamedTuple

from msgspec.structs import replace

from pinch.common.transport.tasks import gather_all
from pinch.model.manifest import (
    ENTRY_PREFIX,
    INLINE_PREFIX,
    MAX_LEVEL,
    Entry,
    parse_entry_key,
    parse_segment_path,
    validate_entry,
)
from pinch.tools.datasets.tree import KeyRanges, VersionTree, create_entry_ranges, create_segment_ranges

ChangeKind = Literal["added", "removed", "modified", "metadata"]


class Change(NamedTuple):
    kind: ChangeKind
    path: bytes
    old: Entry | None
    new: Entry | None


async def iterate_changes(old_tree: VersionTree, new_tree: VersionTree, root: bytes) -> AsyncIterator[Change]:
    """Yield the changes at and below `root`. A directory's modification time is not compared."""
    if await old_tree.find_entry(root) is None:
        await new_tree.get_entry(root)
    segments = _iterate_unequal_items(old_tree, new_tree, create_segment_ranges(root))
    changed_large_files = {parse_segment_path(key) async for key, _, _ in segments}
    async for key, old, new in _iterate_unequal_entries(old_tree, new_tree, root):
        for entry in filter(None, (old, new)):
            validate_entry(key, entry)
        path = parse_entry_key(key)
        if old is None or new is None:
            yield Change("added" if old is None else "removed", path, old, new)
        elif path in changed_large_files or _describe_content(old) != _describe_content(new):
            yield Change("modified", path, old, new)
        elif old.mode != new.mode or (old.mtime_ns != new.mtime_ns and not stat.S_ISDIR(new.mode)):
            yield Change("metadata", path, old, new)
        changed_large_files.discard(path)
    for path in sorted(changed_large_files):  # Their sizes, modes and times are equal.
        entry = await new_tree.get_entry(path)
        yield Change("modified", path, entry, entry)


def _describe_content(entry: Entry) -> tuple[int, int, bytes]:
    return stat.S_IFMT(entry.mode), entry.size, entry.content


async def _iterate_unequal_entries(
    old_tree: VersionTree, new_tree: VersionTree, root: bytes
) -> AsyncIterator[tuple[bytes, Entry | None, Entry | None]]:
    """Where the inline items of a file differ, its entries have the data, as in format version 1."""
    entries = _iterate_unequal_items(old_tree, new_tree, create_entry_ranges(root))
    pending = await anext(entries, None)
    async for inline_key, old_item, new_item in _iterate_unequal_items(
        old_tree, new_tree, create_entry_ranges(root, INLINE_PREFIX)
    ):
        key = ENTRY_PREFIX + inline_key.removeprefix(INLINE_PREFIX)
        while pending is not None and pending[0] < key:
            yield pending
            pending = await anext(entries, None)
        if pending is not None and pending[0] == key:
            _, old, new = pending
            pending = await anext(entries, None)
        else:
            old = new = await new_tree.get_entry(parse_entry_key(key))
        yield key, _attach_data(old, old_item), _attach_data(new, new_item)
    while pending is not None:
        yield pending
        pending = await anext(entries, None)


def _attach_data(entry: Entry | None, item: Entry | None) -> Entry | None:
    return replace(entry, content=item.content) if entry and item else entry


async def _iterate_unequal_items(
    old_tree: VersionTree, new_tree: VersionTree, ranges: KeyRanges
) -> AsyncIterator[tuple[bytes, Entry | None, Entry | None]]:
    old_level, new_level = [old_tree.root], [new_tree.root]
    for _ in range(MAX_LEVEL):
        shared = {subtree.page for subtree in old_level} & {subtree.page for subtree in new_level}
        old_level = [subtree for subtree in old_level if subtree.page not in shared]
        new_level = [subtree for subtree in new_level if subtree.page not in shared]
        old_children, new_children = await gather_all(
            [old_tree.expand_level(old_level, ranges), new_tree.expand_level(new_level, ranges)]
        )
        if old_children is None and new_children is None:
            break
        old_level = old_level if old_children is None else old_children
        new_level = new_level if new_children is None else new_children
    old_items = old_tree.iterate_items(ranges, old_level)
    old = await anext(old_items, None)
    async for key, entry in new_tree.iterate_items(ranges, new_level):
        while old is not None and old[0] < key:
            yield old[0], old[1], None
            old = await anext(old_items, None)
        if old is None or old[0] != key:
            yield key, None, entry
            continue
        if old[1] != entry:
            yield key, old[1], entry
        old = await anext(old_items, None)
    while old is not None:
        yield old[0], old[1], None
        old = await anext(old_items, None)
