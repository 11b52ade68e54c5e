"""Refuses to save chunks into a Zarr array that a later version than the run's decodes differently."""

import json
import os
from collections.abc import Callable, Collection

from pinch.model.manifest import create_entry_key
from pinch.tools.datasets.tree import VersionTree
from pinch.tools.publisher.exclusions import iterate_ancestors
from pinch.tools.publisher.source import create_source_error
from pinch.worker.mount.chunk_digests import ARRAY_METADATA_NAMES

# Of Zarr 2, and of Zarr 3. A later version may change the shape and add attributes.
ENCODING_FIELDS = ("dtype", "chunks", "compressor", "filters", "order")
ENCODING_FIELDS_3 = ("data_type", "chunk_grid", "chunk_key_encoding", "codecs")
PACKING_ATTRIBUTES = ("scale_factor", "add_offset")  # xarray applies them to the stored values.


async def check_array_encodings(
    root: bytes,
    chunk_paths: Collection[bytes],
    origin: VersionTree,
    base: VersionTree,
    is_replaced: Callable[[bytes], bool],
) -> None:
    """The run has written `chunk_paths` in `origin`. `is_replaced` accepts what the save replaces."""
    paths = _list_metadata_paths(chunk_paths)
    old_entries, new_entries = await origin.find_items(paths), await base.find_items(paths)
    changed_directories = {
        os.path.dirname(path) for key, path in paths.items() if old_entries.get(key) != new_entries.get(key)
    }
    for key in old_entries:
        directory, name = os.path.split(path := paths[key])
        if name in ARRAY_METADATA_NAMES and directory in changed_directories and not is_replaced(path):
            encoding = await _read_encoding(origin, path)
            if encoding and encoding != await _read_encoding(base, path):
                problem = (
                    f"{base.version.label} has removed that Zarr array or encodes it differently than "
                    f"{origin.version.label}, in which the run has written its chunks: "
                    f"run the analysis again on {base.version.label}, or exclude the array"
                )
                raise create_source_error(root, directory, problem)


async def refuse_inherited_arrays(root: bytes, chunk_paths: Collection[bytes], base: VersionTree) -> None:
    """For a run whose version is deleted: raise SourceError if `base` would supply a chunk's metadata."""
    paths = _list_metadata_paths(chunk_paths)
    for path in map(paths.__getitem__, await base.find_items(paths)):
        directory, name = os.path.split(path)
        is_inherited = name in ARRAY_METADATA_NAMES and not os.path.lexists(os.path.join(root, path))
        if is_inherited and await _read_encoding(base, path):
            problem = (
                "the version in which the run has written chunks of that Zarr array is deleted, and "
                f"{base.version.label} may encode it differently: run the analysis again on "
                f"{base.version.label}, or use `pinch publish --base` if the array is unchanged"
            )
            raise create_source_error(root, directory, problem)


def _list_metadata_paths(chunk_paths: Collection[bytes]) -> dict[bytes, bytes]:
    """Return the possible metadata files above `chunk_paths`, by entry key."""
    parents = set(map(os.path.dirname, chunk_paths))
    directories = {directory for parent in parents for directory in (*iterate_ancestors(parent), b"")}
    return {
        create_entry_key(path := os.path.join(directory, name)): path
        for directory in directories
        for name in (*ARRAY_METADATA_NAMES, b".zattrs")
    }


async def _read_encoding(tree: VersionTree, path: bytes) -> list[object] | None:
    """Return None unless `path` is an array's metadata."""
    metadata = await _read_object(tree, path)
    if not ("dtype" in metadata or "data_type" in metadata):
        return None
    attributes = metadata.get("attributes")
    if not isinstance(attributes, dict):
        attributes = await _read_object(tree, os.path.join(os.path.dirname(path), b".zattrs"))
    return [
        *(metadata.get(name) or None for name in ENCODING_FIELDS + ENCODING_FIELDS_3),
        metadata.get("dimension_separator") or ".",
        *map(attributes.get, PACKING_ATTRIBUTES),
    ]


async def _read_object(tree: VersionTree, path: bytes) -> dict[str, object]:
    """Return an empty dict unless `path` is a file with a JSON object."""
    data = bytearray()
    async for piece in tree.iterate_pieces(path, lambda _: False):
        chunk = piece.chunk
        data += await tree.fetcher.fetch_chunk(chunk, path, piece.chunk_index) if chunk else piece.content
    try:
        value = json.loads(data)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}
