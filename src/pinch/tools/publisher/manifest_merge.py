"""Applies edits to a manifest, and loads only the pages around them."""

from collections.abc import Iterator

from pinch.common.errors import FormatError
from pinch.model.manifest import ENTRY_PREFIX, MAX_LEVEL, Entry, ManifestBuilder
from pinch.tools.datasets.tree import Subtree, VersionTree, list_children

Edit = tuple[bytes, Entry | None]
"""A key and its new value. None deletes the key."""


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
