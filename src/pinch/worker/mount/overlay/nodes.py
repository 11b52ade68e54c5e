"""Files and directories that a mount has created or opened for writing, and their ancestors."""

import os
import stat
from bisect import bisect_left, bisect_right
from collections.abc import Iterator

from pinch.model.manifest import File, join_path

ROOT_NODE_ID = 1
# The node ID of a version's entry is its manifest ordinal plus 1, which is always less than this.
FIRST_CREATED_NODE_ID = 1 << 30
NOT_CHECKED, NOT_STORED = -2, -1  # No `stat` has checked the file for stores, or no writeback has shown one.


class Node:
    """A node without a `source` is an ordinary file, link or directory in the output directory."""

    __slots__ = (
        "added_names",
        "children",
        "ctime_ns",
        "descriptor",
        "dirty_count",
        "has_pages",
        "has_patch",
        "hidden_names",
        "inherited",
        "is_at_source_path",
        "is_in_snapshot",
        "is_stored",
        "link_target",
        "links",
        "mode",
        "mtime_ns",
        "node_id",
        "open_count",
        "read_write_count",
        "size",
        "source",
        "stale_ranges",
    )

    def __init__(self, node_id: int, mode: int, size: int, mtime_ns: int, source: File | None = None) -> None:
        self.node_id, self.mode, self.size, self.mtime_ns, self.source = node_id, mode, size, mtime_ns, source
        # The output directory does not keep it. None stands for the time at which the version was published.
        self.ctime_ns = None if source else mtime_ns
        self.links: list[tuple[Node, bytes]] = []  # Parent and name; empty for the root and once deleted.
        self.is_at_source_path = False  # Its parent inherits it from the version.
        self.is_stored = False  # It exists at its path in the output directory.
        self.has_patch = False
        self.link_target = b""  # Of a stored symlink, which a reader can still hold after it is replaced.
        self.is_in_snapshot = False  # An earlier mount has stored its file, which must stay unchanged.
        self.descriptor: int | None = None
        self.open_count = 0
        self.read_write_count = 0  # The open handles with O_RDWR, which a writable mapping needs.
        self.has_pages = False  # It may have some in the page cache.
        self.dirty_count = NOT_CHECKED  # Otherwise, the dirty pages whose stores `mtime_ns` covers.
        # Like `inherited`: the ranges of direct writes that the page cache has not read since.
        self.stale_ranges: list[int] | None = None
        # Ascending start and end offsets of the ranges that still come from `source`.
        self.inherited = [0, size] if source and size else []
        if self.is_directory:
            self.children: dict[bytes, Node | None] = {}  # They override the source's. None is deleted.
            self.hidden_names: set[bytes] = (
                set()
            )  # The source's children that are moved, replaced or deleted.
            self.added_names: list[bytes] = []  # Only appended to, so that listing offsets stay valid.

    @classmethod
    def from_file(cls, file: File) -> "Node":
        return cls(file.ordinal + 1, file.entry.mode, file.entry.stat_size, file.entry.mtime_ns, file)

    @property
    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.mode)

    @property
    def may_have_stores(self) -> bool:
        """A store through a mapping changes the mtime, and the kernel does not report it."""
        return self.read_write_count > 0 and self.has_pages

    @property
    def exists(self) -> bool:
        return bool(self.links) or self.node_id == ROOT_NODE_ID

    @property
    def path(self) -> bytes:
        return join_path(self.links[0][0].path, self.links[0][1]) if self.links else b""

    def attach_child(self, name: bytes, child: "Node") -> None:
        if name not in self.children and not child.is_at_source_path:
            self.added_names.append(name)
        self.children[name] = child
        child.links.append((self, name))

    def detach_child(self, name: bytes) -> None:
        if child := self.children.get(name):
            child.hide_source()
            child.links.remove((self, name))
            self.children[name] = None

    def hide_source(self) -> None:
        if self.is_at_source_path:
            parent, name = self.links[0]
            parent.hidden_names.add(name)
            self.is_at_source_path = False

    def remove_inherited_range(self, start: int, end: int) -> None:
        set_range(self.inherited, start, end, is_member=False)

    def split_range(self, start: int, end: int) -> Iterator[tuple[int, int, bool]]:
        """Yield the offset and length of each piece of a range, and whether it is inherited."""
        return iterate_pieces(self.inherited, start, end)

    def close_descriptor(self) -> None:
        descriptor, self.descriptor = self.descriptor, None
        if descriptor is not None:
            os.close(descriptor)


def set_range(boundaries: list[int], start: int, end: int, is_member: bool) -> None:
    """Add a range to, or remove it from, the ascending start and end offsets in `boundaries`."""
    first, last = bisect_left(boundaries, start), bisect_right(boundaries, end)
    boundaries[first:last] = [start] * (first % 2 != is_member) + [end] * (last % 2 != is_member)


def iterate_pieces(boundaries: list[int], start: int, end: int) -> Iterator[tuple[int, int, bool]]:
    """Yield the offset and length of each piece of a range, and whether `boundaries` contains it."""
    index = bisect_right(boundaries, start)
    while start < end:
        stop = min(boundaries[index], end) if index < len(boundaries) else end
        yield start, stop - start, bool(index % 2)
        start, index = stop, index + 1
