"""The three-way comparison that decides a save. It does no I/O and knows no file format."""

from collections.abc import Mapping

from pinch.tools.publisher.stored_files import FileFingerprint

Tree = Mapping[bytes, FileFingerprint]
"""The files by path. Trees that are compared may leave out any path that `origin` and `latest` have equal."""


def find_conflicts(origin: Tree, result: Tree, latest: Tree) -> list[bytes]:
    """Return the paths at which replacing `latest` with `result` would discard a change since `origin`."""
    return sorted(
        path for path in {*origin, *latest} if origin.get(path) != latest.get(path) != result.get(path)
    )
