"""Keeps the symlinks of a part of a version within that part.

A link whose target is outside is replaced with the target's content, as in a publish. Without
`keeps_symlinks`, every link is.
"""

import os
from collections import deque
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from pinch.common.errors import UsageError
from pinch.model.manifest import join_path
from pinch.model.symlinks import create_relative_target, is_target_contained
from pinch.tools.datasets.tree import VersionPiece, VersionTree
from pinch.tools.publisher.exclusions import iterate_ancestors


class LinkOrigin(NamedTuple):
    """The version's `source_path` is copied to `path`."""

    source_path: bytes
    path: bytes

    def translate_path(self, source_path: bytes) -> bytes:
        relative_path = source_path[len(self.source_path) :].lstrip(b"/")
        return join_path(self.path, relative_path) if relative_path else self.path


def is_within(path: bytes, directory: bytes) -> bool:
    return not directory or (path + b"/").startswith(directory + b"/")


async def iterate_contained_pieces(
    tree: VersionTree, root: LinkOrigin, is_excluded: Callable[[bytes], bool], keeps_symlinks: bool = True
) -> AsyncIterator[VersionPiece]:
    """Yield the pieces at and below `root.path`. A directory precedes its children, which are adjacent."""
    pending = deque([[root]])  # Each directory to copy, after the origins that contain it.
    while pending:
        origins = pending.popleft()
        origin = origins[-1]
        async for piece in tree.iterate_pieces(
            origin.source_path, partial(_is_excluded, is_excluded, origin)
        ):
            path = origin.translate_path(piece.path)
            if piece.path == origin.source_path and len(origins) > 1:
                continue  # It was yielded in place of the link.
            if not piece.entry.is_symlink or (
                keeps_symlinks and is_target_contained(piece.path, piece.content, origin.source_path)
            ):
                yield piece if path == piece.path else replace(piece, path=path)
                continue
            target = await tree.resolve_file(piece.path)
            container = next((item for item in origins if is_within(target.path, item.source_path)), None)
            if container and keeps_symlinks:
                text = create_relative_target(path, container.translate_path(target.path))
                yield VersionPiece(path, replace(piece.entry, content=text), 0, 0, text)
            elif any(map(is_excluded, iterate_ancestors(target.path))):
                raise UsageError(
                    f"{os.fsdecode(path)!r} in {tree.version.label} is a symlink to the excluded path "
                    f"{os.fsdecode(target.path)!r}: exclude the symlink too"
                )
            elif not target.is_directory:
                async for target_piece in tree.iterate_pieces(target.path, lambda path: False):
                    yield replace(target_piece, path=path)
            elif any(is_within(item.source_path, target.path) for item in origins):
                raise UsageError(
                    f"{os.fsdecode(path)!r} in {tree.version.label} is a symlink to a directory that "
                    f"contains {os.fsdecode(root.path)!r} or the symlink: exclude it, or select its target"
                )
            else:
                yield VersionPiece(path, target.entry, 0, 0, b"")
                pending.append([*origins, LinkOrigin(target.path, path)])


def _is_excluded(is_excluded: Callable[[bytes], bool], origin: LinkOrigin, source_path: bytes) -> bool:
    """What is excluded under its own path is not copied under that of a link either."""
    return is_excluded(source_path) or (
        origin.path != origin.source_path and is_excluded(origin.translate_path(source_path))
    )
