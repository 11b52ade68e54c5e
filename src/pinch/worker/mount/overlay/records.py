"""Describes an overlay's nodes as the records of an output directory's state."""

from collections.abc import Iterable, Iterator
from urllib.parse import quote_from_bytes

from pinch.model.manifest import File, join_path
from pinch.worker.mount.overlay.nodes import Node
from pinch.worker.outputs.state import OutputChange


def iterate_changes(version_nodes: Iterable[Node]) -> Iterator[OutputChange]:
    for node in version_nodes:
        if not node.exists or node.source is None:
            continue
        path, entry = node.path, node.source.entry
        for name in node.hidden_names if node.is_directory else ():
            child = node.children.get(name)
            stored_mode = child.mode if child and child.is_stored and not child.source else 0
            yield OutputChange(quote_from_bytes(join_path(path, name)), mode=stored_mode)
        is_modified = not node.is_directory and (node.has_patch or node.mtime_ns != entry.mtime_ns)
        if path and (is_modified or not node.is_at_source_path or node.mode != entry.mode):
            yield describe_node(node, node.source)


def describe_node(node: Node, source: File) -> OutputChange:
    path, source_path = quote_from_bytes(node.path), quote_from_bytes(source.path)
    return OutputChange(
        path, source_path, node.mode, node.size, node.mtime_ns, node.inherited, node.has_patch
    )


def describe_move(node: Node, source: File, old_parent: Node, old_name: bytes) -> list[OutputChange]:
    """Return the records for `append_move`, for a node that is renamed or deleted."""
    changes = [
        OutputChange(quote_from_bytes(join_path(parent.path, name)))
        for parent, name in ((old_parent, old_name), *node.links)
        if name in parent.hidden_names
    ]
    return [*changes, describe_node(node, source)]


def get_directory_times(version_nodes: Iterable[Node]) -> dict[str, int]:
    return {
        quote_from_bytes(node.path): node.mtime_ns
        for node in version_nodes
        if node.is_directory and node.exists and node.source and node.mtime_ns != node.source.entry.mtime_ns
    }
