"""Compares an export's destination with the version, and refuses before anything is changed."""

import errno
import os
import stat
from collections.abc import Collection
from dataclasses import dataclass, field

from pinch.common.transport.status import ConflictError
from pinch.tools.datasets.directory import ExportScope, FileState, compare_directory, convert_os_errors
from pinch.tools.datasets.extra_paths import find_protected_path, iterate_extra_paths, list_mount_points
from pinch.tools.datasets.permissions import can_set_attributes, list_obstacles
from pinch.tools.process_pool import BatchProcessPool
from pinch.tools.publisher.bookkeeping import is_partial_file
from pinch.tools.publisher.transfer import ProgressCallback

MAX_LISTED_PATH_COUNT = 5
SHORT_NAME_BYTES = 128  # No file system in use has a lower limit.


@dataclass
class ExportPlan:
    """The default is the plan for an empty destination. All paths are local."""

    states: bytearray = field(default_factory=bytearray)  # A FileState for each entry, in manifest order.
    removed_paths: list[bytes] = field(default_factory=list)  # A directory follows its content.
    replaced_count: int = 0  # The version has other content at so many of removed_paths.
    partial_paths: list[bytes] = field(default_factory=list)  # Left by an interrupted export.


async def plan_export(
    pool: BatchProcessPool, selection: ExportScope, allows_deletion: bool, report_progress: ProgressCallback
) -> ExportPlan:
    """Raise ConflictError unless the plan makes the destination exactly `selection`."""
    plan, destination, label = ExportPlan(), selection.directory.path, selection.tree.version.label
    extra_roots: list[bytes] = []  # These and modified_roots are paths in the version.
    modified_roots: list[bytes] = []
    extended_directories: set[bytes] = set()  # The export adds entries to them.
    foreign_directories: list[bytes] = []  # Other users', with another mode than the version's.

    def record_state(path: bytes, state: FileState) -> None:
        local_path = selection.directory.get_local_path(path)
        with convert_os_errors("read", local_path):
            if state == FileState.EXTRA:
                if is_partial_file(path) and not stat.S_ISDIR(os.lstat(local_path).st_mode):
                    plan.partial_paths.append(local_path)
                else:
                    extra_roots.append(path)
                return
            if state == FileState.MISSING:
                extended_directories.add(os.path.dirname(local_path))
                _check_name_length(destination, local_path)
            elif state == FileState.METADATA and not can_set_attributes(local_path):
                if stat.S_ISDIR(os.lstat(local_path).st_mode):
                    foreign_directories.append(local_path)
                else:  # Another user's file gets the version's mode and time only by being replaced.
                    state = FileState.MODIFIED
        if state == FileState.MODIFIED:
            modified_roots.append(path)
        plan.states.append(state)

    await compare_directory(pool, selection, False, record_state, report_progress)
    mount_points = list_mount_points(destination)
    modified_paths = list(map(selection.directory.get_local_path, modified_roots))
    if not allows_deletion:
        refuse_differing_paths(
            modified_paths
            + [
                selection.directory.get_local_path(root)
                for root in extra_roots
                if any(iterate_extra_paths(selection, root, mount_points))
            ],
            label,
        )
    for root in extra_roots + modified_roots:
        plan.removed_paths += iterate_extra_paths(selection, root, mount_points)
    plan.replaced_count = len(modified_paths)
    refuse_paths(
        set(modified_paths).difference(plan.removed_paths),
        f"have excluded content, but are files in {label}",
        "move that content, or exclude these paths",
    )
    if protected := find_protected_path(destination, plan.removed_paths, mount_points):
        raise ConflictError(
            f"--delete would remove files of {os.fsdecode(protected[0])!r}, which is {protected[1]}: "
            "nothing was changed; exclude it, remove it yourself, or choose another directory"
        )
    with convert_os_errors("read", destination):
        written_directories = [
            path for path in extended_directories if os.path.isdir(path) and os.path.realpath(path) == path
        ]
        obstacles = foreign_directories + list_obstacles(written_directories, plan.removed_paths)
    refuse_paths(
        obstacles, "cannot be changed by this user", "export as their owner, or choose another directory"
    )
    return plan


def refuse_differing_paths(local_paths: Collection[bytes], label: str) -> None:
    remedy = "pass --exclude for each one to keep, and --delete to replace or remove the others"
    refuse_paths(local_paths, f"differ from {label} or are not in it", remedy)


def refuse_paths(local_paths: Collection[bytes], problem: str, remedy: str) -> None:
    if local_paths:
        examples = ", ".join(repr(os.fsdecode(path)) for path in sorted(local_paths)[:MAX_LISTED_PATH_COUNT])
        raise ConflictError(
            f"{len(local_paths)} existing path(s) {problem}, such as {examples}: "
            f"nothing was changed; {remedy}"
        )


def _check_name_length(destination: bytes, local_path: bytes) -> None:
    """Look the name up in `destination`: its directory may be absent, and some limits are in characters."""
    if len(name := os.path.basename(local_path)) > SHORT_NAME_BYTES:
        try:
            os.lstat(os.path.join(destination, name))
        except OSError as error:
            if error.errno == errno.ENAMETOOLONG:
                raise ConflictError(
                    f"the name of {os.fsdecode(local_path)!r} is too long for that file system: nothing was "
                    "changed; exclude it"
                ) from None
