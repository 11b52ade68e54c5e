"""What a publish changes in the latest version, and whether that is plausible."""

import os
import stat
from collections.abc import Callable
from dataclasses import dataclass

from pinch.common.errors import UsageError
from pinch.model.manifest import Entry
from pinch.model.protocol import Version
from pinch.tools.datasets.diff import Change, iterate_changes
from pinch.tools.datasets.tree import VersionTree

FILE_OVERHEAD_BYTES = 4096  # With it, the sizes of small files do not decide what is "most".


@dataclass
class ChangeSummary:
    """The counts are of files, and the sizes are those of whole files."""

    added_count: int = 0
    added_bytes: int = 0
    modified_count: int = 0
    modified_bytes: int = 0
    removed_count: int = 0
    removed_bytes: int = 0
    metadata_count: int = 0  # Only the mode or the modification time differs.
    directory_count: int = 0  # Directories that are added or removed, or whose mode differs.


async def summarize_changes(
    old_tree: VersionTree,
    new_tree: VersionTree,
    allows_removal: bool,
    check_change: Callable[[Change], None] | None,
) -> ChangeSummary:
    """Raise UsageError if `new_tree` lacks most of the files or bytes of `old_tree`."""
    summary = ChangeSummary()
    removed_path = b""
    async for change in iterate_changes(old_tree, new_tree, b""):
        if check_change:
            check_change(change)
        kind, path, old, new = change
        old_file, new_file = _select_file(old), _select_file(new)
        summary.directory_count += (old_file, new_file) != (old, new)
        if old_file and new_file and kind == "metadata":
            summary.metadata_count += 1
        elif old_file and new_file:
            summary.modified_count += 1
            summary.modified_bytes += new_file.size
        elif new_file:
            summary.added_count += 1
            summary.added_bytes += new_file.size
        elif old_file:
            summary.removed_count += 1
            summary.removed_bytes += old_file.size
            removed_path = removed_path or path
    version = old_tree.version
    removed_weight = summary.removed_bytes + FILE_OVERHEAD_BYTES * summary.removed_count
    total_weight = version.size + FILE_OVERHEAD_BYTES * version.file_count
    is_most = 2 * summary.removed_count > version.file_count or 2 * removed_weight > total_weight
    if is_most and not allows_removal:
        raise _create_removal_error(
            version,
            f"{summary.removed_count} of its {version.file_count} files and {summary.removed_bytes} of its "
            f"{version.size} bytes, such as {os.fsdecode(removed_path)!r}",
        )
    return summary


def check_file_count(version: Version, file_count: int) -> None:
    """Refuse before the upload if `file_count` alone shows that most of `version` would be removed."""
    if 2 * file_count < version.file_count:
        raise _create_removal_error(
            version, f"at least {version.file_count - file_count} of its {version.file_count} files"
        )


def _select_file(entry: Entry | None) -> Entry | None:
    return None if entry is None or stat.S_ISDIR(entry.mode) else entry


def _create_removal_error(version: Version, amount: str) -> UsageError:
    return UsageError(
        f"the new version would remove most of {version.label}: {amount}. A version is the whole source "
        f"directory: pass --base {version.dataset_name} to add to the latest version, publish the complete "
        "tree, or pass --allow-removal"
    )
