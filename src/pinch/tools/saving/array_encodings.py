"""Refuses to save into a Zarr array that a later version than the run's decodes differently."""

import json
import os
import re
import stat
from collections.abc import Awaitable, Callable, Collection
from functools import partial

from pinch.common.errors import UsageError
from pinch.model.manifest import create_entry_key, parse_entry_key
from pinch.tools.datasets.tree import VersionTree, create_entry_ranges
from pinch.tools.publisher.exclusions import iterate_ancestors

CHUNK_NAME_PATTERN = re.compile(rb"(c\.)?\d+(\.\d+)*")
ARRAY_METADATA_NAMES = (b".zarray", b"zarr.json")
# The encoding fields of Zarr 2 and 3. A later version may change the shape and add attributes.
ENCODING_FIELDS = ("dtype", "chunks", "compressor", "filters", "order")
ENCODING_FIELDS_3 = ("data_type", "chunk_grid", "chunk_key_encoding", "codecs")
# xarray applies them to the stored values.
PACKING_ATTRIBUTES = (
    *("scale_factor", "add_offset", "_FillValue", "missing_value"),
    *("units", "calendar", "_Unsigned", "_Encoding", "dtype"),
)
ENCODING_FILE_NAMES = (*ARRAY_METADATA_NAMES, b".zattrs")
SELF_DESCRIBING_CODECS = ("blosc", "bz2", "gzip", "lz4", "zlib", "zstd")  # Their decoders take no parameter.
DEFAULT_PARAMETERS = (  # Writers differ in whether they store these.
    ("bytes", "endian", "little"),
    ("default", "separator", "/"),
    ("v2", "separator", "."),
    ("sharding_indexed", "index_location", "end"),
)


def is_chunk_name(path: bytes) -> bool:
    return bool(CHUNK_NAME_PATTERN.fullmatch(os.path.basename(path)))


async def check_array_encodings(
    written_paths: Collection[bytes],
    origin: VersionTree,
    base: VersionTree,
    is_replaced: Callable[[bytes], bool],
    read_own_file: Callable[[bytes], Awaitable[bytes]],
) -> None:
    """A save writes `written_paths` of a run of `origin`. This is no conflict by path.

    `is_replaced` accepts the paths that become as the run left them. `read_own_file` reads the run's view.
    """
    saved_paths = [
        path for path in written_paths if is_chunk_name(path) or os.path.basename(path) in ENCODING_FILE_NAMES
    ]
    paths = _list_metadata_paths(saved_paths)
    chunk_metadata_paths = _list_metadata_paths(list(filter(is_chunk_name, saved_paths)))
    old_entries, new_entries = await origin.find_items(paths), await base.find_items(paths)
    changed_directories = {
        os.path.dirname(path) for key, path in paths.items() if old_entries.get(key) != new_entries.get(key)
    }
    for key in old_entries:
        directory, name = os.path.split(path := paths[key])
        if name not in ARRAY_METADATA_NAMES or directory not in changed_directories:
            continue
        old_encoding = await _read_encoding(partial(read_stored_file, origin), path)
        new_encoding = await _read_encoding(partial(read_stored_file, base), path)
        own_encoding = await _read_encoding(read_own_file, path)
        if not (old_encoding and own_encoding) or new_encoding in (old_encoding, own_encoding):
            continue
        inherits_metadata = key in chunk_metadata_paths and not is_replaced(path)
        if inherits_metadata or await _keeps_later_chunks(directory, origin, base, is_replaced):
            raise UsageError(
                f"cannot save {os.fsdecode(directory or b'.')!r}: {base.version.label} has removed that Zarr "
                f"array or encodes it differently than {origin.version.label}, in which the run has written "
                f"to it: run the analysis again on {base.version.label}, or exclude the array"
            )


async def _keeps_later_chunks(
    directory: bytes, origin: VersionTree, base: VersionTree, is_replaced: Callable[[bytes], bool]
) -> bool:
    """Return whether the save would inherit a chunk below `directory` that `origin` does not have."""
    entries = {
        key: entry
        async for key, entry in base.iterate_items(create_entry_ranges(directory))
        if stat.S_ISREG(entry.mode) and is_chunk_name(path := parse_entry_key(key)) and not is_replaced(path)
    }
    return entries != await origin.find_items(entries)


def _list_metadata_paths(chunk_paths: Collection[bytes]) -> dict[bytes, bytes]:
    """Return the possible metadata files above `chunk_paths`, by entry key."""
    parents = set(map(os.path.dirname, chunk_paths))
    directories = {directory for parent in parents for directory in (*iterate_ancestors(parent), b"")}
    return {
        create_entry_key(path := os.path.join(directory, name)): path
        for directory in directories
        for name in ENCODING_FILE_NAMES
    }


async def _read_encoding(read_file: Callable[[bytes], Awaitable[bytes]], path: bytes) -> list[object] | None:
    """Return None unless `path` is an array's metadata."""
    metadata = _parse_object(await read_file(path))
    if not ("dtype" in metadata or "data_type" in metadata):
        return None
    attributes = metadata.get("attributes")
    if not isinstance(attributes, dict):
        attributes = _parse_object(await read_file(os.path.join(os.path.dirname(path), b".zattrs")))
    return [
        *(_normalize_field(metadata.get(name) or None) for name in ENCODING_FIELDS + ENCODING_FIELDS_3),
        metadata.get("dimension_separator") or ".",
        metadata.get("fill_value"),  # A chunk that has only that value is not stored.
        *map(attributes.get, PACKING_ATTRIBUTES),
    ]


def _normalize_field(value: object) -> object:
    """Reduce each codec or other extension to its name and the parameters that decoding depends on."""
    if isinstance(value, list):
        return list(map(_normalize_field, value))
    if not isinstance(value, dict):
        return value
    parameters = dict(value)
    if isinstance(value.get("configuration"), dict):
        parameters |= parameters.pop("configuration")
    name = str(parameters.pop("id", None) or parameters.pop("name", None))
    if name.removeprefix("numcodecs.") in SELF_DESCRIBING_CODECS:
        return name
    parameters = {
        key: _normalize_field(item)
        for key, item in parameters.items()
        if item is not None and (name, key, item) not in DEFAULT_PARAMETERS
    }
    return (name, parameters) if parameters else name


async def read_stored_file(tree: VersionTree, path: bytes) -> bytes:
    """Return no bytes unless `path` is a file."""
    data = bytearray()
    async for piece in tree.iterate_pieces(path, lambda _: False):
        chunk = piece.chunk
        data += await tree.fetcher.fetch_chunk(chunk, path, piece.chunk_index) if chunk else piece.content
    return bytes(data)


def _parse_object(data: bytes) -> dict[str, object]:
    """Return an empty dict unless `data` is a JSON object."""
    try:
        value = json.loads(data)
    except ValueError:
        return {}
    return value if isinstance(value, dict) else {}
