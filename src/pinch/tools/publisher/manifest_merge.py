"""Applies edits to a manifest, and loads only the pages around them."""

from collections.abc import Iterator

from pinch.common.errors import FormatError
from pinch.model.digest import count_chunks
from pinch.model.manifest import (
    CHUNKS_PER_SEGMENT,
    ENTRY_PREFIX,
    MAX_LEVEL,
    Entry,
    ManifestBuilder,
    create_entry_key,
    create_inline_key,
    create_segment_key,
)
from pinch.tools.datasets.tree import Subtree, VersionTree, list_children

Edit = tuple[bytes, Entry | None]
"""A key and its new value. None deletes the key."""


def list_content_keys(path: bytes, entry: Entry) -> list[bytes]:
    """Return the keys of the inline data or the segments of a stored entry."""
    if entry.has_inline_item:
        return [create_inline_key(create_entry_key(path))]
    chunk_count = count_chunks(entry.size)
    segment_count = -(-chunk_count // CHUNKS_PER_SEGMENT) if chunk_count > CHUNKS_PER_SEGMENT else 0
    return [create_segment_key(path, index) for index in range(segment_count)]


async def merge_edits(base: VersionTree | None, edits: Iterator[Edit], builder: ManifestBuilder) -> None:
    """Add the items of `base` to `builder`, changed by `edits`, whose keys are sorted and distinct."""
    edit = next(edits, None)

    def apply_edits(stop_key: bytes) -> None:
        nonlocal edit
        while edit and edit[0] < stop_key:
            if edit[1] is not None:
                builder.add_item(edit[0], edit[1])
            edit = next(edits, None)

    async def merge_subtree(tree: VersionTree, subtree: Subtree, level: int) -> None:
        is_edited = edit is not None and edit[0] < subtree.stop_key
        if not is_edited and builder.try_add_subtree(subtree.start_key or ENTRY_PREFIX, subtree.page, level):
            return
        page = await tree.load_page(subtree)
        if bool(page.entries) != (level == 0):
            raise FormatError(f"the manifest of {tree.version.label} is not a balanced tree")
        for child in list_children(subtree, page):
            await merge_subtree(tree, child, level - 1)
        for key, entry in zip(page.keys, page.entries, strict=False):
            apply_edits(key)
            if edit is None or edit[0] != key:
                builder.add_item(key, entry)
        apply_edits(subtree.stop_key)

    if base is None:
        apply_edits(b"\xff")
    else:
        await merge_subtree(base, base.root, await _find_root_level(base))


async def _find_root_level(tree: VersionTree) -> int:
    subtree, level = tree.root, 0
    while level < MAX_LEVEL and (children := list_children(subtree, await tree.load_page(subtree))):
        subtree, level = children[0], level + 1
    return level
