"""Saves an overlay's changes in the output directory, and restores them for a later mount."""

import contextlib
import heapq
import os
import stat
from collections.abc import Iterator
from urllib.parse import quote_from_bytes, unquote_to_bytes

from pinch.common.errors import FormatError
from pinch.model.manifest import join_path
from pinch.worker.mount.overlay.nodes import FIRST_CREATED_NODE_ID, ROOT_NODE_ID, Node
from pinch.worker.mount.overlay.records import iterate_changes
from pinch.worker.mount.overlay.retained_files import RetainedFiles
from pinch.worker.mount.overlay.tree import Overlay, get_stored_mode
from pinch.worker.outputs.snapshot import STATE_DIRECTORY_NAME, sync_path
from pinch.worker.outputs.state import OutputChange

SYNC_THREAD_COUNT = 16  # A file system commits concurrent syncs together.


def sync_node(overlay: Overlay, node: Node) -> None:
    """The state that this saves hides the version's rewritten files, so it syncs their content too."""
    overlay.sync_files(overlay.unsynced_rewrites)
    if not node.is_directory and (node.is_stored or node.has_patch):
        os.fsync(overlay.get_descriptor(node))
    overlay.sync_directory(node if node.is_directory else node.links[0][0] if node.links else None)
    overlay.save_changes()


def sync_output(overlay: Overlay) -> None:
    """Give the files and directories that this mount has changed their exact attributes, and sync them."""
    from pinch.common.system.executor import FallbackExecutor

    def sync_nodes(nodes: list[Node]) -> None:
        for node in nodes:
            path = overlay.get_stored_path(node)
            if not node.source:
                with contextlib.suppress(PermissionError):  # The directory has another owner.
                    os.utime(path, ns=(node.mtime_ns, node.mtime_ns))
                    if stat.S_ISREG(node.mode) and not node.mode & stat.S_IWUSR:
                        os.chmod(path, node.mode & 0o777 | stat.S_IRUSR)  # A later mount writes to a copy.
            sync_path(path)

    nodes = [
        node
        for node in overlay.nodes.values()
        if node.exists
        and (node.is_stored or node.node_id == ROOT_NODE_ID)
        and not (node.is_in_snapshot or stat.S_ISLNK(node.mode))
    ]
    shares = [nodes[index::SYNC_THREAD_COUNT] for index in range(min(SYNC_THREAD_COUNT, len(nodes)))]
    with FallbackExecutor(SYNC_THREAD_COUNT) as executor:
        list(executor.map(sync_nodes, shares))


def list_unstored_modes(overlay: Overlay) -> dict[str, int]:
    """Return by quoted path the modes that the output directory lacks even after `sync_output`."""
    return {
        quote_from_bytes(join_path(parent.path, name)): node.mode
        for node in overlay.nodes.values()
        if not node.source
        and stat.S_IMODE(node.mode | stat.S_IWUSR * (not node.is_directory)) != get_stored_mode(node.mode)
        for parent, name in node.links
    }


