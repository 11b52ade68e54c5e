"""Tells whether an entry of a mount differs from the version's."""

import os

from pinch.model.manifest import File
from pinch.worker.mount.attributes import get_version_ctime
from pinch.worker.mount.nodes import Node
from pinch.worker.mount.overlay import Overlay


def is_node_changed(node: Node) -> bool:
    if node.source is None or node.ctime_ns is not None or node.has_patch:
        return True
    return node.mode != node.source.entry.mode or (
        node.is_directory and bool(node.hidden_names or any(map(node.children.get, node.added_names)))
    )


def find_unchanged_file(overlay: Overlay, node_id: int) -> File | None:
    """Return the version's entry, unless the overlay has created, changed, moved or deleted the node."""
    if node := overlay.nodes.get(node_id):
        file = None if is_node_changed(node) or not node.exists else node.source
    else:
        file = overlay.manifest.get_file(node_id - 1)
    if file is None or has_lost_change(overlay, file.path):
        return None
    return file if get_mount_path(overlay, node_id) == file.path else None


def has_lost_change(overlay: Overlay, path: bytes) -> bool:
    """Whether the kernel may have cached a killed server's change to `path` or to one of its ancestors."""
    while path and overlay.lost_change_paths:
        if path in overlay.lost_change_paths:
            return True
        path = path.rpartition(b"/")[0]
    return False


def get_mount_path(overlay: Overlay, node_id: int) -> bytes:
    """Return the node's current path. It differs from the version's below a renamed directory."""
    if node := overlay.nodes.get(node_id):
        return node.path
    file = overlay.manifest.get_file(node_id - 1)
    assert file is not None
    if not (file.path and overlay.nodes):
        return file.path
    directory, _, name = file.path.rpartition(b"/")
    parent = overlay.manifest.find_file(directory)
    assert parent is not None
    return os.path.join(get_mount_path(overlay, parent.ordinal + 1), name)


def is_status_unchanged(status: os.stat_result, file: File, overlay: Overlay) -> bool:
    """Whether `status`, from another mount of the version, is that of its unchanged `file`."""
    entry = file.entry
    expected = file.ordinal + 1, entry.mode, entry.mtime_ns, get_version_ctime(overlay.version)
    return (status.st_ino, status.st_mode, status.st_mtime_ns, status.st_ctime_ns) == expected
