"""Expands a pattern as DuckDB does on a local disk. fsspec's `glob` differs in directories and links."""

import fnmatch
import os
from collections.abc import Iterator
from glob import has_magic
from typing import Any


def expand_duckdb_pattern(filesystem: Any, pattern: str) -> list[str]:
    """Return only files. `**` skips every symlink, and any other component follows them."""
    reference, *components = filter(None, pattern.split("/"))
    if has_magic(pattern):  # Then `..` cancels the previous component, even a symlink or a wildcard.
        components = os.path.normpath("/".join(components)).split("/")
    if components.count("**") > 1:
        raise ValueError(f"DuckDB allows only one ** in a pattern: {pattern}")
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
    # Without a match, DuckDB takes the pattern for a literal path.
    return sorted(filter(filesystem.isfile, paths)) or list(filter(filesystem.isfile, [pattern]))


def iterate_entries(filesystem: Any, directory: str) -> Iterator[dict[str, Any]]:
    """A symlink has the type "other"."""
    for entry in filesystem.ls(directory):
        yield entry
        if entry["type"] == "directory":
            yield from iterate_entries(filesystem, entry["name"])
