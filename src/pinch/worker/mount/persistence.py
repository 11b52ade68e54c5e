"""Saves an overlay's changes in the output directory, and restores them for a later mount."""

import os
import stat
from collections.abc import Iterator
from urllib.parse import quote_from_bytes, unquote_to_bytes

from pinch.common.errors import FormatError
from pinch.model.manifest import join_path
from pinch.worker.mount.nodes import ROOT_NODE_ID, Node
from pinch.worker.mount.output import Change
from pinch.worker.mount.overlay import Overlay
from pinch.worker.mount.snapshot import STATE_DIRECTORY_NAME, sync_path


def iterate_changes(overlay: Overlay) -> Iterator[Change]:
    for node in overlay.version_nodes.values():
        if not node.exists or node.source is None:
            continue
        path, entry = node.path, node.source.entry
        for name in node.hidden_names if node.is_directory else ():
            yield Change(quote_from_bytes(join_path(path, name)))
        is_modified = not node.is_directory and (node.has_patch or node.mtime_ns != entry.mtime_ns)
        if path and (is_modified or not node.is_at_source_path or node.mode != entry.mode):
            yield Change(
                quote_from_bytes(path),
                quote_from_bytes(node.source.path),
                node.mode,
                node.size,
                node.mtime_ns,
                node.inherited,
                node.has_patch,
            )


def save_changes(overlay: Overlay) -> None:
    if overlay.has_unsaved_changes:
        overlay.begin_change()
        # After a power failure, a range that is recorded as written must not read as zeros.
        while overlay.unsynced_patches:
            if (node := overlay.unsynced_patches.pop()).has_patch and node.exists:
                os.fsync(overlay.get_descriptor(node))
                overlay.release_descriptor(node)
        overlay.output.save_state(overlay.version, list(iterate_changes(overlay)))
        overlay.has_unsaved_changes = False


def sync_node(overlay: Overlay, node: Node) -> None:
    if not node.is_directory and (node.is_stored or node.has_patch):
        os.fsync(overlay.get_descriptor(node))
    directory = node if node.is_directory else node.links[0][0] if node.links else None
    if directory and directory.exists and overlay.has_state and (directory.is_stored or not directory.links):
        sync_path(overlay.get_stored_path(directory))
    save_changes(overlay)


def close_overlay(overlay: Overlay) -> str | None:
    """Save everything and return a summary. If nothing differs from the version, leave nothing."""
    if not overlay.has_state:
        return None
    save_changes(overlay)
    for node in overlay.nodes.values():
        node.close_descriptor()
    stored = [node for node in overlay.nodes.values() if node.is_stored and node.exists]
    changes = list(iterate_changes(overlay))
    if overlay.has_changes and not changes and all(node.source for node in stored):
        for path in sorted(map(overlay.get_stored_path, stored), reverse=True):
            os.rmdir(path)
        overlay.output.remove_state()
        return None
    file_count = sum(not node.is_directory for node in stored)
    summary = f"output is in {overlay.output.path}: {file_count} new or rewritten file(s)"
    stored_paths = {quote_from_bytes(node.path) for node in stored if not node.source}
    if changed_paths := {
        change.path for change in changes if change.source or change.path not in stored_paths
    }:
        summary += (
            f", and changes to {len(changed_paths)} path(s) of the version, "
            "which a mount with this --output-directory shows"
        )
    return summary


def restore_overlay(overlay: Overlay) -> None:
    state = overlay.output.load_state()
    if state is None:
        return
    # Parents come first. For one path, a deletion precedes what replaces it, and ordinary files come last.
    items: list[tuple[bytes, int, Change | os.stat_result]] = [
        (unquote_to_bytes(change.path), change.source is not None, change) for change in state.changes
    ]
    items += [(path, 2, status) for path, status in walk_tree(os.fsencode(overlay.output.path), b"")]
    linked_nodes: dict[int, Node] = {}
    for path, _, item in sorted(items, key=lambda item: item[:2]):
        *directory_names, name = path.split(b"/")
        parent = overlay.get_node(ROOT_NODE_ID)
        for directory_name in directory_names:
            child = overlay.get_child(parent, directory_name)
            if child is None or not child.is_directory:
                raise FormatError(f"the parent directory of {os.fsdecode(path)} is missing")
            parent = child
        if isinstance(item, Change):
            restore_change(overlay, parent, name, item)
        elif (node := overlay.get_child(parent, name)) and node.is_directory and stat.S_ISDIR(item.st_mode):
            node.is_stored = True
        else:
            node = linked_nodes.get(item.st_ino) or overlay.add_stored_node(item, item.st_mode)
            if item.st_nlink > 1 and not node.is_directory:
                linked_nodes[item.st_ino] = node
            parent.detach_child(name)
            parent.attach_child(name, node)
    for node in overlay.nodes.values():
        node.is_in_snapshot = node.has_patch or (node.is_stored and stat.S_ISREG(node.mode))


def restore_change(overlay: Overlay, parent: Node, name: bytes, change: Change) -> None:
    if change.source is None:
        parent.children[name] = None
        parent.hidden_names.add(name)
        return
    source = overlay.manifest.find_file(unquote_to_bytes(change.source))
    if source is None:
        raise FormatError(f"{overlay.version.label} has no path {change.source}")
    node = overlay.get_child(parent, name)
    if node is None:
        node = overlay.add_node(Node.from_file(source))
        parent.attach_child(name, node)
    node.mode, node.size, node.mtime_ns = change.mode, change.size, change.mtime_ns
    node.inherited, node.has_patch = change.inherited, change.has_patch
    # The server died between deleting the file, or making its patch an ordinary file, and saving the state.
    if node.has_patch and not os.path.lexists(overlay.get_stored_path(node)):
        node.has_patch = False
        parent.detach_child(name)
        overlay.has_outdated_state = True


def walk_tree(root: bytes, directory: bytes) -> Iterator[tuple[bytes, os.stat_result]]:
    for name in os.listdir(os.path.join(root, directory)):
        if (path := join_path(directory, name)) != STATE_DIRECTORY_NAME.encode():
            status = os.lstat(os.path.join(root, path))
            yield path, status
            if stat.S_ISDIR(status.st_mode):
                yield from walk_tree(root, path)