def close_overlay(overlay: Overlay, syncs_output: bool, retains_files: bool) -> str | None:
    """Save everything and return a summary. If nothing differs from the version, leave nothing.

    With `retains_files`, readers can continue after the output directory is released.
    """
    if not overlay.has_state:
        return None
    # A record states whether its path is replaced, which changes without a write of the state.
    directories = (node for node in overlay.version_nodes.values() if node.is_directory)
    overlay.has_unsaved_changes |= overlay.has_changes and any(node.hidden_names for node in directories)
    if overlay.has_changes and (modes := list_unstored_modes(overlay)) != overlay.output.modes:
        overlay.output.modes, overlay.has_unsaved_changes = modes, True
    overlay.save_changes(includes_times=True)
    for node in overlay.nodes.values():
        # A read-only handle of the version's file is not counted if it precedes the first change.
        may_be_open = node.open_count or node.node_id < FIRST_CREATED_NODE_ID
        if node.exists or not (retains_files and may_be_open):
            node.close_descriptor()
    overlay.remove_discarded_directories()
    if overlay.has_changes and syncs_output:
        sync_output(overlay)
    if retains_files:
        overlay.retained_files = RetainedFiles(overlay.nodes.values(), overlay.get_stored_path)
    stored = [node for node in overlay.nodes.values() if node.is_stored and node.exists]
    changes = list(iterate_changes(overlay.version_nodes.values()))
    has_earlier_times = any(
        node.exists and node.mtime_ns == time for node, time in overlay.restored_times.items()
    )
    if (
        overlay.has_changes
        and not (changes or overlay.has_set_directory_time or has_earlier_times)
        and all(node.source for node in stored)
    ):
        for path in sorted(map(overlay.get_stored_path, stored), reverse=True):
            overlay.remove_directory(path)
        overlay.output.remove_state()
        return None
    file_count = sum(not node.is_directory for node in stored)
    summary = f"wrote to {overlay.output.path}: {file_count} new or rewritten file(s)"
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
    state = overlay.output.load_earlier_state()
    if state is None:
        return
    overlay.has_state, overlay.output.modes = True, state.modes
    # Parents come first. For one path, a deletion precedes what replaces it, and ordinary files come last.
    changes = [
        (unquote_to_bytes(change.path), int(change.source is not None), change) for change in state.changes
    ]
    changes.sort(key=lambda item: item[:2])
    root = os.fsencode(overlay.output.path)
    # A list of all statuses would take more memory than the nodes.
    files = ((path, 2, os.lstat(os.path.join(root, path))) for path in sorted(walk_tree(root, b"")))
    items: Iterator[tuple[bytes, int, OutputChange | os.stat_result]] = heapq.merge(
        changes, files, key=lambda item: item[:2]
    )
    linked_nodes: dict[int, Node] = {}
    for path, _, item in items:
        directory, _, name = path.rpartition(b"/")
        parent = find_directory(
            overlay, directory, isinstance(item, OutputChange) and item.source is not None
        )
        if parent is None:  # The server died after removing the directory, and before saving the state.
            overlay.has_outdated_state = True
        elif isinstance(item, OutputChange):
            restore_change(overlay, parent, name, item)
        elif (node := overlay.get_child(parent, name)) and node.is_directory and stat.S_ISDIR(item.st_mode):
            node.is_stored = True
        else:
            mode = state.get_mode(quote_from_bytes(path), item.st_mode)
            node = linked_nodes.get(item.st_ino) or overlay.add_stored_node(item, mode)
            if item.st_nlink > 1 and not node.is_directory:
                linked_nodes[item.st_ino] = node
            parent.detach_child(name)
            parent.attach_child(name, node)
            if stat.S_ISLNK(item.st_mode):
                node.link_target = os.readlink(overlay.get_stored_path(node))
    for quoted_path, mtime_ns in state.directory_times.items():
        if (node := find_directory(overlay, unquote_to_bytes(quoted_path), False)) and node.source:
            node.mtime_ns = node.ctime_ns = overlay.restored_times[node] = mtime_ns
    for node in overlay.nodes.values():
        node.is_in_snapshot = node.has_patch or (node.is_stored and stat.S_ISREG(node.mode))


def find_directory(overlay: Overlay, path: bytes, creates_missing: bool) -> Node | None:
    """A crash can lose a new directory after the state has recorded a file of the version in it."""
    directory = overlay.get_node(ROOT_NODE_ID)
    for name in path.split(b"/") if path else ():
        child = overlay.get_child(directory, name)
        if child is None and creates_missing:
            child = overlay.add_unstored_directory(directory, name)
        if child is None or not child.is_directory:
            return None
        directory = child
    return directory


def restore_change(overlay: Overlay, parent: Node, name: bytes, change: OutputChange) -> None:
    if change.source is None:
        parent.children[name] = None
        parent.hidden_names.add(name)
        return
    source = overlay.manifest.find_file(unquote_to_bytes(change.source))
    if source is None:
        raise FormatError(f"{overlay.version.label} has no path {change.source}")
    node = overlay.get_child(parent, name)
    # After a kill, the state may lack the deletion of the entry that this one has replaced.
    if node is None or not node.source or node.source.ordinal != source.ordinal:
        parent.detach_child(name)
        node = overlay.add_node(Node.from_file(source))
        parent.attach_child(name, node)
    node.mode, node.size, node.mtime_ns = change.mode, change.size, change.mtime_ns
    if change.mtime_ns != source.entry.mtime_ns:
        node.ctime_ns = change.mtime_ns
    node.inherited, node.has_patch = change.inherited, change.has_patch
    # The server died between deleting the file, or making its patch an ordinary file, and saving the state.
    if node.has_patch and not os.path.lexists(overlay.get_stored_path(node)):
        node.has_patch = False
        parent.detach_child(name)
        overlay.has_outdated_state = True


def walk_tree(root: bytes, directory: bytes) -> Iterator[bytes]:
    for name in os.listdir(os.path.join(root, directory)):
        if (path := join_path(directory, name)) != STATE_DIRECTORY_NAME.encode():
            yield path
            if stat.S_ISDIR(os.lstat(os.path.join(root, path)).st_mode):
                yield from walk_tree(root, path)
