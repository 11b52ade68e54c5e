"""The targets of a version's symlinks, and the resolution of paths through them.

A stored target is relative, and has `..` only before its first name, at most once for each directory above
the link. A link's own directory is never reached through another link, so this check of each link alone
proves that no chain of links leaves the version.
"""

import errno
import os
from collections.abc import Callable

MAX_FOLLOWED_LINK_COUNT = 40  # As in Linux.


def split_path(path: bytes) -> list[bytes]:
    return [name for name in path.split(b"/") if name not in (b"", b".")]


def is_target_contained(path: bytes, target: bytes, root: bytes = b"") -> bool:
    """Whether `target`, of a link at `path` below the directory `root`, has that form relative to `root`."""
    names = split_path(target)
    parent_count = names.count(b"..")
    return (
        target[:1] not in (b"", b"/")
        and b"\0" not in target
        and b".." not in names[parent_count:]
        and parent_count < len(split_path(path)) - len(split_path(root))
    )


def create_relative_target(path: bytes, target_path: bytes) -> bytes:
    """Return the target of a link at `path` to `target_path`. Both are relative to the same root."""
    return os.path.relpath(b"/" + target_path, os.path.dirname(b"/" + path))


def resolve_path(path: bytes, read_link: Callable[[bytes], bytes | None], follows_last: bool = True) -> bytes:
    """Return `path` without links, like `os.path.realpath`. It need not exist. The root is its own parent.

    `read_link` returns the target of a link, and None for any other path. A loop raises OSError(ELOOP).
    """
    remaining = split_path(path)[::-1]
    resolved: list[bytes] = []
    link_count = 0
    while remaining:
        name = remaining.pop()
        if name == b"..":
            del resolved[-1:]
        elif (remaining or follows_last) and (target := read_link(b"/".join([*resolved, name]))):
            if (link_count := link_count + 1) > MAX_FOLLOWED_LINK_COUNT:
                raise OSError(errno.ELOOP, os.strerror(errno.ELOOP), os.fsdecode(path))
            remaining += split_path(target)[::-1]
        else:
            resolved.append(name)
    return b"/".join(resolved)
