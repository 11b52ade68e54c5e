"""Expands a pattern as DuckDB does on a local disk. fsspec's `glob` differs in directories and links."""

import fnmatch
from collections.abc import Iterator
from glob import has_magic
from typing import Any


def expand_duckdb_pattern(filesystem: Any, pattern: str) -> list[str]:
    """Return only files. `**` skips every symlink, and any other component follows them."""
    reference, *components = filter(None, pattern.split("/"))
    paths = [reference]
    for index, component in enumerate(components, 1):
        if not has_magic(component):
            paths = [f"{path}/{component}" for path in paths]
            continue
        directories = list(filter(filesystem.isdir, paths))
        if component == "**":
            entry_type = "file" if index == len(components) else "directory"
            entries = (entry for path in directories for entry in iterate_entries(filesystem, path))
            paths = directories + [entry["name"] for entry in entries if entry["type"] == entry_type]
        else:
            names = (entry["name"] for path in directories for entry in filesystem.ls(path))
            paths = [name for name in names if fnmatch.fnmatchcase(name.rpartition("/")[2], component)]
    return sorted(filter(filesystem.isfile, paths))


def iterate_entries(filesystem: Any, directory: str) -> Iterator[dict[str, Any]]:
    """A symlink has the type "other"."""
    for entry in filesystem.ls(directory):
        yield entry
        if entry["type"] == "directory":
            yield from iterate_entries(filesystem, entry["name"])
