"""The fsspec file system for pinch://NAME[@VERSION]/PATH."""

import errno
import os
from datetime import UTC, datetime
from typing import Any

from fsspec import AbstractFileSystem

from pinch.client.dataset import Dataset, create_os_error, open_dataset
from pinch.client.file import LazyFile
from pinch.model.manifest import File


class PinchFileSystem(AbstractFileSystem):  # type: ignore[misc]
    """Read-only. Storage options are the keyword arguments of `pinch.open`."""

    protocol = "pinch"
    root_marker = ""

    def __init__(
        self,
        cache_budget: int | str | None = None,
        max_fetch: int | str | None = None,
        stall_timeout: float | None = None,
        **kwargs: Any,
    ) -> None:
        super().__init__(**kwargs)
        self._options: dict[str, Any] = {
            "cache_budget": cache_budget,
            "max_fetch": max_fetch,
            "stall_timeout": stall_timeout,
        }

    def info(self, path: str, **kwargs: Any) -> dict[str, Any]:
        dataset, reference, relative_path = self._resolve_path(path)
        return describe_file(reference, dataset.get_file(relative_path))

    def exists(self, path: str, **kwargs: Any) -> bool:
        # The base class answers False for every exception.
        dataset, _, relative_path = self._resolve_path(path)
        return dataset.exists(relative_path)

    def isfile(self, path: str) -> bool:
        return self.exists(path) and self.info(path)["type"] == "file"

    def ls(self, path: str, detail: bool = True, **kwargs: Any) -> list[Any]:
        dataset, reference, relative_path = self._resolve_path(path)
        target = dataset.get_file(relative_path)
        files = dataset.iterate_children(target) if target.is_directory else [target]
        entries = [describe_file(reference, file) for file in files]
        return entries if detail else [entry["name"] for entry in entries]

    def modified(self, path: str) -> datetime:
        return datetime.fromtimestamp(self.info(path)["mtime"], UTC)

    def ukey(self, path: str) -> str:
        dataset, _, relative_path = self._resolve_path(path)
        return f"{dataset.manifest_digest}-{dataset.get_file(relative_path).ordinal}"

    def cat_file(self, path: str, start: int | None = None, end: int | None = None, **kwargs: Any) -> bytes:
        dataset, _, relative_path = self._resolve_path(path)
        file = dataset.get_regular_file(relative_path)
        start, end, _ = slice(start, end).indices(file.entry.size)
        return dataset.reader.read(file, start, end - start)

    def _open(self, path: str, mode: str = "rb", **kwargs: Any) -> LazyFile:
        if mode != "rb":
            raise create_os_error(errno.EROFS, path)
        dataset, _, relative_path = self._resolve_path(path)
        return dataset.open(relative_path)

    def _refuse_write(self, path: str, *args: Any, **kwargs: Any) -> None:
        raise create_os_error(errno.EROFS, path)

    # The base class lets some of these do nothing.
    mkdir = makedirs = rmdir = rm_file = cp_file = _refuse_write

    def _resolve_path(self, path: str) -> tuple[Dataset, str, str]:
        """Return the dataset, the reference as it was written, and the path inside the version."""
        reference, _, relative_path = self._strip_protocol(path).lstrip("/").partition("/")
        return open_dataset(reference, **self._options), reference, relative_path


def describe_file(reference: str, file: File) -> dict[str, Any]:
    return {
        "name": f"{reference}/{os.fsdecode(file.path)}".rstrip("/"),
        "size": file.entry.size,
        "type": "directory" if file.is_directory else "file",
        "mode": file.entry.mode,
        "mtime": file.entry.mtime_ns / 1e9,
    }
