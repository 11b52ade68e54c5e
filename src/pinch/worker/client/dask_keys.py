"""A dask scheduler reuses the result of any client's task with the same key.

A key that is derived from the text of a URL is the same for every version.
"""

import sys
from typing import Any

import fsspec


def add_version_to_xarray_keys() -> None:
    """xarray hashes a path with the result of its `_get_mtime`, which is None for a URL."""
    module: Any = sys.modules.get("xarray.backends.api")
    get_mtime = getattr(module, "_get_mtime", None)
    if get_mtime is None or get_mtime.__module__ == __name__:
        return

    def get_mtime_or_digest(source: object) -> object:
        if not (isinstance(source, str) and "pinch://" in source):
            return get_mtime(source)
        urls = [url for url in source.split("::") if url.startswith("pinch://")]
        references = [url.removeprefix("pinch://").lstrip("/").partition("/")[0] for url in urls]
        return [fsspec.filesystem("pinch").ukey(reference) for reference in references] or get_mtime(source)

    module._get_mtime = get_mtime_or_digest
